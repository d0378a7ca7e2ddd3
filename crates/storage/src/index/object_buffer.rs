//! The object keys of a memtable: an append-only list with a hash table.
//!
//! Object keys are random, so an insertion into an ordered structure costs dozens of cache misses. They are
//! sorted only for a flush or a scan.

use foldhash::HashMap;
use hashbrown::{HashTable, hash_table};
use lsm_tree::{InternalValue, SeqNo, ValueType};

/// Enough for a full memtable, because growth would block lookups.
const RESERVED_ENTRY_COUNT: usize = 440_000;
const RESERVED_BYTES: usize = 40 << 20;

pub type EntryIndex = u32;

struct Entry {
    seqno: SeqNo,
    /// The offset of the key in `bytes`. The value follows it, and is empty for a tombstone.
    offset: u32,
    key_length: u16,
    value_length: u16,
    /// The previous entry of the same repository.
    previous: Option<EntryIndex>,
}

pub struct ObjectBuffer {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    /// The latest entry of each key, with the low bits of its hash.
    latest: HashTable<(u32, EntryIndex)>,
    /// For each entry, whether its key has a later one.
    is_replaced: Vec<bool>,
    /// The latest entry of each repository, by its key prefix.
    repositories: HashMap<Box<[u8]>, EntryIndex>,
}

/// The table takes its tags from the high bits.
fn expand_hash(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl ObjectBuffer {
    pub fn new() -> Self {
        Self {
            entries: Vec::with_capacity(RESERVED_ENTRY_COUNT),
            bytes: Vec::with_capacity(RESERVED_BYTES),
            latest: HashTable::with_capacity(RESERVED_ENTRY_COUNT),
            is_replaced: Vec::with_capacity(RESERVED_ENTRY_COUNT),
            repositories: HashMap::default(),
        }
    }

    pub fn get_size(&self) -> u64 {
        (self.bytes.len() + size_of_val(&self.entries[..])) as u64
    }

    /// `key[..prefix_length]` names the repository. An empty `value` deletes the key.
    pub fn add_entry(&mut self, key: &[u8], prefix_length: usize, hash: u64, value: &[u8], seqno: SeqNo) {
        let (index, prefix) = (self.entries.len() as EntryIndex, &key[..prefix_length]);
        let previous = match self.repositories.get_mut(prefix) {
            Some(last) => Some(std::mem::replace(last, index)),
            None => self.repositories.insert(prefix.into(), index),
        };
        let offset = u32::try_from(self.bytes.len()).expect("a memtable is smaller than 4 GiB");
        let (key_length, value_length) = (key.len() as u16, value.len() as u16);
        self.entries.push(Entry { seqno, offset, key_length, value_length, previous });
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        let (entries, bytes, hash) = (&self.entries, &self.bytes, hash as u32);
        let has_key =
            |slot: &(u32, EntryIndex)| slot.0 == hash && entries[slot.1 as usize].get_key(bytes) == key;
        let slot = self.latest.entry(expand_hash(hash), has_key, |slot| expand_hash(slot.0));
        if let hash_table::Entry::Occupied(slot) = &slot {
            self.is_replaced[slot.get().1 as usize] = true;
        }
        slot.insert((hash, index));
        self.is_replaced.push(false);
    }

    /// Returns the latest value of `key`, which is empty for a tombstone.
    pub fn find_value(&self, key: &[u8], hash: u64) -> Option<&[u8]> {
        let has_key = |slot: &(u32, EntryIndex)| slot.0 == hash as u32 && self.get_key(slot.1) == key;
        let (_, index) = self.latest.find(expand_hash(hash as u32), has_key)?;
        Some(self.entries[*index as usize].get_value(&self.bytes))
    }

    /// Returns the key and the value of an entry, unless it is a tombstone or has been replaced.
    pub fn find_current_item(&self, index: EntryIndex) -> Option<(&[u8], &[u8])> {
        let entry = &self.entries[index as usize];
        (!self.is_replaced[index as usize] && entry.value_length > 0)
            .then(|| (entry.get_key(&self.bytes), entry.get_value(&self.bytes)))
    }

    pub fn find_last_entry(&self, prefix: &[u8]) -> Option<EntryIndex> {
        self.repositories.get(prefix).copied()
    }

    pub fn get_previous_entry(&self, index: EntryIndex) -> Option<EntryIndex> {
        self.entries[index as usize].previous
    }

    pub fn create_item(&self, index: EntryIndex) -> InternalValue {
        let entry = &self.entries[index as usize];
        match (entry.get_key(&self.bytes), entry.get_value(&self.bytes)) {
            (key, []) => InternalValue::new_tombstone(key, entry.seqno),
            (key, value) => InternalValue::from_components(key, value, entry.seqno, ValueType::Value),
        }
    }

    /// Iterates by ascending key and then by descending age, which is the order of the tree.
    pub fn iterate_sorted(&self) -> impl DoubleEndedIterator<Item = InternalValue> {
        let mut repositories: Vec<_> = self.repositories.iter().collect();
        repositories.sort_unstable();
        repositories.into_iter().flat_map(|(prefix, last)| {
            // The first bytes of the oid decide almost every comparison without a cache miss.
            let get_sort_key = |index| {
                let oid = &self.get_key(index)[prefix.len()..];
                (u64::from_be_bytes(*oid.first_chunk().expect("an oid has at least 20 bytes")), index)
            };
            let indexes = std::iter::successors(Some(*last), |index| self.get_previous_entry(*index));
            let mut sort_keys: Vec<_> = indexes.map(get_sort_key).collect();
            sort_keys.sort_unstable_by(|left, right| {
                let compare_keys = || self.get_key(left.1).cmp(self.get_key(right.1));
                left.0.cmp(&right.0).then_with(|| compare_keys().then(right.1.cmp(&left.1)))
            });
            sort_keys.into_iter().map(|(_, index)| self.create_item(index))
        })
    }

    fn get_key(&self, index: EntryIndex) -> &[u8] {
        self.entries[index as usize].get_key(&self.bytes)
    }
}

impl Entry {
    fn get_key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.offset as usize..][..self.key_length.into()]
    }

    fn get_value<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.offset as usize + usize::from(self.key_length)..][..self.value_length.into()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_keys_that_share_a_hash_and_their_first_bytes() {
        let create_key = |repository: u8, last_byte: u8| [&[repository][..], &[7; 19], &[last_byte]].concat();
        let writes: [(u8, u8, &[u8]); 5] =
            [(2, 1, b"a"), (1, 9, b"b"), (1, 3, b"c"), (1, 9, b""), (1, 3, b"d")];
        let mut buffer = ObjectBuffer::new();
        for (seqno, (repository, last_byte, value)) in writes.into_iter().enumerate() {
            buffer.add_entry(&create_key(repository, last_byte), 1, 0, value, seqno as SeqNo);
        }
        let items: Vec<_> =
            buffer.iterate_sorted().map(|item| (item.key.seqno, item.is_tombstone())).collect();
        assert_eq!(items, [(4, false), (2, false), (3, true), (1, false), (0, false)]);
        let current_values: Vec<_> =
            (0..5).filter_map(|index| Some(buffer.find_current_item(index)?.1)).collect();
        assert_eq!(current_values, [b"a", b"d"]);
        assert_eq!(buffer.find_value(&create_key(1, 3), 0), Some(&b"d"[..]));
        assert_eq!(buffer.find_value(&create_key(1, 9), 0), Some(&b""[..]));
        assert_eq!(buffer.find_value(&create_key(2, 9), 0), None);
    }
}
