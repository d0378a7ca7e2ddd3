//! Reboots machines, so that their nodes start without a witness.

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::SliceRandom;
use refquorum_dev::DevCluster;

use super::{HOLD_TIME, Injector, STEP_COUNT, disk};
use crate::final_state::RECOVERY_TIMEOUT;

/// In milliseconds. The range covers a node's start and its merge.
const REBOOT_INTERVAL: std::ops::Range<u64> = 20..1500;

impl Injector<'_> {
    pub(super) fn reboot_nodes(&mut self, count: usize) -> Result<()> {
        let nodes = self.select_nodes(count);
        self.fault.description += &format!(" {nodes:?}");
        self.fault.stopped_nodes = nodes.clone();
        self.apply_to_nodes(&nodes, DevCluster::kill_node)?;
        self.hold_fault();
        self.apply_to_nodes(&nodes, DevCluster::reboot_node)
    }

    /// Reboots all nodes, and then reboots or restarts random sets of them while they merge.
    pub(super) fn interrupt_merges(&mut self) -> Result<()> {
        self.fault.unstable_nodes = self.fault.nodes.clone();
        let node_count = self.fault.nodes.len();
        for step in 0..STEP_COUNT {
            self.fault.nodes.shuffle(&mut self.random);
            let reboots_all = step % 4 == 0;
            let count = if reboots_all { node_count } else { self.random.random_range(1..=node_count) };
            let (nodes, is_reboot) = (self.select_nodes(count), reboots_all || self.random.random());
            self.apply_to_nodes(&nodes, DevCluster::kill_node)?;
            self.apply_to_nodes(
                &nodes,
                if is_reboot { DevCluster::reboot_node } else { DevCluster::start_node },
            )?;
            self.sleep_randomly(REBOOT_INTERVAL);
        }
        Ok(())
    }

    /// Two other nodes are cut off first, so that the lost node is one of only three with the latest updates.
    pub(super) fn declare_node_lost(&mut self) -> Result<()> {
        let all_nodes = self.fault.nodes.clone();
        let (lost_node, other_nodes) = (&all_nodes[0], &all_nodes[1..]);
        let keeps_witness: bool = self.random.random();
        self.fault.description += &format!(" {lost_node} keeps_witness={keeps_witness}");
        self.fault.unstable_nodes = all_nodes.clone();
        self.cluster.partition_nodes(&other_nodes[..2])?;
        self.sleep_randomly(HOLD_TIME);
        self.apply_to_nodes(&all_nodes, DevCluster::kill_node)?;
        self.cluster.heal_partition()?;
        self.apply_to_nodes(other_nodes, DevCluster::reboot_node)?;
        self.sleep_randomly(REBOOT_INTERVAL);
        let admin_node = self.cluster.read_description()?.get_node(&other_nodes[0])?.clone();
        self.wait_for_answer(
            &admin_node,
            "POST",
            &format!("/nodes/{lost_node}/declare-lost"),
            Result::is_ok,
        )?;
        other_nodes.iter().try_for_each(|node| self.cluster.wait_until_ready(node, RECOVERY_TIMEOUT))?;
        self.sleep_randomly(HOLD_TIME);
        if keeps_witness { self.cluster.start_node(lost_node) } else { self.cluster.reboot_node(lost_node) }
    }

    /// Two nodes are cut off before the images are taken, so they know no later mark. The restored machines
    /// then run with only those two, and would complete a majority without the latest updates if they voted.
    pub(super) fn restore_images(&mut self, count: usize) -> Result<()> {
        let (all_nodes, description) = (self.fault.nodes.clone(), self.cluster.read_description()?);
        let (isolated_nodes, holders) = all_nodes.split_at(2);
        let (restored_nodes, intact_holders) = holders.split_at(count);
        self.fault.description += &format!(" {restored_nodes:?} isolated={isolated_nodes:?}");
        self.fault.unstable_nodes = all_nodes.clone();
        let mut directories = Vec::new();
        for node in restored_nodes {
            let directory = description.get_node(node)?.data_directory.parent();
            directories
                .push(directory.with_context(|| format!("the data_directory of {node} has no parent"))?);
        }
        self.cluster.partition_nodes(isolated_nodes)?;
        // The partition would deliver the messages of open connections when it ends.
        self.apply_to_nodes(holders, DevCluster::kill_node)?;
        self.apply_to_nodes(holders, DevCluster::start_node)?;
        self.sleep_randomly(HOLD_TIME);
        self.apply_to_nodes(restored_nodes, DevCluster::pause_node)?;
        directories.iter().try_for_each(|directory| disk::save_directory(directory))?;
        self.apply_to_nodes(restored_nodes, DevCluster::resume_node)?;
        self.sleep_randomly(HOLD_TIME);
        self.apply_to_nodes(holders, DevCluster::kill_node)?;
        directories.iter().try_for_each(|directory| disk::restore_directory(directory))?;
        self.cluster.heal_partition()?;
        self.apply_to_nodes(restored_nodes, DevCluster::reboot_node)?;
        self.sleep_randomly(HOLD_TIME);
        self.apply_to_nodes(intact_holders, DevCluster::start_node)
    }
}
