//! Reads objects from an [`EntrySource`].

use std::io::{self, BufReader, Read, Write};

use bytes::Bytes;
use gix_zlib::Compression;
use refquorum_types::{ObjectFormat, ObjectId, RefTarget};
use smallvec::SmallVec;

use crate::cache::CachedObject;
use crate::delta::{apply_delta, create_delta};
use crate::error::{check_kind, check_limit};
use crate::generate::cache_stored_entry;
use crate::ingest::{CheckLevel, check_object};
use crate::object::{Commit, FileMode, Hasher, Tag, TreeIterator};
use crate::zlib::{CHUNK_SIZE, deflate_bytes, inflate_bytes, inflate_stream};
use crate::{
    CacheKey, Delta, EntryHeader, EntrySource, Error, MAX_TOLERATED_DELTA_DEPTH, MIN_DELTA_SIZE, Object,
    ObjectCache, ObjectKind, Reservation, Result, STALE_ENTRY_ERROR_KIND, StoredEntry,
};

/// Largest object that is held in memory. Only blobs are larger; they are stored whole and streamed.
pub const MAX_BUFFERED_OBJECT_SIZE: u64 = 16 << 20;
const MAX_CACHED_BLOB_SIZE: usize = 256 << 10;
/// Small requests follow tags on the threads that serve all clients.
const MAX_TAG_DEPTH: u64 = 1024;
const MAX_UNCOMPRESSED_TREE_SIZE: u64 = 1024;
/// The collector can rewrite a delta as a whole entry and delete its base while a chain is being read.
const MAX_CHAIN_ATTEMPT_COUNT: usize = 4;

/// Reads one repository. It only borrows, so build one wherever it is needed.
///
/// Public methods ask the source whether their argument is stored. The `load_*` methods trust the cache,
/// so they are only for objects that a stored object reaches.
#[derive(Clone, Copy)]
pub struct ObjectReader<'a> {
    pub(crate) source: &'a dyn EntrySource,
    pub(crate) cache: &'a ObjectCache,
    pub(crate) cache_key: CacheKey,
    /// Also caches each compressed entry that is read, for a pack that is about to include it.
    pub(crate) caches_entries: bool,
    /// Caches the result of each delta in a chain, and not only the whole object at its root.
    pub(crate) caches_delta_results: bool,
    pub(crate) reservation: Option<&'a Reservation>,
    pub(crate) has_empty_tree: bool,
}

impl<'a> ObjectReader<'a> {
    pub fn new(source: &'a dyn EntrySource, cache: &'a ObjectCache, cache_key: CacheKey) -> Self {
        Self {
            source,
            cache,
            cache_key,
            caches_entries: false,
            caches_delta_results: true,
            reservation: None,
            has_empty_tree: false,
        }
    }

    /// Charges the objects that are read, and the tables of traversals and validation, to `reservation`.
    pub fn with_reservation(self, reservation: &'a Reservation) -> Self {
        Self { reservation: Some(reservation), ..self }
    }

    /// Also reads the empty tree if it is not stored, as Git does. Not for a reader that validates or writes a pack.
    pub fn with_empty_tree(self) -> Self {
        Self { has_empty_tree: true, ..self }
    }

    fn is_implicit_tree(&self, oid: &ObjectId) -> bool {
        self.has_empty_tree && oid.is_empty_tree()
    }

    fn find_entry(&self, oid: &ObjectId) -> Result<Option<StoredEntry>> {
        if self.is_implicit_tree(oid) {
            let header = EntryHeader::describe_whole(ObjectKind::Tree, 0, &[]);
            return Ok(Some(StoredEntry { oid: *oid, header, file: 0, offset: 0 }));
        }
        Ok(self.source.find_entry(oid)?)
    }

    /// Charges memory that the caller holds until the end of its task.
    pub fn charge_bytes(&self, byte_count: usize) -> Result<()> {
        self.reservation.map_or(Ok(()), |reservation| reservation.charge_bytes(byte_count))
    }

    /// Fails if the task of the reservation has been cancelled.
    pub fn check_cancellation(&self) -> Result<()> {
        self.reservation.map_or(Ok(()), |reservation| reservation.cancellation.check_cancellation())
    }

    /// Charges the temporary buffers for an object of `size` bytes.
    pub(crate) fn charge_object(&self, size: u64) -> Result<()> {
        self.reservation.map_or(Ok(()), |reservation| reservation.charge_object(size))
    }

