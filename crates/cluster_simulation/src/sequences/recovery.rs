//! Recoveries, and what must survive them.

use super::*;
use refquorum_cluster::Credential;

impl Simulation {
    /// Restores `names` from their only images, and recovers their groups without the nodes that are cut off.
    pub(super) async fn recover_from_images(&self, names: &[&'static str], lost_names: &'static [&str]) {
        self.record_losses(&self.machines, true);
        self.apply_to_machines(names, |machine| machine.restore_random_image(Scope::DataDirectory));
        self.start_nodes(names);
        sleep(REACTION_TIME).await;
        self.run_recovery(names[0], lost_names).await;
    }

    pub(super) async fn run_recovery(&self, coordinator: &str, lost_names: &'static [&str]) {
        let recovery = run_command(self.get_machine(coordinator), async |cluster| {
            let lost_names: Vec<_> = lost_names.iter().map(ToString::to_string).collect();
            cluster
                .membership
                .recover_groups(Credential::for_node(), &lost_names, true, false, Default::default())
                .await
        });
        assert!(recovery.await.unwrap().map_version.is_some());
    }

    /// Returns the value of a push that only east-1 has afterwards. All other nodes run.
    async fn leave_last_push_on_east_1(&self) -> Result<String, Violation> {
        self.push_commit("east-1", REPOSITORY, false).await?;
        self.apply_to_machines(&["west-2", "far-1"], Machine::kill_process);
        let oid = self.push_commit("east-1", REPOSITORY, false).await?;
        self.record_losses(&self.machines, true);
        self.get_machine("east-1").cut_power();
        self.erase_machines(&["east-2", "west-1", "far-1"]);
        self.start_nodes(&FOUNDER_NAMES[1..]);
        Ok(oid)
    }

    async fn rename_repository(&self, name: &str, new_name: &str) -> Result<(), Violation> {
        let request = Request::RenameRepository { new_name: new_name.into() };
        assert!(self.send_request("east-1", name, request).await?.is_success());
        Ok(())
    }

    /// Returns a name of `group` that no repository has.
    async fn find_free_name(&self, prefix: &str, group: u32) -> Result<String, Violation> {
        let name = self.create_repository_in_group(prefix, group).await;
        assert!(self.send_request("east-1", &name, Request::PurgeRepository).await?.is_success());
        Ok(name)
    }

    /// Returns the nodes of group 1, after it has created an image of each. The checker no longer applies.
    async fn create_images_of_group_1(&self) -> Vec<&'static str> {
        let names = self.list_replica_names(&self.create_repository_in_group("marker", 1).await).await;
        sleep(REACTION_TIME).await;
        self.apply_to_machines(&names, Machine::create_image);
        self.record_losses(&self.machines, true);
        names
    }

    async fn assert_branch(&self, repository: &str, expected: Option<&str>) -> Result<(), Violation> {
        for machine in &self.machines {
            let actual = self.read_branch(machine.name, repository).await?;
            assert_eq!(actual.as_deref(), expected, "repository={repository}, node={}", machine.name);
        }
        Ok(())
    }
}

#[test]
fn source_that_reboots_during_the_recovery_keeps_its_data() {
    run_sequence(&[], 2, async |simulation| {
        let oid = simulation.leave_last_push_on_east_1().await?;
        simulation.start_nodes(&["east-1"]);
        sleep(REACTION_TIME).await;
        // The source answers the command, but reboots before it receives the new map.
        let source = simulation.get_machine("east-1");
        *simulation.network.blocked_requests.lock() =
            ["/offer-state", "/fetch-state"].map(|path| (source.node, path)).into();
        simulation.run_recovery("west-2", &[]).await;
        assert!(describe_cluster(source).await.unwrap().lineage.is_empty());
        source.cut_power();
        simulation.network.blocked_requests.lock().clear();
        simulation.settle_cluster().await?;
        simulation.assert_branch(REPOSITORY, Some(&oid)).await
    });
}

