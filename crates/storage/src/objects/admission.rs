//! Admits a pack by the free disk space and by the size limit of its repository.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use refquorum_git::{EntrySource, IndexedPack, PackData};
use refquorum_types::LogPosition;
use tokio::time::Instant;

use super::duplicates::{DuplicateVerifier, Verification};
use super::insert::{is_logged, list_delta_bases};
use super::{ObjectStore, Pin};
use crate::scheduler::sleep_thread;
use crate::{DiskSpace, InsertError, SpaceUse};

/// How long a pack waits for the insertions that decide whether it fits. It exceeds the timeout of a transaction.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The admitted bytes that the index may not count yet. They are tracked only under a size limit.
#[derive(Default)]
pub(super) struct UnindexedBytes {
    total_bytes: u64,
    /// The part of `total_bytes` whose insertion has ended, with positions that cover the records.
    insertions: VecDeque<(LogPosition, u64)>,
}

/// Returns the bytes that `pack` adds to a repository that has none of its objects.
pub fn get_stored_size(pack: &IndexedPack) -> u64 {
    pack.manifest.entries.iter().map(|entry| entry.header.compressed_size).fold(0, u64::saturating_add)
}

impl ObjectStore {
    /// Checks the prerequisites, makes the objects visible and pins them and the prerequisites.
    /// It verifies the objects that are stored already, and replaces the damaged ones. It records the damaged ones among
    /// the prerequisites and delta bases.
    /// The pack is durable once any later log record is. A file pack and duplicates block on I/O.
    pub fn insert_pack(&self, pack: IndexedPack) -> Result<Pin, InsertError> {
        self.insert_replicated_pack(pack, Verification::Unbounded)
    }

    /// Like [`Self::insert_pack`], with the given limit for the duplicates.
    pub fn insert_replicated_pack(
        &self,
        pack: IndexedPack,
        verification: Verification,
    ) -> Result<Pin, InsertError> {
        let result = self.check_pack(&pack, |growth_bytes| SpaceUse::ReplicatedObjects { growth_bytes });
        if matches!(result, Err(InsertError::Io(_))) {
            // A replica without space for the pack can still vote if it has the new values.
            self.verify_duplicates(&pack, verification)?;
        }
        result.and_then(|()| self.store_pack(pack, verification))
    }

    /// Verifies the stored objects that `pack` contains too or relies on, and records the damaged ones. Inserts nothing.
    pub fn verify_duplicates(
        &self,
        pack: &IndexedPack,
        verification: Verification,
    ) -> Result<(), InsertError> {
        self.verify_dependencies(&pack.manifest, verification)?;
        let mut duplicates = Vec::new();
        for entry in &pack.manifest.entries {
            duplicates.extend(self.find_entry(&entry.oid)?.map(|stored| (entry, stored)));
        }
        DuplicateVerifier::new(self).record_damaged_objects(&duplicates, verification).map(drop)
    }

    /// Like [`Self::insert_pack`], for the pack of a client. `max_stored_size` limits the repository's bytes. Near that
    /// limit, it waits for the other insertions and the index.
    pub fn insert_pushed_pack(
        &self,
        pack: IndexedPack,
        max_stored_size: Option<u64>,
    ) -> Result<Pin, InsertError> {
        self.insert_limited_pack(pack, max_stored_size, RESERVATION_TIMEOUT)
    }

    /// Like [`Self::insert_pushed_pack`], but fails with [`InsertError::UndecidedSize`] instead of waiting.
    pub fn try_insert_pushed_pack(
        &self,
        pack: IndexedPack,
        max_stored_size: Option<u64>,
    ) -> Result<Pin, InsertError> {
        self.insert_limited_pack(pack, max_stored_size, Duration::ZERO)
    }

    fn insert_limited_pack(
        &self,
        pack: IndexedPack,
        max_stored_size: Option<u64>,
        timeout: Duration,
    ) -> Result<Pin, InsertError> {
        self.check_pack(&pack, |growth_bytes| SpaceUse::PushedObjects { growth_bytes })?;
        let Some(limit) = max_stored_size else { return self.store_pack(pack, Verification::Unbounded) };
        let deadline = Instant::now() + timeout;
        let (pack_bytes, _pin) = loop {
            // Another insertion may have stored the same objects since the last iteration.
            let (pack_bytes, pin) = self.measure_new_entries(&pack)?;
            if pack_bytes == 0 {
                return self.store_pack(pack, Verification::Unbounded);
            }
            match self.reserve_bytes(pack_bytes, limit) {
                Err(InsertError::UndecidedSize { .. }) if Instant::now() < deadline => {
                    sleep_thread(RESERVATION_POLL_INTERVAL);
                    self.engine.block_until_all_indexed()?;
                }
                result => break result.map(|()| (pack_bytes, pin))?,
            }
        };
        let result = self.store_pack(pack, Verification::Unbounded);
        self.release_bytes(pack_bytes, true);
        result
    }

