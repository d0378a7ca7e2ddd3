//! The new occupant of a seat copies a group, one page of repositories at a time, on a blocking thread.
//!
//! The destination of a pending move makes the same pass beforehand, so that the second
//! pass finds few objects missing. Both passes download a large repository from all near voters.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use rand::seq::SliceRandom;
use refquorum_replication::SeatCopy;
use refquorum_storage::Pin;
use refquorum_types::{Epoch, GroupId, NodeId, ObjectId, QUORUM_SIZE, RepositoryId};
use tokio::time::Instant;

use super::MembershipDriver;
use super::seat_export::{ExportPacks, ExportRole, ExportSeat, Selection, SourceRole};
use super::state::put_value;
use super::view::{Occupancy, Phase};
use crate::context::read_metadata;
use crate::encoding::encode_value;
use crate::object_transfer::ROUND_TRIP_RESOLUTION;
use crate::object_transfer::division::remove_duplicates;
use crate::object_transfer::fetch::{Boundary, PackRequest, Purpose};
use crate::replica_host::{ReplicaHandle, list_common_tips};
use crate::rpc::{RpcResult, Service};

const CURSOR_KEY_PREFIX: &[u8] = b"seat_cursor/";
/// What one repository counts against `copy_rate`, in addition to its packs.
const REPOSITORY_COST_BYTES: usize = 4096;
/// Bounds the snapshots of one repository whose objects the sources collect before they are fetched.
const MAX_SNAPSHOT_COUNT: usize = 16;
/// A busy repository is copied again before the node votes, so that clients do not wait for its catch-up.
/// These bound the number of such repositories, and the repetitions that take longer than `MAX_LAG`.
const MAX_BUSY_REPOSITORY_COUNT: usize = 64;
const MAX_REFRESH_COUNT: usize = 16;
const MAX_LAG: Duration = Duration::from_millis(200);
/// The source reads the commit of each have, so a request lists only this many beside those of the changed refs.
const UNRELATED_HAVE_COUNT: usize = 256;

pub(super) type Sources = Vec<(NodeId, SourceRole)>;
/// One for each source.
type Copies = Vec<SeatCopy>;

/// The snapshots of a repository, and the objects that their import needs.
struct PendingImport {
    handle: Arc<ReplicaHandle>,
    copies: Copies,
    wants: Vec<ObjectId>,
}

pub(super) struct SeatCopier {
    pub driver: Arc<MembershipDriver>,
    pub group: GroupId,
    /// What the node records when the copy is complete.
    pub result: Occupancy,
    /// Whether the copy for a pending move has preceded this one.
    pub is_prepared: bool,
}

impl MembershipDriver {
    /// Returns three other voters of `group`, nearest first, or else the sources of a recovery or the previous
    /// occupant of this node's seat.
    pub(super) fn select_sources(&self, group: GroupId, is_pending: bool) -> Option<Sources> {
        let membership = &self.context.membership;
        let view = membership.view.load_full();
        let mut voters = self.context.list_responsive_replicas(group);
        voters.shuffle(&mut rand::rng());
        voters.sort_by_cached_key(|node| {
            self.context
                .transport
                .get_round_trip(*node)
                .map(|time| time.as_micros() / ROUND_TRIP_RESOLUTION.as_micros())
        });
        let describe_voter = |node| Some((node, SourceRole::Voter(view.find_since_epoch(group, node)?)));
        let sources: Sources = voters.into_iter().filter_map(describe_voter).take(QUORUM_SIZE).collect();
        if sources.len() == QUORUM_SIZE || is_pending {
            return (sources.len() == QUORUM_SIZE).then_some(sources);
        }
        if let Some(recovery) = view.find_recovery(group, self.context.node_id) {
            let nodes = recovery.sources.iter().filter(|node| **node != self.context.node_id);
            return nodes
                .map(|node| {
                    self.context.is_node_responsive(*node).then_some((*node, SourceRole::RecoverySource))
                })
                .collect();
        }
        let nodes = view.state.map.iter().flat_map(|map| &map.nodes).map(|node| node.id);
        let predecessors = nodes.filter(|node| {
            membership.peers.test_report(*node, |report| report.released_groups.contains_group(group))
                && self.context.is_node_responsive(*node)
        });
        let predecessor = rand::seq::IteratorRandom::choose(predecessors, &mut rand::rng())?;
        Some(vec![(predecessor, SourceRole::Predecessor)])
    }
}

