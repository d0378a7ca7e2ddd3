# B491: TLS handshakes delayed the requests of established connections

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Bursts of 8,000 ClientHellos, which need no token, delayed writes by seconds.
- **Cause:** The handshakes ran on the workers, in the same queue as the requests.
- **Fix:** They run on threads of their own, half as many as `worker_threads`. The threads have the normal priority, because every Git command needs a handshake, also on a saturated node.
  A semaphore on the workers was not tried: it would leave the reads of the ClientHellos in their queue.
- **Cost:** Two changes of thread per TLS connection. Handshakes can use at most those threads. A new connection still waits behind a burst, because nothing tells it from the others.
- **Tests:** `overload::computes_tls_handshakes_on_their_own_threads`. In the script, the slowest write took 18 ms instead of over 5 s.
