//! Decodes and checks fetched packs.
//!
//! The decoder is separate from the server's, which accepts only packs that are closed under links,
//! and whose defects a shared decoder would hide.

use bytes::Bytes;
use flate2::{Decompress, FlushDecompress, Status};
use foldhash::{HashMap, HashSet};
use refquorum_git::object::{Commit, TreeIterator};
use refquorum_git::{Object, ObjectKind};
use refquorum_types::{ObjectFormat, ObjectId};

use crate::failure::Failure;
use crate::monorepo::compute_oid;

const OID_LENGTH: usize = 20;

enum EntryType {
    Whole(ObjectKind),
    OffsetDelta(usize),
    RefDelta(ObjectId),
}

/// The objects of a pack.
#[derive(Default)]
pub struct FetchedPack {
    objects: HashMap<ObjectId, Object>,
    oids_by_offset: HashMap<usize, ObjectId>,
}

impl FetchedPack {
    /// Decodes every entry of a pack that is not thin, and verifies its trailer.
    pub fn decode_pack(pack: &[u8]) -> Result<Self, Failure> {
        let mut fetched = Self::default();
        let is_valid = fetched.decode_entries(pack, None).is_some() && {
            let (content, trailer) = pack.split_at(pack.len() - OID_LENGTH);
            ring::digest::digest(&ring::digest::SHA1_FOR_LEGACY_USE_ONLY, content).as_ref() == trailer
        };
        is_valid
            .then_some(fetched)
            .ok_or_else(|| Failure::Wrong("the fetched pack is corrupt or thin".into()))
    }

    /// Checks that `pack` has `commit`, decoding only as far as necessary.
    pub fn check_commit_presence(pack: &[u8], commit: ObjectId) -> Result<(), Failure> {
        let result = Self::default().decode_entries(pack, Some(commit));
        result.ok_or_else(|| Failure::Wrong(format!("the fetched pack lacks the requested commit {commit}")))
    }

    pub fn get_object(&self, oid: &ObjectId) -> Result<&Object, Failure> {
        self.objects.get(oid).ok_or_else(|| Failure::Wrong(format!("the fetched pack lacks object {oid}")))
    }

    pub fn get_commit(&self, oid: &ObjectId) -> Result<Commit<'_>, Failure> {
        let data = &self.get_object(oid)?.data;
        Commit::parse_bytes(ObjectFormat::Sha1, data).map_err(|_| Failure::from_malformed("commit", data))
    }

    pub fn check_objects(&self, expected_oids: &[ObjectId]) -> Result<(), Failure> {
        expected_oids.iter().try_for_each(|oid| self.get_object(oid).map(drop))
    }

    /// Checks that everything that `tip` reaches is present, without its parents if `is_shallow`.
    pub fn check_closure(&self, tip: ObjectId, is_shallow: bool) -> Result<(), Failure> {
        let (mut pending, mut visited) = (vec![tip], HashSet::default());
        while let Some(oid) = pending.pop() {
            let object = self.get_object(&oid)?;
            let mut visit_link = |link| pending.extend(visited.insert(link).then_some(link));
            if object.kind == ObjectKind::Commit {
                let commit = self.get_commit(&oid)?;
                commit.parents.into_iter().filter(|_| !is_shallow).chain([commit.tree]).for_each(visit_link);
            } else if object.kind == ObjectKind::Tree {
                for entry in TreeIterator::new(ObjectFormat::Sha1, &object.data) {
                    let entry = entry.map_err(|_| Failure::from_malformed("tree", &object.data))?;
                    entry.mode.get_link_kind().inspect(|_| visit_link(entry.oid));
                }
            }
        }
        Ok(())
    }

    /// Succeeds when `target` is found or, without one, when every entry is resolved.
    fn decode_entries(&mut self, pack: &[u8], target: Option<ObjectId>) -> Option<()> {
        let content = &pack[..pack.len().checked_sub(OID_LENGTH)?];
        let (entry_count, mut input) = content.strip_prefix(b"PACK\0\0\0\x02")?.split_first_chunk()?;
        let (mut inflater, mut unresolved) = (Decompress::new(true), Vec::new());
        for _ in 0..u32::from_be_bytes(*entry_count) {
            let offset = content.len() - input.len();
            let (entry_type, size) = read_entry_header(&mut input, offset)?;
            let data = inflate_entry(&mut inflater, &mut input, size)?;
            if self.resolve_entry(offset, &entry_type, &data).is_none() {
                unresolved.push((offset, entry_type, data));
            } else if target.is_some_and(|target| self.objects.contains_key(&target)) {
                return Some(());
            }
        }
        let mut previous_count = 0;
        while std::mem::replace(&mut previous_count, unresolved.len()) != unresolved.len() {
            unresolved
                .retain(|(offset, entry_type, data)| self.resolve_entry(*offset, entry_type, data).is_none());
        }
        match target {
            Some(target) => self.objects.get(&target).map(drop),
            None => (input.is_empty() && unresolved.is_empty()).then_some(()),
        }
    }

    fn resolve_entry(&mut self, offset: usize, entry_type: &EntryType, data: &Bytes) -> Option<()> {
        let apply_to =
            |base: &Object| Some(Object { kind: base.kind, data: apply_delta(&base.data, data)?.into() });
        let object = match entry_type {
            EntryType::Whole(kind) => Object { kind: *kind, data: data.clone() },
            EntryType::OffsetDelta(base_offset) => {
                apply_to(&self.objects[self.oids_by_offset.get(base_offset)?])?
            }
            EntryType::RefDelta(base) => apply_to(self.objects.get(base)?)?,
        };
        let oid = compute_oid(object.kind, &object.data);
        self.oids_by_offset.insert(offset, oid);
        self.objects.insert(oid, object);
        Some(())
    }
}

