# B74: a restored disk spread an erased secret

Found by an independent tester (a model).

- **Symptom.** After one disk was restored from a backup, every node served the secret again.
- **Cause.** The restored replica only scheduled a background collection, and offered its objects meanwhile.
- **Fix.** It learns the erasure count from its merge, collects before it votes, and erases the bytes in the background.
- **Incomplete at first.** A purge raised no count, as a reviewer (a model) showed; see `restored_disk_erases_a_purged_repository`.
- **Another path.** See [B150](b150-rebuild-copies-erased-object.md).
- **Limit.** Erasures of format 3 have no count.
- **Cost.** The merge of a node that missed an erasure includes a collection of that repository.
- **Test.** `erasure_races::restored_disk_neither_serves_nor_keeps_an_erased_secret`.