#[test]
fn source_whose_own_merge_fails_once_remains_an_input_of_the_recovery() {
    run_sequence(&[], 1, async |simulation| {
        // A catalog entry has rows too, and a copy cannot skip it.
        let id = run_command(simulation.get_machine("east-1"), async |cluster| {
            cluster.repositories.find_repository(&RepositoryName::parse_str(REPOSITORY).unwrap()).await
        });
        *simulation.network.blocked_repository.lock() = Some(id.await.unwrap());
        let oid = simulation.leave_last_push_on_east_1().await?;
        simulation.start_nodes(&["east-1"]);
        sleep(REACTION_TIME).await;
        simulation.network.blocked_requests.lock().push((NodeId::from_name("east-1"), "/export-rows"));
        simulation.run_recovery("west-2", &[]).await;
        let has_skipped_repository = |status: &ClusterStatus| {
            find_node(status, "west-2")
                .report
                .as_ref()
                .is_some_and(|report| report.missing_repository_count > 0)
        };
        simulation.wait_for_status("west-2", "west-2 skips the repository", has_skipped_repository).await?;
        simulation.network.blocked_requests.lock().clear();
        simulation.wait_for_status("west-2", "the cluster is settled", |status| status.is_settled).await?;
        simulation.assert_branch(REPOSITORY, Some(&oid)).await
    });
}

#[test]
fn excluded_node_is_not_ready_before_it_has_the_map_of_the_recovery() {
    run_sequence(&[], 2, async |simulation| {
        let machine = simulation.get_machine("east-1");
        simulation.record_losses(&simulation.machines, true);
        machine.kill_process();
        simulation.erase_machines(&["east-2", "west-1"]);
        simulation.start_nodes(&FOUNDER_NAMES[1..]);
        sleep(REACTION_TIME).await;
        simulation.run_recovery("west-2", &["east-1"]).await;
        sleep(REACTION_TIME).await;
        *simulation.network.blocked_requests.lock() =
            ["/offer-state", "/fetch-state"].map(|path| (machine.node, path)).into();
        machine.start_process(false);
        sleep(REACTION_TIME).await;
        let readiness = run_command(machine, async |cluster| Ok(cluster.context.is_ready()));
        assert!(!readiness.await.unwrap());
        simulation.network.blocked_requests.lock().clear();
        Ok(())
    });
}

#[test]
fn node_that_returns_after_a_recovery_saves_its_excluded_refs() {
    run_sequence(&[], 2, async |simulation| {
        let oid = simulation.leave_last_push_on_east_1().await?;
        sleep(REACTION_TIME).await;
        simulation.run_recovery("west-2", &["east-1"]).await;
        simulation.settle_cluster().await?;
        assert_ne!(simulation.read_branch("east-1", REPOSITORY).await?.as_ref(), Some(&oid));

        let list_paths =
            |path| std::fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
        let directory = simulation.get_machine("east-1").get_data_directory().join("excluded");
        let bundles: Vec<_> = list_paths(directory).flat_map(list_paths).collect();
        assert_eq!(bundles.len(), 1, "bundles={bundles:?}");
        let content = std::fs::read(&bundles[0]).unwrap();
        assert!(String::from_utf8_lossy(&content).contains(&format!("\n{oid} refs/")), "oid={oid}");
        Ok(())
    });
}

#[test]
fn recovery_invalidates_the_cached_names_of_a_running_node() {
    run_sequence(&[], 2, async |simulation| {
        let (near_names, name) = (&FOUNDER_NAMES[..4], "simulation/recreated");
        simulation.apply_to_machines(near_names, Machine::create_image);
        simulation.create_repository("far-1", name).await?;
        simulation.push_commit("far-1", name, false).await?;
        simulation.isolate_node("far-1");
        simulation.recover_from_images(near_names, &["far-1"]).await;
        simulation.settle_cluster().await?;
        assert!(simulation.create_repository("east-1", name).await?.is_success());
        let oid = simulation.push_commit("east-1", name, true).await?;
        simulation.assert_branch(name, Some(&oid)).await
    });
}

