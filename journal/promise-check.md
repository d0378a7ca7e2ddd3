# Checking the guarantees from outside

## Problem

The simulation runs the protocol alone. The HTTP layer, the catalog, the storage, the collector, proxying and seat
copies are outside it. `refquorum check` was written from the product's stated guarantees by a model that wrote none
of the product, and judges only what clients send and receive. It shares the Git object and pack code, and the
load generator's request encoders and response parsers.

## Choices

| Question | Choice | Reason |
| --- | --- | --- |
| One model for a whole repository, or one per ref | One per ref | Unrelated refs have no global order, so a model of the repository would reject correct histories. Atomicity is checked separately, from the chains of old and new values. |
| `porcupine-rs`, or an own search | Own, 170 lines | A stale atomic push or a name conflict says only that one of several refs had some value. That needs an operation which is tested but constrains nothing. The library was not tried. |
| Unknown outcomes | Optional forever, but required once a read returns their unique value | This also catches an atomic push of which only one ref ever appears. Equal optional steps are tried once. No search reached the limit of 200,000 configurations. |
| Unknown repository deletions and renames | Move to a new pair of names after about two | They apply in almost any state, so they would multiply the configurations. |
| Disk faults | Half of them with two nodes behind and the other holders paused | With four current peers, a node that forgot its votes changes no answer. |

The limits (2 s, 90 s) and the exemptions were fixed before the first run, and none has changed.

To test the whole path, a temporary build answered reads from the local refs without a barrier. One `isolate-one`
fault and 3,459 operations gave 91 violations: `Linearizability` 24, `Closure` 53, `Refusal` 13, `Catalog` 1.

## Runs

Release builds on a 32-core VM that other builds shared, at load averages of 44 to 144. "Network" stands for the
ten faults that damage no disk and change no membership. The seeds up to 7 ran before seat copies existed.

| Seed | Nodes | Faults | Fault count | Operations | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | 5 | network | 10 | 38,485 | pass |
| 2 | 5 | network | 10 | 38,340 | pass |
| 3 | 5 | rapid | 9 | 49,092 | pass |
| 4 | 10 | network | 10 | 43,084 | finding 1 |
| 4, after fix 1 | 10 | network | 10 | 51,083 | finding 2 |
| 6 | 10 | pauses, partitions, stop-three | 12 | 54,668 | finding 2 |
| 7 | 5 | rapid, kill-all, stop-three; 40 clients | 10 | 70,205 | pass |
| 8 | 5 | erase-one, erase-two, restore | 8 | 63,090 | pass |
| 9 | 5 | flip-bytes | 8 | 42,492 | pass |
| 10 | 5 | drain, replace | 6 | 47,757 | pass |
| 11 | 8 | drain, replace, erase-two | 7 | 31,094 | pass |
| 12 | 5 | all | 16 | 45,488 | pass |
| 13 | 5 | restore, erase-two, flip-bytes, rapid | 11 | 40,977 | pass |
| 14 | 5 | `--cluster`, on the same machine: one node killed and one paused for 30 s | 1 | 7,560 | pass |
| 15 | 5 | disks, membership, rapid, kill-all; 30 clients | 8 | 44,535 | pass |
| 16 | 10 | membership, restore, rapid, isolate-two, stop-three | 10 | 37,324 | finding 3 |
| 17 | 5 | one or more nodes stopped, isolate-one, erase-one | 13 | 35,432 | pass |

In 740,706 operations and 159 faults there was no wrong answer, lost write or stuck ref. The four violations were
one operation each. Separate machines and power loss were not part of these runs.

## Findings

1. **`RefusalTime`, fixed.** An isolated node refused a push after 3.02 s. The push handler opens the repository
   before it reads the body, ignored a refusal there, and opened it again; each attempt waited 1.5 s for a
   majority. It now reports the first refusal. The first attempt needs a majority only if the node must resolve
   the name, which did not show on five nodes.
2. **`Availability`, fixed later.** A node without a seat proxied a push to a replica that had just been paused or cut off.
   The push ended with an unknown outcome after 1.0 s, while four replicas were up. A second attempt is safe only
   if the origin fixes the transaction's id.
