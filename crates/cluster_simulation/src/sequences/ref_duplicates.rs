//! Duplicates of keyed updates that race with each other, and with updates that keep restoring their old value.

use std::cell::Cell;
use std::sync::Arc;

use futures_util::future::{join, join_all};
use refquorum_cluster::{
    Cluster, Error, KeyedWrite, LandingRequest, LandingResult, LostNodes, RefUpdate, RequestDigest, Writer,
};
use refquorum_git::PackData;
use refquorum_git::merge::{Change, LandingMethod};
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
    let write = KeyedWrite {
        digest,
        ref_name: updates[0].name.clone(),
        is_landing: false,
        ignores_former_owners: false,
        header_digest: None,
    };
    Ok(repository.update_refs_once(&writer, &updates, None, digest).await?.is_ok()
        || repository.finalize_rejection(&write, &updates).await?.is_some())
}

/// Like [`execute_attempt`], for a merge of `oid` into a branch that has it or is absent.
async fn execute_merge(
    cluster: Arc<Cluster>,
    name: RepositoryName,
    index: usize,
    oid: ObjectId,
) -> refquorum_cluster::Result<bool> {
    let (target, digest) = (build_target(index), RequestDigest::from_bytes(&index.to_le_bytes()));
    let write = KeyedWrite {
        digest,
        ref_name: target.clone(),
        is_landing: true,
        ignores_former_owners: false,
        header_digest: None,
    };
    let change = Change { source: oid, method: LandingMethod::Rebase, message: None, is_dry_run: false };
    let request =
        LandingRequest { target, change, old_oid: None, key_digest: Some(digest), header_digest: None };
    let (repository, writer) =
        (cluster.repositories.open_repository(&name, 0).await?, Writer::new(Credential::for_node(), None));
    match cluster.landings.land_change(&repository, writer, request, None, &LostNodes::default()).await {
        Ok(LandingResult::Unchanged(_)) => Ok(true),
        Ok(LandingResult::MissingTarget) | Err(Error::InvalidRequest(_)) => {
            Ok(repository.finalize_rejection(&write, &[]).await?.is_some())
        }
        result => result.map(|result| panic!("unexpected result of a merge: {result:?}")),
    }
}

fn build_target(index: usize) -> RefName {
    RefName::from_trusted(&format!("refs/heads/{index}"))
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

    pub(super) async fn create_repository_with_commit(&self) -> (RepositoryName, ObjectId) {
        let name = RepositoryName::parse_str("duplicates/refs").unwrap();
        let settings = refquorum_cluster::RepositorySettings {
            default_branch: RefName::from_trusted("refs/heads/main"),
            object_format: refquorum_types::ObjectFormat::Sha1,
        };
        let created_name = name.clone();
        let create = async move |cluster: Arc<Cluster>| {
            cluster.repositories.create_repository(Credential::for_node(), &created_name, settings).await
        };
        run_command(&self.choose_machine(), create).await.unwrap();
        let push = self.workload.build_push(name.as_str(), &["refs/heads/main"], true);
        let oid = ObjectId::from_hex(get_new_oid(&push).as_ref()).unwrap();
        let base = build_update("base".into(), None, Some(oid));
        assert!(self.apply_update(&name, base, push.pack.map(PackData::Memory)).await);
        (name, oid)
    }

    /// Returns the outcomes of the duplicates, and leaves the contended ref absent unless the request has committed.
    async fn race_duplicates(
        &self,
        name: &RepositoryName,
        index: usize,
        oid: ObjectId,
        is_merge: bool,
    ) -> Vec<bool> {
        let contended_name = if is_merge {
            build_target(index)
        } else {
            build_update(format!("{index}-contended"), None, None).name
        };
        let is_finished = Cell::new(false);
        let toggle_ref = async {
            while !is_finished.get() {
                for (old_oid, new_oid) in [(None, Some(oid)), (Some(oid), None)] {
                    self.apply_update(
                        name,
                        RefUpdate { name: contended_name.clone(), old_oid, new_oid },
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
            let attempt = async move |cluster| match is_merge {
                true => run_with_stalls(execute_merge(cluster, name, index, oid)).await,
                false => run_with_stalls(execute_attempt(cluster, name, index, oid)).await,
            };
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
        let (name, oid) = simulation.create_repository_with_commit().await;
        let mut all_outcomes = Vec::new();
        for index in 0..REQUEST_COUNT {
            let outcomes = simulation.race_duplicates(&name, index, oid, false).await;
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

#[test]
fn keyed_merge_has_either_a_receipt_or_a_rejection() {
    run_sequence(&[], 1, async |simulation| {
        let ((name, oid), mut all_outcomes) = (simulation.create_repository_with_commit().await, Vec::new());
        for index in 0..REQUEST_COUNT {
            let outcomes = simulation.race_duplicates(&name, index, oid, true).await;
            if outcomes.contains(&true) && outcomes.contains(&false) {
                return Err(Violation(format!("outcome: index={index}, outcomes={outcomes:?}")));
            }
            all_outcomes.extend(outcomes);
        }
        assert!(all_outcomes.contains(&true) && all_outcomes.contains(&false), "outcomes={all_outcomes:?}");
        Ok(())
    });
}
