//! Fetches of objects for a loaded replica, whose refs tell the source what it may omit.

use std::sync::Arc;

use refquorum_storage::Pin;
use refquorum_transport::Body;
use refquorum_transport::body::create_full_body;
use refquorum_types::{NodeId, ObjectId, RefName};

use super::{ReplicaHandle, ReplicaHost};
use crate::RefSnapshot;
use crate::encoding::encode_value;
use crate::object_transfer::attachment::retry_attachments;
use crate::object_transfer::fetch::Purpose;
use crate::object_transfer::pack_stream::ReceivedPack;
use crate::rpc::RpcResult;

impl ReplicaHost {
    /// Stores the pack of a large push, after any of its prerequisites that this replica lacks.
    pub(super) async fn store_pack_stream(self: Arc<Self>, caller: NodeId, body: Body) -> RpcResult<Body> {
        let ReceivedPack { repository, pack, reservation } = self.transfer.receive_pack_stream(body).await?;
        let handle = self.open_voting_replica(&repository).await?;
        let pin = self.transfer.pin_objects(&handle.transfer, pack.manifest.prerequisites.clone()).await?;
        if !pin.is_complete() {
            // `fetch_objects` would wait for other streams, which may depend on this one.
            let (wants, haves) = (pin.get_missing(), list_common_tips(&handle));
            self.transfer.fetch_history(&handle.transfer, caller, wants, haves, Purpose::CatchUp).await?;
        }
        let insert_pack = move || {
            let result = handle.objects.insert_pack(pack).map(drop);
            drop((pin, reservation));
            retry_attachments(&handle.transfer);
            result
        };
        self.context.run_blocking(insert_pack).await?;
        Ok(create_full_body(encode_value(&())))
    }

    /// Fetches from `source` those of `wants` that are absent, and pins those that are present afterwards.
    /// `haves` are likely ancestors.
    pub(crate) async fn fetch_objects(
        &self,
        handle: &ReplicaHandle,
        source: NodeId,
        wants: Vec<ObjectId>,
        mut haves: Vec<ObjectId>,
    ) -> Option<Pin> {
        haves.extend(list_common_tips(handle));
        self.transfer.fetch_and_pin(&handle.transfer, source, wants, haves).await
    }
}

impl ReplicaHandle {
    pub const USUAL_DEFAULT_BRANCHES: [&str; 2] = ["refs/heads/main", "refs/heads/master"];

    /// Returns the default branch by the local replica, if it is known.
    pub fn find_default_branch(&self) -> Option<RefName> {
        let settings = RefSnapshot(self.get_registers()).get_settings();
        settings.default_branch.or_else(|| self.initial_default_branch.get().cloned())
    }
}

/// Returns the local tips from which a new branch most likely starts.
pub(crate) fn list_common_tips(handle: &ReplicaHandle) -> Vec<ObjectId> {
    let registers = handle.get_registers();
    let usual_names = ReplicaHandle::USUAL_DEFAULT_BRANCHES.into_iter();
    let default_branch = handle.find_default_branch();
    let names = usual_names.chain(default_branch.as_ref().map(RefName::as_str));
    // A request without haves tells the source that the replica is empty.
    let first_oid = registers.iterate_prefix("refs/").find_map(|(_, register)| register.get_oid());
    names
        .filter_map(|name| registers.get_register(name))
        .filter_map(|register| register.get_oid())
        .chain(first_oid)
        .collect()
}
