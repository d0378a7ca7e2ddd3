//! Applies queued changes to the current tip of their branch, and commits them with one transaction.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use refquorum_git::merge::{AncestorCache, AppliedChange, BatchBuilder, MergeError};
use refquorum_git::{Error as GitError, PackData, Reservation, ShortagePolicy};
use refquorum_types::{Actor, ClusterVersion, LandingActor, ObjectId};

use super::outcome::{Failure, LandingResult, Outcome, convert_error, convert_rejection, is_rejection};
use super::queue::{QUEUE_TIMEOUT, QueuedChange};
use crate::admission::MAX_LARGE_BUILD_COUNT;
use crate::environment::BlockingPool;
use crate::repository::landing_receipts::BranchState;
use crate::{Error, NodeContext, Receipt, RefError, RefUpdate, Repository, Result, Writer};

/// Bounds the work that `max_landing_cost` does not measure, such as walks of the history and reads from the disk.
const BUILD_TIMEOUT: Duration = Duration::from_secs(15);

/// What a replica keeps of a branch between its batches.
pub(super) struct BranchCache {
    ancestors: AncestorCache,
    charged_size: usize,
    reservation: Reservation,
}

impl BranchCache {
    pub fn new(context: &NodeContext) -> Self {
        let reservation = context.memory_budget.create_read_reservation(ShortagePolicy::Fail);
        Self { ancestors: AncestorCache::default(), charged_size: 0, reservation }
    }

    /// Keeps `ancestors` if the memory budget allows it.
    fn store_ancestors(&mut self, context: &NodeContext, ancestors: AncestorCache) {
        let growth = ancestors.estimate_memory().saturating_sub(self.charged_size);
        match self.reservation.charge_bytes(growth) {
            Ok(()) => (self.ancestors, self.charged_size) = (ancestors, self.charged_size + growth),
            Err(_) => *self = Self::new(context),
        }
    }
}

/// The outcomes of the first of some changes. They hold once `receipts` have committed.
struct Batch {
    outcomes: Vec<Outcome>,
    receipts: Vec<Receipt>,
    new_tip: ObjectId,
    pack: Bytes,
}

/// Answers some of `changes`, and returns those that need another batch.
pub(super) async fn land_batch(cache: &mut BranchCache, mut changes: Vec<QueuedChange>) -> Vec<QueuedChange> {
    let outcome = match try_batch(cache, &mut changes).await {
        Ok(Ok(outcomes)) => {
            changes
                .drain(..outcomes.len())
                .zip(outcomes)
                .for_each(|(change, outcome)| change.send_outcome(outcome));
            return changes;
        }
        // The next batch finds out whose key is rejected.
        Ok(Err(RefError::Stale { .. } | RefError::RejectedKey)) => return changes,
        Ok(Err(error)) => convert_rejection(error),
        Err(error) => convert_error(error),
    };
    match outcome {
        // The next batch finds out whose token it is.
        Err(Failure::RevokedToken | Failure::InvalidToken(_)) => {}
        _ if is_rejection(&outcome) && changes.len() > 1 => {
            changes.iter_mut().for_each(|change| change.is_isolated = true)
        }
        _ => changes.drain(..).for_each(|change| change.send_outcome(outcome.clone())),
    }
    changes
}

