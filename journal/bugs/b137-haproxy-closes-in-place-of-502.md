# B137: HAProxy made libcurl resend a committed write

- **Finder:** an independent tester (a model).
- **Symptom:** after a node crash, `POST /commits` got 409 `stale_ref` for its own commit.
- **Cause:** if a server aborts a later request of a client connection, HAProxy closes that connection without a response, and libcurl repeats the request.
- **Fix:** `deploy/haproxy.cfg` closes the client's connection after each response, except those of Git's fetches. Every write is thus a first request, and gets 502.
- **Failed attempts:** `option http-server-close` and `http-reuse never` do not help. `option httpclose` does, but also ends the connections of fetches.
- **Cost:** behind HAProxy, each JSON request and each request of a push has its own TLS handshakes.
- **Test:** `load_balancing::haproxy_answers_502_to_a_write_whose_response_is_lost`.
