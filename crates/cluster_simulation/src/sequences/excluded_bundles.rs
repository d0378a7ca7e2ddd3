//! Erasures and purges that a node has missed, whose data a recovery has excluded.

use refquorum_replication::Message;

use super::*;

impl Simulation {
    async fn erase_garbage(&self) -> Result<(), Violation> {
        let build_erasure = || Call { erases_bytes: true, ..Call::new(REPOSITORY, Request::CollectGarbage) };
        self.repeat_until_answered(self.get_machine("west-2"), build_erasure).await.map(drop)
    }

    async fn try_erasure(&self) -> bool {
        let erasure = Call { erases_bytes: true, ..Call::new(REPOSITORY, Request::CollectGarbage) };
        self.send_call(self.get_machine("west-2"), erasure).await.is_success()
    }

    /// Stops east-1, erases the disks of `erased_names`, and recovers the group from the other nodes.
    async fn exclude_east_1(&self, erased_names: &[&str]) {
        sleep(REACTION_TIME).await;
        self.record_losses(&self.machines, true);
        self.get_machine("east-1").kill_process();
        self.erase_machines(erased_names);
        self.clear_loss_filter();
        self.start_nodes(&FOUNDER_NAMES[1..]);
        sleep(REACTION_TIME).await;
        self.run_recovery("far-1", &["east-1"]).await;
        sleep(REACTION_TIME).await;
    }

    /// Returns the error of a purge of `name` through west-2.
    async fn get_purge_error(&self, name: &'static str) -> String {
        let purge = run_command(self.get_machine("west-2"), async move |cluster| {
            let (name, scope) =
                (RepositoryName::parse_str(name).unwrap(), refquorum_cluster::PurgeScope::All);
            Ok(cluster
                .repositories
                .purge_repositories(Credential::for_node(), &name, scope)
                .await
                .unwrap_err()
                .to_string())
        });
        purge.await.unwrap()
    }

    fn has_bundled_ref(&self, oid: &str) -> bool {
        let list_paths =
            |path| std::fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
        let mut paths =
            list_paths(self.get_machine("east-1").get_data_directory().join("excluded")).flat_map(list_paths);
        paths.any(|path| {
            String::from_utf8_lossy(&std::fs::read(path).unwrap()).contains(&format!("\n{oid} refs/"))
        })
    }
}

#[test]
fn bundle_omits_a_value_that_was_erased_at_cluster_version_6() {
    super::upgrade::FOUNDING_VERSION.set(refquorum_types::ClusterVersion::V6);
    bundle_omits_a_value_that_was_erased_before_the_recovery();
}

#[test]
fn bundle_omits_a_value_that_was_erased_before_the_recovery() {
    run_sequence(&[], 1, async |simulation| {
        let erased_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.get_machine("east-1").create_image();
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.erase_garbage().await?;
        simulation.exclude_east_1(&["east-2", "west-1"]).await;
        simulation.get_machine("east-1").restore_random_image(Scope::DataDirectory);
        simulation.settle_cluster().await?;
        assert!(!simulation.has_bundled_ref(&erased_oid));
        Ok(())
    });
}

#[test]
fn bundle_omits_a_value_that_precedes_512_erased_ones() {
    run_sequence(&[], 1, async |simulation| {
        let erased_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.get_machine("east-1").create_image();
        for _ in 0..520 {
            simulation.push_commit("east-1", REPOSITORY, true).await?;
        }
        simulation.erase_garbage().await?;
        simulation.exclude_east_1(&["east-2", "west-1"]).await;
        simulation.get_machine("east-1").restore_random_image(Scope::DataDirectory);
        simulation.settle_cluster().await?;
        assert!(!simulation.has_bundled_ref(&erased_oid), "the bundle has the erased value");
        Ok(())
    });
}

/// Shows the open bug B963.
#[test]
#[should_panic(expected = "the bundle has the erased value")]
fn bundle_omits_a_value_that_precedes_512_erased_ones_at_cluster_version_7() {
    super::upgrade::FOUNDING_VERSION.set(refquorum_types::ClusterVersion::V7);
    bundle_omits_a_value_that_precedes_512_erased_ones();
}

