# B149: libcurl sends a JSON write again (open)

- **Finder:** a model, while fixing B136 and B137.
- **Symptom:** curl reports 409 `stale_ref` for a commit that its own request has made, if it talks to a node directly.
- **Cause:** libcurl repeats any request whose reused connection closes without a response. The node answers each of the two requests correctly.
- **Considered, not built:** A node cannot know that the next request of a connection is a write, so it would have to close every connection after each response,
  which costs each of the 40,000 reads per second a TLS handshake. Closing a reused connection before its write is executed suits libcurl, but gives every other client an unknown outcome.
- **What protects users:** `CURLOPT_FRESH_CONNECT`, an idempotency key for commits, or the shipped HAProxy file (B137). Git is not affected (B136).
- **Test:** `tests/known_bugs/run B149`.
