# B1034: a squash of several commits gets a false conflict in a file of similar blocks

- **Status:** open. Release 0.7.0 lands it.
- **Finder:** an independent tester (a model).
- **Symptom:** The branch deletes a test, and several commits of the source edit and add other tests of that file. A squash gets 409, although a rebase lands with the tree of `git merge`. Of 500 random cases with such files, 5 were of this kind.
- **Suspected cause:** The search for an omitted revert applies each commit's edit to the merged file. If a diff aligns the repeated lines differently, the edit applies again and counts as omitted.
- **Workaround:** Land with `rebase`, or squash on the client.
- **Script:** `tests/known_bugs/landing_0_8/squash_conflicts_beside_similar_blocks.py`.
