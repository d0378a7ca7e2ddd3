//! Truncations of the history while replicas miss selected messages. The check of the history judges the listings.

use std::path::Path;

use futures_util::future::join;
use refquorum_cluster::{Credential, Error, PurgeScope, RefUpdate, Writer};
use refquorum_git::{
    CacheKey, Limits, ObjectCache, ObjectReader, PackData, SNAPSHOT_FILE_PREFIX, index_pack,
};
use refquorum_replication::Message;
use refquorum_types::RefName;

use super::*;
use crate::environment::run_with_shared_data_file;

const BARRIER_TIME: Duration = Duration::from_millis(150);
const PROPAGATION_TIME: Duration = Duration::from_secs(1);

impl Simulation {
    pub(super) fn set_loss_filter(&self, is_lost: impl Fn(&str, &str, &Message) -> bool + Send + 'static) {
        let get_name = |node| FOUNDER_NAMES.into_iter().find(|name| NodeId::from_name(name) == node).unwrap();
        *self.network.loss_filter.lock() = Some(Box::new(move |sender, receiver, message| {
            is_lost(get_name(sender), get_name(receiver), message)
        }));
    }

    pub(super) fn clear_loss_filter(&self) {
        self.network.loss_filter.lock().take();
    }

    /// Unlike `push_commit`, it sends no read of the branch.
    async fn push_without_read(&self, node: &str) -> Result<(), Violation> {
        let build_push = || self.workload.build_push(REPOSITORY, &REF_NAMES[..1], true);
        let response = self.repeat_until_answered(self.get_machine(node), build_push).await?;
        assert!(response.is_success(), "{response:?}");
        Ok(())
    }

    /// Leaves `node` a held ballot for the branch, and every node the cached name.
    async fn prepare_branch(&self, node: &str) -> Result<String, Violation> {
        for name in FOUNDER_NAMES {
            self.read_branch(name, REPOSITORY).await?;
        }
        let oid = self.push_commit(node, REPOSITORY, true).await?;
        sleep(PROPAGATION_TIME).await;
        Ok(oid)
    }

    async fn read_histories(&self, nodes: &[&str]) -> Result<Vec<Response>, Violation> {
        let mut responses = Vec::new();
        for node in nodes {
            let request = Request::ReadHistory { ref_name: REF_NAMES[0].into() };
            responses.push(self.send_request(node, REPOSITORY, request).await?);
        }
        Ok(responses)
    }
}

#[test]
fn update_whose_accept_is_delayed_beyond_a_truncation_keeps_its_entry() {
    run_sequence(&[], 1, async |simulation| {
        simulation.prepare_branch("west-2").await?;
        simulation.set_loss_filter(|sender, _, message| {
            sender == "west-2" && !matches!(message, Message::Barrier(_))
        });
        let truncate_history = async {
            sleep(BARRIER_TIME).await;
            simulation.set_loss_filter(|sender, receiver, _| [sender, receiver].contains(&"west-2"));
            simulation.send_request("east-1", REPOSITORY, Request::CollectGarbage).await?;
            simulation.read_branch("east-1", REPOSITORY).await?;
            // far-1 applies the update, but receives only the Accept that the acceptors refuse.
            let follows_truncation = |message: &Message| matches!(message, Message::Accept { vote, .. } if vote.accept_time.unwrap().truncation_count > 0);
            simulation.set_loss_filter(move |sender, receiver, message| match message {
                Message::Accept { .. } => receiver == "far-1" && follows_truncation(message),
                Message::Unconfirmed(message) => {
                    receiver == "far-1" && follows_truncation(&message.submission.clone().into_message(false))
                }
                Message::Barrier(_) | Message::BarrierReply(_) => [sender, receiver].contains(&"west-2"),
                _ => false,
            });
            Ok(())
        };
        let push = simulation.workload.build_push(REPOSITORY, &REF_NAMES[..1], true);
        let push = simulation.send_call(simulation.get_machine("west-2"), Call { is_spooled: false, ..push });
        join(push, truncate_history).await.1?;
        sleep(PROPAGATION_TIME).await;
        simulation.clear_loss_filter();
        simulation.read_histories(&FOUNDER_NAMES).await.map(drop)
    });
}

