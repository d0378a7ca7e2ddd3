//! Finds a delta base for a blob by a MinHash of its content, with one lookup and one attempt.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;

use gix_zlib::Compression;
use refquorum_types::ObjectId;

use super::appender::{Appender, NewEntry, encode_entry};
use crate::delta::create_delta;
use crate::pack::EntryType;
use crate::zlib::deflate_bytes;
use crate::{Object, ObjectKind, ObjectReader, Result};

/// The sizes of the blobs that are compared.
pub(super) const COMPARED_SIZES: RangeInclusive<u64> = 128..=1 << 20;
const WINDOW_LENGTH: usize = 32;
/// With one partition, most unrelated texts match some other text, and each match costs an attempt.
const PARTITION_COUNT: usize = 4;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Two blobs have the same value with a probability of about the share of their common windows to the power of
/// [`PARTITION_COUNT`].
pub(super) type MinHash = NonZeroU32;

fn compute_min_hash(object: &Object) -> Option<MinHash> {
    if object.kind != ObjectKind::Blob || !COMPARED_SIZES.contains(&(object.data.len() as u64)) {
        return None;
    }
    let hash_window = |window: &[u8]| {
        let read_word = |bytes: Option<&[u8; 8]>| u64::from_le_bytes(*bytes.expect("a window has 32 bytes"));
        let (first, last) = (read_word(window.first_chunk()), read_word(window.last_chunk()));
        // The complement keeps a run of zeros from being the minimum of every binary file.
        (first.wrapping_mul(MULTIPLIER).rotate_left(32) ^ !last).wrapping_mul(MULTIPLIER)
    };
    let mut minima = [u64::MAX; PARTITION_COUNT];
    for hash in object.data.windows(WINDOW_LENGTH).map(hash_window) {
        let minimum = &mut minima[(hash >> 32) as usize % PARTITION_COUNT];
        *minimum = hash.min(*minimum);
    }
    NonZeroU32::new(minima.iter().fold(0, |combined, minimum| combined ^ (minimum >> 12) as u32))
}

/// Encodes `object` as a delta against a similar blob that satisfies `is_in_tree`, or else whole. `whole_stream` is its
/// zlib stream, if that is stored.
pub(super) fn encode_object(
    reader: &ObjectReader<'_>,
    appender: &Appender<'_>,
    (oid, object): (ObjectId, &Object),
    whole_stream: Option<Vec<u8>>,
    is_in_tree: impl Fn(&ObjectId) -> bool,
) -> Result<NewEntry> {
    // Trees get the default compression too, because many clones copy the result.
    let compress_bytes = |data: &[u8]| deflate_bytes(data, Compression::DEFAULT);
    let mut entry = NewEntry { min_hash: compute_min_hash(object), ..NewEntry::from_oid(oid) };
    if let Some(base) = entry.min_hash.and_then(|hash| appender.find_similar_blob(hash)).filter(is_in_tree)
        && let instructions = create_delta(&reader.load_data(&base, object.kind)?, &object.data)
        && instructions.len() <= object.data.len() / 2
    {
        entry.base = Some(base);
        entry.bytes = encode_entry(
            EntryType::RefDelta { base },
            instructions.len() as u64,
            &compress_bytes(&instructions),
        );
    } else {
        let stream = whole_stream.unwrap_or_else(|| compress_bytes(&object.data));
        entry.bytes = encode_entry(EntryType::Whole(object.kind), object.data.len() as u64, &stream);
    }
    Ok(entry)
}
