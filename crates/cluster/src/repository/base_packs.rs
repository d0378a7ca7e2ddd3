//! Keeps the base packs of shallow clones close to the default branches. See `docs/fetch.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_git::{CacheKey, EntrySource, ObjectReader, ShortagePolicy};
use refquorum_types::RepositoryId;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::Instant;

use super::collection::Collector;
use crate::object_transfer::MIN_PREBUILT_OBJECT_COUNT;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// All packs are examined at this interval, which finds those of collected trees and removed repositories.
const EXAMINATION_INTERVAL: Duration = Duration::from_mins(1);
/// The segments must be unchanged for this long, so that an import does not rewrite the pack after each of its pushes.
const SETTLING_TIME: Duration = Duration::from_secs(15);

impl Collector {
    /// `packed_repositories` yields a repository after each run of its packing.
    pub(super) async fn run_base_pack_updates(
        self: Arc<Self>,
        mut packed_repositories: UnboundedReceiver<RepositoryId>,
    ) {
        let (cache, mut examined_at) = (&self.replicas.transfer.object_cache, Instant::now());
        // The object count of the segments, and since when they have it.
        let mut unsettled = BTreeMap::<RepositoryId, (u64, Instant)>::new();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            while let Ok(repository) = packed_repositories.try_recv() {
                let object_count = self.count_segment_objects(&repository).unwrap_or(0);
                if object_count >= MIN_PREBUILT_OBJECT_COUNT as u64
                    && unsettled.get(&repository).is_none_or(|(count, _)| *count != object_count)
                {
                    unsettled.insert(repository, (object_count, Instant::now()));
                }
            }
            let settled = unsettled.extract_if(.., |_, (_, time)| time.elapsed() >= SETTLING_TIME);
            let mut repositories: BTreeSet<_> = settled.map(|(repository, _)| repository).collect();
            repositories.extend(cache.list_base_packs(true));
            if examined_at.elapsed() >= EXAMINATION_INTERVAL {
                repositories.extend(
                    cache.list_base_packs(false).into_iter().filter(|id| !unsettled.contains_key(id)),
                );
                examined_at = Instant::now();
            }
            for repository in repositories {
                let (collector, id) = (self.clone(), repository.clone());
                if let Err(error) = self.context.run_blocking(move || collector.update_base_pack(&id)).await {
                    tracing::warn!(?repository, %error, "cannot update a base pack");
                }
            }
        }
    }

    fn count_segment_objects(&self, repository: &RepositoryId) -> io::Result<u64> {
        let history = self.context.storage.open_objects(repository).get_packed_history()?;
        Ok(history
            .iter()
            .flat_map(|history| history.get_segments())
            .map(|segment| segment.ranges.count_objects())
            .sum())
    }

    fn update_base_pack(&self, repository: &RepositoryId) -> refquorum_git::Result<()> {
        let (storage, tip) =
            (&self.context.storage, self.find_default_branch(repository)?.map(|(_, tip)| tip));
        let objects = storage.open_objects(repository);
        let pin = objects.pin_objects(tip.as_slice())?;
        let reservation = self.context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
        ObjectReader::new(
            &*objects,
            &self.replicas.transfer.object_cache,
            CacheKey::from_repository(repository),
        )
        .with_reservation(&reservation)
        .update_base_pack(tip.filter(|_| pin.is_complete()), &|file| storage.sync_file_gradually(file))
    }
}