#[test]
fn recovered_vote_does_not_restore_a_truncated_change() {
    run_sequence(&[], 1, async |simulation| {
        simulation.prepare_branch("east-1").await?;
        // Only east-1 learns that its update has committed.
        simulation.set_loss_filter(|sender, _, message| {
            sender == "east-1"
                && matches!(message, Message::Commit { .. } | Message::BarrierReply(_) | Message::Promise(_))
        });
        simulation.push_without_read("east-1").await?;
        simulation.send_request("east-1", REPOSITORY, Request::CollectGarbage).await?;
        simulation.get_machine("east-1").kill_process();
        simulation.clear_loss_filter();
        simulation.read_histories(&FOUNDER_NAMES[1..]).await.map(drop)
    });
}

#[test]
fn truncation_count_survives_restarts_of_its_voters() {
    const VOTER_NAMES: [&str; 3] = ["east-1", "east-2", "west-1"];
    run_sequence(&[], 1, async |simulation| {
        simulation.prepare_branch("west-2").await?;
        // Only east-1 learns that the horizon has committed, unless a read of another voter settles it.
        simulation.set_loss_filter(|sender, receiver, message| {
            !VOTER_NAMES.contains(&receiver)
                || (sender == "east-1" && matches!(message, Message::Commit { .. }))
        });
        simulation.send_request("east-1", REPOSITORY, Request::CollectGarbage).await?;
        simulation.apply_to_machines(&VOTER_NAMES, Machine::kill_process);
        simulation.set_loss_filter(|sender, _, message| {
            sender == "east-2" && matches!(message, Message::Prepare { .. })
        });
        simulation.start_nodes(&["east-2"]);
        simulation.push_without_read("west-2").await?;
        simulation.clear_loss_filter();
        simulation.settle_cluster().await?;
        simulation.read_histories(&FOUNDER_NAMES).await.map(drop)
    });
}

#[test]
fn failed_vote_keeps_no_value_beyond_a_truncation_with_a_retention() {
    const PUSH_DURATION: Duration = Duration::from_secs(5);
    run_sequence(&[], 1, async |simulation| {
        // The check of the history knows only truncations with a retention of 0.
        simulation.recorder.borrow_mut().end_period();
        let oid = simulation.prepare_branch("west-2").await?;
        let name = RefName::from_trusted(REF_NAMES[0]);
        let deletion = RefUpdate { name, old_oid: oid.parse().ok(), new_oid: None };
        let slow_push = run_command(simulation.get_machine("west-2"), async move |cluster| {
            let name = RepositoryName::parse_str(REPOSITORY).unwrap();
            let mut repository = cluster.repositories.open_repository(&name, 0).await?;
            repository.confirm_all_refs().await?;
            sleep(PUSH_DURATION).await;
            let result = repository
                .update_refs(&Writer::new(Credential::for_node(), None), &[deletion], true, None)
                .await;
            assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");
            Ok(())
        });
        let replace_value = async {
            sleep(BARRIER_TIME).await;
            // west-2 completes its barriers, but cannot merge the new values.
            simulation.block_object_transfers("west-2");
            simulation.set_loss_filter(|sender, receiver, message| {
                [sender, receiver].contains(&"west-2")
                    && !matches!(message, Message::Barrier(_) | Message::BarrierReply(_))
            });
            simulation.push_without_read("east-1").await?;
            simulation.push_without_read("east-1").await.map(|()| Instant::now())
        };
        let (result, replaced_at) = join(slow_push, replace_value).await;
        result.unwrap();
        let horizon = replaced_at? + PROPAGATION_TIME;
        simulation.clear_loss_filter();
        simulation.network.blocked_requests.lock().clear();

        // The horizon lies between the replacements and the failed vote.
        let collect_garbage = async |node| {
            let retention = horizon.elapsed();
            let collection = run_command(simulation.get_machine(node), async move |cluster| {
                let name = RepositoryName::parse_str(REPOSITORY).unwrap();
                let repository = cluster.repositories.open_repository(&name, 0).await?;
                repository
                    .confirm_local_write(Credential::for_node())
                    .await?
                    .collect_garbage(Some(retention))
                    .await
            });
            collection.await.unwrap();
        };
        for node in FOUNDER_NAMES.into_iter().filter(|node| *node != "west-2").chain(["west-2"]) {
            collect_garbage(node).await;
            assert_eq!(simulation.read_histories(&["west-2"]).await?, [Response::Values(Vec::new())]);
        }
        let fetch = Request::Fetch { ref_name: REF_NAMES[0].into(), oid };
        let response = simulation.send_request("west-2", REPOSITORY, fetch).await?;
        assert!(matches!(response, Response::Rejected(..)), "{response:?}");
        Ok(())
    });
}

