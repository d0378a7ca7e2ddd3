//! Fetches objects from another replica: for large pushes, missed attachments and catch-up.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use refquorum_git::{
    CacheKey, Limits, ObjectCache, ObjectReader, PackData, PackOptions, index_pack, write_pack,
};
use refquorum_storage::{Pin, Storage};
use refquorum_transport::Body;
use refquorum_transport::body::{BodyReader, create_channel_body};
use refquorum_types::{NodeId, ObjectId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::attachment::retry_attachments;
use crate::replicas::ReplicaHandle;
use crate::rpc::{Rpc, RpcResult, read_value};
use crate::{Cluster, Error, MAX_INLINE_PACK_SIZE, Result};

pub(crate) const PACK_PATH: &str = "/pack";
/// Number of other branches that a fetch offers as common history.
const SAMPLED_BRANCH_COUNT: usize = 16;

/// The objects that a replica is fetching. The channel of each closes when its fetch ends.
#[derive(Default)]
pub(crate) struct Transfers(Mutex<HashMap<ObjectId, watch::Receiver<()>>>);

/// Asks for a pack of those of `wants` that the receiver has.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PackRequest {
    pub repository: RepositoryId,
    pub wants: Vec<ObjectId>,
    pub haves: Vec<ObjectId>,
}

impl PackRequest {
    /// Blocks.
    pub fn write_response(
        self,
        storage: &Storage,
        cache: &ObjectCache,
        output: &mut dyn Write,
    ) -> RpcResult<()> {
        let Self { repository, mut wants, mut haves } = self;
        let objects = storage.open_objects(&repository);
        let pin = objects.pin(&[&wants[..], &haves].concat())?;
        let absent: foldhash::HashSet<_> = pin.get_missing().iter().collect();
        wants.retain(|oid| !absent.contains(oid));
        haves.retain(|oid| !absent.contains(oid));
        let reader = ObjectReader::new(&*objects, cache, CacheKey::from_repository(&repository));
        Ok(write_pack(&reader, &wants, &haves, &PackOptions::PEER, output)?)
    }
}

/// Asks the receiver to fetch from the caller. The response tells whether it has all `wants` afterwards.
#[derive(Serialize, Deserialize)]
pub(crate) struct PullObjects(PackRequest);

impl Rpc for PullObjects {
    const PATH: &'static str = "/pull-objects";
    const TIMEOUT: Duration = Duration::from_hours(2);
    type Response = bool;

    async fn execute(self, cluster: &Arc<Cluster>, caller: NodeId) -> RpcResult<bool> {
        let PackRequest { repository, wants, haves } = self.0;
        cluster.shared.membership.get_voting_group(repository.group).ok_or("the node is not a voter")?;
        let (cluster, handle) = (cluster.clone(), cluster.open_replica(&repository).await?);
        // The task continues when the caller has enough copies and disconnects.
        let pin =
            tokio::spawn(async move { cluster.fetch_objects(&handle, caller, wants, haves).await }).await?;
        Ok(pin.is_some_and(|pin| pin.is_complete()))
    }
}

impl Cluster {
    pub(crate) fn build_reader<'a>(&'a self, handle: &'a ReplicaHandle) -> ObjectReader<'a> {
        ObjectReader::new(&*handle.objects, &self.object_cache, handle.cache_key)
    }

    /// Copies the objects of a large push to a majority before its transaction starts, so that the
    /// transaction is undecided, and blocks readers, for a round trip only.
    pub(crate) async fn replicate_objects(
        self: &Arc<Self>,
        handle: &ReplicaHandle,
        wants: Vec<ObjectId>,
        haves: Vec<ObjectId>,
    ) -> Result<()> {
        let request = PackRequest { repository: handle.id.clone(), wants, haves };
        let peers = self.list_responsive_replicas(handle.id.group).into_iter();
        let mut pulls: FuturesUnordered<_> =
            peers.map(|peer| self.call_node(peer, PullObjects(request.clone()))).collect();
        let (started_at, mut copy_count) = (Instant::now(), 1);
        while copy_count < QUORUM_SIZE {
            let Some(result) = pulls.next().await else {
                return Err(Error::NoQuorum(format!(
                    "{copy_count} of the required {QUORUM_SIZE} replicas stored the pack"
                )));
            };
            copy_count += usize::from(matches!(result, Ok(true)));
        }
        // A replica that is still fetching at the commit has to delay or proxy its reads of the ref.
        tokio::time::timeout(started_at.elapsed() / 2, pulls.count()).await.ok();
        Ok(())
    }