    /// Returns the size of the largest object that a generated pack may use for a new delta.
    pub(crate) fn get_max_deltified_size(&self) -> u64 {
        self.reservation.map_or(u64::MAX, Reservation::get_max_deltified_size).min(MAX_BUFFERED_OBJECT_SIZE)
    }

    pub fn get_object_format(&self) -> ObjectFormat {
        self.source.get_object_format()
    }

    /// Returns the kind and size of `oid`, or `None` if it is not stored.
    pub fn find_header(&self, oid: &ObjectId) -> Result<Option<EntryHeader>> {
        Ok(self.find_entry(oid)?.map(|entry| entry.header))
    }

    /// Reads a whole object into memory. Fails with [`Error::MissingObject`] if it is not stored.
    pub fn read_object(&self, oid: &ObjectId) -> Result<Object> {
        Ok(self.resolve_entry(&self.get_entry(oid)?)?.object)
    }

    /// Writes the content of an object of any size in bounded memory.
    pub fn stream_object(&self, oid: &ObjectId, output: &mut dyn Write) -> Result<()> {
        self.stream_entry(&self.get_entry(oid)?, output)
    }

    pub(crate) fn stream_entry(&self, entry: &StoredEntry, output: &mut dyn Write) -> Result<()> {
        self.visit_chunks(entry, self.load_unstreamed_data(entry)?.as_deref(), &mut |chunk| {
            Ok(output.write_all(chunk)?)
        })
    }

    /// Returns the content of `entry`, unless that is large and can be inflated in chunks.
    pub(crate) fn load_unstreamed_data(&self, entry: &StoredEntry) -> Result<Option<Bytes>> {
        let is_streamed = entry.header.delta.is_none() && entry.header.size > MAX_CACHED_BLOB_SIZE as u64;
        (!is_streamed).then(|| Ok(self.resolve_entry(entry)?.object.data)).transpose()
    }

    /// `data` is the result of [`Self::load_unstreamed_data`] for `entry`.
    pub(crate) fn visit_chunks(
        &self,
        entry: &StoredEntry,
        data: Option<&[u8]>,
        visit_chunk: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let visit_chunk = |chunk: &[u8]| self.check_cancellation().and_then(|()| visit_chunk(chunk));
        match data {
            Some(data) => data.chunks(CHUNK_SIZE).try_for_each(visit_chunk),
            None => self.stream_whole_entry(entry, visit_chunk),
        }
    }

    /// Returns the kind of `oid` and the value for a ref that points to it.
    pub fn peel_object(&self, oid: &ObjectId) -> Result<(ObjectKind, RefTarget)> {
        let kind = self.get_entry(oid)?.header.kind;
        let (peeled, _) = self.peel_tags(*oid, kind, |_| {})?;
        Ok((kind, RefTarget { oid: *oid, peeled: (kind == ObjectKind::Tag).then_some(peeled) }))
    }

    /// Like [`Self::peel_object`], for the new value of a ref. Fails for a tag that validation would reject,
    /// which version 0.1.0 may have stored.
    pub fn peel_new_target(&self, oid: &ObjectId, level: CheckLevel) -> Result<(ObjectKind, RefTarget)> {
        let ((kind, target), mut tags) = (self.peel_object(oid)?, Vec::new());
        self.peel_tags(*oid, kind, |tag| tags.push(tag))?;
        for tag in tags {
            check_object(self.get_object_format(), &tag, kind, &self.load_data(&tag, kind)?, &[], level)?;
        }
        Ok((kind, target))
    }

    /// Looks up a slash-separated `path` under a commit, tag or tree. An empty path is the root tree.
    pub fn find_path(&self, root: &ObjectId, path: &[u8]) -> Result<Option<(FileMode, ObjectId)>> {
        let (mut oid, kind) = self.peel_tags(*root, self.get_entry(root)?.header.kind, |_| {})?;
        match kind {
            ObjectKind::Commit => oid = self.load_commit(&oid, |commit| commit.tree)?,
            _ => check_kind(&oid, ObjectKind::Tree, kind)?,
        }
        self.find_tree_path(oid, path)
    }

