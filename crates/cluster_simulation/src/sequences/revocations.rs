//! The revocation log through outages, lost disks, recoveries and the upgrade.

use std::cell::RefCell;

use refquorum_cluster::Error;
use refquorum_config::TokenKeys;
use refquorum_types::ClusterVersion;

use super::upgrade::FOUNDING_VERSION;
use super::*;

const EXPIRY_TIME: u64 = u32::MAX as u64;
const OFFER_PATH: &str = "/offer-revocations";
const FETCH_PATH: &str = "/fetch-revocations";
const COPY_PATH: &str = "/copy-revocations";

impl Simulation {
    async fn revoke_ids(&self, name: &str, ids: impl IntoIterator<Item = u128>) -> Result<(), Error> {
        let tokens = Vec::from_iter(ids.into_iter().map(|id| (id, EXPIRY_TIME)));
        run_command(self.get_machine(name), async move |cluster| {
            cluster.membership.revoke_tokens(Credential::for_node(), &tokens, true).await
        })
        .await
    }

    /// Returns those of `ids` that the node accepts, after a barrier for `repository` if there is one.
    async fn list_accepted_ids(
        &self,
        name: &str,
        repository: Option<&str>,
        ids: &[u128],
    ) -> Result<Vec<u128>, Error> {
        let (mut ids, repository) =
            (ids.to_vec(), repository.map(|text| RepositoryName::parse_str(text).unwrap()));
        run_command(self.get_machine(name), async move |cluster| {
            if let Some(name) = repository {
                cluster.repositories.open_repository(&name, 0).await?.confirm_root().await?;
            }
            ids.retain(|id| !cluster.context.is_token_revoked(*id, EXPIRY_TIME));
            Ok(ids)
        })
        .await
    }

    /// Waits until every node rejects `ids`.
    async fn wait_until_revoked(&self, ids: &[u128]) {
        let deadline = Instant::now() + STATE_TIMEOUT;
        for machine in &self.machines {
            while let result = self.list_accepted_ids(machine.name, None, ids).await
                && !result.as_ref().is_ok_and(Vec::is_empty)
            {
                assert!(Instant::now() < deadline, "node={}, result={result:?}", machine.name);
                sleep(Duration::from_millis(200)).await;
            }
        }
    }

