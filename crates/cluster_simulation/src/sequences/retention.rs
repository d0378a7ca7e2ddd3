//! Ages across restarts, reboots and seat copies.

use refquorum_cluster::{Credential, Error};

use super::*;
use crate::clocks::set_clock_offset;
use crate::executor::{CONTROL_PROCESS, spawn_task};
use crate::random::choose_item;

const RETENTION: Duration = Duration::from_secs(120);
pub(super) const DELETED_REPOSITORY: &str = "simulation/deleted";

impl Simulation {
    pub(super) async fn collect_with_retention(
        &self,
        node: &str,
        retention: Option<Duration>,
    ) -> refquorum_cluster::Result<u64> {
        let collection = run_command(self.get_machine(node), async move |cluster| {
            let name = RepositoryName::parse_str(REPOSITORY).unwrap();
            let repository = cluster.repositories.open_repository(&name, 0).await?;
            repository.confirm_local_write(Credential::for_node()).await?.collect_garbage(retention).await
        });
        collection.await
    }

    /// Collects on all replicas first.
    async fn is_retained(&self, oid: &str) -> Result<bool, Violation> {
        for node in FOUNDER_NAMES {
            self.collect_with_retention(node, None).await.unwrap();
        }
        let fetch = Request::Fetch { ref_name: REF_NAMES[0].into(), oid: oid.into() };
        Ok(!matches!(self.send_request("west-2", REPOSITORY, fetch).await?, Response::Rejected(..)))
    }
}

#[test]
fn data_expires_on_time_although_every_disk_is_replaced() {
    run_sequence_with_retention(&[], 1, RETENTION, async |simulation| {
        // The check of the history knows no expiry of a deleted repository.
        simulation.recorder.borrow_mut().end_period();
        let oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.create_repository("east-1", DELETED_REPOSITORY).await?;
        let started_at = Instant::now();
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.send_request("east-1", DELETED_REPOSITORY, Request::DeleteRepository).await?;
        sleep(RETENTION / 3).await;
        for name in FOUNDER_NAMES {
            simulation.erase_machines(&[name]);
            simulation.settle_cluster().await?;
        }
        assert!(simulation.is_retained(&oid).await?, "elapsed={:?}", started_at.elapsed());
        tokio::time::sleep_until(started_at + RETENTION + REACTION_TIME).await;
        assert!(!simulation.is_retained(&oid).await?);
        let response =
            simulation.send_request("east-1", DELETED_REPOSITORY, Request::UndeleteRepository).await?;
        assert!(!response.is_success(), "response={response:?}");
        Ok(())
    });
}

#[test]
fn ages_accumulate_across_reboots_and_exclude_the_downtime() {
    run_sequence(&[], 1, async |simulation| {
        // The check of the history knows only truncations with a retention of 0.
        simulation.recorder.borrow_mut().end_period();
        let oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        for _ in 0..2 {
            sleep(Duration::from_secs(30)).await;
            simulation.apply_to_machines(&FOUNDER_NAMES, Machine::cut_power);
            sleep(Duration::from_hours(1)).await;
            simulation.settle_cluster().await?;
        }
        let result = simulation.collect_with_retention("east-1", Some(Duration::from_hours(1))).await;
        assert!(matches!(result, Err(Error::NoQuorum(_))), "result={result:?}");
        assert!(simulation.is_retained(&oid).await?);

        let started_at = Instant::now();
        simulation.collect_with_retention("east-1", Some(Duration::from_secs(40))).await.unwrap();
        assert!(started_at.elapsed() < REACTION_TIME, "the truncation has waited for a proof");
        assert!(!simulation.is_retained(&oid).await?);
        Ok(())
    });
}

#[test]
fn value_expires_after_a_collection_during_a_clock_jump() {
    run_sequence_with_retention(&[], 1, RETENTION, async |simulation| {
        // The check of the history knows only truncations with a retention of 0.
        simulation.recorder.borrow_mut().end_period();
        let oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        for (offset, duration, expected) in [
            (Duration::from_hours(400 * 24), REACTION_TIME, true),
            (Duration::ZERO, RETENTION + 3 * REACTION_TIME, false),
        ] {
            FOUNDER_NAMES.into_iter().for_each(|name| set_clock_offset(name, offset));
            sleep(duration).await;
            let fetch = Request::Fetch { ref_name: REF_NAMES[0].into(), oid: oid.clone() };
            let response = simulation.send_request("west-2", REPOSITORY, fetch).await?;
            assert_eq!(response.is_success(), expected, "offset={offset:?}, response={response:?}");
        }
        Ok(())
    });
}

/// No entry reaches the retention of these truncations, but each makes the replicas delete orphaned entries of any age.
#[test]
fn truncations_during_random_faults_delete_no_retained_entry() {
    for seed in 0..SEED_COUNT {
        let create_scenario = || Scenario { retention: LONG_RETENTION, ..Scenario::generate_scenario() };
        let run_steps = async |simulation: &Rc<Simulation>| {
            let operator = simulation.clone();
            spawn_task(CONTROL_PROCESS, async move {
                loop {
                    let node = choose_item(&operator.scenario.node_names);
                    operator.collect_with_retention(node, Some(LONG_RETENTION)).await.ok();
                    sleep(Duration::from_millis(500)).await;
                }
            });
            simulation.run_steps().await
        };
        let result = run_simulation(seed, std::env::var_os("RUST_LOG").is_some(), create_scenario, run_steps);
        assert_eq!(result.err().map(|violation| violation.0), None, "seed={seed}");
    }
}
