//! The objects of a batch of changes, and their pack.

use bytes::Bytes;
use refquorum_types::ObjectId;

use super::budget::{Budget, COST_PER_ITEM};
use crate::delta::create_delta;
use crate::memory::PeakSize;
use crate::object::{Commit, TreeDiff};
use crate::pack::EntryType;
use crate::{
    BYTES_PER_OID, Delta, ObjectKind, ObjectReader, OidMap, OidSet, PackWriter, Result, StoredEntry,
    hash_object,
};

/// The replicas fetch a larger object of a source, so that the other changes do not wait for its delta.
const MAX_COPIED_SIZE: u64 = 1 << 20;

/// The cost of the hash, the delta and the compression of a byte of a new object.
const COST_PER_NEW_BYTE: usize = 4;

struct NewObject {
    oid: ObjectId,
    kind: ObjectKind,
    size: usize,
    content: NewContent,
}

enum NewContent {
    /// `delta` has the previous version, and the instructions that turn it into `data`.
    Inflated { data: Bytes, delta: Option<(ObjectId, Vec<u8>)> },
    /// The zlib stream of a stored entry.
    Stored { stream: Vec<u8>, delta: Option<Delta> },
}

/// The stored objects, and those of the pack in memory.
pub(super) struct NewObjects<'a> {
    pub reader: ObjectReader<'a>,
    pub budget: Budget<'a>,
    objects: Vec<NewObject>,
    indexes: OidMap<usize>,
    /// The stored delta bases. A pack that had one of them again could contain a cycle of deltas.
    stored_bases: OidSet,
    /// The objects of the current source that [`Self::copy_object`] adds to the pack.
    pub unreplicated_oids: OidSet,
    /// The inflated size of the pack.
    pub size: usize,
    peak_size: PeakSize,
}

impl<'a> NewObjects<'a> {
    pub fn new(reader: ObjectReader<'a>) -> Self {
        let (objects, indexes, stored_bases, unreplicated_oids, size, peak_size) = Default::default();
        Self {
            reader,
            budget: Budget::new(reader),
            objects,
            indexes,
            stored_bases,
            unreplicated_oids,
            size,
            peak_size,
        }
    }

    pub fn count_objects(&self) -> usize {
        self.objects.len()
    }

    pub fn truncate_objects(&mut self, object_count: usize) {
        for object in self.objects.drain(object_count..) {
            self.indexes.remove(&object.oid);
            self.size -= object.size;
        }
    }

    pub fn find_size(&self, oid: &ObjectId) -> Result<u64> {
        self.budget.charge_cost(COST_PER_ITEM)?;
        match self.indexes.get(oid) {
            Some(index) => Ok(self.objects[*index].size as u64),
            None => Ok(self.reader.get_entry(oid)?.header.size),
        }
    }

    pub fn load_data(&self, oid: &ObjectId, kind: ObjectKind) -> Result<Bytes> {
        let data = match self.indexes.get(oid).map(|index| &self.objects[*index]) {
            Some(NewObject { kind: new_kind, content: NewContent::Inflated { data, .. }, .. })
                if *new_kind == kind =>
            {
                data.clone()
            }
            _ => self.reader.load_data(oid, kind)?,
        };
        self.budget.charge_cost(COST_PER_ITEM + data.len()).map(|()| data)
    }

    /// `None` stands for an empty directory.
    pub fn load_tree(&self, oid: Option<ObjectId>) -> Result<Bytes> {
        oid.map_or(Ok(Bytes::new()), |oid| self.load_data(&oid, ObjectKind::Tree))
    }

