//! Resolves the deltas of a pack depth first from each base, and checks every object.

use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use bytes::Bytes;
use gix_zlib::Compression;
use gix_zlib::stream::deflate;
use parking_lot::Mutex;
use refquorum_types::{ObjectFormat, ObjectId};
use smallvec::SmallVec;

use super::Limits;
use super::content_stack::ContentStack;
use super::fsck::check_object;
use super::scan::{ScannedDelta, ScannedPack, check_object_size};
use super::stored_base::read_stored_base;
use super::table::{MAX_IMPLIED_OBJECT_COUNT, PackTable};
use crate::cache::CachedObject;
use crate::content::{Appendix, Content};
use crate::delta::{DeltaDecoder, Instruction, apply_delta};
use crate::error::check_limit;
use crate::memory::PeakSize;
use crate::object::Hasher;
use crate::reader::choose_compression;
use crate::zlib::{inflate_bytes, inflate_stream};
use crate::{
    Delta, EntryHeader, Error, MAX_BUFFERED_OBJECT_SIZE, MIN_DELTA_SIZE, Object, ObjectKind, ObjectReader,
    PackEntry, Result, STALE_ENTRY_ERROR_KIND, hash_object,
};

/// A pack of at most this many objects is an ordinary push: its objects are cached and its chains kept short.
const MAX_SMALL_PACK_OBJECT_COUNT: usize = 256;
const MIN_PARALLEL_OBJECT_COUNT: usize = 10_000;
const MIN_EXPANSION_LIMIT: u64 = 1 << 30;

struct Base {
    oid: ObjectId,
    kind: ObjectKind,
    depth: u16,
    is_external: bool,
    content: Content,
    /// Indexes of the unresolved deltas against this object.
    delta_indexes: SmallVec<[u32; 4]>,
}

struct Resolver<'a> {
    pack: &'a Content,
    scanned: ScannedPack,
    reader: &'a ObjectReader<'a>,
    format: ObjectFormat,
    limits: &'a Limits,
    is_small_pack: bool,
    thread_count: usize,
    table: Mutex<PackTable>,
    /// Whole copies of the deltas that are too deep or too large.
    appendix: Mutex<Appendix>,
    peak_waiting_size: PeakSize,
    inflated_size: AtomicU64,
    expanded_size: AtomicU64,
    max_expanded_size: AtomicU64,
}

/// Returns the table, which is complete unless it has `unresolved_bases`, and the bytes to append to the pack.
pub(super) fn resolve_pack(
    pack: &Content,
    scanned: ScannedPack,
    table: PackTable,
    reader: &ObjectReader<'_>,
    limits: &Limits,
    uses_cached_bases: bool,
) -> Result<(PackTable, Appendix)> {
    let object_count = scanned.whole_entries.len() + scanned.deltas.len();
    let resolver = Resolver {
        pack,
        inflated_size: scanned.inflated_size.into(),
        scanned,
        reader,
        format: reader.get_object_format(),
        limits,
        is_small_pack: object_count <= MAX_SMALL_PACK_OBJECT_COUNT,
        thread_count: if object_count < MIN_PARALLEL_OBJECT_COUNT { 1 } else { limits.thread_count },
        table: table.into(),
        appendix: Appendix::new(&limits.temporary_directory).into(),
        peak_waiting_size: PeakSize::default(),
        expanded_size: 0.into(),
        max_expanded_size: pack
            .get_size()
            .saturating_mul(limits.max_expansion_ratio)
            .saturating_add(MIN_EXPANSION_LIMIT)
            .into(),
    };
    resolver.resolve_whole_entries()?;
    resolver.resolve_external_bases(uses_cached_bases)?;
    Ok((resolver.table.into_inner(), resolver.appendix.into_inner()))
}