/// Rejects and removes the changes whose credentials have become invalid, and returns the final outcomes of the first
/// of the others.
async fn try_batch(
    cache: &mut BranchCache,
    changes: &mut Vec<QueuedChange>,
) -> Result<Result<Vec<Outcome>, RefError>> {
    let (repository, target) = (changes[0].repository.clone(), changes[0].request.target.clone());
    let context = &repository.repositories.context;
    for QueuedChange { writer, .. } in &mut *changes {
        writer.credential = context.renew_credential(writer.credential);
    }
    // This read follows the arrival of each change, so an outcome that needs no transaction is final.
    let branch = repository.read_branch_state(&target).await?;
    for change in std::mem::take(changes) {
        match context.confirm_credential(change.writer.credential).await {
            Ok(()) => changes.push(change),
            Err(error) => change.send_outcome(convert_error(error)),
        }
    }
    let digests = changes.iter().flat_map(|change| change.identity.list_digests()).collect();
    let search = repository.find_landing_receipts(&branch, digests);
    let Some(tip) = branch.tip else {
        let receipts = search.await?;
        let build_outcome = |change: &QueuedChange| match change.identity.find_receipt(&receipts) {
            Some(receipt) if !receipt.needs_ancestry_check() => receipt.build_outcome(true),
            _ => Ok(LandingResult::MissingTarget),
        };
        return Ok(Ok(changes.iter().map(build_outcome).collect()));
    };
    let tip_pin = repository.pin_objects(vec![tip]).await?;
    if !tip_pin.is_complete() {
        // The branch has been rewritten and collected since the read.
        return Ok(Ok(Vec::new()));
    }
    let key_digests = changes.iter().filter_map(|change| change.request.key_digest).collect();
    // Few requests are repetitions, so the first build does not wait for the searches.
    let (earlier_receipts, rejected_keys, mut batch) = tokio::join!(
        biased;
        search,
        repository.find_rejected_keys(key_digests),
        run_build(&repository, cache, tip, changes, Vec::new())
    );
    let (earlier_receipts, mut rejected_keys) = (earlier_receipts?, rejected_keys?);
    if !earlier_receipts.is_empty() {
        drop(batch);
        let are_repetitions: Vec<_> =
            changes.iter().map(|change| change.identity.find_receipt(&earlier_receipts).is_some()).collect();
        let rebuilt_batch = run_build(&repository, cache, tip, changes, earlier_receipts).await?;
        let fails_repetition = (rebuilt_batch.outcomes.iter().zip(are_repetitions))
            .any(|(outcome, is_repetition)| is_repetition && outcome.is_err());
        // The receipt may be of a batch that another replica has committed after the read of `tip`.
        if fails_repetition && !repository.read_branch_state(&target).await?.has_same_batch(&branch) {
            return Ok(Ok(Vec::new()));
        }
        batch = Ok(rebuilt_batch);
    }
    let batch = batch?;
    // A change that is rejected again keeps the cause of its rejection.
    rejected_keys.retain(|digest| batch.receipts.iter().any(|receipt| receipt.digest == *digest));
    if !rejected_keys.is_empty() {
        let has_rejected_key = |change: &mut QueuedChange| {
            let request = &change.request;
            !request.change.is_dry_run
                && request.key_digest.is_some_and(|digest| rejected_keys.contains(&digest))
        };
        for change in changes.extract_if(.., has_rejected_key) {
            change.send_outcome(convert_rejection(RefError::RejectedKey));
        }
        return Ok(Ok(Vec::new()));
    }
    commit_batch(&repository, &branch, changes, batch).await
}

/// Runs [`build_batch`]. Only a build that needs much memory waits for the other such builds of its repository.
async fn run_build(
    repository: &Repository,
    cache: &mut BranchCache,
    tip: ObjectId,
    changes: &mut Vec<QueuedChange>,
    earlier_receipts: Vec<Receipt>,
) -> Result<Batch> {
    let admission = &repository.handle.admission;
    let mut permit = admission.large_builds.try_acquire().ok();
    loop {
        if let Some(result) =
            try_build(repository, cache, tip, changes, earlier_receipts.clone(), permit.is_some()).await
        {
            return result;
        }
        let token_id =
            changes.first().and_then(|change| Some(change.writer.credential.get_revocation_key()?.id));
        permit = tokio::time::timeout(QUEUE_TIMEOUT, admission.acquire_large_build(token_id)).await.ok();
        if permit.is_none() {
            return Err(Error::Overloaded(format!(
                "the change has waited {QUEUE_TIMEOUT:?} for the {MAX_LARGE_BUILD_COUNT} large landings that this repository may run at a time"
            )));
        }
    }
}