    /// Returns the bytes that an insertion of `pack` stores, and a pin that must outlast that insertion.
    pub fn measure_new_entries(&self, pack: &IndexedPack) -> io::Result<(u64, Pin)> {
        // The objects that the insertion skips do not count, so they must stay until then.
        let pin = self.register_pin(pack.manifest.entries.iter().map(|entry| entry.oid).collect());
        let (bases, mut pack_bytes) =
            (is_logged(&pack.data).then(|| list_delta_bases(&pack.manifest.entries)), 0);
        for entry in &pack.manifest.entries {
            if self.find_young_entry(&entry.oid)?.is_none()
                && self.find_packed_duplicate(entry, bases.as_ref())?.is_none()
            {
                pack_bytes += entry.header.compressed_size;
            }
        }
        Ok((pack_bytes, pin))
    }

    /// Ends a [`Self::reserve_bytes`]: at once, or if the pack `may_be_stored`, when the index has counted it.
    pub fn release_bytes(&self, pack_bytes: u64, may_be_stored: bool) {
        let unindexed = &mut *self.unindexed_bytes.lock();
        match may_be_stored {
            true => unindexed.insertions.push_back((self.engine.log.get_last_position(), pack_bytes)),
            false => unindexed.total_bytes -= pack_bytes,
        }
    }

    /// Counts `pack_bytes` towards the size of the repository, unless that would exceed `limit`. Only the indexed bytes
    /// justify [`InsertError::SizeLimit`], because the index may count another reservation already, or that may fail.
    pub fn reserve_bytes(&self, pack_bytes: u64, limit: u64) -> Result<(), InsertError> {
        let unindexed = &mut *self.unindexed_bytes.lock();
        let indexed_position = self.engine.index_queue.get_indexed_position();
        while let Some((_, bytes)) = unindexed.insertions.pop_front_if(|(end, _)| *end <= indexed_position) {
            unindexed.total_bytes -= bytes;
        }
        let stored_bytes = self.engine.index.get_object_usage(&self.repository)?.add_tiers(1).stored_bytes;
        let size = stored_bytes + pack_bytes;
        if size > limit {
            return Err(InsertError::SizeLimit { size, limit });
        }
        if size + unindexed.total_bytes > limit {
            return Err(InsertError::UndecidedSize { limit });
        }
        unindexed.total_bytes += pack_bytes;
        Ok(())
    }

    fn check_pack(&self, pack: &IndexedPack, get_use: fn(u64) -> SpaceUse) -> Result<(), InsertError> {
        super::insert::check_manifest(pack)?;
        if pack.manifest.entries.is_empty() {
            return Ok(());
        }
        let unwritten_bytes = if let PackData::Memory(bytes) = &pack.data { bytes.len() as u64 } else { 0 };
        let pack_bytes = get_stored_size(pack);
        let space = self.engine.space.measure_before_write(pack_bytes);
        Ok(self.check_growth(space, unwritten_bytes, pack_bytes, get_use)?)
    }

    /// Checks that `space` has room for `unwritten_bytes` of a pack that adds `pack_bytes` to this repository.
    /// `get_use` gets the repository's growth, which is read only below the watermark.
    pub fn check_growth(
        &self,
        space: DiskSpace,
        unwritten_bytes: u64,
        pack_bytes: u64,
        get_use: fn(u64) -> SpaceUse,
    ) -> io::Result<()> {
        if space.has_room(unwritten_bytes, SpaceUse::Cache) {
            return Ok(());
        }
        let usage = self.engine.index.get_object_usage(&self.repository)?;
        // Packing may have shrunk what was added.
        let added_bytes = usage.added_bytes.min(usage.stored_bytes);
        space.check_room(unwritten_bytes, get_use(added_bytes + pack_bytes))
    }
}