#[test]
fn bundle_omits_a_value_whose_entry_was_purged_before_the_erasure() {
    run_sequence(&[], 1, async |simulation| {
        let erased_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.get_machine("east-1").create_image();
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        for name in FOUNDER_NAMES {
            simulation.collect_with_retention(name, Some(Duration::ZERO)).await.unwrap();
        }
        simulation.erase_garbage().await?;
        simulation.exclude_east_1(&["east-2", "west-1"]).await;
        simulation.get_machine("east-1").restore_random_image(Scope::DataDirectory);
        simulation.settle_cluster().await?;
        assert!(!simulation.has_bundled_ref(&erased_oid));
        Ok(())
    });
}

#[test]
fn bundle_keeps_a_lost_update_after_a_confirmed_erasure() {
    for is_erased_first in [true, false] {
        run_sequence(&[], 1, async move |simulation| {
            simulation.push_commit("east-1", REPOSITORY, true).await?;
            if is_erased_first {
                simulation.erase_garbage().await?;
            }
            sleep(REACTION_TIME).await;
            simulation.apply_to_machines(&["west-2", "far-1"], Machine::kill_process);
            let excluded_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
            simulation.get_machine("east-1").create_image();
            simulation.exclude_east_1(&["east-2", "west-1"]).await;
            if !is_erased_first {
                simulation.erase_machines(&["east-1"]);
                simulation.settle_cluster().await?;
                simulation.erase_garbage().await?;
                simulation.get_machine("east-1").kill_process();
                simulation.get_machine("east-1").restore_random_image(Scope::DataDirectory);
            }
            simulation.settle_cluster().await?;
            assert!(simulation.has_bundled_ref(&excluded_oid), "is_erased_first={is_erased_first}");
            Ok(())
        });
    }
}

#[test]
fn bundle_omits_a_value_whose_first_erasure_has_missed_a_replica() {
    run_sequence(&[], 1, async |simulation| {
        let erased_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.get_machine("east-1").create_image();
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        // It coordinates the repetition.
        simulation.get_machine("west-2").kill_process();
        let erasure = Call { erases_bytes: true, ..Call::new(REPOSITORY, Request::CollectGarbage) };
        assert!(!simulation.send_call(simulation.get_machine("east-2"), erasure).await.is_success());
        simulation.settle_cluster().await?;
        sleep(3 * REACTION_TIME).await;
        simulation.erase_garbage().await?;
        simulation.exclude_east_1(&["east-2", "west-1"]).await;
        simulation.get_machine("east-1").restore_random_image(Scope::DataDirectory);
        simulation.settle_cluster().await?;
        assert!(!simulation.has_bundled_ref(&erased_oid));
        Ok(())
    });
}

#[test]
fn bundle_keeps_the_erased_value_of_a_deleted_ref_if_a_lost_ref_reached_its_parent() {
    run_sequence(&[], 1, async |simulation| {
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.set_loss_filter(|_, receiver, _| receiver == "far-1");
        let parent_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        let erased_oid = simulation.push_commit("east-1", REPOSITORY, false).await?;
        sleep(REACTION_TIME).await;
        simulation.get_machine("east-1").kill_process();
        for (name, oid) in [(REF_NAMES[1], Some(parent_oid)), (REF_NAMES[0], None)] {
            let request =
                Request::UpdateRefs(simulation.workload.build_transaction(REPOSITORY, &[name], oid));
            assert!(simulation.send_request("west-2", REPOSITORY, request).await?.is_success());
        }
        simulation.set_loss_filter(|_, receiver, message| {
            receiver == "far-1" && !matches!(message, Message::Accept { .. } | Message::Commit { .. })
        });
        assert!(!simulation.try_erasure().await);
        simulation.exclude_east_1(&["east-2", "west-1", "west-2"]).await;
        simulation.settle_cluster().await?;
        assert!(simulation.has_bundled_ref(&erased_oid));
        Ok(())
    });
}