/// Runs [`build_batch`] on a blocking thread. Returns `None` if its first change needs `may_be_large`.
async fn try_build(
    repository: &Repository,
    cache: &mut BranchCache,
    tip: ObjectId,
    changes: &mut Vec<QueuedChange>,
    earlier_receipts: Vec<Receipt>,
    may_be_large: bool,
) -> Option<Result<Batch>> {
    let context = &repository.repositories.context;
    let (mut ancestors, task_changes) = (std::mem::take(&mut cache.ancestors), std::mem::take(changes));
    let mut reservation = context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
    let guard = reservation.create_cancellation_guard();
    if !may_be_large {
        reservation.restrict_to_small_size();
    }
    reservation
        .hold_while_small(repository.handle.admission.validation_threads.clone().acquire_owned().await);
    let task_repository = repository.clone();
    let task = move || {
        let result =
            build_batch(&task_repository, &reservation, &mut ancestors, tip, &task_changes, earlier_receipts);
        let has_answer = result.as_ref().is_ok_and(|batch| batch.outcomes.first().is_none_or(Result::is_ok));
        ((has_answer || !reservation.has_exceeded_restriction()).then_some(result), ancestors, task_changes)
    };
    let mut build = context.run_in_pool(BlockingPool::NormalPriority, task);
    let (result, ancestors, task_changes) = match tokio::time::timeout(BUILD_TIMEOUT, &mut build).await {
        Ok(output) => output,
        Err(_) => {
            drop(guard);
            build.await
        }
    };
    *changes = task_changes;
    cache.store_ancestors(context, ancestors);
    result
}

/// Applies the first of `changes`, except for those that have one of `receipts`. Blocks.
fn build_batch(
    repository: &Repository,
    reservation: &Reservation,
    ancestors: &mut AncestorCache,
    tip: ObjectId,
    changes: &[QueuedChange],
    mut receipts: Vec<Receipt>,
) -> Result<Batch> {
    let context = &repository.repositories.context;
    let time = context.estimate_cluster_time();
    let unix_seconds = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    let reader = repository.get_reader().with_reservation(reservation);
    let mut builder = BatchBuilder::new(reader, ancestors, tip, unix_seconds)?;
    let (mut outcomes, earlier_receipt_count) = (Vec::new(), receipts.len());
    for change in changes {
        let outcome = match apply_change(context, &mut builder, change, &mut receipts) {
            Ok(outcome) => outcome,
            Err(MergeError::Conflict(paths)) => Ok(LandingResult::Conflict(paths)),
            Err(error @ MergeError::IncompleteIndex) => Err(Failure::Overloaded(error.to_string())),
            Err(MergeError::Other(error)) if is_reservation_error(&error) => {
                // The earlier changes have used part of the memory and the time, so a later one starts the next batch.
                if outcomes.is_empty() {
                    outcomes.push(match reader.check_cancellation() {
                        Ok(()) => convert_error(error.into()),
                        Err(_) => Err(Failure::Overloaded(format!(
                            "the change was not applied within {BUILD_TIMEOUT:?}"
                        ))),
                    });
                }
                break;
            }
            Err(MergeError::Other(error)) => convert_error(error.into()),
        };
        outcomes.push(outcome);
        if builder.is_full() {
            break;
        }
    }
    receipts.drain(..earlier_receipt_count);
    let (new_tip, pack) = (builder.get_tip(), builder.build_pack()?);
    // The validation of the pack may wait for memory, so it must not find that of the build still reserved.
    let pack_reservation = context.memory_budget.create_reservation(ShortagePolicy::Exceed);
    pack_reservation.charge_bytes(pack.len())?;
    Ok(Batch { outcomes, receipts, new_tip, pack: pack_reservation.attach_bytes(pack) })
}

/// A cancellation is an I/O error.
fn is_reservation_error(error: &GitError) -> bool {
    matches!(
        error,
        GitError::LimitExceeded { name: "memory_budget", .. }
            | GitError::MemoryShortage { .. }
            | GitError::Io(_)
    )
}

