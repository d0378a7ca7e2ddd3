//! The source of a seat copy: pages of digests, snapshots of repositories, and batches of small packs.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use refquorum_git::ObjectCache;
use refquorum_membership::{Occupancy, Phase, SourceAssumption};
use refquorum_replication::SeatCopy;
use refquorum_storage::Storage;
use refquorum_types::{GroupId, NodeId, RepositoryId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::encoding::encode_value;
use crate::event_log::clock::LogBounds;
use crate::membership::MembershipDriver;
use crate::object_transfer::fetch::PackRequest;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::receipt_archive::build_rejection_prefix;
use crate::tables::registers::records::{list_seat_digests, read_stored_seat_copy};

const MAX_DIGEST_COUNT: usize = 4096;
/// A response ends with the repository that reaches this count.
const MAX_REGISTER_COUNT: usize = 32_768;
/// A repository with more stored bytes is fetched by a request of its own.
const MAX_BATCHED_REPOSITORY_SIZE: u64 = 128 << 10;
/// A batch ends with the pack that reaches this size.
const MAX_BATCH_SIZE: usize = 4 << 20;
/// Reduces the batches at a low `copy_send_rate`, so that the queued requests stay within their timeout.
const MIN_BATCHES_PER_SECOND: u64 = 32;
const BATCH_CACHE_SIZE: u64 = 1 << 20;

/// Data of a source, with the state in which the source read it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Export<T> {
    pub value: T,
    pub occupancy: Option<Occupancy>,
    pub map_version: u64,
    pub revocation_version: u64,
    #[serde(with = "refquorum_types::added_field")]
    pub log_bounds: LogBounds,
}

/// Consecutive repositories of a group, each with a digest of its registers, its votes and its marks of rejected
/// keys, which a majority stores without a change of a register.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DigestPage {
    pub digests: Vec<(RepositoryId, u128)>,
    /// The last repository that the page covers, or `None` if it covers the rest of the group.
    pub end: Option<RepositoryId>,
}

impl DigestPage {
    /// Blocks.
    pub fn read_page(
        storage: &Storage,
        group: GroupId,
        start_after: Option<&RepositoryId>,
    ) -> io::Result<Self> {
        let digests =
            list_seat_digests(storage, group, start_after, MAX_DIGEST_COUNT, &build_rejection_prefix())?;
        let end = digests.get(MAX_DIGEST_COUNT - 1).map(|(repository, _)| repository.clone());
        Ok(Self {
            digests: digests.into_iter().filter_map(|(id, digest)| Some((id, digest?))).collect(),
            end,
        })
    }

    pub fn compute_hash(&self) -> u128 {
        xxh3_128(&encode_value(self))
    }
}

/// Asks for a page of digests. The response is `None` if the page has `known_hash`, or the source has no data.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListDigests {
    #[serde(rename = "claim")]
    pub assumption: SourceAssumption,
    pub start_after: Option<RepositoryId>,
    pub known_hash: u128,
}

impl Rpc for ListDigests {
    const PATH: &'static str = "/list-digests";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = Export<Option<DigestPage>>;

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<Self::Response> {
        let Self { assumption, start_after, known_hash } = self;
        let read_page = move |driver: &MembershipDriver| {
            let page =
                DigestPage::read_page(&driver.context.storage, assumption.group, start_after.as_ref())?;
            Ok((page.compute_hash() != known_hash).then_some(page))
        };
        let _permit = driver.digest_scan_permits.acquire().await?;
        driver.export_data(assumption, caller, read_page).await
    }
}

/// Asks for snapshots. The response covers a prefix of `repositories`, which is empty only if the source has no data.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportSeat {
    #[serde(rename = "claim")]
    pub assumption: SourceAssumption,
    pub repositories: Vec<RepositoryId>,
}

impl Rpc for ExportSeat {
    const PATH: &'static str = "/export-seat";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = Export<Vec<SeatCopy>>;

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<Self::Response> {
        let Self { assumption, repositories } = self;
        let read_copies = move |driver: &MembershipDriver| {
            let (mut copies, mut register_count) = (Vec::new(), 0);
            for repository in &repositories {
                let copy = driver.read_seat_copy(repository)?;
                register_count += copy.registers.len();
                copies.push(copy);
                if register_count >= MAX_REGISTER_COUNT {
                    break;
                }
            }
            Ok(copies)
        };
        driver.export_data(assumption, caller, read_copies).await
    }
}

/// Asks for small packs. The response may cover only a prefix of the requests, but at least one. `None`
/// means that the caller has to fetch that repository by itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportPacks(pub(crate) Vec<PackRequest>);

impl Rpc for ExportPacks {
    const PATH: &'static str = "/export-packs";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = Vec<Option<Bytes>>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = driver.context.storage.clone();
        let context = driver.context.clone();
        let max_batch_size =
            MAX_BATCH_SIZE.min((context.config.get_copy_send_rate() / MIN_BATCHES_PER_SECOND) as usize);
        let export = move || {
            // Cold repositories must not displace the objects that clients use.
            let cache = ObjectCache::new(BATCH_CACHE_SIZE);
            let (mut packs, mut batch_size) = (Vec::new(), 0);
            for request in self.0 {
                let mut pack = Vec::new();
                let is_written = storage.get_object_usage(&request.repository)?.stored_bytes
                    <= MAX_BATCHED_REPOSITORY_SIZE
                    && request.write_response(&context, &cache, &mut pack).is_ok();
                batch_size += pack.len();
                packs.push(is_written.then(|| pack.into()));
                if batch_size >= max_batch_size {
                    break;
                }
            }
            RpcResult::Ok((packs, batch_size))
        };
        let (packs, batch_size) = driver.context.run_blocking(export).await?;
        if let Some(delay) = driver.transfer.send_throttle.reserve_bytes(batch_size) {
            tokio::time::sleep(delay).await;
        }
        Ok(packs)
    }
}

impl MembershipDriver {
    /// Runs the blocking `read_data` if `assumption` holds before and after it, and if the node has data that it may
    /// export.
    pub(crate) async fn export_data<T: Default + Send + 'static>(
        self: &Arc<Self>,
        assumption: SourceAssumption,
        caller: NodeId,
        read_data: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> RpcResult<Export<T>> {
        let view = self.context.membership.view.load_full();
        let (occupancy, mut value) = (assumption.check_source(&view, caller)?.cloned(), T::default());
        if let Some(occupancy) = &occupancy {
            let driver = self.clone();
            let export = move || {
                if assumption.since_epoch.is_some() {
                    driver.index_earlier_votes(view.state.get_map_version())?;
                }
                read_data(&driver)
            };
            value = self.context.run_blocking(export).await?;
            let phase =
                assumption.check_source(&self.context.membership.view.load(), caller)?.map(|own| own.phase);
            if phase.is_none_or(|phase| phase == Phase::Incomplete && phase != occupancy.phase) {
                return Err(format!("the node has begun to remove {:?}", assumption.group).into());
            }
        }
        let state = &self.context.membership.view.load().state;
        Ok(Export {
            value,
            occupancy,
            log_bounds: self.context.export_log_bounds(),
            map_version: state.get_map_version(),
            revocation_version: self.context.membership.get_revocation_version(),
        })
    }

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

    /// Blocks until a step of the replica that has already begun has ended.
    pub(crate) fn read_seat_copy(&self, repository: &RepositoryId) -> io::Result<SeatCopy> {
        match self.replicas.table.find_replica(repository) {
            Some(handle) => Ok(handle.lock_replica().export_seat_copy()),
            None => read_stored_seat_copy(&self.context.storage, repository),
        }
    }
}
