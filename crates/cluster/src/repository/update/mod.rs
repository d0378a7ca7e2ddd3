//! Updates of refs: checks, pack validation, replication of the objects, and the transaction.

mod large_updates;
mod objects;
mod scope_limit;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashSet;
use refquorum_git::{ObjectKind, PackData};
use refquorum_replication::{
    Command, Guard, Priority, ReadError, Registers, Rejection, Selector, TransactionId, UpdateOutcome,
    UpdateRequest, Value, estimate_size,
};
use refquorum_storage::Pin;
use refquorum_types::{MAX_REF_NAME_DEPTH, ObjectId, RefName, RefTarget, iterate_ancestors};
use tokio::time::Instant;

pub(super) use self::large_updates::{MAX_LARGE_SIZE_IN_FLIGHT, ObservedLocks};
use self::large_updates::{MAX_SMALL_SIZE, MAX_TRANSACTION_SIZE};
pub use self::objects::MAX_INLINE_PACK_SIZE;
use crate::admission::Turn;
use crate::environment::BlockingPool;
use crate::object_transfer::pushed_pack::PushedPack;
use crate::replica_host::{Event, ReadOptions, list_common_tips};
use crate::repository::catalog::ROOT_NAME;
use crate::repository::claims::Claim;
use crate::repository::history::SearchScope;
use crate::{Error, MutableSettings, Repository, Result};

/// Bounds the names of one request that are directories of another of its names. Every replica visits all
/// refs in the directory of each name, so nested names multiply the time and memory of a transaction.
const MAX_UPDATED_DIRECTORY_COUNT: usize = 8;
/// Bounds the transactions of one update whose refs change their versions but keep the expected values.
const MAX_SUPERSEDED_COUNT: usize = 16;
/// A push releases the turn of its ref if the node that has proxied it does not answer in this time.
const CLAIM_TURN_TIMEOUT: Duration = Duration::from_millis(50);

/// One compare-and-swap. `None` means absent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefUpdate {
    pub name: RefName,
    pub old_oid: Option<ObjectId>,
    pub new_oid: Option<ObjectId>,
}

/// Why one update was rejected. It did not happen and never will.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefError {
    /// Scripts that retry a push match Git's words `cannot lock ref`.
    #[error("stale ref: cannot lock ref: expected {}, actual {}", describe_oid(.expected), describe_oid(.actual))]
    Stale { expected: Option<ObjectId>, actual: Option<ObjectId> },
    #[error("name conflicts with {other}")]
    NameConflict { other: RefName },
    #[error("invalid ref name: {reason}")]
    UnclonableName { reason: String },
    #[error("missing object {oid}")]
    MissingObject { oid: ObjectId },
    #[error("a branch must point to a commit, but {oid} is a {kind}")]
    NotCommit { oid: ObjectId, kind: ObjectKind },
    #[error("deleting the default branch is not allowed")]
    DeletesDefaultBranch,
    #[error("the repository's refs exceed the limit of {max_size} bytes; delete some before creating more")]
    TooManyRefs { max_size: usize },
    #[error(
        "the refs in the token's scope and their idempotency receipts of 24 hours exceed {max_size} bytes \
         (max_scope_percent); delete some refs or let receipts expire"
    )]
    ScopeFull { max_size: usize },
    #[error("the request updates this ref more than once")]
    Duplicate,
    #[error("atomic update failed for another ref")]
    AtomicFailure,
}

fn is_internal((_, command): &(usize, Command)) -> bool {
    command.expected.iter().chain(&command.new).any(|value| value.get_data().is_some())
}

/// Returns a request that fails if the repository is renamed or deleted after `registers`.
fn build_guarded_request(commands: Vec<Command>, registers: &Registers) -> UpdateRequest {
    let guard = Guard { name: ROOT_NAME.clone(), expected: registers.get_value(ROOT_NAME.as_str()).cloned() };
    UpdateRequest { commands, guard: Some(guard), ..UpdateRequest::default() }
}

