//! Compressed entries for outgoing packs, cached so that repeated fetches neither read nor compress them again.

use std::sync::Arc;

use gix_zlib::Compression;
use refquorum_types::ObjectId;

use crate::cache::HeapSize;
use crate::delta::create_delta;
use crate::reader::encode_whole_object;
use crate::zlib::deflate_bytes;
use crate::{Delta, EntryHeader, ObjectReader, Result, StoredEntry};

/// A larger stored entry is streamed from the store for every pack.
const MAX_CACHED_STREAM_SIZE: u64 = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum EntryVariant {
    /// As in the object store.
    Stored,
    /// The whole object, for an entry that is stored as a delta.
    Whole,
    /// A delta against the most recently requested base.
    NewDelta,
}

pub(crate) struct LoadedEntry {
    pub(super) header: EntryHeader,
    /// `None` for a large stored entry, and for a new delta that is not worth sending.
    pub(super) stream: Option<Box<[u8]>>,
}

impl HeapSize for Arc<LoadedEntry> {
    fn get_heap_size(&self) -> usize {
        size_of::<LoadedEntry>() + self.stream.as_ref().map_or(0, |stream| stream.len())
    }
}

fn load_variant(
    reader: &ObjectReader<'_>,
    oid: &ObjectId,
    variant: EntryVariant,
    is_usable: impl FnOnce(&LoadedEntry) -> bool,
    create_entry: impl FnOnce() -> Result<LoadedEntry>,
) -> Result<Arc<LoadedEntry>> {
    let key = (reader.cache_key, *oid, variant);
    if let Some(entry) = reader.cache.entries.get(&key).filter(|entry| is_usable(entry)) {
        return Ok(entry);
    }
    let entry = Arc::new(create_entry()?);
    if reader.caches_entries {
        reader.cache.entries.insert(key, entry.clone());
    }
    Ok(entry)
}

pub(super) fn load_stored_entry(reader: &ObjectReader<'_>, oid: &ObjectId) -> Result<Arc<LoadedEntry>> {
    load_variant(
        reader,
        oid,
        EntryVariant::Stored,
        |_| true,
        || {
            let entry = reader.get_entry(oid)?;
            let is_cached = entry.header.compressed_size <= MAX_CACHED_STREAM_SIZE;
            Ok(LoadedEntry {
                header: entry.header,
                stream: is_cached.then(|| reader.read_stream(&entry)).transpose()?.map(Vec::into),
            })
        },
    )
}

/// Caches the verified `stream` of `entry`, which saves a second lookup when the pack is written.
pub(crate) fn cache_stored_entry(reader: &ObjectReader<'_>, entry: &StoredEntry, stream: Vec<u8>) {
    if entry.header.compressed_size <= MAX_CACHED_STREAM_SIZE {
        let loaded = LoadedEntry { header: entry.header, stream: Some(stream.into()) };
        reader.cache.entries.insert((reader.cache_key, entry.oid, EntryVariant::Stored), Arc::new(loaded));
    }
}

pub(super) fn load_whole_entry(reader: &ObjectReader<'_>, oid: &ObjectId) -> Result<Arc<LoadedEntry>> {
    load_variant(
        reader,
        oid,
        EntryVariant::Whole,
        |_| true,
        || {
            let (header, stream) = encode_whole_object(&reader.load_object(oid)?);
            Ok(LoadedEntry { header, stream: Some(stream.into()) })
        },
    )
}

/// Returns a delta from `base` to `oid`, unless it exceeds half the size of the object, or an object is too large.
pub(super) fn load_new_delta(
    reader: &ObjectReader<'_>,
    oid: &ObjectId,
    size: u64,
    base: &ObjectId,
    level: Compression,
) -> Result<Option<Arc<LoadedEntry>>> {
    let has_same_base = |entry: &LoadedEntry| entry.header.delta.is_some_and(|delta| delta.base == *base);
    let max_size = reader.get_max_deltified_size();
    if size > max_size {
        return Ok(None);
    }
    let entry = load_variant(reader, oid, EntryVariant::NewDelta, has_same_base, || {
        let object = reader.load_object(oid)?;
        let base_data = match reader.find_cached_object(base) {
            Some(cached) => cached.object.data,
            None => match reader.get_entry(base)? {
                entry if entry.header.size <= max_size => reader.resolve_entry(&entry)?.object.data,
                _ => Default::default(),
            },
        };
        let instructions = create_delta(&base_data, &object.data);
        let stream =
            (instructions.len() <= object.data.len() / 2).then(|| deflate_bytes(&instructions, level));
        let mut header = EntryHeader::describe_whole(
            object.kind,
            object.data.len(),
            stream.as_deref().unwrap_or_default(),
        );
        header.delta = Some(Delta { base: *base, size: instructions.len() as u64, depth: 1 });
        Ok(LoadedEntry { header, stream: stream.map(Vec::into) })
    })?;
    Ok(entry.stream.is_some().then_some(entry))
}

pub(super) fn load_object_size(reader: &ObjectReader<'_>, oid: &ObjectId) -> Result<u64> {
    match reader.cache.entries.get(&(reader.cache_key, *oid, EntryVariant::Stored)) {
        Some(entry) => Ok(entry.header.size),
        None => Ok(reader.get_entry(oid)?.header.size),
    }
}
