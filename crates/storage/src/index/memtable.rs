//! A memtable of the tree with two accelerators: a Bloom filter, and a B-tree that buffers object keys.
//!
//! Object keys are random, and each skip list operation on one costs dozens of cache misses. They move to
//! the skip list later, in key order, on the thread that flushes or scans them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use lsm_tree::table::filter::standard_bloom::Builder;
use lsm_tree::{InternalValue, Memtable, SeqNo, Slice, ValueType};
use parking_lot::{RwLock, RwLockWriteGuard};
use smallvec::SmallVec;

use super::keys::Table;

/// 1 MiB, which gives about 30 bits per key of a full memtable.
const FILTER_WORD_COUNT: usize = 1 << 17;
/// Keys that move to the skip list while lookups are blocked.
const DRAIN_CHUNK_LENGTH: usize = 64;

/// Holds the key of a SHA-256 object without an allocation.
type BufferKey = SmallVec<[u8; 64]>;
/// `None` is a tombstone.
type BufferValue = (SeqNo, Option<Slice>);

pub struct BufferedMemtable {
    skip_list: Arc<Memtable>,
    filter: Box<[AtomicU64]>,
    /// An entry here is newer than any entry of its key in the skip list.
    buffer: RwLock<BTreeMap<BufferKey, BufferValue>>,
    buffered_bytes: AtomicU64,
}

pub fn is_buffered(key: &[u8]) -> bool {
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
        Arc::new(Self { skip_list, filter, buffer: RwLock::default(), buffered_bytes: AtomicU64::new(0) })
    }

    pub fn get_size(&self) -> u64 {
        self.skip_list.size() + self.buffered_bytes.load(Ordering::Relaxed)
    }

    /// `None` deletes the key.
    pub fn write_value(&self, key: &[u8], value: Option<Slice>, seqno: SeqNo) {
        let (word, mask) = self.select_bits(hash_key(key));
        word.fetch_or(mask, Ordering::Release);
        if is_buffered(key) {
            let size = size_of::<(BufferKey, BufferValue)>() + value.as_ref().map_or(0, |value| value.len());
            self.buffered_bytes.fetch_add(size as u64, Ordering::Relaxed);
            self.buffer.write().insert(BufferKey::from_slice(key), (seqno, value));
        } else {
            self.insert_item(key, (seqno, value));
        }
    }

    /// Returns `Some(None)` if the key is deleted here, and `None` if older data decides.
    pub fn find_value(&self, key: &[u8], hash: u64) -> Option<Option<Slice>> {
        let (word, mask) = self.select_bits(hash);
        if word.load(Ordering::Acquire) & mask != mask {
            return None;
        }
        if is_buffered(key)
            && let Some((_, value)) = self.buffer.read().get(key)
        {
            return Some(value.clone());
        }
        self.skip_list.get(key, SeqNo::MAX).map(extract_value)
    }

    /// Moves the buffered keys that start with `prefix` to the skip list, where scans and flushes see them.
    pub fn drain_buffer(&self, prefix: &[u8]) {
        let mut start = BufferKey::from_slice(prefix);
        let end = BufferKey::from_slice(&[prefix, &[u8::MAX; 256]].concat());
        let mut buffer = self.buffer.write();
        loop {
            let entries = buffer.extract_if(start.clone()..end.clone(), |_, _| true).take(DRAIN_CHUNK_LENGTH);
            let last_key = entries.fold(None, |_, (key, value)| {
                self.insert_item(&key, value);
                Some(key)
            });
            let Some(last_key) = last_key else { return };
            start = last_key;
            RwLockWriteGuard::bump(&mut buffer);
        }
    }

    fn insert_item(&self, key: &[u8], (seqno, value): BufferValue) {
        self.skip_list.insert(match value {
            Some(value) => InternalValue::from_components(key, value, seqno, ValueType::Value),
            None => InternalValue::new_tombstone(key, seqno),
        });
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
