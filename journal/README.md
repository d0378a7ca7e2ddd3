# Journal

The [known issues](../README.md#known-issues) say which bugs are open.

## Design decisions, measurements and tests

- [The baseline](baseline.md)
- [The catalog](catalog.md)
- [The cost of cleanup and of a replicated push in the storage](cleanup-and-storage-cost.md)
- [Accepted implies clonable](clonability.md)
- [Base packs for clones](clone-base-packs.md)
- [Clones of the large repository](clone-prefixes.md)
- [Simulating whole nodes](cluster-simulation.md)
- [Proving continuity after a start](continuity.md)
- [Ten contradictions between the documents](contradictions.md)
- [The delay proxy](delay-proxy.md)
- [Delta depth of small pushes](delta-depth.md)
- [Disk reserve](disk-reserve.md)
- [Diverged replicas](divergence.md)
- [Erasing a leaked secret](erasure.md)
- [Extensible formats](extensible-formats.md)
- [Three tests failed by chance](flaky-test-harness.md)
- [Coverage-guided fuzzing](fuzzing.md)
- [Restarting a group without a majority](group-recovery.md)
- [The HTTP layer](http-layer.md)
- [Idempotent commit creation](idempotency.md)
- [The cost of an idle node](idle-cost.md)
- [Sending the refs of an import](import.md)
- [Full clones from a scan](inventory-clones.md)
- [Isolation of a hot repository](isolation.md)
- [The outcome of an update that later writes hide](known-outcomes.md)
- [Rebuilding a large repository](large-rebuilds.md)
- [Large ref transactions](large-transactions.md)
- [A waiting large update was refused with `no quorum`](large-update-lock-timeout.md)
- [Leads on availability](leads-availability.md)
- [Leads on the catalog, exports and Git clients](leads-clients.md)
- [Leads about disks, collection and packing](leads-disks.md)
- [Leads on membership and recovery](leads-recovery.md)
- [A fetch gets the values of its listing](listed-values.md)
- [Cached ref listings](listing-cache.md)
- [Load balancers and partial partitions](load-balancing.md)
- [The load generator](load-generator.md)
- [What grew in a long run](long-run.md)
- [Pacing the storage's maintenance](maintenance-pacing.md)
- [One memory budget per node](memory-budget.md)
- [Pack generation](pack-generation.md)
- [A packed tier with generational collection](packed-tier.md)
- [Transfers between replicas](peer-transfer.md)
- [Performance of earlier versions](performance-of-earlier-versions.md)
- [Placement](placement.md)
- [Checking the guarantees from outside](promise-check.md)
- [The outcome of a proxied write](proxied-writes.md)
- [The purge count had no check in a simulation](purge-count.md)
- [Push capacity of one repository](push-capacity.md)
- [`.have` lines of a push advertisement](push-haves.md)
- [Small pushes beside clones and large pushes](push-interference.md)
- [Memory of large and hostile pushes](push-memory.md)
- [Round trips of a push](push-round-trips.md)
- [Two membership tests that raced with the cluster](racing-membership-tests.md)
- [Read capacity and overload](read-capacity.md)
- [An excluded node was ready on its old map](readiness-on-an-old-map.md)
- [Three limits that were recorded without a reproduction](recorded-limits.md)
- [A complete ref history without work on the push path](ref-history.md)
- [The speed and feature work that was taken back](refused-speed-work.md)
- [Review of the tests that 0.2.0 relaxed](relaxed-tests.md)
- [A node that was removed with a foreign disk could not join again](removed-foreign-node.md)
- [Threads around a hot replica](replica-threading.md)
- [A restore made revoked tokens valid again](restored-revocations.md)
- [A replica that returns](returning-replicas.md)
- [Ending access at a revocation](revocation.md)
- [Detecting a restored disk](rollback-detection.md)
- [Copying a seat](seat-copy.md)
- [Separate machines](separate-machines.md)
- [Simulating the replication protocol](simulation.md)
- [The cost of a small fetch](small-fetches.md)
- [The log, the index and the collector](storage-engine.md)
- [Runs of the suspected cases](suspected-cases.md)
- [TLS provider and key exchange groups](tls.md)
- [A purge of tombstones was late without a near majority](tombstone-purge-without-near-majority.md)
- [The length of a tombstone purge](tombstone-purges.md)
- [Protocol trade-offs, measured](trade-offs.md)
- [Transactions carry no pack](transactions-without-packs.md)
- [Peer transport](transport.md)
- [Retaining deleted repositories](undelete.md)
- [Tests that depended on the machine's load](unreliable-tests.md)
- [Writing small packs once](write-once.md)

## Bugs

- [B1: a keyed commit to a disallowed name got 200](b001-keyed-commit-without-ref.md)
- [B2: a reused key with a stale `old_oid` got 200](b002-reused-key-with-stale-oid.md)
- [B3: a purge ignored its body](b003-ignored-body.md)
- [B4: nginx sent a DELETE again](b004-nginx-resends-delete.md)
- [B5: the command line sent a purge again](b005-command-resends-purge.md)
- [B6: A JSON commit changed files that it did not name](b006-duplicate-tree-entries.md)
- [B7: a long poll got 401 for another token](b007-long-poll-other-token.md)
- [B8: `gc` answered 401 after its effect](b008-collection-as-read.md)
- [B9: a duplicate committed again after 32 keyed commits](b009-evicted-receipts.md)
- [B10: the commit route ignored `encoding`](b010-commit-encoding.md)
- [B11: a settled large transaction reported one ref too many](b011-settled-ref-count.md)
- [B12: `gc` dropped the history of another repository](b012-collection-through-cached-name.md)
- [B13: one name led to two repositories after a recovery](b013-cached-names-after-recovery.md)
- [B14: a listing omitted a repository during its rename](b014-listing-during-rename.md)
- [B15: a rejection by the object format of a deleted repository](b015-rejection-through-cached-name.md)
- [B16: a lost page of a temporary file corrupted a blob on all replicas](b016-lost-temporary-page.md)
- [B17: a flipped bit in a spooled manifest stored a blob under a wrong oid](b017-damaged-spooled-manifest.md)
- [B18: a write error discarded a node](b018-write-error-discards-node.md)
- [B19: an interrupted removal deleted a returned seat at the next start](b019-interrupted-removal.md)
- [B20: an entry that was known to be damaged counted as a copy](b020-known-damage-counts.md)
- [B21: the live deltas of a damaged unreachable base stayed unreadable](b021-damaged-unreachable-base.md)
- [B22: a damaged pack index discarded the node](b022-damaged-pack-index.md)
- [B23: a short write made the scrub discard a node](b023-short-index-write.md)
- [B24: a directory of a later format was discarded](b024-later-format-discarded.md)
- [B25: a declaration outlived the return of its node](b025-declaration-outlives-return.md)
- [B26: a recovery made a repository of another group unreachable](b026-recovery-orphans-renamed-repository.md)
- [B27: a recovery deleted the only copy of an update](b027-recovery-deletes-only-copy.md)
- [B28: a node that took another seat copied no history](b028-regained-seat-omits-history.md)
- [B29: a dead node that had returned was not counted](b029-dead-voter-not-counted.md)
- [B30: declarations skipped the confirmation, or were dropped](b030-concurrent-and-dropped-declarations.md)
- [B31: reinstalled founders created an empty cluster](b031-reinstalled-founders.md)
- [B32: a reboot hid a rollback from the peers' marks](b032-reboot-hides-rollback.md)
- [B33: a resumed memory snapshot votes with forgotten state (open)](b033-resumed-memory-snapshot.md)
- [B34: a later version hid a divergence](b034-later-version-hides-divergence.md)
- [B35: a resolution left half of an atomic push](b035-resolution-keeps-half-of-atomic-push.md)
- [B36: one clock set the history horizon](b036-purge-by-one-clock.md)
- [B37: one clock expired history](b037-expiry-by-one-clock.md)
- [B38: a late replica misdated history](b038-late-replica-misdates-history.md)
- [B39: purged entries of a lagging peer were listed](b039-lagging-peer-lists-purged-history.md)
- [B40: A revert was refused as corrupt](b040-revert-refused-as-corrupt.md)
- [B41: A node that had missed a value ignored shallow and have lines](b041-fetch-through-two-nodes.md)
- [B42: `--deepen` cut a branch](b042-deepen-truncates-history.md)
- [B43: `--shallow-since` ignored the commits behind a boundary merge](b043-boundary-behind-a-merge.md)
- [B44: A collection made a valid push fail with "missing object"](b044-collection-rejects-push.md)
- [B45: A pause of one replica made a negotiated push fail with "missing object"](b045-negotiated-push-rejected.md)
- [B46: an erasure aborted a clone of reachable objects](b046-erasure-aborts-clone.md)
- [B47: Packing made a large file unfetchable under a small memory budget](b047-packed-delta-exceeds-budget.md)
- [B48: A repository within the ref limit could not be cloned](b048-clone-of-many-refs.md)
- [B49: an update made a too-deep tree of 0.1.0 reachable again](b049-commit-on-deep-tree.md)
- [B50: an ambiguous branch name replaced a good backup](b050-ambiguous-ref-in-bundle.md)
- [B51: backup files were keyed by name, and replaced in two steps](b051-backup-files-keyed-by-name.md)
- [B52: a truncated bundle stayed `unchanged`](b052-truncated-bundle.md)
- [B53: an export omitted a repository that was renamed meanwhile](b053-renamed-during-export.md)
- [B54: a successful export could not be restored](b054-export-cannot-be-restored.md)
- [B55: Git's configuration changed imports and exports](b055-git-configuration-changes-transfers.md)
- [B56: a rejected `--overwrite` had already deleted refs](b056-overwrite-deletes-first.md)
- [B57: imports and restores got settings wrong](b057-import-settings.md)
- [B58: `repo verify` passed an unclonable repository](b058-verify-passes-unclonable-repository.md)
- [B59: a waiting write committed after its token's revocation](b059-waiting-write-after-revocation.md)
- [B60: a revoked admin token ran a recovery, and recoveries undid revocations](b060-revoked-token-recovers.md)
- [B61: one clock made revoked tokens valid](b061-clock-prunes-revocations.md)
- [B62: a removed token key authorized open requests](b062-removed-key.md)
- [B63: a token was valid again after a rename back](b063-token-after-rename-back.md)
- [B64: a revocation that got 504 never took effect](b064-unknown-revocation.md)
- [B65: `token revoke` ignored all tokens but the first](b065-revoke-several-tokens.md)
- [B66: a node whose clocks stopped accepted a revoked token's write](b066-stopped-clocks.md)
- [B67: a revoked token listed the replicas on a cut-off node](b067-replicas-on-isolated-node.md)
- [B68: one namespace token used up the refs of all agents](b068-namespace-token.md)
- [B69: a commit's objects were stored in the name's earlier owner](b069-objects-through-cached-name.md)
- [B70: a reader undid an erasure](b070-reader-undoes-erasure.md)
- [B71: a purge looped at `max_refs_size`](b071-purge-loops-at-ref-limit.md)
- [B72: a push stored objects in a purged repository](b072-push-into-purged-repository.md)
- [B73: a delayed Accept stored an erased secret](b073-delayed-accept-undoes-erasure.md)
- [B74: a restored disk spread an erased secret](b074-restored-disk-undoes-erasure.md)
- [B75: an interrupted compaction left bytes that no erasure counted](b075-interrupted-compaction-defeats-erasure.md)
- [B76: a crash under load left bytes that no erasure counted](b076-crash-under-load-defeats-erasure.md)
- [B77: an expiry hid bytes from later purges](b077-expiry-hides-bytes-from-purge.md)
- [B78: A depth-1 clone contained a deleted file](b078-shallow-clone-extra-objects.md)
- [B79: The check of `.gitmodules` hung a worker](b079-gitmodules-check-hangs.md)
- [B80: a failed log line ended the node](b080-log-output-error.md)
- [B81: A JSON commit took 500 times its size in memory](b081-commit-paths-memory.md)
- [B82: Push reports and uncached listings were outside the memory budget](b082-reports-outside-budget.md)
- [B83: Uploads and delta bases took every descriptor](b083-descriptor-exhaustion.md)
- [B84: Large JSON commits blocked those of other repositories](b084-large-commits-block-others.md)
- [B85: closed long polls kept their slots](b085-closed-long-polls.md)
- [B86: a collection's memory followed the length of the history](b086-collection-memory.md)
- [B87: a slow link to one replica stalled the healthy nodes](b087-slow-link.md)
- [B88: a stalled disk hung pushes through healthy nodes](b088-stalled-disk-proxying.md)
- [B89: a stalled disk blocked other nodes' merges](b089-stalled-disk-merges.md)
- [B90: one lost connection stopped a replica's catch-up](b090-lost-connection.md)
- [B91: a paused coordinator blocked a repository](b091-stopped-coordinator-blocks-repository.md)
- [B92: two lagging replicas proxied to each other](b092-lagging-replicas-proxy-to-each-other.md)
- [B93: One connection reset marked an intact repository as missing](b093-connection-reset-marks-repository-missing.md)
- [B94: single deletions filled the reserve](b094-deletions-fill-reserve.md)
- [B95: ref updates filled a full replica](b095-ref-updates-fill-replica.md)
- [B96: the repository that filled the disks could not be deleted](b096-deletion-with-full-replicas.md)
- [B97: a full replica did not vote after a reboot](b097-full-replica-after-reboot.md)
- [B98: a collection used space on a full disk](b098-collection-consumes-reserve.md)
- [B99: a collection multiplied the stored size](b099-collection-multiplies-size.md)
- [B100: an unreadable log sector failed every start](b100-unreadable-log-sector.md)
- [B101: an unreadable or truncated index table caused a crash loop](b101-unreadable-index-table.md)
- [B102: collections deleted the repaired copies of a damaged pack](b102-collection-deletes-repairs.md)
- [B103: a damaged duplicate in a pack was never repaired](b103-damaged-duplicate.md)
- [B104: a new address stopped the cluster after a power loss](b104-address-change-deadlock.md)
- [B105: a recovery from a source with a damaged object never settled](b105-recovery-with-damaged-object.md)
- [B106: an interrupted or repeated `init` blocked the founding](b106-init-blocks-founding.md)
- [B107: one divergence blocked every listing, export and verification](b107-diverged-name-blocks-listings.md)
- [B108: after reboots, intact replicas wait for an operator](b108-reboot-waits-for-operator.md)
- [B109: SIGTERM cut off the responses that other nodes proxied](b109-sigterm-truncates-proxied-responses.md)
- [B110: A rolling restart gave catalog writes an unknown outcome](b110-restart-makes-outcome-unknown.md)
- [B111: an update to objects that only its coordinator had got 504](b111-unreplicated-objects.md)
- [B112: The first request to a large idle repository was refused](b112-idle-repository-is-refused.md)
- [B113: catalog requests were not relayed](b113-catalog-request-is-not-relayed.md)
- [B114: a long poll stayed on a replica without a majority](b114-long-poll-misses-change.md)
- [B115: a proxied long poll restarted its wait](b115-long-poll-restarts-its-wait.md)
- [B116: SIGTERM did not end a proxied long poll](b116-shutdown-ignores-proxied-long-poll.md)
- [B117: `git push` from the far site never won a contended ref](b117-far-site-never-wins.md)
- [B118: Slow downloads caused refused pushes](b118-downloads-refuse-pushes.md)
- [B119: deleting refs did not lift the ref limit](b119-deleted-refs-keep-limit-reached.md)
- [B120: Concurrent requests exceed `max_stored_size` and a scope's limit (open)](b120-concurrent-requests-exceed-limits.md)
- [B121: a steady slow reader was cut off](b121-steady-slow-reader.md)
- [B122: gitoxide 0.85 and go-git 5.14 could not clone a packed repository](b122-ref-deltas-in-clones.md)
- [B123: a long history walk sent no keepalive](b123-keepalive-during-history-walk.md)
- [B124: `git push --follow-tags` fails with a ref-scoped token (given up)](b124-follow-tags.md)
- [B125: Two answers differed from those of stock Git](b125-protocol-answers.md)
- [B126: ordinary names, URLs and list lines were refused or misread](b126-ordinary-input.md)
- [B127: `init` upgraded the disk format of a member](b127-init-upgrades-format.md)
- [B128: `cluster wait` ignored its timeout](b128-cluster-wait-timeout.md)
- [B129: a replaced node with a damaged disk activated itself](b129-damaged-disk-reactivates-node.md)
- [B130: a dedication could not be ended after a purge](b130-dedication-outlives-repository.md)
- [B131: refused writes did not name the awaited node](b131-refused-write-omits-awaited-node.md)
- [B132: a URL with a user name disabled Git's credential helpers](b132-import-disables-credential-helper.md)
- [B134: `dev up` could not reopen a cluster whose founder was removed](b134-dev-up-after-removal.md)
- [B135: metrics omitted response bodies and damage at a start](b135-metrics-omissions.md)
- [B136: Git resent a committed push after a connection reset](b136-push-resent-on-reused-connection.md)
- [B137: HAProxy made libcurl resend a committed write](b137-haproxy-closes-in-place-of-502.md)
- [B138: a history cursor joined two repositories](b138-cursor-of-another-repository.md)
- [B139: a push reported a name conflict with a ref that never existed](b139-conflict-with-absent-ref.md)
- [B140: a token with `base_oid` could not push without an advertised ref](b140-have-line-after-empty-advertisement.md)
- [B141: a proxied commit got 504 although it was known to have committed](b141-settled-commit.md)
- [B142: three false rejections of the JSON API](b142-false-error-causes.md)
- [B143: a restore read the bundle of another repository](b143-restore-reads-other-bundle.md)
- [B144: a recovery that was repeated after the upgrade discarded the newest copy](b144-repeated-recovery-after-upgrade.md)
- [B145: an erasure skipped the destination of a cancelled move](b145-erasure-skips-cancelled-move.md)
- [B146: an upgrade during a seat copy left the replica without its history](b146-upgrade-during-seat-copy.md)
- [B147: a purge during the check of names missed repositories](b147-purge-during-name-check.md)
- [B148: a version 0 `--deepen` was refused after a collection](b148-deepen-refused-after-collection.md)
- [B149: libcurl sends a JSON write again (given up)](b149-curl-resends-json-write.md)
- [B150: an empty node copied an erased secret from a restored disk](b150-rebuild-copies-erased-object.md)
- [B151: bad sectors in a pack and in its index were never repaired](b151-unreadable-pack-and-index.md)
- [B152: A long poll waited for the objects of a push](b152-long-poll-waits-for-objects.md)
- [B153: a steady slow reader was cut off behind the load balancers](b153-slow-reader-behind-balancer.md)
- [B154: A stopped coordinator of a large transaction blocked its repository](b154-stopped-coordinator-blocks-repository.md)
- [B155: one impaired replica failed catalog requests of healthy nodes](b155-impaired-coordinator-fails-catalog.md)
- [B156: the reboot of one node failed listings of repositories](b156-reboot-fails-listing.md)
- [B157: Git's configuration still changed an export](b157-git-configuration-changes-export.md)
- [B158: a restore did not resume at the size limit, and changed one default branch](b158-restore-mishandles-settings.md)
- [B159: one failed merge on a source blocked a recovery](b159-failed-merge-blocks-recovery.md)
- [B160: the replica states of a renamed repository needed a majority](b160-replica-states-need-majority.md)
- [B161: The rotation of the peer CA truncated proxied downloads](b161-ca-rotation-aborts-transfers.md)
- [B162: `repo verify --objects` passed a repository with a damaged blob](b162-verify-passes-damaged-blob.md)
- [B163: a file with a damaged inode was never repaired](b163-damaged-inode.md)
- [B164: a restarted node dated replicated data by its own clock](b164-local-clock-before-first-measurement.md)
- [B165: A lost connection held a peer request until its timeout](b165-lost-connection-holds-requests.md)
- [B166: packing doubled `stored_bytes`, and pushes that fit were rejected](b166-packing-doubles-stored-size.md)
- [B167 (K9): a slow download failed if its blob was moved and then packed](b167-reencoded-entry.md)
- [B168: an unreadable `FORMAT` file failed every start](b168-unreadable-format-file.md)
- [B169: a recovery from full replicas kept half of an atomic push](b169-recovery-from-full-replicas-splits-push.md)
- [B170: a recovery split the deleted repositories of a name](b170-recovery-splits-deleted-repositories.md)
- [B171: a repository had no name after a recovery](b171-nameless-repository.md)
- [B172: a revoked token resolved a divergence](b172-revoked-token-resolves-divergence.md)
- [B173: a divergence with the ID `system` could not be resolved](b173-system-divergence.md)
- [B174: an export failed if its clone outlasted its token](b174-export-after-long-clone.md)
- [B175: a drain refused a slow listing of repositories](b175-drain-refuses-slow-listing.md)
- [B176: the export of a new cluster dropped the exported revocations](b176-export-drops-revocations.md)
- [B177: revocations by id filled the list permanently](b177-revocations-by-id.md)
- [B178: after a revocation, a replica with a slow disk failed catalog requests](b178-slow-replica-after-revocation.md)
- [B179: a node without a majority was reported as joining](b179-false-cause-of-unreadiness.md)
- [B180: commands failed on a cluster with HTTPS](b180-local-cluster-with-https.md)
- [B181: an erasure succeeded beside a file whose deletion had failed](b181-failed-unlink-defeats-erasure.md)
- [B182: a node that resumed from a suspension dated its updates before it](b182-suspended-node-misdates-history.md)
- [B183: updates starved the root write of a large repository](b183-updates-starve-root-write.md)
- [B184: the status omitted a blocked node beside a dedication](b184-blocked-node-beside-dedication.md)
- [B185: an export replaced the files of an unfinished restore](b185-export-during-restore.md)
- [B186: a new keyed commit got 200 and did not move its ref](b186-new-request-taken-for-duplicate.md)
- [B187: a restore without `--overwrite` set a removed size limit](b187-restore-sets-removed-limit.md)
- [B188: a delayed change of settings undid a finished restore](b188-restore-repeats-settings-change.md)
- [B189: concurrent tombstone purges blocked a large repository](b189-concurrent-tombstone-purges.md)
- [B190: An export replaced the files of a later one, and killed exports left temporary files](b190-overlapping-exports.md)
- [B191: a keyed commit from before 0.4.0 commits again (given up)](b191-keyed-commit-before-upgrade.md)
- [B192: a refused collection had purged the history](b192-refused-collection-purges-history.md)
- [B193: behind HAProxy, a long poll restarts its wait (open)](b193-haproxy-restarts-long-poll.md)
- [B194: an object counted twice after the default branch had reached it](b194-promoted-object-counts-twice.md)
- [B195: packing one large commit takes memory in proportion (given up)](b195-packing-of-large-commit.md)
- [B196: concurrent writes of the root blocked a large repository](b196-concurrent-root-writes.md)
- [B197: a repository was refused as diverged after a recovery from a full source](b197-divergence-after-recovery.md)
- [B198: a recovery from a damaged source and a lagging full one needed a second command](b198-second-recovery-with-lagging-source.md)
- [B199: an update stays undecided if two replicas are full and a third fails (open)](b199-undecided-update-beside-full-replicas.md)
- [B200: an erasure succeeded beside a spool file whose deletion had failed](b200-erasure-beside-undeleted-spool-file.md)
- [B201: a restored backup of 0.4.0 kept the bytes of removed groups](b201-restored-backup-without-removal-records.md)
- [B202: a restore kept failing for a repository at `max_refs_size`](b202-restore-at-ref-limit.md)
- [B203: an object counted twice after a crash, a forced update or a rebuild](b203-objects-counted-twice.md)
- [B204: two clocks that were ahead made correct nodes date changes late](b204-two-clocks-date-changes-late.md)
- [B205: a delayed change of settings undid a repeated restore](b205-delayed-settings-change.md)
- [B206: the revocations of two clusters failed a restore](b206-revocations-of-two-clusters.md)
- [B207: an export created and removed files through symbolic links](b207-export-follows-links.md)
- [B208: a small push proposed a new value that only its coordinator had](b208-new-value-outside-small-pack.md)
- [B209: `max_stored_size` rejected a push without a new object](b209-size-limit-counted-stored-objects.md)
- [B210: a JSON commit or small push stores a packed object again (open)](b210-logged-pack-duplicated-packed-objects.md)
- [B211: a restore combined the settings of one export with the refs of the next](b211-restore-mixes-two-exports.md)
- [B212: two wrong clocks of four expired receipts](b212-two-of-four-clocks-expire-receipts.md)
- [B213: a node accepted expired tokens after a suspension](b213-expired-token-after-suspension.md)
- [B214: two wrong clocks of four purged recent history](b214-two-of-four-clocks-purge-history.md)
- [B215: a starting node rejected valid tokens by its own clock](b215-valid-token-rejected-after-start.md)
- [B216: a recovery copies bytes of a purged repository from a backup](b216-recovery-copies-purged-bytes.md)
- [B217: an unreadable `LOCK` or `relocated/` failed every start](b217-unreadable-lock-or-relocated-directory.md)
- [B218: `create-cluster` on a running member left its request](b218-founding-request-on-member.md)
- [B219: the API accepted an array as a body, and an invalid mode of a deletion](b219-invalid-json-accepted.md)
- [B220: a root write of a large repository hung after the loss of the majority](b220-root-write-without-majority.md)
- [B221: the outdated time of two peers dated the tokens of a node that was ahead](b221-outdated-time-dates-tokens.md)
- [B222: a deletion with the mode of a directory or submodule got 422](b222-deletion-with-directory-mode.md)
- [B223: a small push relied on an unverified packed copy of its objects](b223-logged-pack-relied-on-packed-copy.md)
- [B224: one failed open of `LOCK` ignored the lock of an older release](b224-failed-open-ignored-lock.md)
- [B225: the purged objects that a recovery of 0.5.0 had copied survived the upgrade](b225-copied-purged-bytes-survived-upgrade.md)
- [B226: `EIO` for one unused data or spool file failed every start](b226-unreadable-unused-file-failed-start.md)
- [B227: a resumed node accepted expired tokens until its next measurement](b227-expired-token-before-next-measurement.md)
- [B228: two wrong clocks of four decided the expiry of tokens](b228-two-of-four-clocks-expire-tokens.md)
- [B229: a wrong clock that no majority contradicts dates tokens (open)](b229-clock-without-majority.md)
- [B230: the API accepted an array in place of a nested object](b230-array-as-nested-object.md)
- [B231: nginx refused concurrent requests although every node was serving](b231-nginx-skips-recovered-nodes.md)
- [B233: damage that no source has detected needs a second recovery (open)](b233-undetected-damage-needs-second-recovery.md)
- [B234: an export of an unfinished restore into a new directory succeeded](b234-export-of-unfinished-restore.md)
- [B235: `repo restore --overwrite` failed at the size limit that it replaces](b235-restore-fails-at-replaced-limit.md)
- [B236: the second of two concurrent renames got 409 in place of 404](b236-concurrent-rename-gets-conflict.md)
- [B237: every whole push of `bench api` failed](b237-bench-api-reused-closed-connection.md)
- [B238: two clocks that were ahead dated changes late for 5 s after a restart](b238-three-clocks-date-change-late.md)
- [B239: an excluded node saved a purged repository as a bundle](b239-excluded-bundle-of-purged-repository.md)
- [B240: a suspension of all nodes dated changes and tokens early](b240-suspension-of-all-nodes.md)
- [B241: a resumed node accepted commands whose token had expired during its suspension](b241-commands-after-suspension.md)
- [B242: a change directly after a suspension of all nodes can be dated early (open)](b242-suspension-with-stopped-clock.md)
- [B243: a restored image lists history that a release before 0.3.0 has purged (open)](b243-restored-image-lists-purged-history.md)
- [B244: objects of an interrupted packing count twice after a collection (open)](b244-collection-after-interrupted-packing.md)
- [B245: an export replaced the backup of an unfinished `repo restore --overwrite`](b245-export-during-overwriting-restore.md)
- [B246: a large repository was unreadable for 15 s after a partition of 2 s](b246-lost-accept-after-short-partition.md)
- [B247: the wait for `refs/.lock` ignored the loss of the majority](b247-lock-wait-without-majority.md)
- [B248: an export does not detect some unfinished restores (open)](b248-unmarked-restore.md)
- [K7: damage to the newest log data looks like a shorter log](k007-damaged-log-tail.md)
- [K14: one unexplained "repository not found"](k014-repository-not-found.md)
- [K18: an erasure can fail or leave remains](k018-limits-of-an-erasure.md)
- [K22: nodes trust every peer with a certificate of their CA](k022-trust-in-peers.md)
- [K26: the plans of a packing and a rebuild grow with the input](k026-unbounded-plans.md)
- [K50: a proxied long poll ended early when its replica shut down](k050-long-poll-at-replica-shutdown.md)
- [K51: one wrong clock decided the expiry of tokens](k051-token-expiry-by-one-clock.md)