#[test]
fn bundle_keeps_an_excluded_update_despite_an_erasure_after_the_recovery() {
    for has_second_recovery in [false, true] {
        run_sequence(&[], 1, async move |simulation| {
            simulation.push_commit("east-1", REPOSITORY, true).await?;
            sleep(REACTION_TIME).await;
            simulation.apply_to_machines(&["west-2", "far-1"], Machine::kill_process);
            let excluded_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
            simulation.exclude_east_1(&["east-2", "west-1"]).await;
            for _ in 0..3 {
                simulation.push_commit("west-2", REPOSITORY, true).await?;
            }
            assert!(!simulation.try_erasure().await);
            if has_second_recovery {
                simulation.exclude_east_1(&["east-2", "west-1"]).await;
            }
            simulation.settle_cluster().await?;
            assert!(!simulation.try_erasure().await);
            assert!(simulation.has_bundled_ref(&excluded_oid));
            Ok(())
        });
    }
}

#[test]
fn bundle_keeps_an_update_that_the_recovery_source_missed_before_an_erasure() {
    for has_history in [true, false] {
        run_sequence(&[], 1, async move |simulation| {
            simulation.push_commit("east-1", REPOSITORY, true).await?;
            sleep(REACTION_TIME).await;
            simulation.set_loss_filter(|_, receiver, _| receiver == "far-1");
            let excluded_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
            sleep(REACTION_TIME).await;
            simulation.get_machine("east-1").kill_process();
            // far-1 applies the horizon of the erasure without a catch-up.
            simulation.set_loss_filter(|_, receiver, message| {
                receiver == "far-1" && !matches!(message, Message::Accept { .. } | Message::Commit { .. })
            });
            assert!(!simulation.try_erasure().await);
            simulation.exclude_east_1(&["east-2", "west-1", "west-2"]).await;
            assert_ne!(simulation.read_branch("far-1", REPOSITORY).await?, Some(excluded_oid.clone()));
            for _ in 0..3 {
                simulation.push_commit("far-1", REPOSITORY, true).await?;
            }
            if !has_history {
                sleep(Duration::from_mins(1)).await;
                let collection = run_command(simulation.get_machine("far-1"), async |cluster| {
                    let name = RepositoryName::parse_str(REPOSITORY).unwrap();
                    let repository = cluster.repositories.open_repository(&name, 0).await?;
                    let confirmed = repository.confirm_write(Credential::for_node()).await?;
                    // The erasure reaches all nodes except east-1.
                    Ok(confirmed.erase_garbage(Some(Duration::from_secs(1))).await.unwrap_err().to_string())
                });
                assert!(collection.await.unwrap().contains("not erased from east-1"));
                sleep(REACTION_TIME).await;
            }
            simulation.settle_cluster().await?;
            assert!(simulation.has_bundled_ref(&excluded_oid), "has_history={has_history}");
            Ok(())
        });
    }
}

#[test]
fn bundle_keeps_a_replaced_value_that_an_erasure_left_reachable() {
    run_sequence(&[], 1, async |simulation| {
        let parent_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.get_machine("east-1").kill_process();
        simulation.push_commit("west-2", REPOSITORY, false).await?;
        assert!(!simulation.try_erasure().await);
        simulation.exclude_east_1(&["east-2", "west-1"]).await;
        simulation.settle_cluster().await?;
        assert!(simulation.has_bundled_ref(&parent_oid));
        Ok(())
    });
}

#[test]
fn bundle_keeps_an_erased_value_whose_successor_the_recovery_has_lost() {
    run_sequence(&[], 1, async |simulation| {
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.set_loss_filter(|_, receiver, _| receiver == "far-1");
        let erased_oid = simulation.push_commit("east-1", REPOSITORY, true).await?;
        sleep(REACTION_TIME).await;
        simulation.get_machine("east-1").kill_process();
        let successor_oid = simulation.push_commit("west-2", REPOSITORY, true).await?;
        simulation.set_loss_filter(|_, receiver, message| {
            receiver == "far-1" && !matches!(message, Message::Accept { .. } | Message::Commit { .. })
        });
        assert!(!simulation.try_erasure().await);
        simulation.exclude_east_1(&["east-2", "west-1", "west-2"]).await;
        assert_ne!(simulation.read_branch("far-1", REPOSITORY).await?, Some(successor_oid));
        simulation.settle_cluster().await?;
        assert!(simulation.has_bundled_ref(&erased_oid));
        Ok(())
    });
}

