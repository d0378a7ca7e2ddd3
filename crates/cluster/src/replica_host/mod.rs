//! The replicas that are in memory, and the host that connects each one to storage and transport.

#[cfg(test)]
mod attachment_tests;
pub(crate) mod client_reads;
mod driver;
pub(crate) mod endorsements;
pub(crate) mod frames;
mod host;
pub(crate) mod incomplete_replicas;
pub(crate) mod intents;
mod large_messages;
pub(crate) mod majority_read;
mod objects;
mod pacing;
pub(crate) mod read_scope;
mod recent_pins;
pub(crate) mod register;
pub(crate) mod register_space;
pub(crate) mod revocation;
mod table;
mod timers;
mod verification;

use std::io;
use std::sync::Arc;

pub(crate) use refquorum_replication::ReadOptions;
use refquorum_replication::Settings;
use tokio::sync::Semaphore;

use self::client_reads::ClientReads;
pub(crate) use self::driver::Event;
pub(crate) use self::host::NodeHost;
pub(crate) use self::objects::list_common_tips;
use self::revocation::RevocationTracker;
pub(crate) use self::table::{ReplicaHandle, ReplicaTable};
use self::timers::Timers;
use crate::NodeContext;
use crate::admission::growth::compute_size_threshold;
use crate::object_transfer::ObjectTransfer;
use crate::rpc::{Router, Service};

pub(crate) struct ReplicaHost {
    pub context: Arc<NodeContext>,
    pub transfer: Arc<ObjectTransfer>,
    pub table: ReplicaTable,
    settings: Arc<Settings>,
    timers: Timers,
    client_reads: ClientReads,
    revocations: RevocationTracker,
    waiting_frames: Arc<Semaphore>,
    verifying_frames: Arc<Semaphore>,
}

impl Service for ReplicaHost {
    fn get_context(&self) -> &NodeContext {
        &self.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_route(large_messages::LARGE_MESSAGE_PATH, self, Self::receive_large_message);
        router.add_rpc::<objects::PullObjects>(self);
        router.add_rpc::<register::CoordinatedRead>(self);
        router.add_rpc::<register::AuthorizedSwap>(self);
        router.add_rpc::<revocation::CheckToken>(self);
    }
}

impl ReplicaHost {
    pub fn new(transfer: Arc<ObjectTransfer>) -> Self {
        let max_registers_size = compute_size_threshold(transfer.context.config.limits.max_refs_size);
        Self {
            context: transfer.context.clone(),
            transfer,
            table: ReplicaTable::default(),
            settings: Arc::new(Settings { max_registers_size, ..Settings::default() }),
            timers: Timers::default(),
            client_reads: ClientReads::default(),
            revocations: RevocationTracker::default(),
            waiting_frames: Arc::new(Semaphore::new(frames::MAX_WAITING_FRAME_COUNT)),
            verifying_frames: Arc::new(Semaphore::new(frames::MAX_VERIFYING_FRAME_COUNT)),
        }
    }
}

pub(crate) fn start_jobs(replicas: &Arc<ReplicaHost>) -> io::Result<()> {
    let context = &replicas.context;
    context.spawn_job(table::REPLICA_EVICTION_JOB, replicas, ReplicaHost::run_eviction);
    context.spawn_job(
        incomplete_replicas::REPLICA_COMPLETION_JOB,
        replicas,
        ReplicaHost::complete_next_replica,
    );
    replicas.start_timer()
}