/// Returns the size of the transaction of `updates`, which includes the registers in the directories of its names.
fn measure_updates(updates: &[RefUpdate], registers: &Registers) -> Result<usize> {
    let size: usize = updates.iter().map(|update| estimate_size(&update.name, None)).sum();
    if size > MAX_TRANSACTION_SIZE {
        return Err(Error::InvalidRequest(format!(
            "{size} bytes of refs, at 64 and the name for each, exceed max_transaction_size={MAX_TRANSACTION_SIZE}"
        )));
    }
    let is_too_deep = |name: &&str| {
        name.split('/').nth(MAX_REF_NAME_DEPTH).is_some() && registers.get_value(name).is_none()
    };
    if let Some(name) = updates.iter().map(|update| update.name.as_str()).find(is_too_deep) {
        return Err(Error::InvalidRequest(format!(
            "the components of {name} exceed max_ref_name_depth={MAX_REF_NAME_DEPTH}"
        )));
    }
    let mut covered = updates.iter().flat_map(|update| registers.iterate_descendants(&update.name));
    let covered_size = covered.try_fold(0, |sum, (name, _)| {
        Some(sum + estimate_size(name, None)).filter(|sum| *sum <= MAX_SMALL_SIZE)
    });
    Ok(covered_size.map_or(MAX_TRANSACTION_SIZE, |covered_size| size + covered_size))
}

fn describe_oid(oid: &Option<ObjectId>) -> String {
    oid.map_or_else(|| "no ref".into(), |oid| oid.to_string())
}

/// The progress of one call of [`Repository::update_refs`].
struct Push<'a> {
    repository: &'a Repository,
    is_atomic: bool,
    results: Vec<Result<(), RefError>>,
    /// The updates that have not failed, with their indexes in `results`.
    commands: Vec<(usize, Command)>,
    /// See [`Repository::update_refs_and_registers`].
    local_guard: Option<Guard>,
    /// The result of [`measure_updates`].
    size: usize,
    /// Set once a read has covered the names, which makes a failed check against the local refs final.
    has_barrier: bool,
    /// Set once a read has covered all refs, which makes a missing object final.
    has_full_barrier: bool,
    turn: Option<Turn<'a>>,
    pins: Vec<Pin>,
    /// The settings under which a pack was stored without a barrier, so that they may have been outdated.
    assumed_settings: Option<MutableSettings>,
    /// The stored objects on which the attachment depends.
    prerequisites: Vec<ObjectId>,
    /// The objects in the attachment.
    attached_oids: HashSet<ObjectId>,
    pushed_pack: Option<Arc<PushedPack>>,
}

impl Repository {
    /// Applies `updates` with the objects in `pack`, and returns the result of each. Without `is_atomic`,
    /// the updates that pass their checks commit together and the others fail by themselves.
    pub async fn update_refs(
        &self,
        updates: &[RefUpdate],
        is_atomic: bool,
        pack: Option<PackData>,
    ) -> Result<Vec<Result<(), RefError>>> {
        self.update_refs_and_registers(updates, Vec::new(), None, is_atomic, pack).await
    }

    /// Like [`Self::update_refs`], with `commands` on internal registers. Their results follow the others.
    ///
    /// The last command is stale unless `local_guard` holds in the snapshot from which the transaction is built.
    /// That snapshot includes every transaction that has written one of the refs.
    pub(crate) async fn update_refs_and_registers(
        &self,
        updates: &[RefUpdate],
        commands: Vec<Command>,
        local_guard: Option<Guard>,
        is_atomic: bool,
        pack: Option<PackData>,
    ) -> Result<Vec<Result<(), RefError>>> {
        self.repositories.context.check_load()?;
        let mut push = Push::new(self, updates, commands, is_atomic)?;
        push.local_guard = local_guard;
        match push.run_steps(pack).await {
            Err(Error::NoQuorum(_)) if self.has_left_seat() => return Err(Error::Moved),
            Err(Error::Git(_)) if self.handle.transfer.gate.is_deleted() => return Err(Error::Moved),
            result => result?,
        }
        if let ([update], [result, ..]) = (updates, &push.results[..]) {
            self.record_result(&update.name, result);
        }
        Ok(push.results)
    }

    fn build_refusal(&self) -> Error {
        match self.handle.get_divergence() {
            Some(_) => Error::NoQuorum(ReadError::Diverged.to_string()),
            None => self.repositories.context.build_no_quorum_error(Error::describe_refused_update()),
        }
    }

    fn has_left_seat(&self) -> bool {
        self.repositories.context.membership.get_voting_group(self.handle.id.group).is_none()
    }

    fn record_result(&self, name: &RefName, result: &Result<(), RefError>) {
        let starvation = &self.handle.admission.starvation;
        match result {
            Ok(()) => starvation.record_win(name),
            Err(RefError::Stale { .. }) => {
                starvation.record_loss(name);
                self.reserve_if_starved(name);
            }
            Err(_) => {}
        }
    }

