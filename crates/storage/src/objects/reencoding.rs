//! Stores deltas whole if Git cannot apply them, if they are too large for the memory budget, or if their real chain on
//! this replica is too deep.
//!
//! Validation cannot bound the real depth: a replica keeps its own entry of a duplicate, which may be deeper than
//! the validating replica's. Readers accept any depth and report a deep chain. See `journal/clonability.md`.

use std::io;

use refquorum_git::{CacheKey, MAX_DELTA_DEPTH, ObjectCache, ObjectReader};
use refquorum_types::{ObjectId, RepositoryId};

use super::ObjectStore;
use super::census::{Census, Rank};
use crate::Storage;
use crate::pacing::{Pacer, Urgency};

const OBJECT_CACHE_BYTES: u64 = 4 << 20;
const UNKNOWN_DEPTH: u8 = u8::MAX;

impl Storage {
    /// Returns a repository that needs [`ObjectStore::reencode_deltas`], as a read or an insertion has shown.
    pub fn take_reencoding_request(&self) -> Option<RepositoryId> {
        self.engine.stores.reencoding_requests.lock().pop_first()
    }
}

impl ObjectStore {
    /// Returns the number of deltas that were stored whole. Blocks for a time in proportion to the object count.
    pub fn reencode_deltas(&self) -> io::Result<usize> {
        let _guard = self.maintenance_lock.lock();
        self.engine.block_until_all_indexed()?;
        let pacer = self.engine.write_load.create_pacer(Urgency::Background);
        let max_size = self.engine.options.packing.max_deltified_size;
        let oids = select_deltas(&Census::scan_store(self, &pacer)?, max_size, &pacer)?;
        let cache = ObjectCache::new(OBJECT_CACHE_BYTES);
        let reader = ObjectReader::new(self, &cache, CacheKey::from_repository(&self.repository));
        self.rewrite_deltas(&reader, &oids, false, &pacer)?;
        Ok(oids.len() + self.rewrite_oversized_deltas()?)
    }
}

/// Lists each delta after those that it depends on, so that no rewrite reads a deep chain.
fn select_deltas(census: &Census, max_size: u64, pacer: &Pacer) -> io::Result<Vec<ObjectId>> {
    let (mut depths, mut oids) = (vec![UNKNOWN_DEPTH; census.count_objects()], Vec::new());
    let mut chain = Vec::new();
    for mut rank in 0..census.count_objects() as Rank {
        let mut header = census.entries.read_entry(rank as usize)?.header;
        while depths[rank as usize] == UNKNOWN_DEPTH {
            pacer.pace_task();
            depths[rank as usize] = 0;
            let Some(delta) = header.delta else { break };
            let (delta_rank, is_unusable) = (rank, header.is_short_delta() || header.size > max_size);
            // The census can miss a base that was stored during its scan.
            if let Some((base_rank, base)) =
                census.find_entry(&delta.base, census.find_candidates(&delta.base))?
            {
                (rank, header) = (base_rank, base.header);
            }
            chain.push((delta_rank, is_unusable || header.size > max_size));
        }
        let mut depth = depths[rank as usize];
        while let Some((rank, is_unusable)) = chain.pop() {
            depth += 1;
            if is_unusable || u16::from(depth) > MAX_DELTA_DEPTH {
                oids.push(census.read_oid(rank)?);
                depth = 0;
            }
            depths[rank as usize] = depth;
        }
    }
    Ok(oids)
}
