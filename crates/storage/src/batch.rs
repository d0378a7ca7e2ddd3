//! Atomic changes to opaque key/value state.

use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::record::{decode_prefix, encode_into};

/// Maximum length of a state or metadata key. A longer key is a bug in the caller and panics.
pub const MAX_KEY_LENGTH: usize = 16 * 1024;

/// An atomic change to the opaque state of one repository. Operations apply in order.
#[derive(Clone, Debug, Default)]
pub struct StateBatch {
    /// A sequence of encoded [`Operation`] values.
    pub(crate) operations: Vec<u8>,
    pub(crate) digest: Option<u128>,
    pub(crate) collection_due_ms: Option<u64>,
}

/// A key and its new value. `None` deletes the key.
pub(crate) type Operation<'a> = (&'a [u8], Option<&'a [u8]>);

/// Serializes a slice with one copy instead of byte by byte.
struct ByteSlice<'a>(&'a [u8]);

impl serde::Serialize for ByteSlice<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl StateBatch {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn put_key(&mut self, key: &[u8], value: &[u8]) {
        self.add_operation((key, Some(value)));
    }

    pub fn delete_key(&mut self, key: &[u8]) {
        self.add_operation((key, None));
    }

    /// Records that the committed state changed and now has `digest`.
    pub fn set_digest(&mut self, digest: u128) {
        self.digest = Some(digest);
    }

    /// Records that objects may be unreachable from `due_time` on. The earliest pending time wins.
    pub fn schedule_collection(&mut self, due_time: SystemTime) {
        let due_ms = to_unix_ms(due_time);
        self.collection_due_ms = Some(self.collection_due_ms.map_or(due_ms, |other| other.min(due_ms)));
    }

    pub fn is_empty(&self) -> bool {
        self.operations.is_empty() && self.digest.is_none() && self.collection_due_ms.is_none()
    }

    pub(crate) fn add_operation(&mut self, (key, value): Operation<'_>) {
        assert!(key.len() <= MAX_KEY_LENGTH, "key length {} exceeds {MAX_KEY_LENGTH}", key.len());
        self.operations.reserve(key.len() + value.map_or(0, <[u8]>::len) + 16);
        encode_into(&(ByteSlice(key), value.map(ByteSlice)), &mut self.operations);
    }
}

pub(crate) fn iterate_operations(mut bytes: &[u8]) -> impl Iterator<Item = io::Result<Operation<'_>>> {
    std::iter::from_fn(move || {
        let input = std::mem::take(&mut bytes);
        (!input.is_empty()).then(|| {
            let (operation, remainder) = decode_prefix(input)?;
            bytes = remainder;
            Ok(operation)
        })
    })
}

pub(crate) fn to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
}

pub(crate) fn from_unix_ms(milliseconds: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(milliseconds)
}
