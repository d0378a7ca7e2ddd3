# B139: a push reported a name conflict with a ref that never existed

- **Finder:** an independent tester (a model).
- **Symptom:** a non-atomic push rejected a valid creation for a conflict with another command, which was rejected too.
- **Cause:** one pass checked conflicts against the new values of all commands, and every rejection of a pass was final.
- **Fix:** a pass reports one kind: stale commands, else conflicts with stored refs, else the later of two conflicting creations. The last kind is
  checked only at the commit, after the commands with missing objects have been removed.
- **Cost:** a push with two conflicting creations stores its pack before the rejection. An atomic update with a stale ref and a conflict names only the stale ref.
- **Test:** `push_answers::reports_a_name_conflict_only_with_a_ref_that_exists`.
