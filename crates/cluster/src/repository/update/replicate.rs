//! Stores the objects of an update in this replica, and copies them to a majority.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use refquorum_git::{Error as GitError, IncompletePack, IndexedPack, PackData};
use refquorum_storage::{DiskSpace, Pin, SpaceUse, get_stored_size};
use refquorum_types::{NodeId, ObjectId};

use super::Update;
use super::validate::ValidatedPack;
use crate::object_transfer::attachment::encode_attachment;
use crate::object_transfer::pushed_pack::PushedPack;
use crate::replica_host::list_common_tips;
use crate::replica_host::register_space::RegisterChange;
use crate::repository::confirmed::MAX_STORED_SIZE_NAME;
use crate::repository::history::SearchScope;
use crate::{ConfirmedRepository, Error, PackStreams, Repository, Result};

/// Bounds the oids of one request to the peers.
const MAX_REQUESTED_OID_COUNT: usize = 1 << 16;
/// The receivers of an attachment verify the stored objects on which it relies while reads of its refs wait. A pack
/// that relies on more bytes is replicated before its transaction.
const MAX_ATTACHED_DEPENDENCY_BYTES: u64 = 32 << 20;
/// Likewise for the stored objects that an attachment repeats, which the receivers inflate and hash.
const MAX_ATTACHED_DUPLICATE_BYTES: u64 = 32 << 20;
/// The insertion of a pack that relies on more bytes runs on the blocking pool.
const MAX_INLINE_DEPENDENCY_BYTES: u64 = 4 << 20;

/// What the later stages need of a pack. The default stands for an update without one.
#[derive(Default)]
pub(super) struct StoredPack {
    /// The attachment of the Accept. It is empty unless the pack is small.
    pub attachment: Bytes,
    /// The `max_stored_size` under which the pack was stored, with `u64::MAX` for no limit. `None` if it has no object.
    pub checked_size_limit: Option<u64>,
    /// The stored objects on which `attachment` depends.
    prerequisites: Vec<ObjectId>,
    /// The objects in `attachment`, sorted.
    pub attached_oids: Vec<ObjectId>,
    /// The stored objects that `attachment` links at a new path.
    pub linked_oids: Vec<ObjectId>,
    pub pushed_pack: Option<Arc<PushedPack>>,
    /// The streams of `pushed_pack`, if they have its manifest.
    pub streams: Option<Arc<PackStreams>>,
}

pub(super) fn list_sorted_oids(pack: &IndexedPack) -> Vec<ObjectId> {
    let mut oids: Vec<_> = pack.manifest.entries.iter().map(|entry| entry.oid).collect();
    oids.sort_unstable();
    oids
}

impl Repository {
    /// Returns `None` if `pack` cannot travel with the Accept.
    pub(super) fn build_attachment(&self, pack: &IndexedPack) -> io::Result<Option<Bytes>> {
        let Some(attachment) = encode_attachment(pack) else { return Ok(None) };
        let objects = &self.handle.objects;
        let is_small = objects.has_dependencies_within(&pack.manifest, MAX_ATTACHED_DEPENDENCY_BYTES)?
            && objects.has_duplicates_within(&pack.manifest, MAX_ATTACHED_DUPLICATE_BYTES)?;
        Ok(is_small.then_some(attachment))
    }

    /// Fails if `space` has no room for a pushed pack of `size` stored bytes.
    pub(super) fn check_pack_space(&self, space: DiskSpace, size: u64) -> io::Result<()> {
        self.handle
            .objects
            .check_growth(space, size, size, |growth_bytes| SpaceUse::PushedObjects { growth_bytes })
    }

    /// Fails if no majority has disk space for a pack of `size` stored bytes.
    pub(super) fn check_peer_space(&self, size: u64) -> io::Result<()> {
        let check_space = |space| self.check_pack_space(space, size);
        self.repositories.transfer.check_peer_space(self.handle.id.group, check_space)
    }
}

impl ConfirmedRepository {
    /// Stores and pins `pack`. A large one is offered to the replicas that request `new_oids`.
    pub(super) fn store_pack(
        &self,
        pack: ValidatedPack,
        new_oids: &[ObjectId],
    ) -> Result<(StoredPack, Pin), GitError> {
        self.store_validated_pack(pack, new_oids, true)
    }