3. **`Availability`, fixed later.** A push was refused with `no quorum` after 38 ms, as its node adopted a new map during a
   rebalance. By the code, a coordinator that loses its seat abandons its proposals, and the push is not then
   forwarded. The cause was not traced in a running node.

## Proxied writes to a stopped replica

The proxy now sends the body of a write only after `100 Continue`, and probes a replica that is slow to answer. One
30 s run of seed 4 on ten nodes (`--faults pause-one,isolate-one`, 6 faults, 24,864 operations) still had one
`Availability` violation: a push through a node without a seat, not answered within 1.1 s of a replica's isolation.
Closing that window needs a transaction whose id and read set the origin fixes, so that a second replica can propose
it. A node without a seat has no read set, so that costs a round trip on every proxied push. It was not built.

## The runs at ae5524f

Seeds 101 and 102 on five nodes passed. Seed 103 on ten had two violations of one operation each: finding 2 again, and a
`RefusalTime` of 2.03 s (finding 4, not traced). In 238,430 operations and 48 faults there was no wrong answer, lost write or
stuck ref. Commit 15a6165 fixed both: a proxying node settles the transaction through another replica, and a request waits
only 0.5 s while no majority is responsive. Seed 103 then passed.

## Changed fault tests

A model that wrote neither the tests nor their changes judged each change.

| Change | Was the test wrong? | Was the replacement as strict? | Now |
| --- | --- | --- | --- |
| 2797654: `mark_file_detects_a_restored_disk...` stopped waiting until `west-2` votes | Yes. A restarted node votes only once two other members have reported, and the restored node is none, so the wait could not end. | No. For the same reason none of the three nodes voted, so the refusals did not depend on the restored node's abstention. | The two outdated nodes are cut off instead of killed, and the test waits until both vote. With the mark file removed, the test fails on an answered read. |
| 09cdd72: `rebuilds_a_damaged_log...` flips every 7th byte of the log instead of every 97th | Yes. After a clean stop no payload is read again, so a stride that misses the frame headers is harmless, and the expected error need not appear. | No. Denser damage is easier to detect, and no node test had damaged payloads between intact headers. | `loses_nothing_with_sparse_damage_to_a_log` flips every 97th byte on a stopped and on a killed node. The killed one must report it, and both must then complete a majority with all data. |
| The clock jump on separate machines was 20 h instead of a day | Yes. The check's tokens lived for a day, and a 401 for an expired token is the specified answer. | No. The fault was reduced to suit the workload, when the workload was the defect. | The tokens live for five years. `keeps_the_guarantees_while_clocks_jump` runs the check while each node's clock jumps every 300 ms, between 12 h behind and a year ahead. |

A clock more than a day behind the creation of the peer certificates fails their validity check. The guarantees had omitted that.

`negotiates_pushes_and_accepts_options` failed once because Git sent no compressed request. If the test's 40 local commits
fall into the same second as a commit that the server has, Git sends that commit among its first 16 haves, and the negotiation
ends after one request of 937 bytes. Equal commit dates reproduce this every time. The 40 commits now have a later date, and
the assertions are unchanged.

## Further promises

| Addition | Design | What it showed |
| --- | --- | --- |
| Idempotency keys | The oid of a commit is known only from an answer, so a client repeats its request until it has one. All attempts of a key then count as one write in the existing register check. | 66 second commits in 30 s on the code that checked the key only after a failed compare-and-swap, and none with receipts. |
| Long polls | An answer with the known value is a read that began at the timeout. | A replica that receives SIGTERM ends proxied polls early. That is documented now, and the check skips this rule under external faults. |
| Fetches by oid and listings of names, during deletions and renames | Reads of the catalog object. A fetch only proves that the name exists, because a push that is retried after a rename can leave its objects in two repositories. | Nothing. |
| Tombstone purges, shallow fetches, `--retention` | Deletions of absent refs create tombstones and change no value, so they need no model. | Nothing. |

Release builds without link-time optimization, on a shared 32-core VM at load averages of 28 to 107, with the timing checks on.
Other changes landed between the runs. The additions above are in the runs from seed 202 on, the purges from 204 on.

