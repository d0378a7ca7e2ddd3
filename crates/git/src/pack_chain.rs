//! Validates a sequence of packs without an object store. Each may be thin, with its bases in the earlier ones.
//!
//! The packs are concatenated into one. The offsets of deltas are relative, so no entry changes.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::{Path, PathBuf};

use refquorum_types::{ObjectFormat, ObjectId};

use crate::object::Hasher;
use crate::pack::{EntryType, PACK_HEADER_LENGTH, encode_entry_header, encode_pack_header, read_pack_header};
use crate::{
    CacheKey, CheckLevel, Content, Error, IndexedPack, IndexedPackOverlay, Limits, MAX_TOLERATED_DELTA_DEPTH,
    MemorySource, ObjectCache, ObjectReader, OidMap, OidSet, PackData, PackEntry, ReachableSet, Result,
    SpoolFile, index_pack,
};

const BUFFER_SIZE: usize = 1 << 20;
const CACHE_SIZE: u64 = 256 << 20;
/// A cluster of release 0.1.0 stored trees of any depth. The sum of two depths must not overflow.
const MAX_TREE_DEPTH: u32 = 1 << 30;

/// Appends the checksum of the written bytes.
struct ChecksumWriter<W: Write> {
    output: BufWriter<W>,
    hasher: Hasher,
}

impl<W: Write> ChecksumWriter<W> {
    fn start_pack(output: W, format: ObjectFormat, object_count: u32) -> io::Result<Self> {
        let mut writer =
            Self { output: BufWriter::with_capacity(BUFFER_SIZE, output), hasher: Hasher::new(format) };
        writer.write_bytes(&encode_pack_header(object_count)).map(|()| writer)
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.output.write_all(bytes)
    }

    fn finish_pack(mut self) -> Result<W> {
        self.output.write_all(self.hasher.finish_hash()?.as_slice())?;
        Ok(self.output.into_inner().map_err(io::Error::from)?)
    }
}

pub struct PackChainBuilder {
    format: ObjectFormat,
    writer: ChecksumWriter<SpoolFile>,
    temporary_directory: PathBuf,
    object_count: u32,
}

impl PackChainBuilder {
    /// `object_count` is the sum over the headers of all packs.
    pub fn new(format: ObjectFormat, object_count: u32, temporary_directory: &Path) -> Result<Self> {
        let writer = ChecksumWriter::start_pack(
            SpoolFile::create_unnamed(temporary_directory)?,
            format,
            object_count,
        )?;
        Ok(Self { format, writer, temporary_directory: temporary_directory.into(), object_count })
    }

    /// Copies the pack between the position of `file` and its end, and verifies its checksum.
    pub fn append_pack(&mut self, mut file: &File) -> Result<()> {
        let pack_size = file.metadata()?.len().saturating_sub(file.stream_position()?);
        let trailer_size = self.format.to_hash_kind().len_in_bytes();
        let entries_size = (pack_size.checked_sub((PACK_HEADER_LENGTH + trailer_size) as u64))
            .ok_or_else(|| Error::InvalidPack(format!("truncated at {pack_size} bytes")))?;
        let (mut header, mut trailer) = ([0; PACK_HEADER_LENGTH], vec![0; trailer_size]);
        file.read_exact(&mut header)?;
        read_pack_header(&mut &header[..])?;
        // A pack with all objects equals the concatenation, and so needs no second hash.
        let is_only_pack = header == encode_pack_header(self.object_count);
        let mut hasher = (!is_only_pack).then(|| Hasher::new(self.format));
        hasher.iter_mut().for_each(|hasher| hasher.update(&header));
        let mut entries = BufReader::with_capacity(BUFFER_SIZE, file.take(entries_size));
        while let chunk @ [_, ..] = entries.fill_buf()? {
            hasher.iter_mut().for_each(|hasher| hasher.update(chunk));
            self.writer.write_bytes(chunk)?;
            let length = chunk.len();
            entries.consume(length);
        }
        file.read_exact(&mut trailer)?;
        if hasher.unwrap_or_else(|| self.writer.hasher.clone()).finish_hash()?.as_slice() != trailer {
            return Err(Error::InvalidPack("the trailer is not the checksum of the data".into()));
        }
        Ok(())
    }