    pub(crate) fn find_tree_path(
        &self,
        mut oid: ObjectId,
        path: &[u8],
    ) -> Result<Option<(FileMode, ObjectId)>> {
        let mut mode = FileMode::TREE;
        for name in path.split(|byte| *byte == b'/').filter(|name| !name.is_empty()) {
            if !mode.is_tree() {
                return Ok(None);
            }
            let data = self.load_data(&oid, ObjectKind::Tree)?;
            let mut entries = TreeIterator::new(self.get_object_format(), &data);
            let Some(entry) =
                entries.find(|entry| entry.is_err() || entry.is_ok_and(|entry| entry.name == name))
            else {
                return Ok(None);
            };
            let entry = entry.map_err(|error| error.attach_object(&oid, ObjectKind::Tree))?;
            (mode, oid) = (entry.mode, entry.oid);
        }
        Ok(Some((mode, oid)))
    }

    /// Returns the header and zlib stream of `entry` as a whole entry.
    /// A delta resolves to at most [`MAX_BUFFERED_OBJECT_SIZE`] bytes.
    pub fn encode_whole_entry(&self, entry: &StoredEntry) -> Result<(EntryHeader, Vec<u8>)> {
        Ok(encode_whole_object(&self.resolve_entry(entry)?.object))
    }

    /// Returns the header and zlib stream of `entry` as a delta against the whole object `base`, if that is valid and
    /// at most half of the object.
    pub fn encode_delta_entry(
        &self,
        entry: &StoredEntry,
        base: ObjectId,
    ) -> Result<Option<(EntryHeader, Vec<u8>)>> {
        let (object, base_data) =
            (self.resolve_entry(entry)?.object, self.load_data(&base, entry.header.kind)?);
        let instructions = create_delta(&base_data, &object.data);
        let size = instructions.len() as u64;
        if !(MIN_DELTA_SIZE..=entry.header.size / 2).contains(&size)
            || apply_delta(&base_data, &instructions)? != object.data
        {
            return Ok(None);
        }
        let stream = deflate_bytes(&instructions, Compression::DEFAULT);
        let header = EntryHeader::describe_whole(object.kind, object.data.len(), &stream);
        Ok(Some((EntryHeader { delta: Some(Delta { base, size, depth: 1 }), ..header }, stream)))
    }

    /// Returns whether the content of `entry` hashes to its oid. Only its bases may come from the cache.
    pub fn verify_hash(&self, entry: &StoredEntry) -> Result<bool> {
        Ok(self.compute_hash(entry)? == Some(entry.oid))
    }

    /// Returns the hash of the content of `entry`, or `None` for a SHA-1 collision.
    pub fn compute_hash(&self, entry: &StoredEntry) -> Result<Option<ObjectId>> {
        let header = &entry.header;
        let mut hasher = Hasher::start_object(self.get_object_format(), header.kind, header.size);
        if header.delta.is_some() || header.size <= MAX_BUFFERED_OBJECT_SIZE {
            hasher.update(&self.resolve_uncached_entry(entry)?.object.data);
        } else {
            self.stream_whole_entry(entry, |chunk| {
                hasher.update(chunk);
                Ok(())
            })?;
        }
        Ok(hasher.finish_hash().ok())
    }

    fn stream_whole_entry(
        &self,
        entry: &StoredEntry,
        consume_chunk: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut stream = BufReader::with_capacity(CHUNK_SIZE, self.open_stream(entry)?);
        match inflate_stream(&mut stream, entry.header.size, consume_chunk) {
            Err(Error::InvalidPack(_)) => Err(self.report_corruption(entry)),
            result => result,
        }
    }

    pub(crate) fn get_entry(&self, oid: &ObjectId) -> Result<StoredEntry> {
        self.find_entry(oid)?.ok_or(Error::MissingObject { oid: *oid })
    }

    pub(crate) fn find_cached_object(&self, oid: &ObjectId) -> Option<CachedObject> {
        self.cache.objects.get(&(self.cache_key, *oid))
    }

    pub(crate) fn cache_object(&self, oid: &ObjectId, cached: &CachedObject) {
        if cached.object.kind != ObjectKind::Blob || cached.object.data.len() <= MAX_CACHED_BLOB_SIZE {
            self.cache.objects.insert((self.cache_key, *oid), cached.clone());
        }
    }

    pub(crate) fn load_object(&self, oid: &ObjectId) -> Result<Object> {
        let read_object = || self.resolve_uncached_entry(&self.get_entry(oid)?);
        Ok(self.find_cached_object(oid).map_or_else(read_object, Ok)?.object)
    }

