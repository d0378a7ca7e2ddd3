//! What a node checks before it endorses an update, and how it stores the update's pack afterwards.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use refquorum_replication::{TransactionId, Unconfirmed};
use refquorum_storage::{ObjectStore, Pin};
use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;

use super::{Event, ReplicaHandle, ReplicaHost};
use crate::encoding::decode_value;
use crate::object_transfer::attachment::Attachment;
use crate::object_transfer::insertion_gate::InsertionGate;
use crate::{Credential, NodeContext};

/// The estimated memory of a waiting message without its attachment, per unit of its transaction's weight.
const BYTES_PER_WEIGHT: usize = 512;
/// A coordinator whose cluster time is further behind has probably been suspended. A barrier corrects that time.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(5);

/// The content of [`UpdateRequest::conditions`](refquorum_replication::UpdateRequest::conditions).
#[derive(Serialize, Deserialize)]
pub(crate) struct Conditions {
    pub credential: Credential,
    /// That of the coordinator before it validated the update.
    pub erasure_count: u64,
    /// The objects that the update needs, and that neither its attachment nor a committed ref evidently has.
    pub prerequisites: Vec<ObjectId>,
    /// The coordinator dates the change by about this time.
    pub cluster_time: SystemTime,
}

#[cfg(test)]
refquorum_golden::register_type!("endorsement_conditions", Conditions);

/// The resources of one message that waits for endorsements.
pub(crate) struct Reservation {
    conditions: Conditions,
    _memory_permit: OwnedSemaphorePermit,
    prerequisites_pin: Option<Pin>,
}

impl Reservation {
    /// Returns `None` if the node's waiting messages have no room for `message`, or its conditions are malformed.
    pub fn try_new(context: &NodeContext, message: &Unconfirmed) -> Option<Box<Self>> {
        let conditions = decode_value(&message.conditions).ok()?;
        let weight = message.submission.get_transaction().compute_weight();
        let size = message.attachment.len() + 2 * message.conditions.len() + weight * BYTES_PER_WEIGHT;
        let _memory_permit =
            context.unconfirmed_bytes.clone().try_acquire_many_owned(size.try_into().ok()?).ok()?;
        Some(Box::new(Self { conditions, _memory_permit, prerequisites_pin: None }))
    }

    /// Implements [`Host::check_conditions`](refquorum_replication::Host::check_conditions).
    pub fn check_conditions(
        &mut self,
        context: &NodeContext,
        objects: &ObjectStore,
        gate: &InsertionGate,
    ) -> bool {
        let Conditions { credential, erasure_count, prerequisites, cluster_time } = &self.conditions;
        if !context.endorses_credential(*credential)
            || gate.get_erasure_count() > *erasure_count
            || context.get_min_cluster_time().is_some_and(|time| time > *cluster_time + MAX_CLOCK_LAG)
        {
            return false;
        }
        if prerequisites.is_empty() {
            return true;
        }
        // Repeated pins would keep the objects that an erasure waits for.
        let garbage = objects.get_awaited_garbage();
        if garbage.is_some_and(|garbage| prerequisites.iter().any(|oid| garbage.contains(oid))) {
            return false;
        }
        self.prerequisites_pin = objects.pin_objects(prerequisites).ok().filter(Pin::is_complete);
        self.prerequisites_pin.is_some()
    }
}

impl ReplicaHost {
    pub(super) fn store_confirmed_attachment(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        id: TransactionId,
        bytes: Bytes,
        reservation: Box<Reservation>,
    ) {
        refquorum_types::trace!("store {}.{}", id.proposer, id.counter);
        let attachment = Attachment::new(bytes, reservation.conditions.erasure_count);
        let build_event = move |objects| {
            refquorum_types::trace!("stored {}.{}", id.proposer, id.counter);
            drop(reservation);
            Event::StoreEnd { id, is_dropped: false, objects }
        };
        // The coordinator's own retry carries no attachment, and its admission already bounds the verifications.
        let may_drop = id.proposer != self.context.ballot_clock.get_proposer();
        match self.store_and_submit(handle, attachment, may_drop, build_event) {
            Some(true) => self.context.transport.flush(),
            Some(false) => {}
            None => self.submit_events(handle, [Event::StoreEnd { id, is_dropped: true, objects: None }]),
        }
    }
}

#[cfg(test)]
mod tests {
    use refquorum_types::{ObjectFormat, RefName};

    use super::*;
    use crate::test_node::{TestNode, push_blob_to_ref};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn objects_to_an_outdated_erasure_count_and_to_a_missing_prerequisite() {
        let nodes = TestNode::start_cluster().await;
        let repository = &TestNode::create_repository(&nodes).await[0];
        let (context, handle) = (&nodes[0].cluster.context, &repository.handle);
        let oid = push_blob_to_ref(repository, RefName::from_trusted("refs/tags/a"), 10).await.unwrap();
        let missing_oid = ObjectFormat::Sha1.to_hash_kind().null();
        handle.transfer.gate.set_erasure_count(1);
        for (erasure_count, oid, expected) in
            [(1, oid, true), (2, oid, true), (0, oid, false), (1, missing_oid, false)]
        {
            let mut reservation = Reservation {
                conditions: Conditions {
                    credential: Credential::for_node(),
                    erasure_count,
                    prerequisites: vec![oid],
                    cluster_time: context.get_system_time() + Duration::from_hours(1),
                },
                _memory_permit: context.unconfirmed_bytes.clone().try_acquire_owned().unwrap(),
                prerequisites_pin: None,
            };
            let actual = reservation.check_conditions(context, &handle.objects, &handle.transfer.gate);
            assert_eq!(actual, expected, "erasure_count={erasure_count}, oid={oid}");
        }
    }
}
