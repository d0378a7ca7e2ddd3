# B426: a failed `--overwrite` at the ref limit deleted a renamed branch

- **Finder:** an independent tester (a model).
- **Symptom:** The source exceeded `max_refs_size`. Afterwards neither name of the branch existed.
- **Cause:** After a rejection by that limit, the upload deleted all refs that the source lacked, to make room.
- **Fix:** A source that cannot fit fails at once. Otherwise the upload keeps one ref for each value that the source reaches and no final ref does. It creates the new names of those first, in pushes that fit the remaining room.
- **Rejected options, none measured:** A deletion and a creation in one transaction need the same room, because the tombstone counts.
- **Cost:** If no room is left for even one new name, the command fails after 5 minutes.
- **Tests:** `backups::overwrite_at_the_ref_limit_keeps_a_renamed_branch_until_its_new_name_exists`.
