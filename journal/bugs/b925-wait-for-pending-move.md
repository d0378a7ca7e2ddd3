# B925: `cluster wait NODE` waits for an unreachable node while a seat moves to NODE

- **Status:** the manual was imprecise, and the command is unchanged.
- **Finder:** an independent tester (a model).
- **Symptom:** After a node was added and another killed, `cluster wait` for the new node failed at its timeout. The manual said that it then waits only for the named nodes.
- **Cause:** The named node has incoming seats, and a move needs five voters.
- **Why the command stays:** The step "Add a node" uses it to learn that the node has its seats. An exit with 0 before that would be a wrong answer.
