# B195: packing one large commit takes memory in proportion (given up)

- **Finder:** a model, by reading the code, and later with a script.
- **Symptom:** for a commit that adds 600,000 objects, a node grew by 204 to 215 MiB, and by 67 MiB if 60 commits added them. `docs/memory.md` excludes the storage from the budget.
- **Cause:** a segment ends only at a commit, and its plan is in memory.
- **Failed attempt:** a limit on the plan, which leaves a larger commit in the branch packs. No later commit can then enter a segment. In one run, the pack of a clone took
  5.3 s instead of 0.5 s, a repeated collection 5.0 s instead of 1.8 s, and the node still grew by 139 MiB. It was undone.
- **A fix needs** a plan and a pack index that are built on disk, or segments that end within a commit, which clones and collections cannot use.
- **Test:** `tests/known_bugs/run B195`.
