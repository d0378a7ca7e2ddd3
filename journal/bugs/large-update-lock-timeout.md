# A waiting large update was refused with `no quorum`

- **Finder:** a model, through one failure of `large_transactions::serves_other_repositories_beside_the_largest_transactions` on an overloaded machine.
- **Cause:** the write of the lock has the timeout of a small update, 1.5 s. The transaction of the lock's holder can occupy the replicas for longer, and
  one timeout ended a wait that may last 45 s.
- **Fix:** once it has seen another holder, a node repeats that write while a majority is responsive.
- **Limit:** replicas that are too slow for five such transactions within 45 s still refuse some, as does a read barrier that times out.
- **Test:** none is deterministic. With two clusters on one core, `no quorum` answered 6 of 10 requests before the fix, and 0 of 10 after it, when 4 got `overloaded` after 50 s.
