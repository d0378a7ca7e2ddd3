//! The objects of a push: validation and storage of its pack, and checks of the new ref values.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashSet;
use refquorum_git::{
    Auditor, Error as GitError, IncompletePack, Limits, ObjectKind, PackData, Reservation, ShortagePolicy,
    try_index_pack,
};
use refquorum_replication::{Command, Value};
use refquorum_storage::{InsertError, Pin, SpaceUse, get_stored_size};
use refquorum_types::{NodeId, ObjectId, RefTarget};

use super::{Push, RefError};
use crate::object_transfer::attachment::encode_attachment;
use crate::object_transfer::pushed_pack::PushedPack;
use crate::replica_host::register_space::RegisterChange;
use crate::repository::history::SearchScope;
use crate::{Error, Repository, Result};

/// A pack up to this size travels with the Accept and shares the vote's fsync. A larger one would delay
/// the small messages and log records behind it, so it goes to a file and the replicas fetch it.
pub const MAX_INLINE_PACK_SIZE: usize = 128 << 10;
/// An update of more refs reads its objects on a blocking thread.
const MAX_INLINE_UPDATE_COUNT: usize = 16;
/// A pack that inflates to more is validated on the blocking pool, so that it cannot stall an async worker.
const MAX_INLINE_INFLATED_SIZE: u64 = 4 << 20;
const MAX_STORED_SIZE_NAME: &str = "max_stored_size";
/// With a slower disk, `stored_bytes` omits the newest packs.
const INDEX_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the validations of one pack that follow a fetch of its missing objects.
const MAX_REVALIDATION_COUNT: usize = 4;
/// Bounds the oids of one request to the peers.
const MAX_REQUESTED_OID_COUNT: usize = 1 << 16;
/// The audit of an update reads all refs rather than check more commits than this, and than that costs.
const MIN_AUDITED_COMMIT_COUNT: u64 = 64;
/// Checking one commit costs about as much as reading the commits of this many refs.
const REFS_PER_AUDITED_COMMIT: u64 = 16;

struct StoredPack {
    pin: Pin,
    /// The attachment of the Accept, if the pack is small.
    attachment: Option<Bytes>,
    /// The stored objects on which `attachment` depends.
    prerequisites: Vec<ObjectId>,
    attached_oids: HashSet<ObjectId>,
    pushed_pack: Option<Arc<PushedPack>>,
}

impl Repository {
    /// Returns the compressed size of the objects in this replica, including the unreachable ones.
    pub async fn read_stored_bytes(&self) -> Result<u64> {
        let storage = &self.repositories.context.storage;
        tokio::time::timeout(INDEX_TIMEOUT, storage.wait_until_indexed(storage.get_last_position()))
            .await
            .ok();
        Ok(storage.get_object_usage(&self.handle.id)?.stored_bytes)
    }

    /// Validates and stores a pack. A large one is offered to the replicas that request `new_oids`.
    fn store_pack(
        &self,
        data: PackData,
        max_inflated_size: u64,
        new_oids: &[ObjectId],
        reservation: &Reservation,
    ) -> Result<Result<StoredPack, IncompletePack>, GitError> {
        self.repositories.context.counters.validated_packs.inc();
        let limits = Limits {
            max_inflated_size,
            allows_unordered_trees: self.allows_unordered_trees,
            ..self.repositories.transfer.pack_limits.clone()
        };
        let mut prerequisites_pin = None;
        let mut pin_prerequisites = |oids: &[ObjectId]| {
            let pin = prerequisites_pin.insert(self.handle.objects.pin_objects(oids)?);
            pin.get_missing().first().map_or(Ok(()), |oid| Err(GitError::MissingObject { oid: *oid }))
        };
        let reader = self.get_reader().with_reservation(reservation);
        let pack = match try_index_pack(data, &reader, &limits, &mut pin_prerequisites)? {
            Ok(pack) => pack,
            Err(incomplete_pack) => return Ok(Err(incomplete_pack)),
        };
        if let size @ 1.. = get_stored_size(&pack) {
            let get_use = |growth_bytes| SpaceUse::PushedObjects { growth_bytes };
            let check_space = |space| self.handle.objects.check_growth(space, size, size, get_use);
            self.repositories.transfer.check_peer_space(self.handle.id.group, check_space)?;
        }
        let attachment =
            if pack.manifest.entries.is_empty() { Some(Bytes::new()) } else { encode_attachment(&pack) };
        let prerequisites =
            attachment.as_ref().map_or_else(Vec::new, |_| pack.manifest.prerequisites.clone());
        let attached_entries = if attachment.is_some() { &pack.manifest.entries[..] } else { &[] };
        let attached_oids = attached_entries.iter().map(|entry| entry.oid).collect();
        let offer_pack = || self.repositories.transfer.offer_pushed_pack(&self.handle.id, &pack, new_oids);
        let pushed_pack = attachment.is_none().then(offer_pack).transpose()?;
        let _permit = self.handle.transfer.gate.acquire_permit()?;
        match self.handle.objects.insert_pushed_pack(pack, self.get_settings().max_stored_size) {
            Ok(pin) => Ok(Ok(StoredPack { pin, attachment, prerequisites, attached_oids, pushed_pack })),
            Err(InsertError::SizeLimit { size, limit }) => {
                Err(GitError::LimitExceeded { name: MAX_STORED_SIZE_NAME, limit, actual: size })
            }
            Err(InsertError::Io(error)) => Err(error.into()),
            Err(error) => Err(io::Error::other(error).into()),
        }
    }

