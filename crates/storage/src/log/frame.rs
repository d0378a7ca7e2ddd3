//! A frame is one synced write: a header and a range of the record stream, padded to whole blocks.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Frames start at multiples of this size, so a torn write cannot damage an earlier frame.
pub const BLOCK_BYTES: usize = 4096;
pub const HEADER_BYTES: usize = 40;

/// Five little-endian `u64` values: these fields and their checksum.
///
/// The checksums use a random seed per data directory, so that a pack in a recycled segment cannot
/// be parsed as a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameHeader {
    /// Increases by one per frame. A stale frame in a recycled segment has a lower number.
    pub sequence: u64,
    /// Offset of the payload in the record stream.
    pub start: u64,
    pub payload_length: u64,
    payload_checksum: u64,
}

impl FrameHeader {
    pub fn new(seed: u64, sequence: u64, start: u64, payload: &[u8]) -> Self {
        let payload_checksum = xxh3_64_with_seed(payload, seed);
        Self { sequence, start, payload_length: payload.len() as u64, payload_checksum }
    }

    pub fn encode_into(&self, seed: u64, block: &mut [u8]) {
        let (fields, checksum) = block[..HEADER_BYTES].split_at_mut(HEADER_BYTES - 8);
        let values = [self.sequence, self.start, self.payload_length, self.payload_checksum];
        fields.copy_from_slice(values.map(u64::to_le_bytes).as_flattened());
        checksum.copy_from_slice(&xxh3_64_with_seed(fields, seed).to_le_bytes());
    }

    pub fn decode_block(seed: u64, block: &[u8]) -> Option<Self> {
        let bytes = block.get(..HEADER_BYTES)?;
        let fields: [[u8; 8]; 5] = bytes.as_chunks().0.try_into().ok()?;
        let [sequence, start, payload_length, payload_checksum, checksum] = fields.map(u64::from_le_bytes);
        (xxh3_64_with_seed(&bytes[..HEADER_BYTES - 8], seed) == checksum).then_some(Self {
            sequence,
            start,
            payload_length,
            payload_checksum,
        })
    }

    pub fn matches_payload(&self, seed: u64, payload: &[u8]) -> bool {
        xxh3_64_with_seed(payload, seed) == self.payload_checksum
    }

    pub fn get_end(&self) -> u64 {
        self.start + self.payload_length
    }

    pub fn get_padded_length(&self) -> usize {
        (HEADER_BYTES + self.payload_length as usize).next_multiple_of(BLOCK_BYTES)
    }
}

/// Zeroed memory that is aligned for direct I/O.
pub struct AlignedBuffer {
    bytes: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    pub fn new(length: usize) -> Self {
        let mut bytes = vec![0; length + BLOCK_BYTES];
        let start = bytes.as_ptr().align_offset(BLOCK_BYTES);
        bytes.truncate(start + length);
        Self { bytes, start }
    }

    pub fn as_mut_slice(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }
}
