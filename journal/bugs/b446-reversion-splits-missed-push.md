# B446: `--related-refs revert` left half of an atomic push

- **Finder:** an independent tester (a model).
- **Symptom:** The sources had caught up over an atomic push, one of whose values was unreadable. The recovery reverted that ref, kept the other, and succeeded.
- **Cause:** A catch-up records no history, and a readable ref was never reverted across such a gap. A related ref that could not be reverted was skipped.
- **Fix:** A gap without room for another version has a certain previous value, so the ref returns to it. Any other related ref is not revertible, and so is a ref that a transaction in an undone gap may have written.
  `revert` then fails before any change, unless `--keep-unrevertible-refs` confirms the result.
- **Failed attempt:** The first fix counted only the versions between two known values as a gap. It missed a push below a later one, and one that had created the unreadable ref.
  Now every undone value that the source has not applied counts with its version, and the deletion of a ref without history counts with all earlier ones. They are compared with the value that each ref would have afterwards.
  An applied push whose version a catch-up has replaced is identified by its time alone.
- **Rejected option:** Reverting across every gap discards readable updates, and splits the unknown pushes in that gap.
- **Cost:** One more option. The report can list refs that no undone push has written, because only their versions are known. That includes refs whose history has expired.
- **Limit:** [B730](b730-reversion-misses-restored-value.md).
- **Tests:** `reverted_values::tests`, `recovery::reversion_keeps_a_part_of_a_push_only_after_confirmation`. The test of a gap now has a skipped version, because it asserted the bug.
