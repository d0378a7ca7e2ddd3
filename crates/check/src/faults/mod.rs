//! The seeded fault schedule. Each fault is injected, held, and undone, and every node must then become ready.

mod disk;
mod membership;
mod reboot;

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use refquorum_dev::{DevCluster, Partition};

use crate::final_state::wait_until_ready;
use crate::history::{Fault, Record};
use crate::workload::Workload;

/// The ranges are in milliseconds. A fault and the time after it outlast the 2 s of failure detection.
const HOLD_TIME: Range<u64> = 2500..4500;
const RECOVERY_TIME: Range<u64> = 500..3000;
const STEP_TIME: Range<u64> = 20..600;
const STEP_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    PauseOne,
    PauseTwo,
    KillOne,
    KillTwo,
    IsolateOne,
    IsolateTwo,
    IsolateSite,
    /// Cuts one node off from all others but one, through which it proxies.
    IsolatePartly,
    /// Kills or pauses three nodes.
    StopThree,
    KillAll,
    /// Overlapping pauses, kills and partitions of less than a second each.
    Rapid,
    RebootOne,
    /// Reboots at least two nodes, but not all.
    RebootSeveral,
    RebootAll,
    /// Reboots all nodes, and interrupts their merges with more reboots and restarts.
    RebootRapid,
    /// Drains a node as `drain` does, during `reboot-rapid`.
    RebootDrain,
    /// Reboots all nodes but one, which stays down until it has been declared lost.
    DeclareLost,
    EraseOne,
    EraseTwo,
    /// Restores a disk from a copy that is a few seconds old.
    Restore,
    /// Boots one or two machines from images that are a few seconds old and include the mark file.
    RestoreImage,
    FlipBytes,
    /// Adds a node, and drains and removes another, while other nodes restart, pause and are cut off.
    Drain,
    /// Kills a node permanently, and replaces it with a new one.
    Replace,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Damage {
    Erase,
    Restore,
    FlipBytes,
}

struct Injector<'a> {
    cluster: &'a DevCluster,
    workload: &'a Workload<'a>,
    random: StdRng,
    /// The record of the current fault. Its `nodes` are shuffled, and the fault affects the first few.
    fault: Fault,
}

/// Runs `kinds` in shuffled rounds, for `duration` or else for one round. It ends at the first failed recovery.
pub fn run_faults(
    cluster: &DevCluster,
    workload: &Workload<'_>,
    kinds: &[FaultKind],
    duration: Option<Duration>,
) -> Result<()> {
    let start_time = Instant::now();
    let (mut kinds, mut schedule_random) = (kinds.to_vec(), workload.create_random("schedule", 0));
    for index in 0.. {
        if duration.map_or(index == kinds.len(), |duration| start_time.elapsed() >= duration) {
            break;
        }
        if index % kinds.len() == 0 {
            kinds.shuffle(&mut schedule_random);
        }
        let mut injector = Injector {
            cluster,
            workload,
            random: workload.create_random("fault", index),
            fault: Fault::default(),
        };
        injector.sleep_randomly(RECOVERY_TIME);
        injector.run_fault(kinds[index % kinds.len()])?;
    }
    Ok(())
}

