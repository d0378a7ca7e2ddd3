//! Gets the objects of values that this replica has missed from the peers that retain them.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use refquorum_git::EntrySource;
use refquorum_replication::{Register, Registers, Selector};
use refquorum_storage::Pin;
use refquorum_types::{NodeId, ObjectId, QUORUM_SIZE, RepositoryId, SEAT_COUNT};
use serde::{Deserialize, Serialize};

use crate::replica_host::ReadOptions;
use crate::repository::Repositories;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Repository, Result};

/// The wait for each further peer once a majority lacks the objects. That peer may retain an expiring value.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(100);

/// The wait for the answers of all seats.
const ALL_SEATS_TIMEOUT: Duration = Duration::from_secs(3);

/// A replica that lacks more objects selects a peer by this many of them.
const MAX_PROBED_OID_COUNT: usize = 1024;

/// The replicas that must lack an object before it counts as missing.
#[derive(Clone, Copy)]
pub(crate) enum SearchScope {
    /// No current or retained value reaches the object.
    Majority,
    /// A pushed pack also omits what only one replica has, if that replica has advertised or acknowledged it.
    AllSeats,
}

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
        self.search_and_pin_objects(oids, SearchScope::Majority).await
    }

    /// Like [`Self::pin_retained_objects`]. An object is missing from the result only if the replicas of `scope` lack it.
    pub(crate) async fn search_and_pin_objects(&self, oids: &[ObjectId], scope: SearchScope) -> Result<Pin> {
        let (mut pin, mut failed_peers) = (self.pin_objects(oids.to_vec()).await?, Vec::new());
        for _ in 0..2 * SEAT_COUNT {
            let gate = &self.handle.transfer.gate;
            let erasure_count = gate.get_erasure_count();
            let Some((peer, wants)) =
                self.find_holder(pin.get_missing(), &failed_peers, scope, erasure_count).await?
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
            if !fetched.as_ref().is_ok_and(Pin::is_complete) {
                failed_peers.push(peer);
            }
            pin = self.pin_objects(oids.to_vec()).await?;
        }
        pin.get_missing().first().map(build_unreachable_error).map_or(Ok(pin), Err)
    }

    /// Fails if this replica lacks the objects of a selected ref. The error names a peer that has them first.
    pub(crate) async fn check_selected_objects(
        &self,
        registers: &Registers,
        selectors: &[Selector],
        options: ReadOptions,
    ) -> Result<()> {
        let mut oids = Vec::new();
        for selector in selectors {
            match selector {
                Selector::Name(name) => {
                    oids.extend(registers.get_register(name.as_str()).and_then(Register::get_oid))
                }
                Selector::Range(range) => {
                    oids.extend(registers.iterate_range(range).filter_map(|(_, register)| register.get_oid()))
                }
                Selector::Prefix(prefix) => oids
                    .extend(registers.iterate_prefix(prefix).filter_map(|(_, register)| register.get_oid())),
            }
        }
        let pin = self.repositories.transfer.pin_objects(&self.handle.transfer, oids).await?;
        let oids: Vec<_> = pin.get_missing().iter().copied().take(MAX_PROBED_OID_COUNT).collect();
        if oids.is_empty() {
            return Ok(());
        } else if options.waits_while_lagging {
            return Err(Error::NoQuorum(format!(
                "this replica lacks object {} because of low disk space",
                oids[0]
            )));
        }
        let (oid_count, erasure_count) = (oids.len(), self.handle.transfer.gate.get_erasure_count());
        let request = FindObjects { repository: self.handle.id.clone(), oids, erasure_count };
        let responses = self.repositories.call_voters(self.handle.id.group, request);
        let mut holders = pin!(responses.filter(|(_, oids)| std::future::ready(oids.len() == oid_count)));
        let (holder, mut nodes) = (holders.next().await.map(|(node, _)| node), self.list_proxy_targets());
        nodes.sort_by_key(|node| Some(*node) != holder);
        Err(Error::Elsewhere(nodes))
    }

    /// Returns a peer with those of `oids` that it has, and one of `failed_peers` only if there is no other.
    async fn find_holder(
        &self,
        oids: &[ObjectId],
        failed_peers: &[NodeId],
        scope: SearchScope,
        erasure_count: u64,
    ) -> Result<Option<(NodeId, Vec<ObjectId>)>> {
        let Some(first_oid) = oids.first() else { return Ok(None) };
        let request = FindObjects { repository: self.handle.id.clone(), oids: oids.to_vec(), erasure_count };
        let (responses, min_voter_count) = match scope {
            SearchScope::Majority => {
                (self.repositories.call_voters(self.handle.id.group, request).left_stream(), QUORUM_SIZE)
            }
            SearchScope::AllSeats => (self.call_other_seats(request).right_stream(), SEAT_COUNT),
        };
        let mut responses = pin!(responses);
        let (mut voter_count, mut failed_holder) = (1, None);
        loop {
            let response = match voter_count >= min_voter_count && failed_holder.is_none() {
                true => tokio::time::timeout(MINORITY_TIMEOUT, responses.next()).await.ok().flatten(),
                false => responses.next().await,
            };
            match response {
                Some((_, stored_oids)) if stored_oids.is_empty() => voter_count += 1,
                Some(holder) if failed_peers.contains(&holder.0) => failed_holder = Some(holder),
                Some(holder) => return Ok(Some(holder)),
                None if voter_count >= min_voter_count || failed_holder.is_some() => {
                    return Ok(failed_holder);
                }
                None => return Err(build_unreachable_error(first_oid)),
            }
        }
    }

    /// Returns the responses as they arrive. It also calls the occupants that this node has not heard from lately.
    fn call_other_seats(&self, request: FindObjects) -> impl Stream<Item = (NodeId, Vec<ObjectId>)> {
        let context = &self.repositories.context;
        let seats = context
            .membership
            .get_voting_group(self.handle.id.group)
            .into_iter()
            .flat_map(|group| group.seats);
        let call_peer = |peer| {
            let call =
                tokio::time::timeout(ALL_SEATS_TIMEOUT, self.repositories.call_node(peer, request.clone()));
            async move { Some((peer, call.await.ok()?.ok()?)) }
        };
        let peers = seats.map(|seat| seat.node).filter(|node| *node != context.node_id);
        peers.map(call_peer).collect::<FuturesUnordered<_>>().filter_map(std::future::ready)
    }
}

fn build_unreachable_error(oid: &ObjectId) -> Error {
    Error::NoQuorum(format!("the replicas that may retain object {oid} do not answer"))
}
