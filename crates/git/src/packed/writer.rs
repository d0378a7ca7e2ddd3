//! Writes a plan as a thin Git pack with one range per kind. It reuses stored deltas, and searches for no base.

use std::io::{self, Read, Write};

use flate2::{Compress, Compression, FlushCompress, Status};
use refquorum_types::ObjectId;

use super::{EntryRange, PackPlan, PackRanges};
use crate::delta::{apply_delta, create_delta};
use crate::object::Hasher;
use crate::pack::{EntryType, encode_entry_header, encode_pack_header};
use crate::zlib::CHUNK_SIZE;
use crate::{
    Delta, EntryHeader, Error, MAX_DELTA_DEPTH, ObjectKind, ObjectReader, Result, StoredEntry,
    SubstituteBases,
};

/// A smaller object gains nothing from a delta.
const MIN_DELTIFIED_SIZE: u64 = 64;
/// A cold push or path lookup reads the chain of each tree on its path.
const MAX_TREE_DELTA_DEPTH: u16 = 16;
/// The bytes that a delta needs to name its base, in the pack and in its index.
const BASE_REFERENCE_BYTES: u64 = 24;

/// Returns the header of an object that may be a base although it is outside the pack.
type FindOlderHeader<'a> = &'a dyn Fn(&ObjectId) -> io::Result<Option<EntryHeader>>;

pub struct WrittenPack {
    pub ranges: PackRanges,
    /// Each entry has the header and the offset of its zlib stream in the new pack.
    pub plan: PackPlan,
}

/// A written or older object.
#[derive(Clone, Copy)]
struct Base {
    oid: ObjectId,
    header: EntryHeader,
    /// The start of its entry, if that is in this pack.
    start: Option<u64>,
}

struct Writer<'a> {
    reader: ObjectReader<'a>,
    find_older_header: FindOlderHeader<'a>,
    max_deltified_size: u64,
    plan: PackPlan,
    /// The start of the entry of each planned object, or 0 until it is written.
    starts: Vec<u64>,
    substitute_bases: SubstituteBases,
    compressor: Compress,
    output: &'a mut dyn Write,
    hasher: Hasher,
    offset: u64,
}

/// The pack has no short delta, and no chain that is deeper than [`MAX_DELTA_DEPTH`] by the depths of its bases.
/// No object above `max_deltified_size` is a delta or a base.
pub fn write_planned_pack(
    reader: &ObjectReader<'_>,
    plan: PackPlan,
    find_older_header: FindOlderHeader<'_>,
    max_deltified_size: u64,
    output: &mut dyn Write,
) -> Result<WrittenPack> {
    let object_count = plan.objects.len();
    crate::error::check_limit("max_pack_object_count", u32::MAX.into(), object_count as u64)?;
    let mut writer = Writer {
        reader: *reader,
        find_older_header,
        max_deltified_size,
        plan,
        starts: vec![0; object_count],
        substitute_bases: SubstituteBases::default(),
        compressor: Compress::new(Compression::default(), true),
        output,
        hasher: Hasher::new(reader.get_object_format()),
        offset: 0,
    };
    writer.write_bytes(&encode_pack_header(object_count as u32))?;
    let mut ranges = PackRanges::default();
    for kind in [ObjectKind::Commit, ObjectKind::Tree, ObjectKind::Blob, ObjectKind::Tag] {
        let mut range = EntryRange { object_count: 0, bytes: writer.offset..writer.offset };
        for index in 0..object_count {
            if writer.plan.objects[index].entry.header.kind == kind {
                writer.write_object(index)?;
                range.object_count += 1;
            }
        }
        range.bytes.end = writer.offset;
        ranges.0[kind as usize] = range;
    }
    writer.output.write_all(writer.hasher.finish_hash()?.as_slice())?;
    Ok(WrittenPack { ranges, plan: writer.plan })
}

