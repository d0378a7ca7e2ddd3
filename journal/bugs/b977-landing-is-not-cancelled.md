# B977: a landing continues after its client disconnects, and a diff cannot be interrupted

- **Status:** neither breaks a promise. Both are limits in the manual.
- **Finder:** a model, as the remainder of B480.
- **The disconnection:** It is an unknown outcome, so the change may land, and its receipt answers a repetition. A build has the same work limit and timeout without a client, so a client that disconnects causes no more work than one that waits.
- **The diff:** A merged file has at most 65,536 lines. The slowest known input, 64,000 lines whose diff recurses once per record, landed in 11 s with 8.7 s of CPU time on all nodes, in one run of a release build on an overloaded machine.
  It delays only its branch. The changes that have waited 10 s are refused without an effect, and a build can exceed its timeout of 15 s by one such diff.
- **Rejected options, none measured:** The diff library has no cancellation. A lower limit on lines would turn the merges of large lock files into conflicts.
