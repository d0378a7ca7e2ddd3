//! Upgrades of a cluster that was created with an earlier version.

use std::cell::Cell;

use refquorum_cluster::Error;
use refquorum_replication::Message;
use refquorum_types::ClusterVersion;

use super::retention::DELETED_REPOSITORY;
use super::*;
use crate::clocks::set_clock_offset;
use crate::executor::{CONTROL_PROCESS, spawn_task};
use crate::random::sample_range;

const SCHEDULE_COUNT: u64 = 24;

thread_local! {
    pub static FOUNDING_VERSION: Cell<ClusterVersion> = const { Cell::new(ClusterVersion::NEWEST) };
}

async fn upgrade_cluster(machine: &Machine) -> refquorum_cluster::Result<ClusterVersion> {
    run_command(machine, async |cluster| cluster.membership.upgrade_cluster(Credential::for_node()).await)
        .await
}

/// Returns whether the running node has the newest version prepared and active. It checks that the disk format covers both.
async fn read_versions(machine: &Machine) -> Option<(bool, bool)> {
    let read = run_command(machine, async |cluster| {
        let context = &cluster.context;
        let versions = (
            context.has_prepared_version(ClusterVersion::NEWEST),
            context.has_version(ClusterVersion::NEWEST),
        );
        let format = std::fs::read(context.config.data_directory.join("FORMAT"))?["refquorum".len()];
        assert!(
            u16::from(format) == ClusterVersion::NEWEST.0 || versions == (false, false),
            "format={format}, versions={versions:?}"
        );
        Ok(versions)
    });
    read.await.ok()
}

