# Cases that the journal had admitted without a script

An independent reader (a model) collected these cases from the journal and the manual of 0.7.0. An independent tester (a model) then examined each on a release build of 0.8.0,
on one shared and loaded machine. A result without a run is from the code and the manual. "Not reproduced" and "Not tried" leave a case unsettled.

| Case | Result |
| --- | --- |
| A history entry has a wrong date after a start, after a suspension of all nodes, or with two wrong clocks | **No broken promise.** The fault model lets clocks affect that date, and no retention depends on it. The listing that a date could hide is fixed by [B443](b443-failed-vote-replaces-entry.md), and the date of a recovered transaction by [B444](b444-recovered-vote-gets-new-time.md). |
| A node without a seat in the group of a diverged name serves it from its cache | **Open:** [B1184](b1184-cached-entry-of-diverged-name.md), which a unit test shows. Three such nodes were polled from their first start on data of 0.1.0. All 645 answers were 503, so none cached the entry, and all ten nodes agreed after the resolution. One run, with all nodes started together. |
| Three members are rolled back, and no mark shows one of the rollbacks | **Outside the fault model**, which allows two. The remaining disks and messages equal those of a cluster without the lost updates. |
| A removed node keeps its access as a peer, and joins again | **Fixed** by [B720](b720-removed-node-keeps-peer-access.md) and [B502](b502-removed-node-rejoins.md), from cluster version 8 on. |
| An erasure leaves ref names and oids in the index and in receipts, and all data on a removed node | **No broken promise.** The guarantee covers the objects on the cluster's nodes. |
| A restored disk undoes an erasure of 0.2.0 | **Open:** [B1000](b1000-restored-disk-undoes-early-erasure.md). |
| No purge reaches a repository that expired on 0.2.0 | **Open:** [B1001](b1001-purge-misses-early-expiry.md). |
| A token that a rename back has revived on 0.2.0 stays valid | **Open:** [B1002](b1002-early-rename-back-revives-token.md). |
| No purge of a name reaches a deleted repository to which the recovery of an early release gave a substitute name | **Open:** [B1183](b1183-purge-misses-substitute-name.md). |
| A replica stores a peer's pack after checking only CRCs | **Outside the fault model.** The CRCs reveal damage, so wrong content needs a memory error or a certified node that runs other software. |
| A purge of tombstones also delays the updates of other directories, and a refusal beside it can take 15 or 30 s | **Open:** a part of [B189](b189-concurrent-tombstone-purges.md), whose script tests only the purged directory. With all nodes on two cores, the slowest of 573 updates of another directory took 13 s beside a purge of 400,000 tombstones, against 0.5 s without one (one run each). None was refused. The time of a refusal was not tried. |
| Reads wait for a large write's timeout after a second partition | **Open:** [B1011](b1011-second-partition-blocks-reads.md). The variants with a very short partition were not reproduced in five attempts, and that with a purge of tombstones was not tried. |
| Without a majority, queued large transactions are refused 4 s apart | **Fixed:** [B1012](b1012-queued-large-transactions-refused-late.md). |
| Failures that were seen once without an injected fault: 13 unknown outcomes in 0.25 s, keyed duplicates of 12.9 s, three refused reads, and one "repository not found" | **Not tried.** Their records have no trigger, and a loaded machine cannot tell them from overload. The first two coincide with a suspected or known stall of the shared disk. |
| At seven times the capacity, pushes get no answer within 5 s | **No broken promise** for the time, because no time limit holds at overload. [B400](b400-b401-overload-and-returning-site.md) and [B490](b490-catalog-requests-without-admission.md) fixed the collapse of reads and of catalog requests. Whether such a read load causes refused pushes was not tried. |
| A rename of 600,000 refs, the trace of a damaged object and the report of a push take memory outside `memory_budget` | **No broken promise.** The budget excludes loaded refs, the storage and that report. Not measured again. |
| A pack that is damaged together with its index, or one unreadable log sector, rebuilds the whole node | **No broken promise.** That is the promised repair, and service needs three intact replicas. |
| A `PATCH` of a large repository ends about 5 s after the loss of the majority | **No broken promise.** The API states that time for a large write in progress. The limit of 2 s is for small ones. |
| Behind nginx, a refusal takes up to 7 s with three or four paused nodes | **No broken promise.** The limit of 2 s is that of a node, and a paused node answers nothing. |
| With one replica down, a push that names an absent or collected object gets `no quorum` instead of a rejection | **No broken promise.** Confirmed by a run. The stopped replica may have offered that object, so a rejection could be wrong ([B45](b045-negotiated-push-rejected.md)). A push that includes it succeeds. |
| One unreachable node makes every erasure and purge answer 504 | **No broken promise.** Confirmed by a run. Success would state that this node has erased the objects. |
| A hot repository delays the reads of others, and gets some refused | **Not tried**, for lack of idle cores. The delay is a stated limit. The 30 refusals on 0.5.0 would break the promise that others do not share its refusals. |
| The far node rarely wins if clients of all nodes change the settings in a loop | **No broken promise.** In 12 s it had 1 commit and 8 refusals, and the near nodes 262 to 813 commits each. The promise of a fair race is for refs, and a contended write may be refused. |
| Valid version 0 shallow fetches get 503 for 10 minutes after a move of an excluded ref, or a collection | **Fixed** for the moved ref: [B1014](b1014-moved-excluded-ref-refuses-fetches.md). A full table of boundaries was not tried. [B831](b831-restart-refuses-shallow-exclude.md) is the same refusal after restarts. |
| `--deepen` fails although the client has none of the refs that it could shorten | **Not tried.** It is the cost of the partial fix of [B42](b042-deepen-truncates-history.md). |
| A scoped `--follow-tags` fails if a tag has another value in the repository | **Fixed** by [B457](b457-creation-of-existing-ref.md) and [B538](b538-follow-tags-resends-malformed-tag.md). In a run, Git skipped the tag and exited with 0. |
| In a partial partition, a catalog request gets 503 if the only relay lacks an unrelated group | **Open:** [B1189](b1189-relay-lacks-unrelated-group.md). `dev partition` cannot produce the case, because each of its relays reaches all nodes. |
| Up to 2,048 tombstones count toward `max_refs_size`, and an import can exceed it by them and 2% | **No broken promise.** The limit includes deleted refs until their purge, and an import may use its reserve. In a run, a creation was still rejected after 500 deletions, with the advice to delete some. |
| A push through a node with a slow disk is refused if a revocation arrives during its upload | **No broken promise.** Availability is promised through unaffected nodes. |
| A push takes 12 s after the silent loss of pooled connections | **No broken promise.** The answer is correct, and no time limit holds through the node that has the fault. |
| Five concurrent large transactions on slow replicas are refused | **No broken promise.** They commit one at a time, and only small uncontended pushes must succeed. |
| A delayed `PATCH` takes effect after a repeated restore that has changed no setting | **No broken promise.** A write with an unknown outcome may happen at any later time, and the failed command says so. |
| In version 0, a client without gzip gets keepalives for only 10 s of a long walk | **No broken promise.** The promise is about `http.lowSpeedLimit` of Git, which accepts gzip. |
| A client that reads less than 128 KiB per `slow_client_timeout` is disconnected | **Open:** [B1015](b1015-steady-slow-reader-is-disconnected.md). |
| A log with `exclude` and `path` has more merges than Git's, and an archive ignores `working-tree-encoding` and most placeholders | **No broken promise.** The reads equal Git's except for the differences that [their page](../../docs/reads.md) defines, which has all three. |
| A revocation ends an unrelated token with the same 40 random bits, expiry and deadline | **Open:** [B1190](b1190-token-ids-collide.md). |
| A revoked token leaves a tombstone | **Open:** [B1005](b1005-revoked-token-stores-ref-name.md). |
| With nodes down, wrong clocks cause 503 although three replicas are connected | **No broken promise.** The fault model now requires three clocks that agree on the token's expiry. Any other answer could be wrong. |
| On 100 nodes, one destroyed machine or the shutdown of a site caused missed requests in a healthy site | **Not tried.** It needs that cluster. |
| The history and the events have one oid per batch of landings | **Open:** [B1006](b1006-batch-hides-landed-oids.md). |
| Once its receipt has expired, a repeated landing applies a reverted change again | **Fixed** by [B411](b411-next-landing-undoes-revert.md) and [B412](b412-rebase-applies-commit-twice.md). In a run, another `old_oid` bypassed the receipt. After a revert, the rebase skipped the commit, the squash got a conflict, and the merge changed nothing. |
| The 2,000 repositories of one owner delay the reads of other owners | **No broken promise.** Isolation is promised only from a single hot repository. |
| A landing above 128 KiB is refused beside a collection | **Not reproduced** in 83 landings through two nodes, beside continuous collections with retention 0. `land_change` still has that refusal, which breaks no promise, because only small pushes must succeed. |
| `repo gc --retention T` is refused for `T` after the upgrade to cluster version 7, and with wrong clocks | **No broken promise.** Three replicas must have observed an age before it deletes anything, and that upgrade starts all ages at 0. A retention of 0 is not affected. |
| After a suspension that stops the monotonic clock, a stale write gets 504 instead of its rejection | **Not reproduced.** After suspensions of 8 s, three stale pushes were rejected: two that arrived before the partition had healed, and one 2 s later. |
| Two healthy runs had a push p99 two far round trips above normal | **No broken promise.** That is a matter of speed. Not measured again. |
| A node that returned a second after its declaration got back only 62 of 64 seats | **Not reproduced.** On 11 nodes with 128 groups, all seats were in their former places after both of two returns. |
| At cluster version 6, a signed request can be replayed | **Open:** [B1003](b1003-signed-request-replayed-at-version-6.md). |
| At cluster version 6, a clock jump prunes revocations | **Open:** [B1008](b1008-clock-jump-rejects-token-at-version-6.md). |
| At cluster version 6, a repeated purge finds no bundle under an earlier name | **Open:** [B1004](b1004-purge-misses-bundle-under-earlier-name.md), whose script shows it at any version. |
| At cluster version 6, continuous large updates make a node refuse an erasure | **Open:** [B1009](b1009-large-updates-starve-erasure-at-version-6.md). |
| Replicas of 0.6.0 without space make an upgraded node refuse an erasure | **Open:** [B1010](b1010-full-earlier-replicas-refuse-erasure.md). |
| The revocations of admin tokens, and restored ones, stay in memory after their expiry | **No broken promise.** They take about 140 bytes each, outside `memory_budget`. Entries without a deadline have a limit of their own, and since [B499](b499-full-revocation-log-blocks-others.md) no limit blocks an admin token, or a service token within its quota. |
| Under load, a node's memory grows for over an hour | **Not reproduced** with small caches, in a run that is too short to exclude a slow leak. At 60 pushes and 20 reads a second, with 20 MiB of caches and a retention of 20 s, the mean anonymous memory of a node was 272, 307, 354, 366 and 366 MiB after 5, 10, 20, 25 and 30 minutes. Only the memory of requests has a promised bound. |
| The systemd unit has never requested a shutdown ticket under a real systemd | **Works.** systemd 252 ran the unit as PID 1 of a container without D-Bus, with lower values of `LimitNICE` and `LimitNOFILE`, and the log in a file. In two runs, `systemctl stop` wrote no ticket, and a power-off wrote one. In the second, the peers granted it after the next boot, beside a stopped node. No whole machine was rebooted. |
| `repo gc --retention`, `repo purge` and `cluster recover` have no timeout for a paused node | **Fixed:** [B1013](b1013-commands-wait-for-paused-node.md). |
| `repo verify` prints `consistent` beside a stalled disk | **Fixed:** [B1007](b1007-verification-ignores-stalled-disk.md). |
| A replaced dedicated node cannot be removed until the dedication ends | **No broken promise.** The 422 names the cause. In a run, `cluster dedicate` with the successor in its place also let the removal succeed, without ending the isolation. |
