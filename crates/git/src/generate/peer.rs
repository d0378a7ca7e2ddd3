//! Transfers between replicas. See `journal/peer-transfer.md`.
//!
//! A peer pack carries validated entries with their oids and headers, so the receiver only checks CRCs:
//!
//! | field | encoding |
//! | --- | --- |
//! | prerequisite count, entry count | Two big-endian `u32` |
//! | each prerequisite | A record with its oid |
//! | each entry, after its base | A record with its oid and [`EntryHeader`], then its zlib stream |
//!
//! A record is a length byte and an encoded value.

mod streamed;

use std::io::{self, BufRead, BufWriter, Write};
use std::ops::Range;
use std::path::Path;

use refquorum_types::ObjectId;
use refquorum_types::encoding::{decode_value, encode_into};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use super::writer::{EntryFormat, PackOutput, write_entries};
use super::{
    Inventory, PackOptions, PackPrefix, PackSpecification, list_objects, look_up_haves, look_up_wants,
};
use crate::content::Content;
use crate::ingest::BYTES_PER_ENTRY;
use crate::object::visit_links;
use crate::{
    BYTES_PER_OID, EntryHeader, Error, IndexedPack, ObjectKind, ObjectReader, OidSet, PackData, PackEntry,
    PackManifest, Reservation, Result, SpoolFile, StoredEntry,
};

const FILE_BUFFER_SIZE: usize = 256 << 10;
/// A declared entry count reserves address space up to this, because a reallocation doubles the peak memory.
const MAX_RESERVED_ENTRY_COUNT: usize = 1 << 22;
/// The declared count is used for that reservation only after this many entries have arrived.
const CONFIRMING_ENTRY_COUNT: usize = 1024;

/// An object with the parents of a commit or the target of a tag. A tree or blob has no links here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryNode {
    pub oid: ObjectId,
    pub links: SmallVec<[ObjectId; 1]>,
    /// The location of the entry in the store that listed it.
    pub file: u64,
    pub range: Range<u64>,
}

/// Lists the stored `tips` and their history breadth first, without passing `boundary`, until it has
/// `max_depth` levels or `max_count` nodes. The caller pins `tips`.
pub fn list_history(
    reader: &ObjectReader<'_>,
    tips: &[ObjectId],
    boundary: &[ObjectId],
    max_depth: usize,
    max_count: usize,
) -> Result<Vec<HistoryNode>> {
    let reader = &ObjectReader { caches_entries: true, ..*reader };
    let mut seen_oids: OidSet = boundary.iter().copied().collect();
    let mut level = look_up_haves(reader, tips)?;
    level.retain(|(oid, _)| seen_oids.insert(*oid));
    let mut nodes = Vec::new();
    for _ in 0..max_depth {
        for (oid, kind) in std::mem::take(&mut level).into_iter().take(max_count - nodes.len()) {
            let mut links = smallvec![];
            if matches!(kind, ObjectKind::Commit | ObjectKind::Tag) {
                let data = reader.load_data(&oid, kind)?;
                visit_links(reader.get_object_format(), kind, &data, |link, link_kind| {
                    if kind == ObjectKind::Tag || link_kind == ObjectKind::Commit {
                        links.push(link);
                        level.extend(seen_oids.insert(link).then_some((link, link_kind)));
                    }
                })
                .map_err(|error| error.attach_object(&oid, kind))?;
            }
            let StoredEntry { header, file, offset, .. } = reader.get_entry(&oid)?;
            reader.charge_bytes(2 * size_of::<HistoryNode>() + BYTES_PER_OID * links.len())?;
            nodes.push(HistoryNode { oid, links, file, range: offset..offset + header.compressed_size });
        }
        if level.is_empty() {
            break;
        }
    }
    Ok(nodes)
}

