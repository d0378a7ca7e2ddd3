# B29: a dead node that had returned was not counted

- **Finder:** an independent tester (a model).
- **Symptom:** Its group was never repaired, and `drain`, `replace` and `wait` exited with 0 while the seats stayed.
- **Cause:** The planner counted no dead node as a voter, and "no move can be planned" counted as settled.
- **Fix:** The planner counts every voter. A repair needs three other voters, and takes the seats without a voter first. The cluster is not settled while a draining or dead node holds a seat, and the status names the remedy.
- **Failed attempts:** None. Two property tests of `placement` asserted the old rules, and now assert the new ones.
- **Cost:** `cluster wait` and the commands that wait do not return while a dead node without a spare holds seats.
- **Tests:** `refquorum-cluster-simulation`, `sequences::seats::{drains_a_node_while_a_dead_node_votes, repairs_a_group_whose_third_voter_is_marked_dead}`.
