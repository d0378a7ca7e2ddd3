//! Sequences of faults that independent random choices would produce too rarely.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use refquorum_simulation::Violation;
use tokio::time::sleep;

use crate::faults::MAX_LOSS_COUNT;
use crate::machine::{Machine, Scope};
use crate::random::{sample_bool, sample_range};
use crate::simulation::Simulation;

/// Lets the nodes detect a fault, and the clients complete some requests.
async fn wait_for_requests() {
    sleep(Duration::from_millis(sample_range(500..3000))).await;
}

/// Each method takes all machines in a random order.
impl Simulation {
    /// Moves the first machine between the halves of a partition, so that two majorities share only that node.
    pub async fn shift_majority(&self, machines: &[Rc<Machine>]) {
        let (machine, others) = (&machines[0], &machines[1..]);
        let half: BTreeSet<_> = others[..others.len() / 2].iter().map(|other| other.node).collect();
        machines.iter().for_each(|machine| machine.start_process(false));
        self.isolate_nodes(half.clone());
        machine.create_image();
        wait_for_requests().await;
        match sample_range(0..6) {
            0..4 if self.try_record_losses(&machines[..1], true) => {
                machine.restore_random_image(Scope::WholeMachine)
            }
            4 => machine.kill_process(),
            _ => machine.cut_power(),
        }
        self.isolate_nodes(&half | &BTreeSet::from([machine.node]));
        machine.start_process(sample_bool(0.3));
        wait_for_requests().await;
    }

    /// Lets the first machine redeem a shutdown ticket in one half of a partition, and restores that ticket in the other.
    pub async fn reuse_ticket(&self, machines: &[Rc<Machine>]) {
        let (machine, others) = (&machines[0], &machines[1..]);
        let half: BTreeSet<_> = others[..others.len() / 2].iter().map(|other| other.node).collect();
        // A new process has no contact with `half`, so its ticket omits those nodes.
        machine.kill_process();
        self.isolate_nodes(half.clone());
        machines.iter().for_each(|machine| machine.start_process(false));
        wait_for_requests().await;
        machine.shut_down_machine().await;
        machine.create_image();
        machine.start_process(false);
        wait_for_requests().await;
        if self.try_record_losses(&machines[..1], true) {
            machine.restore_latest_image();
            self.isolate_nodes(&half | &BTreeSet::from([machine.node]));
            machine.start_process(false);
            wait_for_requests().await;
        }
    }

    /// Recovers the cluster from one backup of the first machine, which is then restored from another.
    pub async fn recover_from_backup(&self, machines: &[Rc<Machine>]) -> Result<(), Violation> {
        machines[0].create_image();
        self.record_losses(machines, true);
        machines[1..].iter().for_each(|machine| _ = machine.erase_files(Scope::WholeMachine));
        machines[0].restore_random_image(Scope::WholeMachine);
        self.settle_cluster().await?;
        wait_for_requests().await;
        if self.try_record_losses(&machines[..1], true) {
            machines[0].restore_random_image(Scope::WholeMachine);
            machines[0].start_process(false);
        }
        Ok(())
    }

    /// Retires a node, after which the cluster must tolerate two lost disks at once.
    pub async fn retire_and_erase(&self, machines: &[Rc<Machine>]) {
        let lost_machines = &machines[machines.len() - MAX_LOSS_COUNT..];
        if self.retire_node(machines).await
            && sample_bool(0.7)
            && self.try_record_losses(lost_machines, false)
        {
            lost_machines.iter().for_each(|machine| _ = machine.erase_files(Scope::WholeMachine));
        }
    }

    /// Reboots all machines but some that stay down, and requires service once those are declared lost.
    pub async fn reboot_without_minority(&self, machines: &[Rc<Machine>]) -> Result<(), Violation> {
        let (lost_machines, others) = machines.split_at(sample_range(1..=MAX_LOSS_COUNT));
        self.end_faults().await?;
        if self.try_record_losses(lost_machines, true) {
            machines.iter().for_each(|machine| machine.cut_power());
            self.require_service(others).await?;
        }
        self.resume_faults();
        Ok(())
    }
}