fn find_deltas<'a, K: Ord>(deltas: &'a [(K, u32)], base: &'a K) -> impl Iterator<Item = u32> + 'a {
    let start = deltas.partition_point(|(key, _)| key < base);
    deltas[start..].iter().take_while(move |(key, _)| key == base).map(|(_, index)| *index)
}

pub(crate) fn iterate_trees(links: &[(ObjectId, ObjectKind)]) -> impl Iterator<Item = ObjectId> {
    links.iter().filter(|(_, kind)| *kind == ObjectKind::Tree).map(|(oid, _)| *oid)
}

impl Resolver<'_> {
    fn resolve_whole_entries(&self) -> Result<()> {
        let (whole_entries, thread_count) = (&self.scanned.whole_entries, self.thread_count);
        let next_index = AtomicUsize::new(0);
        let run_worker = || {
            while let Some((entry_offset, position)) = whole_entries.get(next_index.fetch_add(1, Relaxed)) {
                self.resolve_whole_entry(*entry_offset, *position)
                    .inspect_err(|_| next_index.store(whole_entries.len(), Relaxed))?;
            }
            Ok(())
        };
        if thread_count == 1 {
            return run_worker();
        }
        std::thread::scope(|scope| {
            // The workers share one queue, so the others do the work of a thread that cannot be created.
            let spawn_worker = |_| std::thread::Builder::new().spawn_scoped(scope, run_worker).ok();
            let workers: Vec<_> = (1..thread_count).map_while(spawn_worker).collect();
            let result = run_worker();
            workers
                .into_iter()
                .map(|worker| worker.join().expect("a resolver thread panicked"))
                .fold(result, Result::and)
        })
    }

    fn resolve_whole_entry(&self, entry_offset: u64, position: u32) -> Result<()> {
        let PackEntry { oid, header, offset } = self.table.lock().entries.as_slice()[position as usize];
        let delta_indexes = self.claim_deltas(Some(entry_offset), &oid);
        if header.kind == ObjectKind::Blob && delta_indexes.is_empty() {
            return Ok(());
        }
        let content = self.inflate_range(offset..offset + header.compressed_size, header.size)?;
        let depth = self.find_stored_depth(&oid, &delta_indexes)?.unwrap_or(0);
        let base = Base { oid, kind: header.kind, depth, is_external: false, content, delta_indexes };
        self.check_resolved(&base, None)?;
        self.resolve_descendants(base)
    }

    /// Returns the depth of the stored entry of `oid`, if `delta_indexes` will extend its chain. A duplicate in
    /// the pack does not replace that entry.
    fn find_stored_depth(&self, oid: &ObjectId, delta_indexes: &[u32]) -> Result<Option<u16>> {
        if delta_indexes.is_empty() {
            return Ok(None);
        }
        Ok(self.reader.find_header(oid)?.map(|header| header.get_depth()))
    }

    /// Runs on one thread, so that no object is an external base and an entry at once.
    fn resolve_external_bases(&self, uses_cached_bases: bool) -> Result<()> {
        let deltas = &self.scanned.deltas;
        let is_unresolved = |(_, index): &&(ObjectId, u32)| !deltas[*index as usize].is_claimed.load(Relaxed);
        let mut ref_deltas: Vec<_> = self.scanned.ref_deltas.iter().filter(is_unresolved).collect();
        // In pack order, a base that is itself a delta is usually resolved before it is looked up.
        ref_deltas.sort_unstable_by_key(|(_, index)| *index);
        for (oid, _) in ref_deltas.iter().copied().filter(is_unresolved) {
            let base = match self.find_external_base(oid, uses_cached_bases) {
                // A collection has removed the base during the read.
                Err(Error::MissingObject { .. }) => None,
                Err(Error::Io(error)) if error.kind() == STALE_ENTRY_ERROR_KIND => None,
                result => result?,
            };
            if let Some(base) = base {
                let max_size =
                    self.max_expanded_size.load(Relaxed).saturating_add(4 * base.content.get_size());
                self.max_expanded_size.store(max_size, Relaxed);
                self.resolve_descendants(base)?;
            }
        }
        let unresolved_bases: Vec<_> =
            ref_deltas.into_iter().filter(is_unresolved).map(|(oid, _)| *oid).collect();
        if !unresolved_bases.is_empty() {
            self.table.lock().unresolved_bases = unresolved_bases;
            return Ok(());
        }
        match deltas.iter().find(|delta| !delta.is_claimed.load(Relaxed)) {
            Some(delta) => Err(Error::InvalidPack(format!(
                "the delta at offset {} has no base entry",
                delta.entry_offset
            ))),
            None => Ok(()),
        }
    }

    fn find_external_base(&self, oid: &ObjectId, uses_cached_bases: bool) -> Result<Option<Base>> {
        let cached = if uses_cached_bases { self.reader.find_cached_object(oid) } else { None };
        let is_confirmed = cached.is_none();
        let split_cached =
            |cached: CachedObject| (cached.object.kind, cached.depth, Content::Memory(cached.object.data));
        let (kind, depth, content) = match cached {
            Some(cached) => split_cached(cached),
            None => {
                let Some(entry) = self.reader.source.find_entry(oid)? else { return Ok(None) };
                self.count_inflated_size(entry.header.size)?;
                if entry.header.size <= MAX_BUFFERED_OBJECT_SIZE {
                    split_cached(read_stored_base(self.reader, &entry)?)
                } else {
                    (
                        entry.header.kind,
                        0,
                        self.spool_content(|output| self.reader.stream_object(oid, output))?,
                    )
                }
            }
        };
        self.table.lock().external_bases.insert(*oid, is_confirmed);
        Ok(Some(Base {
            oid: *oid,
            kind,
            depth,
            is_external: true,
            content,
            delta_indexes: self.claim_deltas(None, oid),
        }))
    }

    fn claim_deltas(&self, entry_offset: Option<u64>, oid: &ObjectId) -> SmallVec<[u32; 4]> {
        let offset_deltas =
            entry_offset.iter().flat_map(|offset| find_deltas(&self.scanned.offset_deltas, offset));
        let claim_delta = |index: &u32| !self.scanned.deltas[*index as usize].is_claimed.swap(true, Relaxed);
        // The first claim of an oid takes all its deltas, so duplicates of an object stop at once.
        let mut ref_deltas = find_deltas(&self.scanned.ref_deltas, oid).peekable();
        let first_ref_delta = ref_deltas.next_if(claim_delta);
        let ref_deltas = ref_deltas.take_while(|_| first_ref_delta.is_some());
        offset_deltas.chain(ref_deltas).filter(claim_delta).chain(first_ref_delta).collect()
    }

    fn resolve_descendants(&self, root: Base) -> Result<()> {
        let (mut waiting_bases, mut waiting_contents) = (Vec::new(), ContentStack::default());
        let mut base = root;
        loop {
            let Some(delta_index) = base.delta_indexes.pop() else {
                let Some((waiting_base, content)) = waiting_bases.pop().zip(waiting_contents.pop_content())
                else {
                    return Ok(());
                };
                base = Base { content, ..waiting_base };
                continue;
            };
            let object = self.resolve_delta(&base, &self.scanned.deltas[delta_index as usize])?;
            if object.delta_indexes.is_empty() {
                continue;
            }
            if !base.delta_indexes.is_empty() {
                waiting_contents.push_content(base.content, self.limits)?;
                waiting_bases.push(Base { content: Content::Memory(Bytes::new()), ..base });
                let waiting_size = waiting_contents.get_memory_size();
                self.reader
                    .charge_bytes(self.peak_waiting_size.record_size(self.thread_count * waiting_size))?;
            }
            base = object;
        }
    }

    fn resolve_delta(&self, base: &Base, delta: &ScannedDelta) -> Result<Base> {
        let (oid, content) =
            self.apply_instructions(base, &self.inflate_range(delta.stream.clone(), delta.size)?)?;
        let size = content.get_size();
        let max_depth = if self.is_small_pack {
            self.limits.max_small_pack_delta_depth
        } else {
            self.limits.max_delta_depth
        };
        let is_stored_whole = base.depth >= max_depth
            || delta.size < MIN_DELTA_SIZE
            || size.max(delta.size).max(base.content.get_size()) > MAX_BUFFERED_OBJECT_SIZE;
        let depth = if is_stored_whole { 0 } else { base.depth + 1 };
        let (stream, crc32) = if is_stored_whole {
            self.append_whole(base.kind, &content)?
        } else {
            (delta.stream.clone(), delta.crc32)
        };
        let header = EntryHeader {
            kind: base.kind,
            size,
            delta: (!is_stored_whole).then_some(Delta { base: base.oid, size: delta.size, depth }),
            compressed_size: stream.end - stream.start,
            crc32,
        };
        let depth = self.table.lock().insert_resolved(PackEntry { oid, header, offset: stream.start })?;
        let delta_indexes = self.claim_deltas(Some(delta.entry_offset), &oid);
        let depth = self.find_stored_depth(&oid, &delta_indexes)?.unwrap_or(0).max(depth);
        let object = Base { oid, kind: base.kind, depth, is_external: false, content, delta_indexes };
        self.check_resolved(&object, Some(base))?;
        Ok(object)
    }

    fn apply_instructions(&self, base: &Base, instructions: &Content) -> Result<(ObjectId, Content)> {
        let decoder = DeltaDecoder::read_header(
            instructions.open_range(0..instructions.get_size()),
            base.content.get_size(),
        )?;
        let size = decoder.result_size;
        check_object_size(base.kind, size, self.limits)?;
        self.count_inflated_size(size)?;
        check_limit(
            "max_expanded_size",
            self.max_expanded_size.load(Relaxed),
            self.expanded_size.fetch_add(size, Relaxed) + size,
        )?;
        if size.max(base.content.get_size()).max(instructions.get_size()) <= MAX_BUFFERED_OBJECT_SIZE {
            self.charge_object(size)?;
            let data = apply_delta(&base.content.read_all()?, &instructions.read_all()?)?;
            return Ok((hash_object(self.format, base.kind, &data)?, Content::Memory(data.into())));
        }
        let mut hasher = Hasher::start_object(self.format, base.kind, size);
        let content = self.spool_content(|output| {
            let mut write_chunk = |chunk: &[u8]| {
                hasher.update(chunk);
                output.write_all(chunk)
            };
            decoder.visit_instructions(|instruction| match instruction {
                Instruction::Copy { offset, length } => {
                    Ok(base.content.visit_chunks(offset..offset + length as u64, &mut write_chunk)?)
                }
                Instruction::Insert(data) => Ok(write_chunk(data)?),
            })
        })?;
        Ok((hasher.finish_hash()?, content))
    }

    /// Checks the syntax of `object` and records its links. Links shared with `base` are checked there.
    fn check_resolved(&self, object: &Base, base: Option<&Base>) -> Result<()> {
        let Base { oid, kind, depth, .. } = *object;
        if kind == ObjectKind::Blob {
            return Ok(());
        }
        let data = object.content.read_all()?;
        let base_data = base.map(|base| base.content.read_all()).transpose()?.unwrap_or_default();
        // The comparison reads the whole base, even if that is cached and the result is small.
        self.count_inflated_size(base_data.len().saturating_sub(data.len()) as u64)?;
        let check_data =
            |base_data| check_object(self.format, &oid, kind, &data, base_data, self.limits.check_level);
        let mut links = check_data(&base_data)?;
        if self.limits.checks_inherited_entries && base.is_some_and(|base| base.is_external) {
            links.special_files = check_data(&[])?.special_files;
        }
        let mut table = self.table.lock();
        links.added.iter().try_for_each(|(target, target_kind)| table.add_link(*target, *target_kind))?;
        if kind == ObjectKind::Tree {
            table.tree_graph.add_new_tree(oid, base.map(|base| base.oid), iterate_trees(&links.added));
            if let Some(base) = base.filter(|base| base.is_external) {
                table.tree_graph.add_stored_tree(base.oid, self.limits.max_tree_depth);
                iterate_trees(&links.removed)
                    .for_each(|tree| table.tree_graph.add_stored_link(base.oid, tree));
            }
        } else {
            table.root_trees.extend(iterate_trees(&links.added));
        }
        // Any other open link can still turn out to be the result of a delta.
        let external_link_count = table.open_links.len().saturating_sub(self.scanned.deltas.len());
        check_limit(
            "max_external_link_count",
            self.limits.max_external_link_count,
            external_link_count as u64,
        )?;
        table.special_files.extend(links.special_files);
        if base.is_some_and(|base| base.is_external) && table.implied_objects.len() < MAX_IMPLIED_OBJECT_COUNT
        {
            table.implied_objects.extend(links.removed);
        }
        table.charge_growth(self.reader)?;
        drop(table);
        if self.is_small_pack {
            self.reader.cache_object(&oid, &CachedObject { object: Object { kind, data }, depth });
        }
        Ok(())
    }

    /// Compresses `content` into the appendix, and returns its range in the final pack data and its CRC-32.
    fn append_whole(&self, kind: ObjectKind, content: &Content) -> Result<(Range<u64>, u32)> {
        let mut appendix = self.appendix.lock();
        let start = self.pack.get_size() + appendix.get_size();
        let output =
            flate2::CrcWriter::new(BufWriter::new(self.limits.space_check.wrap_writer(&mut *appendix)));
        let level = choose_compression(kind, content.get_size(), Compression::BEST_SPEED);
        let mut deflater = deflate::Write::new(output, level);
        content.visit_chunks(0..content.get_size(), |chunk| deflater.write_all(chunk))?;
        deflater.flush()?;
        let output = deflater.into_inner();
        let crc32 = output.crc().sum();
        output.into_inner().into_inner().map_err(io::Error::from)?;
        let end = self.pack.get_size() + appendix.get_size();
        check_limit("max_pack_size", self.limits.max_pack_size, end)?;
        Ok((start..end, crc32))
    }

    fn inflate_range(&self, stream: Range<u64>, size: u64) -> Result<Content> {
        if let Ok(index) = self.scanned.retained.binary_search_by_key(&stream.start, |(offset, _)| *offset) {
            return Ok(Content::Memory(self.scanned.retained[index].1.clone()));
        }
        if size > MAX_BUFFERED_OBJECT_SIZE {
            return self.spool_content(|output| {
                inflate_stream(&mut self.pack.open_range(stream), size, |chunk| Ok(output.write_all(chunk)?))
            });
        }
        self.charge_object(size)?;
        let offset = stream.start;
        let (data, _) = inflate_bytes(&self.pack.read_range(stream)?, size)
            .ok_or_else(|| Error::InvalidPack(format!("corrupt zlib stream at offset {offset}")))?;
        Ok(Content::Memory(data.into()))
    }

    /// Each thread may hold an object of this `size`.
    fn charge_object(&self, size: u64) -> Result<()> {
        self.reader.charge_object(size * self.thread_count as u64)
    }

    fn count_inflated_size(&self, size: u64) -> Result<()> {
        self.limits.check_inflated_size(self.inflated_size.fetch_add(size, Relaxed).saturating_add(size))
    }

    fn spool_content(&self, write_content: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<Content> {
        Content::spool_to_file(&self.limits.temporary_directory, |output| {
            write_content(&mut self.limits.space_check.wrap_writer(output))
        })
    }
}