impl SeatCopier {
    pub fn is_pending(&self) -> bool {
        self.result.phase == Phase::Prepared
    }

    /// Copies the repositories that an earlier call has not, and then records `result`.
    pub fn copy_group(&self) -> RpcResult<()> {
        let (storage, since_epoch) = (&self.driver.context.storage, self.result.since_epoch);
        let cursor_key = build_cursor_key(self.group);
        let cursor: Option<(Epoch, RepositoryId)> = read_metadata(storage, &cursor_key)?;
        let mut start_after = cursor.filter(|(epoch, _)| *epoch == since_epoch).map(|(_, end)| end);
        let mut busy_repositories = Vec::new();
        loop {
            let sources = self.driver.select_sources(self.group, self.is_pending());
            let sources = sources.ok_or("too few sources are reachable")?;
            let (repositories, end) = self.fetch_copies(&sources, Selection::Page { start_after })?;
            let started_at = Instant::now();
            let busy = repositories
                .iter()
                .filter(|(_, copies)| is_busy(copies))
                .map(|(id, _)| (id.clone(), started_at));
            busy_repositories.extend(busy.take(MAX_BUSY_REPOSITORY_COUNT - busy_repositories.len()));
            if !repositories.is_empty() {
                self.record_occupancy(Occupancy { phase: Phase::Incomplete, ..self.result });
                self.import_page(&sources, repositories)?;
            }
            // The cursor follows the imports in the log, so it is never more durable than they are.
            put_value(storage, &cursor_key, end.as_ref().map(|end| (since_epoch, end)).as_ref());
            start_after = end;
            if start_after.is_none() {
                if let Err(error) = self.refresh_repositories(&sources, busy_repositories) {
                    tracing::debug!(%error, "leaving a busy repository to the catch-up");
                }
                self.record_occupancy(self.result);
                return Ok(());
            }
        }
    }

    /// Imports newer snapshots of repositories, given with the time of their last one, while that reduces their lag.
    fn refresh_repositories(
        &self,
        sources: &Sources,
        repositories: Vec<(RepositoryId, Instant)>,
    ) -> RpcResult<()> {
        for (repository, mut copied_at) in repositories {
            let mut previous_lag = Duration::MAX;
            for _ in 0..MAX_REFRESH_COUNT {
                let lag = copied_at.elapsed();
                if lag <= MAX_LAG || lag > previous_lag / 4 * 3 {
                    break;
                }
                (previous_lag, copied_at) = (lag, Instant::now());
                self.refresh_repository(sources, &repository)?;
            }
        }
        Ok(())
    }

    /// Fetches without the throttle, as a voter's catch-up does, so that the lag shrinks despite the writers.
    fn refresh_repository(&self, sources: &Sources, repository: &RepositoryId) -> RpcResult<()> {
        let driver = &self.driver;
        let (mut repositories, _) = self.fetch_copies(sources, Selection::Repository(repository.clone()))?;
        let handle = tokio::runtime::Handle::current().block_on(driver.replicas.open_replica(repository))?;
        let import = plan_import(handle, repositories.remove(repository).unwrap_or_default());
        let haves = list_haves(&import.handle, &import.copies);
        let _pin = self.fetch_objects(&import.handle, sources[0].0, &import.wants, haves, false)?;
        self.finish_imports(sources, vec![import], true)?;
        Ok(())
    }

    fn record_occupancy(&self, occupancy: Occupancy) {
        let group = self.group;
        if self.driver.context.membership.view.load().state.occupancies.get(&group) != Some(&occupancy) {
            let update =
                self.driver.update_state(move |state| _ = state.occupancies.insert(group, occupancy));
            tokio::runtime::Handle::current().block_on(update);
        }
    }

