# B265: a history with a malformed old object could not be imported

- **Finder:** an independent tester (a model).
- **Symptom:** `repo import` failed for an old `.git` entry, although default Git clones that history.
- **Cause:** An import was exempt only from the check of the tree order.
- **Rejected:** Relaxing every import. A tree that arrives as a delta is checked only where it differs from its base, so an ordinary push could inherit an imported `.git` entry.
- **Rejected:** Checking whole trees in every repository. Each push would parse all entries of its changed directories, and read their `.gitmodules` and `.gitattributes`. The cost was not measured.
- **Fix:** The permanent setting `allow_fsck_errors` relaxes imports and the audit, and makes other pushes check whole trees. The command sets it only after a rejection, at the cost of sending one pack twice.
  It needs version 7, because an older node would trust the stored bases, and cannot parse a commit without an author.
- **Kept:** The repository of a failed import stays, with its `transfer_state`, and the error says so. A second run resumes it. Deleting it could remove a concurrent import's data, and would make it the
  repository that `repo undelete` restores.
- **Found in review:** Any push may link a stored malformed tree at a new path. The audit of new values would reject that, but also a branch from a malformed commit that only
  another ref reaches, so it is not enabled for these repositories.
- **Tests:** `malformed_history`.
