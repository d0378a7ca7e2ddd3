//! Links the two requests of a shallow fetch in protocol version 0.
//!
//! The client applies the shallow list of the first response and ignores that of the second. If the pack did not cover
//! the first list, the clone would be corrupt. Both requests have the same wants, shallow commits and depth options.

use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::FetchRequest;
use super::shallow::{Deepen, ShallowUpdate};
use crate::OidSet;

/// A pack must not be sent if its `conflict_bits` intersect the `listed_bits` of a list with the same `request_hash`.
///
/// For `--unshallow` and `--deepen`, a bit stands for one shallow commit of the client, which the list unshallows and
/// the repository or its refs may lose. For `--shallow-exclude`, the bits are a hash of the list, which changes if the ref moves.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListRecord {
    pub request_hash: u64,
    pub listed_bits: Vec<u64>,
    pub conflict_bits: Vec<u64>,
}

impl ListRecord {
    /// `stored_commits` are the shallow commits of the client that the repository has. Returns `None` if no conflict
    /// is possible.
    pub(super) fn from_update(
        request: &FetchRequest,
        update: &ShallowUpdate,
        stored_commits: &[ObjectId],
    ) -> Option<Self> {
        let (wants, shallow_oids) = (sort_oids(&request.wants), sort_oids(&request.shallow_oids));
        let build_bitmap = |oids: &[ObjectId], is_member: bool| {
            let oids: OidSet = oids.iter().copied().collect();
            let add_bit = |word, oid: &ObjectId| word << 1 | u64::from(oids.contains(oid) == is_member);
            shallow_oids.chunks(u64::BITS as usize).map(|chunk| chunk.iter().fold(0, add_bit)).collect()
        };
        let Deepen { depth, is_relative, min_time, excluded_names } = &request.deepen;
        let options = format!("{depth:?} {is_relative} {min_time:?} {excluded_names:?}");
        let mut record =
            Self { request_hash: hash_lists([&wants, &shallow_oids], &options), ..Self::default() };
        let hash_update = || hash_lists([&sort_oids(&update.shallow), &sort_oids(&update.unshallow)], "");
        match (request.is_shallow_list_request(), excluded_names.is_empty()) {
            (true, true) => record.listed_bits = build_bitmap(&update.unshallow, true),
            (false, true) => {
                let absent_bits: Vec<u64> = build_bitmap(stored_commits, false);
                let words = absent_bits.into_iter().zip(build_bitmap(&update.conflicting_commits, true));
                record.conflict_bits = words.map(|(absent, conflicting)| absent | conflicting).collect();
            }
            // The client itself detects a pack that lacks something that the wants reach.
            (true, false) if !update.extends_beyond_wants => {}
            (true, false) => record.listed_bits = vec![hash_update(), !hash_update()],
            (false, false) => record.conflict_bits = vec![!hash_update(), hash_update()],
        }
        record.listed_bits.iter().chain(&record.conflict_bits).any(|word| *word != 0).then_some(record)
    }
}

fn sort_oids(oids: &[ObjectId]) -> Vec<ObjectId> {
    let mut oids = oids.to_vec();
    oids.sort_unstable();
    oids.dedup();
    oids
}

fn hash_lists(lists: [&[ObjectId]; 2], suffix: &str) -> u64 {
    let mut hasher = Xxh3::new();
    for oids in lists {
        hasher.update(&(oids.len() as u64).to_le_bytes());
        oids.iter().for_each(|oid| hasher.update(oid.as_bytes()));
    }
    hasher.update(suffix.as_bytes());
    hasher.digest()
}
