//! Ages across restarts, reboots and seat copies.

use refquorum_cluster::{Credential, Error};
use refquorum_replication::Message;

use super::*;
use crate::clocks::{advance_monotonic_clock, set_clock_offset};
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
fn rebuilt_nodes_do_not_inherit_the_age_of_one_fast_clock() {
    run_sequence(&[], 1, async |simulation| {
        let oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.apply_to_machines(&["west-2", "far-1"], Machine::kill_process);
        let replaced_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        let restoration = simulation.workload.build_transaction(REPOSITORY, &REF_NAMES[..1], Some(oid));
        assert!(
            simulation
                .send_request("east-1", REPOSITORY, Request::UpdateRefs(restoration))
                .await?
                .is_success()
        );
        sleep(REACTION_TIME).await;
        simulation.settle_cluster().await?;
        advance_monotonic_clock("east-1", 2 * LONG_RETENTION);
        simulation.erase_machines(&["east-2", "west-1"]);
        simulation.settle_cluster().await?;
        assert!(simulation.is_retained(&replaced_oid).await?);

        // The offsets do reach the ages.
        simulation.recorder.borrow_mut().end_period();
        ["east-2", "west-1"].into_iter().for_each(|name| advance_monotonic_clock(name, 2 * LONG_RETENTION));
        assert!(!simulation.is_retained(&replaced_oid).await?);
        Ok(())
    });
}

#[test]
fn deletion_does_not_age_while_a_recovery_refuses_undeletions() {
    const EXPIRING_REPOSITORY: &str = "simulation/expiring";
    run_sequence_with_retention(&[], 1, RETENTION, async |simulation| {
        for name in [DELETED_REPOSITORY, EXPIRING_REPOSITORY] {
            simulation.create_repository("east-1", name).await?;
            simulation.send_request("east-1", name, Request::DeleteRepository).await?;
        }
        sleep(REACTION_TIME).await;
        simulation.record_losses(&simulation.machines, true);
        simulation.erase_machines(&FOUNDER_NAMES[2..]);
        simulation.start_nodes(&FOUNDER_NAMES[2..]);
        sleep(REACTION_TIME).await;
        *simulation.network.blocked_requests.lock() =
            FOUNDER_NAMES.map(|name| (NodeId::from_name(name), "/checked-groups")).into();
        simulation.run_recovery("east-1", &[]).await;
        sleep(2 * RETENTION).await;
        let undeletion = Call::new(DELETED_REPOSITORY, Request::UndeleteRepository);
        let response = simulation.send_call(simulation.get_machine("east-1"), undeletion).await;
        assert!(matches!(response, Response::Refused(_)), "response={response:?}");
        simulation.network.blocked_requests.lock().clear();
        for (name, expected) in [(DELETED_REPOSITORY, true), (EXPIRING_REPOSITORY, false)] {
            sleep(RETENTION / 2 + REACTION_TIME).await;
            let response = simulation.send_request("east-1", name, Request::UndeleteRepository).await?;
            assert_eq!(response.is_success(), expected, "name={name}, response={response:?}");
        }
        Ok(())
    });
}

#[test]
fn truncation_of_more_refs_than_the_register_holds_applies_to_every_majority() {
    const LAGGING_NAMES: [&str; 2] = ["west-2", "far-1"];
    for is_rebuilt in [false, true] {
        run_sequence(&[], 1, async move |simulation| {
            let tag_names = Vec::from_iter((0..160).map(|index| format!("refs/tags/{index:0200}")));
            let names =
                Vec::from_iter([REF_NAMES[0]].into_iter().chain(tag_names.iter().map(String::as_str)));
            let mut oids = Vec::new();
            for _ in 0..2 {
                let build_push = || simulation.workload.build_push(REPOSITORY, &names, true);
                let response =
                    simulation.repeat_until_answered(simulation.get_machine("east-1"), build_push).await?;
                assert!(response.is_success(), "response={response:?}");
                oids.extend(simulation.read_branch("east-1", REPOSITORY).await?);
            }
            sleep(REACTION_TIME).await;
            // The check of the history knows only truncations with a retention of 0.
            simulation.recorder.borrow_mut().end_period();
            simulation.apply_to_machines(&LAGGING_NAMES, Machine::kill_process);
            simulation.collect_with_retention("east-1", Some(REACTION_TIME / 2)).await.unwrap();
            match is_rebuilt {
                true => simulation.erase_machines(&["east-2"]),
                false => simulation.get_machine("east-2").kill_process(),
            }
            simulation.start_nodes(&LAGGING_NAMES);
            if is_rebuilt {
                simulation.repair_cluster().await?;
                simulation.get_machine("east-1").kill_process();
            }
            // Only one replica that has the archived horizon still runs.
            simulation.get_machine("west-1").kill_process();
            let running_names =
                [LAGGING_NAMES[0], LAGGING_NAMES[1], if is_rebuilt { "east-2" } else { "east-1" }];
            for node in running_names {
                let request = Request::ReadHistory { ref_name: REF_NAMES[0].into() };
                let response = simulation.send_request(node, REPOSITORY, request).await?;
                assert_eq!(response, Response::Values(Vec::new()), "node={node}, is_rebuilt={is_rebuilt}");
                simulation.collect_with_retention(node, None).await.unwrap();
            }
            let fetch = Request::Fetch { ref_name: REF_NAMES[0].into(), oid: oids[0].clone() };
            let response = simulation.send_request("west-2", REPOSITORY, fetch).await?;
            assert!(matches!(response, Response::Rejected(..)), "response={response:?}");
            Ok(())
        });
    }
}

#[test]
fn truncation_covers_an_old_change_of_which_a_crash_has_left_only_votes() {
    run_sequence(&[], 1, async |simulation| {
        // The check of the history knows only truncations with a retention of 0.
        simulation.recorder.borrow_mut().end_period();
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.set_loss_filter(|_, _, message| matches!(message, Message::Commit { .. }));
        let push =
            Call { is_spooled: false, ..simulation.workload.build_push(REPOSITORY, &REF_NAMES[..1], true) };
        assert!(simulation.send_call(simulation.get_machine("east-1"), push).await.is_success());
        simulation.apply_to_machines(&FOUNDER_NAMES, Machine::kill_process);
        simulation.clear_loss_filter();
        sleep(3 * REACTION_TIME).await;
        simulation.start_nodes(&FOUNDER_NAMES[1..]);
        simulation.read_branch("west-1", REPOSITORY).await?;
        simulation.collect_with_retention("west-1", Some(REACTION_TIME)).await.unwrap();
        let request = Request::ReadHistory { ref_name: REF_NAMES[0].into() };
        assert_eq!(
            simulation.send_request("west-1", REPOSITORY, request).await?,
            Response::Values(Vec::new())
        );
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
