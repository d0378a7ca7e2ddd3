# A purge of tombstones was late without a near majority

`history::keeps_the_values_of_a_ref_whose_tombstone_is_purged` failed once, because no replica began the purge within
90 s. With two near replicas down, each of the three others started it with a chance of 1 in 80 per second, to leave it
to a replica with a near majority, of which there was none. By calculation that fails 3% of the runs.

A replica now defers only if a responsive peer reports a near majority. The test is unchanged.
