//! The validation of an update's pack and new values. It only reads and pins the objects of this replica.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use refquorum_git::{
    CheckLevel, CheckedPack, Error as GitError, IncompletePack, IndexedPack, Limits, ObjectKind, PackData,
    Reservation, try_index_pack,
};
use refquorum_replication::{Command, Value};
use refquorum_storage::Pin;
use refquorum_types::{ObjectId, RefName, RefTarget};

use super::{RefError, Update};
use crate::{Repository, Result};

/// An update of more refs reads its objects on a blocking thread.
pub(super) const MAX_INLINE_UPDATE_COUNT: usize = 16;
/// A pack that inflates to more is validated on the blocking pool, so that it cannot stall an async worker.
const MAX_INLINE_INFLATED_SIZE: u64 = 4 << 20;

/// A pack whose objects are valid, and link only to each other and to pinned objects.
pub(super) struct ValidatedPack {
    /// Its prerequisites are `prerequisites` and `linked_oids`, so that each insertion verifies both.
    pub pack: IndexedPack,
    /// The stored objects that imply all others on which the pack depends.
    pub prerequisites: Vec<ObjectId>,
    /// See [`CheckedPack::linked_oids`].
    pub linked_oids: Vec<ObjectId>,
    /// It must outlast the insertion.
    pub prerequisites_pin: Option<Pin>,
}

impl ValidatedPack {
    fn new(CheckedPack { mut pack, linked_oids }: CheckedPack, prerequisites_pin: Option<Pin>) -> Self {
        let prerequisites = pack.manifest.prerequisites.clone();
        let implied_oids = linked_oids.iter().filter(|oid| prerequisites.binary_search(oid).is_err());
        pack.manifest.prerequisites.extend(implied_oids);
        Self { pack, prerequisites, linked_oids, prerequisites_pin }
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
        Ok(result.map(|pack| ValidatedPack::new(pack, prerequisites_pin)))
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
        has_pack: bool,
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
        let mut absent_oids = HashMap::default();
        if self.may_link_uncommitted_objects() && self.repository.has_only_incomplete_history()? {
            let mut stored_oids = self.list_oids(|command| &command.new);
            stored_oids.retain(|oid| !missing_oids.contains(oid));
            absent_oids = Box::pin(self.repository.find_absent_objects(stored_oids)).await?;
        }
        let mut failures = Vec::new();
        let creations = self
            .commands
            .iter_mut()
            .enumerate()
            .filter_map(|(index, entry)| Some((index, get_new_oid(entry)?, &mut entry.1)));
        for ((index, oid, command), target) in creations.zip(targets) {
            match target.filter(|_| !missing_oids.contains(&oid)) {
                None => failures.push((index, RefError::MissingObject { oid })),
                Some(_) if absent_oids.contains_key(&oid) => {
                    failures.push((index, RefError::MissingObject { oid: absent_oids[&oid] }));
                }
                Some((kind, _)) if !allows_kind(&command.name, kind) => {
                    failures.push((index, RefError::NotCommit { oid, kind }));
                }
                Some((_, target)) => command.new = Some(Value::Object(target)),
            }
        }
        self.fail_commands(failures);
        let rejects_stored_defects = self.rejects_stored_defects(&self.repository.get_settings(), has_pack);
        if rejects_stored_defects || !self.repository.entry.has_only_valid_objects {
            Box::pin(self.audit_new_values(rejects_stored_defects)).await?;
        }
        Ok(())
    }
}
