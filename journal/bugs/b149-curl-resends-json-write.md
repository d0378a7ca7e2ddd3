# B149: libcurl sends a JSON write again (given up)

- **Finder:** a model, while fixing B136 and B137.
- **Symptom:** curl reports 409 `stale_ref` for a commit that its own request has made, if it talks to a node directly.
- **Cause:** libcurl repeats any request whose reused connection closes without a response. The node answers each of the two requests correctly.
- **Failed attempt, built and run:** As for Git (B136), the node closed the connection after every response that a write can follow, which for the JSON API is each one. The script passed.
  With TLS and 300 lookups/s, in a development build on a shared machine, the median at a near site rose from 2.5 to 5.2 ms, the five nodes from 0.66 to 0.84 cores, and the client from 0.07 to 0.32.
  The main job ran on release builds of 0.4.0 over plain HTTP, in three alternating runs of 15 s on a busy host with 32 cores. Without the attempt no request failed. With it, 144,644 and 112,693 reads failed in two runs,
  and in the third, on a quiet host, the median near lookup took 230 ms. That is worse than the bug, so the attempt was undone.
- **No narrower rule:** Agents read and write with one token. libcurl sends no `User-Agent` by default, so it cannot be recognized. Refusing or dropping a write on a reused connection fails the valid writes of other clients.
  An interim response before the commit may be lost with the final one. The repeated request has the same bytes as another client's competing one, whose stale `old_oid` must be rejected.
- **Rejected option, not built:** An implicit receipt by token and body, with 504 for an equal request. A push can use that (B456), because an advertisement shows that a repetition is new, but nothing precedes a JSON write. So a client could not repeat a change after a reset, and of two workers with one token that create the same ref, the loser would get 504 instead of 409.
- **Second attempt, emulated:** A constant `Idempotency-Key` is such an implicit receipt. A lock was acquired, acquired by a second worker, released and acquired again, with equal creations of one ref. Without the receipt the statuses were 200, 409, 200, 200. With it, all four were 200, and the ref was absent at the end. With 504 in place of the two false successes, the lock still cannot be acquired again, and the second worker, which reads the ref as a 504 demands, finds its own value there. A shorter lifetime of the receipt only lowers the rate at which a valid program fails. A mandatory key rejects every program that sends none.
- **What protects users:** `CURLOPT_FRESH_CONNECT`, an idempotency key for commits, or the shipped HAProxy file (B137). Git is not affected (B136).
- **Test:** `tests/known_bugs/run B149`.