| Seed | Nodes | Faults | Operations | Result |
| --- | --- | --- | --- | --- |
| 103 | 10 | all | 73,675 | pass |
| 202 | 5 | all | 89,322 | pass |
| 203 | 10 | all | 112,134 | pass |
| 204 | 5 | all | 65,990 | pass |
| 205 | 10 | 15 of drain, replace, rapid, erase-one, restore | 83,249 | pass |
| 206 | 10 | external: a dedication that moves all five seats and its end, a 70 s pause, three SIGTERMs | 78,162 | the early long poll above |
| 207 | 5 | all | 63,642 | pass |
| 208 | 10 | all | 66,327 | pass |
| 209 | 7 | 16 of membership, disks, rapid, kill-all; retention 20 s | 90,643 | pass |
| 210 | 5 | all | 92,247 | pass |
| 211 | 10 | all; retention 20 s | 103,164 | pass |
| 212 | 5 | all | 68,358 | pass |
| 213 | 10 | all | 95,917 | pass |

Reading the code and using it by hand found what these runs did not:

- A node that had missed a forced update, or whose disk was rebuilt, could neither list nor undo it. Moving all five seats lost
  the old value. The check ran with retention 0 and has no model of the history.
- A write on a keep-alive connection that had served four reads could abort the node. It needed the body in the same segment as
  the headers, and the check's HTTP client writes them separately.
- A token in a malformed JSON body was repeated in the error and in the debug log.

The documents promise more than `refquorum check` tests:

| Promise | Tested by |
| --- | --- |
| Power loss, packet loss, one-way partitions | Only external faults with `--cluster`; see [separate-machines.md](separate-machines.md) |
| Clock jumps, full and blocked disks, fsync errors | `tests/integration/system_faults.rs` |
| Ref history, recovery of a group without a majority, partial fetches, exports, token scopes | Other integration tests |
| The paths above 4,000 writes/s or 40 MiB/s: a replica's own thread, and packs that bypass the log | `refquorum bench`, as in the next section, and the tests of `storage` |
| Latency during a far pause, a bounded queue in a race on `main` | `refquorum bench` |

## The runs at 3999bfe

A model that wrote none of the code ran these on one 32-core VM, with a release build without link-time optimization. The
three checks ran concurrently, each with all 16 fault kinds and the timing checks, at load averages of 18 to 32. None was
repeated, and no limit changed.

| Seed | Nodes | Operations | Result |
| --- | --- | --- | --- |
| 301 | 5 | 72,671 | pass |
| 302 | 5 | 89,097 | pass |
| 303 | 10 (`--sites east=4,west=4,far=2 --clients-per-node 2`) | 97,525 | pass |

### High write rates

Each run is `refquorum bench --post-only --read-rate 2000` on five nodes, for about 20 s. "Collection" is a loop of `POST .../gc`
with retention 0 on every node. The mirrors are `git clone --mirror` and `git fsck` through two nodes, whose refs were equal.

| Pushes/s | Faults | Beside it | Wrong answers | Mirrors |
| --- | --- | --- | --- | --- |
| 7,000 | One node killed, then one paused | Collection | 0 | 764,903 objects, clean |
| 8,000 | All five killed at once, twice | Collection | 0 | 675,705 objects, clean |
| 8,000 | A site cut off, then all five killed at once | Collection | 0 | 542,102 objects, clean |
| 7,000 | One disk erased; ready after 34 s, about 20 s after the end of the load | Collection | 0 | 718,048 objects, clean by `--connectivity-only`; one through the rebuilt node |
| 7,000 | A site cut off, then one disk erased; the load continued | `check --cluster`, seed 304, until before the erasure: 12,569 operations, pass | 0 | Not completed; finding 5 |

`bench cleanup --post-only --push-rate 7000 --read-rate 2000` also had no wrong answer. It applied all 10,000 updates, 750 of which reused
objects of deleted branches, while each node removed 185,000 objects. A first attempt had hit its 100 s timeout in the final checks, which take 93 s.

Both paths were reached. Every node had a thread named `replica`. In the second run, the `log-writer` thread wrote about 230 MB
in 4 s while the `indexer`, which copies logged packs, wrote 1 MB. Faults lower the rate, so the runs also switched between both modes.

