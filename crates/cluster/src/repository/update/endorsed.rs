//! Commits a small update without a barrier. Three endorsements confirm its name, credential and prerequisites.
//!
//! Only a commit is a final result here. After a failed check or too few endorsements, the other stages start again
//! with a barrier, and they alone report rejections.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use refquorum_git::{
    Error as GitError, IndexedPack, IndexedPackOverlay, ObjectKind, PackData, ShortagePolicy,
};
use refquorum_replication::{UpdateOutcome, Value};
use refquorum_storage::{ObjectStore, Pin, get_stored_size};
use refquorum_types::{ClusterVersion, ObjectId, RefTarget};
use tokio::time::Instant;

use super::Update;
use super::large_updates::MAX_SMALL_SIZE;
use super::replicate::list_sorted_oids;
use super::validate::{MAX_INLINE_UPDATE_COUNT, ValidatedPack, allows_kind};
use crate::context::push_stages::PushStage;
use crate::object_transfer::attachment::MAX_INLINE_PACK_SIZE;
use crate::replica_host::endorsements::Conditions;
use crate::{MutableSettings, Result};

/// Each endorser looks up the prerequisites under its replica's lock.
const MAX_PREREQUISITE_COUNT: usize = 32;

/// The validated objects of an update, of which the new ones are only in memory.
#[derive(Default)]
struct UnstoredObjects {
    attachment: Bytes,
    attached_oids: Vec<ObjectId>,
    /// The stored objects that the attachment links at a new path.
    linked_oids: Vec<ObjectId>,
    /// The bytes that the attachment adds to the repository, or 0 without `max_stored_size`.
    stored_size: u64,
    /// The stored objects that the attachment or the commands need.
    prerequisites: Vec<ObjectId>,
    pins: Vec<Pin>,
}

/// The part of a repository's `max_stored_size` that an unstored pack holds.
struct SizeReservation<'a> {
    objects: &'a ObjectStore,
    size: u64,
    may_be_stored: bool,
}

impl Drop for SizeReservation<'_> {
    fn drop(&mut self) {
        self.objects.release_bytes(self.size, self.may_be_stored);
    }
}

