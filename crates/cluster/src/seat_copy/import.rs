//! Merges snapshots of repositories into the local replicas: first the objects, then the derived tables, then the registers.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use refquorum_membership::{CopyKind, Sources};
use refquorum_replication::{Replica, SeatCopy};
use refquorum_storage::Pin;
use refquorum_types::{NodeId, ObjectId, RepositoryId};

use super::export::ExportPacks;
use crate::NodeContext;
use crate::collector::Collector;
use crate::divergence::record_unattributed_writes;
use crate::membership::MembershipDriver;
use crate::object_transfer::division::remove_duplicates;
use crate::object_transfer::fetch::{Boundary, PackRequest, Purpose};
use crate::replica_host::register_space::RegisterChange;
use crate::replica_host::{NodeHost, ReplicaHandle, ReplicaHost, list_common_tips};
use crate::rpc::{RpcResult, Service};
use crate::tables::registers::horizon::Horizon;

/// What one repository counts against `copy_rate`, in addition to its packs.
const REPOSITORY_COST_BYTES: usize = 4096;
/// Bounds the snapshots of one repository whose objects the sources collect before they are fetched.
const MAX_SNAPSHOT_COUNT: usize = 16;
/// The source reads the commit of each have, so a request lists only this many beside those of the changed refs.
const UNRELATED_HAVE_COUNT: usize = 256;

/// One for each source.
pub(crate) type Copies = Vec<SeatCopy>;

/// The snapshots of a repository, and the objects that their import needs.
struct Import {
    handle: Arc<ReplicaHandle>,
    copies: Copies,
    wants: Vec<ObjectId>,
    /// Keeps those of `wants` that are present.
    pin: Pin,
}

#[derive(Clone, Copy)]
pub(crate) struct Importer<'a> {
    pub driver: &'a Arc<MembershipDriver>,
    pub sources: &'a Sources,
    pub kind: CopyKind,
    /// Whether the local history is complete for this seat up to the local registers.
    pub is_incremental: bool,
    pub is_throttled: bool,
}

