//! Bounds the memory of the packs that the blocking threads validate and store at once.

use std::io;
use std::sync::Arc;

use refquorum_git::PackData;
use refquorum_git::pack::read_pack_header;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

/// Packs within both bounds have their own queue, so that an import does not delay them.
const MAX_MEDIUM_OBJECT_COUNT: u32 = 50_000;
const MAX_MEDIUM_PACK_SIZE: u64 = 64 << 20;
const MAX_CONCURRENT_MEDIUM_PACKS: usize = 16;
/// A repository with a backlog of packs leaves the other permits to other repositories.
const MAX_MEDIUM_PACKS_PER_REPOSITORY: usize = 12;
const MAX_CONCURRENT_LARGE_PACKS: u32 = 4;

/// The medium packs that one repository may have in the [`ValidationQueue`].
pub(crate) struct ValidationQuota(Semaphore);

impl Default for ValidationQuota {
    fn default() -> Self {
        Self(Semaphore::new(MAX_MEDIUM_PACKS_PER_REPOSITORY))
    }
}

pub(crate) struct ValidationQueue {
    /// One permit per pack.
    medium_packs: Arc<Semaphore>,
    /// One permit per object, because memory is proportional to the object count.
    large_pack_objects: Arc<Semaphore>,
    object_capacity: u32,
}

impl ValidationQueue {
    /// The large packs in validation have at most `max_object_count` objects together.
    pub fn new(max_object_count: u32) -> Self {
        let object_capacity = max_object_count.max(MAX_CONCURRENT_LARGE_PACKS);
        Self {
            medium_packs: Arc::new(Semaphore::new(MAX_CONCURRENT_MEDIUM_PACKS)),
            large_pack_objects: Arc::new(Semaphore::new(object_capacity as usize)),
            object_capacity,
        }
    }

    /// Waits in arrival order. A pack that exceeds `max_object_count` is rejected by its validation.
    pub async fn acquire_permit<'a>(
        &self,
        pack: &PackData,
        quota: &'a ValidationQuota,
    ) -> io::Result<(OwnedSemaphorePermit, Option<SemaphorePermit<'a>>)> {
        let (size, header) = match pack {
            PackData::Memory(bytes) => (bytes.len() as u64, read_pack_header(&mut &bytes[..])),
            PackData::File(file) => (file.as_file().metadata()?.len(), read_pack_header(&mut file.reopen()?)),
        };
        // The validation reports an invalid header.
        let object_count = header.unwrap_or(0);
        let mut quota_permit = None;
        let permit = if object_count <= MAX_MEDIUM_OBJECT_COUNT && size <= MAX_MEDIUM_PACK_SIZE {
            quota_permit = quota.0.acquire().await.ok();
            self.medium_packs.clone().acquire_owned().await
        } else {
            let min_count = self.object_capacity / MAX_CONCURRENT_LARGE_PACKS;
            let permit_count = object_count.clamp(min_count, self.object_capacity);
            self.large_pack_objects.clone().acquire_many_owned(permit_count).await
        };
        Ok((permit.expect("the semaphores are never closed"), quota_permit))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn build_pack(object_count: u32) -> PackData {
        PackData::Memory([&b"PACK\0\0\0\x02"[..], &object_count.to_be_bytes()].concat().into())
    }

    #[test]
    fn admits_a_pack_beside_the_backlog_of_another_repository() {
        let (queue, pack) = (ValidationQueue::new(1_000_000), build_pack(1));
        let (busy_quota, idle_quota) = Default::default();
        let mut backlog: Vec<_> =
            (0..100).map(|_| Box::pin(queue.acquire_permit(&pack, &busy_quota))).collect();
        let permits: Vec<_> = backlog.iter_mut().filter_map(FutureExt::now_or_never).collect();
        assert_eq!(permits.len(), MAX_MEDIUM_PACKS_PER_REPOSITORY);
        assert!(queue.acquire_permit(&pack, &idle_quota).now_or_never().is_some());
    }

    #[test]
    fn bounds_the_objects_in_validation() {
        let queue = ValidationQueue::new(1_000_000);
        let try_acquire = |object_count: u32| {
            let (pack, quota) = (build_pack(object_count), ValidationQuota::default());
            queue.acquire_permit(&pack, &quota).now_or_never().map(|result| result.unwrap().0)
        };
        for (object_count, expected) in [(1, 16), (50_000, 16), (50_001, 4), (500_000, 2), (u32::MAX, 1)] {
            let permits: Vec<_> = std::iter::from_fn(|| try_acquire(object_count)).collect();
            assert_eq!(permits.len(), expected, "object_count={object_count}");
            assert_eq!(try_acquire(1).is_some(), object_count > 50_000, "object_count={object_count}");
        }
    }
}
