# B49: an update made a too-deep tree of 0.1.0 reachable again

- **Finder:** an independent tester (a model).
- **Symptom:** A commit or a ref on the tip of a deleted deep branch was acknowledged. Fetches then failed, and neither `repo verify` nor the gauge reported it.
- **Cause:** Validation assumes that stored objects are valid, and the audit covers only the refs of its time.
- **Fix:** In a repository that an earlier version created, an update audits what its new values add to its old values and the default branch:
  each commit, and each tree as a difference from its parent's. The audit of each node runs once more, for the refs that were already accepted.
- **Rejected attempts:** Considered only. A stored list of defective oids misses those that were unreachable during the audit, or that a replica
  copies later. Auditing the updates of every repository would slow those that cannot have a defect.
  An independent reviewer (a model) found two faults in the first fix. It checked the whole history of a branch far from the default one, so a long
  check now starts again from all refs. It also rejected a defect that a ref still reached, such as in a moved directory, so a repository that is already
  unclonable now rejects only a deep tree.
- **Cost:** A new field in the catalog entry marks new repositories. Earlier entries do not tell 0.1.0 from 0.3.0, so each update of an older repository
  takes a blocking task, and a new ref far behind the default branch walks the commits between them. An update on top of a ref that is still
  unclonable is accepted and reported.
- **Test:** `clonability::repairs_and_reports_what_the_first_release_accepted`, and `stored_objects::audits_only_a_bounded_number_of_added_commits_and_continues_after_a_defect` in `refquorum-git`.
