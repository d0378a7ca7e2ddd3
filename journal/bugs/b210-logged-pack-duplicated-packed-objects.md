# B210: a JSON commit or small push stored a packed object again

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Three renames of a file of 6 MiB raised `stored_bytes` from 36 to 54 MiB on their coordinator. The copies counted against `max_stored_size`.
- **Cause:** Only a pack in a file was compared with the packed tier, and a JSON commit of up to 8 MiB goes through the log.
- **Failed attempt:** Commit 6616700 skipped a logged entry by its oid alone, which caused [B223](b223-logged-pack-relied-on-packed-copy.md).
- **Fix:** The insertion and the admission share one rule, `find_packed_duplicate`. The packed copy is verified like any duplicate, off the frame thread if that is expensive, and before the transaction above the bound of [B487](b487-large-duplicates-in-small-pack.md). The tests of B223 pass unchanged.
- **Still stored:** An entry whose lookup fails in a damaged pack index, and a whole base whose packed entry is a delta. The new delta needs that copy for its recorded depth. Each collection [recounts](b244-collection-after-interrupted-packing.md) such copies, and those of earlier releases.
- **Cost:** Not timed. In a packed repository, each replica looks up each object of a small push in the pack indexes.
- **Tests:** `space::holds_the_size_limit_against_logged_duplicates_of_packed_objects`, which now demands a success. The tests that need duplicates create them with `insert_duplicates`.
