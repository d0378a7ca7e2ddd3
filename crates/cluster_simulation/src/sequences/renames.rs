//! Renames between the name check of a request and its write, and renames that race with each other.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::future::{join, join_all};
use refquorum_cluster::{CatalogRequest, RepositorySettings, RequestDigest};
use refquorum_replication::Message;
use refquorum_types::{ObjectFormat, RefName};

use super::*;

const NEW_NAME: &str = "simulation/renamed";
const HORIZON_NAME: &str = "history-horizon";
const DUPLICATE_ROUND_COUNT: usize = 24;

impl Simulation {
    /// Loses the protocol messages from and to `name`, starting with the first that `is_trigger` selects. The result
    /// is set at that message.
    fn isolate_replicas_at(&self, name: &str, is_trigger: fn(&Message) -> bool) -> Arc<AtomicBool> {
        let (node, is_triggered) = (NodeId::from_name(name), Arc::new(AtomicBool::new(false)));
        let flag = is_triggered.clone();
        *self.network.loss_filter.lock() = Some(Box::new(move |sender, receiver, message| {
            flag.fetch_or(is_trigger(message), Ordering::Relaxed);
            flag.load(Ordering::Relaxed) && [sender, receiver].contains(&node)
        }));
        is_triggered
    }

    /// Delays a truncation under the old name at `is_trigger`, until a push under the new name is acknowledged.
    async fn check_truncation_across_rename(
        &self,
        is_trigger: fn(&Message) -> bool,
    ) -> Result<(), Violation> {
        // The checker does not follow refs across a rename, so only the assertions below apply.
        self.record_losses(&self.machines, true);
        self.push_commit("east-1", REPOSITORY, true).await?;
        let is_triggered = self.isolate_replicas_at("west-2", is_trigger);
        let rename_repository = async |name: &str, new_name: &str| {
            let request = Request::RenameRepository { new_name: new_name.into() };
            assert!(self.send_request("east-1", name, request).await?.is_success());
            Ok::<_, Violation>(())
        };
        let push_under_new_name = async {
            let deadline = Instant::now() + STATE_TIMEOUT;
            while !is_triggered.load(Ordering::Relaxed) {
                assert!(Instant::now() < deadline, "the truncation has not sent the expected message");
                sleep(Duration::from_millis(1)).await;
            }
            rename_repository(REPOSITORY, NEW_NAME).await?;
            let oid = self.push_commit("east-1", NEW_NAME, true).await?;
            self.network.loss_filter.lock().take();
            Ok::<_, Violation>(oid)
        };
        let truncation =
            self.send_call(self.get_machine("west-2"), Call::new(REPOSITORY, Request::CollectGarbage));
        let oid = join(truncation, push_under_new_name).await.1?;
        sleep(REACTION_TIME).await;
        for node in FOUNDER_NAMES {
            let request = Request::ReadHistory { ref_name: REF_NAMES[0].into() };
            let response = self.send_request(node, NEW_NAME, request).await?;
            let has_push = matches!(&response, Response::Values(oids) if oids.contains(&oid));
            assert!(has_push, "node={node}, oid={oid}, response={response:?}");
        }
        rename_repository(NEW_NAME, REPOSITORY).await
    }
}

#[test]
fn truncation_whose_prepare_is_delayed_beyond_a_rename_keeps_the_later_history() {
    run_sequence(&[], 1, async |simulation| {
        let is_trigger = |message: &Message| match message {
            Message::Prepare { names, .. } => names[0].as_str() == HORIZON_NAME,
            _ => false,
        };
        simulation.check_truncation_across_rename(is_trigger).await
    });
}

#[test]
fn truncation_whose_accept_is_delayed_beyond_a_rename_keeps_the_later_history() {
    run_sequence(&[], 1, async |simulation| {
        let is_trigger = |message: &Message| match message {
            Message::Accept { vote, .. } => vote.transaction.writes[0].name.as_str() == HORIZON_NAME,
            _ => false,
        };
        simulation.check_truncation_across_rename(is_trigger).await
    });
}

/// B1100. The former name has an entry, so each attempt rewrites the root before it replaces that entry.
#[test]
fn concurrent_duplicates_of_a_rename_to_a_former_name_all_succeed() {
    run_sequence(&[], 1, async |simulation| {
        let names = [0, 1].map(|i| RepositoryName::parse_str(&format!("duplicates/{i}")).unwrap());
        let source = names[0].clone();
        let creation = run_command(&simulation.machines[0], async move |cluster| {
            let settings = RepositorySettings {
                default_branch: RefName::from_trusted(REF_NAMES[0]),
                object_format: ObjectFormat::Sha1,
            };
            cluster.repositories.create_repository(Credential::for_node(), &source, settings).await
        });
        creation.await.unwrap();
        for round in 0..DUPLICATE_ROUND_COUNT {
            let digest = Some(RequestDigest::from_bytes(&round.to_le_bytes()));
            let duplicates = simulation.machines[..2 + round % 3].iter().map(|machine| {
                let (name, new_name) = (names[round % 2].clone(), names[(round + 1) % 2].clone());
                run_command(machine, async move |cluster| {
                    let request = CatalogRequest { digest, ..Credential::for_node().into() };
                    cluster.repositories.rename_repository(request, &name, &new_name).await
                })
            });
            let results = join_all(duplicates).await;
            assert!(results.iter().all(Result::is_ok), "round={round}, results={results:?}");
        }
        Ok(())
    });
}
