# B58: `repo verify` passed an unclonable repository

- **Finder:** an independent tester (a model).
- **Symptom:** `consistent` through a rebuilt or added node, and through a replica that lacked the objects of its refs. `repo export` used the same result.
- **Cause:** no stored finding counted as a clean audit, although the node's only audit had run on its empty disk. An absent tip counted as a replaced value.
- **Fix:** a node answers without an audit only if it has recorded one that followed a read barrier and had no finding. An absent tip is a finding if
  its register is unchanged.
- **Failed attempt:** the command first waited for that audit without a timeout, so a paused node hung it. A second tester found that. The timeout now doubles with each URL.
- **Cost:** the first `verify` or `export` of a repository through each replica reads its commits and trees, needs a majority, and stores one metadata key.
  `refquorum_unclonable_repositories` of a rebuilt node counts a repository only after that audit.
- **Tests:** `clonability::repairs_and_reports_what_the_first_release_accepted`, `audit::tests::reports_a_ref_whose_object_is_absent`, `client::tests::slow_read_leaves_a_paused_node_and_outlasts_its_first_timeout`.
