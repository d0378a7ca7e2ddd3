//! Duplicates of keyed catalog requests that race with each other and with other requests for the same names.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::ready;

use futures_util::future::{join, join_all};
use refquorum_cluster::{CatalogRequest, Cluster, Error, MutableSettings, RepositorySettings, RequestDigest};
use refquorum_types::{ObjectFormat, RefName};

use super::*;
use crate::random::{choose_item, choose_weighted, sample_bool, sample_duration};

const ROUND_COUNT: usize = 24;
const REQUEST_COUNT: usize = 6;
const DUPLICATE_COUNT: usize = 3;
const MAX_START_DELAY: Duration = Duration::from_secs(1);
const STALL_PROBABILITY: f64 = 0.2;
const MAX_STALL_TIME: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Indexes of the two names of a round. A rename leads from the source to the target.
const SOURCE: usize = 0;
const TARGET: usize = 1;

/// Each effect is countable in the repositories that remain.
#[derive(Clone, Copy, Debug)]
enum Operation {
    /// The default branch has the index of the request.
    Create(usize),
    Delete(usize),
    Undelete(usize),
    Rename,
    /// Increments `max_stored_size` under the source name.
    UpdateSettings,
}

const OPERATION_WEIGHTS: [(Operation, u32); 7] = [
    (Operation::Create(SOURCE), 6),
    (Operation::Create(TARGET), 1),
    (Operation::Delete(SOURCE), 4),
    (Operation::Delete(TARGET), 1),
    (Operation::Undelete(SOURCE), 2),
    (Operation::Rename, 3),
    (Operation::UpdateSettings, 1),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Committed,
    Rejected,
}

#[derive(Clone, Copy, Debug)]
struct KeyedRequest {
    round: usize,
    index: usize,
    operation: Operation,
}

#[derive(Debug, Default, PartialEq, Eq)]
struct Effects {
    /// The number of repositories with each default branch.
    creation_counts: BTreeMap<RefName, usize>,
    /// The deletions minus the undeletions of each name.
    deleted_counts: [isize; 2],
    rename_count: usize,
    settings_update_count: u64,
}

fn build_name(round: usize, index: usize) -> RepositoryName {
    RepositoryName::parse_str(&format!("duplicates/{round}-{index}")).unwrap()
}

/// Stalls between any two steps of `attempt`, while its node keeps serving the other attempts.
pub(super) async fn run_with_stalls<T>(attempt: impl Future<Output = T>) -> T {
    let (mut attempt, mut stall) = (pin!(attempt), None);
    poll_fn(|context| {
        if stall.is_none() && sample_bool(STALL_PROBABILITY) {
            stall = Some(Box::pin(sleep(sample_duration(MAX_STALL_TIME))));
        }
        if let Some(stall) = &mut stall {
            ready!(stall.as_mut().poll(context));
        }
        stall = None;
        attempt.as_mut().poll(context)
    })
    .await
}

impl KeyedRequest {
    fn build_default_branch(self) -> RefName {
        RefName::from_trusted(&format!("refs/heads/{}", self.index))
    }

    async fn execute_attempt(self, cluster: Arc<Cluster>) -> refquorum_cluster::Result<()> {
        let (repositories, names) =
            (&cluster.repositories, [SOURCE, TARGET].map(|i| build_name(self.round, i)));
        let digest = Some(RequestDigest::from_bytes(&self.index.to_le_bytes()));
        let request = CatalogRequest { digest, ..Credential::for_node().into() };
        match self.operation {
            Operation::Create(name) => {
                let default_branch = self.build_default_branch();
                let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
                repositories.create_repository(request, &names[name], settings).await
            }
            Operation::Delete(name) => repositories.delete_repository(request, &names[name]).await,
            Operation::Undelete(name) => {
                repositories.undelete_repository(request, &names[name]).await.map(drop)
            }
            Operation::Rename => {
                repositories.rename_repository(request, &names[SOURCE], &names[TARGET]).await
            }
            Operation::UpdateSettings => {
                let increment =
                    |settings: &mut MutableSettings| *settings.max_stored_size.get_or_insert(0) += 1;
                repositories.update_settings(request, &names[SOURCE], None, increment).await.map(drop)
            }
        }
    }
}

/// Returns `None` for a refusal or an unknown outcome.
fn convert_result(result: refquorum_cluster::Result<()>) -> Option<Outcome> {
    match result {
        Ok(()) => Some(Outcome::Committed),
        Err(
            Error::RepositoryNotFound(_) | Error::DeletedRepositoryNotFound(_) | Error::RepositoryExists(_),
        ) => Some(Outcome::Rejected),
        Err(Error::Elsewhere(_) | Error::Moved | Error::NoQuorum(_) | Error::Overloaded(_)) => None,
        Err(Error::OutcomeUnknown(_)) => None,
        Err(error) => panic!("unexpected error of a catalog request: {error}"),
    }
}

/// Returns what `requests` leave if each committed one has one effect, and each rejected one has none.
fn compute_expected_effects(requests: &[(KeyedRequest, Outcome)]) -> Effects {
    let mut effects = Effects::default();
    for (request, _) in requests.iter().filter(|(_, outcome)| *outcome == Outcome::Committed) {
        match request.operation {
            Operation::Create(_) => _ = effects.creation_counts.insert(request.build_default_branch(), 1),
            Operation::Delete(name) => effects.deleted_counts[name] += 1,
            Operation::Undelete(name) => effects.deleted_counts[name] -= 1,
            Operation::Rename => effects.rename_count += 1,
            Operation::UpdateSettings => effects.settings_update_count += 1,
        }
    }
    effects
}

