# B457: the creation of an existing ref got `ok`

- **Finder:** an independent tester (a model).
- **Symptom:** An atomic push that created an existing ref outside its token's scope was acknowledged.
- **Cause:** Since B124, such a command was a read, because Git sends it for each unadvertised ref with `--follow-tags`, `--tags` or `--all`.
- **Fix:** The command is rejected. The advertisement has all tags, and the branches outside large directories, so Git does not send it.
- **Failed attempt, found by a second tester:** The names of those branches came from the local refs before the barrier, so a lagging replica omitted a new one. Now only the omitted directories do. The read selects the ranges between them, with `Selector::Range`, which the simulation of the protocol covers.
- **Rejected option:** With all branches, each of 20,000 agents would download the refs of all others, and wait for their updates.
- **Cost:** A scoped advertisement grows with the tags, and its barrier covers up to 256 other branches. `--all` fails for a local copy of a branch in an omitted directory.
- **Tests:** `follow_tags::rejects_the_creation_of_an_existing_ref_outside_the_scope`, `distant_replica_advertises_a_new_shared_branch` and `advertises_the_shared_branches_but_not_those_of_many_agents`.
