//! Finds new bases for deltas that lose theirs, so that a collection does not store each of them whole.

use refquorum_types::ObjectId;

use crate::delta::create_delta;
use crate::{MAX_TOLERATED_DELTA_DEPTH, ObjectReader, OidMap, Result, StoredEntry};

/// Bounds the deltas that are computed for one object.
const MAX_CANDIDATE_COUNT: usize = 16;
/// A delta of at most this fraction of its object ends the search.
const SMALL_DELTA_DIVISOR: usize = 64;

/// The latest objects that were stored whole, by the root of their former chain.
#[derive(Default)]
pub struct SubstituteBases(OidMap<Vec<ObjectId>>);

impl SubstituteBases {
    pub fn add_base(&mut self, root: ObjectId, oid: ObjectId) {
        let bases = self.0.entry(root).or_default();
        bases.truncate(MAX_CANDIDATE_COUNT - 1);
        bases.insert(0, oid);
    }

    pub fn iterate_bases(&self, root: &ObjectId) -> impl Iterator<Item = ObjectId> {
        self.0.get(root).into_iter().flatten().copied()
    }
}

impl ObjectReader<'_> {
    /// Returns the base of `entry`, the base of that, and so on.
    pub fn list_chain_bases(&self, entry: &StoredEntry) -> Result<Vec<ObjectId>> {
        let (mut entry, mut bases) = (*entry, Vec::new());
        for _ in 0..MAX_TOLERATED_DELTA_DEPTH {
            let Some(delta) = entry.header.delta else { break };
            bases.push(delta.base);
            let Some(base) = self.source.find_base_for_entry(&entry, &delta.base)? else { break };
            entry = base;
        }
        Ok(bases)
    }

    /// Returns the one of `candidates` against which `entry` has the smallest delta. They have the kind of `entry`.
    pub fn select_closest_base(
        &self,
        entry: &StoredEntry,
        candidates: &[ObjectId],
    ) -> Result<Option<ObjectId>> {
        if candidates.len() <= 1 {
            return Ok(candidates.first().copied());
        }
        let (data, mut sizes) = (self.resolve_entry(entry)?.object.data, Vec::new());
        for base in candidates {
            let size = create_delta(&self.load_data(base, entry.header.kind)?, &data).len();
            sizes.push((size, *base));
            if size <= data.len() / SMALL_DELTA_DIVISOR {
                break;
            }
        }
        Ok(sizes.into_iter().min().map(|(_, base)| base))
    }
}
