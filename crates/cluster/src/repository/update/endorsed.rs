//! Commits a small update without a barrier. Three endorsements confirm its name, credential and prerequisites.
//!
//! Only a commit is a final result here. After a failed check or too few endorsements, the other stages start again
//! with a barrier, and they alone report rejections.

use bytes::Bytes;
use foldhash::HashMap;
use refquorum_git::{IndexedPack, ObjectKind, PackData, ShortagePolicy};
use refquorum_replication::{UpdateOutcome, Value};
use refquorum_storage::{Pin, get_stored_size};
use refquorum_types::{ClusterVersion, ObjectId, RefTarget};

use super::Update;
use super::large_updates::MAX_SMALL_SIZE;
use super::replicate::list_sorted_oids;
use super::validate::{MAX_INLINE_UPDATE_COUNT, allows_kind};
use crate::object_transfer::attachment::{MAX_INLINE_PACK_SIZE, encode_attachment};
use crate::replica_host::endorsements::Conditions;
use crate::{MutableSettings, Result};

/// Each endorser looks up the prerequisites under its replica's lock.
const MAX_PREREQUISITE_COUNT: usize = 32;

/// The validated objects of an update, of which the new ones are only in memory.
#[derive(Default)]
struct UnstoredObjects {
    attachment: Bytes,
    attached_oids: Vec<ObjectId>,
    attached_kinds: HashMap<ObjectId, ObjectKind>,
    /// The stored objects that the attachment or the commands need.
    prerequisites: Vec<ObjectId>,
    pins: Vec<Pin>,
}

impl Update<'_> {
    /// Returns whether the update is small, needs a barrier otherwise, and has an intact replica.
    pub(super) fn may_use_endorsements(&self, pack: Option<&PackData>) -> bool {
        let (repositories, handle) = (&self.repository.repositories, &self.repository.handle);
        let is_inline =
            |pack: &PackData| matches!(pack, PackData::Memory(bytes) if bytes.len() <= MAX_INLINE_PACK_SIZE);
        repositories.context.has_version(ClusterVersion::V7)
            && !self.repository.has_confirmed_root()
            && pack.is_none_or(is_inline)
            && self.size <= MAX_SMALL_SIZE
            && self.commands.len() <= MAX_INLINE_UPDATE_COUNT
            && self.local_guard.is_none()
            && self.repository.entry.has_only_valid_objects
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
            || !self.allows_unstored_objects(&snapshot.settings, pack.is_some())
            || !self.is_within_scope_limits()
            || self.check_space_for_refs().is_err()
        {
            return Ok(false);
        }
        let Some(UnstoredObjects { attachment, attached_oids, mut prerequisites, pins: _pins, .. }) =
            self.validate_in_memory(pack, &snapshot.settings).await
        else {
            return Ok(false);
        };
        let Some(permit) = repository.admit_without_lock(self.size, self.compute_max_growth()).await? else {
            return Ok(false);
        };
        self.remove_committed_oids(&mut prerequisites);
        if prerequisites.len() > MAX_PREREQUISITE_COUNT {
            return Ok(false);
        }
        let (request, intent) = self.build_transaction(snapshot, &permit, attachment, attached_oids).await;
        self.declare_intent(&intent).await?;
        let conditions = Conditions {
            credential: self.writer.credential,
            erasure_count,
            prerequisites,
            cluster_time: repository.repositories.context.estimate_cluster_time(),
        };
        let counters = &repository.repositories.context.counters;
        match repository.propose_unconfirmed_update(request, &conditions).await {
            UpdateOutcome::Committed => {}
            UpdateOutcome::Rejected(_) | UpdateOutcome::Superseded => {
                counters.endorsement_fallbacks.inc();
                return Ok(false);
            }
            UpdateOutcome::Refused => return Err(repository.build_refusal()),
            UpdateOutcome::Unknown => Box::pin(repository.resolve_unknown_outcome(&intent)).await?,
        }
        counters.endorsed_updates.inc();
        repository.record_endorsed_commit();
        Ok(true)
    }

    /// Checks the pack, the new values and the fast-forwards of protected branches, and adds the peeled targets of stored tags.
    async fn validate_in_memory(
        &mut self,
        pack: Option<&PackData>,
        settings: &MutableSettings,
    ) -> Option<UnstoredObjects> {
        let repository = self.repository;
        let (mut objects, pack) = match pack {
            Some(PackData::Memory(bytes)) => {
                let _permit = repository.handle.admission.wait_for_worker().await;
                self.validate_attachment(bytes.clone())?
            }
            Some(PackData::File(_)) => return None,
            None => Default::default(),
        };
        let mut stored_oids = self.list_oids(|command| &command.new);
        stored_oids.retain(|oid| !objects.attached_kinds.contains_key(oid));
        if !stored_oids.is_empty() {
            objects.prerequisites.extend(&stored_oids);
            objects.pins.push(repository.pin_objects(stored_oids).await.ok().filter(Pin::is_complete)?);
        }
        let level = repository.select_check_level(self.writer.is_import);
        for (_, command) in &mut self.commands {
            let Some(oid) = command.new.as_ref().and_then(Value::get_oid) else { continue };
            let (kind, target) = match objects.attached_kinds.get(&oid) {
                // Only a stored tag can be peeled.
                Some(ObjectKind::Tag) => return None,
                Some(kind) => (*kind, RefTarget { oid, peeled: None }),
                None => repository.get_reader().peel_new_target(&oid, level).ok()?,
            };
            command.new = Some(allows_kind(&command.name, kind).then_some(Value::Object(target))?);
        }
        repository
            .proves_fast_forwards(&self.list_unverified_moves(settings), pack.as_ref())
            .then_some(objects)
    }

    fn validate_attachment(&self, bytes: Bytes) -> Option<(UnstoredObjects, Option<IndexedPack>)> {
        let (repository, context) = (self.repository, &self.repository.repositories.context);
        let reservation = context.memory_budget.create_reservation(ShortagePolicy::Fail);
        let (mut pack, pin) = self.validate_inline_pack(bytes, &reservation).ok()??.into_parts();
        if pack.manifest.entries.is_empty() {
            return Some(Default::default());
        }
        let size = get_stored_size(&pack);
        // A pushed pack has a stricter limit than the attachment as which it will be stored.
        repository.check_pack_space(context.storage.get_disk_space(), size).ok()?;
        repository.check_peer_space(size).ok()?;
        let objects = UnstoredObjects {
            attachment: encode_attachment(&pack)?,
            attached_oids: list_sorted_oids(&pack),
            attached_kinds: pack
                .manifest
                .entries
                .iter()
                .map(|entry| (entry.oid, entry.header.kind))
                .collect(),
            prerequisites: std::mem::take(&mut pack.manifest.prerequisites),
            pins: pin.into_iter().collect(),
        };
        Some((objects, Some(pack)))
    }
}