    fn store_validated_pack(
        &self,
        pack: ValidatedPack,
        new_oids: &[ObjectId],
        may_block: bool,
    ) -> Result<(StoredPack, Pin), GitError> {
        let ValidatedPack { pack, prerequisites, linked_oids, prerequisites_pin: _pin } = pack;
        let size = get_stored_size(&pack);
        if size > 0 {
            self.check_peer_space(size)?;
        }
        let attachment =
            if pack.manifest.entries.is_empty() { Some(Bytes::new()) } else { self.build_attachment(&pack)? };
        let (prerequisites, linked_oids, attached_oids) = match attachment {
            Some(_) => (prerequisites, linked_oids, list_sorted_oids(&pack)),
            None => Default::default(),
        };
        let offer_pack = || self.repositories.transfer.offer_pushed_pack(&self.handle.id, &pack, new_oids);
        let pushed_pack = attachment.is_none().then(offer_pack).transpose()?;
        let max_stored_size = self.get_settings().max_stored_size;
        let pin = self.insert_pack(pack, max_stored_size, may_block)?;
        let checked_size_limit = (size > 0).then_some(max_stored_size.unwrap_or(u64::MAX));
        let attachment = attachment.unwrap_or_default();
        Ok((
            StoredPack {
                attachment,
                checked_size_limit,
                prerequisites,
                attached_oids,
                linked_oids,
                pushed_pack,
                streams: None,
            },
            pin,
        ))
    }
}