    fn list_export_roles(&self, sources: &Sources) -> Vec<(NodeId, ExportRole)> {
        let (group, since_epoch) = (self.group, (!self.is_pending()).then_some(self.result.since_epoch));
        sources.iter().map(|&(node, role)| (node, ExportRole { group, since_epoch, role })).collect()
    }

    /// Returns the copies in the range that the pages of all sources cover, and the end of that range.
    fn fetch_copies(
        &self,
        sources: &Sources,
        selection: Selection,
    ) -> RpcResult<(BTreeMap<RepositoryId, Copies>, Option<RepositoryId>)> {
        let requests = self.list_export_roles(sources).into_iter().map(|(node, role)| {
            self.driver.call_node(node, ExportSeat { role, selection: selection.clone() })
        });
        let pages = tokio::runtime::Handle::current().block_on(try_join_all(requests))?;
        let end = pages.iter().filter_map(|page| page.end.clone()).min();
        let mut repositories = BTreeMap::<_, Copies>::new();
        for (index, page) in pages.into_iter().enumerate() {
            for (repository, copy) in page.copies {
                if end.as_ref().is_none_or(|end| repository <= *end) {
                    repositories
                        .entry(repository)
                        .or_insert_with(|| vec![SeatCopy::default(); sources.len()])[index] = copy;
                }
            }
        }
        Ok((repositories, end))
    }

    fn import_page(&self, sources: &Sources, repositories: BTreeMap<RepositoryId, Copies>) -> RpcResult<()> {
        let (mut pending_imports, mut separate_imports) = (VecDeque::new(), Vec::new());
        let (mut complete_imports, mut pins) = (Vec::new(), Vec::new());
        // Returns the import if it lacks objects.
        let mut pin_import = |import: PendingImport| {
            let pin = import.handle.objects.pin_objects(&import.wants)?;
            if !pin.is_complete() {
                return RpcResult::Ok(Some(import));
            }
            pins.push(pin);
            self.driver.context.counters.copied_repositories.inc();
            complete_imports.push(import);
            Ok(None)
        };
        for (repository, copies) in repositories {
            self.driver.transfer.wait_for_copy_capacity(REPOSITORY_COST_BYTES);
            let handle =
                tokio::runtime::Handle::current().block_on(self.driver.replicas.open_replica(&repository))?;
            pending_imports.extend(pin_import(plan_import(handle, copies))?);
        }
        while !pending_imports.is_empty() {
            let build_request = |import: &PendingImport| PackRequest {
                repository: import.handle.id.clone(),
                wants: import.wants.clone(),
                haves: list_haves(&import.handle, &import.copies),
                boundary: Boundary::Unknown,
            };
            let request = ExportPacks(pending_imports.iter().map(build_request).collect());
            let packs =
                tokio::runtime::Handle::current().block_on(self.driver.call_node(sources[0].0, request))?;
            for (pack, import) in packs.into_iter().zip(std::iter::from_fn(|| pending_imports.pop_front())) {
                match pack.and_then(|pack| self.store_pack(&import.handle, &pack).ok()) {
                    Some(_pin) => separate_imports.extend(pin_import(import)?),
                    None => separate_imports.push(import),
                }
            }
        }
        self.finish_imports(sources, complete_imports, self.is_prepared)?;
        separate_imports.into_iter().try_for_each(|import| self.import_repository(sources, import))
    }

    /// Copies the history, and then imports the snapshots. The caller pins their objects.
    fn finish_imports(
        &self,
        sources: &Sources,
        imports: Vec<PendingImport>,
        is_incremental: bool,
    ) -> RpcResult<()> {
        let snapshots: Vec<_> = imports.iter().map(|import| (&import.handle, &import.copies[..])).collect();
        let sources = self.list_export_roles(sources);
        tokio::runtime::Handle::current().block_on(self.driver.copy_history(
            &sources,
            &snapshots,
            is_incremental,
        ))?;
        for PendingImport { handle, mut copies, .. } in imports {
            if self.is_pending() {
                copies.iter_mut().for_each(|copy| copy.votes.clear());
            }
            let result =
                self.driver.replicas.drive_replica(&handle, |replica| replica.import_seat_copies(&copies));
            result.map_err(|_| format!("the import of {:?} lacks objects", handle.id))?;
        }
        Ok(())
    }

