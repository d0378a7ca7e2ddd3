//! Declarations that are made while group 0 cannot write the map.

use futures_util::future::join;

use super::*;
use refquorum_cluster::Credential;

impl Simulation {
    async fn try_declaration(&self, coordinator: &str, name: &'static str) -> bool {
        let declaration = run_command(self.get_machine(coordinator), async move |cluster| {
            cluster.membership.declare_node_lost(Credential::for_node(), name, false).await
        });
        declaration.await.is_ok()
    }

    /// Leaves two voters and the rebooted far-1, which wait for west-1 and west-2.
    async fn stop_west_and_reboot_far(&self) {
        self.apply_to_machines(&["west-1", "west-2", "far-1"], Machine::kill_process);
        self.get_machine("far-1").cut_power();
        self.start_nodes(&["far-1"]);
        sleep(REACTION_TIME).await;
    }

    /// Leaves the latest update only on west-1, which is down, and sends a read and a push without it.
    async fn roll_back_east_without_west_1(&self) -> Result<(), Violation> {
        let (east_names, outdated_names) = (["east-1", "east-2"], ["west-2", "far-1"]);
        self.apply_to_machines(&outdated_names, Machine::kill_process);
        self.apply_to_machines(&east_names, Machine::create_image);
        self.push_commit("east-1", REPOSITORY, false).await?;
        self.get_machine("west-1").kill_process();
        self.apply_to_machines(&east_names, |machine| machine.restore_random_image(Scope::WholeMachine));
        self.start_nodes(&[east_names, outdated_names].concat());
        sleep(REACTION_TIME).await;
        self.send_call(self.get_machine("west-2"), build_listing(REPOSITORY)).await;
        let is_awaited = |status: &ClusterStatus| status.awaited_nodes == ["west-1"];
        self.wait_for_status("west-2", "west-1 is awaited", is_awaited).await.map(drop)
    }
}

#[test]
fn declaration_through_a_minority_does_not_outlive_the_return_of_its_node() {
    run_sequence(&[], 2, async |simulation| {
        simulation.push_commit("east-1", REPOSITORY, false).await?;
        simulation.apply_to_machines(&["west-1", "west-2", "far-1"], Machine::kill_process);
        sleep(REACTION_TIME).await;
        simulation.try_declaration("east-1", "west-1").await;
        simulation.start_nodes(&["west-1"]);
        sleep(REACTION_TIME).await;
        simulation.settle_cluster().await?;
        simulation.roll_back_east_without_west_1().await
    });
}

#[test]
fn pending_declaration_is_visible_until_its_node_returns() {
    run_sequence(&[], 2, async |simulation| {
        simulation.push_commit("east-1", REPOSITORY, false).await?;
        simulation.stop_west_and_reboot_far().await;
        assert!(simulation.try_declaration("east-1", "west-1").await);
        let is_declared = |status: &ClusterStatus| find_node(status, "west-1").is_declared_lost;
        simulation.wait_for_status("east-2", "west-1 is declared lost", is_declared).await?;
        simulation.get_machine("far-1").kill_process();
        simulation.start_nodes(&["west-1"]);
        simulation.wait_for_status("east-2", "the declaration ends", |status| !is_declared(status)).await?;
        simulation.settle_cluster().await?;
        simulation.roll_back_east_without_west_1().await
    });
}

/// B270: the rebalancer plans to commit the declaration, and its read of the map waits for the vote of west-1.
#[test]
fn waiting_rebalancer_step_does_not_declare_a_returned_node_lost() {
    run_sequence(&[], 1, async |simulation| {
        simulation.stop_west_and_reboot_far().await;
        assert!(simulation.try_declaration("east-1", "west-1").await);
        simulation.get_machine("far-1").kill_process();
        // One `PLANNING_INTERVAL`, so that a step has started, and its read has not reached `no_majority_timeout`.
        sleep(Duration::from_millis(500)).await;
        simulation.start_nodes(&["west-1"]);
        sleep(REACTION_TIME).await;
        let status = describe_cluster(simulation.get_machine("east-1")).await.unwrap();
        let node = find_node(&status, "west-1");
        assert!(!node.is_declared_lost && is_voting(&status, "west-1"), "status={status:?}");
        Ok(())
    });
}

#[test]
fn acknowledged_declaration_survives_other_changes_of_the_map() {
    run_sequence(&[], 2, async |simulation| {
        simulation.stop_west_and_reboot_far().await;
        assert!(simulation.try_declaration("east-1", "west-1").await);
        // With this voter, far-1 registers before the rebalancer's next step.
        simulation.start_nodes(&["west-2"]);
        let is_dead = |status: &ClusterStatus| find_node(status, "west-1").state == "dead";
        simulation.wait_for_status("east-2", "west-1 is dead", is_dead).await.map(drop)
    });
}

#[test]
fn concurrent_declarations_in_one_group_need_a_confirmation() {
    run_sequence(&[], 2, async |simulation| {
        simulation.stop_west_and_reboot_far().await;
        let [first, second] = [("east-1", "west-1"), ("east-2", "west-2")]
            .map(|(coordinator, name)| simulation.try_declaration(coordinator, name));
        let (is_first_accepted, is_second_accepted) = join(first, second).await;
        assert_ne!(is_first_accepted, is_second_accepted);
        let expected = [if is_first_accepted { "west-2" } else { "west-1" }];
        sleep(REACTION_TIME).await;
        let is_awaited = |status: &ClusterStatus| status.awaited_nodes == expected;
        simulation.wait_for_status("far-1", "the other node is awaited", is_awaited).await.map(drop)
    });
}
