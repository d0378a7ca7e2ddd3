//! Prometheus metrics of replication, storage and transport.

use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use refquorum_types::NodeId;

use crate::Cluster;
use crate::replica_host::list_diverged_repositories;
use crate::repository::audit::count_unclonable_repositories;

/// Bounds the number of series with a repository label.
const BUSIEST_REPOSITORY_COUNT: usize = 5;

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

impl Cluster {
    fn encode_peer_metrics(&self, encoder: &mut DescriptorEncoder) -> std::fmt::Result {
        let Some(map) = self.context.membership.get_map() else { return Ok(()) };
        let peers = map.nodes.iter().filter(|node| node.id != self.context.node_id);
        let round_trips: Vec<_> =
            peers.map(|node| (node.id, self.context.transport.get_mean_round_trip(node.id))).collect();
        let families: [(_, _, Vec<(NodeId, f64)>); 3] = [
            (
                "peer_responsive",
                "1 if the peer answers heartbeats",
                round_trips.iter().map(|(peer, time)| (*peer, f64::from(time.is_some()))).collect(),
            ),
            (
                "peer_round_trip_seconds",
                "Mean round trip of the last 32 heartbeats to a responsive peer",
                round_trips
                    .iter()
                    .filter_map(|(peer, time)| Some((*peer, time.as_ref()?.as_secs_f64())))
                    .collect(),
            ),
            (
                "peer_lag_seconds",
                "Time since this node last confirmed that it has all changes of a peer that shares a group",
                self.anti_entropy
                    .list_lags()
                    .into_iter()
                    .map(|(peer, lag)| (peer, lag.as_secs_f64()))
                    .collect(),
            ),
        ];
        for (name, help, values) in families {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (node, value) in
                values.into_iter().filter_map(|(peer, value)| Some((map.get_node(peer)?, value)))
            {
                ConstGauge::new(value).encode(family.encode_family(&[("peer", node.name.as_str())])?)?;
            }
        }
        Ok(())
    }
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
            ("node_barriers", "Barriers that needed no message of their own", counters.node_barriers.get()),
            (
                "repository_barrier_requests",
                "Barrier requests sent for a single repository",
                counters.repository_barrier_requests.get(),
            ),
            (
                "scanned_repositories",
                "Repositories compared with a peer for the baseline of node barriers",
                counters.scanned_repositories.get(),
            ),
            ("peer_fetches", "Packs fetched from peers", counters.fetched_packs.get()),
            ("peer_fetch_bytes", "Size of the packs fetched from peers", counters.fetched_bytes.get()),
            ("peer_fetch_failures", "Failed fetches from peers", counters.failed_fetches.get()),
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
        let help = "CPU seconds per second in the request handlers of this node's busiest repositories";
        let mut family = encoder.encode_descriptor("repository_cpu_cores", help, None, MetricType::Gauge)?;
        for ((name, _), load) in cluster.context.load_meter.list_loads().iter().take(BUSIEST_REPOSITORY_COUNT)
        {
            let gauge = ConstGauge::new(load.cpu_microseconds as f64 / 1e6);
            gauge.encode(family.encode_family(&[("repository", name.as_str())])?)?;
        }
        cluster.encode_peer_metrics(&mut encoder)?;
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
                "last_damage_timestamp_seconds",
                "When this process last found damaged data, also at its start; else 0",
                cluster.repairs.get_last_damage_time(),
            ),
            ("loaded_replicas", "Replicas in memory", cluster.replicas.table.count_replicas() as u64),
            ("log_bytes", "Disk space of the log", storage.log_bytes),
            ("index_bytes", "Disk space of the index", storage.index_bytes),
            ("data_bytes", "Disk space of the object files", storage.data_bytes),
            (
                "base_pack_bytes",
                "Disk space of the base packs of clones",
                cluster.transfer.object_cache.get_base_pack_bytes(),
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
