//! The sequential pass over a pack.

use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use refquorum_types::{ObjectFormat, ObjectId};

use super::Limits;
use super::table::PackTable;
use crate::content::Content;
use crate::error::check_limit;
use crate::object::Hasher;
use crate::pack::{EntryType, read_entry_header, read_pack_header};
use crate::zlib::{inflate_bytes, inflate_stream};
use crate::{EntryHeader, Error, MAX_BUFFERED_OBJECT_SIZE, ObjectKind, ObjectReader, PackEntry, Result};

/// Inflated entries are kept up to this total, so that a small pack is inflated only once.
const MAX_RETAINED_SIZE: u64 = 4 << 20;
const RETAINED_ENTRY_OVERHEAD: u64 = 128;
/// The memory of an entry in the tables of validation, and then in those of its insertion into the store.
pub(crate) const BYTES_PER_ENTRY: usize = 208;
/// A header byte and an empty zlib stream.
const MIN_ENTRY_SIZE: u64 = 9;
const MAX_STREAM_OVERHEAD: u64 = 64 << 10;
/// From this size on, the checksum takes several times as long as the start of a thread.
const MIN_PARALLEL_CHECKSUM_SIZE: u64 = 512 << 10;

pub(super) struct ScannedDelta {
    pub(super) entry_offset: u64,
    pub(super) stream: Range<u64>,
    pub(super) size: u64,
    pub(super) crc32: u32,
    /// Set by the thread that resolves this delta.
    pub(super) is_claimed: AtomicBool,
}

#[derive(Default)]
pub(super) struct ScannedPack {
    /// The entry offset of each whole entry, and the position of its oid in the table.
    pub(super) whole_entries: Vec<(u64, u32)>,
    pub(super) deltas: Vec<ScannedDelta>,
    /// Indexes into `deltas`, sorted by the entry offset of the base.
    pub(super) offset_deltas: Vec<(u64, u32)>,
    /// Indexes into `deltas`, sorted by the oid of the base.
    pub(super) ref_deltas: Vec<(ObjectId, u32)>,
    /// Inflated data, sorted by the offset of its zlib stream.
    pub(super) retained: Vec<(u64, Bytes)>,
    pub(super) inflated_size: u64,
}

/// Tracks the offset and the CRC-32 of the consumed bytes.
struct PackInput<'a> {
    input: Box<dyn BufRead + 'a>,
    offset: u64,
    crc: crc32fast::Hasher,
}

impl Read for PackInput<'_> {
    /// Reads header bytes, which no CRC covers.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.input.read(buffer).inspect(|length| self.offset += *length as u64)
    }
}

impl BufRead for PackInput<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.input.fill_buf()
    }

    fn consume(&mut self, length: usize) {
        if length > 0 {
            self.crc.update(&self.input.fill_buf().expect("consumed bytes are buffered")[..length]);
            self.input.consume(length);
            self.offset += length as u64;
        }
    }
}

pub(super) fn check_object_size(kind: ObjectKind, size: u64, limits: &Limits) -> Result<()> {
    match kind {
        ObjectKind::Blob => check_limit("max_object_size", limits.max_blob_size, size),
        _ => check_limit("max_commit_tree_or_tag_size", MAX_BUFFERED_OBJECT_SIZE, size),
    }
}

fn verify_checksum(pack: &Content, format: ObjectFormat, trailer_offset: u64) -> Result<()> {
    let mut hasher = Hasher::new(format);
    pack.visit_chunks(0..trailer_offset, |chunk| {
        hasher.update(chunk);
        Ok(())
    })?;
    if hasher.finish_hash()?.as_slice() != pack.read_range(trailer_offset..pack.get_size())? {
        return Err(Error::InvalidPack(format!(
            "the trailer is not the {} checksum of the data",
            format.as_str()
        )));
    }
    Ok(())
}

pub(super) fn scan_pack(
    pack: &Content,
    reader: &ObjectReader<'_>,
    limits: &Limits,
) -> Result<(PackTable, ScannedPack)> {
    let format = reader.get_object_format();
    let trailer_offset = pack.get_size().checked_sub(format.to_hash_kind().len_in_bytes() as u64);
    let trailer_offset = trailer_offset
        .ok_or_else(|| Error::InvalidPack(format!("truncated at {} bytes", pack.get_size())))?;
    let verify_checksum = || verify_checksum(pack, format, trailer_offset);
    let scan_entries = || scan_entries(pack, trailer_offset, reader, limits);
    if trailer_offset < MIN_PARALLEL_CHECKSUM_SIZE || limits.thread_count == 1 {
        return verify_checksum().and_then(|()| scan_entries());
    }
    std::thread::scope(|scope| {
        let Ok(verification) = std::thread::Builder::new().spawn_scoped(scope, verify_checksum) else {
            return verify_checksum().and_then(|()| scan_entries());
        };
        let result = scan_entries();
        verification.join().expect("the checksum thread panicked").and(result)
    })
}