    /// Fetches from `source` those of `wants` that are absent, and pins those that are present afterwards.
    /// `haves` are likely ancestors.
    pub(crate) async fn fetch_objects(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        source: NodeId,
        wants: Vec<ObjectId>,
        haves: Vec<ObjectId>,
    ) -> Option<Pin> {
        let fetch = async {
            let initial_pin = self.pin_objects(handle, wants.clone()).await?;
            let (own_fetch, receiver) = watch::channel(());
            let (mut own_wants, mut other_fetches) = (Vec::new(), Vec::new());
            for oid in initial_pin.get_missing() {
                let mut transfers = handle.transfers.0.lock();
                match transfers.get(oid).filter(|other| other.has_changed().is_ok()) {
                    Some(other) => other_fetches.push(other.clone()),
                    None => {
                        transfers.insert(*oid, receiver.clone());
                        own_wants.push(*oid);
                    }
                }
            }
            let result = if own_wants.is_empty() {
                Ok(None)
            } else {
                self.fetch_pack(handle, source, own_wants, haves).await.map(Some)
            };
            drop(own_fetch);
            handle.transfers.0.lock().retain(|_, fetch| fetch.has_changed().is_ok());
            let _pack_pin = result?;
            for mut other in other_fetches {
                other.changed().await.ok();
            }
            RpcResult::Ok(self.pin_objects(handle, wants).await?)
        };
        let report_error = |error: &_| {
            self.counters.failed_fetches.inc();
            tracing::warn!(repository = ?handle.id, %source, %error, "cannot fetch objects");
        };
        fetch.await.inspect_err(report_error).ok()
    }

    /// Pins those of `oids` that are present, on a blocking thread if they are many.
    pub(crate) async fn pin_objects(&self, handle: &ReplicaHandle, oids: Vec<ObjectId>) -> io::Result<Pin> {
        if oids.len() <= 64 {
            return handle.objects.pin(&oids);
        }
        let objects = handle.objects.clone();
        self.run_blocking(move || objects.pin(&oids)).await
    }

    async fn fetch_pack(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        source: NodeId,
        wants: Vec<ObjectId>,
        mut haves: Vec<ObjectId>,
    ) -> RpcResult<Pin> {
        haves.extend(list_common_tips(handle));
        let haves_pin = self.pin_objects(handle, haves.clone()).await?;
        let absent_haves: foldhash::HashSet<_> = haves_pin.get_missing().iter().collect();
        haves.retain(|oid| !absent_haves.contains(oid));
        let body = self
            .post_value(source, PACK_PATH, &PackRequest { repository: handle.id.clone(), wants, haves })
            .await?;
        let (cluster, handle) = (self.clone(), handle.clone());
        self.run_blocking(move || cluster.store_peer_pack(&handle, BodyReader::new(body))).await
    }

    /// Reads, validates and stores a pack. Blocks.
    pub(crate) fn store_peer_pack(&self, handle: &ReplicaHandle, reader: impl Read) -> RpcResult<Pin> {
        let data = self.receive_pack(reader)?;
        // The limits of a push do not apply: the pack may hold many pushes.
        let limits = Limits {
            max_pack_size: u64::MAX,
            max_object_count: u64::MAX,
            max_blob_size: u64::MAX,
            max_expansion_ratio: u64::MAX,
            max_tree_depth: usize::MAX,
            ..self.pack_limits.clone()
        };
        let pin = handle.objects.insert_pack(index_pack(data, &self.build_reader(handle), &limits)?)?;
        retry_attachments(handle);
        Ok(pin)
    }

    fn receive_pack(&self, mut reader: impl Read) -> io::Result<PackData> {
        let mut head = Vec::new();
        let head_size = reader.by_ref().take(MAX_INLINE_PACK_SIZE as u64 + 1).read_to_end(&mut head)?;
        self.counters.fetched_packs.inc();
        self.counters.fetched_bytes.inc_by(head_size as u64);
        if head_size <= MAX_INLINE_PACK_SIZE {
            return Ok(PackData::Memory(head.into()));
        }
        let mut file = self.create_spool_file()?;
        file.write_all(&head)?;
        self.counters
            .fetched_bytes
            .inc_by(io::copy(&mut io::BufReader::with_capacity(1 << 18, reader), &mut file)?);
        Ok(PackData::File(file))
    }

    pub(crate) async fn serve_pack(self: &Arc<Self>, body: Body) -> RpcResult<Body> {
        let request: PackRequest = read_value(body).await?;
        let (cluster, repository) = (self.clone(), request.repository.clone());
        let (mut writer, body) = create_channel_body();
        let write_response = move || -> RpcResult<()> {
            request.write_response(&cluster.shared.storage, &cluster.object_cache, &mut writer)?;
            Ok(writer.finish()?)
        };
        drop(self.run_blocking(move || {
            if let Err(error) = write_response() {
                tracing::warn!(?repository, %error, "cannot send objects to a peer");
            }
        }));
        Ok(body)
    }
}

/// Returns the local tips from which a new branch most likely starts.
fn list_common_tips(handle: &ReplicaHandle) -> Vec<ObjectId> {
    let registers = handle.get_registers();
    let usual_names = ["refs/heads/main", "refs/heads/master"].into_iter();
    let names = usual_names.chain(handle.default_branch.get().map(|name| name.as_str()));
    let sample =
        registers.iterate_prefix("refs/heads/").map(|(_, register)| register).take(SAMPLED_BRANCH_COUNT);
    names
        .filter_map(|name| registers.get_register(name))
        .chain(sample)
        .filter_map(|register| register.get_oid())
        .collect()
}
