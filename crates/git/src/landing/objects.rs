//! The objects that a batch of landings creates.

use bytes::Bytes;
use refquorum_types::ObjectId;

use crate::delta::create_delta;
use crate::{ObjectKind, ObjectReader, OidMap, OidSet, PackWriter, Result, hash_object};

struct NewObject {
    oid: ObjectId,
    kind: ObjectKind,
    data: Bytes,
    /// The previous version, and the delta from it.
    delta: Option<(ObjectId, Vec<u8>)>,
}

/// The stored objects, and new ones in memory.
pub(super) struct NewObjects<'a> {
    pub reader: &'a ObjectReader<'a>,
    objects: Vec<NewObject>,
    indexes: OidMap<usize>,
    /// The stored delta bases. A pack that had one of them again could contain a cycle of deltas.
    stored_bases: OidSet,
    /// Includes the objects that [`Self::truncate_objects`] has removed.
    pub created_size: usize,
}

impl<'a> NewObjects<'a> {
    pub fn new(reader: &'a ObjectReader<'a>) -> Self {
        let (objects, indexes, stored_bases, created_size) = Default::default();
        Self { reader, objects, indexes, stored_bases, created_size }
    }

    pub fn count_objects(&self) -> usize {
        self.objects.len()
    }

    pub fn truncate_objects(&mut self, object_count: usize) {
        for object in self.objects.drain(object_count..) {
            self.indexes.remove(&object.oid);
        }
    }

    pub fn find_size(&self, oid: &ObjectId) -> Result<u64> {
        match self.indexes.get(oid) {
            Some(index) => Ok(self.objects[*index].data.len() as u64),
            None => Ok(self.reader.get_entry(oid)?.header.size),
        }
    }

    pub fn load_data(&self, oid: &ObjectId, kind: ObjectKind) -> Result<Bytes> {
        match self.indexes.get(oid) {
            Some(index) => Ok(self.objects[*index].data.clone()),
            None => self.reader.load_data(oid, kind),
        }
    }

    /// `previous` is the oid and content of the version that the object replaces.
    pub fn add_object(
        &mut self,
        kind: ObjectKind,
        data: Vec<u8>,
        previous: Option<(ObjectId, &[u8])>,
    ) -> Result<ObjectId> {
        let oid = hash_object(self.reader.get_object_format(), kind, &data)?;
        let is_unchanged = previous.is_some_and(|(base, _)| base == oid);
        if is_unchanged || self.indexes.contains_key(&oid) || self.stored_bases.contains(&oid) {
            return Ok(oid);
        }
        self.reader.charge_bytes(2 * data.len())?;
        self.created_size += data.len();
        let delta = previous.map(|(base, base_data)| (base, create_delta(base_data, &data)));
        let delta = delta.filter(|(_, delta)| delta.len() < data.len());
        self.stored_bases
            .extend(delta.iter().map(|(base, _)| *base).filter(|base| !self.indexes.contains_key(base)));
        self.indexes.insert(oid, self.objects.len());
        self.objects.push(NewObject { oid, kind, data: data.into(), delta });
        Ok(oid)
    }

    /// Returns a thin pack of the new objects.
    pub fn build_pack(self) -> Result<Bytes> {
        let mut pack = PackWriter::new(self.reader.get_object_format());
        for NewObject { kind, data, delta, .. } in self.objects {
            // The delta of a tree is mostly an oid.
            pack.set_compression_level(u8::from(kind != ObjectKind::Tree));
            match delta {
                Some((base, delta)) => pack.add_ref_delta(&base, &delta),
                None => pack.add_object(kind, &data),
            };
        }
        Ok(pack.finish_pack()?.into())
    }
}