A killed process keeps its unsynced writes, so no run tested power loss. Instead, `strace` followed one `log-writer` for 4 s at
8,000 pushes/s. Each of 865 frames was written only after the `fdatasync` of all earlier writes to data files, and after the
sync of the directory for each of three new files. Reading both paths showed no way to lose an acknowledged object: a
retained pin is an ordinary pin, and a collection copies the existing pins before it takes its roots.

5. **`Recovery`, open.** At 7,000 pushes/s an erased node was not ready after 95 s, when the load was stopped, nor when it was last
   queried 52 s later. It had copied 1.7 GB during the load (18 MB/s, at load averages up to 65) and 3.7 GB in all (37 MB/s after the load,
   beside two clones), of a repository that had grown by about 50 MB/s to 5.7 GB. `copy_rate` is 128 MiB/s, so the limit is elsewhere in the copy of
   a single repository; it was not profiled. During the 95 s, 7.5% of the pushes through the other nodes were refused or failed, with a p90
   of 2.9 s. The guarantees now state this limit.

### Connections

48 clients sent random sequences of 19 kinds of request on keep-alive connections: reads, pushes, transactions, commits, long polls,
status routes and invalid requests. Up to 30 were pipelined, and some were chunked, split, or abandoned with a reset. Each client checked
that it read its own writes. Three nodes were restarted during each 15 s run, so that repositories were cold. There was one run each with
HTTP, with HTTPS, on ten nodes, and with `max_connection_count = 8`. No node crashed, and all 202,164 answers that were not refusals were right.

One change followed those runs: transactions of more than 256 refs are no longer delegated. With it, seed 401 on ten nodes had 0 violations in
100,758 operations. That run was made by the change's author.

## The test of an interrupted move

`move_resumes_after_a_crash_and_survives_two_lost_disks` gained a second kill when planned moves got two passes. Six faults were
injected into the product to measure it. It missed four, because the first pass and the catch-up supplied the data that the second pass had
skipped. It now waits until the second pass has begun, and requires that the restarted node imports the whole interrupted page.

| Injected fault | Before | After |
| --- | --- | --- |
| The previous occupant is never a source | detected | detected |
| The previous occupant removes its data at once | detected | detected |
| The previous occupant's page is taken to be empty | missed | detected |
| The cursor is stored before the imports | missed | detected |
| A restarted copy records completion at once | missed | detected |
| An incomplete occupancy votes after a restart | missed | detected |

Two further gaps were in the checks themselves. The checker ignored a keyed commit whose every attempt was rejected, and two benchmark
tests passed if every request was refused.

## Clones are not one snapshot

Each listing is one atomic view, so `repo export` assumed that a mirror clone is too. Under transactions that move `main` and create a tag,
three of three exports and two of two clones had `main` without its tag. With `ref-in-want`, Git takes the names from `ls-refs` and the values from
the later `fetch`. The check missed it because it runs the real `git` only after the load.

| Option | Result |
| --- | --- |
| Send the new refs in `wanted-refs` | Not tried: the protocol permits only requested refs there. |
| Stop advertising `ref-in-want` | Rejected: it is a required capability, and it lets a client fetch the current value of a ref that moves. |
| Export with protocol version 0, and state the limit | Chosen. Names and values come from one advertisement. |

## The runs at 7797866 and ed580d4

Both used development builds on a loaded machine, every fault once, two clients per node and `--ignore-timing`. There were 0 violations in 44,430
operations on five nodes, and in 65,271 on eight nodes with `--retention 20s`.

At ed580d4, a peer pack can come from a scan of the store, and its receiver does not traverse it. To test that on real histories, redis and curl were
stored, and all five replicas were erased and rebuilt in three steps. Mirror clones through three nodes passed `git fsck --connectivity-only`,
and had exactly the 94,856 and 288,034 objects of their sources.

## Version 0.2.0

The check had passed on 0.1.0, which failed shallow clones, lost history entries and accepted revoked tokens. Its search was right, but it lacked
those clients and faults. With them it finds all of these defects, and it found one in the new code. The final code, 8e79fcd, passed on one machine and on
separate ones with power loss. A model that wrote none of the node's code made the additions and the runs.