    pub fn load_commit<T>(&self, oid: &ObjectId, extract_fields: impl FnOnce(Commit<'_>) -> T) -> Result<T> {
        let data = self.load_data(oid, ObjectKind::Commit)?;
        let commit = Commit::parse_bytes(self.reader.get_object_format(), &data);
        Ok(extract_fields(commit.map_err(|error| error.attach_object(oid, ObjectKind::Commit))?))
    }

    pub fn find_root_tree(&self, commit: &ObjectId) -> Result<ObjectId> {
        self.load_commit(commit, |commit| commit.tree)
    }

    /// `previous` is the object of the same kind that the new one replaces.
    pub fn add_object(
        &mut self,
        kind: ObjectKind,
        data: Vec<u8>,
        previous: Option<ObjectId>,
    ) -> Result<ObjectId> {
        self.budget.charge_cost(COST_PER_NEW_BYTE * data.len())?;
        let oid = hash_object(self.reader.get_object_format(), kind, &data)?;
        self.insert_object(oid, kind, data.into(), previous).map(|()| oid)
    }

    /// Adds the stored `oid` and the trees and blobs that it reaches, as far as they are in `unreplicated_oids`.
    pub fn copy_object(&mut self, oid: ObjectId, kind: ObjectKind, previous: Option<ObjectId>) -> Result<()> {
        let mut pending = vec![(oid, kind, previous)];
        while let Some((oid, kind, previous)) = pending.pop() {
            if !self.unreplicated_oids.contains(&oid) || self.omits_object(&oid) {
                continue;
            }
            let entry = self.reader.get_entry(&oid)?;
            if entry.header.size > MAX_COPIED_SIZE
                || kind == ObjectKind::Blob && self.copy_blob_stream(&entry, previous)?
            {
                continue;
            }
            let data = self.load_data(&oid, kind)?;
            self.insert_object(oid, kind, data.clone(), previous)?;
            if kind == ObjectKind::Commit {
                let (tree, parent) =
                    self.load_commit(&oid, |commit| (commit.tree, commit.parents.first().copied()))?;
                let parent_tree = parent.map(|parent| self.find_root_tree(&parent)).transpose()?;
                pending.push((tree, ObjectKind::Tree, parent_tree));
            } else if kind == ObjectKind::Tree {
                for change in
                    TreeDiff::new(self.reader.get_object_format(), &self.load_tree(previous)?, &data)
                {
                    let change = change.map_err(|error| error.attach_object(&oid, kind))?;
                    let [old, new] = [change.old, change.new].map(|entry| entry?.get_link());
                    let find_previous = |kind| old.filter(|old| old.1 == kind).map(|old| old.0);
                    pending.extend(new.map(|(oid, kind)| (oid, kind, find_previous(kind))));
                }
            }
        }
        Ok(())
    }

    /// Adds the stream of `entry` without inflating it, if it is a blob whose delta base is `previous`, or both are
    /// `None`. Returns false otherwise.
    fn copy_blob_stream(&mut self, entry: &StoredEntry, previous: Option<ObjectId>) -> Result<bool> {
        let (oid, kind, delta) = (entry.oid, entry.header.kind, entry.header.delta);
        // `self.size` must bound the size of the pack, although a client can pad a stream or a delta.
        let encoded_size = entry.header.compressed_size.max(delta.map_or(0, |delta| delta.size));
        if kind != ObjectKind::Blob
            || delta.map(|delta| delta.base) != previous
            || encoded_size >= entry.header.size
        {
            return Ok(false);
        }
        let size = entry.header.size as usize;
        self.charge_new_object(size)?;
        // The caller's read repeats the lookup of a stale entry, and returns any other error.
        let Ok(stream) = self.reader.read_stream(entry) else { return Ok(false) };
        self.push_object(
            NewObject { oid, kind, size, content: NewContent::Stored { stream, delta } },
            previous,
        );
        Ok(true)
    }

    fn omits_object(&self, oid: &ObjectId) -> bool {
        self.indexes.contains_key(oid) || self.stored_bases.contains(oid)
    }

    fn insert_object(
        &mut self,
        oid: ObjectId,
        kind: ObjectKind,
        data: Bytes,
        previous: Option<ObjectId>,
    ) -> Result<()> {
        if previous == Some(oid) || self.omits_object(&oid) {
            return Ok(());
        }
        self.charge_new_object(data.len())?;
        let build_delta =
            |base| self.load_data(&base, kind).map(|base_data| (base, create_delta(&base_data, &data)));
        let delta = previous.map(build_delta).transpose()?.filter(|(_, delta)| delta.len() < data.len());
        let (size, base) = (data.len(), delta.as_ref().map(|(base, _)| *base));
        self.push_object(NewObject { oid, kind, size, content: NewContent::Inflated { data, delta } }, base);
        Ok(())
    }

    /// Charges the content of an object of `size` bytes, its delta and its entry in the pack.
    fn charge_new_object(&mut self, size: usize) -> Result<()> {
        let memory_size = 3 * (self.size + size) + 4 * BYTES_PER_OID * self.objects.len();
        self.reader.charge_bytes(self.peak_size.record_size(memory_size))
    }

    fn push_object(&mut self, object: NewObject, delta_base: Option<ObjectId>) {
        self.stored_bases.extend(delta_base.filter(|base| !self.indexes.contains_key(base)));
        self.size += object.size;
        self.indexes.insert(object.oid, self.objects.len());
        self.objects.push(object);
    }

    /// Returns a thin pack.
    pub fn build_pack(self) -> Result<Bytes> {
        let mut pack = PackWriter::new(self.reader.get_object_format());
        for NewObject { kind, size, content, .. } in self.objects {
            // The delta of a tree is mostly an oid.
            pack.set_compression_level(u8::from(kind != ObjectKind::Tree));
            match content {
                NewContent::Inflated { delta: Some((base, delta)), .. } => pack.add_ref_delta(&base, &delta),
                NewContent::Inflated { data, delta: None } => pack.add_object(kind, &data),
                NewContent::Stored { stream, delta: Some(Delta { base, size, .. }) } => {
                    pack.add_stream(EntryType::RefDelta { base }, size, &stream)
                }
                NewContent::Stored { stream, delta: None } => {
                    pack.add_stream(EntryType::Whole(kind), size as u64, &stream)
                }
            };
        }
        Ok(pack.finish_pack()?.into())
    }
}
