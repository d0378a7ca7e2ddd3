//! Small packs that travel with an Accept, so that only the coordinator validates them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use refquorum_git::{IndexedPack, ObjectKind, PackData};
use refquorum_storage::InsertError;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::MAX_INLINE_PACK_SIZE;
use crate::replicas::{PinnedObjects, ReplicaHandle};
use crate::rpc::encode_value;

/// Bounds the bytes of the deferred attachments of all replicas.
static DEFERRED_BYTES: Semaphore = Semaphore::const_new(64 << 20);
const MAX_DEFERRAL_TIME: Duration = Duration::from_secs(5);

/// Attachments that arrived without their prerequisites, oldest first. Without them, a replica that missed
/// one push to a busy ref would miss each push that arrives while it fetches the previous one.
#[derive(Default)]
pub(crate) struct DeferredAttachments(Mutex<VecDeque<(Bytes, Instant, SemaphorePermit<'static>)>>);

impl DeferredAttachments {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub fn remove_expired(&self) {
        self.0.lock().retain(|(_, received_at, _)| received_at.elapsed() < MAX_DEFERRAL_TIME);
    }
}

/// Returns the attachment for a pack that is small enough: its manifest, then its bytes.
pub(crate) fn encode_attachment(pack: &IndexedPack) -> Option<Bytes> {
    let PackData::Memory(data) = &pack.data else { return None };
    // Validation may have appended whole copies of objects to shorten delta chains.
    (data.len() <= 2 * MAX_INLINE_PACK_SIZE)
        .then(|| [&encode_value(&pack.manifest)[..], data].concat().into())
}

/// Stores an attachment and returns its commits, or defers it. After a failure, the replica fetches the objects.
pub(crate) fn store_attachment(
    handle: &ReplicaHandle,
    attachment: Bytes,
    received_at: Instant,
) -> Option<PinnedObjects> {
    let result = postcard::take_from_bytes(&attachment)
        .map_err(|error| InsertError::InvalidManifest(error.to_string()))
        .map(|(manifest, data)| IndexedPack { manifest, data: PackData::Memory(attachment.slice_ref(data)) })
        .and_then(|pack| {
            let commits =
                pack.manifest.entries.iter().filter(|entry| entry.header.kind == ObjectKind::Commit);
            let oids = commits.map(|entry| entry.oid).collect();
            Ok(PinnedObjects { pin: handle.objects.insert_pack(pack)?, oids })
        });
    match &result {
        Ok(_) => {}
        Err(InsertError::MissingPrerequisites(_)) => {
            if let Ok(permit) = DEFERRED_BYTES.try_acquire_many(attachment.len() as u32) {
                handle.deferred_attachments.0.lock().push_back((attachment, received_at, permit));
            }
        }
        Err(error) => tracing::warn!(repository = ?handle.id, %error, "cannot store a replicated pack"),
    }
    result.ok()
}

/// Stores the deferred attachments whose prerequisites have arrived.
pub(crate) fn retry_attachments(handle: &ReplicaHandle) {
    let mut has_progress = true;
    // Further attachments are deferred while a pass runs.
    while std::mem::take(&mut has_progress) {
        let mut deferred = Vec::from(std::mem::take(&mut *handle.deferred_attachments.0.lock()));
        deferred.sort_by_key(|(_, received_at, _)| *received_at);
        for (attachment, received_at, permit) in deferred {
            drop(permit);
            has_progress |= store_attachment(handle, attachment, received_at).is_some();
        }
    }
}