    fn block_paths(&self, names: &[&str], paths: &[&'static str]) {
        let list_pairs =
            |name: &&str| Vec::from_iter(paths.iter().map(|path| (NodeId::from_name(name), *path)));
        *self.network.blocked_requests.lock() = names.iter().flat_map(list_pairs).collect();
    }
}

/// B264.
#[test]
fn returning_nodes_fetch_only_the_batches_that_they_lack() {
    run_sequence(&[], 2, async |simulation| {
        simulation.block_paths(&FOUNDER_NAMES, &[COPY_PATH]);
        simulation.revoke_ids("east-1", 0..100).await.unwrap();
        simulation.get_machine("west-2").create_image();
        simulation.get_machine("far-1").kill_process();
        for (id, name) in (100..).zip(&FOUNDER_NAMES[..4]) {
            simulation.revoke_ids(name, [id]).await.unwrap();
        }
        simulation.apply_to_machines(&FOUNDER_NAMES, Machine::cut_power);
        simulation.get_machine("west-2").restore_random_image(Scope::DataDirectory);
        simulation.start_nodes(&FOUNDER_NAMES);
        simulation.wait_until_revoked(&Vec::from_iter(0..104)).await;
        Ok(())
    });
}

#[test]
fn erased_node_copies_a_log_without_its_first_batch_and_keeps_it() {
    run_sequence(&[], 1, async |simulation| {
        let ids = Vec::from_iter(0..104_000);
        for chunk in ids.chunks(4000) {
            simulation.revoke_ids("east-1", chunk.iter().copied()).await.unwrap();
        }
        simulation.block_paths(&["far-1"], &[COPY_PATH]);
        simulation.erase_machines(&["far-1"]);
        simulation.start_nodes(&["far-1"]);
        sleep(REACTION_TIME).await;
        assert!(!is_voting(&describe_cluster(simulation.get_machine("east-1")).await.unwrap(), "far-1"));
        let check = run_command(simulation.get_machine("far-1"), async |cluster| {
            cluster.context.check_credential(create_credential(&cluster, 0))
        });
        assert_eq!(
            check.await.unwrap_err().to_string(),
            "overloaded: the node has not copied the revoked tokens yet"
        );
        simulation.block_paths(&[], &[]);
        simulation.settle_cluster().await?;
        simulation.block_paths(&["far-1"], &[COPY_PATH]);
        simulation.get_machine("far-1").cut_power();
        simulation.start_nodes(&["far-1"]);
        simulation.wait_until_revoked(&ids).await;
        Ok(())
    });
}

#[test]
fn isolated_node_without_its_first_copy_refuses_tokens_after_a_restart() {
    run_sequence(&[], 1, async |simulation| {
        for start_id in (0..104_000).step_by(4000) {
            simulation.revoke_ids("east-1", start_id..start_id + 4000).await.unwrap();
        }
        simulation.block_paths(&["far-1"], &[COPY_PATH]);
        simulation.erase_machines(&["far-1"]);
        simulation.start_nodes(&["far-1"]);
        sleep(REACTION_TIME).await;
        FOUNDER_NAMES.iter().for_each(|name| simulation.get_machine(name).kill_process());
        simulation.start_nodes(&["far-1"]);
        sleep(std::time::Duration::from_mins(1)).await;
        let check = run_command(simulation.get_machine("far-1"), async |cluster| {
            cluster.context.check_credential(create_credential(&cluster, 0))
        });
        assert!(matches!(check.await, Err(refquorum_cluster::Error::Overloaded(_))));
        simulation.block_paths(&[], &[]);
        Ok(())
    });
}

/// Makes a new key the only one of the node.
fn create_credential(cluster: &refquorum_cluster::Cluster, id: u128) -> Credential {
    let keys = TokenKeys::generate_new();
    cluster.context.set_token_keys(&keys);
    Credential::from_token(id, EXPIRY_TIME * 1000, keys.get_keys()[0].compute_fingerprint())
}

/// The nodes of group 1 have no replica of the register.
#[test]
fn acknowledges_only_what_a_barrier_of_another_group_reveals() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let repository = simulation.create_repository_in_group("other", 1).await;
        let (names, system_names) =
            (simulation.list_replica_names(&repository).await, simulation.list_system_names().await);
        simulation.block_paths(&names[..3], &[OFFER_PATH, FETCH_PATH]);
        let result = simulation.revoke_ids(system_names[0], [1]).await;
        assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "result={result:?}");
        simulation.block_paths(&names[..2], &[OFFER_PATH, FETCH_PATH]);
        simulation.revoke_ids(system_names[0], [2]).await.unwrap();
        let result = simulation.list_accepted_ids(names[0], Some(&repository), &[1, 2]).await;
        assert!(result.is_err(), "result={result:?}");
        simulation.block_paths(&names[..2], &[OFFER_PATH]);
        assert_eq!(simulation.list_accepted_ids(names[0], Some(&repository), &[1, 2, 3]).await.unwrap(), [3]);
        simulation.block_paths(&[], &[]);
        Ok(())
    });
}

#[test]
fn merges_the_branches_of_a_recovery() {
    run_sequence(&[], 2, async |simulation| {
        let (restored_names, absent_names) = (&FOUNDER_NAMES[..3], &FOUNDER_NAMES[3..]);
        simulation.revoke_ids("east-1", [1]).await.unwrap();
        simulation.apply_to_machines(restored_names, Machine::create_image);
        for id in 2..=4 {
            simulation.revoke_ids("east-1", [id]).await.unwrap();
        }
        simulation.apply_to_machines(absent_names, Machine::kill_process);
        simulation.recover_from_images(restored_names, absent_names).await;
        sleep(REACTION_TIME).await;
        simulation.revoke_ids("east-1", [5]).await.unwrap();
        assert_eq!(simulation.list_accepted_ids("east-2", None, &[1, 2, 5]).await.unwrap(), [2]);
        simulation.start_nodes(absent_names);
        simulation.wait_until_revoked(&[1, 2, 3, 4, 5]).await;
        Ok(())
    });
}

