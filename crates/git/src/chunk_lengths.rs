//! The summary of a file from which Git computes its similarity to another one.

/// Git treats a file as binary if this prefix has a NUL byte.
const BINARY_TEST_LENGTH: usize = 8000;
/// A chunk ends after a newline, or at this length.
const MAX_CHUNK_LENGTH: u32 = 64;
/// Collisions raise a score, so the hash function must be that of Git.
const HASH_MODULUS: u32 = 107_927;

pub(crate) fn is_binary(content: &[u8]) -> bool {
    content[..content.len().min(BINARY_TEST_LENGTH)].contains(&0)
}

/// The total length of the chunks with each hash, sorted by hash.
pub(crate) struct ChunkLengths(Vec<(u32, u32)>);

impl ChunkLengths {
    pub fn from_content(content: &[u8]) -> Self {
        let (is_text, mut lengths) = (!is_binary(content), foldhash::HashMap::<u32, u32>::default());
        let (mut low, mut high, mut length) = (0u32, 0u32, 0);
        for (index, &byte) in content.iter().enumerate() {
            if byte == b'\r' && is_text && content.get(index + 1) == Some(&b'\n') {
                continue;
            }
            (low, high) = ((low << 7 | high >> 25).wrapping_add(byte.into()), high << 7 | low >> 25);
            length += 1;
            if byte == b'\n' || length == MAX_CHUNK_LENGTH || index + 1 == content.len() {
                *lengths.entry(low.wrapping_add(high.wrapping_mul(97)) % HASH_MODULUS).or_default() += length;
                (low, high, length) = (0, 0, 0);
            }
        }
        let mut lengths = Vec::from_iter(lengths);
        lengths.sort_unstable();
        Self(lengths)
    }

    pub fn estimate_memory(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// Returns the bytes of the chunks that both files have.
    pub fn compute_common_size(&self, other: &Self) -> u64 {
        let (mut left_index, mut right_index, mut common_size) = (0, 0, 0);
        while let (Some((left_hash, left_length)), Some((right_hash, right_length))) =
            (self.0.get(left_index), other.0.get(right_index))
        {
            common_size +=
                if left_hash == right_hash { u64::from(*left_length.min(right_length)) } else { 0 };
            left_index += usize::from(left_hash <= right_hash);
            right_index += usize::from(right_hash <= left_hash);
        }
        common_size
    }
}
