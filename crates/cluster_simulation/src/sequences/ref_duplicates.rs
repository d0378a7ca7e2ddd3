//! Duplicates of keyed updates that race with each other, and with updates that keep restoring their old value.

use std::cell::Cell;
use std::sync::Arc;

use futures_util::future::{join, join_all};
use refquorum_cluster::{Cluster, RefUpdate, RequestDigest, Writer};
use refquorum_git::PackData;
use refquorum_types::{ObjectId, RefName};

use super::catalog_duplicates::run_with_stalls;
use super::*;
use crate::random::sample_duration;
use crate::retention_check::get_new_oid;

const REQUEST_COUNT: usize = 24;
const DUPLICATE_COUNT: usize = 4;
const MAX_START_DELAY: Duration = Duration::from_secs(1);
const MAX_TOGGLE_INTERVAL: Duration = Duration::from_millis(600);

fn build_update(name: String, old_oid: Option<ObjectId>, new_oid: Option<ObjectId>) -> RefUpdate {
    RefUpdate { name: RefName::from_trusted(&format!("refs/duplicates/{name}")), old_oid, new_oid }
}

/// Returns whether the request has committed. An error is a refusal or an unknown outcome.
async fn execute_attempt(
    cluster: Arc<Cluster>,
    name: RepositoryName,
    index: usize,
    oid: ObjectId,
) -> refquorum_cluster::Result<bool> {
    // The second ref shows the effect.
    let updates = [format!("{index}-contended"), format!("{index}-effect")]
        .map(|name| build_update(name, None, Some(oid)));
    let (writer, digest) =
        (Writer::new(Credential::for_node(), None), RequestDigest::from_bytes(&index.to_le_bytes()));
    let repository = cluster.repositories.open_repository(&name, 0).await?;
    Ok(repository.update_refs_once(&writer, &updates, None, digest).await?.is_ok())
}

impl Simulation {
    async fn apply_update(&self, name: &RepositoryName, update: RefUpdate, pack: Option<PackData>) -> bool {
        let name = name.clone();
        let apply = async move |cluster: Arc<Cluster>| {
            let repository = cluster.repositories.open_repository(&name, 0).await?;
            repository.update_refs(&Writer::new(Credential::for_node(), None), &[update], true, pack).await
        };
        run_command(&self.choose_machine(), apply).await.is_ok_and(|results| results[0].is_ok())
    }

    /// Returns the outcomes of the duplicates, and leaves the contended ref absent unless the request has committed.
    async fn race_duplicates(&self, name: &RepositoryName, index: usize, oid: ObjectId) -> Vec<bool> {
        let is_finished = Cell::new(false);
        let toggle_ref = async {
            while !is_finished.get() {
                for (old_oid, new_oid) in [(None, Some(oid)), (Some(oid), None)] {
                    self.apply_update(
                        name,
                        build_update(format!("{index}-contended"), old_oid, new_oid),
                        None,
                    )
                    .await;
                    sleep(sample_duration(MAX_TOGGLE_INTERVAL)).await;
                }
            }
        };
        let send_attempt = async |_| {
            sleep(sample_duration(MAX_START_DELAY)).await;
            let name = name.clone();
            let attempt =
                async move |cluster| run_with_stalls(execute_attempt(cluster, name, index, oid)).await;
            run_command(&self.choose_machine(), attempt).await
        };
        let send_attempts = async {
            let outcomes = join_all((0..DUPLICATE_COUNT).map(send_attempt)).await;
            is_finished.set(true);
            outcomes
        };
        join(send_attempts, toggle_ref).await.0.into_iter().flatten().collect()
    }
}

#[test]
fn keyed_update_has_either_one_effect_or_a_rejection() {
    run_sequence(&[], 1, async |simulation| {
        let name = RepositoryName::parse_str("duplicates/refs").unwrap();
        let settings = refquorum_cluster::RepositorySettings {
            default_branch: RefName::from_trusted("refs/heads/main"),
            object_format: refquorum_types::ObjectFormat::Sha1,
        };
        let created_name = name.clone();
        let create = async move |cluster: Arc<Cluster>| {
            cluster.repositories.create_repository(Credential::for_node(), &created_name, settings).await
        };
        run_command(&simulation.choose_machine(), create).await.unwrap();
        let push = simulation.workload.build_push(name.as_str(), &["refs/heads/main"], true);
        let oid = ObjectId::from_hex(get_new_oid(&push).as_ref()).unwrap();
        let base = build_update("base".into(), None, Some(oid));
        assert!(simulation.apply_update(&name, base, push.pack.map(PackData::Memory)).await);

        let mut all_outcomes = Vec::new();
        for index in 0..REQUEST_COUNT {
            let outcomes = simulation.race_duplicates(&name, index, oid).await;
            let name = name.clone();
            let read_effect = async move |cluster: Arc<Cluster>| {
                let refs = cluster.repositories.open_repository(&name, 1).await?.read_all_refs().await?;
                refquorum_cluster::Result::Ok(
                    refs.get_ref(&format!("refs/duplicates/{index}-effect")).is_some(),
                )
            };
            let has_effect = run_command(&simulation.choose_machine(), read_effect).await.unwrap();
            if outcomes.contains(&!has_effect) {
                return Err(Violation(format!(
                    "outcome: index={index}, outcomes={outcomes:?}, has_effect={has_effect}"
                )));
            }
            all_outcomes.extend(outcomes);
        }
        assert!(all_outcomes.contains(&true) && all_outcomes.contains(&false), "outcomes={all_outcomes:?}");
        Ok(())
    });
}
