//! Small packs that travel with an Accept, so that only the coordinator validates them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use refquorum_git::{IndexedPack, ObjectKind, PackData};
use refquorum_storage::{InsertError, Pin, Verification};
use refquorum_types::ObjectId;
use smallvec::SmallVec;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::TransferTarget;
use crate::Result;
use crate::encoding::{decode_prefix, encode_value};

/// A pack up to this size travels with the Accept and shares the vote's fsync. A larger one would delay
/// the small messages and log records behind it, so it goes to a file and the replicas fetch it.
pub const MAX_INLINE_PACK_SIZE: usize = 128 << 10;
/// Bounds the bytes of the deferred attachments of all replicas.
pub(super) const MAX_DEFERRED_BYTES: usize = 64 << 20;
const MAX_DEFERRAL_TIME: Duration = Duration::from_secs(5);

/// Objects that are present, and stay present for as long as `pin` exists.
pub(crate) struct PinnedObjects {
    pub pin: Pin,
    pub oids: SmallVec<[ObjectId; 1]>,
}

pub(crate) struct Attachment {
    bytes: Bytes,
    received_at: Instant,
    /// That of the sender's replica.
    erasure_count: u64,
    has_verified_duplicates: bool,
}

impl Attachment {
    pub fn new(bytes: Bytes, erasure_count: u64) -> Self {
        Self { bytes, received_at: Instant::now(), erasure_count, has_verified_duplicates: false }
    }
}

/// Attachments that arrived without their prerequisites, oldest first. Without them, a replica that missed
/// one push to a busy ref would miss each push that arrives while it fetches the previous one.
pub(crate) struct DeferredAttachments {
    queue: Mutex<VecDeque<(Attachment, OwnedSemaphorePermit)>>,
    capacity: Arc<Semaphore>,
}

impl DeferredAttachments {
    pub fn new(capacity: Arc<Semaphore>) -> Self {
        Self { queue: Mutex::default(), capacity }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().is_empty()
    }

    pub fn remove_expired(&self) {
        self.queue.lock().retain(|(attachment, _)| attachment.received_at.elapsed() < MAX_DEFERRAL_TIME);
    }
}

/// Returns the attachment for a pack that is small enough: its manifest, then its bytes.
pub(crate) fn encode_attachment(pack: &IndexedPack) -> Option<Bytes> {
    let PackData::Memory(data) = &pack.data else { return None };
    // Validation may have appended whole copies of objects to shorten delta chains.
    (data.len() <= 2 * MAX_INLINE_PACK_SIZE)
        .then(|| [&encode_value(&pack.manifest)[..], data].concat().into())
}

fn decode_attachment(bytes: &Bytes) -> Result<IndexedPack, InsertError> {
    let (manifest, data) =
        decode_prefix(bytes).map_err(|error| InsertError::InvalidManifest(error.to_string()))?;
    Ok(IndexedPack { manifest, data: PackData::Memory(bytes.slice_ref(data)) })
}

/// Stores an attachment and returns its commits, or defers it. After a failure, the replica fetches the objects.
/// Returns the attachment itself if `verification` does not permit the time for its duplicates.
pub(crate) fn try_store_attachment(
    target: &TransferTarget,
    mut attachment: Attachment,
    verification: Verification,
) -> Result<Option<PinnedObjects>, Attachment> {
    let Ok(permit) = target.gate.acquire_permit() else { return Ok(None) };
    // An erasure that the sender did not know of may have removed these objects.
    let mut result = match permit.erasure_count <= attachment.erasure_count {
        true => decode_attachment(&attachment.bytes).and_then(|pack| {
            let commits =
                pack.manifest.entries.iter().filter(|entry| entry.header.kind == ObjectKind::Commit);
            let oids = commits.map(|entry| entry.oid).collect();
            Ok(Some(PinnedObjects { pin: target.objects.insert_replicated_pack(pack, verification)?, oids }))
        }),
        false => Ok(None),
    };
    // The replica can vote without this attachment, after a fetch that omits the stored objects.
    if !attachment.has_verified_duplicates
        && matches!(result, Ok(None) | Err(InsertError::MissingPrerequisites(_)))
    {
        let pack = decode_attachment(&attachment.bytes);
        match pack.and_then(|pack| target.objects.verify_duplicates(&pack, verification)) {
            Ok(()) => attachment.has_verified_duplicates = true,
            Err(error) => result = Err(error),
        }
    }
    match &result {
        Ok(_) => {}
        Err(InsertError::WouldBlock) => return Err(attachment),
        Err(InsertError::MissingPrerequisites(_)) => {
            if let Ok(permit) = target
                .deferred_attachments
                .capacity
                .clone()
                .try_acquire_many_owned(attachment.bytes.len() as u32)
            {
                target.deferred_attachments.queue.lock().push_back((attachment, permit));
            }
        }
        // The fetch reports it.
        Err(InsertError::Io(error)) if error.kind() == std::io::ErrorKind::StorageFull => {}
        Err(error) => tracing::warn!(repository = ?target.id, %error, "cannot store a replicated pack"),
    }
    Ok(result.ok().flatten())
}

/// Like [`try_store_attachment`], for any duplicates. Blocks.
pub(crate) fn store_attachment(target: &TransferTarget, attachment: Attachment) -> Option<PinnedObjects> {
    try_store_attachment(target, attachment, Verification::Unbounded).ok().flatten()
}

/// Stores the deferred attachments whose prerequisites have arrived.
pub(crate) fn retry_attachments(target: &TransferTarget) {
    let mut has_progress = true;
    // Further attachments are deferred while a pass runs.
    while std::mem::take(&mut has_progress) {
        let mut deferred = Vec::from(std::mem::take(&mut *target.deferred_attachments.queue.lock()));
        deferred.sort_by_key(|(attachment, _)| attachment.received_at);
        for (attachment, permit) in deferred {
            drop(permit);
            has_progress |= store_attachment(target, attachment).is_some();
        }
    }
}