impl Simulation {
    /// Starts an upgrade, and returns once east-1 has the newest version prepared.
    async fn prepare_upgrade(&self) {
        let machine = self.get_machine("east-1").clone();
        spawn_task(CONTROL_PROCESS, async move { _ = upgrade_cluster(&machine).await });
        while read_versions(self.get_machine("east-1")).await == Some((false, false)) {
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(read_versions(self.get_machine("east-1")).await, Some((true, false)));
    }

    async fn wait_for_activation(&self) -> Result<(), Violation> {
        for name in FOUNDER_NAMES {
            self.wait_for_status(name, "the newest version is active", |status| {
                status.cluster_version == ClusterVersion::NEWEST
            })
            .await?;
        }
        Ok(())
    }
}

#[test]
fn upgrades_during_random_faults() {
    check_upgrades_during_random_faults(ClusterVersion::V6);
}

#[test]
fn upgrades_from_version_7_during_random_faults() {
    check_upgrades_during_random_faults(ClusterVersion::V7);
}

fn check_upgrades_during_random_faults(founding_version: ClusterVersion) {
    FOUNDING_VERSION.set(founding_version);
    for seed in 0..SCHEDULE_COUNT {
        let run_steps = async |simulation: &Rc<Simulation>| {
            let operator = simulation.clone();
            spawn_task(CONTROL_PROCESS, async move {
                let Scenario { fault_count, max_fault_interval, .. } = operator.scenario;
                sleep(sample_range(Duration::ZERO..max_fault_interval * fault_count as u32)).await;
                loop {
                    upgrade_cluster(&operator.choose_machine()).await.ok();
                    read_versions(&operator.choose_machine()).await;
                    sleep(Duration::from_millis(100)).await;
                }
            });
            simulation.run_steps().await?;
            simulation.wait_for_activation().await
        };
        let is_traced = std::env::var_os("RUST_LOG").is_some();
        let result = run_simulation(seed, is_traced, Scenario::generate_scenario, run_steps);
        assert_eq!(result.err().map(|violation| violation.0), None, "seed={seed}");
    }
}

#[test]
fn completes_a_prepared_upgrade_after_a_power_loss() {
    FOUNDING_VERSION.set(ClusterVersion::V6);
    run_sequence(&[], 2, async |simulation| {
        simulation.push_commit("east-1", REPOSITORY, false).await?;
        simulation.prepare_upgrade().await;
        simulation.apply_to_machines(&FOUNDER_NAMES, Machine::cut_power);
        simulation.start_nodes(&FOUNDER_NAMES);
        simulation.wait_for_activation().await
    });
}

#[test]
fn prepared_node_deletes_nothing_by_the_time_of_day() {
    check_retention_after_clock_jump(true);
}

#[test]
fn node_of_version_6_deletes_nothing_by_the_time_of_day() {
    check_retention_after_clock_jump(false);
}

fn check_retention_after_clock_jump(is_prepared: bool) {
    FOUNDING_VERSION.set(ClusterVersion::V6);
    run_sequence(&[], 1, async move |simulation| {
        let oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.create_repository("east-1", DELETED_REPOSITORY).await?;
        simulation.send_request("east-1", DELETED_REPOSITORY, Request::DeleteRepository).await?;
        if is_prepared {
            simulation.prepare_upgrade().await;
        }
        // The activation waits for the confirmation of the stopped node.
        let running_names = &FOUNDER_NAMES[..4];
        simulation.apply_to_machines(&FOUNDER_NAMES, Machine::kill_process);
        simulation.start_nodes(running_names);
        sleep(REACTION_TIME).await;
        running_names.iter().for_each(|name| set_clock_offset(name, 2 * LONG_RETENTION));
        sleep(2 * REACTION_TIME).await;
        for name in running_names {
            assert_eq!(read_versions(simulation.get_machine(name)).await, Some((is_prepared, false)));
            assert_eq!(simulation.collect_with_retention(name, None).await.unwrap(), 0, "name={name}");
        }
        for retention in [Duration::from_hours(1), LONG_RETENTION] {
            let result = simulation.collect_with_retention("east-1", Some(retention)).await;
            assert!(matches!(result, Err(Error::UpgradeRequired { .. })), "result={result:?}");
        }
        for (repository, request) in [
            (REPOSITORY, Request::Fetch { ref_name: REF_NAMES[0].into(), oid }),
            (DELETED_REPOSITORY, Request::UndeleteRepository),
        ] {
            let response = simulation.send_request("east-1", repository, request).await?;
            assert!(response.is_success(), "repository={repository}, response={response:?}");
        }
        Ok(())
    });
}

#[test]
fn dead_node_neither_votes_nor_coordinates_before_it_has_the_new_version() {
    FOUNDING_VERSION.set(ClusterVersion::V6);
    run_sequence(&[], 1, async |simulation| {
        let dead_machine = simulation.get_machine("west-2");
        dead_machine.kill_process();
        simulation.change_node_through("east-1", "west-2", NodeCommand::Replace).await;
        upgrade_cluster(simulation.get_machine("east-1")).await.unwrap();
        *simulation.network.blocked_requests.lock() =
            ["/offer-state", "/fetch-state"].map(|path| (dead_machine.node, path)).into();
        simulation.start_nodes(&["west-2"]);
        simulation.apply_to_machines(&["west-1", "far-1"], Machine::kill_process);
        sleep(REACTION_TIME).await;
        for name in ["west-2", "east-1"] {
            let response =
                simulation.send_call(simulation.get_machine(name), build_listing(REPOSITORY)).await;
            assert!(!response.is_success(), "name={name}, response={response:?}");
        }
        assert_eq!(read_versions(dead_machine).await, Some((false, false)));
        assert!(!run_command(dead_machine, async |cluster| Ok(cluster.context.is_ready())).await.unwrap());
        simulation.network.blocked_requests.lock().clear();
        simulation.push_commit("west-2", REPOSITORY, false).await?;
        assert_eq!(read_versions(dead_machine).await, Some((true, true)));
        Ok(())
    });
}

#[test]
fn keeps_the_version_through_a_recovery_from_older_images() {
    FOUNDING_VERSION.set(ClusterVersion::V6);
    run_sequence(&[], 1, async |simulation| {
        let (restored_names, lost_names) = FOUNDER_NAMES.split_at(3);
        simulation.apply_to_machines(restored_names, Machine::create_image);
        upgrade_cluster(simulation.get_machine("east-1")).await.unwrap();
        simulation.record_losses(&simulation.machines, true);
        simulation.apply_to_machines(lost_names, Machine::kill_process);
        simulation.recover_from_images(restored_names, lost_names).await;
        assert_eq!(read_versions(simulation.get_machine("east-1")).await, Some((false, false)));
        simulation.start_nodes(lost_names);
        let has_rejoined = |status: &ClusterStatus| {
            assert_eq!(status.cluster_version, ClusterVersion::NEWEST);
            !status.lineage.is_empty()
        };
        simulation.wait_for_status(lost_names[0], "the node has adopted the recovery", has_rejoined).await?;
        simulation.wait_for_activation().await
    });
}

#[test]
fn raises_the_format_for_a_map_that_an_earlier_release_has_stored() {
    FOUNDING_VERSION.set(ClusterVersion::V6);
    run_sequence(&[], 1, async |simulation| {
        let machine = simulation.get_machine("east-1");
        let path = machine.get_data_directory().join("FORMAT");
        let old_marker = std::fs::read(&path).unwrap();
        upgrade_cluster(machine).await.unwrap();
        machine.kill_process();
        std::fs::write(path, old_marker).unwrap();
        simulation.settle_cluster().await?;
        assert_eq!(read_versions(machine).await, Some((true, true)));
        Ok(())
    });
}

#[test]
fn node_of_version_6_sends_no_accept_before_it_has_measured_the_clocks() {
    FOUNDING_VERSION.set(ClusterVersion::V6);
    run_sequence(&[], 1, async |simulation| {
        let (machine, name) = (simulation.get_machine("east-1"), "simulation/clocks");
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        machine.kill_process();
        simulation.network.blocked_requests.lock().push((machine.node, "/read-clock"));
        let node = machine.node;
        *simulation.network.loss_filter.lock() = Some(Box::new(move |sender, _, message| {
            assert!(
                sender != node || !matches!(message, Message::Accept { .. }),
                "east-1 has sent an Accept"
            );
            false
        }));
        machine.start_process(false);
        sleep(REACTION_TIME).await;
        // The far node may delegate its push.
        simulation.push_commit("far-1", REPOSITORY, true).await?;
        let creation = Request::CreateRepository { default_branch: REF_NAMES[0].into() };
        let response = simulation.send_call(machine, Call::new(name, creation)).await;
        assert!(matches!(response, Response::Refused(_)), "response={response:?}");

        *simulation.network.loss_filter.lock() = None;
        simulation.network.blocked_requests.lock().clear();
        simulation.push_commit("east-1", REPOSITORY, true).await.map(drop)
    });
}