/// Writes a peer pack of what `wants` reach and `haves` do not. Unknown haves are ignored; the caller pins
/// both lists. With `has_exact_boundary`, the history of `haves` is not read, so only they end the walk.
pub fn write_peer_pack(
    reader: &ObjectReader<'_>,
    wants: &[ObjectId],
    haves: &[ObjectId],
    has_exact_boundary: bool,
    output: &mut dyn Write,
) -> Result<()> {
    let reader = &ObjectReader { caches_entries: true, ..*reader };
    let specification = PackSpecification {
        wants: look_up_wants(reader, wants, |_| None)?,
        haves: look_up_haves(reader, haves)?,
        has_exact_boundary,
        options: PackOptions::THIN,
        ..PackSpecification::default()
    };
    let mut output = PackOutput::new(None, output);
    let list = list_objects(reader, &specification, None, &mut || output.keep_alive())?;
    let prerequisites: Vec<_> = specification.haves.iter().map(|(oid, _)| *oid).collect();
    output.write_bytes(&encode_header(&prerequisites, list.objects.len()))?;
    write_entries(reader, &list, &specification.options, EntryFormat::Peer, &mut output)?;
    output.finish_pack()
}

/// Writes a peer pack of all that the pinned `wants` reach, from a scan of the store, which needs a scanner.
/// The cost follows the size of the store, and is far lower per object than that of [`write_peer_pack`].
pub fn write_scanned_peer_pack(
    reader: &ObjectReader<'_>,
    wants: &[ObjectId],
    output: &mut dyn Write,
) -> Result<()> {
    let mut output = PackOutput::new(None, output);
    let inventory =
        Inventory::scan_store(reader, &look_up_wants(reader, wants, |_| None)?, true, &mut output)?;
    output.write_bytes(&encode_header(&[], inventory.count_objects()))?;
    inventory.write_peer_entries(&mut output)?;
    output.finish_pack()
}

/// The entries of a large manifest in a temporary file, where they need no memory.
pub struct SpooledEntries {
    entry_count: usize,
    records: Content,
}

impl SpooledEntries {
    pub fn from_entries(entries: &[PackEntry], temporary_directory: &Path) -> Result<Self> {
        let write_records = |output: &mut dyn Write| {
            let mut record = Vec::new();
            entries.iter().try_for_each(|entry| {
                record.clear();
                encode_record(&mut record, entry);
                Ok(output.write_all(&record)?)
            })
        };
        Ok(Self {
            entry_count: entries.len(),
            records: Content::spool_to_file(temporary_directory, write_records)?,
        })
    }

    pub fn iterate_entries(&self) -> impl Iterator<Item = Result<PackEntry>> {
        let mut input = self.records.open_range(0..self.records.get_size());
        (0..self.entry_count).map(move |_| read_record(&mut input))
    }
}

/// A validated pack that several replicas download.
pub struct SpooledPeerPack {
    header: Vec<u8>,
    entries: SpooledEntries,
    data: Content,
}

impl SpooledPeerPack {
    pub fn from_pack(pack: &IndexedPack, temporary_directory: &Path) -> Result<Self> {
        let PackManifest { entries, prerequisites } = &pack.manifest;
        Ok(Self {
            header: encode_header(prerequisites, entries.len()),
            entries: SpooledEntries::from_entries(entries, temporary_directory)?,
            data: Content::open_pack(&pack.data),
        })
    }

    /// Writes the input of [`read_peer_pack`], which verifies each CRC.
    pub fn write_pack(&self, output: &mut dyn Write) -> Result<()> {
        output.write_all(&self.header)?;
        let mut record = Vec::new();
        for entry in self.entries.iterate_entries() {
            let PackEntry { oid, header, offset } = entry?;
            record.clear();
            encode_entry_record(&mut record, &oid, &header);
            output.write_all(&record)?;
            self.data
                .visit_chunks(offset..offset + header.compressed_size, |chunk| output.write_all(chunk))?;
        }
        Ok(())
    }
}

fn encode_header(prerequisites: &[ObjectId], entry_count: usize) -> Vec<u8> {
    let mut header = [prerequisites.len(), entry_count].map(|count| (count as u32).to_be_bytes()).concat();
    prerequisites.iter().for_each(|oid| encode_record(&mut header, oid));
    header
}

pub(super) fn encode_entry_record(output: &mut Vec<u8>, oid: &ObjectId, header: &EntryHeader) {
    encode_record(output, &(oid, header));
}

fn encode_record(output: &mut Vec<u8>, value: &impl Serialize) {
    let start = output.len();
    output.push(0);
    encode_into(value, output);
    output[start] = u8::try_from(output.len() - start - 1).expect("a record has less than 256 bytes");
}