    fn resolve_targets(&self, oids: &[ObjectId]) -> Result<Vec<Option<(ObjectKind, RefTarget)>>, GitError> {
        let resolve_target = |oid| match self.get_reader().peel_new_target(oid) {
            Err(GitError::MissingObject { .. }) => Ok(None),
            result => result.map(Some),
        };
        oids.iter().map(resolve_target).collect()
    }
}

impl Push<'_> {
    /// Returns the attachment of the Accept, if the pack is small.
    pub(super) async fn store_pack(&mut self, data: PackData) -> Result<Option<Bytes>> {
        let mut inline_result = None;
        if let PackData::Memory(bytes) = &data
            && bytes.len() <= MAX_INLINE_PACK_SIZE
        {
            let _permit = self.repository.handle.admission.wait_for_worker().await;
            let reservation =
                self.repository.repositories.context.memory_budget.create_reservation(ShortagePolicy::Fail);
            let settings = self.repository.get_settings();
            match self.repository.store_pack(
                PackData::Memory(bytes.clone()),
                MAX_INLINE_INFLATED_SIZE,
                &[],
                &reservation,
            ) {
                Ok(Err(_))
                | Err(
                    GitError::MemoryShortage { .. }
                    | GitError::LimitExceeded {
                        name: Limits::MAX_INFLATED_SIZE_NAME | MAX_STORED_SIZE_NAME,
                        ..
                    },
                ) => {}
                Err(GitError::Io(error)) if error.kind() == io::ErrorKind::StorageFull => {
                    return Err(self.refuse_or_forward(error));
                }
                result => (inline_result, self.assumed_settings) = (result?.ok(), Some(settings)),
            }
        }
        let StoredPack { pin, attachment, prerequisites, attached_oids, pushed_pack } = match inline_result {
            Some(stored) => stored,
            None => Box::pin(self.complete_and_store_pack(data)).await?,
        };
        self.pins.push(pin);
        (self.prerequisites, self.attached_oids, self.pushed_pack) =
            (prerequisites, attached_oids, pushed_pack);
        Ok(attachment)
    }

    /// Stores a pack on the blocking pool. It may depend on any value that a peer retains.
    async fn complete_and_store_pack(&mut self, mut data: PackData) -> Result<StoredPack> {
        if !self.has_full_barrier {
            self.run_barrier(true).await?;
        }
        let Repository { repositories, handle, .. } = self.repository;
        for _ in 0..=MAX_REVALIDATION_COUNT {
            let reservation =
                repositories.context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
            reservation.hold_while_small(handle.admission.validation_threads.clone().acquire_owned().await);
            let (repository, new_oids) = (self.repository.clone(), self.list_oids(|command| &command.new));
            let store_pack = move || repository.store_pack(data, u64::MAX, &new_oids, &reservation);
            data = match repositories.context.run_blocking(store_pack).await? {
                Ok(stored_pack) => return Ok(stored_pack),
                Err(incomplete_pack) => self.fetch_prerequisites(incomplete_pack).await?,
            };
        }
        Err(Error::Overloaded(format!(
            "this replica lacks objects for the pack after max_revalidation_count={MAX_REVALIDATION_COUNT}"
        )))
    }

    /// Copies and pins what `pack` depends on. Fails if no replica has any of its missing objects.
    async fn fetch_prerequisites(&mut self, pack: IncompletePack) -> Result<PackData> {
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
    fn refuse_or_forward(&self, error: io::Error) -> Error {
        let Repository { repositories, handle, hop_count, .. } = self.repository;
        let has_space = repositories.context.storage.get_disk_space().has_room(0, SpaceUse::TemporaryFile);
        let mut peers = repositories.context.list_responsive_replicas(handle.id.group);
        peers.retain(|peer| !repositories.transfer.is_peer_in_reserve(*peer));
        if has_space || *hop_count > 0 || peers.is_empty() { error.into() } else { Error::Elsewhere(peers) }
    }

    /// Even without new objects, an update adds history to the index.
    fn check_space_for_refs(&self) -> io::Result<()> {
        let Repository { repositories, handle, .. } = self.repository;
        let change =
            RegisterChange::from_commands(&handle.id, self.commands.iter().map(|(_, command)| command));
        repositories.replicas.check_update_space(handle.id.group, change)
    }

    /// Copies the old and new values to a majority. No replica votes without them, and an update that no majority can store
    /// would stay undecided and block its refs.
    pub(super) async fn replicate_all_values(&self, spare_nodes: &[NodeId]) -> Result<()> {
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

    /// Pins the new objects, checks their kinds, and adds the peeled targets of tags. An object is missing if the
    /// replicas of `scope` lack it.
    pub(super) async fn resolve_new_values(&mut self, scope: SearchScope) -> Result<()> {
        let get_new_oid = |(_, command): &(usize, Command)| command.new.as_ref()?.get_oid();
        let oids: Vec<ObjectId> = self.commands.iter().filter_map(get_new_oid).collect();
        if let Err(error) = self.check_space_for_refs() {
            // A pack that has been stored cannot be forwarded.
            return Err(if self.pins.is_empty() { self.refuse_or_forward(error) } else { error.into() });
        }
        let mut pin = self.repository.pin_objects(oids.clone()).await?;
        if !pin.is_complete() && !self.has_full_barrier {
            self.run_barrier(true).await?;
            self.pins.push(std::mem::replace(&mut pin, self.repository.pin_objects(oids.clone()).await?));
        }
        if !pin.is_complete() {
            // The push is probably invalid, so the other pushes of its ref must not wait for the peers' answers.
            self.turn = None;
            let retained_pin = Box::pin(self.repository.search_and_pin_objects(&oids, scope)).await?;
            self.pins.push(std::mem::replace(&mut pin, retained_pin));
        }
        let missing_oids: HashSet<ObjectId> = pin.get_missing().iter().copied().collect();
        self.pins.push(pin);
        let targets = if oids.len() <= MAX_INLINE_UPDATE_COUNT {
            self.repository.resolve_targets(&oids)?
        } else {
            let repository = self.repository.clone();
            self.repository
                .repositories
                .context
                .run_blocking(move || repository.resolve_targets(&oids))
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
                Some((kind, _))
                    if kind != ObjectKind::Commit && command.name.as_str().starts_with("refs/heads/") =>
                {
                    failures.push((index, RefError::NotCommit { oid, kind }));
                }
                Some((_, target)) => command.new = Some(Value::Object(target)),
            }
        }
        self.fail_commands(failures);
        Ok(())
    }

    /// Fails if the pinned new values would add a too-deep tree, or make a clonable repository unclonable. The validation
    /// of a pack assumes that stored objects are valid, and the audit covers only current refs.
    pub(super) async fn audit_new_values(&mut self) -> Result<()> {
        let Repository { handle, .. } = self.repository;
        let head = self.repository.get_local_refs().get_ref(self.repository.get_default_branch().as_str());
        let mut current_oids = self.list_oids(|command| &command.expected);
        current_oids.extend(head.map(|target| target.oid));
        let ref_count = handle.get_registers().count_registers() as u64;
        let max_commit_count = MIN_AUDITED_COMMIT_COUNT.max(ref_count / REFS_PER_AUDITED_COMMIT);
        let defect = match self.check_added_objects(current_oids, Some(max_commit_count)).await {
            // The new values probably continue another ref.
            Err(Error::Git(GitError::LimitExceeded { name: Auditor::COMMIT_LIMIT_NAME, .. })) => {
                if !self.has_full_barrier {
                    self.run_barrier(true).await?;
                }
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
        let check_objects = move || {
            let missing_oids: HashSet<_> = pin.get_missing().iter().collect();
            current_oids.retain(|oid| !missing_oids.contains(oid));
            let auditor = Auditor::new(repository.get_reader().with_reservation(&reservation));
            auditor.check_added_objects(&new_oids, &current_oids, max_commit_count.unwrap_or(u64::MAX))
        };
        Ok(context.run_blocking(check_objects).await?)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use refquorum_git::object::Signature;
    use refquorum_git::{CommitRequest, PackWriter, build_commit, hash_object};
    use refquorum_types::{ObjectFormat, RefName, RepositoryName};

    use super::*;
    use crate::test_node::TestNode;
    use crate::{RefUpdate, RepositorySettings};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn proposes_a_stored_commit_only_once_a_majority_has_it() {
        check_copies_precede_proposal(None).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn proposes_a_small_pack_only_once_a_majority_has_its_parent() {
        check_copies_precede_proposal(Some(ObjectKind::Commit)).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn proposes_a_small_pack_only_once_a_majority_has_its_tree() {
        check_copies_precede_proposal(Some(ObjectKind::Tree)).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn proposes_a_small_pack_only_once_a_majority_has_the_target_of_its_tag() {
        check_copies_precede_proposal(Some(ObjectKind::Tag)).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn proposes_a_small_pack_only_once_a_majority_has_the_new_values_outside_it() {
        check_copies_precede_proposal(Some(ObjectKind::Blob)).await;
    }

    /// Points a ref to a commit that only the coordinator stores, to a new commit that links to that commit or its
    /// tree, or to a new tag of it, according to `link_kind`. With `Blob`, the first has a pack of an unrelated blob.
    async fn check_copies_precede_proposal(link_kind: Option<ObjectKind>) {
        let nodes = TestNode::start_cluster().await;
        let (repositories, name) =
            (&nodes[0].cluster.repositories, RepositoryName::parse_str("a/b").unwrap());
        let branch = RefName::from_trusted("refs/heads/main");
        let settings =
            RepositorySettings { default_branch: branch.clone(), object_format: ObjectFormat::Sha1 };
        repositories.create_repository(&name, settings).await.unwrap();
        let repository = repositories.open_repository(&name, 0).await.unwrap();
        let author =
            Signature { name: "a".into(), email: "a".into(), unix_seconds: 0, utc_offset_minutes: 0 };
        let request = CommitRequest {
            parent: None,
            changes: Vec::new(),
            committer: author.clone(),
            author,
            message: "a".into(),
        };
        let commit = build_commit(&repository.get_reader(), &request).unwrap();
        let reservation = repositories.context.memory_budget.create_reservation(ShortagePolicy::Fail);
        let _stored_pack =
            repository.store_pack(PackData::Memory(commit.pack), u64::MAX, &[], &reservation).unwrap();

        // The peers cannot fetch from the coordinator while the test holds their permits.
        let mut permits = Vec::new();
        for node in &nodes[1..] {
            let transfer = &node.cluster.repositories.transfer;
            let take_permit = || {
                tokio::task::unconstrained(transfer.wait_for_fetch_permit(repositories.context.node_id))
                    .now_or_never()
            };
            permits.extend(std::iter::from_fn(take_permit));
        }
        let child =
            build_commit(&repository.get_reader(), &CommitRequest { parent: Some(commit.oid), ..request });
        let (new_oid, pack) = match (link_kind, child.unwrap()) {
            (None, _) => (commit.oid, None),
            (Some(ObjectKind::Commit), child) => (child.oid, Some(PackData::Memory(child.pack))),
            (Some(ObjectKind::Blob), _) => {
                let mut writer = PackWriter::new(ObjectFormat::Sha1);
                writer.add_object(ObjectKind::Blob, b"unrelated");
                (commit.oid, Some(PackData::Memory(writer.finish_pack().unwrap().into())))
            }
            (Some(ObjectKind::Tag), _) => {
                let content =
                    format!("object {}\ntype commit\ntag a\ntagger a <a> 0 +0000\n\na\n", commit.oid);
                let mut writer = PackWriter::new(ObjectFormat::Sha1);
                writer.add_object(ObjectKind::Tag, content.as_bytes());
                let oid = hash_object(ObjectFormat::Sha1, ObjectKind::Tag, content.as_bytes()).unwrap();
                (oid, Some(PackData::Memory(writer.finish_pack().unwrap().into())))
            }
            (Some(ObjectKind::Tree), _) => {
                let tree = hash_object(ObjectFormat::Sha1, ObjectKind::Tree, b"").unwrap();
                let content = format!("tree {tree}\nauthor a <a> 0 +0000\ncommitter a <a> 0 +0000\n\nb\n");
                let mut writer = PackWriter::new(ObjectFormat::Sha1);
                writer.add_object(ObjectKind::Commit, content.as_bytes());
                let oid = hash_object(ObjectFormat::Sha1, ObjectKind::Commit, content.as_bytes()).unwrap();
                (oid, Some(PackData::Memory(writer.finish_pack().unwrap().into())))
            }
        };
        let name =
            if link_kind == Some(ObjectKind::Tag) { RefName::from_trusted("refs/tags/a") } else { branch };
        let updates = [RefUpdate { name, old_oid: None, new_oid: Some(new_oid) }];
        let mut update = std::pin::pin!(repository.update_refs(&updates, true, pack));
        tokio::time::timeout(Duration::from_secs(1), &mut update)
            .await
            .expect_err("the update waits for the copies");
        repository.read_all_refs().await.unwrap();
        drop(permits);
        assert_eq!(update.await.unwrap(), [Ok(())]);
    }
}
