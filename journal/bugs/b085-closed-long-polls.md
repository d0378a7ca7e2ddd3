# B85: closed long polls kept their slots

- **Finder:** an independent tester (a model).
- **Symptom:** 503 for new polls with no client connected.
- **Cause:** Half-closed connections are allowed, so nothing read the socket while a handler ran.
- **Fix:** During a long poll the connection watches its input, and drops the poll at its end. The HAProxy file passes the close on, in a backend for long polls only. `option abortonclose` in that backend alone had no effect with HAProxy 2.6.12, so it is a default that the other backend turns off.
- **Cost:** A client that half-closes its connection gets no answer to a long poll. Other requests are unchanged.
- **Test:** `outcomes::ends_the_long_poll_of_a_closed_connection`, `load_balancing::haproxy_ends_the_long_polls_of_closed_connections`.
