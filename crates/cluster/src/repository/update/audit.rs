//! Checks the stored objects that an update links. The validation of a pack assumes that they are valid, which those
//! of version 0.1.0 and of an import with `allow_fsck_errors` need not be.

use std::sync::Arc;

use foldhash::HashSet;
use refquorum_git::{
    Auditor, CheckLevel, Error as GitError, IndexedPack, IndexedPackOverlay, ShortagePolicy,
};
use refquorum_replication::{Command, Value};
use refquorum_types::ObjectId;

use super::Update;
use crate::{Error, MutableSettings, Result};

/// The audit of an update reads all refs rather than check more commits than this, and than that costs.
const MIN_AUDITED_COMMIT_COUNT: u64 = 64;
/// Checking one commit costs about as much as reading the commits of this many refs.
const REFS_PER_AUDITED_COMMIT: u64 = 16;

impl Update<'_> {
    /// Returns whether the update must not link a defect that an import has stored. An admin may return a ref to
    /// any stored value.
    pub(super) fn rejects_stored_defects(&self, settings: &MutableSettings, has_pack: bool) -> bool {
        settings.allow_fsck_errors && !self.writer.is_import && (has_pack || !self.writer.is_admin)
    }

    /// Fails if the pinned new values would add a too-deep tree, or make a clonable repository unclonable. With
    /// `rejects_stored_defects`, it fails for any defect that they add to the refs, or to the tree of an existing ref.
    pub(super) async fn audit_new_values(&mut self, rejects_stored_defects: bool) -> Result<()> {
        let defect = match self.find_nearby_defect(None, rejects_stored_defects).await {
            // The new values probably continue another ref.
            Err(Error::Git(GitError::LimitExceeded { name: Auditor::COMMIT_LIMIT_NAME, .. })) => {
                self.find_defect_beyond_all_refs(rejects_stored_defects).await?
            }
            Ok(Some(_)) if rejects_stored_defects => self.find_defect_beyond_all_refs(true).await?,
            result => result?,
        };
        match defect {
            Some(defect) if rejects_stored_defects || !self.repository.has_unclonable_ref().await? => {
                Err(defect.into())
            }
            _ => Ok(()),
        }
    }

    /// Compares only with the old values and the default branch, so another ref may reach the result already.
    /// `pack` has the objects that are not stored yet.
    pub(super) async fn find_nearby_defect(
        &self,
        pack: Option<Arc<IndexedPack>>,
        checks_tree_changes: bool,
    ) -> Result<Option<GitError>> {
        let ref_count = self.repository.handle.get_registers().count_registers() as u64;
        let max_commit_count = MIN_AUDITED_COMMIT_COUNT.max(ref_count / REFS_PER_AUDITED_COMMIT);
        self.find_defect(pack, Vec::new(), Some(max_commit_count), checks_tree_changes).await
    }

    async fn find_defect_beyond_all_refs(&mut self, checks_tree_changes: bool) -> Result<Option<GitError>> {
        self.require_full_barrier().await?;
        let refs = self.repository.get_local_refs();
        let list_oids = move || refs.iterate_prefix("refs/").map(|(_, target)| target.oid).collect();
        let current_oids = self.repository.repositories.context.run_blocking(list_oids).await;
        self.find_defect(None, current_oids, None, checks_tree_changes).await
    }

    /// See [`Auditor::check_added_objects`] and [`Auditor::check_tree_change`]. The old values and the default branch
    /// count as `current_oids`. Only a check without `max_commit_count` waits for a validation thread.
    async fn find_defect(
        &self,
        pack: Option<Arc<IndexedPack>>,
        mut current_oids: Vec<ObjectId>,
        max_commit_count: Option<u64>,
        checks_tree_changes: bool,
    ) -> Result<Option<GitError>> {
        let (repository, new_oids) = (self.repository.clone(), self.list_oids(|command| &command.new));
        if new_oids.is_empty() {
            return Ok(None);
        }
        let head = repository.get_local_refs().get_ref(repository.get_default_branch().as_str());
        let head_oid = head.map(|target| target.oid);
        current_oids.extend(self.list_oids(|command| &command.expected).into_iter().chain(head_oid));
        let get_move = |(_, Command { expected, new, .. }): &(usize, Command)| {
            expected.as_ref().and_then(Value::get_oid).zip(new.as_ref().and_then(Value::get_oid))
        };
        let moves: Vec<_> =
            self.commands.iter().filter(|_| checks_tree_changes).filter_map(get_move).collect();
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
            let store = repository.get_reader().with_reservation(&reservation);
            let overlay = pack.as_deref().map(|pack| IndexedPackOverlay::new(store, pack)).transpose()?;
            let reader = overlay.as_ref().map_or(store, IndexedPackOverlay::get_reader);
            let mut auditor = Auditor::new(reader).with_check_level(level);
            for (old_oid, new_oid) in moves {
                let mut old_oids: Vec<_> = [old_oid].into_iter().chain(head_oid).collect();
                old_oids.retain(|oid| !missing_oids.contains(oid));
                old_oids.dedup();
                if let Some(defect) = auditor.check_tree_change(new_oid, &old_oids)? {
                    return Ok(Some(defect));
                }
            }
            auditor.check_added_objects(&new_oids, &current_oids, max_commit_count.unwrap_or(u64::MAX))
        };
        Ok(context.run_blocking(check_objects).await?)
    }
}
