# B710: `git push --all` with a scoped token fails in a directory of more than 64 branches

- **Status:** given up. The fix of B457 caused it.
- **Finder:** a model, as a cost of that fix.
- **Symptom:** `permission denied` for an unchanged local copy of a branch that the advertisement omits. The token's own branch is pushed, except with `--atomic`.
- **Cause:** Git sends a creation for each local branch that is not advertised.
- **Failed attempt, run with Git 2.47.3 against a mock:** A report that is neither `ok` nor a visible rejection. With the reasons `up to date` and `no match`, Git prints no error, but still exits with 1. So it does without a status line.
- **Why the default stays:** Git exits with 0 only if the ref is advertised or gets `ok`. The request for the advertisement is the same with and without `--all`, in its path and all headers, so the first makes every advertisement grow with all branches of other agents. The second acknowledges an update whose old value does not match, which is B457.
- **Rejected, not built:** A complete advertisement for each token whose scope lies outside the large directory. A token for `refs/heads/ci/*` would then download the branches of 20,000 agents and wait for their updates, which `advertises_the_shared_branches_but_not_those_of_many_agents` forbids. An agent with a copy of another agent's branch would still fail. A higher limit than 64 only moves the failure.
- **Option, not built:** A token field that requests the whole advertisement would limit that cost to the clients that use `--all`.
- **Tests:** The expected failure of this id in `tests/known_bugs/bugs.toml`.
