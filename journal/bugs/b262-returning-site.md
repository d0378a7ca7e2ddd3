# B262: a returning site was copied onto its first two nodes

Repairs ignored the target count, free space and retained data. [Limits of repairs](../repair-limits.md) has the fix and its figures.
The simulation's sequence `site_keeps_its_seats_if_its_lost_nodes_return_one_by_one` is the test.
