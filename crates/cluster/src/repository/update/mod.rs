//! Updates of refs. [`Update::run_stages`] has the order of the stages:
//!
//! | stage | job |
//! | --- | --- |
//! | [`streamed`] | Validates and stores a spooled pack beside its barrier, while the peers receive it. |
//! | [`admit`] | Rejects malformed and stale commands before their pack is read, and waits for capacity. |
//! | [`endorsed`] | Commits a small update without a barrier, in place of the later stages, if it passes every check. |
//! | [`validate`] | Checks the pack and the new values. It has no [`ConfirmedRepository`], so it stores nothing. |
//! | [`audit`] | Checks the stored objects that the new values add, if the repository may store invalid ones. |
//! | [`replicate`] | Stores the pack, and copies objects between this replica and a majority. |
//! | [`policy`] | Checks the commands against the settings, in the snapshot of each transaction. |
//! | [`commit`] | Proposes transactions until the update has a result. |

mod admit;
mod audit;
mod commit;
mod endorsed;
mod fast_forward;
#[cfg(test)]
mod lag_tests;
pub(super) mod landing;
mod large_updates;
mod policy;
mod replicate;
pub(super) mod resent_pushes;
mod scope_limit;
mod streamed;
#[cfg(test)]
mod tests;
mod validate;

use std::sync::Arc;

use refquorum_git::{Error as GitError, ObjectKind, PackData, ShortagePolicy};
use refquorum_replication::{Command, Guard, ReadError, Rejection, Selector, Value};
use refquorum_storage::Pin;
use refquorum_types::{Actor, ObjectId, RefName, RefTarget};
use smallvec::SmallVec;
use tokio::time::Instant;

use self::large_updates::MAX_SMALL_SIZE;
pub(super) use self::large_updates::{MAX_LARGE_SIZE_IN_FLIGHT, ObservedLocks};
use self::replicate::StoredPack;
use crate::admission::Turn;
use crate::context::push_stages::PushStage;
use crate::environment::BlockingPool;
use crate::object_transfer::attachment::MAX_INLINE_PACK_SIZE;
use crate::replica_host::ReadOptions;
use crate::repository::history::SearchScope;
use crate::repository::rejected_keys::KeyCheck;
use crate::{ConfirmedRepository, Credential, Error, ProxiedWrite, Repository, RequestDigest, Result};

/// Bounds the validations of one pack that follow a fetch of its missing objects.
const MAX_REVALIDATION_COUNT: usize = 4;

/// The client of an update, and its rights.
pub struct Writer {
    credential: Credential,
    /// Those of the other clients on whose behalf the update is made.
    other_credentials: Vec<Credential>,
    proxied_write: Option<ProxiedWrite>,
    /// See [`Self::set_pack_streams`].
    pack_streams: parking_lot::Mutex<Option<Arc<crate::PackStreams>>>,
    /// See [`Self::set_write_prefixes`].
    limited_prefixes: SmallVec<[Arc<str>; 2]>,
    namespace_prefixes: SmallVec<[Arc<str>; 2]>,
    /// Set for an administrator's import. See [`refquorum_git::CheckLevel::for_import`].
    pub is_import: bool,
    /// Set for an admin token, which `read_only` and `protected_refs` do not bind.
    pub is_admin: bool,
    /// That of the commands of a push that follows an advertisement, and that its HTTP library may send twice. Its outcome
    /// is unknown if the token has committed an equal push, unless it has got an advertisement of the old values since.
    pub push_digest: Option<RequestDigest>,
    /// The [`KeyedWrite::header_digest`](crate::KeyedWrite::header_digest) for the receipt of a keyed update.
    pub header_digest: Option<RequestDigest>,
    /// Replaces the credential's token in the history and in events, for an update on behalf of several tokens.
    pub actor_override: Option<Option<Arc<Actor>>>,
    /// Validates a pack that is too large for an async worker.
    pub(crate) validation_pool: BlockingPool,
}

impl Writer {
    /// `proxied_write` is the extension of a request that a peer has proxied.
    pub fn new(credential: Credential, proxied_write: Option<ProxiedWrite>) -> Self {
        let (pack_streams, limited_prefixes, namespace_prefixes) = Default::default();
        Self {
            credential,
            other_credentials: Vec::new(),
            proxied_write,
            pack_streams,
            limited_prefixes,
            namespace_prefixes,
            is_import: false,
            is_admin: false,
            push_digest: None,
            header_digest: None,
            actor_override: None,
            validation_pool: BlockingPool::LowPriority,
        }
    }
}