    /// Fetches from each source in turn. If they have collected objects of the snapshot meanwhile, it takes a
    /// new snapshot, for which it fetches only the difference.
    fn import_repository(&self, sources: &Sources, mut import: PendingImport) -> RpcResult<()> {
        let handle = import.handle.clone();
        let (mut pins, mut haves) = (Vec::new(), list_haves(&handle, &import.copies));
        for _ in 0..MAX_SNAPSHOT_COUNT {
            pins.push(handle.objects.pin_objects(&import.wants)?);
            let mut failure_count = 0;
            for &(source, _) in sources {
                match self.fetch_objects(&handle, source, &import.wants, haves.clone(), true) {
                    Ok(pin) if pin.is_complete() => break,
                    Ok(_) => {}
                    Err(error) if failure_count + 1 == sources.len() => {
                        return Err(format!("cannot fetch the objects of {:?}: {error}", handle.id).into());
                    }
                    Err(_) => failure_count += 1,
                }
            }
            if handle.objects.pin_objects(&import.wants)?.is_complete() {
                self.driver.context.counters.copied_repositories.inc();
                return self.finish_imports(sources, vec![import], self.is_prepared);
            }
            haves = import.wants;
            let (mut repositories, _) =
                self.fetch_copies(sources, Selection::Repository(handle.id.clone()))?;
            import = plan_import(handle.clone(), repositories.remove(&handle.id).unwrap_or_default());
        }
        Err(format!("the sources lacked objects of {MAX_SNAPSHOT_COUNT} snapshots of {:?}", handle.id).into())
    }

    /// Fetches those of `wants` that are absent and that `source` has, and pins all. `haves` are likely ancestors.
    pub(super) fn fetch_objects(
        &self,
        handle: &Arc<ReplicaHandle>,
        source: NodeId,
        wants: &[ObjectId],
        haves: Vec<ObjectId>,
        is_throttled: bool,
    ) -> RpcResult<Pin> {
        let (pin, purpose) = (handle.objects.pin_objects(wants)?, Purpose::Copy { is_throttled });
        if pin.is_complete() {
            return Ok(pin);
        }
        let fetch =
            self.driver.transfer.fetch_history(&handle.transfer, source, pin.get_missing(), haves, purpose);
        tokio::runtime::Handle::current().block_on(fetch)?;
        Ok(handle.objects.pin_objects(wants)?)
    }

    fn store_pack(&self, handle: &ReplicaHandle, pack: &[u8]) -> RpcResult<Pin> {
        let pack = self.driver.transfer.receive_pack(pack, Purpose::Copy { is_throttled: true })?;
        Ok(handle.objects.insert_pack(pack)?)
    }
}

fn plan_import(handle: Arc<ReplicaHandle>, copies: Copies) -> PendingImport {
    let wants = handle.lock_replica().list_import_oids(&copies);
    PendingImport { handle, copies, wants }
}

pub(super) fn build_cursor_key(group: GroupId) -> Vec<u8> {
    [CURSOR_KEY_PREFIX, &encode_value(&group)].concat()
}

/// Returns local values that the objects of `copies` probably build on. A restored disk, an earlier occupancy or a
/// pending move may have left a part of the repository.
pub(super) fn list_haves(handle: &ReplicaHandle, copies: &[SeatCopy]) -> Vec<ObjectId> {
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

/// Returns whether an update was in flight during the snapshots.
fn is_busy(copies: &Copies) -> bool {
    copies.iter().any(|copy| !copy.votes.is_empty() || copy.registers != copies[0].registers)
}