#[test]
fn recovery_of_a_name_keeps_the_repositories_of_other_groups_reachable() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let mut repositories = Vec::new();
        for prefix in ["live", "deleted"] {
            let old_name = simulation.create_repository_in_group(prefix, 0).await;
            let oid = simulation.push_commit("east-1", &old_name, true).await?;
            repositories.push((old_name, simulation.find_free_name(&format!("new-{prefix}"), 1).await?, oid));
        }
        let node_names = simulation.create_images_of_group_1().await;
        for (old_name, new_name, _) in &repositories {
            simulation.rename_repository(old_name, new_name).await?;
        }
        let deleted_name = &repositories[1].1;
        simulation.send_request("east-1", deleted_name, Request::DeleteRepository).await?;
        simulation.recover_from_images(&node_names, &[]).await;
        simulation.repair_cluster().await?;

        simulation.apply_to_machines(&simulation.scenario.node_names, Machine::kill_process);
        simulation.repair_cluster().await?;
        simulation.assert_branch(deleted_name, None).await?;
        simulation.send_request("east-1", deleted_name, Request::UndeleteRepository).await?;
        for (_, new_name, oid) in &repositories {
            simulation.assert_branch(new_name, Some(oid)).await?;
        }
        Ok(())
    });
}

#[test]
fn repository_gets_another_name_if_a_recovery_restores_the_previous_owner() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let [old_name, name] = [
            simulation.create_repository_in_group("renamed", 0).await,
            simulation.create_repository_in_group("owner", 1).await,
        ];
        let renamed_oid = simulation.push_commit("east-1", &old_name, true).await?;
        let owner_oid = simulation.push_commit("east-1", &name, true).await?;
        let node_names = simulation.create_images_of_group_1().await;
        simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
        simulation.rename_repository(&old_name, &name).await?;
        simulation.assert_branch(&name, Some(&renamed_oid)).await?;
        simulation.recover_from_images(&node_names, &[]).await;
        simulation.repair_cluster().await?;

        simulation.assert_branch(&name, Some(&owner_oid)).await?;
        let prefix = format!("{name}-recovered-");
        let listing = run_command(&simulation.machines[0], async move |cluster| {
            cluster.repositories.list_repositories(&prefix, None, 10).await
        });
        let names = listing.await.unwrap().names;
        assert_eq!(names.len(), 1, "names={names:?}");
        simulation.assert_branch(names[0].as_str(), Some(&renamed_oid)).await
    });
}

#[test]
fn marks_of_the_peers_reveal_three_images_from_before_a_reboot() {
    run_sequence(&[], 2, async |simulation| {
        let (restored_names, other_names) = FOUNDER_NAMES.split_at(3);
        simulation.push_commit("east-1", REPOSITORY, false).await?;
        simulation.apply_to_machines(restored_names, Machine::create_image);
        for name in restored_names {
            simulation.get_machine(name).cut_power();
            simulation.settle_cluster().await?;
        }
        sleep(REACTION_TIME).await;
        simulation.apply_to_machines(other_names, Machine::kill_process);
        simulation.push_commit("east-1", REPOSITORY, false).await?;
        simulation
            .apply_to_machines(restored_names, |machine| machine.restore_random_image(Scope::WholeMachine));
        simulation.start_nodes(&FOUNDER_NAMES);
        sleep(REACTION_TIME).await;
        let response = simulation.send_call(simulation.get_machine("far-1"), build_listing(REPOSITORY)).await;
        assert!(matches!(response, Response::Refused(_)), "{response:?}");
        simulation.record_losses(&simulation.machines, true);
        Ok(())
    });
}

#[test]
fn recovery_keeps_the_order_of_the_repositories_that_were_deleted_under_one_name() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let name = simulation.find_free_name("stack", 1).await?;
        let mut repositories = Vec::new();
        for index in 0..5 {
            let old_name = simulation.create_repository_in_group(&format!("deleted-{index}"), 0).await;
            repositories.push((simulation.push_commit("east-1", &old_name, true).await?, old_name));
        }
        let node_names = simulation.create_images_of_group_1().await;
        for (_, old_name) in &repositories {
            simulation.rename_repository(old_name, &name).await?;
            simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
        }
        simulation.recover_from_images(&node_names, &[]).await;
        simulation.repair_cluster().await?;
        for (oid, old_name) in repositories.iter().rev() {
            simulation.send_request("east-1", &name, Request::UndeleteRepository).await?;
            simulation.assert_branch(&name, Some(oid)).await?;
            simulation.rename_repository(&name, old_name).await?;
        }
        Ok(())
    });
}

