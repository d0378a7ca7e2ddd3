//! Drives the `refquorum_membership` state machine: changes its state, and exchanges it with the peers.
//! `docs/membership.md` states the rules.

pub(crate) mod administration;
mod declaration;
pub(crate) mod edits;
mod founding;
mod peers;
mod rebalancer;
mod registration;
pub(crate) mod removals;
mod revocation;
mod spaces;
mod stop_check;
pub(crate) mod synchronization;
#[cfg(test)]
mod tests;
mod tickets;
mod upgrade;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use crate::NodeContext;
use crate::object_transfer::ObjectTransfer;
use crate::replica_host::ReplicaHost;
use crate::rpc::{Router, Service};
pub use administration::{ClusterStatus, DedicatedGroup, NodeCommand, NodeReport, NodeStatus};
pub use founding::{Initialization, initialize_node, request_founding};
use parking_lot::Mutex;
use refquorum_types::NodeId;
use registration::RegistrationQueue;
pub use stop_check::StopCheck;

/// Changes the membership state: follows and edits the cluster map, and copies and removes seats.
pub struct MembershipDriver {
    pub(crate) context: Arc<NodeContext>,
    pub(crate) transfer: Arc<ObjectTransfer>,
    pub(crate) replicas: Arc<ReplicaHost>,
    registrations: RegistrationQueue,
    /// Identifies this process in the redemption of shutdown tickets. This node never stores it.
    process_nonce: OnceLock<u64>,
    group_size_cache: spaces::GroupSizeCache,
    revocations: revocation::RevocationTasks,
    /// After a power loss, all peers ask for the digests of many groups at once.
    pub(crate) digest_scan_permits: tokio::sync::Semaphore,
    /// The version of the last map that each removed node has offered, and that lists it.
    pub(crate) refused_offers: Mutex<BTreeMap<NodeId, u64>>,
}

impl Service for MembershipDriver {
    fn get_context(&self) -> &NodeContext {
        &self.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_rpc::<administration::DescribeNode>(self);
        router.add_rpc::<declaration::RecordDeclaration>(self);
        router.add_rpc::<founding::PromiseFounding>(self);
        router.add_rpc::<registration::RegisterNode>(self);
        revocation::add_routes(self, router);
        router.add_rpc::<spaces::DescribeSpace>(self);
        router.add_rpc::<synchronization::FetchState>(self);
        router.add_rpc::<synchronization::OfferState>(self);
        router.add_rpc::<tickets::GrantTicket>(self);
    }
}

impl MembershipDriver {
    pub(crate) fn new(replicas: Arc<ReplicaHost>) -> Self {
        Self {
            context: replicas.context.clone(),
            refused_offers: Default::default(),
            digest_scan_permits: tokio::sync::Semaphore::new(replicas.context.config.worker_threads),
            transfer: replicas.transfer.clone(),
            replicas,
            registrations: RegistrationQueue::default(),
            process_nonce: OnceLock::new(),
            group_size_cache: Default::default(),
            revocations: Default::default(),
        }
    }
}

pub(crate) fn start_jobs(driver: &Arc<MembershipDriver>) {
    driver.update_peer_list();
    let context = &driver.context;
    context.spawn_job(founding::FOUNDING_JOB, driver, MembershipDriver::run_founding);
    context.spawn_job(peers::MARK_SYNC_JOB, driver, MembershipDriver::sync_marks);
    context.spawn_job(registration::REGISTRATION_JOB, driver, MembershipDriver::run_registration);
    context.spawn_job(synchronization::STATE_FETCH_JOB, driver, MembershipDriver::fetch_newer_state);
    context.spawn_job(synchronization::STATE_OFFER_JOB, driver, MembershipDriver::offer_state);
    context.spawn_job(synchronization::REGISTER_POLL_JOB, driver, MembershipDriver::poll_registers);
    revocation::start_jobs(driver);
    context.spawn_job(rebalancer::REBALANCER_JOB, driver, MembershipDriver::rebalance_seats);
    context.spawn_job(upgrade::UPGRADE_JOB, driver, MembershipDriver::advance_upgrade);
    if context.membership.get_view().state.has_pending_ticket() {
        context.spawn_job(tickets::REDEMPTION_JOB, driver, MembershipDriver::run_redemption);
    }
}
