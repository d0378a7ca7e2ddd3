//! Power losses beside absent nodes, under a lowered `tolerated_rollback_count`.

use super::*;

impl Simulation {
    /// Leaves the latest update only on west-1, west-2 and far-1, and cuts the power of all machines.
    async fn push_before_power_loss(&self, rollback_count: usize) -> Result<String, Violation> {
        self.push_commit("east-1", REPOSITORY, false).await?;
        assert!(self.lower_rollback_count(rollback_count).await);
        self.apply_to_machines(&["east-1", "east-2"], Machine::kill_process);
        self.get_machine("west-1").create_image();
        let oid = self.push_commit("west-1", REPOSITORY, false).await?;
        self.apply_to_machines(&FOUNDER_NAMES, Machine::cut_power);
        Ok(oid)
    }

    async fn assert_no_voter(&self) {
        sleep(REACTION_TIME).await;
        let status = describe_cluster(self.get_machine("east-1")).await.unwrap();
        assert!(!FOUNDER_NAMES.iter().any(|name| is_voting(&status, name)), "status={status:?}");
    }
}

#[test]
fn three_intact_members_continue_if_no_rollback_is_tolerated() {
    run_sequence(&[], 2, async |simulation| {
        let expected = simulation.push_before_power_loss(0).await?;
        simulation.start_nodes(&FOUNDER_NAMES[..3]);
        assert_eq!(simulation.read_branch("east-1", REPOSITORY).await?, Some(expected));
        simulation.push_commit("east-1", REPOSITORY, false).await.map(drop)
    });
}

#[test]
fn empty_or_possibly_restored_member_needs_a_fourth_member() {
    for rollback_count in [0, 1] {
        run_sequence(&[], 2, async move |simulation| {
            let expected = simulation.push_before_power_loss(rollback_count).await?;
            match rollback_count {
                0 => simulation.erase_machines(&["west-1"]),
                _ => simulation.get_machine("west-1").restore_latest_image(),
            }
            simulation.start_nodes(&FOUNDER_NAMES[..3]);
            simulation.assert_no_voter().await;
            simulation.start_nodes(&["west-2"]);
            assert_eq!(simulation.read_branch("east-1", REPOSITORY).await?, Some(expected));
            Ok(())
        });
    }
}
