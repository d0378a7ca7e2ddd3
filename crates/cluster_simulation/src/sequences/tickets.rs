//! Orderly reboots beside dead nodes, and restored images that contain a shutdown ticket.

use super::*;

/// Exceeds the time after which a ticket omits an absent peer.
const ABSENCE_TIME: Duration = Duration::from_secs(35);

impl Simulation {
    async fn shut_down_machines(&self, names: &[&str]) {
        for name in names {
            self.get_machine(name).shut_down_machine().await;
        }
    }

    async fn reboot_beside_dead_nodes(
        &self,
        dead_names: &[&str],
        absence_time: Duration,
        names: &[&str],
    ) -> Result<(), Violation> {
        self.apply_to_machines(dead_names, Machine::cut_power);
        sleep(absence_time).await;
        for _ in 0..2 {
            let expected = self.push_commit(names[0], REPOSITORY, false).await?;
            self.shut_down_machines(names).await;
            for name in names {
                self.start_nodes(&[name]);
                sleep(Duration::from_secs(3)).await;
            }
            let are_voting = |status: &ClusterStatus| {
                names
                    .iter()
                    .map(|name| find_node(status, name))
                    .all(|node| node.report.as_ref().is_some_and(|report| report.is_ready))
            };
            self.wait_for_status(names[0], "the rebooted nodes are ready", are_voting).await?;
            assert_eq!(self.read_branch(names[0], REPOSITORY).await?, Some(expected));
        }
        Ok(())
    }
}

#[test]
fn site_reboots_beside_a_dead_node() {
    run_sequence(&["east-3", "west-3"], 6, async |simulation| {
        simulation.reboot_beside_dead_nodes(&["west-1"], ABSENCE_TIME, &["east-1", "east-2", "east-3"]).await
    });
}

/// The first machines redeem their tickets before the last ones boot, and then refuse those of the last ones.
#[test]
fn large_site_reboots_beside_a_node_that_has_just_failed() {
    run_sequence(&["east-3", "east-4", "east-5", "east-6"], 30, async |simulation| {
        let names = ["east-1", "east-2", "east-3", "east-4", "east-5", "east-6"];
        simulation.reboot_beside_dead_nodes(&["far-1"], Duration::ZERO, &names).await
    });
}

#[test]
fn all_nodes_reboot_beside_a_node_that_has_just_failed() {
    run_sequence(&[], 2, async |simulation| {
        let names = ["east-1", "east-2", "west-1", "west-2"];
        simulation.reboot_beside_dead_nodes(&["far-1"], Duration::ZERO, &names).await
    });
}

#[test]
fn node_reboots_beside_a_dead_site() {
    run_sequence(&[], 2, async |simulation| {
        simulation.reboot_beside_dead_nodes(&["west-1", "west-2"], ABSENCE_TIME, &["east-1"]).await
    });
}

/// The outdated nodes have no mark of the run that redeemed the ticket, so only the missing grants stop the image.
#[test]
fn restored_ticket_forms_no_majority_with_outdated_nodes() {
    run_sequence(&[], 2, async |simulation| {
        let (machine, outdated_names) = (simulation.get_machine("east-1"), ["west-2", "far-1"]);
        simulation.push_commit("east-1", REPOSITORY, false).await?;
        simulation.apply_to_machines(&outdated_names, Machine::kill_process);
        sleep(ABSENCE_TIME).await;
        machine.shut_down_machine().await;
        machine.create_image();
        machine.start_process(false);
        let expected = simulation.push_commit("east-1", REPOSITORY, false).await?;
        simulation.apply_to_machines(&["east-2", "west-1"], Machine::kill_process);
        machine.restore_latest_image();
        simulation.start_nodes(&outdated_names);
        // The second start has the witness of the first.
        for _ in 0..2 {
            machine.start_process(false);
            sleep(REACTION_TIME).await;
            simulation.send_call(simulation.get_machine("west-2"), build_listing(REPOSITORY)).await;
            assert!(!is_voting(&describe_cluster(machine).await.unwrap(), "east-1"));
            machine.kill_process();
        }
        simulation.settle_cluster().await?;
        assert_eq!(simulation.read_branch("east-1", REPOSITORY).await?, Some(expected));
        Ok(())
    });
}