impl Importer<'_> {
    /// Imports the repositories that lack few objects, with shared requests. Returns the others.
    pub async fn import_small_repositories(
        &self,
        repositories: Vec<(RepositoryId, Copies)>,
    ) -> RpcResult<Vec<RepositoryId>> {
        let (mut complete_imports, mut pending_imports) = (Vec::new(), VecDeque::new());
        for (repository, mut copies) in repositories {
            self.remove_merged_votes(&repository, &mut copies);
            match self.plan_import(&repository, copies).await? {
                import if import.pin.is_complete() => complete_imports.push(import),
                import => pending_imports.push_back(import),
            }
            self.driver.context.counters.copied_repositories.inc();
        }
        let mut remaining_repositories = Vec::new();
        let pending_copies: Vec<_> = pending_imports.iter().map(|import| &import.copies).collect();
        let source = self.select_batch_source(&pending_copies);
        while !pending_imports.is_empty() {
            let build_request = |import: &Import| PackRequest {
                repository: import.handle.id.clone(),
                wants: import.wants.clone(),
                haves: list_haves(&import.handle, &import.copies),
                boundary: Boundary::Unknown,
                is_throttled: false,
            };
            let request = ExportPacks(pending_imports.iter().map(build_request).collect());
            let packs = self.driver.call_node(source, request).await?;
            let imports = pending_imports.drain(..packs.len()).zip(packs).collect();
            for import in self.store_packs(imports).await? {
                match import.pin.is_complete() {
                    true => complete_imports.push(import),
                    false => remaining_repositories.push(import.handle.id.clone()),
                }
            }
        }
        let repositories: Vec<_> = complete_imports.iter().map(|import| import.handle.id.clone()).collect();
        if let Err(error) = self.finish_imports(complete_imports, Vec::new()).await {
            tracing::debug!(%error, "importing the repositories of a batch one by one");
            remaining_repositories.extend(repositories);
        }
        Ok(remaining_repositories)
    }

    /// Returns the nearest source that has at least half as many of the repositories as any other. The members of a
    /// merge can have empty disks.
    fn select_batch_source(&self, repositories: &[&Copies]) -> NodeId {
        let count_repositories =
            |index: usize| repositories.iter().filter(|copies| !copies[index].registers.is_empty()).count();
        let counts: Vec<_> = (0..self.sources.assumptions.len()).map(count_repositories).collect();
        let index = counts.iter().position(|count| counts.iter().all(|other| 2 * count >= *other));
        self.sources.assumptions[index.expect("the highest count qualifies")].0
    }

    /// Fetches from each source in turn. If they have collected objects of the snapshot meanwhile, it takes a
    /// new snapshot, for which it fetches only the difference.
    pub async fn import_repository(&self, repository: &RepositoryId) -> RpcResult<()> {
        let (mut pins, mut previous_wants) = (Vec::new(), None);
        for _ in 0..MAX_SNAPSHOT_COUNT {
            let mut import = self.plan_import(repository, self.fetch_copies(repository).await?).await?;
            if previous_wants.is_none() && !import.pin.is_complete() {
                pins.extend(self.copy_packs(&mut import).await?);
            }
            let haves = previous_wants.unwrap_or_else(|| list_haves(&import.handle, &import.copies));
            let mut result = Ok(());
            for &(source, _) in &self.sources.assumptions {
                if !import.pin.is_complete() {
                    result = result.and(self.fetch_objects(&mut import, source, haves.clone()).await);
                }
            }
            if import.pin.is_complete() {
                return self.finish_imports(vec![import], pins).await;
            }
            result?;
            pins.push(import.pin);
            previous_wants = Some(import.wants);
        }
        Err(format!("the sources lacked objects of {MAX_SNAPSHOT_COUNT} snapshots").into())
    }

    /// Imports the registers, and the votes with their objects, if the other objects or the history do not fit.
    pub async fn import_without_objects(&self, repository: &RepositoryId) -> RpcResult<()> {
        let (copies, replicas) = (Arc::new(self.fetch_copies(repository).await?), &self.driver.replicas);
        let (handle, transfer) = (replicas.open_replica(repository).await?, &self.driver.transfer);
        let (mut sources, mut pins) = (self.sources.assumptions.iter(), Vec::new());
        loop {
            let (replicas, task_handle, copies) = (replicas.clone(), handle.clone(), copies.clone());
            let import_copies = move || {
                check_import_space(&replicas.context, &task_handle, &copies)?;
                io::Result::Ok(
                    replicas.drive_import(&task_handle, |replica| replica.import_without_objects(&copies)),
                )
            };
            let Err(wants) = self.driver.context.run_blocking(import_copies).await? else { return Ok(()) };
            let &(source, _) = sources.next().ok_or("the sources lack the objects of a vote")?;
            pins.push(
                transfer
                    .fetch_and_pin(&handle.transfer, source, wants, list_haves(&handle, &[]), false)
                    .await?,
            );
        }
    }

    async fn fetch_copies(&self, repository: &RepositoryId) -> RpcResult<Copies> {
        let mut snapshots =
            self.driver.fetch_snapshots(self.sources, std::slice::from_ref(repository)).await?;
        let mut copies = snapshots.pop().flatten().ok_or("too many sources lack the repository")?;
        self.remove_merged_votes(repository, &mut copies);
        Ok(copies)
    }

    /// An acceptor has merged the votes of the earlier epochs, and stores only its own in this one.
    fn remove_merged_votes(&self, repository: &RepositoryId, copies: &mut Copies) {
        if self.kind == CopyKind::MissingRepositories
            && self.driver.context.membership.get_acceptor_seats(repository).is_some()
        {
            copies.iter_mut().for_each(|copy| copy.votes.clear());
        }
    }

    async fn plan_import(&self, repository: &RepositoryId, copies: Copies) -> RpcResult<Import> {
        let (handle, transfer) =
            (self.driver.replicas.open_replica(repository).await?, self.driver.transfer.clone());
        let cost_bytes = if self.is_throttled { REPOSITORY_COST_BYTES } else { 0 };
        let plan = move || {
            transfer.wait_for_copy_capacity(cost_bytes);
            let wants = handle.lock_replica().list_import_oids(&copies);
            Ok(Import { pin: handle.objects.pin_objects(&wants)?, handle, copies, wants })
        };
        self.driver.context.run_blocking(plan).await
    }

    async fn store_packs(&self, imports: Vec<(Import, Option<Bytes>)>) -> RpcResult<Vec<Import>> {
        let (transfer, purpose) =
            (self.driver.transfer.clone(), Purpose::Copy { is_throttled: self.is_throttled });
        let store_pack = move |(mut import, pack): (Import, Option<Bytes>)| {
            let pack = pack.and_then(|pack| transfer.receive_pack(&pack[..], purpose).ok());
            if let Some(_pin) = pack.and_then(|pack| import.handle.objects.insert_pack(pack).ok()) {
                import.pin = import.handle.objects.pin_objects(&import.wants)?;
            }
            Ok(import)
        };
        self.driver.context.run_blocking(move || imports.into_iter().map(store_pack).collect()).await
    }

    /// A failure only leaves more objects to fetch.
    async fn copy_packs(&self, import: &mut Import) -> RpcResult<Option<Pin>> {
        let (transfer, target) = (&self.driver.transfer, &import.handle.transfer);
        let purpose = Purpose::Copy { is_throttled: self.is_throttled };
        let erasure_count = Horizon::from_snapshots((&*import.handle, &import.copies)).erasure_count;
        let sources: Vec<_> = self.sources.assumptions.iter().map(|(node, _)| *node).collect();
        let pin = transfer.copy_packs(target, &sources, erasure_count, purpose).await.unwrap_or_else(|error| {
            tracing::info!(repository = ?import.handle.id, %error, "cannot copy all packs; fetching their objects");
            None
        });
        import.pin = transfer.pin_objects(target, import.wants.clone()).await?;
        Ok(pin)
    }

    /// Fetches the absent objects that `source` has. `haves` are likely ancestors.
    async fn fetch_objects(
        &self,
        import: &mut Import,
        source: NodeId,
        haves: Vec<ObjectId>,
    ) -> RpcResult<()> {
        let (transfer, target) = (&self.driver.transfer, &import.handle.transfer);
        let purpose = Purpose::Copy { is_throttled: self.is_throttled };

        transfer.fetch_history(target, source, import.pin.get_missing(), haves, purpose).await?;
        import.pin = transfer.pin_objects(target, import.wants.clone()).await?;
        Ok(())
    }

    /// `pins` keep the copied objects until the history and the registers do.
    async fn finish_imports(&self, imports: Vec<Import>, pins: Vec<Pin>) -> RpcResult<()> {
        let snapshots: Vec<_> = imports.iter().map(|import| (&import.handle, &import.copies[..])).collect();
        self.driver.copy_tables(&self.sources.assumptions, &snapshots, self.is_incremental).await?;
        let handles: Vec<_> = imports.iter().map(|import| import.handle.clone()).collect();
        let (replicas, kind) = (self.driver.replicas.clone(), self.kind);
        let import_copies = move |Import { handle, mut copies, wants, pin: _pin }| {
            check_import_space(&replicas.context, &handle, &copies)?;
            handle.objects.trace_damage(&wants)?;
            record_unattributed_writes(&replicas.context.storage, &handle, &copies);
            if kind == CopyKind::FirstPass {
                copies.iter_mut().for_each(|copy| copy.votes.clear());
            }
            let result = replicas.drive_import(&handle, |replica| replica.import_seat_copies(&copies));
            result.map_err(|_| format!("the import of {:?} lacks objects", handle.id))?;
            RpcResult::Ok(())
        };
        self.driver.context.run_blocking(move || imports.into_iter().try_for_each(import_copies)).await?;
        // The collection would wait for a pin of an unreachable object.
        drop(pins);
        let collector = Arc::new(Collector::new(self.driver.replicas.clone()));
        for handle in handles {
            collector.collect_after_import(&handle).await?;
        }
        Ok(())
    }
}

