//! What clients do with repositories: the catalog, reads, updates, receipts, history and collection.

pub(crate) mod audit;
pub(crate) mod catalog;
mod clone_tips;
pub(crate) mod collection;
pub(crate) mod confirmed;
mod damage;
mod group_query;
pub(crate) mod history;
mod inspection;
pub(crate) mod landing_receipts;
mod listing;
mod reads;
mod receipt_expiry;
pub(crate) mod receipt_search;
pub(crate) mod receipts;
pub(crate) mod rejected_keys;
mod signed_requests;
mod snapshot;
pub(crate) mod transfer;
mod unshallowed_commits;
mod update;
pub(crate) mod voters;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use refquorum_types::{RepositoryId, RepositoryName};

use self::catalog::NameCache;
pub use self::catalog::forks::ForkSource;
pub use self::catalog::forks::erasure::{RelativeNames, Relatives};
pub use self::catalog::receipt_owners::FormerAttempt;
pub use self::catalog::receipts::CatalogRequest;
pub use self::catalog::renamed::RenamedPage;
pub use self::catalog::{PurgeScope, RepositorySettings};
use self::clone_tips::CloneTips;
pub use self::clone_tips::{MAX_BRANCH_TIP_COUNT, ReceivedTip};
pub use self::confirmed::ConfirmedRepository;
pub use self::history::{HistoryCursor, HistoryPage, RefChange};
pub use self::inspection::{ReplicaDescription, ReplicaState};
pub use self::listing::RepositoryPage;
pub use self::reads::Repository;
pub use self::rejected_keys::KeyedWrite;
pub use self::snapshot::RefSnapshot;
use self::unshallowed_commits::UnshallowedCommits;
pub(crate) use self::update::landing::{RemoteWriter, StagedCommit};
pub use self::update::{RefError, RefUpdate, Writer};
use crate::collector::Collector;
use crate::object_transfer::ObjectTransfer;
use crate::replica_host::ReplicaHost;
use crate::replica_host::intents::Intents;
use crate::rpc::{Router, Service};
pub use crate::tables::registers::fork_sources::Serial;
use crate::{Credential, NodeContext, RequestPermit, Result};

/// Creates, finds and lists repositories.
pub struct Repositories {
    pub(crate) context: Arc<NodeContext>,
    transfer: Arc<ObjectTransfer>,
    pub(crate) replicas: Arc<ReplicaHost>,
    pub(crate) intents: Arc<Intents>,
    pub(crate) collector: Arc<Collector>,
    names: NameCache,
    former_owners: catalog::receipt_owners::FormerOwnerCache,
    signed_receipt_lock: tokio::sync::Mutex<()>,
    advertisement_times: update::resent_pushes::AdvertisementTimes,
    clone_tips: CloneTips,
    unshallowed_commits: UnshallowedCommits,
    large_update_bytes: tokio::sync::Semaphore,
    observed_locks: update::ObservedLocks,
    /// Set by the server while one repository has hot writes and another one has requests.
    pub has_contention: Arc<AtomicBool>,
}

impl Service for Repositories {
    fn get_context(&self) -> &NodeContext {
        &self.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        self.intents.add_routes(router);
        self.collector.add_routes(router);
        router.add_route(
            crate::object_transfer::pack_stream::PACK_STREAM_PATH,
            self,
            Self::serve_pack_stream,
        );
        router.add_rpc::<history::erased_values::ConfirmCompleteness>(&self.replicas);
        router.add_rpc::<catalog::expiry::CheckExpiry>(self);
        router.add_rpc::<catalog::forks::erasure::FindForks>(self);
        router.add_rpc::<catalog::forks::staging::StageFork>(self);
        router.add_rpc::<catalog::name_check::ListCheckedGroups>(self);
        router.add_rpc::<catalog::nameless::FindCreationNames>(self);
        router.add_rpc::<catalog::receipts::SweepReceipts>(self);
        router.add_rpc::<catalog::renamed::ScanRenamed>(self);
        router.add_rpc::<clone_tips::ListCloneTips>(self);
        router.add_rpc::<clone_tips::RecordCloneTips>(self);
        router.add_rpc::<unshallowed_commits::ExchangeUnshallowed>(self);
        router.add_rpc::<signed_requests::SwapSignedReceipt>(self);
        router.add_rpc::<inspection::InspectReplica>(self);
        router.add_rpc::<listing::ListNames>(self);
        router.add_rpc::<rejected_keys::ExchangeRejections>(self);
        router.add_rpc::<catalog::receipt_owners::SearchFormerOwner>(self);
        router.add_rpc::<receipt_search::FindReceipt>(self);
        router.add_rpc::<receipt_search::FindReceipts>(self);
        router.add_rpc::<receipt_search::FindVersionedReceipts>(self);
        router.add_rpc::<history::DeleteTruncatedEntries>(self);
        router.add_rpc::<history::erased_values::ListRemovedCandidates>(self);
        router.add_rpc::<history::erased_values::DeleteErasureCandidates>(self);
        router.add_rpc::<history::erased_values::StoreErasureCandidates>(self);
        router.add_rpc::<history::ListTruncationCandidates>(self);
        router.add_rpc::<history::FindObjects>(self);
        router.add_rpc::<history::ListEntries>(self);
        router.add_rpc::<history::ReadDurably>(self);
        router.add_rpc::<update::resent_pushes::SearchPush>(self);
    }
}

impl Repositories {
    /// Call it before a client's read of refs is proxied, and hold the permit until the response.
    pub async fn admit_relayed_read(&self) -> Result<Option<RequestPermit<'_>>> {
        self.replicas.admit_relayed_read().await
    }

    /// Call it when the node refuses a read for its own load. Catch-up then yields to the clients.
    pub fn record_read_congestion(&self) {
        self.replicas.record_read_congestion();
    }

    pub(crate) fn new(replicas: Arc<ReplicaHost>) -> Self {
        Self {
            context: replicas.context.clone(),
            transfer: replicas.transfer.clone(),
            intents: Arc::new(Intents::new(replicas.clone())),
            collector: Arc::new(Collector::new(replicas.clone())),
            names: NameCache::default(),
            former_owners: Default::default(),
            large_update_bytes: tokio::sync::Semaphore::new(update::MAX_LARGE_SIZE_IN_FLIGHT),
            observed_locks: update::ObservedLocks::default(),
            signed_receipt_lock: tokio::sync::Mutex::default(),
            advertisement_times: Default::default(),
            clone_tips: CloneTips::default(),
            // Only a node that has run before has a map at its start.
            unshallowed_commits: UnshallowedCommits::new(replicas.context.require_map().is_ok()),
            has_contention: Arc::default(),
            replicas,
        }
    }

    /// Fails if a revocation of `credential` was acknowledged before the call. It needs a majority of the group of
    /// `name`, or without a name, of the system group.
    pub async fn check_revocation(
        &self,
        credential: Credential,
        name: Option<&RepositoryName>,
    ) -> Result<()> {
        let repository = name.map_or(Ok(RepositoryId::SYSTEM), |name| self.get_catalog_id(name))?;
        self.replicas.check_token(repository, credential.get_revocation_key()).await
    }
}

pub(crate) fn start_jobs(repositories: &Arc<Repositories>) {
    repositories.context.spawn_job(
        catalog::name_repair::NAME_REPAIR_JOB,
        repositories,
        Repositories::repair_names,
    );
    repositories.context.spawn_job(
        catalog::discarded_names::DISCARDED_NAME_REPAIR_JOB,
        repositories,
        Repositories::repair_discarded_names,
    );
}
