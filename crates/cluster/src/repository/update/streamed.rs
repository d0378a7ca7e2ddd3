//! Validates and stores a pack that is streamed to the peers, while its barrier and their insertions run.
//!
//! A peer writes a file only after a barrier that followed the arrival of the request, and stores the pack only after
//! one that followed the end of the upload. A coordinator whose majority is far leaves both barriers to the peers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashSet;
use refquorum_git::{Error as GitError, IndexedPack, PackData, ShortagePolicy};
use refquorum_replication::Value;
use refquorum_storage::{SpoolWriteback, get_stored_size};
use refquorum_transport::Body;
use refquorum_transport::body::create_full_body;
use refquorum_types::{ClusterVersion, NodeId, QUORUM_SIZE, RepositoryId};

use super::{RefUpdate, Update, Writer};
use crate::encoding::encode_value;
use crate::object_transfer::ROUND_TRIP_RESOLUTION;
use crate::object_transfer::pack_stream::{PackStreams, StreamConditions, StreamEnd, StreamReader};
use crate::replica_host::list_common_tips;
use crate::rpc::RpcResult;
use crate::tables::registers::catalog::ROOT_NAME;
use crate::{Credential, Error, Repositories, Repository, Result};

/// The values of more refs do not fit into one message of a stream.
const MAX_STREAMED_UPDATE_COUNT: usize = 2048;
/// With this hop count, a lagging replica waits for its catch-up. See [`Repository::waits_while_lagging`].
const RECEIVER_HOP_COUNT: u8 = 2;
const SEAT_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Writer {
    /// Sets the streams of the next update's spooled pack, which then needs no [`Repository::confirm_all_refs`].
    /// That update can fail with [`Error::Moved`] or [`Error::Elsewhere`], so the caller must keep the pack's content.
    pub fn set_pack_streams(&mut self, streams: Option<PackStreams>) {
        *self.pack_streams.get_mut() = streams.map(Arc::new);
    }
}

impl Repository {
    /// Starts the streams of an upload for `updates`, which go into [`Writer::set_pack_streams`]. Returns `None`
    /// if the peers will pull the pack instead, or all updates seem to be stale.
    pub fn start_pack_streams(&self, credential: Credential, updates: &[RefUpdate]) -> Option<PackStreams> {
        let (context, refs) = (&self.repositories.context, self.get_local_refs());
        let needs_pack = |update: &RefUpdate| {
            update.new_oid.is_some()
                && refs.get_ref(update.name.as_str()).map(|target| target.oid) == update.old_oid
        };
        if !context.has_version(ClusterVersion::V7)
            || updates.len() > MAX_STREAMED_UPDATE_COUNT
            || !updates.iter().any(needs_pack)
            || self.check_current().is_err()
        {
            return None;
        }
        let is_near = |peer: &NodeId| {
            context.transport.get_round_trip(*peer).is_some_and(|time| time <= ROUND_TRIP_RESOLUTION)
        };
        let peers = context.list_responsive_replicas(self.handle.id.group).into_iter();
        let is_far = 1 + peers.filter(is_near).count() < QUORUM_SIZE;
        let (conditions, repository) = (is_far.then(|| self.build_conditions(credential)), self.clone());
        let confirmation = async move { is_far || repository.confirm_write(credential).await.is_ok() };
        self.repositories.transfer.start_pack_streams(&self.handle.transfer, conditions, confirmation)
    }

    fn get_local_root(&self) -> Option<Bytes> {
        self.handle.get_registers().get_value(ROOT_NAME.as_str()).and_then(Value::get_data).cloned()
    }

    fn build_conditions(&self, credential: Credential) -> StreamConditions {
        StreamConditions { name: self.get_name().clone(), credential, root: self.get_local_root() }
    }

    /// Prepares the manifest of `pack` if this node and a majority have space for it. `end.tips` has all new values. Blocks.
    fn prepare_manifest(
        &self,
        streams: &PackStreams,
        pack: &IndexedPack,
        mut end: StreamEnd,
    ) -> Result<(), GitError> {
        let size = get_stored_size(pack);
        let space = self.repositories.context.storage.get_disk_space();
        if self.check_pack_space(space, size).and_then(|()| self.check_peer_space(size)).is_err() {
            return Ok(());
        }
        let new_oids: HashSet<_> = end.tips.drain(..).collect();
        end.tips
            .extend(pack.manifest.entries.iter().map(|entry| entry.oid).filter(|oid| new_oids.contains(oid)));
        streams.prepare_manifest(pack, end)
    }
}

