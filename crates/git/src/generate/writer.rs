//! Writes the entries of a pack, each base before its deltas.

use std::io::{Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::digest;
use gix_zlib::Compression;
use refquorum_types::{ObjectFormat, ObjectId};

use super::PackOptions;
use super::entries::{LoadedEntry, load_new_delta, load_stored_entry, load_whole_entry};
use super::objects::ObjectList;
use super::peer::encode_entry_record;
use crate::memory::PeakSize;
use crate::pack::{EntryType, encode_entry_header};
use crate::pkt_line::KEEPALIVE_INTERVAL;
use crate::zlib::CHUNK_SIZE;
use crate::{Delta, EntryHeader, ObjectKind, ObjectReader, Result};

/// A request that waits for the work of another one sends its keepalives at this interval. The first marks it as
/// long-lived, so that it delays no small request.
pub(super) const WAITING_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// The clock is read once per this many units of work.
const CLOCK_CHECK_INTERVAL: u32 = 64;
/// A new delta is not added to a chain of this depth, which is Git's default `pack.depth`.
pub(super) const MAX_NEW_DELTA_DEPTH: u16 = crate::MAX_DELTA_DEPTH;
/// A smaller whole entry gains too little from a new delta.
pub(super) const MIN_DELTA_CANDIDATE_SIZE: u64 = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EntryFormat {
    Git,
    /// See the `peer` module. A whole entry stays whole, because it bounds the chains of the receiver's store.
    Peer,
}

/// Buffers and hashes the bytes of a pack.
pub(super) struct PackOutput<'a> {
    output: &'a mut dyn Write,
    /// The trailer names no object, so it needs no detection of SHA-1 collisions.
    hasher: Option<digest::Context>,
    buffer: Vec<u8>,
    written_size: u64,
    work_count: u32,
    last_flush: Instant,
}

impl<'a> PackOutput<'a> {
    /// The output ends with a checksum if `checksum_format` is given.
    pub(super) fn new(checksum_format: Option<ObjectFormat>, output: &'a mut dyn Write) -> Self {
        Self {
            output,
            hasher: checksum_format.map(|format| match format {
                ObjectFormat::Sha1 => digest::Context::new(&digest::SHA1_FOR_LEGACY_USE_ONLY),
                ObjectFormat::Sha256 => digest::Context::new(&digest::SHA256),
            }),
            buffer: Vec::new(),
            written_size: 0,
            work_count: 0,
            last_flush: Instant::now(),
        }
    }

    /// Counts one unit of work, and flushes the output every [`KEEPALIVE_INTERVAL`].
    pub(super) fn keep_alive(&mut self) -> Result<()> {
        self.work_count = self.work_count.wrapping_add(1);
        if self.work_count.is_multiple_of(CLOCK_CHECK_INTERVAL) { self.send_due_keepalive() } else { Ok(()) }
    }

    /// Like [`Self::keep_alive`], after work that can take long.
    pub(super) fn send_due_keepalive(&mut self) -> Result<()> {
        if self.last_flush.elapsed() >= KEEPALIVE_INTERVAL { self.send_keepalive() } else { Ok(()) }
    }

    pub(super) fn send_keepalive(&mut self) -> Result<()> {
        self.output.flush()?;
        self.last_flush = Instant::now();
        Ok(())
    }

    pub(super) fn get_offset(&self) -> u64 {
        self.written_size + self.buffer.len() as u64
    }

    pub(super) fn write_bytes(&mut self, data: &[u8]) -> Result<()> {
        if self.buffer.len() + data.len() < CHUNK_SIZE {
            self.buffer.extend_from_slice(data);
        } else {
            for part in [&self.buffer, data] {
                self.hasher.iter_mut().for_each(|hasher| hasher.update(part));
                self.output.write_all(part)?;
                self.written_size += part.len() as u64;
            }
            self.buffer.clear();
        }
        self.keep_alive()
    }

    pub(super) fn write_entry_header(&mut self, entry_type: EntryType, size: u64) {
        encode_entry_header(&mut self.buffer, entry_type, size);
    }

    pub(super) fn write_peer_header(&mut self, oid: &ObjectId, header: &EntryHeader) {
        encode_entry_record(&mut self.buffer, oid, header);
    }