### Promises and their checks

| Promise | Checked by |
| --- | --- |
| The five guarantees of the README | `Durability`, `Linearizability`, `Closure`, `Atomicity`, `Refusal` |
| Git with default settings works while refs move, also through two nodes, and sees whole atomic pushes | `StockGit`; the refs that Git stores are a read in all other checks |
| Every acknowledged value is listed, fetchable and restorable for `retention` | `History` |
| Undeletion and purges | `Catalog`, with a stack of deleted repositories per name |
| No unknown outcome without a fault | `KnownOutcome`; the exemption for tombstone purges and renames is gone |
| A revocation ends access on absent nodes too | `Revocation` |
| Recovery from reboots without an operator, or with one declaration; no vote of a restored image | `Recovery` and the checks above, under seven new faults |
| `init` is safe at any time; a recovery is final; a removal waits for the successor; damaged files are kept | `tests/integration/continuity.rs`. On separate machines, `init` ran before every start. |
| The data of a crashed 0.1.0 cluster opens whole | Seed 15 below |

Only their authors' tests cover the erasure of bytes, revocation during an open request, the expiry of deleted repositories, the memory budget and the disk reserve.

### What the additions find in the old code

| Run | Result |
| --- | --- |
| 177bcd3, 25 s, no fault, 20,372 operations | `StockGit` 20 (of 95 shallow clones and fetches), `Atomicity` 44, `History` 54 |
| 94c153b, which has no `ref-in-want`; 21 faults, 68,800 operations | After `restore-image`: `Linearizability` 25, `NameConflicts` 26, `Catalog` 1. Also `History` 294 and `Revocation` 16. |
| 177bcd3, Git beside the main job | 30 of 73 depth-1 clones failed |
| `continuity.rs` | 8 of 10 tests fail. The reboot of all machines, and `init` on intact members, were already right. |

The second run also reported 40 `StockGit` violations that were the check's own. Git 2.47 prints "Authentication failed" if the connection after
its first 401 fails, as it does when the load balancer picks a stopped node. A server that answers once and then closes every connection reproduces it. A real
401 has a `remote:` line, so only the message without that line now counts as a connection error. Outside a fault, that is still a violation.

### Runs on one machine

Development builds on a 32-core VM that other builds shared, at load averages of 30 to 142, with the timing checks on. Seeds 3 to 6 had no history client.

| Commit | Seeds | Nodes | Faults | Operations | Result |
| --- | --- | --- | --- | --- | --- |
| cfc6a5c, 677bf8f | 3 to 6 | 5, 10 | 43, no reboot | 141,606 | pass |
| 327b1e2 | 7 to 9 | 5, 10 | 42, no reboot | 74,231 | pass |
| 529b285 | 10 | 5 | all 21 | 55,104 | pass |
| 529b285 | 11 | 8 | 10 of reboots, images and membership | 81,630 | finding 6 |
| 47fc1cc | 11 to 13 | 5, 8, 10 | 25 of the same, declarations and erasures | 103,343 | pass |
| 0e0de84 | 14 | 5 | 16 partitions, also partial, and stops | 18,607 | pass |
| 0e0de84 | 15 | 5 | external: 177bcd3 killed after 30 s, and reopened by this commit | 32,397 | pass |
| 9494a70 | 16, 17 | 5, 7 | all 24, twice; once with retention 0 | 126,334 | pass |
| b99faf5 | 18, 19 | 5 | all 24; and 200 s without a fault, with retention 30 s | 153,044 | pass |
| abdf0d2 | 20, 21 | 10, 5 | all 24; and 18 of disks, images and membership | 117,025 | pass |
| 30f5312, 0684788 | 22, 23 | 5 | all 24, twice | 131,822 | pass |
| 8e79fcd, release build | 24 | 5 | all 24 | 78,425 | pass |

6. **`Recovery`, fixed in 54a9a03.** Reboots alone left a repository refused permanently, with every disk intact. A source rebooted during a merge, so
   one member recorded the repository as missing. The next merge from all members then failed for that repository on each of the others, until all five
   lacked it. The simulation of whole nodes found the same defect.

### Runs on separate machines