    /// Hashes every object. Fails if a link or a delta base is missing, or if Git could not clone an object.
    pub fn index_objects(self) -> Result<PackChain> {
        let limits = Limits {
            max_pack_size: u64::MAX,
            max_object_count: u64::MAX,
            max_blob_size: u64::MAX,
            max_expansion_ratio: u64::MAX,
            max_external_link_count: u64::MAX,
            max_tree_depth: MAX_TREE_DEPTH,
            check_level: CheckLevel::Clonable,
            max_delta_depth: MAX_TOLERATED_DELTA_DEPTH,
            max_small_pack_delta_depth: MAX_TOLERATED_DELTA_DEPTH,
            temporary_directory: self.temporary_directory,
            ..Limits::default()
        };
        let (empty_store, cache) = (MemorySource::new(self.format), ObjectCache::new(CACHE_SIZE));
        let reader = ObjectReader::new(&empty_store, &cache, CacheKey(0));
        let pack = index_pack(PackData::File(self.writer.finish_pack()?), &reader, &limits)?;
        Ok(PackChain { pack, empty_store, cache })
    }
}

/// A set of objects that is closed under links.
pub struct PackChain {
    pack: IndexedPack,
    empty_store: MemorySource,
    cache: ObjectCache,
}

impl PackChain {
    fn open_overlay(&self) -> Result<IndexedPackOverlay<'_>> {
        IndexedPackOverlay::new(ObjectReader::new(&self.empty_store, &self.cache, CacheKey(0)), &self.pack)
    }

    /// Fails with [`Error::MissingObject`] unless the chain has each of `roots`, and so all that they reach.
    pub fn check_roots(&self, roots: &[ObjectId]) -> Result<()> {
        let mut missing_oids: OidSet = roots.iter().copied().collect();
        self.pack.manifest.entries.iter().for_each(|entry| _ = missing_oids.remove(&entry.oid));
        missing_oids.into_iter().min().map_or(Ok(()), |oid| Err(Error::MissingObject { oid }))
    }

    fn mark_objects(&self, reader: &ObjectReader<'_>, roots: &[ObjectId]) -> Result<ReachableSet> {
        self.check_roots(roots)?;
        let mut reachable = ReachableSet::default();
        reachable.add_roots(reader, roots.iter().copied()).map(|()| reachable)
    }

    /// Returns an object that `roots` do not reach, if there is one. Includes [`Self::check_roots`].
    pub fn find_unreachable_object(&self, roots: &[ObjectId]) -> Result<Option<ObjectId>> {
        let reachable = self.mark_objects(&self.open_overlay()?.get_reader(), roots)?;
        Ok(self
            .pack
            .manifest
            .entries
            .iter()
            .map(|entry| entry.oid)
            .find(|oid| !reachable.contains_object(oid)))
    }

    /// Writes a self-contained pack of exactly the objects that `roots` reach.
    pub fn write_reachable_objects(&self, roots: &[ObjectId], output: impl Write) -> Result<()> {
        let overlay = self.open_overlay()?;
        let (reader, content) = (overlay.get_reader(), Content::open_pack(&self.pack.data));
        let reachable = self.mark_objects(&reader, roots)?;
        let object_count = reachable.get_object_count() as u32;
        let mut writer = ChecksumWriter::start_pack(output, reader.get_object_format(), object_count)?;
        let (mut entry_offsets, mut entry_offset) = (OidMap::<u64>::default(), PACK_HEADER_LENGTH as u64);
        let entries = self.pack.manifest.entries.iter().filter(|entry| reachable.contains_object(&entry.oid));
        for &PackEntry { oid, header, offset } in entries {
            // The manifest lists a base before its deltas, so only an unreachable one has no offset.
            let (entry_type, size, new_stream) = match header
                .delta
                .map(|delta| (delta, entry_offsets.get(&delta.base)))
            {
                None => (EntryType::Whole(header.kind), header.size, None),
                Some((delta, Some(base_offset))) => {
                    (EntryType::OffsetDelta { distance: entry_offset - base_offset }, delta.size, None)
                }
                Some((_, None)) => {
                    let entry = reader.get_entry(&oid)?;
                    (EntryType::Whole(header.kind), header.size, Some(reader.encode_whole_entry(&entry)?.1))
                }
            };
            entry_offsets.insert(oid, entry_offset);
            let mut write_chunk = |chunk: &[u8]| {
                entry_offset += chunk.len() as u64;
                writer.write_bytes(chunk)
            };
            let mut entry_header = Vec::new();
            encode_entry_header(&mut entry_header, entry_type, size);
            write_chunk(&entry_header)?;
            match new_stream {
                Some(stream) => write_chunk(&stream)?,
                None => content.visit_chunks(offset..offset + header.compressed_size, write_chunk)?,
            }
        }
        writer.finish_pack().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::delta::create_delta;
    use crate::object::{FileMode, TreeEntry, encode_tree};
    use crate::{ObjectKind, PackWriter, hash_object};

    fn index_chain(format: ObjectFormat, packs: &[&[u8]]) -> Result<PackChain> {
        let object_counts = packs.iter().map(|pack| read_pack_header(&mut &pack[..]));
        let mut builder =
            PackChainBuilder::new(format, object_counts.sum::<Result<_>>()?, &std::env::temp_dir())?;
        for pack in packs {
            let mut file = tempfile::tempfile()?;
            file.write_all(pack)?;
            file.rewind()?;
            builder.append_pack(&file)?;
        }
        builder.index_objects()
    }

    /// Returns the packs and the oids of three versions of a blob, and of a tree with the last two.
    /// The second pack is thin, and repeats the second version.
    fn build_packs(format: ObjectFormat) -> ([Vec<u8>; 2], [ObjectId; 4]) {
        let blobs = [100, 110, 120].map(|length| (0..length).collect::<Vec<u8>>());
        let oids = blobs.each_ref().map(|data| hash_object(format, ObjectKind::Blob, data).unwrap());
        let mut entries = [(b"a", oids[1]), (b"b", oids[2])].map(|(name, oid)| TreeEntry {
            mode: FileMode::FILE,
            name,
            oid,
        });
        let tree = encode_tree(&mut entries);
        let (mut first, mut second) = (PackWriter::new(format), PackWriter::new(format));
        let offset = first.add_object(ObjectKind::Blob, &blobs[0]);
        first.add_offset_delta(offset, &create_delta(&blobs[0], &blobs[1]));
        let offset = second.add_ref_delta(&oids[0], &create_delta(&blobs[0], &blobs[1]));
        second.add_offset_delta(offset, &create_delta(&blobs[1], &blobs[2]));
        second.add_object(ObjectKind::Tree, &tree);
        let tree_oid = hash_object(format, ObjectKind::Tree, &tree).unwrap();
        ([first, second].map(|writer| writer.finish_pack().unwrap()), [oids[0], oids[1], oids[2], tree_oid])
    }

    #[test]
    fn writes_only_reachable_objects_even_if_a_delta_base_is_unreachable() {
        for format in [ObjectFormat::Sha1, ObjectFormat::Sha256] {
            let ([first, second], oids) = build_packs(format);
            let (chain, roots) = (index_chain(format, &[&first, &second]).unwrap(), [oids[3]]);
            assert_eq!(chain.find_unreachable_object(&roots).unwrap(), Some(oids[0]));
            let mut pack = Vec::new();
            chain.write_reachable_objects(&roots, &mut pack).unwrap();
            assert_eq!(read_pack_header(&mut &pack[..]).unwrap(), 3);
            let chain = index_chain(format, &[&pack]).unwrap();
            assert_eq!(chain.find_unreachable_object(&roots).unwrap(), None);
            assert!(matches!(chain.check_roots(&oids), Err(Error::MissingObject { oid }) if oid == oids[0]));
        }
    }

    #[test]
    fn rejects_a_missing_base_a_missing_link_and_any_damaged_byte() {
        let format = ObjectFormat::Sha1;
        let ([first, second], oids) = build_packs(format);
        assert!(
            matches!(index_chain(format, &[&second]), Err(Error::MissingObject { oid }) if oid == oids[0])
        );
        let mut writer = PackWriter::new(format);
        writer.add_object(
            ObjectKind::Tree,
            &encode_tree(&mut [TreeEntry { mode: FileMode::FILE, name: b"a", oid: oids[2] }]),
        );
        let result = index_chain(format, &[&first, &writer.finish_pack().unwrap()]);
        assert!(matches!(result, Err(Error::MissingObject { oid }) if oid == oids[2]));
        for index in 0..first.len() {
            let mut damaged = first.clone();
            damaged[index] ^= 1;
            for packs in [&[&damaged[..]][..], &[&damaged, &second], &[&first[..index], &second]] {
                assert!(index_chain(format, packs).is_err(), "index={index}");
            }
        }
    }
}
