//! Reveals a read of a data file or of the index that does not return, at the cost of two uncontended atomic operations per read.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

const SHARD_COUNT: usize = 32;

/// The reads in progress of the even and the odd generation.
#[derive(Default)]
#[repr(align(128))]
struct Shard([AtomicUsize; 2]);

#[derive(Default)]
pub struct ReadProgress {
    generation: AtomicU64,
    shards: [Shard; SHARD_COUNT],
}

struct ReadGuard<'a>(&'a AtomicUsize);

impl Drop for ReadGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl ReadProgress {
    pub fn track_read<T>(&self, read: impl FnOnce() -> T) -> T {
        static NEXT_SHARD_INDEX: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static SHARD_INDEX: usize = NEXT_SHARD_INDEX.fetch_add(1, Relaxed) % SHARD_COUNT);
        let shard = &self.shards[SHARD_INDEX.with(|index| *index)];
        let guard = ReadGuard(&shard.0[self.generation.load(Relaxed) as usize % 2]);
        guard.0.fetch_add(1, Relaxed);
        read()
    }

    /// Returns the current generation while a read of the previous one is in progress. Otherwise it starts the next.
    pub fn find_blocked_generation(&self) -> Option<u64> {
        let generation = self.generation.load(SeqCst);
        if self.shards.iter().any(|shard| shard.0[(generation as usize + 1) % 2].load(Relaxed) > 0) {
            return Some(generation);
        }
        self.generation.compare_exchange(generation, generation + 1, SeqCst, SeqCst).ok();
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_a_generation_until_its_read_ends() {
        let progress = ReadProgress::default();
        progress.track_read(|| {
            assert_eq!(progress.find_blocked_generation(), None);
            progress.track_read(|| assert_eq!(progress.find_blocked_generation(), Some(1)));
            assert_eq!(progress.find_blocked_generation(), Some(1));
        });
        progress.track_read(|| assert_eq!(progress.find_blocked_generation(), None));
        assert_eq!(progress.find_blocked_generation(), None);
    }
}