#[test]
fn deleted_repository_stays_reachable_if_a_recovery_loses_a_later_deletion() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let (name, mut repositories) = (simulation.find_free_name("stack", 0).await?, Vec::new());
        for (index, group) in [0, 1, 0].into_iter().enumerate() {
            let old_name = simulation.create_repository_in_group(&format!("deleted-{index}"), group).await;
            repositories.push((simulation.push_commit("east-1", &old_name, true).await?, old_name));
        }
        let node_names = simulation.create_images_of_group_1().await;
        for (_, old_name) in &repositories {
            simulation.rename_repository(old_name, &name).await?;
            simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
        }
        simulation.recover_from_images(&node_names, &[]).await;
        simulation.repair_cluster().await?;
        for (oid, old_name) in [&repositories[2], &repositories[0]] {
            simulation.send_request("east-1", &name, Request::UndeleteRepository).await?;
            simulation.assert_branch(&name, Some(oid)).await?;
            simulation.rename_repository(&name, old_name).await?;
        }
        Ok(())
    });
}

/// B764
#[test]
fn recovery_keeps_the_order_of_deletions_that_lost_deletions_separate() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let (name, mut repositories) = (simulation.find_free_name("stack", 1).await?, Vec::new());
        for index in 0..4 {
            let old_name = simulation.create_repository_in_group(&format!("deleted-{index}"), 0).await;
            repositories.push((simulation.push_commit("east-1", &old_name, true).await?, old_name));
        }
        let node_names = simulation.create_images_of_group_1().await;
        for (index, (_, old_name)) in repositories.iter().enumerate() {
            // The last deletion has a lower version of the entry than those before the recovery.
            if index == 3 {
                simulation.recover_from_images(&node_names, &[]).await;
            } else {
                simulation.create_repository("east-1", &name).await?;
                simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
            }
            simulation.rename_repository(old_name, &name).await?;
            simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
        }
        simulation.repair_cluster().await?;
        for (oid, old_name) in repositories.iter().rev() {
            simulation.send_request("east-1", &name, Request::UndeleteRepository).await?;
            simulation.assert_branch(&name, Some(oid)).await?;
            simulation.rename_repository(&name, old_name).await?;
        }
        Ok(())
    });
}

/// B960
#[test]
fn repeated_recovery_keeps_the_running_seat_copies() {
    run_sequence(&[], 2, async |simulation| {
        let oid = simulation.leave_last_push_on_east_1().await?;
        simulation.start_nodes(&["east-1"]);
        sleep(REACTION_TIME).await;
        simulation.network.blocked_requests.lock().push((NodeId::from_name("east-1"), "/export-seat"));
        let mut lineages = Vec::new();
        // Only the loss of a source needs another generation.
        for erased_names in [&[][..], &[], &["west-2"]] {
            simulation.erase_machines(erased_names);
            simulation.start_nodes(erased_names);
            sleep(REACTION_TIME).await;
            simulation.run_recovery("far-1", &[]).await;
            lineages.push(describe_cluster(simulation.get_machine("far-1")).await.unwrap().lineage.len());
        }
        assert_eq!(lineages, [1, 1, 2]);
        simulation.network.blocked_requests.lock().clear();
        simulation.wait_for_status("far-1", "the cluster is settled", |status| status.is_settled).await?;
        simulation.assert_branch(REPOSITORY, Some(&oid)).await
    });
}