/// One compare-and-swap. `None` means absent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefUpdate {
    pub name: RefName,
    pub old_oid: Option<ObjectId>,
    pub new_oid: Option<ObjectId>,
}

impl RefUpdate {
    pub(super) fn build_command(&self) -> Command {
        let to_value = |oid: Option<ObjectId>| oid.map(|oid| Value::Object(RefTarget { oid, peeled: None }));
        Command { name: self.name.clone(), expected: to_value(self.old_oid), new: to_value(self.new_oid) }
    }
}

/// Why one update was rejected. It did not happen and never will.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefError {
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
    #[error("protected ref: only an admin token can {action}")]
    Protected { action: &'static str },
    #[error("read-only repository: only an admin token can write while read_only is set")]
    ReadOnly,
    #[error("the repository's refs exceed the limit of {max_size} bytes; delete some before creating more")]
    TooManyRefs { max_size: usize },
    #[error(
        "the refs in the token's scope and their idempotency receipts of 24 hours exceed {max_size} bytes \
         (max_scope_percent); delete some refs or let receipts expire"
    )]
    ScopeFull { max_size: usize },
    #[error("an earlier attempt with this idempotency key was rejected, which is final; use a new key")]
    RejectedKey,
    #[error("the request updates this ref more than once")]
    Duplicate,
    #[error("atomic update failed for another ref")]
    AtomicFailure,
}

fn describe_oid(oid: &Option<ObjectId>) -> String {
    oid.map_or_else(|| "no ref".into(), |oid| oid.to_string())
}

/// The progress of one call of [`Repository::update_refs`].
struct Update<'a> {
    repository: &'a Repository,
    writer: &'a Writer,
    is_atomic: bool,
    results: Vec<Result<(), RefError>>,
    /// The updates that have not failed, with their indexes in `results`.
    commands: Vec<(usize, Command)>,
    /// See [`Repository::update_refs_and_registers`].
    local_guard: Option<Guard>,
    /// See [`Repository::update_keyed_refs`].
    key_check: KeyCheck,
    /// The commands of a push that have failed a check, until [`Self::check_rejected_push`].
    unchecked_rejections: Vec<(usize, Command)>,
    /// The size of the transaction, which includes the registers in the directories of its names.
    size: usize,
    /// Set once a read has covered the names, which makes a failed check against the local refs final.
    has_barrier: bool,
    /// Set once a read has covered all refs, which makes a missing object final.
    has_full_barrier: bool,
    /// The indexes in `results` of the commands that are known to be fast-forwards.
    fast_forward_indexes: foldhash::HashSet<usize>,
    turn: Option<Turn<'a>>,
    pins: Vec<Pin>,
    stored_pack: StoredPack,
}

impl Repository {
    /// Applies `updates` with the objects in `pack`, and returns the result of each. Without `is_atomic`,
    /// the updates that pass their checks commit together and the others fail by themselves.
    pub async fn update_refs(
        &self,
        writer: &Writer,
        updates: &[RefUpdate],
        is_atomic: bool,
        pack: Option<PackData>,
    ) -> Result<Vec<Result<(), RefError>>> {
        self.update_refs_and_registers(writer, updates, Vec::new(), None, is_atomic, pack).await
    }

    /// Like [`Self::update_refs`], with `commands` on internal registers. Their results follow the others.
    ///
    /// The last command is stale unless `local_guard` holds in the snapshot from which the transaction is built.
    /// That snapshot includes every transaction that has written one of the refs.
    pub(crate) async fn update_refs_and_registers(
        &self,
        writer: &Writer,
        updates: &[RefUpdate],
        commands: Vec<Command>,
        local_guard: Option<Guard>,
        is_atomic: bool,
        pack: Option<PackData>,
    ) -> Result<Vec<Result<(), RefError>>> {
        self.repositories.context.check_load()?;
        let mut update = Update::new(self, writer, updates, commands, is_atomic)?;
        update.local_guard = local_guard;
        self.run_update(update, updates, pack).await
    }

    /// Like [`Self::update_refs_and_registers`], but fails if an attempt with a key of `key_check` may have been rejected.
    pub(crate) async fn update_keyed_refs(
        &self,
        writer: &Writer,
        updates: &[RefUpdate],
        commands: Vec<Command>,
        local_guard: Option<Guard>,
        key_check: KeyCheck,
        pack: Option<PackData>,
    ) -> Result<Vec<Result<(), RefError>>> {
        self.repositories.context.check_load()?;
        let mut update = Update::new(self, writer, updates, commands, true)?;
        (update.local_guard, update.key_check) = (local_guard, key_check);
        self.run_update(update, updates, pack).await
    }