impl Update<'_> {
    /// Returns whether the update is small, needs a barrier otherwise, and has an intact replica. On one that lags, the
    /// barrier passes the update to another replica, whereas its Prepare would wait for the catch-up.
    pub(super) fn may_use_endorsements(&self, pack: Option<&PackData>) -> bool {
        let (repositories, handle) = (&self.repository.repositories, &self.repository.handle);
        let is_inline =
            |pack: &PackData| matches!(pack, PackData::Memory(bytes) if bytes.len() <= MAX_INLINE_PACK_SIZE);
        repositories.context.has_version(ClusterVersion::V7)
            && !self.repository.has_confirmed_root()
            && pack.is_none_or(is_inline)
            && self.size <= MAX_SMALL_SIZE
            && self.repository.entry.has_only_valid_objects
            && !handle.is_lagging()
            && !handle.objects.has_damaged_objects()
            && repositories.replicas.list_spare_incomplete_replicas(&handle.id).is_none()
            && repositories.context.reaches_majority(handle.id.group)
    }

    /// Returns false if the update has had no effect and never will, and needs a barrier.
    pub(super) async fn commit_with_endorsements(&mut self, pack: Option<&PackData>) -> Result<bool> {
        let repository = self.repository;
        // Both precede the validation, so the endorsements show that it has used no outdated settings or objects.
        let Ok(snapshot) = repository.take_snapshot() else { return Ok(false) };
        let erasure_count = repository.handle.transfer.gate.get_erasure_count();
        if self.commands.is_empty()
            || !self.satisfies_local_guard(&snapshot)
            || !self.allows_unstored_objects(&snapshot.settings)
            || !self.is_within_scope_limits()
            || self.check_space_for_refs().is_err()
            || self.has_rejected_key(&snapshot).await?
        {
            return Ok(false);
        }
        self.check_resent_push(snapshot.get_registers()).await?;
        let (counters, started_at) = (&repository.repositories.context.counters, Instant::now());
        let Some(UnstoredObjects {
            attachment,
            attached_oids,
            linked_oids,
            mut prerequisites,
            stored_size,
            pins: _pins,
        }) = self.validate_in_memory(pack, &snapshot.settings).await
        else {
            return Ok(false);
        };
        counters.stage_durations.record_stage(PushStage::Validation, started_at);
        let Some(permit) = repository.admit_without_lock(self.size, self.compute_max_growth()).await? else {
            return Ok(false);
        };
        self.remove_committed_oids(&mut prerequisites);
        if prerequisites.len() > MAX_PREREQUISITE_COUNT
            || (!prerequisites.is_empty() && repository.has_only_incomplete_history()?)
        {
            return Ok(false);
        }
        let (objects, mut size_reservation) = (&*repository.handle.objects, None);
        if let Some(limit) = snapshot.settings.max_stored_size.filter(|_| stored_size > 0) {
            let Ok(()) = objects.reserve_bytes(stored_size, limit) else { return Ok(false) };
            size_reservation = Some(SizeReservation { objects, size: stored_size, may_be_stored: true });
        }
        let verified_oids = [attached_oids, linked_oids].concat();
        let (request, intent) = self.build_transaction(snapshot, &permit, attachment, verified_oids).await;
        self.declare_intent(&intent).await?;
        let conditions = Conditions {
            credential: self.writer.credential,
            erasure_count,
            prerequisites,
            cluster_time: repository.repositories.context.estimate_cluster_time(),
        };
        let started_at = Instant::now();
        let outcome = repository.propose_unconfirmed_update(request, &conditions).await;
        counters.stage_durations.record_stage(PushStage::Commit, started_at);
        match outcome {
            UpdateOutcome::Committed => {}
            UpdateOutcome::Rejected(_) | UpdateOutcome::Superseded => {
                counters.endorsement_fallbacks.inc();
                // The insertion after the barrier reserves the size again.
                size_reservation.iter_mut().for_each(|reservation| reservation.may_be_stored = false);
                return Ok(false);
            }
            UpdateOutcome::Refused => return Err(repository.build_refusal()),
            UpdateOutcome::Unknown => Box::pin(repository.resolve_unknown_outcome(&intent)).await?,
        }
        counters.endorsed_updates.inc();
        repository.record_endorsed_commit();
        Ok(true)
    }

    /// Checks the pack, the new values and the fast-forwards of protected branches, and adds the peeled targets of tags.
    async fn validate_in_memory(
        &mut self,
        data: Option<&PackData>,
        settings: &MutableSettings,
    ) -> Option<UnstoredObjects> {
        let (repository, mut objects) = (self.repository, UnstoredObjects::default());
        let pack = match data {
            Some(PackData::Memory(bytes)) => {
                let _permit = repository.handle.admission.wait_for_worker().await;
                Some(Arc::new(self.validate_attachment(bytes.clone(), &mut objects)?))
            }
            Some(PackData::File(_)) => return None,
            None => None,
        };
        if let Some(pack) = pack.as_deref().filter(|_| settings.max_stored_size.is_some()) {
            let (stored_size, pin) = repository.handle.objects.measure_new_entries(pack).ok()?;
            objects.stored_size = stored_size;
            objects.pins.push(pin);
        }
        let entries = pack.iter().flat_map(|pack| &pack.manifest.entries);
        let mut targets: HashMap<_, _> = entries
            .filter(|entry| entry.header.kind != ObjectKind::Tag)
            .map(|entry| (entry.oid, (entry.header.kind, RefTarget { oid: entry.oid, peeled: None })))
            .collect();
        let mut other_oids = self.list_oids(|command| &command.new);
        other_oids.retain(|oid| !targets.contains_key(oid));
        other_oids.sort_unstable();
        other_oids.dedup();
        if !other_oids.is_empty() {
            let mut stored_oids = other_oids.clone();
            stored_oids.retain(|oid| objects.attached_oids.binary_search(oid).is_err());
            objects.prerequisites.extend(&stored_oids);
            objects.pins.push(repository.pin_objects(stored_oids).await.ok().filter(Pin::is_complete)?);
            let other_targets = self.peel_targets(pack.clone(), other_oids).await.ok()?;
            targets.extend(other_targets.into_iter().map(|(kind, target)| (target.oid, (kind, target))));
        }
        for (_, command) in &mut self.commands {
            let Some(oid) = command.new.as_ref().and_then(Value::get_oid) else { continue };
            let (kind, target) = targets[&oid];
            command.new = Some(allows_kind(&command.name, kind).then_some(Value::Object(target))?);
        }
        if self.rejects_stored_defects(settings, pack.is_some())
            && Box::pin(self.find_nearby_defect(pack.clone(), true)).await.ok()?.is_some()
        {
            return None;
        }
        let moves = self.list_unverified_moves(settings);
        (moves.len() <= MAX_INLINE_UPDATE_COUNT && repository.proves_fast_forwards(&moves, pack.as_deref()))
            .then_some(objects)
    }

    /// `oids` are pinned or in `pack`.
    async fn peel_targets(
        &self,
        pack: Option<Arc<IndexedPack>>,
        oids: Vec<ObjectId>,
    ) -> Result<Vec<(ObjectKind, RefTarget)>, GitError> {
        let (repository, is_inline) = (self.repository.clone(), oids.len() <= MAX_INLINE_UPDATE_COUNT);
        let level = repository.select_check_level(self.writer.is_import);
        let peel_all = move || {
            let store = repository.get_reader();
            let overlay = pack.as_deref().map(|pack| IndexedPackOverlay::new(store, pack)).transpose()?;
            let reader = overlay.as_ref().map_or(store, IndexedPackOverlay::get_reader);
            oids.iter().map(|oid| reader.peel_new_target(oid, level)).collect()
        };
        if is_inline { peel_all() } else { self.repository.repositories.context.run_blocking(peel_all).await }
    }

    /// Returns the validated pack, and describes it in `objects`.
    fn validate_attachment(&self, bytes: Bytes, objects: &mut UnstoredObjects) -> Option<IndexedPack> {
        let (repository, context) = (self.repository, &self.repository.repositories.context);
        let reservation = context.memory_budget.create_reservation(ShortagePolicy::Fail);
        let ValidatedPack { pack, prerequisites, linked_oids, prerequisites_pin } =
            self.validate_inline_pack(bytes, &reservation).ok()??;
        if pack.manifest.entries.is_empty() {
            return Some(pack);
        }
        let stored_size = get_stored_size(&pack);
        // A pushed pack has a stricter limit than the attachment as which it will be stored.
        repository.check_pack_space(context.storage.get_disk_space(), stored_size).ok()?;
        repository.check_peer_space(stored_size).ok()?;
        *objects = UnstoredObjects {
            attachment: repository.build_attachment(&pack).ok()??,
            linked_oids,
            attached_oids: list_sorted_oids(&pack),
            stored_size: 0,
            prerequisites,
            pins: prerequisites_pin.into_iter().collect(),
        };
        Some(pack)
    }
}
