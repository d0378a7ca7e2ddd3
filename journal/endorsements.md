# Endorsements replace the barrier of a small write

The rules are in [docs/protocol.md](../docs/protocol.md#endorsements).

## Problem

The fix of B66 put a barrier before every write, and that of B111 a copy round before a push on another branch's commit. A far push took three or four round trips of 25 ms
instead of two, and its p99 went from about 59 to 106 ms.

## Design

An unconfirmed Accept or delegation waits in memory before the acceptor sees it. To Paxos that is a delayed or lost message, so its safety argument is unchanged.
Every endorser checks after the request was sent. An earlier revocation or write of the root is on three seats, so at most two endorse, and no vote exists that a recovery could commit.

| Part | File |
| --- | --- |
| Waiting, counting, withdrawal | `crates/replication/src/endorsement.rs` |
| Model, check and mutations | `crates/simulation/src/endorsements.rs`, `mutation/endorsements.rs`, three scripts in `scripts.rs` |
| An endorser's checks, the memory limit, the insertion | `crates/cluster/src/replica_host/endorsements.rs` |
| The coordinator | `crates/cluster/src/repository/update/endorsed.rs` |
| The count of round trips, revocation and expiry on whole nodes | `crates/cluster_simulation/src/sequences/endorsements.rs` |

## Options

The last column has the mutation, without its prefix `endorsement-`, with which the simulation finds the violation.

| Option | Result | Mutation |
| --- | --- | --- |
| Rely on the advertisement's barrier | A revocation can follow it. | `omitted-after-advertisement` |
| Each acceptor checks alone | A lagging one votes, and a recovery commits that vote. | `replaced-by-acceptor-check` |
| The same, and a recovery drops a single vote | It loses committed writes. The mutation drops every single vote, not only those of revoked tokens. | `recovery-drops-single-vote` |
| The same, and a seat with the revocation refuses its earlier ballots | The lagging seats still vote. | `replaced-by-ballot-floor` |
| The revocation as a register in the read set | A lagging seat still stores the pack. An exhaustive model of one write showed that. | None |
| Answer 401 at the first objection | Three others may have endorsed. | `failure-omits-settlement` |
| Endorsements carry clock readings | Not built. Every acceptor would have to evaluate them. Each endorser compares its own clock with the expiry, so three endorsements are three fresh clocks, within the limit per site because they are three seats of a group. | |
| Report rejections without a barrier | Not built. `endorsed.rs` reports only commits, refusals and unknown outcomes, so each rejection has one implementation. An invalid small pack is validated twice. | |
| Store the pack under the replica's lock, or deliver the Accept again after the insertion | Not built. The first lengthens the serial step, and with the second a Commit in the same batch precedes its Accept. The Accept is handled at once, and its vote waits for `handle_store_end`. | |
| Always send a `Confirmation` | Not built: four more frames per push. It is sent only if the commit is late. | |

## Wrong guesses

- That the barrier served only the token and the name. It also made the coordinator catch up. Without it, a node that has missed two updates more than 5 s ago
  sends a transaction whose outcome no peer remembers, and answers 504 instead of a rejection. `may_omit_prepare` makes such a node prepare first.
- That the barrier had no further job. The review (by a model) found that it also corrected the cluster time of a node that had missed a suspension, which then dated its change too early. Endorsers now compare that time.
- That a coordinator always has its own pack. After a timeout or a new epoch it has discarded the waiting message, so its own confirmed Accept counts as [relayed](bugs/b273-vote-without-attachment.md).
- That a disk below its watermark is rare enough for the barrier. One run on a nearly full test machine had a far POST of 59 ms; the watermark is the inferred cause. The limit for pushed packs is now checked before the proposal.
- That random schedules cover the root. Without the check of its version, 40,000 seeds found no violation, and without that of its votes, the first was seed 20,071. Two scripts now detect both.
- That `keep_revocation` on three nodes can stand for an acknowledged revocation in a test. It raises no version, so the three objected, but the barrier afterwards revealed nothing and the write committed. The test now uses `revoke_tokens`.
- That the simulated host's report of a pin proves its prerequisites. A mutation of that host passed, so the check now reads the disk.

## What changes for clients

A node that has just lost its majority, and holds a ballot or delegates, answers 504 where the barrier gave 503, until it detects the failure. Peers that it does not hear may have confirmed the write.
`RefusalTime` already allows that in the first 2 s of a fault. B66's test required 503. Its replacement, `token_validity::votes_for_no_write_that_no_majority_has_confirmed_after_its_request`, requires that the write never commits after a revocation.
The settlement of a withdrawn creation leaves a tombstone of its first name, also for a revoked token. The barrier that follows makes the node adopt the revocation.

## The 2 s confirmation and the revocation's wait stay

An endorsed update uses neither. But docs/api.md promises that no waiting update is proposed after a revocation is acknowledged, and a write with a barrier can wait after it: for its turn, the lock of large
updates, a copy of objects, or the next step of an admin request. The wait can go once `ConfirmedRepository::propose_update` and `AuthorizedSwap` set `conditions` too, without an attachment.
They must then stop relying on the confirmation in one cluster version, and the revocation stop waiting in the next, unless both changes are part of version 7.
That is not built: a transaction of over 131,072 units of weight exceeds the memory for waiting messages, and `Conditions` has one credential, so it cannot cover a batch of several clients.
The wait delays a revocation only while a node is unreachable.

## Further kinds of writes

| Write | Why it had a barrier | Now |
| --- | --- | --- |
| With an idempotency key | To date its receipt, and before `upgrade_required` | Version 7 needs neither. The transaction expects the register of receipts, so its commit proves that the local search was current. |
| A new annotated tag | Only stored tags could be peeled. | It is peeled through `IndexedPackOverlay`. |
| Under `max_stored_size` | The insertion reserved the size. | The coordinator reserves the size of the new objects before the proposal. A pack that is indexed before its commit counts twice, and a refused one once, until the next indexing. |
| Over 16 refs | Each value was peeled on the worker. | Each distinct value is peeled once, and over 16 on a blocking thread. |

A JSON commit without a key was listed here too, but had no barrier of its own.

The review (by a model) found that the reservation first counted stored objects too, as in [B209](bugs/b209-size-limit-counted-stored-objects.md), so that the next push was rejected below the limit. Both paths now use `measure_new_entries`.
`refquorum check` found no violation in 37,030 operations with 22 kills, pauses and partitions, 62 revocations and 84 purges.

## Figures

Release builds of c2df99af and cbdb30bc alternated three times on 32 cores of an AMD EPYC, with five nodes of `dev up` over HTTP, and the second build's generator. Times are in ms.
No request missed, no answer was wrong, and the send lag's p99 was at most 0.74 ms.

| `bench --duration 15s`, whole pushes of up to 64 KB | Barrier | Endorsements |
| --- | --- | --- |
| Far p99 | 106.0, 106.0, 106.0 | 55.6, 55.3, 55.6 |
| Far median | 79.4, 79.4, 79.4 | 53.5, 53.5, 53.5 |
| Far p99 of the POST | 79.4, 79.4, 79.9 | 28.9, 28.9, 28.9 |
| Near p99 | 10.8, 10.8, 10.9 | 7.3, 7.4, 7.4 |
| Near median | 6.8, 6.8, 6.8 | 5.3, 5.3, 5.3 |
| Cores of all nodes | 9.08, 9.16, 9.08 | 9.28, 9.32, 9.36 |

The far targets of 60 and 35 are met. The near target of 4.5 is missed.

The second load has `--duration 6s --warm-up 2s --push-rate 6000 --post-only --prebuild 8s --max-push-size 4096 --read-rate 100` and no clones.

| 6,000 POSTs/s | Barrier | Endorsements |
| --- | --- | --- |
| Far p99 | 93.7, 90.6, 90.6 | 41.7, 41.5, 42.2 |
| Near p99 | 25.9, 17.7, 17.4 | 14.3, 14.6, 15.1 |
| Near median | 11.7, 11.4, 11.3 | 9.2, 9.3, 9.6 |
| Cores of all nodes | 13.2, 12.8, 12.8 | 11.3, 11.7, 11.8 |

The saturation rate is not measured. It may have fallen, because one task now inserts all packs of a replica, where the request and frame threads shared that work.

Seeds 2,000 to 101,999 of the protocol simulation passed, with 60,676 endorsed commits and 182,518 updates that began after their invalidation. All 17 new mutations were detected.
Seeds 10,000 to 10,599 of the whole-node simulation passed, as did the reproductions of B59 to B78, B111 and B250. The review repeated the reproductions and the mutations, and ran 30,000 and 150 seeds from 7,000,000 on.

## Not built

- **Small writes that keep the barrier:** those with more than 32 prerequisites, which each endorser looks up under its replica's lock; repositories without `has_only_valid_objects`; writes of the catalog and the map.
- **Promises as endorsements.** An update that needs a Prepare sends its Accept unconfirmed all the same. That costs frames, but no round trip.
- **Fewer frames.** Endorsements share a frame only within one batch of one replica's events, which is rare at 400 pushes/s. Each goes to all four peers, although the coordinator and the nearest peer would usually suffice.
- **A spooled pack's barrier** does not overlap its upload.
- docs/performance.md and the README still have the figures with the barrier, and docs/simulation.md those of the simulation without endorsements.

## Not tested

- The concatenation of endorsements has no test of its own, and only benchmarks run endorsements on a replica's own thread.
- On whole nodes, no test makes an endorser object for awaited garbage or a newer root, or makes a proxied write withdraw. The protocol simulation covers the count and the root, with its own host. Random whole-node schedules write with `Credential::for_node()`.
- The protocol simulation models an erasure as a count that nodes adopt, not as a register with a collection.
- `may_omit_prepare` uses the monotonic clock. After a suspension that stops it, a stale write or one to a purged repository can get 504 instead of its rejection.
- After an endorsed commit, `confirm_root` returns without a read, although this node's revocation list may be outdated. No route reads or writes after its update today.
- Not run: the mutations that predate this change, except `delegation-times-out-as-refusal`; HTTPS; the large repository; real `git push` latency.