    async fn run_update(
        &self,
        mut update: Update<'_>,
        updates: &[RefUpdate],
        pack: Option<PackData>,
    ) -> Result<Vec<Result<(), RefError>>> {
        match update.run_stages(pack).await {
            Err(Error::NoQuorum(_)) if self.has_left_seat() => return Err(Error::Moved),
            Err(Error::Git(_)) if self.handle.transfer.gate.is_deleted() => return Err(Error::Moved),
            Err(Error::Git(GitError::Io(error))) if error.kind() == std::io::ErrorKind::ResourceBusy => {
                return Err(Error::Overloaded(error.to_string()));
            }
            Err(Error::Git(error)) if error.is_client_error() => {
                update.unchecked_rejections.append(&mut update.commands);
                return Box::pin(update.check_rejected_push()).await.and(Err(error.into()));
            }
            result => result?,
        }
        if let ([RefUpdate { name, .. }], [result, ..]) = (updates, &update.results[..]) {
            self.record_result(name, result);
        }
        Ok(update.results)
    }

    fn build_refusal(&self) -> Error {
        // The Prepare may have been the first message to reveal a register that this replica lacks.
        let may_proxy = self.is_lagging()
            && !self.has_full_barrier
            && !self.waits_while_lagging()
            && self.repositories.context.reaches_majority(self.handle.id.group);
        match self.handle.get_divergence() {
            Some(_) => Error::NoQuorum(ReadError::Diverged.to_string()),
            None if may_proxy => Error::Elsewhere(self.list_proxy_targets()),
            None => self.repositories.context.build_no_quorum_error(Error::describe_refused_update()),
        }
    }

    fn has_left_seat(&self) -> bool {
        self.repositories.context.membership.get_voting_group(self.handle.id.group).is_none()
    }
}