fn read_byte(input: &mut &[u8]) -> Option<usize> {
    input.split_off_first().map(|byte| usize::from(*byte))
}

/// Reads a little-endian base-128 integer.
fn read_varint(input: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for shift in (0..56).step_by(7) {
        let byte = read_byte(input)?;
        value |= (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn read_entry_header(input: &mut &[u8], offset: usize) -> Option<(EntryType, usize)> {
    let first_byte = read_byte(input)?;
    let size = first_byte & 15 | if first_byte < 0x80 { 0 } else { read_varint(input)? << 4 };
    let entry_type = match first_byte >> 4 & 7 {
        1 => EntryType::Whole(ObjectKind::Commit),
        2 => EntryType::Whole(ObjectKind::Tree),
        3 => EntryType::Whole(ObjectKind::Blob),
        4 => EntryType::Whole(ObjectKind::Tag),
        6 => {
            let mut byte = read_byte(input)?;
            let mut distance = byte & 0x7f;
            while byte >= 0x80 {
                byte = read_byte(input)?;
                distance = distance.checked_add(1)?.checked_mul(0x80)? | byte & 0x7f;
            }
            EntryType::OffsetDelta(offset.checked_sub(distance)?)
        }
        7 => EntryType::RefDelta(ObjectId::from_bytes_or_panic(input.split_off(..OID_LENGTH)?)),
        _ => return None,
    };
    Some((entry_type, size))
}

fn inflate_entry(inflater: &mut Decompress, input: &mut &[u8], size: usize) -> Option<Bytes> {
    inflater.reset(true);
    let mut data = Vec::new();
    loop {
        data.reserve_exact((size.checked_sub(data.len())? + 1).min(data.len() + (1 << 20)));
        let rest = &input[inflater.total_in() as usize..];
        match inflater.decompress_vec(rest, &mut data, FlushDecompress::None).ok()? {
            Status::Ok => {}
            Status::BufError => return None,
            Status::StreamEnd => break,
        }
    }
    *input = &input[inflater.total_in() as usize..];
    (data.len() == size).then(|| data.into())
}

fn apply_delta(base: &[u8], mut delta: &[u8]) -> Option<Vec<u8>> {
    let (base_size, result_size) = (read_varint(&mut delta)?, read_varint(&mut delta)?);
    let mut result = Vec::with_capacity(result_size.min(base.len() + delta.len()));
    while let Some(opcode) = read_byte(&mut delta).filter(|_| result.len() < result_size) {
        if opcode < 0x80 {
            result.extend_from_slice(delta.split_off(..opcode)?);
            continue;
        }
        let mut operands = 0;
        for index in (0..7).filter(|index| opcode >> index & 1 == 1) {
            operands |= read_byte(&mut delta)? << (8 * index);
        }
        let (offset, length) = (operands & 0xffff_ffff, operands >> 32);
        result.extend_from_slice(base.get(offset..offset + if length == 0 { 0x10000 } else { length })?);
    }
    (base_size == base.len() && result.len() == result_size).then_some(result)
}

#[cfg(test)]
mod tests {
    use refquorum_git::PackWriter;

    use super::*;
    use crate::monorepo::{Change, Monorepo, finish_pack};
    use crate::random::create_random;
    use crate::testing::iterate_mutations;

    #[test]
    fn accepts_a_complete_pack_and_rejects_incomplete_and_corrupt_ones() {
        let (monorepo, pack, tip) = Monorepo::generate(3, 1, 20);
        let fetched = FetchedPack::decode_pack(&pack).unwrap();
        fetched.check_closure(tip.oid, false).unwrap();
        fetched.check_objects(&tip.new_oids).unwrap();

        let mut writer = PackWriter::new(ObjectFormat::Sha1);
        let change = Change { directory_seed: 0, size: 1000 };
        let child = monorepo.build_commit(&tip, change, &mut create_random(3, "child", 0), &mut writer);
        let thin_pack = finish_pack(writer);
        FetchedPack::check_commit_presence(&thin_pack, child.oid).unwrap();
        assert!(FetchedPack::check_commit_presence(&thin_pack, tip.oid).is_err());
        assert!(FetchedPack::decode_pack(&thin_pack).is_err());

        for omitted_oid in &tip.new_oids {
            let mut incomplete = FetchedPack { objects: fetched.objects.clone(), ..FetchedPack::default() };
            incomplete.objects.remove(omitted_oid);
            assert!(incomplete.check_closure(tip.oid, true).is_err(), "omitted_oid={omitted_oid}");
        }
    }

    #[test]
    fn rejects_every_mutated_pack() {
        let (base, target) = (b"a line of text\n".repeat(9), b"a line of text\n".repeat(11));
        let delta = refquorum_git::delta::create_delta(&base, &target);
        let mut writer = PackWriter::new(ObjectFormat::Sha1);
        writer.add_ref_delta(&compute_oid(ObjectKind::Blob, &base), &delta);
        let base_offset = writer.add_object(ObjectKind::Blob, &base);
        writer.add_offset_delta(base_offset, &delta);
        let pack = finish_pack(writer);
        FetchedPack::decode_pack(&pack).unwrap().get_object(&compute_oid(ObjectKind::Blob, &target)).unwrap();
        for bytes in iterate_mutations(&pack, 3000) {
            assert_eq!(FetchedPack::decode_pack(&bytes).is_ok(), bytes == pack);
        }
        for bytes in iterate_mutations(&delta, 3000) {
            assert!(apply_delta(&base, &bytes).map_or(0, |result| result.len()) <= bytes.len() * base.len());
        }
    }
}
