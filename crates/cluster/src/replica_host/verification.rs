//! Verifies the stored objects of a transaction whose pack this replica has not received.

use std::sync::Arc;
use std::time::Duration;

use refquorum_git::{ShortagePolicy, list_new_objects};
use refquorum_replication::VerificationRequest;
use refquorum_types::ObjectId;

use super::{ReplicaHandle, ReplicaHost, list_common_tips};
use crate::rpc::RpcResult;

/// Delays the report of a failure, after which the replica requests the verification again.
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl ReplicaHost {
    /// Performs a verification of the replica, and reports its end.
    pub(super) async fn run_verification(
        self: Arc<Self>,
        handle: Arc<ReplicaHandle>,
        request: VerificationRequest,
    ) {
        let VerificationRequest { transaction, wants, mut haves } = request;
        haves.extend(list_common_tips(&handle));
        let (replicas, task_handle) = (self.clone(), handle.clone());
        let verify_objects = move || replicas.verify_new_objects(&task_handle, &wants, &haves);
        let is_intact = self.context.run_blocking(verify_objects).await.unwrap_or_else(|error| {
            tracing::warn!(repository = ?handle.id, ?transaction, %error, "cannot verify the objects of a transaction");
            false
        });
        if !is_intact {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        self.call_replica(&handle, 0, move |replica| replica.handle_verification_end(transaction, is_intact))
            .await;
    }

    /// Returns whether the objects that `wants` reach and `haves` do not are intact. Blocks.
    fn verify_new_objects(
        &self,
        handle: &ReplicaHandle,
        wants: &[ObjectId],
        haves: &[ObjectId],
    ) -> RpcResult<bool> {
        let _pin = handle.objects.pin_objects(&[wants, haves].concat())?;
        let reservation = self.context.memory_budget.create_reservation(ShortagePolicy::WaitOrExceed);
        let reader = self.transfer.build_reader(&handle.transfer).with_reservation(&reservation);
        // A damaged commit that only `haves` reach may have no intact copy, and must not prevent the vote.
        let oids =
            list_new_objects(&reader, wants, haves).or_else(|_| list_new_objects(&reader, wants, &[]))?;
        Ok(handle.objects.verify_objects(&oids)?)
    }
}

#[cfg(test)]
mod tests;
