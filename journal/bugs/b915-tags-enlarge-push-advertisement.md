# B915: the tags of one token enlarge every push advertisement

- **Status:** open. The fix of B457 causes it. Nothing was built.
- **Finder:** an independent tester (a model).
- **Symptom:** After a scoped token had created 100,000 tags, another token's advertisement had 7.1 MB before compression, instead of under 3 KB on 0.7.0. Its push took about 1 s instead of 0.05 s, on a busy machine.
- **Cause:** The advertisement lists all tags, because `--follow-tags` and `--tags` try to create each local tag that it lacks.
- **Rejected option:** Omitting large directories, as for branches, makes those options fail as in B710, in any repository with more than 64 ordinary tags. A slower push is the smaller harm.
- **Tests:** `tests/known_bugs/run B915`.