impl Update<'_> {
    /// Returns false if `pack` may exceed `max_stored_size`, which is final only after a read of all refs, or if the
    /// verification of its dependencies would stall an async worker.
    pub(super) fn store_inline_pack(
        &mut self,
        confirmed: &ConfirmedRepository,
        pack: ValidatedPack,
    ) -> Result<bool, GitError> {
        if !confirmed
            .handle
            .objects
            .has_dependencies_within(&pack.pack.manifest, MAX_INLINE_DEPENDENCY_BYTES)?
        {
            return Ok(false);
        }
        let (stored_pack, pin) = match confirmed.store_validated_pack(pack, &[], false) {
            Err(GitError::LimitExceeded { name: MAX_STORED_SIZE_NAME, .. }) => return Ok(false),
            Err(GitError::Io(error)) if error.kind() == io::ErrorKind::ResourceBusy => return Ok(false),
            result => result?,
        };
        self.stored_pack = stored_pack;
        self.pins.push(pin);
        Ok(true)
    }

    /// Copies and pins what `pack` depends on. Fails if no replica has any of its missing objects.
    pub(super) async fn fetch_prerequisites(&mut self, pack: IncompletePack) -> Result<PackData> {
        // The push is probably invalid, so the other pushes of its ref must not wait for the peers' answers.
        self.turn = None;
        // The commits usually reach all other objects, and their transfer omits what this replica has.
        for oids in [&pack.commit_oids, &pack.other_oids] {
            self.fetch_and_pin(oids, SearchScope::Majority).await?;
        }
        for scope in [SearchScope::Majority, SearchScope::AllSeats] {
            if self.fetch_and_pin(&pack.absent_oids, scope).await? {
                return Ok(pack.data);
            }
        }
        Err(GitError::MissingObject { oid: pack.missing_oid }.into())
    }

    /// Returns whether any of `oids` is present afterwards.
    async fn fetch_and_pin(&mut self, oids: &[ObjectId], scope: SearchScope) -> Result<bool> {
        let mut has_object = false;
        for oids in oids.chunks(MAX_REQUESTED_OID_COUNT) {
            let pin = self.repository.search_and_pin_objects(oids, scope).await?;
            has_object |= pin.get_missing().len() < oids.len();
            self.pins.push(pin);
        }
        Ok(has_object)
    }

    /// Returns the result of a push in memory that lacks disk space. If this node is into its reserve, a replica
    /// that is not may coordinate it.
    pub(super) fn refuse_or_forward(&self, error: io::Error) -> Error {
        let Repository { repositories, handle, hop_count, .. } = self.repository;
        let has_space = repositories.context.storage.get_disk_space().has_room(0, SpaceUse::TemporaryFile);
        let mut peers = repositories.context.list_responsive_replicas(handle.id.group);
        peers.retain(|peer| !repositories.transfer.is_peer_in_reserve(*peer));
        if has_space || *hop_count > 0 || peers.is_empty() { error.into() } else { Error::Elsewhere(peers) }
    }

    /// Even without new objects, an update adds history to the index.
    pub(super) fn check_space_for_refs(&self) -> io::Result<()> {
        let Repository { repositories, handle, .. } = self.repository;
        let change =
            RegisterChange::from_commands(&handle.id, self.commands.iter().map(|(_, command)| command));
        repositories.replicas.check_update_space(handle.id.group, change)
    }

    /// Copies the new values `oids` to this replica and pins them. Returns those that the replicas of `scope` lack.
    pub(super) async fn pin_new_values(
        &mut self,
        oids: &[ObjectId],
        scope: SearchScope,
    ) -> Result<HashSet<ObjectId>> {
        if let Err(error) = self.check_space_for_refs() {
            // A pack that has been stored cannot be forwarded.
            return Err(if self.pins.is_empty() { self.refuse_or_forward(error) } else { error.into() });
        }
        let mut pin = self.repository.pin_objects(oids.to_vec()).await?;
        if !pin.is_complete() && !self.has_full_barrier {
            self.run_barrier(true).await?;
            self.pins.push(std::mem::replace(&mut pin, self.repository.pin_objects(oids.to_vec()).await?));
        }
        if !pin.is_complete() {
            // The push is probably invalid, so the other pushes of its ref must not wait for the peers' answers.
            self.turn = None;
            let retained_pin = Box::pin(self.repository.search_and_pin_objects(oids, scope)).await?;
            self.pins.push(std::mem::replace(&mut pin, retained_pin));
        }
        let missing_oids = pin.get_missing().iter().copied().collect();
        self.pins.push(pin);
        Ok(missing_oids)
    }

    /// Copies to a majority the objects that the attachment does not carry.
    pub(super) async fn replicate_values(&mut self) -> Result<()> {
        let repository = self.repository;
        // Objects that came with an earlier request may be on this replica only.
        let mut stored_oids = self.list_oids(|command| &command.new);
        stored_oids.retain(|oid| self.stored_pack.attached_oids.binary_search(oid).is_err());
        if !self.commands.is_empty() {
            stored_oids.append(&mut self.stored_pack.prerequisites);
        }
        Box::pin(self.replicate_new_values(stored_oids)).await?;
        if let Some(spare_nodes) =
            repository.repositories.replicas.list_spare_incomplete_replicas(&repository.handle.id)
        {
            Box::pin(self.replicate_all_values(&spare_nodes)).await?;
        }
        Ok(())
    }

    /// Returns false if each new value is evidently committed, or is in an attachment that links only such values.
    pub(super) fn may_link_uncommitted_objects(&self) -> bool {
        let mut oids = self.list_oids(|command| &command.new);
        oids.retain(|oid| self.stored_pack.attached_oids.binary_search(oid).is_err());
        oids.extend(&self.stored_pack.prerequisites);
        self.remove_committed_oids(&mut oids);
        !oids.is_empty()
    }

    /// Removes the duplicates from `oids`, and those that are evidently committed already.
    pub(super) fn remove_committed_oids(&self, oids: &mut Vec<ObjectId>) {
        let old_oids = self.list_oids(|command| &command.expected).into_iter();
        let mut known_oids: HashSet<_> = old_oids.chain(list_common_tips(&self.repository.handle)).collect();
        oids.retain(|oid| known_oids.insert(*oid));
    }

    /// Copies to a majority those of `wants` that are not evidently committed already.
    async fn replicate_new_values(&self, mut wants: Vec<ObjectId>) -> Result<()> {
        let Repository { repositories, handle, .. } = self.repository;
        let mut haves = self.list_oids(|command| &command.expected);
        // The replicas request a pushed pack by all of its new values.
        if self.stored_pack.pushed_pack.is_none() {
            self.remove_committed_oids(&mut wants);
        }
        if wants.is_empty() {
            return Ok(());
        }
        haves.extend(self.stored_pack.pushed_pack.iter().flat_map(|pack| &pack.prerequisites));
        let StoredPack { pushed_pack, streams, .. } = &self.stored_pack;
        let pack = pushed_pack.as_ref().map(|pack| (pack.id, streams.as_deref()));
        repositories
            .replicas
            .replicate_objects(handle, wants, haves, pack, std::future::ready(true), &[])
            .await
    }

    /// Copies the old and new values to a majority. No replica votes without them, and an update that no majority can store
    /// would stay undecided and block its refs.
    async fn replicate_all_values(&self, spare_nodes: &[NodeId]) -> Result<()> {
        let Repository { repositories, handle, .. } = self.repository;
        let haves = self.list_oids(|command| &command.expected);
        let oids = [haves.clone(), self.list_oids(|command| &command.new)].concat();
        if oids.is_empty() {
            return Ok(());
        }
        let own_copy =
            async { self.repository.pin_retained_objects(&oids).await.is_ok_and(|pin| pin.is_complete()) };
        repositories
            .replicas
            .replicate_objects(handle, oids.clone(), haves, None, own_copy, spare_nodes)
            .await
    }
}
