# B136: Git resent a committed push after a connection reset

- **Finder:** an independent tester (a model).
- **Symptom:** a false `[remote rejected]`, or one push that committed twice and reverted another client's update.
- **Cause:** libcurl repeats a request if a reused connection breaks before the first response byte. Flushing the headers before the commit covers a
  crash of the node, but does not show that they have arrived.
- **Fix:** the push advertisement, the probe and a 401 to the POST close their connections, so the push is the first request of its own. Both balancer
  files do the same on their client side.
- **Rejected:** `ok` for a ref that already has the new oid does not prevent the second commit. A TCP acknowledgement of the headers proves nothing behind a relay.
- **Cost:** one more TCP and TLS handshake per push, and two for a push over `http.postBuffer`. Behind a balancer the advertisement also ends one
  connection to a node. Fetches keep their connections.
- **Limit:** a proxy that the project does not configure may keep its client's connection open. A libcurl program that sends JSON writes on a reused
  connection repeats them too; no server can prevent that without ending keep-alive, so `docs/api.md` names the option.
- **Tests:** `load_balancing::git_does_not_resend_a_push_whose_response_is_lost`, `…_to_haproxy`, `…_to_nginx`.