fn scan_entries(
    pack: &Content,
    trailer_offset: u64,
    reader: &ObjectReader<'_>,
    limits: &Limits,
) -> Result<(PackTable, ScannedPack)> {
    let format = reader.get_object_format();
    let mut input =
        PackInput { input: pack.open_range(0..trailer_offset), offset: 0, crc: crc32fast::Hasher::new() };
    let object_count = read_pack_header(&mut input)?;
    check_limit("max_object_count", limits.max_object_count, object_count.into())?;
    let (mut table, mut scanned) = (PackTable::default(), ScannedPack::default());
    let mut retained_size = 0;
    let entry_count = u64::from(object_count).min(trailer_offset / MIN_ENTRY_SIZE) as usize;
    reader.charge_bytes(BYTES_PER_ENTRY * entry_count)?;
    // A reallocation would double the peak memory.
    table.entries.reserve_entries(entry_count);
    for _ in 0..object_count {
        let entry_offset = input.offset;
        let (entry_type, size) = read_entry_header(&mut input, format)?;
        let mut hasher = match entry_type {
            EntryType::Whole(kind) => {
                check_object_size(kind, size, limits)?;
                Some(Hasher::start_object(format, kind, size))
            }
            _ => {
                check_limit("max_object_size", limits.max_blob_size.max(MAX_BUFFERED_OBJECT_SIZE), size)?;
                None
            }
        };
        scanned.inflated_size = scanned.inflated_size.saturating_add(size);
        limits.check_inflated_size(scanned.inflated_size)?;
        let offset = input.offset;
        let data = inflate_entry(&mut input, size, |chunk| {
            hasher.iter_mut().for_each(|hasher| hasher.update(chunk))
        })?;
        if let Some(data) = data.filter(|_| retained_size + size < MAX_RETAINED_SIZE) {
            retained_size += size + RETAINED_ENTRY_OVERHEAD;
            reader.charge_bytes((size + RETAINED_ENTRY_OVERHEAD) as usize)?;
            scanned.retained.push((offset, data.into()));
        }
        // Readers buffer the stream of a small object, so padding must not make it large.
        check_limit("max_compressed_size", 2 * size + MAX_STREAM_OVERHEAD, input.offset - offset)?;
        let crc32 = std::mem::take(&mut input.crc).finalize();
        let delta_index = scanned.deltas.len() as u32;
        match entry_type {
            EntryType::Whole(kind) => {
                let oid = hasher.expect("a whole entry has a hasher").finish_hash()?;
                let header =
                    EntryHeader { kind, size, delta: None, compressed_size: input.offset - offset, crc32 };
                scanned
                    .whole_entries
                    .push((entry_offset, table.entries.insert_entry(PackEntry { oid, header, offset })));
                continue;
            }
            // A base offset that is not the start of an earlier entry leaves the delta unresolved.
            EntryType::OffsetDelta { distance } => {
                scanned.offset_deltas.push((entry_offset.saturating_sub(distance), delta_index))
            }
            EntryType::RefDelta { base } => scanned.ref_deltas.push((base, delta_index)),
        }
        scanned.deltas.push(ScannedDelta {
            entry_offset,
            stream: offset..input.offset,
            size,
            crc32,
            is_claimed: false.into(),
        });
    }
    if input.offset != trailer_offset {
        let extra_size = trailer_offset - input.offset;
        return Err(Error::InvalidPack(format!(
            "{extra_size} bytes follow the declared {object_count} objects"
        )));
    }
    scanned.offset_deltas.sort_unstable();
    scanned.ref_deltas.sort_unstable();
    Ok((table, scanned))
}

/// Consumes one zlib stream. Returns its data if it was inflated in one step, which is the faster way.
fn inflate_entry(
    input: &mut PackInput<'_>,
    size: u64,
    mut visit_chunk: impl FnMut(&[u8]),
) -> Result<Option<Vec<u8>>> {
    if size <= MAX_RETAINED_SIZE
        && let Some((data, stream_length)) = inflate_bytes(input.fill_buf()?, size)
    {
        input.consume(stream_length);
        visit_chunk(&data);
        return Ok(Some(data));
    }
    inflate_stream(input, size, |chunk| {
        visit_chunk(chunk);
        Ok(())
    })?;
    Ok(None)
}
