//! The pack format: its header, entry headers and an in-memory writer.

use gix_zlib::Compression;
use refquorum_types::{ObjectFormat, ObjectId};

use crate::object::Hasher;
use crate::zlib::deflate_bytes;
use crate::{ObjectKind, Result};

pub(crate) const PACK_HEADER_LENGTH: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EntryType {
    Whole(ObjectKind),
    /// `distance` is the number of bytes from the start of the base entry to the start of this one.
    OffsetDelta {
        distance: u64,
    },
    RefDelta {
        base: ObjectId,
    },
}

pub(crate) fn encode_pack_header(object_count: u32) -> [u8; PACK_HEADER_LENGTH] {
    let mut header = *b"PACK\0\0\0\x02\0\0\0\0";
    header[8..].copy_from_slice(&object_count.to_be_bytes());
    header
}

/// Appends the header of an entry whose zlib stream inflates to `size` bytes.
pub(crate) fn encode_entry_header(output: &mut Vec<u8>, entry_type: EntryType, mut size: u64) {
    let type_code = match entry_type {
        EntryType::Whole(ObjectKind::Commit) => 1,
        EntryType::Whole(ObjectKind::Tree) => 2,
        EntryType::Whole(ObjectKind::Blob) => 3,
        EntryType::Whole(ObjectKind::Tag) => 4,
        EntryType::OffsetDelta { .. } => 6,
        EntryType::RefDelta { .. } => 7,
    };
    let mut byte = type_code << 4 | (size & 15) as u8;
    size >>= 4;
    while size != 0 {
        output.push(byte | 0x80);
        byte = (size & 0x7f) as u8;
        size >>= 7;
    }
    output.push(byte);
    match entry_type {
        EntryType::Whole(_) => {}
        EntryType::RefDelta { base } => output.extend_from_slice(base.as_slice()),
        EntryType::OffsetDelta { mut distance } => {
            let start = output.len();
            output.push((distance & 0x7f) as u8);
            while distance >= 0x80 {
                distance = (distance >> 7) - 1;
                output.push(distance as u8 | 0x80);
            }
            output[start..].reverse();
        }
    }
}

/// Builds a pack in memory. Each `add_*` method returns the offset of its entry.
pub struct PackWriter {
    format: ObjectFormat,
    data: Vec<u8>,
    object_count: u32,
}

impl PackWriter {
    pub fn new(format: ObjectFormat) -> Self {
        Self { format, data: encode_pack_header(0).to_vec(), object_count: 0 }
    }

    pub fn add_object(&mut self, kind: ObjectKind, data: &[u8]) -> u64 {
        self.add_entry(EntryType::Whole(kind), data)
    }

    /// Adds `delta` (see [`crate::delta`]). The pack is thin if `base` is not in it.
    pub fn add_ref_delta(&mut self, base: &ObjectId, delta: &[u8]) -> u64 {
        self.add_entry(EntryType::RefDelta { base: *base }, delta)
    }

    /// Adds `delta` against the earlier entry at `base_offset`.
    pub fn add_offset_delta(&mut self, base_offset: u64, delta: &[u8]) -> u64 {
        self.add_entry(EntryType::OffsetDelta { distance: self.data.len() as u64 - base_offset }, delta)
    }

    /// Returns the pack with its trailer. Fails only if it contains a SHA-1 collision attack.
    pub fn finish_pack(mut self) -> Result<Vec<u8>> {
        self.data[..PACK_HEADER_LENGTH].copy_from_slice(&encode_pack_header(self.object_count));
        let mut hasher = Hasher::new(self.format);
        hasher.update(&self.data);
        self.data.extend_from_slice(hasher.finish_hash()?.as_slice());
        Ok(self.data)
    }

    fn add_entry(&mut self, entry_type: EntryType, data: &[u8]) -> u64 {
        let offset = self.data.len() as u64;
        encode_entry_header(&mut self.data, entry_type, data.len() as u64);
        self.data.extend_from_slice(&deflate_bytes(data, Compression::DEFAULT));
        self.object_count += 1;
        offset
    }
}
