# B175: a drain refused a slow listing of repositories

- **Finder:** an independent tester (a model). Version 0.3.0 fails too.
- **Symptom:** With eight nodes on two to four cores, about one listing in 40 got `no quorum` during a drain.
- **Cause:** One attempt of `query_all_groups` could use up its deadline of 1 s, so answers from two epochs were not requested again. Each attempt also discarded the answers of the previous one.
- **Fix:** The answers of all attempts count, once per node and epoch. The deadline is set when the first attempt fails, and the last attempt begins after it.
- **Cost:** During a change of the map, a listing without a majority is refused up to two attempts later.
- **Tests:** `repository::group_query::tests` in `refquorum-cluster`.
