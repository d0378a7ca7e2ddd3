# B976: a cherry-pick of an edit that a squash has cancelled, and squash conflicts that Git does not report

- **Status:** neither breaks a promise.
- **Finder:** an independent tester (a model), in 3 of 400 random sequences. Those were not kept, so the cases are reconstructed from their description.
- **The cherry-pick:** A source makes an edit, undoes it and is squashed. Another agent's cherry-pick of the first commit then lands with the edit, as in Git. The branch has never had that edit, so no commit of it is undone.
  The squashed commits are unreachable and can be collected, so no answer may depend on their patches. To skip the commit would acknowledge an edit that the branch lacks.
- **The conflicts:** A landing gives Git's result or a conflict, and the manual lists the squashes that conflict although Git merges them. In seeds 0 to 399 of `merge::continued_branches`, whose edits mostly repeat or revert earlier ones,
  Git and the model agreed on 7,681 landings. Of those, 109 were rejected, 21 of them squashes. They were not examined one by one.
- **Tests:** `merge::landed_commits::applies_a_cherry_pick_of_an_edit_that_a_squash_has_never_brought_to_the_branch`.