#[test]
fn purge_and_undeletion_wait_for_the_check_of_the_names() {
    for is_purge in [true, false] {
        run_sequence(&SECOND_NODE_SET, 2, async move |simulation| {
            let request = if is_purge { Request::PurgeRepository } else { Request::UndeleteRepository };
            let name = simulation.find_free_name("stack", 1).await?;
            let (mut old_names, mut last_oid) = (Vec::new(), None);
            for index in 0..8 {
                let old_name = simulation.create_repository_in_group(&format!("deleted-{index}"), 0).await;
                last_oid = Some(simulation.push_commit("east-1", &old_name, true).await?);
                old_names.push(old_name);
            }
            let node_names = simulation.create_images_of_group_1().await;
            for old_name in &old_names {
                simulation.rename_repository(old_name, &name).await?;
                simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
            }
            simulation.recover_from_images(&node_names, &[]).await;
            let response = loop {
                let call = Call::new(&name, request.clone());
                match simulation.send_call(simulation.get_machine("east-1"), call).await {
                    Response::Refused(_) => sleep(Duration::from_millis(5)).await,
                    response => break response,
                }
            };
            assert!(response.is_success(), "request={request:?}, response={response:?}");
            simulation.repair_cluster().await?;
            if !is_purge {
                return simulation.assert_branch(&name, last_oid.as_deref()).await;
            }
            let response = simulation.send_request("east-1", &name, Request::UndeleteRepository).await?;
            assert!(!response.is_success(), "an undeletion has succeeded after the purge");
            Ok(())
        });
    }
}

#[test]
fn check_of_the_names_ends_while_a_client_keeps_changing_one() {
    run_sequence(&[], 1, async |simulation| {
        let name = "simulation/changing";
        let recreate_repository = async || {
            let default_branch = REF_NAMES[0].into();
            for request in [Request::CreateRepository { default_branch }, Request::DeleteRepository] {
                simulation.send_call(simulation.get_machine("east-1"), Call::new(name, request)).await;
            }
        };
        for _ in 0..20 {
            recreate_repository().await;
        }
        simulation.leave_last_push_on_east_1().await?;
        simulation.start_nodes(&["east-1"]);
        sleep(REACTION_TIME).await;
        simulation.run_recovery("west-2", &[]).await;
        let run_client = async {
            loop {
                recreate_repository().await;
                sleep(Duration::from_millis(300)).await;
            }
        };
        tokio::select! {
            biased;
            result = simulation.repair_cluster() => result,
            () = run_client => unreachable!("the client does not end"),
        }
    });
}

#[test]
fn settles_after_a_recovery_with_many_deleted_repositories_of_one_name() {
    run_sequence(&[], 1, async |simulation| {
        let name = "simulation/recreated";
        for _ in 0..100 {
            simulation.create_repository("east-1", name).await?;
            simulation.send_request("east-1", name, Request::DeleteRepository).await?;
        }
        simulation.leave_last_push_on_east_1().await?;
        simulation.start_nodes(&["east-1"]);
        sleep(REACTION_TIME).await;
        simulation.run_recovery("west-2", &[]).await;
        simulation
            .wait_for_status("west-2", "the cluster is settled", |status| status.is_settled)
            .await
            .map(drop)
    });
}

#[test]
fn purge_reaches_the_repositories_below_a_lost_deletion_if_the_name_is_in_use() {
    for is_renamed in [false, true] {
        run_sequence(&SECOND_NODE_SET, 2, async move |simulation| {
            let name = simulation.create_repository_in_group("stack", 0).await;
            let oid = simulation.push_commit("east-1", &name, true).await?;
            simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
            let other_name = simulation.create_repository_in_group("other", 1).await;
            let node_names = simulation.create_images_of_group_1().await;
            simulation.rename_repository(&other_name, &name).await?;
            simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
            simulation.create_repository("east-1", &name).await?;
            simulation.recover_from_images(&node_names, &[]).await;
            simulation.repair_cluster().await?;

            // Both operations must pass the link on: a rename to the entry, and a deletion to the root.
            if !is_renamed {
                simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
                simulation.send_request("east-1", &name, Request::UndeleteRepository).await?;
            }
            simulation.rename_repository(&name, "simulation/moved").await?;
            simulation.send_request("east-1", &name, Request::UndeleteRepository).await?;
            simulation.assert_branch(&name, Some(&oid)).await
        });
    }
}

