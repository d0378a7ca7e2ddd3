# B175: a drain refuses a slow listing of repositories (open)

- **Finder:** an independent tester (a model). Version 0.3.0 fails too.
- **Symptom:** With eight nodes on two to four cores, about one listing in 40 gets `no quorum` during a drain.
- **Cause, from the code:** One attempt of `query_all_groups` can use up its deadline of 1 s, so answers from two epochs are not requested again.
- **Not tried:** It could limit the number of attempts instead, or keep the answers that already cover a group.
- **Test:** `tests/known_bugs/run B175`.