impl Injector<'_> {
    fn get_time(&self) -> u64 {
        self.workload.recorder.get_time()
    }

    fn sleep_randomly(&mut self, milliseconds: Range<u64>) {
        thread::sleep(Duration::from_millis(self.random.random_range(milliseconds)));
    }

    fn select_nodes(&self, count: usize) -> Vec<String> {
        self.fault.nodes[..count].to_vec()
    }

    fn run_fault(&mut self, kind: FaultKind) -> Result<()> {
        self.fault.nodes = self.workload.nodes.read().iter().map(|node| node.name.clone()).collect();
        self.fault.nodes.shuffle(&mut self.random);
        self.fault.description = format!("{kind:?}");
        self.fault.start = self.get_time();
        let result = self
            .inject_fault(kind)
            .and_then(|()| self.check_processes())
            .and_then(|()| wait_until_ready(self.workload));
        self.fault.end = self.get_time();
        let Fault { start, end, description, .. } = &self.fault;
        eprintln!("{:6.1} s to {:.1} s: {description}", *start as f64 / 1e9, *end as f64 / 1e9);
        self.workload.recorder.append_record(&Record::Fault(self.fault.clone()));
        result.map_err(|error| error.context(format!("after the fault {description}")))
    }

    fn check_processes(&self) -> Result<()> {
        let description = self.cluster.read_description()?;
        for node in self.workload.nodes.read().iter() {
            ensure!(description.get_node(&node.name)?.pid.is_some(), "{} exited by itself", node.name);
        }
        Ok(())
    }

    fn inject_fault(&mut self, kind: FaultKind) -> Result<()> {
        self.check_processes()?;
        match kind {
            FaultKind::PauseOne => self.stop_nodes(1, 0),
            FaultKind::PauseTwo => self.stop_nodes(2, 0),
            FaultKind::KillOne => self.stop_nodes(1, 1),
            FaultKind::KillTwo => self.stop_nodes(2, 2),
            FaultKind::StopThree => {
                let killed_count = self.random.random_range(0..=3);
                self.stop_nodes(3, killed_count)
            }
            FaultKind::KillAll => self.stop_nodes(self.fault.nodes.len(), self.fault.nodes.len()),
            FaultKind::IsolateOne => self.isolate_nodes(self.select_nodes(1)),
            FaultKind::IsolateTwo => self.isolate_nodes(self.select_nodes(2)),
            FaultKind::IsolateSite => {
                let description = self.cluster.read_description()?;
                let site = &description.get_node(&self.fault.nodes[0])?.site;
                let is_in_site =
                    |name: &&String| description.get_node(name).is_ok_and(|node| node.site == *site);
                self.isolate_nodes(self.fault.nodes.iter().filter(is_in_site).cloned().collect())
            }
            FaultKind::IsolatePartly => self.isolate_node_partly(),
            FaultKind::Rapid => self.inject_rapid_faults(),
            FaultKind::RebootOne => self.reboot_nodes(1),
            FaultKind::RebootSeveral => {
                let count = self.random.random_range(2..self.fault.nodes.len());
                self.reboot_nodes(count)
            }
            FaultKind::RebootAll => self.reboot_nodes(self.fault.nodes.len()),
            FaultKind::RebootRapid => self.interrupt_merges(),
            FaultKind::RestoreImage => {
                let count = self.random.random_range(1..=2);
                self.restore_images(count)
            }
            FaultKind::EraseOne => self.damage_disks(1, Damage::Erase),
            FaultKind::EraseTwo => self.damage_disks(2, Damage::Erase),
            FaultKind::Restore => self.damage_disks(1, Damage::Restore),
            FaultKind::FlipBytes => self.damage_disks(1, Damage::FlipBytes),
            FaultKind::Drain | FaultKind::RebootDrain | FaultKind::Replace => self.exchange_node(kind),
            FaultKind::DeclareLost => self.declare_node_lost(),
        }
    }

    fn hold_fault(&mut self) {
        self.fault.effect_time = self.get_time();
        self.sleep_randomly(HOLD_TIME);
        self.fault.undo_time = self.get_time();
    }

    /// Applies `action` to all `nodes` at the same time.
    fn apply_to_nodes(&self, nodes: &[String], action: fn(&DevCluster, &str) -> Result<()>) -> Result<()> {
        let cluster = self.cluster;
        thread::scope(|scope| {
            let threads: Vec<_> =
                nodes.iter().map(|node| scope.spawn(move || action(cluster, node))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("the action does not panic"))
        })
    }

    /// Kills `killed_count` of `count` nodes, and pauses the others.
    fn stop_nodes(&mut self, count: usize, killed_count: usize) -> Result<()> {
        let nodes = self.select_nodes(count);
        let (killed_nodes, paused_nodes) = nodes.split_at(killed_count);
        self.fault.description += &format!(" killed={killed_nodes:?} paused={paused_nodes:?}");
        self.fault.stopped_nodes = nodes.clone();
        self.apply_to_nodes(killed_nodes, DevCluster::kill_node)?;
        self.apply_to_nodes(paused_nodes, DevCluster::pause_node)?;
        self.hold_fault();
        self.apply_to_nodes(killed_nodes, DevCluster::start_node)?;
        self.apply_to_nodes(paused_nodes, DevCluster::resume_node)
    }

    fn isolate_nodes(&mut self, nodes: Vec<String>) -> Result<()> {
        self.fault.description += &format!(" {nodes:?}");
        self.cluster.partition_nodes(&nodes)?;
        self.fault.isolated_nodes = nodes;
        self.hold_fault();
        self.cluster.heal_partition()
    }

    fn isolate_node_partly(&mut self) -> Result<()> {
        let nodes = self.select_nodes(2);
        self.fault.description += &format!(" {} except={}", nodes[0], nodes[1]);
        self.fault.unstable_nodes = self.select_nodes(1);
        self.cluster.set_partition(Partition::new(&nodes[..1], &nodes[1..]))?;
        self.hold_fault();
        self.cluster.heal_partition()
    }

    fn inject_rapid_faults(&mut self) -> Result<()> {
        self.fault.unstable_nodes = self.fault.nodes.clone();
        let mut paused_node: Option<String> = None;
        for _ in 0..STEP_COUNT {
            self.fault.nodes.shuffle(&mut self.random);
            let node = self.fault.nodes[0].clone();
            match self.random.random_range(0..5) {
                0 if paused_node.as_ref() != Some(&node) => {
                    self.cluster.kill_node(&node).and_then(|()| self.cluster.start_node(&node))?
                }
                0 | 1 => match paused_node.take() {
                    Some(paused_node) => self.cluster.resume_node(&paused_node)?,
                    None => self.cluster.pause_node(paused_node.insert(node))?,
                },
                choice => self.cluster.partition_nodes(&self.select_nodes(choice - 2))?,
            }
            self.sleep_randomly(STEP_TIME);
        }
        paused_node.iter().try_for_each(|node| self.cluster.resume_node(node))?;
        self.cluster.heal_partition()
    }

    /// In half of the cases, two other nodes are cut off first, so that the damaged disks hold votes that no
    /// majority can do without. The other holders of those votes are then paused while the damaged nodes start.
    fn damage_disks(&mut self, count: usize, damage: Damage) -> Result<()> {
        let (all_nodes, description) = (self.fault.nodes.clone(), self.cluster.read_description()?);
        let (nodes, other_nodes) = all_nodes.split_at(count);
        let (isolated_nodes, paused_nodes) =
            if self.random.random() { other_nodes.split_at(2) } else { (&[][..], &[][..]) };
        self.fault.description += &format!(" {nodes:?} isolated={isolated_nodes:?} paused={paused_nodes:?}");
        self.fault.unstable_nodes = [nodes, isolated_nodes, paused_nodes].concat();
        let directories = nodes
            .iter()
            .map(|node| Ok(&description.get_node(node)?.data_directory))
            .collect::<Result<Vec<_>>>()?;
        if damage == Damage::Restore {
            self.apply_to_nodes(nodes, DevCluster::pause_node)?;
            directories.iter().try_for_each(|directory| disk::save_directory(directory))?;
            self.apply_to_nodes(nodes, DevCluster::resume_node)?;
        }
        self.cluster.partition_nodes(isolated_nodes)?;
        self.sleep_randomly(HOLD_TIME);
        self.apply_to_nodes(paused_nodes, DevCluster::pause_node)?;
        self.apply_to_nodes(nodes, DevCluster::kill_node)?;
        self.fault.effect_time = self.get_time();
        self.fault.undo_time = self.fault.effect_time;
        for directory in directories {
            match damage {
                Damage::Erase => disk::erase_directory(directory)?,
                Damage::Restore => disk::restore_directory(directory)?,
                Damage::FlipBytes => {
                    self.fault.description +=
                        &format!(" at {:?}", disk::flip_bytes(directory, &mut self.random)?)
                }
            }
        }
        self.apply_to_nodes(nodes, DevCluster::start_node)?;
        self.cluster.heal_partition()?;
        if !paused_nodes.is_empty() {
            self.sleep_randomly(HOLD_TIME);
        }
        self.apply_to_nodes(paused_nodes, DevCluster::resume_node)
    }
}
