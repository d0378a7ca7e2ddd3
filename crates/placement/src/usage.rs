//! The measured load and size of the groups, from which the layout derives their weights.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use refquorum_types::{GroupId, NodeId, SEAT_COUNT};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, NodeState};

/// A group has weight 1 unless a cluster of such groups would spend more than this share of its CPU time in
/// request handlers, or of its disks on objects. Above that, its weight is proportional. So an idle cluster moves
/// nothing. The handlers take only a small part of a node's CPU time.
const ORDINARY_CPU_SHARE: f64 = 1.0 / 32.0;
const ORDINARY_DISK_SHARE: f64 = 0.5;
/// A node receives no seat beyond the first share of its disk. From the second, it releases seats down to the first.
pub(crate) const MAX_FILLED_DISK_SHARE: f64 = 0.8;
pub(crate) const FULL_DISK_SHARE: f64 = 0.85;
/// A busy neighbor sets the tail latency of a hot repository. So the CPU weight of a group counts three times beyond
/// the first share of a node's load, and from twice that share it has its nodes to itself. All groups together get
/// at most the second share of the cluster in this way.
const HOT_SHARE: f64 = 0.25;
const MAX_HEADROOM_SHARE: f64 = 0.05;
/// Weights are multiples of this, so that their sums are exact.
const WEIGHT_STEP: f64 = 1.0 / 16.0;
/// The map records a new usage once the recorded one is wrong for a node by this share of its load or of its disk.
const MAX_LOAD_ERROR: f64 = 0.2;
const MAX_DISK_ERROR: f64 = 0.04;
/// The number of consecutive measurements in which a load must appear.
pub const SUSTAINED_SAMPLE_COUNT: usize = 5;
/// A load is forgotten with a half-life of this many measurements, a week at one per minute. Nights and weekends
/// thus stay within `MAX_LOAD_ERROR`.
const HALF_LIFE_SAMPLE_COUNT: f64 = 10_080.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupUsage {
    /// CPU time of requests per second, on all replicas together.
    pub cpu_microseconds: u64,
    /// The size of one replica.
    pub stored_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCapacity {
    pub core_count: u32,
    /// The space that objects occupy or could occupy.
    pub disk_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Indexed by `GroupId`. A missing entry is 0.
    pub groups: Vec<GroupUsage>,
    /// A missing node is presumed to have room.
    pub nodes: BTreeMap<NodeId, NodeCapacity>,
}

impl Usage {
    fn get_group(&self, group: usize) -> GroupUsage {
        self.groups.get(group).copied().unwrap_or_default()
    }

    pub(crate) fn get_group_bytes(&self, group: usize) -> f64 {
        self.get_group(group).stored_bytes as f64
    }

    pub(crate) fn get_disk_bytes(&self, node: NodeId) -> f64 {
        self.nodes.get(&node).map_or(f64::INFINITY, |capacity| capacity.disk_bytes.max(1) as f64)
    }

    pub(crate) fn compute_disk_share(&self, node: NodeId, stored_bytes: f64) -> f64 {
        stored_bytes / self.get_disk_bytes(node)
    }

    /// Returns the weight of each group, at least 1.
    pub(crate) fn compute_weights(&self, map: &ClusterMap) -> Vec<f64> {
        self.compute_weights_with_headroom(map, MAX_HEADROOM_SHARE)
    }

    fn compute_weights_with_headroom(&self, map: &ClusterMap, headroom_share: f64) -> Vec<f64> {
        let group_count = map.groups.len();
        let node_count = map.nodes.iter().filter(|node| node.state == NodeState::Active).count() as f64;
        if self.nodes.is_empty() || node_count <= SEAT_COUNT as f64 {
            return vec![1.0; group_count];
        }
        let compute_group_share = |get_value: fn(&NodeCapacity) -> f64| {
            let mean = self.nodes.values().map(get_value).sum::<f64>() / self.nodes.len() as f64;
            mean.max(1.0) * node_count / group_count as f64
        };
        let cpu_unit = ORDINARY_CPU_SHARE * compute_group_share(|node| f64::from(node.core_count) * 1e6);
        let disk_unit =
            ORDINARY_DISK_SHARE * compute_group_share(|node| node.disk_bytes as f64) / SEAT_COUNT as f64;
        let get_cpu_weight = |group| self.get_group(group).cpu_microseconds as f64 / cpu_unit;
        let mut weights: Vec<_> = (0..group_count)
            .map(|group| get_cpu_weight(group).max(self.get_group_bytes(group) / disk_unit).max(1.0))
            .collect();
        let node_load = compute_node_load(&weights, node_count);
        let mut hot_groups: Vec<_> = (0..group_count)
            .filter(|&group| get_cpu_weight(group) > (HOT_SHARE * node_load).max(1.0))
            .collect();
        hot_groups.sort_by_key(|&group| Reverse(self.get_group(group).cpu_microseconds));
        let mut headroom = headroom_share * node_load * node_count / SEAT_COUNT as f64;
        for group in hot_groups {
            let weight = (3.0 * get_cpu_weight(group) - 2.0 * HOT_SHARE * node_load).min(node_load);
            let addition = (weight - weights[group]).clamp(0.0, headroom);
            weights[group] += addition;
            headroom -= addition;
        }
        let max_weight = compute_node_load(&weights, node_count);
        let round_weight =
            |weight: f64| (weight.min(max_weight).min(1e9) / WEIGHT_STEP).round() * WEIGHT_STEP;
        weights.iter_mut().for_each(|weight| *weight = round_weight(*weight));
        weights
    }

    /// Returns the load and the stored bytes of each node with the intended seats. The load omits the headroom,
    /// which would amplify the noise of a measurement.
    fn sum_by_node(&self, map: &ClusterMap, targets: &[[NodeId; SEAT_COUNT]]) -> Vec<(f64, f64)> {
        let mut sums = vec![(0.0, 0.0); map.nodes.len()];
        for (group, (nodes, weight)) in
            targets.iter().zip(self.compute_weights_with_headroom(map, 0.0)).enumerate()
        {
            for node in nodes {
                let (load, stored_bytes) = &mut sums[map.node_indexes[node]];
                *load += weight;
                *stored_bytes += self.get_group_bytes(group);
            }
        }
        sums
    }
}

/// Returns the mean load of a node if no group counts as more than that, since none can use more than five nodes.
fn compute_node_load(weights: &[f64], node_count: f64) -> f64 {
    let mut max_weight = f64::INFINITY;
    loop {
        let total: f64 = weights.iter().map(|weight| weight.min(max_weight)).sum();
        let node_load = (total * SEAT_COUNT as f64 / node_count).max(1.0);
        if node_load >= max_weight * 0.999 {
            return node_load;
        }
        max_weight = node_load;
    }
}

impl ClusterMap {
    /// Returns the next version, whose layout follows `usage`.
    pub fn record_usage(&self, mut usage: Usage) -> Self {
        usage.nodes.retain(|node, _| self.get_node(*node).is_some());
        Self { usage, ..self.create_edited_version() }
    }

    /// Returns whether the recorded usage is too far from `usage` for some node.
    pub fn is_usage_outdated(&self, usage: &Usage) -> bool {
        let targets = &self.get_layout().targets;
        let sums = self.usage.sum_by_node(self, targets).into_iter().zip(usage.sum_by_node(self, targets));
        self.nodes.iter().zip(sums).any(|(node, (old, new))| {
            let old_share = self.usage.compute_disk_share(node.id, old.1);
            let new_share = usage.compute_disk_share(node.id, new.1);
            (new.0 - old.0).abs() > MAX_LOAD_ERROR * old.0
                || (old_share.max(new_share) > ORDINARY_DISK_SHARE
                    && (new_share.min(1.0) - old_share.min(1.0)).abs() > MAX_DISK_ERROR)
        })
    }

    /// Returns the number of ordinary groups as which each group counts.
    pub fn compute_group_weights(&self) -> Vec<f64> {
        self.usage.compute_weights(self)
    }
}

/// Filters the measurements of the planning node: it ignores bursts, and retains a sustained load for days.
pub struct UsageFilter {
    /// The latest CPU times of each group.
    samples: VecDeque<Vec<u64>>,
    peaks: Vec<f64>,
}

impl UsageFilter {
    /// Continues from the loads that `map` has recorded.
    pub fn new(map: &ClusterMap) -> Self {
        let peaks = (0..map.groups.len()).map(|group| map.usage.get_group(group).cpu_microseconds as f64);
        Self { samples: VecDeque::new(), peaks: peaks.collect() }
    }

    /// Returns `measurement` with the filtered CPU times. A group or node that it lacks keeps its recorded size.
    pub fn add_measurement(
        &mut self,
        map: &ClusterMap,
        groups: &BTreeMap<GroupId, GroupUsage>,
        nodes: &BTreeMap<NodeId, NodeCapacity>,
    ) -> Usage {
        let measurements: Vec<_> = map.iterate_groups().map(|(id, _)| groups.get(&id)).collect();
        if self.samples.len() == SUSTAINED_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        let cpu_times = measurements.iter().map(|usage| usage.map_or(0, |usage| usage.cpu_microseconds));
        self.samples.push_back(cpu_times.collect());
        let (decay, is_complete) =
            (0.5_f64.powf(1.0 / HALF_LIFE_SAMPLE_COUNT), self.samples.len() == SUSTAINED_SAMPLE_COUNT);
        let filter_group = |(group, peak): (usize, &mut f64)| {
            let sustained = self.samples.iter().map(|sample| sample[group]).min().filter(|_| is_complete);
            *peak = (*peak * decay).max(sustained.unwrap_or(0) as f64);
            let GroupUsage { stored_bytes, .. } = *measurements[group].unwrap_or(&map.usage.get_group(group));
            GroupUsage { cpu_microseconds: *peak as u64, stored_bytes }
        };
        let find_capacity = |node| Some((node, *nodes.get(&node).or(map.usage.nodes.get(&node))?));
        Usage {
            groups: self.peaks.iter_mut().enumerate().map(filter_group).collect(),
            nodes: map.nodes.iter().filter_map(|node| find_capacity(node.id)).collect(),
        }
    }
}
