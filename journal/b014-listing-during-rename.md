# B14: a listing omitted a repository during its rename

- **Finder:** an independent tester (a model).
- **Symptom:** Empty listings of an owner with one repository.
- **Cause:** The old name was invalid when it was checked, and the new one was not yet a candidate.
- **Fix:** A listing follows each entry to the name in its root, and lists each repository once. It repeats until the versions of the entries show that it has read every value since its previous round. Pages remain separate reads.
- **Not chosen:** Following the root alone misses a rename that has already removed the old entry.
- **Cost:** A page with a name whose entry was ever replaced takes two rounds. It is refused if some entry changes twice within each of 16 rounds.
- **Test:** `outcomes::lists_a_repository_once_during_its_renames`.
