//! The pack format: its header, entry headers and an in-memory writer.

use std::io::{self, Read};

use gix_zlib::Compression;
use refquorum_types::{ObjectFormat, ObjectId};

use crate::object::Hasher;
use crate::zlib::deflate_bytes;
pub use crate::zlib::inflate_bytes;
use crate::{Error, ObjectKind, Result};

pub const PACK_HEADER_LENGTH: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryType {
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

fn read_bytes(input: &mut impl Read, buffer: &mut [u8]) -> Result<()> {
    input.read_exact(buffer).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => Error::InvalidPack("truncated header".into()),
        _ => error.into(),
    })
}

/// Reads the header of a pack and returns its object count.
pub fn read_pack_header(input: &mut impl Read) -> Result<u32> {
    let mut header = [0; PACK_HEADER_LENGTH];
    read_bytes(input, &mut header)?;
    match header {
        [b'P', b'A', b'C', b'K', 0, 0, 0, 2 | 3, object_count @ ..] => Ok(u32::from_be_bytes(object_count)),
        _ => Err(Error::InvalidPack("expected the signature PACK and version 2 or 3".into())),
    }
}

/// Reads the header of an entry and returns its type and the inflated size of its zlib stream.
pub fn read_entry_header(input: &mut impl Read, format: ObjectFormat) -> Result<(EntryType, u64)> {
    let mut read_byte = || {
        let mut byte = [0];
        read_bytes(input, &mut byte).map(|()| u64::from(byte[0]))
    };
    let mut byte = read_byte()?;
    let (type_code, mut size, mut shift) = (byte >> 4 & 7, byte & 15, 4);
    while byte >= 0x80 {
        if shift > 53 {
            return Err(Error::InvalidPack("entry size exceeds 60 bits".into()));
        }
        byte = read_byte()?;
        size |= (byte & 0x7f) << shift;
        shift += 7;
    }
    let entry_type = match type_code {
        1 => EntryType::Whole(ObjectKind::Commit),
        2 => EntryType::Whole(ObjectKind::Tree),
        3 => EntryType::Whole(ObjectKind::Blob),
        4 => EntryType::Whole(ObjectKind::Tag),
        6 => {
            byte = read_byte()?;
            let mut distance = byte & 0x7f;
            while byte >= 0x80 {
                if distance >> 56 != 0 {
                    return Err(Error::InvalidPack("delta base offset exceeds 63 bits".into()));
                }
                byte = read_byte()?;
                distance = (distance + 1) << 7 | byte & 0x7f;
            }
            EntryType::OffsetDelta { distance }
        }
        7 => {
            let mut base = format.to_hash_kind().null();
            read_bytes(input, base.as_mut_slice())?;
            EntryType::RefDelta { base }
        }
        _ => return Err(Error::InvalidPack(format!("unknown entry type {type_code}"))),
    };
    Ok((entry_type, size))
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
    compression: Compression,
}

impl PackWriter {
    pub fn new(format: ObjectFormat) -> Self {
        Self {
            format,
            data: encode_pack_header(0).to_vec(),
            object_count: 0,
            compression: Compression::DEFAULT,
        }
    }

    /// Sets the zlib level of later entries, from 0 (none) to 9. The default is 6.
    pub fn set_compression_level(&mut self, level: u8) {
        self.compression = Compression::new(level.into()).unwrap_or(Compression::BEST);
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
        self.add_stream(entry_type, data.len() as u64, &deflate_bytes(data, self.compression))
    }

    /// Adds a zlib `stream` that inflates to `size` bytes.
    pub(crate) fn add_stream(&mut self, entry_type: EntryType, size: u64, stream: &[u8]) -> u64 {
        let offset = self.data.len() as u64;
        encode_entry_header(&mut self.data, entry_type, size);
        self.data.extend_from_slice(stream);
        self.object_count += 1;
        offset
    }
}
