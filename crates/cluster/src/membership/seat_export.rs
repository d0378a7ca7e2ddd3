//! The source of a seat copy: pages of repository state, and batches of small packs.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use refquorum_git::ObjectCache;
use refquorum_replication::SeatCopy;
use refquorum_types::{Epoch, GroupId, NodeId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::MembershipDriver;
use super::view::Phase;
use crate::NodeContext;
use crate::object_transfer::fetch::PackRequest;
use crate::replica_host::read_stored_seat_copy;
use crate::rpc::{Rpc, RpcResult};

const MAX_PAGE_REPOSITORY_COUNT: usize = 512;
/// A page ends with the repository that reaches this count.
const MAX_PAGE_REGISTER_COUNT: usize = 32_768;
/// A repository with more stored bytes is fetched by a request of its own.
const MAX_BATCHED_REPOSITORY_SIZE: u64 = 128 << 10;
/// A batch ends with the pack that reaches this size.
const MAX_BATCH_SIZE: usize = 4 << 20;
const BATCH_CACHE_SIZE: u64 = 1 << 20;

/// The role in which the receiver exports.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum SourceRole {
    /// As the voter of another seat, which it has occupied since this epoch.
    Voter(Epoch),
    /// As the previous occupant of the caller's seat.
    Predecessor,
    /// As a source of the recovery with which the caller's occupancy began.
    RecoverySource,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Selection {
    Page { start_after: Option<RepositoryId> },
    Repository(RepositoryId),
}

/// The relation between the caller of an export of `group` and its receiver.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ExportRole {
    pub group: GroupId,
    /// The epoch since which the caller has occupied its seat, or `None` for the destination of a pending move.
    pub since_epoch: Option<Epoch>,
    pub role: SourceRole,
}

/// Asks for repositories of a group.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportSeat {
    pub(super) role: ExportRole,
    pub(super) selection: Selection,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SeatPage {
    /// Sorted.
    pub(super) copies: Vec<(RepositoryId, SeatCopy)>,
    /// The last repository that the page covers, or `None` if it covers the rest of the selection.
    pub(super) end: Option<RepositoryId>,
}

impl ExportRole {
    pub fn check_role(&self, context: &NodeContext, caller: NodeId) -> RpcResult<()> {
        let (Self { group, since_epoch, role }, view, own_id) =
            (*self, context.membership.view.load(), context.node_id);
        let is_destination = view.get_pending_move(group).is_some_and(|pending| pending.to == caller);
        if view.find_since_epoch(group, caller) != since_epoch || !(since_epoch.is_some() || is_destination) {
            return Err(format!(
                "the map does not give the caller a seat in {group:?} since {since_epoch:?}"
            )
            .into());
        }
        let occupancy = view.state.get_occupancy(group);
        let has_role = match role {
            SourceRole::Voter(epoch) => {
                view.voting_groups.contains_group(group)
                    && occupancy.is_some_and(|own| own.since_epoch == epoch)
            }
            SourceRole::Predecessor => {
                let expected = since_epoch.map(|successor_epoch| Phase::Released { successor_epoch });
                view.released_groups.contains_group(group) && occupancy.map(|own| own.phase) == expected
            }
            // A source that has lost its disk since the recovery has no data, or a later occupancy.
            SourceRole::RecoverySource => {
                view.is_member
                    && view.state.occupancies.contains_key(&group)
                    && view
                        .find_recovery(group, caller)
                        .is_some_and(|recovery| recovery.sources.contains(&own_id))
                    && view.find_since_epoch(group, own_id).is_none_or(|epoch| Some(epoch) == since_epoch)
            }
        };
        if has_role { Ok(()) } else { Err(format!("the node does not have {role:?} in {group:?}").into()) }
    }
}

impl Rpc for ExportSeat {
    const PATH: &'static str = "/export-seat";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = SeatPage;

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<SeatPage> {
        let source = driver.clone();
        let export = move || {
            self.role.check_role(&source.context, caller)?;
            let view = source.context.membership.view.load_full();
            if self.role.since_epoch.is_some() {
                source.index_earlier_votes(view.state.get_map_version())?;
            }
            let page = source.export_page(self.role.group, &self.selection)?;
            // The data may have been partly removed, unless the node still has the role.
            self.role.check_role(&source.context, caller)?;
            Ok(page)
        };
        driver.context.run_blocking(export).await
    }
}

/// Asks for small packs. The response may cover only a prefix of the requests, but at least one. `None`
/// means that the caller has to fetch that repository by itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportPacks(pub(super) Vec<PackRequest>);

impl Rpc for ExportPacks {
    const PATH: &'static str = "/export-packs";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = Vec<Option<Bytes>>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = driver.context.storage.clone();
        let export = move || {
            // Cold repositories must not displace the objects that clients use.
            let cache = ObjectCache::new(BATCH_CACHE_SIZE);
            let (mut packs, mut batch_size) = (Vec::new(), 0);
            for request in self.0 {
                let mut pack = Vec::new();
                let is_written = storage.get_object_usage(&request.repository)?.stored_bytes
                    <= MAX_BATCHED_REPOSITORY_SIZE
                    && request.write_response(&storage, &cache, &mut pack).is_ok();
                batch_size += pack.len();
                packs.push(is_written.then(|| pack.into()));
                if batch_size >= MAX_BATCH_SIZE {
                    break;
                }
            }
            Ok(packs)
        };
        driver.context.run_blocking(export).await
    }
}

impl MembershipDriver {
    /// Blocks until the index has every vote that was cast under a map older than the adopted `map_version`.
    fn index_earlier_votes(&self, map_version: u64) -> io::Result<()> {
        let indexed_version = &self.context.membership.indexed_map_version;
        if indexed_version.load(Ordering::Acquire) < map_version {
            // A step that began before the adoption appends its records before it releases the lock.
            self.replicas.table.list_replicas(|_| true).iter().for_each(|handle| drop(handle.lock_replica()));
            self.context.storage.block_until_indexed(self.context.storage.get_last_position())?;
            indexed_version.fetch_max(map_version, Ordering::AcqRel);
        }
        Ok(())
    }

    fn export_page(&self, group: GroupId, selection: &Selection) -> io::Result<SeatPage> {
        let storage = &self.context.storage;
        let repositories = match selection {
            Selection::Page { start_after } => {
                storage.list_repositories(group, start_after.as_ref(), MAX_PAGE_REPOSITORY_COUNT)?
            }
            Selection::Repository(repository) => vec![repository.clone()],
        };
        let (mut page, mut register_count) = (SeatPage { copies: Vec::new(), end: None }, 0);
        for repository in repositories {
            let copy = match self.replicas.table.find_replica(&repository) {
                Some(handle) => handle.lock_replica().export_seat_copy(),
                None => read_stored_seat_copy(storage, &repository)?,
            };
            register_count += copy.registers.len();
            page.copies.push((repository.clone(), copy));
            if page.copies.len() == MAX_PAGE_REPOSITORY_COUNT || register_count >= MAX_PAGE_REGISTER_COUNT {
                page.end = Some(repository);
                break;
            }
        }
        Ok(page)
    }
}
