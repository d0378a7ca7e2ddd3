//! Recovers the entries of a stored pack whose index is lost.

use std::io::{self, BufRead, Read};

use refquorum_types::ObjectId;

use crate::delta::apply_delta;
use crate::object::Hasher;
use crate::pack::{EntryType, read_entry_header, read_pack_header};
use crate::zlib::inflate_stream;
use crate::{Delta, EntryHeader, Error, ObjectReader, Result, StoredEntry, hash_object};

/// Counts and hashes the consumed bytes.
struct PackInput<'a> {
    input: &'a mut dyn BufRead,
    offset: u64,
    hasher: Hasher,
    crc32: crc32fast::Hasher,
}

impl BufRead for PackInput<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.input.fill_buf()
    }

    fn consume(&mut self, length: usize) {
        if length > 0 {
            let bytes = &self.input.fill_buf().expect("the buffer is filled")[..length];
            self.hasher.update(bytes);
            self.crc32.update(bytes);
            self.offset += length as u64;
            self.input.consume(length);
        }
    }
}

impl Read for PackInput<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buf()?.read(buffer)?;
        self.consume(length);
        Ok(length)
    }
}

/// Passes the entries of the pack in `file` to `add_entry`, in their order. `reader` must find those that were passed,
/// and the bases outside the pack. [`Error::InvalidPack`] means that the pack is damaged, and any entry may be wrong.
pub fn scan_stored_pack(
    reader: &ObjectReader<'_>,
    file: u64,
    input: &mut dyn BufRead,
    add_entry: &mut dyn FnMut(StoredEntry) -> io::Result<()>,
) -> Result<()> {
    let format = reader.get_object_format();
    let mut input = PackInput { input, offset: 0, hasher: Hasher::new(format), crc32: Default::default() };
    let mut starts = Vec::<(u64, ObjectId)>::new();
    for _ in 0..read_pack_header(&mut input)? {
        let start = input.offset;
        let (entry_type, stream_size) = read_entry_header(&mut input, format)?;
        let offset = input.offset;
        input.crc32.reset();
        let (oid, kind, size, delta) = if let EntryType::Whole(kind) = entry_type {
            let mut hasher = Hasher::start_object(format, kind, stream_size);
            inflate_stream(&mut input, stream_size, |chunk| {
                hasher.update(chunk);
                Ok(())
            })?;
            (hasher.finish_hash()?, kind, stream_size, None)
        } else {
            let base = find_base(reader, entry_type, start, &starts)?;
            let mut instructions = Vec::new();
            inflate_stream(&mut input, stream_size, |chunk| {
                Ok(io::Write::write_all(&mut instructions, chunk)?)
            })?;
            let (kind, data) =
                (base.header.kind, apply_delta(&reader.load_object(&base.oid)?.data, &instructions)?);
            let delta = Delta { base: base.oid, size: stream_size, depth: base.header.get_depth() + 1 };
            (hash_object(format, kind, &data)?, kind, data.len() as u64, Some(delta))
        };
        let (compressed_size, crc32) = (input.offset - offset, input.crc32.clone().finalize());
        starts.push((start, oid));
        add_entry(StoredEntry {
            oid,
            header: EntryHeader { kind, size, delta, compressed_size, crc32 },
            file,
            offset,
        })?;
    }
    let mut trailer = Vec::new();
    input.input.take(64).read_to_end(&mut trailer)?;
    if input.hasher.finish_hash()?.as_bytes() != trailer {
        return Err(Error::InvalidPack("the trailer is not the hash of the pack".into()));
    }
    Ok(())
}

/// `starts` has the offset and the oid of each entry before the one at `start`.
fn find_base(
    reader: &ObjectReader<'_>,
    entry_type: EntryType,
    start: u64,
    starts: &[(u64, ObjectId)],
) -> Result<StoredEntry> {
    let oid = match entry_type {
        EntryType::RefDelta { base } => Some(base),
        EntryType::OffsetDelta { distance } => {
            let index = starts.binary_search_by_key(&start.wrapping_sub(distance), |(start, _)| *start);
            index.ok().map(|index| starts[index].1)
        }
        EntryType::Whole(_) => None,
    };
    let entry = oid.map_or(Ok(None), |oid| reader.source.find_entry(&oid))?;
    entry.ok_or_else(|| Error::InvalidPack(format!("the delta at offset {start} has no base")))
}
