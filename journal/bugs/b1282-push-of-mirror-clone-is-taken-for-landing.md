# B1282: the push of a mirror clone is taken for a landing

- **Status:** open, without an attempt. It is the remainder of [B1204](b1204-mirror-push-is-taken-for-landing.md), and release 0.7.0 accepts the push.
- **Finder:** an independent tester (a model).
- **Symptom:** Beside a stored ref under `refs/land/`, a mirror clone's push with a token that has a `land` pattern updates no ref, and recommends `--no-follow-tags`.
- **Cause:** That of [B1281](b1281-mirror-clone-lands-stored-ref.md). A landing permits no other command.
- **Test:** `tests/known_bugs/run B1282`.
