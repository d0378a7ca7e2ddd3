//! The free disk space of this node and of its peers, which report it in their heartbeats.
//!
//! A coordinator must not propose what no majority can store: its own vote would stay undecided, and block every
//! read and deletion of the ref.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::time::Duration;

use parking_lot::RwLock;
use refquorum_storage::{DiskSpace, SpaceUse};
use refquorum_types::{GroupId, NodeId, QUORUM_SIZE};

use super::ObjectTransfer;
use crate::NodeContext;

/// A replica repeats a failed fetch at once, so one that lacks disk space ends only after this time.
pub(crate) const FULL_DISK_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns whether `error` or one of its causes is a lack of local disk space.
pub(crate) fn is_storage_full(error: &(dyn Error + 'static)) -> bool {
    let mut causes = std::iter::successors(Some(error), |error| (*error).source());
    causes.any(|cause| {
        cause.downcast_ref::<io::Error>().is_some_and(|cause| cause.kind() == io::ErrorKind::StorageFull)
    })
}

/// Has only the peers that are below their watermark.
#[derive(Default)]
pub(super) struct LowDisks(RwLock<BTreeMap<NodeId, DiskSpace>>);

impl NodeContext {
    /// Must precede each write to a spool file.
    pub fn check_spool_space(&self, byte_count: usize) -> io::Result<()> {
        self.storage.check_write(byte_count as u64, SpaceUse::TemporaryFile)
    }
}

impl ObjectTransfer {
    pub fn record_disk_space(&self, peer: NodeId, space: DiskSpace) {
        let low_disks = &mut self.low_disks.0.write();
        match space.has_room(0, SpaceUse::Cache) {
            true => low_disks.remove(&peer),
            false => low_disks.insert(peer, space),
        };
    }

    /// Fails if `check_space` fails for a peer that this node needs for a majority of `group`.
    pub fn check_peer_space(
        &self,
        group: GroupId,
        check_space: impl Fn(DiskSpace) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.low_disks.0.read().is_empty() {
            return Ok(());
        }
        let peers = self.context.list_responsive_replicas(group);
        let spaces = peers.iter().filter_map(|peer| self.low_disks.0.read().get(peer).copied());
        let mut errors: Vec<_> = spaces.filter_map(|space| check_space(space).err()).collect();
        let has_majority = 1 + peers.len() - errors.len() >= QUORUM_SIZE;
        match errors.pop().filter(|_| !has_majority) {
            Some(error) => Err(io::Error::new(error.kind(), format!("another replica has {error}"))),
            None => Ok(()),
        }
    }

    /// Returns the space of `peer` if it is below its watermark.
    pub fn find_low_disk(&self, peer: NodeId) -> Option<DiskSpace> {
        self.low_disks.0.read().get(&peer).copied()
    }

    pub fn is_peer_in_reserve(&self, peer: NodeId) -> bool {
        self.find_low_disk(peer).is_some_and(|space| !space.has_room(0, SpaceUse::TemporaryFile))
    }
}
