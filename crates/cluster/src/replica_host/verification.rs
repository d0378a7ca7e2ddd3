//! Verifies the stored objects of a transaction whose pack this replica has not received.

use std::sync::Arc;
use std::time::Duration;

use refquorum_replication::Transaction;

use super::{ReplicaHandle, ReplicaHost};

/// Delays the report of a failure, after which the replica requests the verification again.
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl ReplicaHost {
    /// Performs a verification of the replica, and reports its end.
    pub(super) async fn run_verification(
        self: Arc<Self>,
        handle: Arc<ReplicaHandle>,
        transaction: Arc<Transaction>,
    ) {
        let (id, objects) = (transaction.id, handle.objects.clone());
        let result =
            self.context.run_blocking(move || objects.verify_objects(&transaction.attached_oids)).await;
        if let Err(error) = &result {
            tracing::warn!(repository = ?handle.id, ?id, %error, "cannot verify the objects of a transaction");
            tokio::time::sleep(RETRY_DELAY).await;
        }
        self.call_replica(&handle, 0, move |replica| replica.handle_verification_end(id, result.is_ok()))
            .await;
    }
}

#[cfg(test)]
mod tests;
