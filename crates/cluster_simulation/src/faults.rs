//! Injects faults and ill-timed commands, and tracks whether the losses are still within the fault model.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use refquorum_cluster::{Credential, NodeCommand};
use refquorum_simulation::Violation;
use refquorum_types::{NodeId, QUORUM_SIZE, SEAT_COUNT};

use crate::clocks::set_clock_offset;
use crate::executor::pause_process;
use crate::machine::{Machine, Scope};
use crate::operator::run_command;
use crate::random::{choose_item, sample_bool, sample_duration, sample_range, shuffle_items};
use crate::scenario::FOUNDER_NAMES;
use crate::simulation::Simulation;

pub const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(2);
const MAX_PAUSE_TIME: Duration = Duration::from_secs(4);
pub const MAX_LOSS_COUNT: usize = SEAT_COUNT - QUORUM_SIZE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Starts stopped nodes, some after `init`.
    Start,
    Shutdown,
    /// Reboots machines with shutdown tickets, and creates images that contain them.
    OrderlyReboot,
    TicketReuse,
    Kill,
    Reboot,
    /// Affects every machine.
    PowerLoss,
    Pause,
    ClockJump,
    Partition,
    /// Blocks random links, in one direction each.
    LinkFailures,
    Heal,
    Image,
    Rollback,
    Erasure,
    IndexDamage,
    ByteDamage,
    /// Erases three machines, after which requests may be refused, but not answered wrongly.
    Reinstallation,
    /// Erases or rolls back most machines, after which a recovery may lose data.
    MajorityLoss,
    /// Creates a new cluster with the same names. The images of the old one remain.
    Recreation,
    Drain,
    Replace,
    Activate,
    /// Drains a node, removes it as early as the cluster allows, and erases it.
    Retire,
    Recover,
    /// Declares an awaited or a random node lost. It may return later.
    DeclareLost,
    /// Lowers `tolerated_rollback_count` for the rest of the schedule.
    LowerRollbackCount,
    PartialReturn,
    MajorityShift,
    BackupRecovery,
    /// Ends all faults, and waits until every seat votes.
    Settle,
}

pub const FAULT_WEIGHTS: &[(Fault, u32)] = &[
    (Fault::Start, 16),
    (Fault::Shutdown, 2),
    (Fault::OrderlyReboot, 5),
    (Fault::TicketReuse, 1),
    (Fault::Kill, 6),
    (Fault::Reboot, 6),
    (Fault::PowerLoss, 2),
    (Fault::Pause, 3),
    (Fault::ClockJump, 1),
    (Fault::Partition, 6),
    (Fault::LinkFailures, 2),
    (Fault::Heal, 4),
    (Fault::Image, 3),
    (Fault::Rollback, 6),
    (Fault::Erasure, 4),
    (Fault::IndexDamage, 1),
    (Fault::ByteDamage, 2),
    (Fault::Reinstallation, 1),
    (Fault::MajorityLoss, 1),
    (Fault::Recreation, 1),
    (Fault::Drain, 2),
    (Fault::Replace, 1),
    (Fault::Activate, 2),
    (Fault::Retire, 2),
    (Fault::Recover, 1),
    (Fault::DeclareLost, 3),
    (Fault::LowerRollbackCount, 1),
    (Fault::PartialReturn, 1),
    (Fault::MajorityShift, 2),
    (Fault::BackupRecovery, 1),
    (Fault::Settle, 4),
];

#[derive(Default)]
pub struct FaultState {
    /// One side of the partition.
    isolated_nodes: BTreeSet<NodeId>,
    /// The nodes that were erased, rolled back or declared lost since every seat last voted.
    lost_nodes: BTreeSet<&'static str>,
    /// Whether a node has lost data without being empty. Only then can too many losses cause wrong answers.
    has_hidden_loss: bool,
    /// The highest value that a map may have.
    omissible_member_count: usize,
    /// Whether the operator may have to accept a loss of data.
    pub exceeds_fault_model: bool,
    /// The nodes that were erased after their removal.
    pub retired_nodes: BTreeSet<&'static str>,
    /// That of the cluster whose guarantees are checked.
    pub cluster_id: Option<String>,
    /// This node counts as lost for the rest of the schedule, because its files or images have latent damage.
    pub damaged_node: Option<&'static str>,
}

impl FaultState {
    fn get_max_loss_count(&self, is_hidden: bool) -> usize {
        MAX_LOSS_COUNT - if is_hidden || self.has_hidden_loss { self.omissible_member_count } else { 0 }
    }

