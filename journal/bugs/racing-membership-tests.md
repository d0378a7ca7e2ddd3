# Two membership tests that raced with the cluster

Both failed only beside other test clusters. In both the test was wrong, not the system.

## `move_resumes_after_a_crash_and_survives_two_lost_disks`

The test created 14 repositories during the first pass of a move, and then waited for the second pass. In the log of a failed CI run each
creation took about 0.5 s, and the map had reached the end of the move before the last one. The test then waited for a state that had passed.

It now stops `far-1` before the first pass resumes. A planned move needs five voters, so it stays pending however long the creations take.
Two kills must still fall inside a pass. Those intervals were 3.6 s and 2 s by the copy rate, and are now about 60 s (a lower rate) and 12 s
(100 repositories). The assertions are the same, and the minimum count of the last one rose from 16 to 102.

## `replaces_a_node_that_stays_down_but_not_a_site`

After an outage of a site, the test waited until two nodes were ready, and only then started the third. It had `replacement_timeout`, 6 s, for that.
Under load it took longer, and the cluster rightly replaced the third node.

It now leaves the third node down, and asserts that it is marked dead, but no earlier than `replacement_timeout` after the others were started.
Load can only prolong that time. The outage lasts two timeouts instead of 7 s, so that it has expired on every observer.

## Review

An independent tester (a model) read both replacements and found them as strict, with two remarks on the second: it no longer shows a node that returns in time and stays
active, and on a machine where the restarts take over 6 s its bound on the time proves nothing.
