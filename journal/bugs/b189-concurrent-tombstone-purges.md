# B189: concurrent tombstone purges blocked a large repository

- **Finder:** an independent tester (a model).
- **Symptom:** after the deletion of 400,000 of 700,000 refs, updates got 503 for 35 to 60 s on all nodes, also in other directories, and some got 504.
- **Cause:** one attempt takes seconds at that size, so several replicas started a purge and outbid each other. Each Prepare makes every replica list the directory. B183 prolonged that.
- **Fix:** a purge begins no attempt while another node's exclusive Prepare protects an overlapping name, so only the highest ballot continues.
- **First attempt:** that alone left one 504 in two of eight runs. The long steps of the purge delayed the votes for an update of another directory, whose deadline grew only behind an overlapping transaction.
  Extending it during any large transaction left one in eight, directly after the commit of the last deletion, so it now also grows while such a commit is recent.
- **Second cause:** the one remaining purge takes about 5 s, and its longest step occupies each replica for 1.1 to 1.6 s. Healthy replicas therefore refused updates after 1.5 s with `no quorum`.
  Reads expired too, behind the promises and during the step that applies the commit, because only a pending transaction postponed their timeout.
- **Second fix:** a small update now waits for a large transaction, for up to 15 s and with longer backoffs. A large promise or commit postpones the timeout of reads in proportion to its weight. Only timeouts change.
- **Result:** with six clients, three runs had 7 to 11 refusals before, and two had none after. With a client for another directory on every node, two runs had 11 and 12 before, one each in that directory, and two had none after.
  With all nodes on two cores of a loaded machine, one run had 26 before, three of them in another directory, and one had a single refused read
  before promises postponed reads. Two such runs of the final timeouts ended in their setup, with a 503 for a transaction of 100,000 refs, whose cause was not traced.
- **Failed attempt at bounded transactions:** a tombstone can be dropped only below the version of an ancestor, and a flat directory has no smaller ancestor. The attempt therefore raised the version of the directory in steps,
  each of which read, lifted and dropped only the registers below that version. The reference model was adapted to it. Four of eleven short ranges of seeds failed, two with an update that took effect but was reported as
  superseded or rejected. A step supersedes a committed update that it has not read, so a replica that applies the step first concludes that the update never happened. To exclude that, a step must read the whole directory.
  Registers for ranges of names would avoid it, but change the meaning of "overlap" in promises, votes, history and the disk format. They were not built.
- **Still open:** the directory takes no update during the purge. Updates are refused if 192 others wait on their node, or after 15 s. Without the first limit they would take the capacity of all other directories.
  With 300 clients of one node, 192 updates committed after at most 5.4 s, and 108 got 503.
- **Not tried:** a higher limit, which would only raise the number of clients that it takes, and postponing the purge until the directory is idle, which would never purge a busy one.
- **Cost:** the longest update of another directory took 5.4 and 5.7 s in those two runs, and 1.2 to 1.9 s before. During and shortly after a large transaction, a refusal can take 15 s, or 30 s for a read, if the peers send heartbeats but do not vote.
- **Tests:** `starts_no_second_vacuum_during_a_slow_one`, `awaits_the_outcome_of_an_update_beside_a_large_transaction_of_other_names`, `commits_an_update_that_a_large_write_delays_beyond_the_request_timeout` and
  `answers_requests_that_wait_for_the_peers_to_apply_a_large_commit` in `crates/simulation/tests`. The simulation has too few names for a large promise.
- **Expected failure:** `refs/tombstone_purge_blocks_whole_repository`.