#[test]
fn commits_a_stored_request_unless_its_credential_is_revoked() {
    run_sequence(&[], 1, async |simulation| {
        for (credential_id, id) in [(1, 11), (2, 12)] {
            simulation.isolate_node("far-1");
            sleep(REACTION_TIME).await;
            simulation.revoke_ids("east-1", [1]).await.unwrap();
            let request = run_command(simulation.get_machine("far-1"), async move |cluster| {
                let credential = create_credential(&cluster, credential_id).skip_expiry_checks();
                cluster.context.check_credential(credential)?;
                cluster.membership.keep_revocation(credential, &[(id, EXPIRY_TIME)]).await;
                Ok(())
            });
            request.await.unwrap();
            simulation.network.blocked_links.lock().clear();
            sleep(2 * REACTION_TIME).await;
        }
        simulation.isolate_node("far-1");
        let request = run_command(simulation.get_machine("far-1"), async |cluster| {
            cluster.membership.keep_revocation(Credential::for_node(), &[(13, EXPIRY_TIME)]).await;
            Ok(())
        });
        request.await.unwrap();
        simulation.get_machine("far-1").cut_power();
        sleep(REACTION_TIME).await;
        simulation.network.blocked_links.lock().clear();
        simulation.start_nodes(&["far-1"]);
        simulation.wait_until_revoked(&[1, 12, 13]).await;
        assert_eq!(simulation.list_accepted_ids("far-1", None, &[11]).await.unwrap(), [11]);
        Ok(())
    });
}

/// The erased node gets no list of version 6, so all its entries are from the log.
#[test]
fn upgrade_keeps_the_earlier_and_the_concurrent_revocations() {
    FOUNDING_VERSION.set(ClusterVersion::V6);
    run_sequence(&[], 2, async |simulation| {
        simulation.revoke_ids("east-1", 0..100).await.unwrap();
        let (ids, deadline) =
            (&RefCell::new(Vec::from_iter(0..100)), Instant::now() + Duration::from_secs(4));
        let revoke_repeatedly = async |(index, name): (u128, &'static str)| {
            for id in (index * 1000..).take_while(|_| Instant::now() < deadline) {
                if simulation.revoke_ids(name, [id]).await.is_ok() {
                    ids.borrow_mut().push(id);
                }
                let expected_ids = ids.borrow().clone();
                let listing = run_command(simulation.get_machine(name), async |cluster| {
                    Ok(Vec::from_iter(cluster.membership.list_revoked_tokens().await?.iterate_tokens()))
                });
                if let Ok(tokens) = listing.await {
                    assert!(
                        expected_ids.iter().all(|id| tokens.contains(&(*id, EXPIRY_TIME))),
                        "name={name}"
                    );
                }
            }
        };
        let upgrade = run_command(simulation.get_machine("west-1"), async |cluster| {
            cluster.membership.upgrade_cluster(Credential::for_node()).await
        });
        let clients = futures_util::future::join_all((1..).zip(FOUNDER_NAMES).map(revoke_repeatedly));
        assert_eq!(futures_util::future::join(upgrade, clients).await.0.unwrap(), ClusterVersion::NEWEST);
        sleep(REACTION_TIME).await;
        simulation.erase_machines(&["far-1"]);
        simulation.start_nodes(&["far-1"]);
        let ids = ids.take();
        assert!(ids.len() > 100);
        simulation.wait_until_revoked(&ids).await;
        Ok(())
    });
}

/// The recovered nodes run cluster version 6 until the others return.
#[test]
fn merges_a_list_of_version_6_from_a_recovery_into_the_log() {
    FOUNDING_VERSION.set(ClusterVersion::V6);
    run_sequence(&[], 2, async |simulation| {
        let (restored_names, absent_names) = (&FOUNDER_NAMES[..3], &FOUNDER_NAMES[3..]);
        simulation.revoke_ids("east-1", [1]).await.unwrap();
        simulation.apply_to_machines(restored_names, Machine::create_image);
        let upgrade = run_command(simulation.get_machine("east-1"), async |cluster| {
            cluster.membership.upgrade_cluster(Credential::for_node()).await
        });
        upgrade.await.unwrap();
        simulation.revoke_ids("east-1", [2]).await.unwrap();
        simulation.apply_to_machines(absent_names, Machine::kill_process);
        simulation.recover_from_images(restored_names, absent_names).await;
        sleep(REACTION_TIME).await;
        simulation.revoke_ids("east-1", [3]).await.unwrap();
        simulation.start_nodes(absent_names);
        simulation.wait_until_revoked(&[1, 2, 3]).await;
        Ok(())
    });
}
