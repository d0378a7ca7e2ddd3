# B269: two errors lacked the text that scripts match

- **Finder:** an independent tester (a model).
- **Symptom:** An absent commit lacked `upload-pack: not our ref`, and a lost race `cannot lock ref 'REF': is at ACTUAL but expected OLD`.
- **Fix:** Both have Git's text, as do the races with a creation and a deletion. The documented `stale` and `not our ref` remain, and JSON messages are unchanged.
- **Test:** `git_messages` runs the same commands against stock Git and the cluster.