fn read_bytes<const N: usize>(input: &mut impl BufRead) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn read_record<T: DeserializeOwned>(input: &mut impl BufRead) -> Result<T> {
    let ([length], mut buffer) = (read_bytes(input)?, [0; u8::MAX as usize]);
    let record = &mut buffer[..length.into()];
    input.read_exact(record)?;
    decode_value(record)
        .map_err(|error| Error::InvalidPack(format!("invalid record in a peer pack: {error}")))
}

/// Charges the memory for reading and storing the peer pack in `input`, and returns the whole input.
pub fn charge_peer_pack(mut input: impl BufRead, reservation: &Reservation) -> Result<impl BufRead> {
    let counts @ [_, _, _, _, entry_count @ ..] = read_bytes::<8>(&mut input)?;
    reservation
        .charge_bytes(FILE_BUFFER_SIZE + BYTES_PER_ENTRY * u32::from_be_bytes(entry_count) as usize)?;
    Ok(io::Read::chain(io::Cursor::new(counts), input))
}

/// Reads one peer pack. Its data goes to a file in `temporary_directory` if it exceeds `max_memory_size`.
pub fn read_peer_pack(
    mut input: impl BufRead,
    max_memory_size: usize,
    temporary_directory: &Path,
) -> Result<IndexedPack> {
    let input = &mut input;
    let prerequisite_count = u32::from_be_bytes(read_bytes(input)?);
    let entry_count = u32::from_be_bytes(read_bytes(input)?);
    let prerequisites = (0..prerequisite_count).map(|_| read_record(input)).collect::<Result<_>>()?;
    let (mut entries, mut offset) = (Vec::new(), 0u64);
    let (mut memory, mut file) = (Vec::new(), None);
    for _ in 0..entry_count {
        let (oid, header): (ObjectId, EntryHeader) = read_record(input)?;
        if file.is_none() && offset.saturating_add(header.compressed_size) > max_memory_size as u64 {
            let spool_file = SpoolFile::create_named(temporary_directory)?;
            file.insert(BufWriter::with_capacity(FILE_BUFFER_SIZE, spool_file)).write_all(&memory)?;
        }
        let output: &mut dyn Write = match &mut file {
            Some(file) => file,
            None => &mut memory,
        };
        if copy_stream(input, header.compressed_size, output)? != header.crc32 {
            return Err(Error::InvalidPack(format!("the entry of {oid} in a peer pack fails its CRC")));
        }
        reserve_entries(&mut entries, entry_count);
        entries.push(PackEntry { oid, header, offset });
        offset += header.compressed_size;
    }
    // Reading to the end also lets the caller reuse its connection.
    if !input.fill_buf()?.is_empty() {
        return Err(Error::InvalidPack(format!("a peer pack continues after its {entry_count} entries")));
    }
    let data = match file {
        Some(file) => PackData::File(file.into_inner().map_err(io::Error::from)?),
        None => PackData::Memory(memory.into()),
    };
    Ok(IndexedPack { manifest: PackManifest { entries, prerequisites }, data })
}

fn reserve_entries<T>(entries: &mut Vec<T>, declared_count: u32) {
    if entries.len() == CONFIRMING_ENTRY_COUNT {
        entries.reserve_exact(MAX_RESERVED_ENTRY_COUNT.min(declared_count as usize) - entries.len());
    }
}

/// Copies exactly `size` bytes and returns their CRC-32.
fn copy_stream(input: &mut impl BufRead, mut size: u64, output: &mut dyn Write) -> Result<u32> {
    let mut crc = crc32fast::Hasher::new();
    while size > 0 {
        let buffer = input.fill_buf()?;
        let length = size.min(buffer.len() as u64) as usize;
        if length == 0 {
            return Err(Error::InvalidPack(format!("a peer pack ends {size} bytes before its entry does")));
        }
        crc.update(&buffer[..length]);
        output.write_all(&buffer[..length])?;
        input.consume(length);
        size -= length as u64;
    }
    Ok(crc.finalize())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserves_a_declared_count_only_after_entries_have_arrived() {
        let mut entries = Vec::<u8>::new();
        reserve_entries(&mut entries, u32::MAX);
        assert_eq!(entries.capacity(), 0);
        entries.resize(CONFIRMING_ENTRY_COUNT, 0);
        reserve_entries(&mut entries, u32::MAX);
        assert_eq!(entries.capacity(), MAX_RESERVED_ENTRY_COUNT);
    }
}
