# B210: a JSON commit or small push stores a packed object again (open)

- **Finder:** an independent tester (a model).
- **Symptom:** three renames of a file of 6 MiB raised `stored_bytes` from 36 to 54 MiB on their coordinator, which no collection corrects before the next packing. The copies count against `max_stored_size`.
- **Cause:** only a pack in a file is compared with the packed tier, and a JSON commit of up to 8 MiB goes through the log.
- **Failed attempt:** commit 6616700 skipped each logged entry of 512 bytes or more whose oid a pack had. It caused [B223](b223-logged-pack-relied-on-packed-copy.md), which is worse, and was undone before a release.
- **Rejected:** skipping only a verified copy. Each replica would read that entry and its delta chain from disk before its vote, and the size of the push does not bound them.
- **Rejected:** deleting young duplicates in a collection. Some hide a damaged entry or a deep chain on purpose.
- **Test:** `tests/known_bugs/run B210`.
