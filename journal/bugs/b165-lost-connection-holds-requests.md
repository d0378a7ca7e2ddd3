# B165: A lost connection held a peer request until its timeout

- **Finder:** a model, while it examined what the fix of B90 had left.
- **Symptom:** After a relay had begun to drop the bytes of the pooled connections, a push of 1 MiB got no answer. Its requests to the peers have a timeout of 2 hours.
- **Cause:** Nothing distinguished a lost request from one whose response takes long, and heartbeats use another connection.
- **Fix:** Both ends count the bytes of each connection. The sender of a request that transfers nothing asks the peer for its counts every 4 s, over a new connection.
  If one end waits three times in a row for bytes that the other has written, it closes the connection and empties the pool.
  A shorter timeout ends the request before that, so a request that ends without a response after 250 ms removes the connections that have been idle meanwhile.
- **First version:** It asked only whether the peer was preparing a response head, which missed a loss in the middle of a body.
- **Rejected:** Keepalives in the response, which would have to precede the status of a proxied response.
- **Cost:** One new peer request, and one handshake per 4 s with each peer that has a longer request, such as a proxied long poll. An abandoned long poll closes idle connections early.
- **Test:** `fails_a_request_on_a_lost_connection_and_keeps_a_slow_one`, `fails_bodies_on_lost_connections_and_keeps_slow_ones` and `removes_the_idle_connections_after_the_timeout_of_a_request` in `refquorum-transport`.
