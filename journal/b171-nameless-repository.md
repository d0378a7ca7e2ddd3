# B171: a repository has no name after a recovery (open)

- **Finder:** a model that read the fix of B26.
- **Symptom:** an acknowledged commit that the recovery's source has stored is in no listed repository.
- **Cause:** the source had voted for the commit before it caught up with the catalog. A repository that was never renamed has its name only in its entry, and the check of names starts from the roots.
- **Not built:** giving such a repository a substitute name. That needs the proof of a majority that no entry leads to it.
- **Test:** the expected failure `recovery_leaves_repository_nameless`.