#[test]
fn deleted_repositories_keep_their_name_and_order_if_a_recovery_loses_the_entry_and_a_deletion() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let (name, mut repositories) = (simulation.find_free_name("stack", 1).await?, Vec::new());
        for (index, group) in [0, 1, 0].into_iter().enumerate() {
            let old_name = simulation.create_repository_in_group(&format!("deleted-{index}"), group).await;
            repositories.push((simulation.push_commit("east-1", &old_name, true).await?, old_name));
        }
        let node_names = simulation.create_images_of_group_1().await;
        for (_, old_name) in &repositories {
            simulation.rename_repository(old_name, &name).await?;
            simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
        }
        simulation.recover_from_images(&node_names, &[]).await;
        simulation.repair_cluster().await?;
        for (oid, old_name) in [&repositories[2], &repositories[0]] {
            simulation.send_request("east-1", &name, Request::UndeleteRepository).await?;
            simulation.assert_branch(&name, Some(oid)).await?;
            simulation.rename_repository(&name, old_name).await?;
        }
        Ok(())
    });
}

#[test]
fn repository_gets_a_name_if_the_source_of_a_recovery_lacks_its_entry() {
    run_sequence(&[], 1, async |simulation| {
        let (name, source) = ("simulation/nameless", simulation.get_machine("east-1"));
        simulation.push_commit("east-1", REPOSITORY, false).await?;
        source.kill_process();
        simulation.create_repository("east-2", name).await?;
        sleep(REACTION_TIME).await;
        simulation.apply_to_machines(&["west-2", "far-1"], Machine::kill_process);
        simulation.network.blocked_requests.lock().push((source.node, "/changes"));
        source.start_process(false);
        let oid = simulation.push_commit("east-2", name, true).await?;
        simulation.record_losses(&simulation.machines, true);
        simulation.erase_machines(&FOUNDER_NAMES[1..]);
        simulation.network.blocked_requests.lock().clear();
        simulation.start_nodes(&FOUNDER_NAMES[1..]);
        sleep(REACTION_TIME).await;
        simulation.run_recovery("west-2", &[]).await;
        simulation.repair_cluster().await?;

        let listing = run_command(source, async |cluster| {
            cluster.repositories.list_repositories("refquorum-recovered/", None, 10).await
        });
        let names = listing.await.unwrap().names;
        assert_eq!(names.len(), 1, "names={names:?}");
        simulation.assert_branch(names[0].as_str(), Some(&oid)).await
    });
}

#[test]
fn bundle_has_the_excluded_values_that_a_later_push_has_replaced() {
    run_sequence(&[], 1, async |simulation| {
        let shared_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.apply_to_machines(&["west-2", "far-1"], Machine::kill_process);
        let replaced_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.record_losses(&simulation.machines, true);
        simulation.get_machine("east-1").kill_process();
        simulation.erase_machines(&["east-2", "west-1"]);
        simulation.start_nodes(&FOUNDER_NAMES[1..]);
        sleep(REACTION_TIME).await;
        simulation.run_recovery("west-2", &["east-1"]).await;
        sleep(REACTION_TIME).await;
        simulation.settle_cluster().await?;

        let find_entry = |path: &std::path::Path| path.read_dir().unwrap().next().unwrap().unwrap().path();
        let directory = simulation.get_machine("east-1").get_data_directory().join("excluded");
        let content = std::fs::read(find_entry(&find_entry(&directory))).unwrap();
        let has_ref = |oid| String::from_utf8_lossy(&content).contains(&format!("\n{oid} refs/history/"));
        assert_eq!([shared_oid, replaced_oid].map(has_ref), [false, true]);
        Ok(())
    });
}

