# Journal

Each entry records one design decision, with the options that were tried and their numbers.
[`bugs/`](bugs) has an entry for each bug, named after its id. The [known issues](../README.md#known-issues) say which are open.

- [The audit log shares one non-blocking queue with the other log lines](audit-log.md)
- [The baseline](baseline.md)
- [The catalog](catalog.md)
- [Cells](cells.md)
- [The cost of cleanup and of a replicated push in the storage](cleanup-and-storage-cost.md)
- [Accepted implies clonable](clonability.md)
- [Base packs for clones](clone-base-packs.md)
- [Clones of the large repository](clone-prefixes.md)
- [Snapshots for depth-1 clones](clone-snapshot.md)
- [Simulating whole nodes](cluster-simulation.md)
- [Cluster version and rolling upgrades](cluster-version.md)
- [Exact walks without generation numbers](commit-walks.md)
- [Proving continuity after a start](continuity.md)
- [What the fixes and types of version 7 cost](cost-of-version-7.md)
- [What the fixes of 0.8.0 cost](cost-of-version-8.md)
- [The delay proxy](delay-proxy.md)
- [Delta depth of small pushes](delta-depth.md)
- [A faster development loop](development-loop.md)
- [Disk reserve](disk-reserve.md)
- [Diverged replicas](divergence.md)
- [Endorsements replace the barrier of a small write](endorsements.md)
- [Erasing a leaked secret](erasure.md)
- [The event feed](event-feed.md)
- [Exports as chains of immutable generations](export-generations.md)
- [Extensible formats](extensible-formats.md)
- [Forks by hard links](forks.md)
- [Three fresh clocks decide the expiry of a token](fresh-clocks.md)
- [Coverage-guided fuzzing](fuzzing.md)
- [The generator over HTTPS, on the large repository](generator-over-https.md)
- [Golden bytes](golden-bytes.md)
- [Restarting a group without a majority](group-recovery.md)
- [The HTTP layer](http-layer.md)
- [100 nodes and 4 million repositories](hundred-nodes.md)
- [The header `Idempotency-Key`, and signed requests](idempotency-header.md)
- [Idempotent commit creation](idempotency.md)
- [The cost of an idle node](idle-cost.md)
- [Sending the refs of an import](import.md)
- [Full clones from a scan](inventory-clones.md)
- [Isolation of a hot repository](isolation.md)
- [The outcome of an update that later writes hide](known-outcomes.md)
- [Landing changes on a busy branch](landing.md)
- [Deciding which commits have landed](landed-commits.md)
- [Rebuilding a large repository](large-rebuilds.md)
- [Large ref transactions](large-transactions.md)
- [Layers and background jobs](layers.md)
- [A fetch gets the values of its listing](listed-values.md)
- [Cached ref listings](listing-cache.md)
- [Load balancers and partial partitions](load-balancing.md)
- [The load generator](load-generator.md)
- [What grew in a long run](long-run.md)
- [The main job with endorsements](main-job-with-endorsements.md)
- [Pacing the storage's maintenance](maintenance-pacing.md)
- [One memory budget per node](memory-budget.md)
- [Pack generation](pack-generation.md)
- [Replicating a large push](pack-streams.md)
- [A packed tier with generational collection](packed-tier.md)
- [Transfers between replicas](peer-transfer.md)
- [Performance of earlier versions](performance-of-earlier-versions.md)
- [Placement](placement.md)
- [An independent check of the promises of 0.7.0](promise-check-0-7.md)
- [Checking the guarantees from outside](promise-check.md)
- [The outcome of a proxied write](proxied-writes.md)
- [Push capacity of one repository](push-capacity.md)
- [`.have` lines of a push advertisement](push-haves.md)
- [Small pushes beside clones and large pushes](push-interference.md)
- [Memory of large and hostile pushes](push-memory.md)
- [Round trips of a push](push-round-trips.md)
- [The timeline of a whole push](push-timeline.md)
- [Size filters and unshallow fetches from the segments](range-omissions.md)
- [Read capacity and overload](read-capacity.md)
- [Rounds on the reader threads](read-rounds.md)
- [A complete ref history without work on the push path](ref-history.md)
- [The speed and feature work that was taken back](refused-speed-work.md)
- [The measurements of 0.7.0](release-measurements.md)
- [Limits of repairs, and returning nodes](repair-limits.md)
- [Returning and slow replicas](replica-selection.md)
- [Threads around a hot replica](replica-threading.md)
- [Retention by observed running time](retention-by-running-time.md)
- [A replica that returns](returning-replicas.md)
- [Logs, comparisons and archives in stateless pages](review-reads.md)
- [Pruning revocations by a deadline in the token's id](revocation-deadlines.md)
- [Revocations as a log](revocation-log.md)
- [Ending access at a revocation](revocation.md)
- [Detecting a restored disk](rollback-detection.md)
- [The schedule of the scrub](scrub-schedule.md)
- [Copying a seat](seat-copy.md)
- [Separate machines](separate-machines.md)
- [Shutdown tickets](shutdown-tickets.md)
- [Simulating the replication protocol](simulation.md)
- [One connection per push](single-connection.md)
- [The cost of a small fetch](small-fetches.md)
- [Clone snapshots across restarts](snapshot-restarts.md)
- [The log, the index and the collector](storage-engine.md)
- [Exports without a clone, and restores as one pack](streamed-exports.md)
- [TLS provider and key exchange groups](tls.md)
- [The length of a tombstone purge](tombstone-purges.md)
- [Protocol trade-offs, measured](trade-offs.md)
- [Transactions carry no pack](transactions-without-packs.md)
- [An explicit state for unfinished imports and restores](transfer-state.md)
- [Peer transport](transport.md)
- [Retaining deleted repositories](undelete.md)
- [Drafts that are not part of the product](unmerged-drafts.md)
- [The cost of validation](validation-cost.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [Writing small packs once](write-once.md)
- [Write rules are settings in the root, and a transaction carries its token](write-rules.md)
- [Types for the invariants of a write](write-types.md)