fn get_max_depth(kind: ObjectKind) -> u16 {
    if kind == ObjectKind::Tree { MAX_TREE_DELTA_DEPTH } else { MAX_DELTA_DEPTH }
}

impl Writer<'_> {
    fn find_base(&self, oid: ObjectId) -> Result<Option<Base>> {
        Ok(match self.plan.find_index(&oid).filter(|index| self.starts[*index] != 0) {
            Some(index) => Some(Base {
                oid,
                header: self.plan.objects[index].entry.header,
                start: Some(self.starts[index]),
            }),
            None => (self.find_older_header)(&oid)?.map(|header| Base { oid, header, start: None }),
        })
    }

    fn write_object(&mut self, index: usize) -> Result<()> {
        let (stored, similar_oid) = (self.plan.objects[index].entry, self.plan.objects[index].similar_oid);
        let header = stored.header;
        let mut base = header.delta.map_or(Ok(None), |delta| self.find_base(delta.base))?;
        base = base.filter(|base| base.header.size.max(header.size) <= self.max_deltified_size);
        if base.is_some_and(|base| base.header.get_depth() < get_max_depth(header.kind))
            && !header.is_short_delta()
        {
            return self.copy_entry(index, &stored, base);
        }
        let mut lost_chain = Vec::new();
        if !(MIN_DELTIFIED_SIZE..=self.max_deltified_size).contains(&header.size) {
            base = None;
        } else if let (None, Some(similar_oid)) = (base, similar_oid) {
            base = self.find_base(similar_oid)?.filter(|base| base.header.kind == header.kind);
        } else if base.is_none() {
            lost_chain = self.reader.list_chain_bases(&stored)?;
            base = self.find_substitute_base(&stored, &lost_chain)?;
        }
        let base = base.map_or(Ok(None), |base| self.limit_depth(base))?;
        if let Some(base) = base.filter(|base| base.header.size <= self.max_deltified_size)
            && self.write_new_delta(index, &stored, base)?
        {
            return Ok(());
        }
        if header.delta.is_none() {
            return self.copy_entry(index, &stored, None);
        }
        lost_chain.last().into_iter().for_each(|root| self.substitute_bases.add_base(*root, stored.oid));
        let data = self.reader.resolve_entry(&stored)?.object.data;
        let stream = self.compress_bytes(&data);
        self.start_entry(index, EntryHeader::describe_whole(header.kind, data.len(), &stream), None)?;
        self.write_bytes(&stream)
    }

    /// Selects among the nearest usable member of `lost_chain` and the substitutes for its root.
    fn find_substitute_base(&self, stored: &StoredEntry, lost_chain: &[ObjectId]) -> Result<Option<Base>> {
        let mut candidates = Vec::new();
        for oid in lost_chain {
            if self.find_base(*oid)?.is_some_and(|base| base.header.size <= self.max_deltified_size) {
                candidates.push(*oid);
                break;
            }
        }
        candidates
            .extend(lost_chain.last().into_iter().flat_map(|root| self.substitute_bases.iterate_bases(root)));
        self.reader.select_closest_base(stored, &candidates)?.map_or(Ok(None), |oid| self.find_base(oid))
    }

    /// Returns `base`, or if its chain is full, the member of that chain that is the best to branch from.
    ///
    /// A delta against a member has about the bytes of the deltas that it skips. With `n` depths left, it allows
    /// about `n * n / 2` further versions, because these branch again. `None` stands for a new whole entry.
    fn limit_depth(&self, mut base: Base) -> Result<Option<Base>> {
        let max_depth = get_max_depth(base.header.kind);
        if base.header.get_depth() < max_depth {
            return Ok(Some(base));
        }
        let compute_cost =
            |byte_count: u64, depth_count: u16| byte_count as f64 / f64::from(depth_count).powi(2);
        let (mut best_base, mut best_cost, mut skipped_bytes) = (None, f64::INFINITY, 0);
        for _ in 0..max_depth {
            let Some(delta) = base.header.delta else { break };
            let Some(next_base) = self.find_base(delta.base)? else { break };
            skipped_bytes += base.header.compressed_size;
            base = next_base;
            let cost = compute_cost(skipped_bytes, max_depth.saturating_sub(base.header.get_depth()));
            if cost < best_cost {
                (best_base, best_cost) = (Some(base), cost);
            }
        }
        let whole_bytes =
            if base.header.delta.is_none() { base.header.compressed_size } else { base.header.size };
        Ok(best_base.filter(|_| best_cost < compute_cost(whole_bytes, max_depth + 1)))
    }

    /// Returns false if the delta would not be smaller than a whole entry.
    fn write_new_delta(&mut self, index: usize, stored: &StoredEntry, base: Base) -> Result<bool> {
        let (base_data, data) =
            (self.reader.load_object(&base.oid)?.data, self.reader.resolve_entry(stored)?.object.data);
        let instructions = create_delta(&base_data, &data);
        if instructions.len() > data.len() / 4 * 3 {
            return Ok(false);
        }
        let stream = self.compress_bytes(&instructions);
        if stored.header.delta.is_none()
            && stream.len() as u64 + BASE_REFERENCE_BYTES >= stored.header.compressed_size
        {
            return Ok(false);
        }
        // Every replica replaces its only copy of the object with the same computation.
        if apply_delta(&base_data, &instructions)? != data {
            return Err(Error::InvalidPack(format!("the new delta of {} has a wrong result", stored.oid)));
        }
        let delta = Some(Delta { base: base.oid, size: instructions.len() as u64, depth: 0 });
        let header =
            EntryHeader { delta, ..EntryHeader::describe_whole(stored.header.kind, data.len(), &stream) };
        self.start_entry(index, header, Some(base))?;
        self.write_bytes(&stream).map(|()| true)
    }

    fn copy_entry(&mut self, index: usize, stored: &StoredEntry, base: Option<Base>) -> Result<()> {
        self.start_entry(index, stored.header, base)?;
        if stored.header.compressed_size <= CHUNK_SIZE as u64 {
            return self.write_bytes(&self.reader.read_stream(stored)?);
        }
        let (mut stream, mut chunk) = (self.reader.open_stream(stored)?, vec![0; CHUNK_SIZE]);
        while let length @ 1.. = stream.read(&mut chunk)? {
            self.write_bytes(&chunk[..length])?;
        }
        Ok(())
    }

    /// `base` is given if and only if `header` is that of a delta.
    fn start_entry(&mut self, index: usize, mut header: EntryHeader, base: Option<Base>) -> Result<()> {
        let (mut entry_type, mut size) = (EntryType::Whole(header.kind), header.size);
        if let Some((delta, base)) = header.delta.as_mut().zip(base) {
            delta.depth = base.header.get_depth() + 1;
            size = delta.size;
            entry_type = match base.start {
                Some(start) => EntryType::OffsetDelta { distance: self.offset - start },
                None => EntryType::RefDelta { base: base.oid },
            };
        }
        self.starts[index] = self.offset;
        let mut bytes = Vec::with_capacity(48);
        encode_entry_header(&mut bytes, entry_type, size);
        self.write_bytes(&bytes)?;
        let entry = &mut self.plan.objects[index].entry;
        (entry.header, entry.offset) = (header, self.offset);
        Ok(())
    }

    fn compress_bytes(&mut self, data: &[u8]) -> Vec<u8> {
        self.compressor.reset();
        // No DEFLATE block takes more than 9 bits per byte.
        let mut stream = Vec::with_capacity(data.len() + data.len() / 4 + 64);
        let status = self.compressor.compress_vec(data, &mut stream, FlushCompress::Finish);
        assert_eq!(status.ok(), Some(Status::StreamEnd), "the capacity covers {} bytes", data.len());
        stream
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.hasher.update(bytes);
        self.offset += bytes.len() as u64;
        Ok(self.output.write_all(bytes)?)
    }
}
