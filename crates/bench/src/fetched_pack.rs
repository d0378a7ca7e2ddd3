//! Decodes and checks fetched packs.
//!
//! The server's `index_pack` cannot do this: it accepts only packs that are closed under links.

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use refquorum_git::delta::apply_delta;
use refquorum_git::object::{Commit, TreeIterator};
use refquorum_git::pack::{EntryType, inflate_bytes, read_entry_header, read_pack_header};
use refquorum_git::{Object, ObjectKind};
use refquorum_types::{ObjectFormat, ObjectId};

use crate::failure::Failure;
use crate::monorepo::compute_oid;

const OID_LENGTH: usize = 20;

/// The objects of a pack.
#[derive(Default)]
pub struct FetchedPack {
    objects: HashMap<ObjectId, Object>,
    oids_by_offset: HashMap<u64, ObjectId>,
}

fn has_valid_trailer(pack: &[u8]) -> bool {
    pack.split_last_chunk::<OID_LENGTH>()
        .is_some_and(|(content, trailer)| digest(&SHA1_FOR_LEGACY_USE_ONLY, content).as_ref() == trailer)
}

/// Returns the type and the inflated data of the next entry.
fn read_entry(input: &mut &[u8]) -> Option<(EntryType, Vec<u8>)> {
    let (entry_type, size) = read_entry_header(input, ObjectFormat::Sha1).ok()?;
    let (data, stream_length) = inflate_bytes(input, size)?;
    *input = &input[stream_length..];
    Some((entry_type, data))
}

/// Neither hashes nor keeps the trees and blobs, which a server may send before the commit.
fn find_whole_commit(mut pack: &[u8], commit: ObjectId) -> Option<()> {
    let mut entries = (0..read_pack_header(&mut pack).ok()?).map_while(|_| read_entry(&mut pack));
    let kind = ObjectKind::Commit;
    entries
        .any(|(entry_type, data)| entry_type == EntryType::Whole(kind) && compute_oid(kind, &data) == commit)
        .then_some(())
}

impl FetchedPack {
    /// Checks the trailer and the object count of a pack that is too large to decode during a run.
    pub fn check_object_count(pack: &[u8], expected: u32) -> Result<(), Failure> {
        match read_pack_header(&mut &pack[..]) {
            Ok(actual) if actual != expected => {
                Err(Failure::Wrong(format!("the fetched pack has {actual} objects, expected {expected}")))
            }
            Ok(_) if has_valid_trailer(pack) => Ok(()),
            _ => Err(Failure::Wrong("the fetched pack is corrupt".into())),
        }
    }

    /// Decodes every entry of a pack that is not thin, and verifies its trailer.
    pub fn decode_pack(pack: &[u8]) -> Result<Self, Failure> {
        let mut fetched = Self::default();
        let is_valid = fetched.decode_entries(pack, None).is_some() && has_valid_trailer(pack);
        is_valid
            .then_some(fetched)
            .ok_or_else(|| Failure::Wrong("the fetched pack is corrupt or thin".into()))
    }

    /// Checks that `pack` has `commit`, decoding only as far as necessary.
    pub fn check_commit_presence(pack: &[u8], commit: ObjectId) -> Result<(), Failure> {
        let result =
            find_whole_commit(pack, commit).or_else(|| Self::default().decode_entries(pack, Some(commit)));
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
        let (mut input, mut unresolved) = (content, Vec::new());
        for _ in 0..read_pack_header(&mut input).ok()? {
            let offset = (content.len() - input.len()) as u64;
            let (entry_type, data) = read_entry(&mut input)?;
            let data = Bytes::from(data);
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

    fn resolve_entry(&mut self, offset: u64, entry_type: &EntryType, data: &Bytes) -> Option<()> {
        let apply_to = |base: &Object| {
            Some(Object { kind: base.kind, data: apply_delta(&base.data, data).ok()?.into() })
        };
        let object = match entry_type {
            EntryType::Whole(kind) => Object { kind: *kind, data: data.clone() },
            EntryType::OffsetDelta { distance } => {
                apply_to(&self.objects[self.oids_by_offset.get(&offset.checked_sub(*distance)?)?])?
            }
            EntryType::RefDelta { base } => apply_to(self.objects.get(base)?)?,
        };
        let oid = compute_oid(object.kind, &object.data);
        self.oids_by_offset.insert(offset, oid);
        self.objects.insert(oid, object);
        Some(())
    }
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
        let (monorepo, pack, tip) = Monorepo::generate_repository(3, 1, 20);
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
    }
}