    pub(crate) fn load_data(&self, oid: &ObjectId, expected_kind: ObjectKind) -> Result<Bytes> {
        if let Some(cached) = self.find_cached_object(oid) {
            return check_kind(oid, expected_kind, cached.object.kind).map(|()| cached.object.data);
        }
        let entry = self.get_entry(oid)?;
        check_kind(oid, expected_kind, entry.header.kind)?;
        Ok(self.resolve_uncached_entry(&entry)?.object.data)
    }

    pub(crate) fn load_commit<T>(
        &self,
        oid: &ObjectId,
        extract_fields: impl FnOnce(Commit<'_>) -> T,
    ) -> Result<T> {
        let data = self.load_data(oid, ObjectKind::Commit)?;
        let commit = Commit::parse_bytes(self.get_object_format(), &data);
        commit.map(extract_fields).map_err(|error| error.attach_object(oid, ObjectKind::Commit))
    }

    /// Follows a chain of tags from `oid`, passes each tag to `visit_tag`, and returns the final target.
    pub(crate) fn peel_tags(
        &self,
        mut oid: ObjectId,
        mut kind: ObjectKind,
        mut visit_tag: impl FnMut(ObjectId),
    ) -> Result<(ObjectId, ObjectKind)> {
        let mut depth = 0;
        while kind == ObjectKind::Tag {
            depth += 1;
            check_limit("max_tag_depth", MAX_TAG_DEPTH, depth)?;
            visit_tag(oid);
            let data = self.load_data(&oid, kind)?;
            let tag = Tag::parse_bytes(self.get_object_format(), &data)
                .map_err(|error| error.attach_object(&oid, kind))?;
            (oid, kind) = (tag.target, tag.target_kind);
        }
        Ok((oid, kind))
    }

    /// Returns the content of `entry`, from the cache if possible.
    pub(crate) fn resolve_entry(&self, entry: &StoredEntry) -> Result<CachedObject> {
        if let Some(cached) = self.find_cached_object(&entry.oid) {
            return Ok(cached);
        }
        self.resolve_uncached_entry(entry)
    }

    pub(crate) fn resolve_uncached_entry(&self, entry: &StoredEntry) -> Result<CachedObject> {
        // It stays out of the cache, because other readers take a cached object for a stored one.
        if self.is_implicit_tree(&entry.oid) {
            return Ok(CachedObject {
                object: Object { kind: ObjectKind::Tree, data: Bytes::new() },
                depth: 0,
            });
        }
        let mut entry = *entry;
        for _ in 0..MAX_CHAIN_ATTEMPT_COUNT {
            match self.resolve_chain(entry) {
                Ok(Some(cached)) => return Ok(cached),
                Ok(None) => {}
                Err(Error::Io(error)) if error.kind() == STALE_ENTRY_ERROR_KIND => {}
                // The delta was stored under a larger memory budget, or without regard to it.
                Err(error @ Error::LimitExceeded { .. })
                    if entry.header.delta.is_some() && self.is_oversized(&entry)? =>
                {
                    self.source.report_deep_chain();
                    return Err(error);
                }
                Err(error) => return Err(error),
            }
            entry = self.get_entry(&entry.oid)?;
        }
        Err(Error::MissingObject { oid: entry.oid })
    }

    /// Returns whether `entry` or an object of its chain is too large to be a delta or a base.
    fn is_oversized(&self, entry: &StoredEntry) -> Result<bool> {
        let max_size = self.reservation.map_or(u64::MAX, Reservation::get_max_deltified_size);
        let mut entry = *entry;
        for _ in 0..MAX_TOLERATED_DELTA_DEPTH {
            let Some(delta) = entry.header.delta.filter(|_| entry.header.size <= max_size) else { break };
            let Some(base) = self.source.find_base_for_entry(&entry, &delta.base)? else { break };
            entry = base;
        }
        Ok(entry.header.size > max_size)
    }

    /// Returns `None` if a delta base is not stored.
    fn resolve_chain(&self, mut entry: StoredEntry) -> Result<Option<CachedObject>> {
        let mut deltas = SmallVec::<[StoredEntry; 8]>::new();
        let mut cached = loop {
            let Some(delta) = entry.header.delta else {
                let object = Object { kind: entry.header.kind, data: self.inflate_entry(&entry)?.into() };
                let cached = CachedObject { object, depth: 0 };
                self.cache_object(&entry.oid, &cached);
                break cached;
            };
            // In a cycle, the entry at some index equals the one at half that index.
            if deltas.get(deltas.len() / 2).is_some_and(|earlier| *earlier == entry) {
                return Err(self.report_corruption(&entry));
            }
            deltas.push(entry);
            if let Some(cached) = self.find_cached_object(&delta.base) {
                break cached;
            }
            let Some(base_entry) = self.source.find_base_for_entry(&entry, &delta.base)? else {
                return Ok(None);
            };
            entry = base_entry;
        };
        for entry in deltas.iter().rev() {
            let data = apply_delta(&cached.object.data, &self.inflate_entry(entry)?).ok();
            // Release 0.7.0 could send a blob to a peer as a delta against a tree, which Git decodes as a tree.
            let data = data.filter(|data| {
                data.len() as u64 == entry.header.size && cached.object.kind == entry.header.kind
            });
            cached.object.data = data.ok_or_else(|| self.report_corruption(entry))?.into();
            cached.depth = cached.depth.saturating_add(1);
            if self.caches_delta_results {
                self.cache_object(&entry.oid, &cached);
            }
        }
        if deltas.len() > MAX_TOLERATED_DELTA_DEPTH.into() {
            self.source.report_deep_chain();
        }
        Ok(Some(cached))
    }

    fn inflate_entry(&self, entry: &StoredEntry) -> Result<Vec<u8>> {
        let size = entry.header.delta.map_or(entry.header.size, |delta| delta.size);
        self.charge_object(size.max(entry.header.size))?;
        let stream = self.read_stream(entry)?;
        let (data, _) = inflate_bytes(&stream, size).ok_or_else(|| self.report_corruption(entry))?;
        if self.caches_entries {
            cache_stored_entry(self, entry, stream);
        }
        Ok(data)
    }

    /// Reads and verifies the zlib stream of `entry`.
    pub(crate) fn read_stream(&self, entry: &StoredEntry) -> Result<Vec<u8>> {
        let mut stream = vec![0; entry.header.compressed_size as usize];
        self.source.read_entry(entry, 0, &mut stream)?;
        if crc32fast::hash(&stream) == entry.header.crc32 {
            Ok(stream)
        } else {
            Err(self.report_corruption(entry))
        }
    }

    /// Verifies the zlib stream of `entry` in a first pass, so that no damaged byte is passed on.
    pub(crate) fn open_stream(&self, entry: &StoredEntry) -> Result<impl Read + use<'a>> {
        let stream = EntryStream { source: self.source, entry: *entry, position: 0 };
        let mut first_pass = stream.clone();
        let mut crc = crc32fast::Hasher::new();
        let mut chunk = vec![0; CHUNK_SIZE];
        while let length @ 1.. = first_pass.read(&mut chunk)? {
            crc.update(&chunk[..length]);
        }
        if crc.finalize() == entry.header.crc32 { Ok(stream) } else { Err(self.report_corruption(entry)) }
    }

