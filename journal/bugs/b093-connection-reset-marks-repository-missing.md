# B93: One connection reset marked an intact repository as missing

- **Finder:** an independent tester (a model).
- **Symptom:** After a reset during a rebuild, the node passed `/readyz` without a vote for the repository, which got 503 when two other nodes stopped.
- **Cause:** The first failed import counted as proof that no source can read the repository. A source aborts the transfer of a damaged object, which the receiver cannot tell from a reset.
- **Fix:** The copy repeats the import while all sources answer. It gives up after four consecutive failures that store no object, or 64 in all.
- **Rejected:** Failing `/readyz` while a repository is missing: one damaged repository would then stop every rolling restart. Repeating without a bound after
  transport errors: a link that always breaks one transfer would keep the node from voting in the whole group.
- **Cost:** The copy of a group attempts an unreadable repository four times instead of once.
- **Test:** `membership::tests::votes_for_an_intact_repository_after_a_copy_with_failed_requests` in `refquorum-cluster`.