    /// Records that a client that may want to push `name` has been told its value.
    pub fn record_push_advertisement(&self, name: &RefName, oid: ObjectId) {
        self.handle.admission.starvation.record_advertisement(name, oid);
        self.reserve_if_starved(name);
    }

    /// Records that a client of [`Self::record_push_advertisement`] has sent a push, of any ref.
    pub fn record_push_request(&self, name: &RefName) {
        self.handle.admission.starvation.record_push(name);
    }

    fn reserve_if_starved(&self, name: &RefName) {
        if self.handle.admission.starvation.take_reservation(name) {
            self.repositories
                .replicas
                .submit_events(&self.handle, [Event::HoldBallot(name.clone(), Priority::Reserved)]);
        }
    }
}

impl<'a> Push<'a> {
    fn new(
        repository: &'a Repository,
        updates: &[RefUpdate],
        commands: Vec<Command>,
        is_atomic: bool,
    ) -> Result<Self> {
        let max_count = repository.repositories.context.config.limits.max_refs_per_push;
        if updates.len() > max_count {
            return Err(Error::InvalidRequest(format!(
                "{} updates exceed max_refs_per_push={max_count}",
                updates.len()
            )));
        }
        let to_value = |oid: Option<ObjectId>| oid.map(|oid| Value::Object(RefTarget { oid, peeled: None }));
        let to_command = |update: &RefUpdate| Command {
            name: update.name.clone(),
            expected: to_value(update.old_oid),
            new: to_value(update.new_oid),
        };
        let commands_size: usize = commands.iter().map(|command| estimate_size(&command.name, None)).sum();
        let mut push = Self {
            repository,
            is_atomic,
            results: vec![Ok(()); updates.len() + commands.len()],
            commands: updates.iter().map(to_command).chain(commands).enumerate().collect(),
            local_guard: None,
            size: measure_updates(updates, &repository.handle.get_registers())? + commands_size,
            has_barrier: repository.has_full_barrier,
            has_full_barrier: repository.has_full_barrier,
            turn: None,
            pins: Vec::new(),
            assumed_settings: None,
            prerequisites: Vec::new(),
            attached_oids: HashSet::default(),
            pushed_pack: None,
        };
        let mut seen_names = HashSet::default();
        let repeated_names: HashSet<_> = updates
            .iter()
            .map(|update| &update.name)
            .filter(|name| !seen_names.insert(name.as_str()))
            .collect();
        let is_too_nested = |name: &&RefName| {
            let mut directories = iterate_ancestors(name.as_str()).filter(|name| seen_names.contains(name));
            directories.nth(MAX_UPDATED_DIRECTORY_COUNT).is_some()
        };
        if let Some(name) = updates.iter().map(|update| &update.name).find(is_too_nested) {
            return Err(Error::InvalidRequest(format!(
                "the updated names that are directories of {name} exceed \
                 max_updated_directory_count={MAX_UPDATED_DIRECTORY_COUNT}"
            )));
        }
        let check_update = |update: &RefUpdate| match update.new_oid {
            _ if repeated_names.contains(&update.name) => Some(RefError::Duplicate),
            None if update.name == *repository.get_default_branch() => Some(RefError::DeletesDefaultBranch),
            None => None,
            Some(_) => update
                .name
                .check_clonable()
                .err()
                .map(|error| RefError::UnclonableName { reason: error.reason }),
        };
        push.fail_commands(
            updates
                .iter()
                .enumerate()
                .filter_map(|(index, update)| Some((index, check_update(update)?)))
                .collect(),
        );
        Ok(push)
    }

    /// Fails the commands at the given indexes of `commands`, and all others too if the push is atomic.
    fn fail_commands(&mut self, failures: Vec<(usize, RefError)>) {
        if self.is_atomic && !failures.is_empty() {
            self.results.fill(Err(RefError::AtomicFailure));
        }
        for (index, error) in failures {
            self.results[self.commands[index].0] = Err(error);
        }
        self.commands.retain(|(index, _)| self.results[*index].is_ok());
    }

    fn reject_commands(&mut self, rejections: Vec<(usize, Rejection)>) {
        let get_oid = |value: &Option<Value>| value.as_ref().and_then(Value::get_oid);
        let failures = rejections.into_iter().filter_map(|(index, rejection)| match rejection {
            Rejection::Stale { actual } => Some((
                index,
                RefError::Stale {
                    expected: get_oid(&self.commands[index].1.expected),
                    actual: get_oid(&actual),
                },
            )),
            Rejection::NameConflict { other } => Some((index, RefError::NameConflict { other })),
            Rejection::SizeLimit { max_size } => Some((index, RefError::TooManyRefs { max_size })),
            // The next request checks the new root.
            Rejection::GuardFailed => None,
        });
        self.fail_commands(failures.collect());
    }