    fn report_corruption(&self, entry: &StoredEntry) -> Error {
        self.source.report_corruption(entry);
        Error::CorruptEntry { oid: entry.oid }
    }
}

/// Trees are mostly oids, which no compression level reduces. For a small one, building and reading the
/// Huffman tables costs more than all other work on it.
pub(crate) fn choose_compression(kind: ObjectKind, size: u64, blob_level: Compression) -> Compression {
    match kind {
        ObjectKind::Tree if size <= MAX_UNCOMPRESSED_TREE_SIZE => Compression::NONE,
        ObjectKind::Tree => Compression::BEST_SPEED,
        _ => blob_level,
    }
}

pub(crate) fn encode_whole_object(object: &Object) -> (EntryHeader, Vec<u8>) {
    let level = choose_compression(object.kind, object.data.len() as u64, Compression::DEFAULT);
    let stream = deflate_bytes(&object.data, level);
    (EntryHeader::describe_whole(object.kind, object.data.len(), &stream), stream)
}

#[derive(Clone)]
struct EntryStream<'a> {
    source: &'a dyn EntrySource,
    entry: StoredEntry,
    position: u64,
}

impl Read for EntryStream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.entry.header.compressed_size - self.position).min(buffer.len() as u64) as usize;
        if length > 0 {
            self.source.read_entry(&self.entry, self.position, &mut buffer[..length])?;
        }
        self.position += length as u64;
        Ok(length)
    }
}
