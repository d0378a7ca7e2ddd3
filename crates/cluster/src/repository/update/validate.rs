//! The validation of an update's pack and new values. It only reads and pins the objects of this replica.

use bytes::Bytes;
use foldhash::HashSet;
use refquorum_git::{
    Auditor, CheckLevel, Error as GitError, IncompletePack, IndexedPack, Limits, ObjectKind, PackData,
    Reservation, ShortagePolicy, try_index_pack,
};
use refquorum_replication::{Command, Value};
use refquorum_storage::Pin;
use refquorum_types::{ObjectId, RefName, RefTarget};

use super::{RefError, Update};
use crate::{Error, Repository, Result};

/// An update of more refs reads its objects on a blocking thread.
pub(super) const MAX_INLINE_UPDATE_COUNT: usize = 16;
/// A pack that inflates to more is validated on the blocking pool, so that it cannot stall an async worker.
const MAX_INLINE_INFLATED_SIZE: u64 = 4 << 20;
/// The audit of an update reads all refs rather than check more commits than this, and than that costs.
const MIN_AUDITED_COMMIT_COUNT: u64 = 64;
/// Checking one commit costs about as much as reading the commits of this many refs.
const REFS_PER_AUDITED_COMMIT: u64 = 16;

/// A pack whose objects are valid, and link only to each other and to pinned objects.
pub(super) struct ValidatedPack {
    pack: IndexedPack,
    prerequisites_pin: Option<Pin>,
}

impl ValidatedPack {
    pub fn get_pack(&self) -> &IndexedPack {
        &self.pack
    }

    /// Returns the pack, and the pin that must outlast its insertion.
    pub fn into_parts(self) -> (IndexedPack, Option<Pin>) {
        (self.pack, self.prerequisites_pin)
    }
}

/// Returns whether the ref `name` may point to an object of `kind`.
pub(super) fn allows_kind(name: &RefName, kind: ObjectKind) -> bool {
    kind == ObjectKind::Commit || !name.as_str().starts_with("refs/heads/")
}

impl Repository {
    pub(super) fn validate_pack(
        &self,
        data: PackData,
        max_inflated_size: u64,
        is_import: bool,
        reservation: &Reservation,
    ) -> Result<Result<ValidatedPack, IncompletePack>, GitError> {
        self.repositories.context.counters.validated_packs.inc();
        let allow_fsck_errors = self.get_settings().allow_fsck_errors;
        let limits = Limits {
            max_inflated_size,
            check_level: self.select_check_level(is_import),
            checks_inherited_entries: allow_fsck_errors,
            ..self.repositories.transfer.pack_limits.clone()
        };
        let mut prerequisites_pin = None;
        let mut pin_prerequisites = |oids: &[ObjectId]| {
            let pin = prerequisites_pin.insert(self.handle.objects.pin_objects(oids)?);
            pin.get_missing().first().map_or(Ok(()), |oid| Err(GitError::MissingObject { oid: *oid }))
        };
        let reader = self.get_reader().with_reservation(reservation);
        let result = try_index_pack(data, &reader, &limits, &mut pin_prerequisites)?;
        Ok(result.map(|pack| ValidatedPack { pack, prerequisites_pin }))
    }

    pub(super) fn select_check_level(&self, is_import: bool) -> CheckLevel {
        if is_import {
            CheckLevel::for_import(self.get_settings().allow_fsck_errors)
        } else {
            CheckLevel::Strict
        }
    }

    fn resolve_targets(
        &self,
        oids: &[ObjectId],
        level: CheckLevel,
    ) -> Result<Vec<Option<(ObjectKind, RefTarget)>>, GitError> {
        let resolve_target = |oid| match self.get_reader().peel_new_target(oid, level) {
            Err(GitError::MissingObject { .. }) => Ok(None),
            result => result.map(Some),
        };
        oids.iter().map(resolve_target).collect()
    }
}

