# K50: a proxied long poll ended early when its replica shut down

- **Finder:** the check of the guarantees, which was then weakened to allow it. A developer (a model) reproduced it.
- **Symptom:** A poll with `wait_seconds=10` through a healthy node without a seat returned `known_oid` after 2 s, when its replica got SIGTERM.
- **Cause:** The replica ended the polls of peers like those of its own clients, and the proxying node passed that answer on.
- **Fix:** The replica refuses a peer's poll, so the proxying node continues the wait on another replica. The guarantee `LongPoll` now exempts only the shutdown of the called node.
- **Cost:** If no other replica can serve the poll, it gets 503 instead of the early answer.
- **Test:** `proxied_requests::long_poll_continues_after_the_shutdown_of_its_replica`.
