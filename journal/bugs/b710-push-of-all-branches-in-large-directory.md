# B710: `git push --all` with a scoped token fails in a directory of more than 64 branches

- **Status:** given up. The fix of B457 caused it.
- **Finder:** a model, as a cost of that fix.
- **Symptom:** `permission denied` for an unchanged local copy of a branch that the advertisement omits. The token's own branch is pushed, except with `--atomic`.
- **Cause:** Git sends a creation for each local branch that is not advertised.
- **Failed attempt, run with Git 2.47.3 against a mock:** A report that is neither `ok` nor a visible rejection. With the reasons `up to date` and `no match`, Git prints no error, but still exits with 1. So it does without a status line.
- **Why the default stays:** Git exits with 0 only if the ref is advertised or gets `ok`. The request for the advertisement is the same with and without `--all`, so the first makes every advertisement grow with all branches of other agents. The second acknowledges an update whose old value does not match, which is B457.
- **Option, not built:** A token field that requests the whole advertisement would limit that cost to the clients that use `--all`.
- **Tests:** The expected failure of this id in `tests/known_bugs/bugs.toml`.