    pub(super) fn copy_stream(&mut self, stream: &mut dyn Read) -> Result<()> {
        let mut chunk = vec![0; CHUNK_SIZE];
        while let length @ 1.. = stream.read(&mut chunk)? {
            self.write_bytes(&chunk[..length])?;
        }
        Ok(())
    }

    pub(super) fn finish_pack(mut self) -> Result<()> {
        if let Some(mut hasher) = self.hasher {
            hasher.update(&self.buffer);
            self.buffer.extend_from_slice(hasher.finish().as_ref());
        }
        Ok(self.output.write_all(&self.buffer)?)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteState {
    Unvisited,
    /// The entry is written after its base.
    Waiting,
    Written {
        offset: u64,
        depth: u16,
    },
}

/// A base that the receiver can resolve. `offset` is `None` if a delta must name it by its oid.
#[derive(Clone, Copy)]
struct UsableBase {
    offset: Option<u64>,
    depth: u16,
}

struct EntryWriter<'a, 'b> {
    reader: ObjectReader<'a>,
    list: &'a ObjectList<'a>,
    format: EntryFormat,
    options: &'a PackOptions,
    states: Vec<WriteState>,
    output: &'a mut PackOutput<'b>,
}

pub(super) fn write_entries(
    reader: &ObjectReader<'_>,
    list: &ObjectList<'_>,
    options: &PackOptions,
    format: EntryFormat,
    output: &mut PackOutput<'_>,
) -> Result<()> {
    let mut writer = EntryWriter {
        reader: *reader,
        list,
        format,
        options,
        states: vec![WriteState::Unvisited; list.objects.len()],
        output,
    };
    let (mut chain, max_cached_size) = (Vec::new(), reader.cache.entries.capacity() / 4);
    let peak_chain_size = PeakSize::default();
    for first_index in 0..list.objects.len() {
        // The rest of a pack that is too large for the cache would only evict reusable entries.
        writer.reader.caches_entries &= writer.output.get_offset() < max_cached_size;
        let (mut next_index, mut chain_size) = (Some(first_index), 0);
        while let Some(index) = next_index.filter(|index| writer.states[*index] == WriteState::Unvisited) {
            writer.states[index] = WriteState::Waiting;
            let oid = &list.objects[index].oid;
            let entry = list
                .tag_entries
                .get(oid)
                .map_or_else(|| load_stored_entry(&writer.reader, oid), |entry| Ok(entry.clone()))?;
            next_index = entry
                .header
                .delta
                .and_then(|delta| list.indexes.get(&delta.base))
                .map(|index| *index as usize);
            chain_size += entry.stream.as_ref().map_or(0, |stream| stream.len());
            chain.push((index, entry, next_index));
        }
        reader.charge_bytes(peak_chain_size.record_size(chain_size))?;
        while let Some((index, entry, base_index)) = chain.pop() {
            writer.write_object(index, entry, base_index, index != first_index)?;
        }
    }
    Ok(())
}

impl EntryWriter<'_, '_> {
    fn find_usable_base(
        &self,
        oid: &ObjectId,
        index: Option<usize>,
        kind: ObjectKind,
    ) -> Result<Option<UsableBase>> {
        Ok(match index.map(|index| self.states[index]) {
            Some(WriteState::Written { offset, depth }) => Some(UsableBase { offset: Some(offset), depth }),
            Some(_) => None,
            None if self.list.base.is_some_and(|prefix| prefix.is_at_receiver(oid)) => {
                Some(UsableBase { offset: None, depth: 0 })
            }
            // Some clients that request offset deltas cannot resolve a ref delta against an entry of the same pack.
            None if self.format == EntryFormat::Git
                && self.options.use_offset_deltas
                && self.list.base.is_some() =>
            {
                let offset = self.list.base.map_or(Ok(None), |prefix| prefix.find_offset(oid))?;
                offset.map(|offset| UsableBase { offset: Some(offset), depth: 0 })
            }
            None => {
                // With a prefix, the receiver's objects are those of that prefix.
                let allows_receiver_bases = (self.list.base.is_some() || self.options.use_thin_pack)
                    && self.options.filter.includes_all(kind);
                (allows_receiver_bases && self.list.receiver_oids.contains(oid)
                    || self.list.is_in_base(oid)?)
                .then_some(UsableBase { offset: None, depth: 0 })
            }
        })
    }

    /// A replica stores the entries as they arrive, so the depth of a base outside the pack counts too.
    fn find_stored_depth(&self, oid: &ObjectId, mut base: UsableBase) -> Result<UsableBase> {
        if self.format == EntryFormat::Peer && base.offset.is_none() {
            base.depth = self.reader.get_entry(oid)?.header.delta.map_or(0, |delta| delta.depth);
        }
        Ok(base)
    }

    /// `is_early_base` marks an object that is written before its listed index because an older version is a
    /// delta against it. Such chains come from Git's own delta search, which chose to keep their roots whole.
    fn write_object(
        &mut self,
        index: usize,
        stored: Arc<LoadedEntry>,
        base_index: Option<usize>,
        is_early_base: bool,
    ) -> Result<()> {
        let object = &self.list.objects[index];
        let header = &stored.header;
        if let Some(delta) = header.delta.filter(|_| !header.is_short_delta())
            && let Some(mut base) = self.find_usable_base(&delta.base, base_index, header.kind)?
        {
            if self.format == EntryFormat::Peer && base.offset.is_none() {
                base.depth = delta.depth.saturating_sub(1);
            }
            return self.write_entry(index, &stored, Some(base));
        }
        let is_delta_candidate = header.delta.is_some()
            || (!is_early_base
                && self.format == EntryFormat::Git
                && header.compressed_size >= MIN_DELTA_CANDIDATE_SIZE);
        if let Some(previous) = object.previous.filter(|_| is_delta_candidate)
            && let previous_index = self.list.indexes.get(&previous).map(|index| *index as usize)
            && let Some(base) = self.find_usable_base(&previous, previous_index, header.kind)?
            && let base = self.find_stored_depth(&previous, base)?
            && base.depth < MAX_NEW_DELTA_DEPTH
            && let Some(entry) =
                load_new_delta(&self.reader, &object.oid, header.size, &previous, Compression::DEFAULT)?
        {
            return self.write_entry(index, &entry, Some(base));
        }
        let entry = match header.delta {
            None => stored,
            // A large delta may have been stored whole since its header was cached, so that it can be streamed.
            Some(_)
                if header.size > self.reader.get_max_deltified_size()
                    && let header @ EntryHeader { delta: None, .. } =
                        self.reader.get_entry(&object.oid)?.header =>
            {
                Arc::new(LoadedEntry { header, stream: None })
            }
            Some(_) => load_whole_entry(&self.reader, &object.oid)?,
        };
        self.write_entry(index, &entry, None)
    }

    /// `base` is the location of the base of `entry`, if that is a delta.
    fn write_entry(&mut self, index: usize, entry: &LoadedEntry, base: Option<UsableBase>) -> Result<()> {
        if let Some(stream) = &entry.stream {
            self.write_entry_header(index, &entry.header, base);
            return self.output.write_bytes(stream);
        }
        // The collector may have rewritten a large delta as a whole entry since its header was cached.
        let stored = self.reader.get_entry(&self.list.objects[index].oid)?;
        let get_base = |header: &EntryHeader| header.delta.map(|delta| delta.base);
        if stored.header.delta.is_some() && get_base(&stored.header) != get_base(&entry.header) {
            return self.write_entry(index, &*load_whole_entry(&self.reader, &stored.oid)?, None);
        }
        let mut stream = self.reader.open_stream(&stored)?;
        self.write_entry_header(index, &stored.header, base);
        self.output.copy_stream(&mut stream)
    }

    fn write_entry_header(&mut self, index: usize, header: &EntryHeader, base: Option<UsableBase>) {
        let offset = self.output.get_offset();
        let (entry_type, size, depth) = match header.delta.zip(base) {
            None => (EntryType::Whole(header.kind), header.size, 0),
            Some((delta, base)) => {
                let entry_type = match base.offset.filter(|_| self.options.use_offset_deltas) {
                    Some(base_offset) => EntryType::OffsetDelta { distance: offset - base_offset },
                    None => EntryType::RefDelta { base: delta.base },
                };
                (entry_type, delta.size, base.depth.saturating_add(1))
            }
        };
        match self.format {
            EntryFormat::Git => self.output.write_entry_header(entry_type, size),
            EntryFormat::Peer => {
                let header =
                    EntryHeader { delta: header.delta.map(|delta| Delta { depth, ..delta }), ..*header };
                self.output.write_peer_header(&self.list.objects[index].oid, &header);
            }
        }
        self.states[index] = WriteState::Written { offset, depth };
    }
}
