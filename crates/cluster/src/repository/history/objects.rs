//! Gets the objects of values that this replica has missed from the peers that retain them.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures_util::StreamExt;
use refquorum_git::EntrySource;
use refquorum_storage::Pin;
use refquorum_types::{NodeId, ObjectId, QUORUM_SIZE, RepositoryId, SEAT_COUNT};
use serde::{Deserialize, Serialize};

use crate::repository::Repositories;
use crate::rpc::{Rpc, RpcResult};
use crate::{Error, Repository, Result};

/// The wait for each further peer once a majority lacks the objects. That peer may retain an expiring value.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(100);

/// Returns those of `oids` that the receiver has, apart from those that an erasure removes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindObjects {
    repository: RepositoryId,
    oids: Vec<ObjectId>,
    /// That of the caller's replica.
    erasure_count: u64,
}

impl Rpc for FindObjects {
    const PATH: &'static str = "/find-objects";
    type Service = Repositories;
    type Response = Vec<ObjectId>;

    async fn execute(
        mut self,
        repositories: &Arc<Repositories>,
        _caller: NodeId,
    ) -> RpcResult<Self::Response> {
        let handle = repositories.replicas.open_voting_replica(&self.repository).await?;
        if !repositories.collector.has_collected(&handle, self.erasure_count)? {
            // A pin would keep the objects from the erasure.
            let (objects, oids) = (handle.objects.clone(), self.oids.clone());
            let find_entry =
                move || oids.iter().find_map(|oid| objects.find_entry(oid).transpose()).transpose();
            match repositories.context.run_blocking(find_entry).await? {
                Some(_) => repositories.collector.wait_until_collected(&handle, self.erasure_count).await?,
                None => self.oids.clear(),
            }
        }
        let pin = repositories.transfer.pin_objects(&handle.transfer, self.oids.clone()).await?;
        // A node that has lost its seat meanwhile may have removed objects.
        repositories.replicas.open_voting_replica(&self.repository).await?;
        let absent_oids: HashSet<_> = pin.get_missing().iter().collect();
        self.oids.retain(|oid| !absent_oids.contains(oid));
        Ok(self.oids)
    }
}

impl Repository {
    /// Like [`Self::pin_objects`], but first fetches the absent `oids` from the peers that have them. An object is
    /// missing from the result only if a majority lacks it, so that no current or retained value reaches it.
    pub async fn pin_retained_objects(&self, oids: &[ObjectId]) -> Result<Pin> {
        let (mut pin, mut failed_peers) = (self.pin_objects(oids.to_vec()).await?, Vec::new());
        for _ in 0..2 * SEAT_COUNT {
            let gate = &self.handle.transfer.gate;
            let erasure_count = gate.get_erasure_count();
            let Some((peer, wants)) =
                self.find_holder(pin.get_missing(), &failed_peers, erasure_count).await?
            else {
                return Ok(pin);
            };
            // An offer from before an erasure may name objects that the erasure has removed from this replica.
            let permit = gate.acquire_permit().map_err(|_| Error::Moved)?;
            if permit.erasure_count != erasure_count {
                continue;
            }
            let fetched =
                self.repositories.replicas.fetch_objects(&self.handle, peer, wants, Vec::new(), false).await;
            drop(permit);
            if !fetched.as_ref().is_some_and(Pin::is_complete) {
                failed_peers.push(peer);
            }
            pin = self.pin_objects(oids.to_vec()).await?;
        }
        pin.get_missing().first().map(build_unreachable_error).map_or(Ok(pin), Err)
    }

    /// Returns a peer with those of `oids` that it has, and one of `failed_peers` only if there is no other.
    async fn find_holder(
        &self,
        oids: &[ObjectId],
        failed_peers: &[NodeId],
        erasure_count: u64,
    ) -> Result<Option<(NodeId, Vec<ObjectId>)>> {
        let Some(first_oid) = oids.first() else { return Ok(None) };
        let request = FindObjects { repository: self.handle.id.clone(), oids: oids.to_vec(), erasure_count };
        let mut responses = pin!(self.repositories.call_voters(self.handle.id.group, request));
        let (mut voter_count, mut failed_holder) = (1, None);
        loop {
            let response = match voter_count >= QUORUM_SIZE && failed_holder.is_none() {
                true => tokio::time::timeout(MINORITY_TIMEOUT, responses.next()).await.ok().flatten(),
                false => responses.next().await,
            };
            match response {
                Some((_, stored_oids)) if stored_oids.is_empty() => voter_count += 1,
                Some(holder) if failed_peers.contains(&holder.0) => failed_holder = Some(holder),
                Some(holder) => return Ok(Some(holder)),
                None if voter_count >= QUORUM_SIZE || failed_holder.is_some() => return Ok(failed_holder),
                None => return Err(build_unreachable_error(first_oid)),
            }
        }
    }
}

fn build_unreachable_error(oid: &ObjectId) -> Error {
    Error::NoQuorum(format!("the replicas that may retain object {oid} do not answer"))
}