impl Update<'_> {
    /// Returns `None` if the pack needs objects of a peer, or more time or memory than an async worker may use.
    pub(super) fn validate_inline_pack(
        &self,
        bytes: Bytes,
        reservation: &Reservation,
    ) -> Result<Option<ValidatedPack>, GitError> {
        let (data, is_import) = (PackData::Memory(bytes), self.writer.is_import);
        match self.repository.validate_pack(data, MAX_INLINE_INFLATED_SIZE, is_import, reservation) {
            Err(
                GitError::MemoryShortage { .. }
                | GitError::LimitExceeded { name: Limits::MAX_INFLATED_SIZE_NAME, .. },
            ) => Ok(None),
            result => result.map(Result::ok),
        }
    }

    /// Checks the kinds of the new values `oids`, which are pinned or in `missing_oids`, and adds the peeled targets
    /// of tags.
    pub(super) async fn validate_new_values(
        &mut self,
        oids: Vec<ObjectId>,
        missing_oids: HashSet<ObjectId>,
    ) -> Result<()> {
        let get_new_oid = |(_, command): &(usize, Command)| command.new.as_ref()?.get_oid();
        let level = self.repository.select_check_level(self.writer.is_import);
        let targets = if oids.len() <= MAX_INLINE_UPDATE_COUNT {
            self.repository.resolve_targets(&oids, level)?
        } else {
            let repository = self.repository.clone();
            self.repository
                .repositories
                .context
                .run_blocking(move || repository.resolve_targets(&oids, level))
                .await?
        };
        let mut failures = Vec::new();
        let creations = self
            .commands
            .iter_mut()
            .enumerate()
            .filter_map(|(index, entry)| Some((index, get_new_oid(entry)?, &mut entry.1)));
        for ((index, oid, command), target) in creations.zip(targets) {
            match target.filter(|_| !missing_oids.contains(&oid)) {
                None => failures.push((index, RefError::MissingObject { oid })),
                Some((kind, _)) if !allows_kind(&command.name, kind) => {
                    failures.push((index, RefError::NotCommit { oid, kind }));
                }
                Some((_, target)) => command.new = Some(Value::Object(target)),
            }
        }
        self.fail_commands(failures);
        if !self.repository.entry.has_only_valid_objects {
            Box::pin(self.audit_new_values()).await?;
        }
        Ok(())
    }

    /// Fails if the pinned new values would add a too-deep tree, or make a clonable repository unclonable. The validation
    /// of a pack assumes that stored objects are valid, and the audit covers only current refs.
    async fn audit_new_values(&mut self) -> Result<()> {
        let Repository { handle, .. } = self.repository;
        let head = self.repository.get_local_refs().get_ref(self.repository.get_default_branch().as_str());
        let mut current_oids = self.list_oids(|command| &command.expected);
        current_oids.extend(head.map(|target| target.oid));
        let ref_count = handle.get_registers().count_registers() as u64;
        let max_commit_count = MIN_AUDITED_COMMIT_COUNT.max(ref_count / REFS_PER_AUDITED_COMMIT);
        let defect = match self.check_added_objects(current_oids, Some(max_commit_count)).await {
            // The new values probably continue another ref.
            Err(Error::Git(GitError::LimitExceeded { name: Auditor::COMMIT_LIMIT_NAME, .. })) => {
                self.require_full_barrier().await?;
                let refs = self.repository.get_local_refs();
                let list_oids = move || refs.iterate_prefix("refs/").map(|(_, target)| target.oid).collect();
                let current_oids = self.repository.repositories.context.run_blocking(list_oids).await;
                self.check_added_objects(current_oids, None).await?
            }
            result => result?,
        };
        match defect {
            Some(defect) if !self.repository.has_unclonable_ref().await? => Err(defect.into()),
            _ => Ok(()),
        }
    }

    /// See [`Auditor::check_added_objects`]. Only a check without `max_commit_count` waits for a validation thread.
    async fn check_added_objects(
        &self,
        mut current_oids: Vec<ObjectId>,
        max_commit_count: Option<u64>,
    ) -> Result<Option<GitError>> {
        let (repository, new_oids) = (self.repository.clone(), self.list_oids(|command| &command.new));
        if new_oids.is_empty() {
            return Ok(None);
        }
        let (pin, context) =
            (repository.pin_objects(current_oids.clone()).await?, &self.repository.repositories.context);
        let reservation = context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
        if max_commit_count.is_none() {
            reservation.hold_while_small(
                repository.handle.admission.validation_threads.clone().acquire_owned().await,
            );
        }
        let level =
            CheckLevel::for_import(self.writer.is_import && repository.get_settings().allow_fsck_errors);
        let check_objects = move || {
            let missing_oids: HashSet<_> = pin.get_missing().iter().collect();
            current_oids.retain(|oid| !missing_oids.contains(oid));
            let auditor =
                Auditor::new(repository.get_reader().with_reservation(&reservation)).with_check_level(level);
            auditor.check_added_objects(&new_oids, &current_oids, max_commit_count.unwrap_or(u64::MAX))
        };
        Ok(context.run_blocking(check_objects).await?)
    }
}
