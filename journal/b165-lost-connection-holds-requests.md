# B165: A lost connection held a peer request until its timeout

- **Finder:** a model, while it examined what the fix of B90 had left.
- **Symptom:** After a relay had begun to drop the bytes of the pooled connections, a push of 1 MiB got no answer. Its requests to the peers have a timeout of 2 hours.
- **Cause:** Nothing distinguished a lost request from one whose response takes long, and heartbeats use another connection.
- **Fix:** The sender of a request without a response head asks the peer every 4 s, over a new connection, on which connections it is preparing a response.
  It fails the request after three denials in a row, and empties the pool.
- **Rejected:** Keepalives in the response, which would have to precede the status of a proxied response.
- **Left:** A connection that is lost in the middle of a body other than a pack still holds its request until the timeout, or until the client leaves.
  A request with a timeout below 12 s fails by that timeout and leaves the other lost connections in the pool, for up to 30 s.
- **Cost:** One new peer request, and one handshake per 4 s with each peer that has a longer request, such as a proxied long poll.
- **Test:** `fails_a_request_on_a_lost_connection_and_keeps_a_slow_one` in `refquorum-transport`.
