# B916: large landings on many branches blocked another repository

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** During 240 slow dry runs of one token on as many branches, the landings of another repository got 503 `no_quorum`.
- **Cause:** A build released its repository's thread permit once it needed much memory, and no other limit of the repository applied. Such builds filled the queue for the memory budget. A shortage of memory counted as an unavailable replica.
- **Fix:** A repository has 4 permits for large builds on each node. A build without one runs while it is small. Otherwise it ends, waits up to 10 s for a permit, and starts again. A shortage of memory is `overloaded`.
- **Rejected:** With a permit for every build, the slow dry runs of one token would delay the small landings on the other branches.
- **Cost:** The large landings of one repository share those permits, whatever their tokens. A change that finds no memory is no longer passed to the next replica.
- **Tests:** `landing::tests::delays_only_a_large_build_while_its_repository_has_the_maximum_number` and `reports_a_memory_shortage_as_an_overload`.
