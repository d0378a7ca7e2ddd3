//! Prometheus metrics of replication, storage and transport.

use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::Cluster;
use crate::job::{JobPhase, JobRegistry};
use crate::repository::audit::count_unclonable_repositories;
use crate::tables::registers::records::list_diverged_repositories;

struct ClusterCollector(Arc<Cluster>);

impl std::fmt::Debug for ClusterCollector {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ClusterCollector")
    }
}

impl Cluster {
    pub fn register_metrics(self: &Arc<Self>, registry: &mut Registry) {
        registry.register_collector(Box::new(ClusterCollector(self.clone())));
    }
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> std::fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

/// The label is not `job`, because Prometheus sets that one itself.
fn encode_jobs(encoder: &mut DescriptorEncoder, jobs: &JobRegistry) -> std::fmt::Result {
    let statuses = jobs.list_statuses();
    let help = "Failed steps and items of a background job";
    let mut failures = encoder.encode_descriptor("job_failures", help, None, MetricType::Counter)?;
    for (name, status) in &statuses {
        ConstCounter::new(status.failure_count).encode(failures.encode_family(&[("name", *name)])?)?;
    }
    let help = "1 for the current phase of a background job";
    let mut phases = encoder.encode_descriptor("job_phase", help, None, MetricType::Gauge)?;
    for (name, status) in &statuses {
        for (phase, label) in JobPhase::LABELS {
            let gauge = ConstGauge::new(i64::from(status.phase == phase));
            gauge.encode(phases.encode_family(&[("name", *name), ("phase", label)])?)?;
        }
    }
    Ok(())
}

impl Collector for ClusterCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let cluster = &self.0;
        let (counters, storage) = (&cluster.context.counters, cluster.context.storage.get_statistics());
        let transport = cluster.context.transport.get_statistics();
        let totals = [
            (
                "forwarded_requests",
                "Client requests proxied to another node",
                counters.forwarded_requests.get(),
            ),
            ("validated_packs", "Packs from clients that were validated", counters.validated_packs.get()),
            ("endorsed_updates", "Updates that committed without a barrier", counters.endorsed_updates.get()),
            (
                "endorsement_fallbacks",
                "Updates that were proposed without a barrier and then needed one",
                counters.endorsement_fallbacks.get(),
            ),
            ("peer_fetches", "Packs fetched from peers", counters.fetched_packs.get()),
            ("peer_fetch_bytes", "Size of the packs fetched from peers", counters.fetched_bytes.get()),
            (
                "landed_changes",
                "Changes that this node has landed as their landing replica",
                counters.landed_changes.get(),
            ),
            (
                "landed_batches",
                "Transactions with which this node has landed changes",
                counters.landed_batches.get(),
            ),
            ("peer_fetch_failures", "Failed fetches from peers", counters.failed_fetches.get()),
            ("streamed_packs", "Packs stored from the streams of peers", counters.streamed_packs.get()),
            ("pack_stream_failures", "Failed pack streams to peers", counters.failed_pack_streams.get()),
            ("peer_sent_frames", "Protocol messages sent", transport.sent_frames),
            (
                "peer_sent_bytes",
                "Size of the protocol messages sent",
                transport.sent_bytes + counters.large_message_bytes.get(),
            ),
            ("peer_dropped_frames", "Protocol messages dropped for a slow peer", transport.dropped_frames),
            ("collections", "Completed object collections", counters.collections.get()),
            ("removed_objects", "Objects removed by collections", storage.removed_object_count),
            ("log_syncs", "Group commits of the log", storage.sync_count),
            (
                "log_sync_microseconds",
                "Time spent in group commits",
                storage.sync_duration.as_micros() as u64,
            ),
            ("scrubbed_bytes", "Bytes that the scrub has verified", storage.scrubbed_bytes),
            ("copied_repositories", "Repositories copied for new seats", counters.copied_repositories.get()),
            ("copied_bytes", "Size of the packs copied for new seats", counters.copied_bytes.get()),
            ("repaired_objects", "Damaged objects replaced from a peer", counters.repaired_objects.get()),
            ("corruptions", "Failed checksums of stored data", storage.corruption_count),
        ];
        for (name, help, value) in totals {
            encode_metric(&mut encoder, name, help, ConstCounter::new(value))?;
        }
        let help = "Duration of a stage of a small push";
        let mut stages =
            encoder.encode_descriptor("push_stage_seconds", help, None, MetricType::Histogram)?;
        for (label, histogram) in &counters.stage_durations.0 {
            histogram.encode(stages.encode_family(&[("stage", *label)])?)?;
        }
        encode_jobs(&mut encoder, &cluster.context.jobs)?;
        let space = cluster.context.storage.get_disk_space();
        let diverged_count = list_diverged_repositories(&cluster.context.storage).map_or(0, |ids| ids.len());
        let gauges = [
            (
                "ready",
                "1 if the node votes in every seat that it holds",
                u64::from(cluster.context.is_ready()),
            ),
            (
                "unresponsive_peers",
                "Peers that do not answer heartbeats",
                cluster.context.list_unresponsive_peers().len() as u64,
            ),
            (
                "joining_seats",
                "Seats whose copy is not complete",
                cluster.context.membership.count_joining_seats() as u64,
            ),
            (
                "awaited_nodes",
                "Unreachable nodes for which a group waits until they are declared lost",
                cluster.context.list_awaited_nodes().len() as u64,
            ),
            (
                "foreign_peers",
                "Running peers that belong to another cluster or to an independent recovery",
                cluster.context.membership.count_foreign_peers() as u64,
            ),
            (
                "revoked_tokens",
                "Entries in the revocation log",
                cluster.context.membership.revocations.get_log().count_entries() as u64,
            ),
            (
                "missing_repositories",
                "Repositories that a seat copy could not read",
                cluster.context.membership.count_missing_repositories() as u64,
            ),
            (
                "peer_write_cycle_microseconds",
                "Time between writes to a peer; 0 without congestion",
                transport.write_cycle.as_micros() as u64,
            ),
            (
                "diverged_repositories",
                "Repositories that are refused because their replicas have diverged",
                diverged_count as u64,
            ),
            (
                "unclonable_repositories",
                "Repositories with a ref that Git cannot clone or that fails its fsck",
                count_unclonable_repositories(&cluster.context.storage) as u64,
            ),
            (
                "excluded_bundles",
                "Bundles of data that a recovery has excluded",
                crate::collector::bundle_files::list_bundles(&cluster.context.config.data_directory)
                    .map_or(0, |paths| paths.len() as u64),
            ),
            (
                "upgrade_pending",
                "1 if the nodes support a newer cluster version than the active one",
                u64::from(cluster.context.is_upgrade_pending()),
            ),
            ("loaded_replicas", "Replicas in memory", cluster.replicas.table.count_replicas() as u64),
            ("log_bytes", "Disk space of the log", storage.log_bytes),
            ("index_bytes", "Disk space of the index", storage.index_bytes),
            ("data_bytes", "Size of the object files, with a shared one once per fork", storage.data_bytes),
            (
                "base_pack_bytes",
                "Disk space of the snapshots for depth-1 clones",
                cluster.transfer.object_cache.get_snapshot_bytes(),
            ),
            (
                "disk_available_bytes",
                "Free space in the file system of the data directory",
                space.available_bytes,
            ),
            ("disk_capacity_bytes", "Size of the file system of the data directory", space.capacity_bytes),
            (
                "disk_watermark_bytes",
                "Free space below which growing repositories are refused",
                space.get_watermark_bytes(),
            ),
            ("disk_reserve_bytes", "Free space below which all new objects are refused", space.reserve_bytes),
            ("backlog_bytes", "Logged bytes that are not yet indexed", storage.backlog_bytes),
        ];
        gauges.into_iter().try_for_each(|(name, help, value)| {
            encode_metric(&mut encoder, name, help, ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::{TestNode, wait_until};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn reports_the_jobs_and_their_cancellation() {
        let (node, mut registry) = (TestNode::start_node().await, Registry::default());
        node.cluster.register_metrics(&mut registry);
        let has_line = |expected: &str| {
            let mut text = String::new();
            prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
            text.lines().any(|line| line == expected)
        };
        for subject in ["audit", "history", "purge", "removal"] {
            let line = format!("job_phase{{name=\"{subject}_migration\",phase=\"complete\"}} 1");
            wait_until("the migration is complete", || has_line(&line)).await;
        }
        assert!(has_line("job_failures_total{name=\"packing\"} 0"));
        assert!(has_line("job_phase{name=\"packing\",phase=\"running\"} 1"));
        node.cluster.stop_node().await;
        assert!(has_line("job_phase{name=\"packing\",phase=\"running\"} 0"));
        assert!(has_line("job_phase{name=\"packing\",phase=\"cancelled\"} 1"));
    }
}