/// Adds `change` to `builder` and its receipt to `receipts`, unless it repeats a request that has one of those.
fn apply_change(
    context: &NodeContext,
    builder: &mut BatchBuilder<'_>,
    QueuedChange { repository, request, identity, source, .. }: &QueuedChange,
    receipts: &mut Vec<Receipt>,
) -> Result<Outcome, MergeError> {
    let tip = builder.get_tip();
    if let Some(receipt) = identity.find_receipt(receipts) {
        return Ok(
            receipt.build_outcome(!receipt.needs_ancestry_check() || builder.reaches_commit(&receipt.oid)?)
        );
    } else if request.old_oid.is_some_and(|expected| expected != tip) {
        return Ok(Ok(LandingResult::Stale { expected: request.old_oid, actual: Some(tip) }));
    }
    let AppliedChange { oid: new_oid, skipped_oids } =
        builder.add_change(&request.change, &source.unreplicated_oids)?;
    if !request.change.is_dry_run {
        let receipt = identity.build_receipt(repository, new_oid, receipts);
        receipts.push(Receipt { header_digest: request.header_digest, ..receipt });
    }
    Ok(Ok(match (builder.get_tip() != tip).then_some(tip) {
        old_oid if !skipped_oids.is_empty() && context.has_version(ClusterVersion::V8) => {
            LandingResult::Skipped { old_oid, new_oid, skipped_oids }
        }
        Some(old_oid) => LandingResult::Landed { old_oid, new_oid },
        None => LandingResult::Unchanged(new_oid),
    }))
}

/// Returns the tokens of the changes that have moved the tip. A node of release 0.7.0 would not store them.
fn build_batch_actor(
    context: &NodeContext,
    changes: &[QueuedChange],
    outcomes: &[Outcome],
) -> Option<Arc<Actor>> {
    let build_landing = |(change, outcome): (&QueuedChange, &Outcome)| match *outcome {
        Ok(
            LandingResult::Landed { new_oid, .. } | LandingResult::Skipped { old_oid: Some(_), new_oid, .. },
        ) => {
            let actor = context.build_actor(&change.writer.credential)?;
            Some(LandingActor { oid: new_oid, token_id: actor.token_id, subject: actor.subject.clone() })
        }
        _ => None,
    };
    let landings = Vec::from_iter(changes.iter().zip(outcomes).filter_map(build_landing));
    (context.has_version(ClusterVersion::V8) && !landings.is_empty())
        .then(|| Arc::new(Actor::from_landings(landings)))
}

async fn commit_batch(
    repository: &Repository,
    branch: &BranchState,
    changes: &[QueuedChange],
    Batch { outcomes, receipts, new_tip, pack }: Batch,
) -> Result<Result<Vec<Outcome>, RefError>> {
    if receipts.is_empty() {
        return Ok(Ok(outcomes));
    }
    let context = &repository.repositories.context;
    let has_receipt = |change: &&QueuedChange| change.identity.find_receipt(&receipts).is_some();
    let writers: Vec<_> =
        changes[..outcomes.len()].iter().filter(has_receipt).map(|change| &change.writer).collect();
    let update =
        RefUpdate { name: changes[0].request.target.clone(), old_oid: branch.tip, new_oid: Some(new_tip) };
    let mut writer = Writer::combine_writers(context, &writers);
    if let Some(actor @ None) = &mut writer.actor_override {
        *actor = build_batch_actor(context, changes, &outcomes);
    }
    // All changes of the branch wait for this validation, so it has the priority of the build.
    writer.validation_pool = BlockingPool::NormalPriority;
    let commands = repository.build_landing_commands(branch, &receipts).await?;
    let (key_check, pack) = (branch.build_key_check(&receipts), Some(PackData::Memory(pack)));
    let results = repository.update_keyed_refs(&writer, &[update], commands, None, key_check, pack).await?;
    if let Some(error) =
        results.into_iter().filter_map(Result::err).min_by_key(|error| *error == RefError::AtomicFailure)
    {
        return Ok(Err(error));
    }
    let landed_count = outcomes
        .iter()
        .filter(|outcome| {
            matches!(
                outcome,
                Ok(LandingResult::Landed { .. } | LandingResult::Skipped { old_oid: Some(_), .. })
            )
        })
        .count();
    context.counters.landed_changes.inc_by(landed_count as u64);
    context.counters.landed_batches.inc();
    Ok(Ok(outcomes))
}