    fn build_request(&self, registers: &Registers) -> UpdateRequest {
        build_guarded_request(self.commands.iter().map(|(_, command)| command.clone()).collect(), registers)
    }

    /// Runs `task`, whose time is proportional to the size of the update.
    async fn run_sized_task<T: Send + 'static>(&self, task: impl FnOnce() -> T + Send + 'static) -> T {
        match self.size {
            ..=MAX_SMALL_SIZE => task(),
            _ => self.repository.repositories.context.run_in_pool(BlockingPool::NormalPriority, task).await,
        }
    }

    /// Checks the commands against the local refs. Returns false if a failure still needs a barrier.
    async fn check_commands(&mut self) -> Result<bool> {
        loop {
            let registers = self.repository.handle.get_registers();
            let root_result = self.repository.check_root(&registers);
            let request = self.build_request(&registers);
            let rejections = self.run_sized_task(move || request.find_register_rejections(&registers)).await;
            if rejections.is_empty() && root_result.is_ok() {
                return Ok(true);
            } else if !self.has_barrier {
                return Ok(false);
            }
            root_result?;
            self.reject_commands(rejections);
        }
    }

    async fn run_barrier(&mut self, covers_all_refs: bool) -> Result<()> {
        let selectors = match covers_all_refs {
            true => [Selector::Prefix("".into())].into_iter().collect(),
            false => self.commands.iter().map(|(_, command)| Selector::Name(command.name.clone())).collect(),
        };
        // Nothing has been proposed yet, so another replica can take the push unless it has a spooled pack.
        let waits_while_lagging = self.repository.has_full_barrier || self.repository.waits_while_lagging();
        self.repository
            .run_read(selectors, &[], ReadOptions { waits_while_lagging, is_deferrable: false })
            .await?;
        self.has_barrier = true;
        self.has_full_barrier |= covers_all_refs;
        Ok(())
    }

    async fn run_steps(&mut self, pack: Option<PackData>) -> Result<()> {
        let repository = self.repository;
        let is_small = !matches!(pack, Some(PackData::File(_)));
        self.turn = loop {
            if self.check_commands().await? {
                // Nothing is stored or proposed under a cached name or an outdated revocation list.
                repository.confirm_root().await?;
                let turn = match &self.commands[..] {
                    [(_, command), others @ ..] if is_small && others.iter().all(is_internal) => {
                        Some(repository.handle.admission.wait_for_turn(&command.name).await?)
                    }
                    _ => None,
                };
                if self.check_commands().await? {
                    break turn;
                }
            }
            self.run_barrier(false).await?;
        };
        let _permit =
            if is_small { Some(repository.handle.admission.wait_for_capacity().await?) } else { None };
        let share = match is_small && repository.repositories.has_contention.load(Ordering::Relaxed) {
            true => Some(repository.handle.admission.wait_for_share().await?),
            false => None,
        };
        repository.check_token().await?;
        let scope = if pack.is_some() { SearchScope::AllSeats } else { SearchScope::Majority };
        let attachment = match pack {
            Some(data) if !self.commands.is_empty() => self.store_pack(data).await?,
            _ => Some(Bytes::new()),
        };
        self.resolve_new_values(scope).await?;
        if !repository.entry.has_only_valid_objects {
            Box::pin(self.audit_new_values()).await?;
        }
        // Objects that came with an earlier request may be on this replica only.
        let mut stored_oids = self.list_oids(|command| &command.new);
        stored_oids.retain(|oid| !self.attached_oids.contains(oid));
        if !self.commands.is_empty() {
            stored_oids.append(&mut self.prerequisites);
        }
        Box::pin(self.replicate_new_values(stored_oids)).await?;
        if let Some(spare_nodes) =
            repository.repositories.replicas.list_spare_incomplete_replicas(&repository.handle.id)
        {
            Box::pin(self.replicate_all_values(&spare_nodes)).await?;
        }
        self.commit_commands(attachment.unwrap_or_default()).await?;
        if let Some(share) = share.filter(|_| !self.commands.is_empty()) {
            share.record_commit(Instant::now());
        }
        Ok(())
    }

    /// Copies to a majority those of `wants` that are not evidently committed already.
    async fn replicate_new_values(&self, mut wants: Vec<ObjectId>) -> Result<()> {
        let Repository { repositories, handle, .. } = self.repository;
        let mut haves = self.list_oids(|command| &command.expected);
        let mut known_oids: HashSet<_> = haves.iter().copied().chain(list_common_tips(handle)).collect();
        // The replicas request a pushed pack by all of its new values.
        if self.pushed_pack.is_none() {
            wants.retain(|oid| known_oids.insert(*oid));
        }
        if wants.is_empty() {
            return Ok(());
        }
        haves.extend(self.pushed_pack.iter().flat_map(|pack| &pack.prerequisites));
        let pack_id = self.pushed_pack.as_ref().map(|pack| pack.id);
        repositories
            .replicas
            .replicate_objects(handle, wants, haves, pack_id, std::future::ready(true), &[])
            .await
    }

    fn list_oids(&self, get_value: fn(&Command) -> &Option<Value>) -> Vec<ObjectId> {
        self.commands.iter().filter_map(|(_, command)| get_value(command).as_ref()?.get_oid()).collect()
    }

    async fn commit_commands(&mut self, attachment: Bytes) -> Result<()> {
        let Repository { repositories, handle, proxied_write, .. } = self.repository;
        let (context, mut superseded_count) = (&repositories.context, 0);
        if self.commands.is_empty() {
            return Ok(());
        }
        context.require_cluster_time().await?;
        let growth = self.commands.iter().map(|(_, command)| command.compute_max_growth()).sum();
        let permit = self.repository.admit_update(self.size, growth).await?;
        self.check_scope_limit().await?;
        // Concurrent updates can take the exported repository above the threshold, but not above `max_refs_size`.
        let is_import = self.repository.allows_unordered_trees;
        let max_import_size = is_import.then_some(context.config.limits.max_refs_size as usize);
        let build_lock_error =
            || Error::Overloaded("another large update of the repository has taken the lock".into());
        while !self.commands.is_empty() {
            let registers = handle.get_registers();
            self.repository.check_root(&registers)?;
            if self
                .assumed_settings
                .as_ref()
                .is_some_and(|assumed| *assumed != self.repository.get_settings())
            {
                return Err(Error::Moved);
            }
            if permit.has_lost_lock(&registers) {
                return Err(build_lock_error());
            }
            if let Some(Guard { name, expected }) = &self.local_guard
                && registers.get_value(name.as_str()) != expected.as_ref()
            {
                self.reject_commands(vec![(self.commands.len() - 1, Rejection::Stale { actual: None })]);
                continue;
            }
            let mut request = UpdateRequest {
                attachment: attachment.clone(),
                max_import_size,
                ..self.build_request(&registers)
            };
            let proposer = context.ballot_clock.get_proposer();
            let id = TransactionId { proposer, counter: context.allocate_sequence().counter };
            request.commands.extend(permit.build_release_command());
            let build_transaction = move || (Arc::new(request.build_transaction(id, &registers)), request);
            let (transaction, mut request) = self.run_sized_task(build_transaction).await;
            request.fixed_transaction = Some(transaction.clone());
            let claim = Claim { repository: handle.id.clone(), transaction };
            if let Some(write) = proxied_write {
                let mut grant = repositories.claims.claim_transaction(*write, claim.clone());
                match tokio::time::timeout(CLAIM_TURN_TIMEOUT, &mut grant).await {
                    Ok(result) => result?,
                    Err(_) => {
                        self.turn = None;
                        grant.await?;
                    }
                }
            }
            self.repository.check_token().await?;
            request.authorization = self.repository.build_authorization();
            match repositories.replicas.update_registers(handle, request).await {
                UpdateOutcome::Committed => break,
                UpdateOutcome::Rejected(rejections) if matches!(rejections.last(), Some((index, Rejection::Stale { .. })) if *index == self.commands.len()) =>
                {
                    return Err(build_lock_error());
                }
                UpdateOutcome::Rejected(rejections) => self.reject_commands(rejections),
                UpdateOutcome::Refused => return Err(self.repository.build_refusal()),
                UpdateOutcome::Superseded if superseded_count < MAX_SUPERSEDED_COUNT => superseded_count += 1,
                UpdateOutcome::Superseded => {
                    return Err(Error::Overloaded("other updates keep changing the same refs".into()));
                }
                UpdateOutcome::Unknown if self.repository.has_left_seat() => {
                    let is_committed =
                        Box::pin(repositories.claims.settle_claim(&claim, context.node_id)).await?;
                    return if is_committed { Ok(()) } else { Err(Error::Moved) };
                }
                UpdateOutcome::Unknown => return Err(Error::from_unknown_update()),
            }
        }
        Ok(())
    }
}