    /// Forgets the losses that the cluster has repaired once every seat votes.
    pub fn forget_losses(&mut self) {
        *self = Self {
            lost_nodes: self.damaged_node.into_iter().collect(),
            has_hidden_loss: self.damaged_node.is_some(),
            damaged_node: self.damaged_node,
            omissible_member_count: self.omissible_member_count,
            cluster_id: self.cluster_id.take(),
            ..Self::default()
        };
    }
}

fn choose_scope() -> Scope {
    choose_item(&[Scope::DataDirectory, Scope::WholeMachine, Scope::WholeMachine])
}

impl Simulation {
    pub async fn inject_fault(&self, fault: Fault) -> Result<(), Violation> {
        tracing::info!(?fault);
        self.count_event(format!("fault {fault:?}"));
        let machines = shuffle_items(self.machines.iter().cloned());
        let (machine, minority) = (&machines[0], &machines[..sample_range(1..=MAX_LOSS_COUNT)]);
        match fault {
            Fault::Start => {
                let count = choose_item(&[QUORUM_SIZE, machines.len()]);
                machines[..count].iter().for_each(|machine| machine.start_process(sample_bool(0.3)));
            }
            Fault::Shutdown => {
                if let Some(shutdown) = machine.call_node(async |cluster| cluster.stop_node().await) {
                    shutdown.await;
                }
                self.disrupt_machines(
                    &machines[..1],
                    choose_item(&[Machine::kill_process, Machine::cut_power]),
                );
            }
            Fault::OrderlyReboot => {
                let rebooted = &machines[..choose_item(&[1, 2, QUORUM_SIZE, machines.len()])];
                for machine in rebooted {
                    machine.shut_down_machine().await;
                }
                self.disrupt_machines(rebooted, Machine::create_image);
            }
            Fault::TicketReuse => self.reuse_ticket(&machines).await,
            Fault::Kill => self.disrupt_machines(minority, Machine::kill_process),
            Fault::Reboot => {
                self.disrupt_machines(&machines[..sample_range(1..=QUORUM_SIZE)], Machine::cut_power)
            }
            Fault::PowerLoss => self.disrupt_machines(&machines, Machine::cut_power),
            Fault::Pause => {
                machine
                    .get_process()
                    .inspect(|process| pause_process(*process, sample_duration(MAX_PAUSE_TIME)));
            }
            Fault::ClockJump => set_clock_offset(machine.name, sample_duration(MAX_CLOCK_OFFSET)),
            Fault::Partition => {
                self.isolate_nodes(
                    machines[..choose_item(&[1, 2, 2, 3])].iter().map(|machine| machine.node).collect(),
                );
                // The other side cannot know that a node has advanced beyond such an image.
                if sample_bool(0.5) {
                    self.create_images();
                }
            }
            Fault::LinkFailures => self.block_links(|_, _| sample_bool(0.25)),
            Fault::Heal => self.isolate_nodes(BTreeSet::new()),
            Fault::Image => self.create_images(),
            Fault::Rollback if self.try_record_losses(minority, true) => {
                self.disrupt_machines(minority, |machine| machine.restore_random_image(choose_scope()));
            }
            Fault::Erasure if self.try_record_losses(minority, false) => {
                self.disrupt_machines(minority, |machine| _ = machine.erase_files(choose_scope()));
            }
            Fault::IndexDamage if self.try_record_losses(minority, false) => {
                self.disrupt_machines(minority, Machine::damage_index);
            }
            Fault::ByteDamage
                if self.faults.borrow().damaged_node.is_none_or(|name| name == machine.name)
                    && self.try_record_losses(&machines[..1], true) =>
            {
                self.faults.borrow_mut().damaged_node = Some(machine.name);
                self.disrupt_machines(&machines[..1], Machine::damage_random_byte);
            }
            Fault::Reinstallation => {
                let (reinstalled, others) = machines.split_at(QUORUM_SIZE);
                self.record_losses(reinstalled, false);
                others.iter().filter(|_| sample_bool(0.7)).for_each(|machine| machine.kill_process());
                for machine in reinstalled {
                    machine.erase_files(Scope::WholeMachine);
                    machine.start_process(true);
                }
            }
            Fault::MajorityLoss => {
                let majority = &machines[..sample_range(QUORUM_SIZE..=machines.len())];
                self.record_losses(majority, true);
                self.disrupt_machines(majority, |machine| match sample_range(0..4) {
                    0 => machine.restore_random_image(choose_scope()),
                    1 => machine.damage_index(),
                    _ => _ = machine.erase_files(choose_scope()),
                });
            }
            Fault::Recreation => {
                self.create_cluster();
                self.settle_cluster().await?;
            }
            Fault::Drain => _ = self.change_node(machine.name, NodeCommand::Drain).await,
            Fault::Replace => _ = self.change_node(machine.name, NodeCommand::Replace).await,
            Fault::Activate => _ = self.change_node(machine.name, NodeCommand::Activate).await,
            Fault::Retire => self.retire_and_erase(&machines).await,
            Fault::Recover => self.recover_groups().await,
            Fault::DeclareLost => {
                let awaited_machine = self.find_awaited_machine().await;
                self.declare_node_lost(awaited_machine.as_ref().unwrap_or(machine)).await;
            }
            Fault::LowerRollbackCount => _ = self.lower_rollback_count(sample_range(0..MAX_LOSS_COUNT)).await,
            Fault::PartialReturn => self.reboot_without_minority(&machines).await?,
            Fault::MajorityShift => self.shift_majority(&machines).await,
            Fault::BackupRecovery => self.recover_from_backup(&machines).await?,
            Fault::Settle => self.settle_cluster().await?,
            Fault::Rollback | Fault::Erasure | Fault::IndexDamage | Fault::ByteDamage => {
                self.count_event("fault skipped");
                if sample_bool(0.3) {
                    self.settle_cluster().await?;
                }
            }
        }
        Ok(())
    }