impl Update<'_> {
    /// Ingests `pack` if the writer has streams of it. Returns the pack if it still has to be ingested.
    pub(super) async fn ingest_streamed_pack(&mut self, pack: Option<PackData>) -> Result<Option<PackData>> {
        let streams = self.writer.pack_streams.lock().take();
        match (pack, streams) {
            (Some(data), Some(streams)) if streams.start.repository == self.repository.handle.id => {
                Box::pin(self.validate_and_store(data, streams)).await
            }
            (pack, _) => Ok(pack),
        }
    }

    async fn validate_and_store(
        &mut self,
        data: PackData,
        streams: Arc<PackStreams>,
    ) -> Result<Option<PackData>> {
        let (repository, credential) = (self.repository, self.writer.credential);
        let (context, gate) = (&repository.repositories.context, &repository.handle.transfer.gate);
        let PackData::File(file) = &data else { return Ok(Some(data)) };
        let (content, storage) = (file.get_content().clone(), context.storage.clone());
        streams.send_upload(&content);
        // Both precede every check, so the barrier shows whether one has used outdated settings or objects.
        let (conditions, erasure_count) = (repository.build_conditions(credential), gate.get_erasure_count());
        while !self.check_commands().await? {
            self.require_full_barrier().await?;
        }
        if self.commands.is_empty() {
            return Ok(Some(data));
        }
        let writeback =
            context.run_blocking(move || SpoolWriteback::default().write_back_content(&storage, &content));
        // Only the local insertion checks the limit.
        let has_size_limit = repository.get_settings().max_stored_size.is_some();
        let has_conditions = streams.has_conditions() && !has_size_limit;
        let end = StreamEnd {
            tips: self.list_oids(|command| &command.new),
            haves: self.list_oids(|command| &command.expected),
            conditions: has_conditions.then(|| conditions.clone()),
        };
        let (task_repository, task_streams, is_import) =
            (repository.clone(), streams.clone(), self.writer.is_import);
        let validation = async {
            let reservation = context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
            let permit = repository.handle.admission.validation_threads.clone().acquire_owned().await;
            reservation.hold_while_small(permit);
            let validate_pack = move || {
                let result = task_repository.validate_pack(data, u64::MAX, is_import, &reservation)?;
                if let Ok(pack) = &result {
                    task_repository.prepare_manifest(&task_streams, &pack.pack, end)?;
                }
                Ok::<_, GitError>(result.map(|pack| (pack, reservation)))
            };
            let result = context.run_blocking(validate_pack).await;
            if has_conditions {
                streams.send_manifest();
            }
            Ok(result)
        };
        let confirmation = async {
            self.require_full_barrier().await?;
            if repository.get_local_root() != conditions.root || gate.get_erasure_count() != erasure_count {
                return Err(Error::Moved);
            }
            repository.confirm_write(credential).await
        };
        let (result, confirmed) = futures_util::future::try_join(validation, confirmation).await?;
        self.check_commands().await?;
        if self.commands.is_empty() {
            return Ok(None);
        }
        let (pack, reservation) = match result? {
            Ok(pack) => pack,
            Err(incomplete_pack) => {
                drop(streams);
                writeback.await.map_err(GitError::from)?;
                return self.fetch_prerequisites(incomplete_pack).await.map(Some);
            }
        };
        if repository.get_settings().max_stored_size.is_none() {
            streams.send_manifest();
        }
        writeback.await.map_err(GitError::from)?;
        let new_oids = self.list_oids(|command| &command.new);
        let store_pack = move || (confirmed.store_pack(pack, &new_oids), reservation).0;
        let (stored_pack, pin) = context.run_blocking(store_pack).await?;
        self.pins.push(pin);
        self.stored_pack = stored_pack;
        self.stored_pack.streams = streams.send_manifest().then_some(streams);
        Ok(None)
    }
}

impl Repositories {
    /// Receives the stream of a push that `caller` coordinates.
    pub(in crate::repository) async fn serve_pack_stream(
        self: Arc<Self>,
        caller: NodeId,
        body: Body,
    ) -> RpcResult<Body> {
        let stream = StreamReader::open_stream(body).await?;
        let handle = self.replicas.open_acceptor_replica(&stream.0.repository).await?;
        let confirm_conditions = |conditions| self.confirm_conditions(&handle.id, conditions);
        // A client controls the duration of the stream, and `handle` would prevent the removal of a former seat.
        let wait_for_seat_loss = async {
            while self.context.membership.get_acceptor_seats(&handle.id).is_some() {
                tokio::time::sleep(SEAT_POLL_INTERVAL).await;
            }
        };
        let mut stream = tokio::select! {
            biased;
            result = self.transfer.receive_pack_stream(&handle.transfer, stream, confirm_conditions) => result?,
            () = wait_for_seat_loss => return Err("the node has lost its seat during a pack stream".into()),
        };
        stream.end.haves.extend(list_common_tips(&handle));
        let (repositories, tips) = (self.clone(), stream.end.tips.clone());
        // The task keeps its erasure permit until the end of the insertion, even if the caller disconnects.
        let insert_pack = async move {
            let transfer = &repositories.transfer;
            let _pin = transfer.insert_streamed_pack(&handle.transfer, caller, stream).await?;
            let pin = transfer.fetch_and_pin(&handle.transfer, caller, tips, Vec::new(), true).await?;
            Ok(create_full_body(encode_value(&pin.is_complete())))
        };
        self.context.spawn_task(insert_pack).await
    }

    async fn confirm_conditions(
        self: &Arc<Self>,
        id: &RepositoryId,
        StreamConditions { name, mut credential, root }: StreamConditions,
    ) -> RpcResult<()> {
        if credential.needs_fresh_clocks() {
            credential = credential.with_expiry_rule(self.context.require_fresh_clocks());
        }
        // Each opening needs a new barrier.
        let repository =
            self.open_repository(&name, RECEIVER_HOP_COUNT).await?.confirm_write(credential).await?;
        match repository.get_id() == id && repository.get_local_root() == root {
            true => Ok(()),
            false => Err(format!("the sender of a pack stream has an outdated root of {name}").into()),
        }
    }
}

#[cfg(test)]
mod tests;
