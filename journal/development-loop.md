# A faster development loop

`.ci/run` took 1,256 to 2,133 s on 32 cores. Its steps were mostly serial, and 231 tests waited for four private clusters, which mostly wait for timeouts.

- The six builds run in parallel, and the two earlier releases are built at optimization level 1: 313 s.
- Ten private clusters run at once, and the tests of other clients, balancers and upgrades run beside them: 426 s.
- The expected failures run beside the new seeds: 115 s, of which B108's script takes about 100.

The whole run took 854 s, with more tests and one more release to build. These are single runs beside other work, and the changes were not timed separately.
Tests do not start beside the builds, because their timeouts assume CPU time.

`.ci/quick` took 75 s for 884 tests with a warm build. It finds the tests of the shared cluster in their source, because a list would become outdated.
It uses nextest, because `cargo test` runs one test executable at a time. `.ci/run` keeps `cargo test`, which is the README's command.