#[test]
fn excluded_node_saves_no_purged_repository_while_all_copies_are_partial() {
    run_sequence(&[], 1, async |simulation| {
        let (machine, purged_name) = (simulation.get_machine("east-1"), "simulation/purged");
        simulation.create_repository("east-1", purged_name).await?;
        simulation.push_commit("east-1", purged_name, true).await?;
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        machine.create_image();
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        assert!(simulation.send_request("east-1", purged_name, Request::PurgeRepository).await?.is_success());
        sleep(REACTION_TIME).await;

        // east-1 asks the members in the order of their ids, so the source is the last.
        let mut erased_names = FOUNDER_NAMES[1..].to_vec();
        erased_names.sort_by_key(|name| NodeId::from_name(name));
        let source_name = erased_names.pop().unwrap();
        simulation.record_losses(&simulation.machines, true);
        simulation.erase_machines(&erased_names);
        simulation.start_nodes(&erased_names);
        sleep(REACTION_TIME).await;
        simulation.run_recovery(source_name, &[]).await;
        simulation.settle_cluster().await?;

        let block_paths = |paths: &[&'static str]| {
            let requests =
                paths.iter().flat_map(|path| FOUNDER_NAMES.map(|name| (NodeId::from_name(name), *path)));
            *simulation.network.blocked_requests.lock() = requests.collect();
        };
        simulation.record_losses(&simulation.machines, true);
        simulation.erase_machines(&erased_names);
        machine.restore_random_image(Scope::DataDirectory);
        // The erased nodes begin a copy, but import nothing.
        block_paths(&["/export-packs", "/compare-refs"]);
        simulation.start_nodes(&[&erased_names[..], &["east-1"]].concat());
        sleep(REACTION_TIME).await;
        simulation.run_recovery(source_name, &[]).await;
        sleep(REACTION_TIME).await;
        // The source reboots, and cannot complete its merge.
        block_paths(&["/list-digests", "/compare-refs"]);
        simulation.get_machine(source_name).cut_power();
        simulation.start_nodes(&[source_name]);
        sleep(REACTION_TIME).await;
        block_paths(&["/list-digests"]);
        sleep(REACTION_TIME).await;
        block_paths(&[]);

        let list_paths =
            |path| std::fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
        let bundles: Vec<_> =
            list_paths(machine.get_data_directory().join("excluded")).flat_map(list_paths).collect();
        assert_eq!(bundles.len(), 1, "bundles={bundles:?}");
        assert!(bundles[0].to_string_lossy().contains(&REPOSITORY.replace('/', "+")), "bundles={bundles:?}");
        Ok(())
    });
}

#[test]
fn small_repositories_are_copied_in_batches_although_the_nearest_member_is_empty() {
    run_sequence(&[], 1, async |simulation| {
        let oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.record_losses(&simulation.machines, true);
        simulation.erase_machines(&FOUNDER_NAMES[..4]);
        // Only the import of a single repository needs these.
        *simulation.network.blocked_requests.lock() = FOUNDER_NAMES
            .into_iter()
            .flat_map(|name| ["/history", "/pack"].map(|path| (NodeId::from_name(name), path)))
            .collect();
        simulation.start_nodes(&FOUNDER_NAMES[..4]);
        sleep(REACTION_TIME).await;
        simulation.run_recovery("far-1", &[]).await;
        let has_recovered = |status: &ClusterStatus| status.is_settled && !status.lineage.is_empty();
        let status = simulation.wait_for_status("far-1", "the cluster is settled", has_recovered).await?;
        assert!(status.nodes.iter().all(|node| node.report.as_ref().unwrap().missing_repository_count == 0));
        simulation.network.blocked_requests.lock().clear();
        simulation.assert_branch(REPOSITORY, Some(&oid)).await
    });
}

#[test]
fn last_deleted_repository_stays_on_top_if_a_recovery_loses_an_earlier_purge() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let name = simulation.find_free_name("stack", 0).await?;
        let other_name = simulation.create_repository_in_group("other", 1).await;
        simulation.rename_repository(&other_name, &name).await?;
        simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
        let node_names = simulation.create_images_of_group_1().await;
        assert!(simulation.send_request("east-1", &name, Request::PurgeRepository).await?.is_success());
        simulation.create_repository("east-1", &name).await?;
        let oid = simulation.push_commit("east-1", &name, true).await?;
        simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
        simulation.recover_from_images(&node_names, &[]).await;
        simulation.repair_cluster().await?;
        simulation.send_request("east-1", &name, Request::UndeleteRepository).await?;
        simulation.assert_branch(&name, Some(&oid)).await
    });
}