#[test]
fn repeated_purge_reports_a_node_that_cannot_list_its_bundles() {
    run_sequence(&[], 1, async |simulation| {
        let directory = simulation.get_machine("east-1").get_data_directory().join("excluded");
        std::os::unix::fs::symlink(&directory, &directory).unwrap();
        let message = simulation.get_purge_error("simulation/absent").await;
        assert!(message.contains("once east-1 can list its bundles"), "message={message}");
        std::fs::remove_file(directory).unwrap();
        Ok(())
    });
}

#[test]
fn repeated_purge_reports_a_bundle_that_was_saved_after_it() {
    run_sequence(&[], 1, async |simulation| {
        let name = "simulation/purged";
        simulation.create_repository("east-1", name).await?;
        assert!(simulation.send_request("east-1", name, Request::PurgeRepository).await?.is_success());
        let directory =
            simulation.get_machine("east-1").get_data_directory().join("excluded").join("0".repeat(32));
        std::fs::create_dir_all(&directory).unwrap();
        for (file_name, is_reported) in [
            ("simulation+purged.other.0123456789abcdef.bundle", false),
            ("simulation+purged.0123456789abcdef.bundle", true),
        ] {
            std::fs::write(directory.join(file_name), "").unwrap();
            let message = simulation.get_purge_error(name).await;
            assert_eq!(message.contains(&format!("{file_name} on east-1")), is_reported, "message={message}");
        }
        Ok(())
    });
}

#[test]
fn purge_reports_a_stopped_node_after_a_recovery() {
    run_sequence(&[], 1, async |simulation| {
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.exclude_east_1(&["east-2", "west-1"]).await;
        simulation.settle_cluster().await?;
        sleep(REACTION_TIME).await;
        let message = simulation.get_purge_error("simulation/absent").await;
        assert!(!message.contains("bundles"), "message={message}");
        simulation.get_machine("east-1").kill_process();
        sleep(REACTION_TIME).await;
        let message = simulation.get_purge_error("simulation/absent").await;
        assert!(message.contains("once east-1 can list its bundles"), "message={message}");
        Ok(())
    });
}

/// Shows the open bug B1182.
#[test]
#[should_panic(expected = "the bundle has a purged repository: is_purge_lost=true")]
fn bundle_omits_a_repository_whose_purge_the_recovery_has_lost() {
    for is_purge_lost in [false, true] {
        run_sequence(&[], 1, async move |simulation| {
            let (name, source_names) = ("simulation/purged", ["west-2", "far-1"]);
            sleep(REACTION_TIME).await;
            simulation.apply_to_machines(&source_names, Machine::create_image);
            simulation.create_repository("east-1", name).await?;
            let purged_oid = simulation.push_commit("east-1", name, true).await?;
            sleep(REACTION_TIME).await;
            simulation.get_machine("east-1").create_image();
            assert!(simulation.send_request("west-2", name, Request::PurgeRepository).await?.is_success());
            sleep(REACTION_TIME).await;
            simulation.apply_to_machines(&FOUNDER_NAMES, Machine::kill_process);
            if is_purge_lost {
                simulation.apply_to_machines(&source_names, Machine::restore_latest_image);
            }
            simulation.exclude_east_1(&["east-2", "west-1"]).await;
            simulation.get_machine("east-1").restore_random_image(Scope::DataDirectory);
            simulation.settle_cluster().await?;
            assert!(
                !simulation.has_bundled_ref(&purged_oid),
                "the bundle has a purged repository: is_purge_lost={is_purge_lost}"
            );
            Ok(())
        });
    }
}