impl ReplicaHost {
    /// Like [`Self::drive_replica`], but records no events for the registers that `import` stores.
    fn drive_import<T>(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        import: impl FnOnce(&mut Replica<NodeHost>) -> T,
    ) -> T {
        self.drive_replica(handle, |replica| {
            // The step of an acceptor can also apply transactions that no source had.
            let is_acceptor = self.context.membership.get_acceptor_seats(&handle.id).is_some();
            replica.get_host_mut().event_recorder.is_importing = !is_acceptor;
            let result = import(replica);
            replica.get_host_mut().event_recorder.is_importing = false;
            result
        })
    }
}

/// Fails if the registers of `copies` that the replica lacks do not fit. Blocks.
fn check_import_space(context: &NodeContext, handle: &ReplicaHandle, copies: &[SeatCopy]) -> io::Result<()> {
    let local = handle.get_registers();
    let check_copy = |copy: &SeatCopy| {
        let newer = copy
            .registers
            .iter()
            .filter(|(name, register)| register.version > local.get_version(name.as_str()));
        let writes = newer.map(|(name, register)| (name, register.value.as_ref()));
        RegisterChange::from_writes(&handle.id, writes).check_import_space(context, &handle.id)
    };
    copies.iter().try_for_each(check_copy)
}

/// Returns local values that the objects of `copies` probably build on. A restored disk, an earlier occupancy or a
/// pending move may have left a part of the repository.
pub(crate) fn list_haves(handle: &ReplicaHandle, copies: &[SeatCopy]) -> Vec<ObjectId> {
    let registers = handle.get_registers();
    let mut haves = list_common_tips(handle);
    haves.extend(
        registers.iterate_prefix("").filter_map(|(_, local)| local.get_oid()).take(UNRELATED_HAVE_COUNT),
    );
    for (name, register) in copies.iter().flat_map(|copy| &copy.registers) {
        let local = registers.get_register(name.as_str()).filter(|local| local.version < register.version);
        haves.extend(local.and_then(|local| local.get_oid()));
    }
    remove_duplicates(&mut haves);
    haves
}
