# B116: SIGTERM did not end a proxied long poll

Found by an independent tester (a model).

- **Symptom.** The node waited 20 s, and the poll got 503.
- **Cause.** Only the handler on a replica observed the shutdown.
- **Fix.** The proxying node observes it too, and repeats the poll without a wait.
- **Cost.** None.
- **Test.** `proxied_requests::shutdown_ends_a_proxied_long_poll`.