impl Update<'_> {
    async fn run_stages(&mut self, pack: Option<PackData>) -> Result<()> {
        let is_small = !matches!(pack, Some(PackData::File(_)));
        let has_pack = pack.is_some();
        let pack = self.ingest_streamed_pack(pack).await?;
        let may_use_endorsements = self.may_use_endorsements(pack.as_ref());
        let started_at = Instant::now();
        let mut permits = self.admit_commands(is_small, may_use_endorsements).await?;
        self.repository
            .repositories
            .context
            .counters
            .stage_durations
            .record_stage(PushStage::Admission, started_at);
        if may_use_endorsements && !self.repository.has_confirmed_root() {
            if self.commit_with_endorsements(pack.as_ref()).await? {
                permits.record_commit();
                return Ok(());
            }
            drop((permits, self.turn.take()));
            permits = self.admit_commands(is_small, false).await?;
        }
        let confirmed = self.repository.confirm_write(self.writer.credential).await?;
        let confirmed = &confirmed.with_other_credentials(&self.writer.other_credentials);
        self.prepare_new_values(confirmed, pack, has_pack).await?;
        self.replicate_values().await?;
        self.commit_commands(confirmed).await?;
        if self.commands.is_empty() {
            drop((permits, self.turn.take()));
            return Box::pin(self.check_rejected_push()).await;
        }
        permits.record_commit();
        Ok(())
    }

    /// Validates and stores `pack`, and pins and checks the new values. `has_pack` also counts an ingested pack.
    async fn prepare_new_values(
        &mut self,
        confirmed: &ConfirmedRepository,
        pack: Option<PackData>,
        has_pack: bool,
    ) -> Result<()> {
        let scope = if has_pack { SearchScope::AllSeats } else { SearchScope::Majority };
        if let Some(data) = pack.filter(|_| !self.commands.is_empty())
            && !self.ingest_inline_pack(confirmed, &data).await?
        {
            Box::pin(self.ingest_pack_in_pool(confirmed, data)).await?;
        }
        let new_oids = self.list_oids(|command| &command.new);
        let missing_oids = self.pin_new_values(&new_oids, scope).await?;
        self.validate_new_values(new_oids, missing_oids, has_pack).await
    }

    /// Validates and stores a small pack on this thread. Returns false if it needs [`Self::ingest_pack_in_pool`].
    async fn ingest_inline_pack(&mut self, confirmed: &ConfirmedRepository, data: &PackData) -> Result<bool> {
        let bytes = match data {
            PackData::Memory(bytes) if bytes.len() <= MAX_INLINE_PACK_SIZE => bytes,
            _ => return Ok(false),
        };
        let Repository { repositories, handle, .. } = self.repository;
        let _permit = handle.admission.wait_for_worker().await;
        let reservation = repositories.context.memory_budget.create_reservation(ShortagePolicy::Fail);
        let result = self.validate_inline_pack(bytes.clone(), &reservation).and_then(|pack| match pack {
            Some(pack) => self.store_inline_pack(confirmed, pack),
            None => Ok(false),
        });
        result.map_err(|error| match error {
            GitError::Io(error) if error.kind() == std::io::ErrorKind::StorageFull => {
                self.refuse_or_forward(error)
            }
            error => error.into(),
        })
    }

    /// Validates and stores a pack on the blocking pool. It may depend on any value that a peer retains.
    async fn ingest_pack_in_pool(
        &mut self,
        confirmed: &ConfirmedRepository,
        mut data: PackData,
    ) -> Result<()> {
        self.require_full_barrier().await?;
        let Repository { repositories, handle, .. } = self.repository;
        for _ in 0..=MAX_REVALIDATION_COUNT {
            let reservation =
                repositories.context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
            reservation.hold_while_small(handle.admission.validation_threads.clone().acquire_owned().await);
            let (confirmed, is_import) = (confirmed.clone(), self.writer.is_import);
            let new_oids = self.list_oids(|command| &command.new);
            // One task runs both stages, so that no reserved memory waits for a thread.
            let ingest_pack =
                move || match confirmed.validate_pack(data, u64::MAX, is_import, &reservation)? {
                    Ok(pack) => confirmed.store_pack(pack, &new_oids).map(Ok),
                    Err(incomplete_pack) => Ok(Err(incomplete_pack)),
                };
            match repositories.context.run_in_pool(self.writer.validation_pool, ingest_pack).await? {
                Ok((stored_pack, pin)) => {
                    self.stored_pack = stored_pack;
                    self.pins.push(pin);
                    return Ok(());
                }
                Err(incomplete_pack) => data = self.fetch_prerequisites(incomplete_pack).await?,
            }
        }
        Err(Error::Overloaded(format!(
            "this replica lacks objects for the pack after max_revalidation_count={MAX_REVALIDATION_COUNT}"
        )))
    }

    /// Fails the commands at the given indexes of `commands`, and all others too if the push is atomic.
    fn fail_commands(&mut self, failures: Vec<(usize, RefError)>) {
        if self.is_atomic && !failures.is_empty() {
            self.results.fill(Err(RefError::AtomicFailure));
        }
        for (index, error) in failures {
            if self.writer.push_digest.is_some() {
                self.unchecked_rejections.push(self.commands[index].clone());
            }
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

    fn clone_commands(&self) -> Vec<Command> {
        self.commands.iter().map(|(_, command)| command.clone()).collect()
    }

    fn list_oids(&self, get_value: fn(&Command) -> &Option<Value>) -> Vec<ObjectId> {
        self.commands.iter().filter_map(|(_, command)| get_value(command).as_ref()?.get_oid()).collect()
    }

    /// Runs `task`, whose time is proportional to the size of the update.
    async fn run_sized_task<T: Send + 'static>(&self, task: impl FnOnce() -> T + Send + 'static) -> T {
        match self.size {
            ..=MAX_SMALL_SIZE => task(),
            _ => self.repository.repositories.context.run_in_pool(BlockingPool::NormalPriority, task).await,
        }
    }

    async fn require_full_barrier(&mut self) -> Result<()> {
        if self.has_full_barrier { Ok(()) } else { Box::pin(self.run_barrier(true)).await }
    }

    async fn run_barrier(&mut self, covers_all_refs: bool) -> Result<()> {
        let selectors = match covers_all_refs {
            true => [Selector::Prefix("".into())].into_iter().collect(),
            false => self.commands.iter().map(|(_, command)| Selector::Name(command.name.clone())).collect(),
        };
        // Nothing has been proposed yet, so another replica can take the push unless it has a spooled pack.
        let waits_while_lagging = self.repository.has_full_barrier || self.repository.waits_while_lagging();
        self.repository
            .read_for_write(selectors, ReadOptions { waits_while_lagging, is_deferrable: false })
            .await?;
        self.has_barrier = true;
        self.has_full_barrier |= covers_all_refs;
        Ok(())
    }
}
