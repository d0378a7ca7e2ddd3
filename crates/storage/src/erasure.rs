//! Removes the bytes of deleted objects from the data files and the log.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use refquorum_git::TemporaryFile;
use refquorum_types::RepositoryId;
use tokio::time::Instant;

use crate::RootSource;
use crate::Storage;
use crate::objects::compact_files_of_repositories;
use crate::pacing::Urgency;
use crate::record::Header;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The first pause between two collections that wait for pins. It doubles each time.
const FIRST_PIN_DELAY: Duration = Duration::from_millis(50);

impl Storage {
    /// Repeats [`Storage::collect_garbage`] until each object that only a pin kept in the first collection is
    /// removed or has been reached by a root. Fails if pins still keep one after `pin_timeout`.
    pub fn collect_all_garbage<R: RootSource>(
        &self,
        repository: &RepositoryId,
        get_roots: impl Fn() -> io::Result<R>,
        pin_timeout: Duration,
    ) -> io::Result<u64> {
        let store = self.open_objects(repository);
        let collect_garbage = || {
            let mut result = store.collect_garbage(Urgency::Requested, &get_roots)?;
            result.postponement_cause.take().map_or(Ok(result), Err)
        };
        let first = collect_garbage()?;
        let (mut removed_count, mut remaining) = (first.removed_count, first.pinned_garbage);
        let (mut deadline, mut delay) = (None::<Instant>, FIRST_PIN_DELAY);
        let mut collect_remaining = || {
            while !remaining.is_empty() {
                // The repaired copy of an unreachable object stays until its pack is rewritten.
                let repair_result = store.repair_damaged_packs();
                let remaining_time = deadline.map_or(pin_timeout, |deadline| deadline - Instant::now());
                if remaining_time.is_zero() {
                    repair_result?;
                    let count = remaining.len();
                    return Err(io::Error::other(format!(
                        "requests still use {count} unreachable objects after {pin_timeout:?}"
                    )));
                }
                self.pause_erasure(delay.min(remaining_time))?;
                delay *= 2;
                let result = collect_garbage()?;
                removed_count += result.removed_count;
                remaining.retain(|oid| result.pinned_garbage.contains(oid));
                // After the first collection, the set would still have the objects of pushes that commit at once.
                store.set_awaited_garbage(Some(Arc::new(remaining.clone())));
                deadline.get_or_insert_with(|| Instant::now() + pin_timeout);
            }
            Ok(removed_count)
        };
        let result = collect_remaining();
        store.set_awaited_garbage(None);
        result
    }

    /// Blocks until no file of the storage has the bytes of an object that was removed from `repositories`
    /// before the call, except the unlinked ones of [`Self::close_replaced_files`]. After a crash during the call, call it again.
    pub fn erase_dead_bytes(&self, repositories: &[RepositoryId]) -> io::Result<()> {
        let repositories = BTreeSet::from_iter(repositories);
        self.erase_selected_bytes(|repository| repositories.contains(repository))
    }

    /// Like [`Self::erase_dead_bytes`], for the repositories that satisfy `is_selected`, including removed ones.
    pub fn erase_selected_bytes(&self, is_selected: impl Fn(&RepositoryId) -> bool) -> io::Result<()> {
        let _guard = self.engine.erasure_lock.lock();
        compact_files_of_repositories(&self.engine, is_selected)?;
        self.engine.data_files.repeat_failed_deletions()?;
        self.engine.directory.repeat_failed_deletions()?;
        self.erase_log()?;
        self.engine
            .directory
            .check_leftover_files(|file| self.engine.data_files.get_usage(file).is_some())?;
        TemporaryFile::repeat_failed_deletions(&self.engine.directory.spool)?;
        self.engine.data_files.sync_directory()
    }

    /// Waits until no reader of `repositories` keeps a replaced file open that may have a removed object. Fails if
    /// one still does after `timeout`.
    pub fn close_replaced_files(&self, repositories: &[RepositoryId], timeout: Duration) -> io::Result<()> {
        let deadline = Instant::now() + timeout;
        for store in repositories.iter().map(|repository| self.open_objects(repository)) {
            let has_readers = store.track_retained_files();
            while has_readers() {
                if Instant::now() >= deadline {
                    return Err(io::Error::other(format!(
                        "requests still read a replaced file after {timeout:?}"
                    )));
                }
                self.pause_erasure(POLL_INTERVAL)?;
            }
        }
        self.engine.data_files.close_released_files();
        Ok(())
    }

    /// Overwrites all records so far with zeros.
    fn erase_log(&self) -> io::Result<()> {
        let engine = &self.engine;
        let end_position = engine.log.get_last_position();
        engine.block_until_indexed(end_position)?;
        loop {
            // The free segments come first, so that the writer continues in one that is erased.
            if let Err(error) = engine.ring.erase_free_segments(end_position.0) {
                engine.stop_after_error("cannot erase a log segment", error);
            }
            self.pause_erasure(Duration::ZERO)?;
            if !engine.ring.has_bytes_before(end_position.0) {
                return Ok(());
            }
            engine.ring.erasure_position.store(end_position.0, Ordering::Release);
            // The writer leaves an old segment with its next frame, and a checkpoint after that frame frees it.
            let position = engine.append_header(&Header::UpdateMetadata);
            engine.block_until_indexed(position)?;
            engine.index_queue.request_checkpoint();
            engine.block_until_indexed(engine.append_header(&Header::UpdateMetadata))?;
            while engine.ring.has_full_segment_before(position.0) {
                self.pause_erasure(POLL_INTERVAL)?;
            }
        }
    }

    /// Fails once the storage has stopped.
    fn pause_erasure(&self, duration: Duration) -> io::Result<()> {
        self.engine.data_files.compaction_signal.pause_task(duration)
    }
}