#[test]
fn empty_node_serves_no_erased_object_of_a_restored_source() {
    run_sequence(&[], 1, async |simulation| {
        // Two of three seeds pack this many objects.
        for _ in 0..8 {
            simulation.push_commit("east-1", REPOSITORY, false).await?;
        }
        let oid = simulation.push_commit("east-1", REPOSITORY, false).await?;
        sleep(REACTION_TIME).await;
        // Of equally near members, that with the lowest id is the first source.
        let near_machines = ["east-2", "west-1", "west-2"].map(|name| simulation.get_machine(name));
        let restored_machine = near_machines.into_iter().min_by_key(|machine| machine.node).unwrap();
        restored_machine.create_image();
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        let build_erasure = || Call { erases_bytes: true, ..Call::new(REPOSITORY, Request::CollectGarbage) };
        simulation.repeat_until_answered(simulation.get_machine("east-1"), build_erasure).await?;

        simulation.apply_to_machines(&FOUNDER_NAMES, Machine::cut_power);
        simulation.erase_machines(&["east-1"]);
        restored_machine.restore_random_image(Scope::WholeMachine);
        simulation.start_nodes(&FOUNDER_NAMES);
        simulation.wait_for_status("far-1", "east-1 votes", |status| is_voting(status, "east-1")).await?;
        let fetch = Call::new(REPOSITORY, Request::Fetch { ref_name: REF_NAMES[0].into(), oid });
        let response = simulation.send_call(simulation.get_machine("east-1"), fetch).await;
        assert!(!response.is_success(), "{response:?}");
        Ok(())
    });
}

fn contains_bytes(path: &Path, bytes: &[u8]) -> bool {
    match path.read_dir() {
        Ok(mut entries) => entries.any(|entry| contains_bytes(&entry.unwrap().path(), bytes)),
        Err(_) => std::fs::read(path).unwrap().windows(bytes.len()).any(|window| window == bytes),
    }
}

#[test]
fn restored_node_without_a_seat_erases_the_bytes_of_its_groups() {
    run_sequence(&["east-3"], 1, async |simulation| {
        let names = simulation.list_replica_names(REPOSITORY).await;
        let machine = simulation.get_machine(names.iter().find(|name| name.starts_with("east")).unwrap());
        let push = simulation.workload.build_push(REPOSITORY, &REF_NAMES[..1], true);
        // The end of the last entry precedes the checksum of the pack.
        let secret = push.pack.as_ref().unwrap().rchunks(20).nth(1).unwrap().to_vec();
        assert!(simulation.send_call(machine, push).await.is_success());
        sleep(PROPAGATION_TIME).await;
        assert!(contains_bytes(machine.get_data_directory(), &secret));
        let snapshot_name = format!("spool/{SNAPSHOT_FILE_PREFIX}{:032x}-true-0", 1);
        std::fs::write(machine.get_data_directory().join(snapshot_name), &secret).unwrap();
        machine.create_image();

        let has_no_group = |status: &ClusterStatus| {
            let node = find_node(status, machine.name);
            let report = node.report.as_ref().filter(|report| report.map_version == status.map_version);
            node.seat_count == 0 && report.is_some_and(|report| report.retained_group_count == 0)
        };
        simulation.change_node_through("west-1", machine.name, NodeCommand::Drain).await;
        simulation.wait_for_status("west-1", "the node has no group", has_no_group).await?;
        simulation.push_commit("west-1", REPOSITORY, true).await?;
        let build_erasure = || Call { erases_bytes: true, ..Call::new(REPOSITORY, Request::CollectGarbage) };
        simulation.repeat_until_answered(simulation.get_machine("west-1"), build_erasure).await?;
        machine.restore_random_image(Scope::WholeMachine);
        machine.start_process(false);
        simulation.wait_for_status("west-1", "the restored node has no group", has_no_group).await?;
        assert!(!contains_bytes(machine.get_data_directory(), &secret));
        Ok(())
    });
}

#[test]
fn restored_node_erases_the_bytes_of_a_group_that_it_removed_before_the_backup() {
    run_with_shared_data_file(|| check_restoration_after_removal(true));
}

#[test]
fn restored_node_erases_the_bytes_of_a_group_that_it_removed_without_a_record() {
    run_with_shared_data_file(|| check_restoration_after_removal(false));
}

