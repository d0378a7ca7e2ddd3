//! A memtable of the tree with two accelerators: a Bloom filter, and a separate buffer for object keys.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::filter::standard_bloom::Builder;
use lsm_tree::{BoxedIterator, InternalValue, Memtable, MemtableId, SeqNo, Slice, ValueType};
use parking_lot::Mutex;

use super::keys::Table;
use super::object_buffer::{EntryIndex, ObjectBuffer};
use crate::pacing::Pacer;
use crate::spinning_lock::SpinningLock;

/// 1 MiB, which gives about 30 bits per key of a full memtable.
const FILTER_WORD_COUNT: usize = 1 << 17;

pub struct BufferedMemtable {
    skip_list: Arc<Memtable>,
    filter: Box<[AtomicU64]>,
    objects: SpinningLock<ObjectBuffer>,
    /// The last entry of `objects` that a scan has copied to the skip list, by key prefix.
    exposed_entries: Mutex<HashMap<Box<[u8]>, EntryIndex>>,
}

pub fn is_object_key(key: &[u8]) -> bool {
    key.first() == Some(&(Table::Object as u8))
}

/// Returns the hash that both this filter and the filters of the tables use.
pub fn hash_key(key: &[u8]) -> u64 {
    Builder::get_hash(key)
}

impl BufferedMemtable {
    /// `skip_list` must be empty.
    pub fn new(skip_list: Arc<Memtable>) -> Arc<Self> {
        let filter = (0..FILTER_WORD_COUNT).map(|_| AtomicU64::new(0)).collect();
        let objects = SpinningLock::new(ObjectBuffer::new());
        Arc::new(Self { skip_list, filter, objects, exposed_entries: Mutex::default() })
    }

    pub fn get_id(&self) -> MemtableId {
        self.skip_list.id()
    }

    pub fn get_size(&self) -> u64 {
        self.skip_list.size() + self.objects.read().get_size()
    }

    /// `None` deletes the key, which must not be an object key.
    pub fn write_value(&self, key: &[u8], value: Option<Slice>, seqno: SeqNo) {
        self.add_to_filter(hash_key(key));
        self.skip_list.insert(match value {
            Some(value) => InternalValue::from_components(key, value, seqno, ValueType::Value),
            None => InternalValue::new_tombstone(key, seqno),
        });
    }

    /// `key` ends with an oid of `oid_length` bytes. An empty `value` deletes it.
    pub fn write_object(&self, key: &[u8], oid_length: usize, value: &[u8], seqno: SeqNo) {
        let hash = hash_key(key);
        self.add_to_filter(hash);
        self.objects.write().add_entry(key, key.len() - oid_length, hash, value, seqno);
    }

    /// Returns `Some(None)` if the key is deleted here, and `None` if older data decides.
    pub fn find_value(&self, key: &[u8], hash: u64) -> Option<Option<Slice>> {
        let (word, mask) = self.select_bits(hash);
        if word.load(Ordering::Acquire) & mask != mask {
            None
        } else if is_object_key(key) {
            self.objects.read().find_value(key, hash).map(|value| (!value.is_empty()).then(|| value.into()))
        } else {
            self.skip_list.get(key, SeqNo::MAX).map(extract_value)
        }
    }

    /// Copies the object keys of the repository with `prefix` to the skip list, where scans see them.
    pub fn expose_objects(&self, prefix: &[u8], pacer: &Pacer) {
        let Some(last) = self.objects.read().find_last_entry(prefix) else { return };
        let exposed = self.exposed_entries.lock().get(prefix).copied();
        let indexes =
            std::iter::successors(Some(last), |index| self.objects.read().get_previous_entry(*index));
        let indexes: Vec<_> = indexes.take_while(|index| Some(*index) > exposed).collect();
        for index in indexes.into_iter().rev() {
            let item = self.objects.read().create_item(index);
            let mut exposed_entries = self.exposed_entries.lock();
            // A second insertion of an item would hide it from a concurrent scan for a moment.
            if exposed_entries.get(prefix).is_none_or(|exposed| *exposed < index) {
                self.skip_list.insert(item);
                exposed_entries.insert(prefix.into(), index);
            }
            drop(exposed_entries);
            pacer.pace_task();
        }
    }

    /// Passes the current object keys of the repository with `prefix` and their values to `visit_item`,
    /// which runs without the lock. It may miss keys that are written meanwhile.
    pub fn visit_objects(
        &self,
        prefix: &[u8],
        mut visit_item: impl FnMut(&[u8], &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut next_index, mut bytes) = (self.objects.read().find_last_entry(prefix), Vec::new());
        while let Some(index) = next_index {
            let objects = self.objects.read();
            next_index = objects.get_previous_entry(index);
            let Some((key, value)) = objects.find_current_item(index) else { continue };
            bytes.clear();
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value);
            let key_length = key.len();
            drop(objects);
            visit_item(&bytes[..key_length], &bytes[key_length..])?;
        }
        Ok(())
    }

    /// Passes the latest item of each key, in order, to `consume_items`. The memtable must be sealed.
    pub fn visit_items<T>(
        &self,
        consume_items: impl FnOnce(&mut dyn Iterator<Item = lsm_tree::Result<InternalValue>>) -> T,
    ) -> T {
        let objects = self.objects.read();
        let others = self.skip_list.iter().filter(|item| !is_object_key(&item.key.user_key));
        let sources: Vec<BoxedIterator<'_>> =
            vec![Box::new(others.map(Ok)), Box::new(objects.iterate_sorted().map(Ok))];
        consume_items(&mut MvccStream::new(Merger::new(sources)))
    }

    fn add_to_filter(&self, hash: u64) {
        let (word, mask) = self.select_bits(hash);
        word.fetch_or(mask, Ordering::Release);
    }

    /// All four bits of a key are in one word, so a lookup costs one cache miss.
    fn select_bits(&self, hash: u64) -> (&AtomicU64, u64) {
        let mask = [40, 46, 52, 58].iter().fold(0, |mask, shift| mask | 1 << ((hash >> shift) % 64));
        (&self.filter[hash as usize % FILTER_WORD_COUNT], mask)
    }
}

pub fn extract_value(item: InternalValue) -> Option<Slice> {
    (!item.is_tombstone()).then_some(item.value)
}
