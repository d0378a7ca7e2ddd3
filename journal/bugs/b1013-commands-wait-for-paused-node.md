# B1013: three commands waited for a paused node without a timeout

- **Status:** fixed.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** With a paused node as the first URL, `repo gc --retention`, `repo purge` and `cluster recover` still ran after 65 s, when `repo show` had ended. A purge also hung with that node as its second URL, where it goes after the 504 that the node causes.
- **Cause:** Those requests may take hours, so they have no timeout, and nothing told a paused node from a busy one.
- **Fix:** `crates/admin/src/client/liveness.rs` probes `/healthz` before every request without a timeout. A URL that does not answer in 5 s gets no request, which counts as a refusal.
  During the request, six consecutive probe timeouts end it with an unknown outcome. Only a purge with an `Idempotency-Key` is repeated after that.
- **Cost:** One probe before such a request, two before a purge, and one every 5 s during it.
- **Limits:** Behind a load balancer, the probes may reach another node than the request.
- **Tests:** The three tests of `client::liveness` in `crates/admin`.
