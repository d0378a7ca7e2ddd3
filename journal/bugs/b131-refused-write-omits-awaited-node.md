# B131: refused writes did not name the awaited node

- **Finder:** an independent tester (a model).
- **Symptom:** A write got only "fewer than 3 of 5 replicas answered" while reads named the node and the remedy.
- **Cause:** The token check, the update of refs and registers, the distribution of a pack and the listing built their refusals without `build_no_quorum_error`.
- **Fix:** They use it.
- **Failed attempts:** None.
- **Cost:** None.
- **Tests:** `membership_commands::refused_writes_name_the_awaited_nodes`.