    /// Applies `disrupt`, which kills the process. Most nodes start again, some on the other side of a partition.
    fn disrupt_machines(&self, machines: &[Rc<Machine>], disrupt: impl Fn(&Machine)) {
        for machine in machines {
            disrupt(machine);
            let isolated_nodes = self.faults.borrow().isolated_nodes.clone();
            if !isolated_nodes.is_empty() && sample_bool(0.5) {
                self.isolate_nodes(&isolated_nodes ^ &BTreeSet::from([machine.node]));
            }
            if sample_bool(0.8) {
                machine.start_process(sample_bool(0.3));
            }
        }
    }

    /// Returns whether the command was acknowledged. It is not sent if the present losses exceed `count`.
    pub async fn lower_rollback_count(&self, count: usize) -> bool {
        {
            let state = &mut *self.faults.borrow_mut();
            if state.has_hidden_loss && state.lost_nodes.len() > count {
                return false;
            }
            state.omissible_member_count = state.omissible_member_count.max(MAX_LOSS_COUNT - count);
        }
        let machine = self.choose_machine();
        let command = run_command(&machine, async move |cluster| {
            cluster.membership.set_tolerated_rollback_count(Credential::for_node(), count).await
        });
        command.await.inspect(|_| self.count_event("command Configure")).is_ok()
    }

    pub fn create_images(&self) {
        self.machines.iter().for_each(|machine| machine.create_image());
    }

    pub fn isolate_nodes(&self, nodes: BTreeSet<NodeId>) {
        self.block_links(|sender, receiver| nodes.contains(&sender) != nodes.contains(&receiver));
        self.faults.borrow_mut().isolated_nodes = nodes;
    }

    pub fn block_links(&self, is_blocked: impl Fn(NodeId, NodeId) -> bool) {
        let links = self
            .machines
            .iter()
            .flat_map(|sender| self.machines.iter().map(move |receiver| (sender, receiver)));
        let links: Vec<_> =
            links.filter(|(sender, receiver)| is_blocked(sender.node, receiver.node)).collect();
        let names = links.iter().map(|(sender, receiver)| format!("{}>{}", sender.name, receiver.name));
        tracing::info!("blocked links: {}", Vec::from_iter(names).join(" "));
        *self.network.blocked_links.lock() =
            links.iter().map(|(sender, receiver)| (sender.node, receiver.node)).collect();
    }

    /// Records the losses unless they would exceed the fault model for the first time.
    pub fn try_record_losses(&self, machines: &[Rc<Machine>], is_hidden: bool) -> bool {
        let state = self.faults.borrow();
        let new_count = machines.iter().filter(|machine| !state.lost_nodes.contains(machine.name)).count();
        let is_allowed = state.lost_nodes.len() + new_count <= state.get_max_loss_count(is_hidden)
            || !self.recorder.borrow().is_recording();
        drop(state);
        if is_allowed {
            self.record_losses(machines, is_hidden);
        }
        is_allowed
    }

    pub fn record_losses(&self, machines: &[Rc<Machine>], is_hidden: bool) {
        let state = &mut *self.faults.borrow_mut();
        state.lost_nodes.extend(machines.iter().map(|machine| machine.name));
        state.has_hidden_loss |= is_hidden;
        state.exceeds_fault_model |= state.lost_nodes.len() > state.get_max_loss_count(is_hidden);
        // Founders that are all new cannot tell that a cluster exists.
        let are_founders_new = FOUNDER_NAMES
            .iter()
            .all(|name| state.lost_nodes.contains(name) || state.retired_nodes.contains(name));
        if state.exceeds_fault_model && (state.has_hidden_loss || are_founders_new) {
            self.recorder.borrow_mut().end_period();
        }
    }
}
