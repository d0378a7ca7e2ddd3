# B468: a malformed `If-Range` and any `If-Match` were ignored

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A resumed download joined two versions of a file.
- **Cause:** The typed header was absent for a malformed value. `If-Match` was neither checked nor proxied.
- **Fix:** `Range` applies only if each `If-Range` equals the `ETag`. An `If-Match` without the `ETag` gets 412. The proxy passes on every value of the conditional headers.
- **Cost:** A new status and error code. A proxying node of 0.7.0 still drops `If-Match`.
- **Tests:** `review_reads::requests::serves_ranges_and_conditional_requests_also_through_a_node_without_a_replica`.