/// Without `has_removal_records`, the backup has the metadata of version 0.4.0.
fn check_restoration_after_removal(has_removal_records: bool) {
    run_sequence(&["east-3"], 6, async move |simulation| {
        let wait_until_idle = async || {
            let is_idle = |status: &ClusterStatus| {
                let mut reports = status.nodes.iter().map(|node| node.report.as_ref());
                status.is_settled
                    && reports.all(|report| report.is_some_and(|own| own.retained_group_count == 0))
            };
            simulation.wait_for_status("west-1", "no node retains a group", is_idle).await
        };
        simulation.change_node_through("west-1", "east-3", NodeCommand::Drain).await;
        wait_until_idle().await?;
        // The groups share a data file, which the removal of some of them does not delete.
        let mut repositories = Vec::new();
        for group in 0..6 {
            let name = simulation.create_repository_in_group(&format!("group-{group}"), group).await;
            let push = simulation.workload.build_push(&name, &REF_NAMES[..1], true);
            repositories.push((name, push.pack.as_ref().unwrap().rchunks(20).nth(1).unwrap().to_vec()));
            assert!(simulation.send_call(simulation.get_machine("east-1"), push).await.is_success());
        }
        simulation.change_node_through("west-1", "east-3", NodeCommand::Activate).await;
        sleep(REACTION_TIME).await;
        wait_until_idle().await?;
        let mut remains = Vec::new();
        for (name, secret) in repositories {
            let replica_names = simulation.list_replica_names(&name).await;
            let mut machines =
                simulation.machines.iter().filter(|machine| !replica_names.contains(&machine.name));
            let machine = machines.find(|machine| contains_bytes(machine.get_data_directory(), &secret));
            remains.extend(machine.map(|machine| (machine, name, secret)));
        }
        let (machine, name, secret) = remains.pop().expect("a node has the bytes of a former seat");
        if !has_removal_records {
            let deletion = machine.call_node(async |cluster| {
                let storage = &cluster.context.storage;
                for (key, _) in storage.scan_metadata(b"removed_groups").unwrap() {
                    storage.wait_until_indexed(storage.put_metadata(&key, None)).await;
                }
            });
            deletion.unwrap().await.unwrap();
        }
        machine.create_image();

        simulation.push_commit("west-1", &name, true).await?;
        let build_erasure = || Call { erases_bytes: true, ..Call::new(&name, Request::CollectGarbage) };
        simulation.repeat_until_answered(simulation.get_machine("west-1"), build_erasure).await?;
        machine.restore_random_image(Scope::WholeMachine);
        machine.start_process(false);
        wait_until_idle().await?;
        assert!(!contains_bytes(machine.get_data_directory(), &secret));
        Ok(())
    });
}

#[test]
fn upgraded_node_erases_the_objects_that_it_copied_after_a_purge() {
    for is_collected in [false, true] {
        run_sequence(&[], 1, async move |simulation| {
            let machine = simulation.get_machine("east-1");
            let push = simulation.workload.build_push(REPOSITORY, &REF_NAMES[..1], true);
            let pack = push.pack.unwrap();
            let secret = pack.rchunks(20).nth(1).unwrap().to_vec();
            let name = simulation.create_repository_in_group("purged", 0).await;
            // Writes the state that a recovery of version 0.5.0 has left.
            let setup = run_command(machine, async move |cluster| {
                let (name, storage) = (RepositoryName::parse_str(&name).unwrap(), &cluster.context.storage);
                let id = cluster.repositories.open_repository(&name, 0).await?.get_id().clone();
                cluster
                    .repositories
                    .purge_repositories(Credential::for_node(), &name, PurgeScope::All)
                    .await?;
                let (store, cache) = (storage.open_objects(&id), ObjectCache::new(1 << 20));
                let reader = ObjectReader::new(&*store, &cache, CacheKey(0));
                store.insert_pack(index_pack(PackData::Memory(pack), &reader, &Limits::default())?).unwrap();
                if is_collected {
                    let storage = storage.clone();
                    let collect_garbage = move || storage.collect_garbage(&id, || Ok(Vec::new()));
                    cluster.context.run_blocking(collect_garbage).await?;
                }
                storage.wait_until_indexed(storage.put_metadata(b"earlier_purges_are_repeated", None)).await;
                Ok(())
            });
            setup.await.unwrap();
            machine.kill_process();
            assert!(contains_bytes(machine.get_data_directory(), &secret));
            simulation.settle_cluster().await?;
            // The first attempt can precede the node's vote, and the next one follows after a minute.
            sleep(Duration::from_mins(2)).await;
            assert!(!contains_bytes(machine.get_data_directory(), &secret), "is_collected={is_collected}");
            Ok(())
        });
    }
}
