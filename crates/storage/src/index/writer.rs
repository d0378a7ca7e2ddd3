//! Writes a group of changes to the memtable, with one write per key.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use lsm_tree::Slice;
use parking_lot::MutexGuard;
use refquorum_types::{ObjectId, RepositoryId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Index;
use super::keys::{Key, Location};
use super::memtable::BufferedMemtable;
use crate::record::{decode_value, encode_into, encode_value};

pub struct IndexWriter<'a> {
    index: &'a Index,
    memtable: Arc<BufferedMemtable>,
    /// The unpublished writes, except those of object keys, which go to the memtable at once.
    pending: BTreeMap<Key, PendingWrite>,
    /// Holds the encoded location of an object.
    buffer: Vec<u8>,
    _guard: MutexGuard<'a, ()>,
}

struct PendingWrite {
    value: Option<Slice>,
    /// Whether the group has put the key. If it also deletes the key, that may need no tombstone.
    has_put: bool,
}

impl<'a> IndexWriter<'a> {
    pub fn new(index: &'a Index) -> Self {
        let _guard = index.write_lock.lock();
        Self {
            index,
            memtable: index.get_view().active.clone(),
            pending: BTreeMap::new(),
            buffer: Vec::new(),
            _guard,
        }
    }

    /// Reads the latest value, including unpublished writes.
    pub fn get_latest<T: DeserializeOwned>(&self, key: &Key) -> io::Result<Option<T>> {
        match self.pending.get(key) {
            Some(write) => write.value.as_deref().map(decode_value).transpose(),
            None => self.index.get_latest(key),
        }
    }

    pub fn put_bytes(&mut self, key: Key, value: &[u8]) {
        self.write_value(key, Some(value.into()));
    }

    pub fn put_value(&mut self, key: Key, value: &impl Serialize) {
        self.put_bytes(key, &encode_value(value));
    }

    pub fn delete_key(&mut self, key: Key) {
        self.write_value(key, None);
    }

    /// `None` deletes the object.
    pub fn write_object(&mut self, repository: &RepositoryId, oid: &ObjectId, location: Option<Location>) {
        self.buffer.clear();
        location.iter().for_each(|location| encode_into(location, &mut self.buffer));
        let (key, seqno) = (Key::for_object(repository, oid), self.index.next_seqno.next());
        self.memtable.write_object(&key, oid.as_bytes().len(), &self.buffer, seqno);
    }

    fn write_value(&mut self, key: Key, value: Option<Slice>) {
        let write = self.pending.entry(key).or_insert(PendingWrite { value: None, has_put: false });
        *write = PendingWrite { has_put: write.has_put || value.is_some(), value };
    }

    /// Makes the writes so far visible to snapshots, all at once.
    pub fn publish_writes(&mut self) -> io::Result<()> {
        let view = self.index.get_view();
        for (key, PendingWrite { value, has_put }) in std::mem::take(&mut self.pending) {
            let is_transient =
                has_put && value.is_none() && self.index.run_read(|| view.get_value(&key))?.is_none();
            if !is_transient {
                self.memtable.write_value(&key, value, self.index.next_seqno.next());
            }
        }
        *self.index.visible_seqno.write() = self.index.next_seqno.get();
        Ok(())
    }
}