/// Visits the live and the deleted repositories of both names, by moving each to another name.
async fn count_effects(
    cluster: Arc<Cluster>,
    requests: Vec<KeyedRequest>,
) -> refquorum_cluster::Result<Effects> {
    let (repositories, credential, round) =
        (&cluster.repositories, Credential::for_node(), requests[0].round);
    let (mut effects, mut unused_index) = (Effects::default(), TARGET);
    for name_index in [SOURCE, TARGET] {
        let name = build_name(round, name_index);
        loop {
            match repositories.undelete_repository(credential, &name).await {
                Ok(_) => effects.deleted_counts[name_index] += 1,
                Err(Error::RepositoryExists(_)) => {}
                Err(Error::DeletedRepositoryNotFound(_)) => break,
                Err(error) => return Err(error),
            }
            let (RepositorySettings { default_branch, .. }, settings) =
                repositories.update_settings(credential, &name, None, |_| {}).await?;
            let creation = requests.iter().find(|request| request.build_default_branch() == default_branch);
            let has_first_name =
                matches!(creation.unwrap().operation, Operation::Create(i) if i == name_index);
            effects.rename_count += usize::from(!has_first_name);
            effects.settings_update_count += settings.max_stored_size.unwrap_or(0);
            *effects.creation_counts.entry(default_branch).or_default() += 1;
            unused_index += 1;
            repositories.rename_repository(credential, &name, &build_name(round, unused_index)).await?;
        }
    }
    Ok(effects)
}

impl Simulation {
    /// Returns the outcomes that the duplicates of `request` have got.
    async fn send_duplicates(&self, request: KeyedRequest) -> Vec<Outcome> {
        let send_attempt = async |_| {
            sleep(sample_duration(MAX_START_DELAY)).await;
            let attempt = async move |cluster| run_with_stalls(request.execute_attempt(cluster)).await;
            convert_result(run_command(&self.choose_machine(), attempt).await)
        };
        join_all((0..DUPLICATE_COUNT).map(send_attempt)).await.into_iter().flatten().collect()
    }

    async fn repeat_until_decided(&self, request: KeyedRequest) -> Result<Outcome, Violation> {
        let deadline = Instant::now() + STATE_TIMEOUT;
        while Instant::now() < deadline {
            let attempt = async move |cluster| request.execute_attempt(cluster).await;
            match convert_result(run_command(&self.choose_machine(), attempt).await) {
                Some(outcome) => return Ok(outcome),
                None => sleep(RETRY_INTERVAL).await,
            }
        }
        Err(Violation(format!("liveness: no outcome for {request:?}")))
    }

    /// Kills and starts one node at a time until `is_finished`.
    async fn restart_random_nodes(&self, is_finished: &Cell<bool>) {
        while !is_finished.get() {
            sleep(sample_duration(Duration::from_secs(8))).await;
            let machine = self.choose_machine();
            machine.kill_process();
            sleep(sample_duration(Duration::from_secs(1))).await;
            machine.start_process(false);
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// Returns the requests of the round with their outcomes.
    async fn run_duplicate_round(&self, round: usize) -> Result<Vec<(KeyedRequest, Outcome)>, Violation> {
        let build_request =
            |index| KeyedRequest { round, index, operation: choose_weighted(&OPERATION_WEIGHTS) };
        let (requests, is_finished) =
            (Vec::from_iter((0..REQUEST_COUNT).map(build_request)), Cell::new(false));
        self.network.conditions.lock().loss_probability = choose_item(&[0.0, 0.01, 0.05]);
        is_finished.set(sample_bool(0.5));
        let send_requests = async {
            let outcomes = join_all(requests.iter().map(|request| self.send_duplicates(*request))).await;
            is_finished.set(true);
            outcomes
        };
        let (duplicate_outcomes, ()) = join(send_requests, self.restart_random_nodes(&is_finished)).await;
        self.settle_cluster().await?;
        let mut decided_requests = Vec::new();
        for (request, outcomes) in requests.into_iter().zip(duplicate_outcomes) {
            let outcome = self.repeat_until_decided(request).await?;
            if outcomes.iter().any(|other| *other != outcome) {
                return Err(Violation(format!(
                    "outcome: {request:?} got {outcomes:?}, and then {outcome:?}"
                )));
            }
            decided_requests.push((request, outcome));
        }
        Ok(decided_requests)
    }
}

#[test]
fn keyed_catalog_request_has_either_one_effect_or_a_rejection() {
    run_sequence(&[], 4, async |simulation| {
        let mut rounds = Vec::new();
        for round in 0..ROUND_COUNT {
            rounds.push(simulation.run_duplicate_round(round).await?);
        }
        // The count changes the names, so it follows the attempts that have outlasted their clients.
        sleep(STATE_TIMEOUT).await;
        for decided_requests in &rounds {
            let requests = decided_requests.iter().map(|(request, _)| *request).collect();
            let count = async move |cluster| count_effects(cluster, requests).await;
            let actual = run_command(&simulation.choose_machine(), count).await.unwrap();
            let expected = compute_expected_effects(decided_requests);
            if actual != expected {
                return Err(Violation(format!(
                    "effects: {actual:?}, expected {expected:?} of {decided_requests:?}"
                )));
            }
        }
        for expected in [Outcome::Committed, Outcome::Rejected] {
            assert!(
                rounds.iter().flatten().any(|(_, outcome)| *outcome == expected),
                "no request is {expected:?}"
            );
        }
        Ok(())
    });
}