Five 4-core nodes and one 8-core client, with 25 ms to the far site and otherwise about 3 ms; release builds without link-time optimization. The mark file
was on the volume that loses power. A power loss keeps tmpfs, so the start script deleted the witness for a reboot.

| Commit | Seed | Faults | Operations | Violations |
| --- | --- | --- | --- | --- |
| cf51c13 | 501 | Power loss on all five (5 times: witness kept, deleted, or kept on two; during a partition; 5 s after two machines were reinstalled), on one and on two; a one-way partition; a pause | 83,086 | 0 |
| cf51c13 | 502 | Beside the main job: power loss on two, and 3 times on all five, once with a node that stayed down for 40 s | 57,811 | 0 |
| cf51c13 | 503 | Power loss on all five, 7 times: before and after `declare-lost`, at 100 IOPS with 5% packet loss, and thrice within 6 s | 61,421 | 0 |
| 9494a70 | 504 | Power loss on all five, 11 times, with packs of at most 512 objects | 101,208 | 0 |
| 8e79fcd | 505 | Beside the main job: power loss on all five, 6 times (as in seed 501, with `declare-lost`, and twice within 4 s), and on two; a one-way and a partial partition; a pause | 89,192 | 0 |

Without the disk limit, pushes resumed 1 to 2 s after the start command if the witness was kept, and 2 to 3 s after it without. While one rebooted node was missing, all
requests were refused with the name of the command. They resumed 1.3 to 2.3 s after `declare-lost`.

The main job ran with 400 pushes/s on 20,000 branches, and three to `main`. Seven Git clients used the same repository: three pushed pairs of branches
atomically, and four cloned, fetched and pulled, and compared the pairs. No run had a wrong answer, half of a pair, or a stale pair.

| Commit | Machines | Reads/s | Faults | Git commands | Failed |
| --- | --- | --- | --- | --- | --- |
| 327b1e2 | one | 4,000 | none in 40 s | 747 | 0 |
| cf51c13 | separate | 10,000 | none in 50 s | 1,640 | 0 |
| cf51c13 | separate | 10,000 | those of seed 502 | 2,829 | 662 |
| 9494a70 | separate | 10,000 | power loss on all five, 3 times in 200 s, once with an erased disk | 5,052 | 66, all refusals or lost connections |
| 0684788 | one | 40,000 | none in 90 s | 4,568 | 0 |
| 8e79fcd | separate | 40,000 | none in 50 s | 1,053 | 0 |
| 8e79fcd | separate | 10,000 | those of seed 505 | 3,798 | 323: refusals, lost connections and one unknown outcome |

At 40,000 reads/s from the one client machine, 784 of about 2 million requests had no answer within 5 s, 79 of them in the measured 50 s. The cause was not
traced. All these runs used the small repository and plain HTTP.

### Changed tests

Each change to a test of 0.1.0 was read for weakened limits, timing, workloads and assertions.

| Change | Judgment |
| --- | --- |
| `replaces_the_held_ballots_that_a_restarted_replica_refuses` | Equal again to its text before eda877b. |
| `move_resumes_after_a_crash...` creates 14 names during the first pass | Needed, because the second pass now copies only changes. It still requires 16 copies, and reads more repositories. |
| `peers_detect_a_restored_disk...` reboots the node | Needed, or the witness would detect the restoration first. It still requires the peer's mark in the log. |
| Two tests of `init` expect exit status 0 | The specified behavior changed. |
| `partitioned_node_never_answers...` uses three tokens | Stricter. |
| `collection_and_purge_free_the_space` purges instead of deleting | Needed. `deletion.rs` tests that an expiry frees the space. |
| `serves_tree_bombs...` has 1,960 levels instead of 4,000 | A smaller workload, because deeper trees are now rejected. Its memory limit is the same. |
| The cases with `want-ref` use `want` | The capability is gone. |
| `base_pack.rs` tests depth-1 clones, and permits other objects of the history | Weaker, because base packs now serve only such clones and may hold older versions. |
| Five unit tests were deleted with their code | The case of a seat that has moved twice was restored in 849c5fc. No successor was found for that of a pack beside another repository's validation backlog, whose quota is gone. |
