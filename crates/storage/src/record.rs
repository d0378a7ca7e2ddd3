//! The records of the log: two lengths, an encoded [`Header`] and raw data.

use bytes::Bytes;
use refquorum_git::PackEntry;
pub use refquorum_types::encoding::{decode_prefix, decode_value, encode_into, encode_value};
use refquorum_types::{LogPosition, ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::packs::Manifest;

/// The order of the variants is the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Damage {
    /// An entry that reads of this object use.
    Object(ObjectId),
    /// The pack in this data file.
    Pack(u64),
    /// The pack index or the locator in this data file.
    PackIndex(u64),
}

/// The lengths of the header and of the data, as two little-endian `u32` values.
const PREFIX_BYTES: usize = 8;

/// The order of the variants and of their fields is the stored format. Add new variants at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Header {
    /// The data is a sequence of operations on the state of `repository`.
    UpdateState {
        repository: RepositoryId,
        digest: Option<u128>,
        collection_due_ms: Option<u64>,
    },
    /// The data is a sequence of operations on the node metadata.
    UpdateMetadata,
    /// The data, if any, belongs in the data file at `data_offset`.
    StoreObjects(StoreObjects),
    /// Makes the entries in a hidden file visible.
    PublishFile {
        file: u64,
    },
    /// Deletes an extent of a hidden file whose insertion failed, with its entries.
    DiscardExtent {
        file: u64,
        extent: LogPosition,
    },
    /// Forgets a data file that holds no live entry.
    RemoveFile {
        file: u64,
    },
    DeleteObjects {
        repository: RepositoryId,
        oids: Vec<ObjectId>,
    },
    FinishCollection {
        repository: RepositoryId,
        start_position: LogPosition,
        start_ms: u64,
        /// The bytes of the young entries that a pack has too, if the collection has counted them.
        #[serde(with = "refquorum_types::added_field")]
        packed_young_bytes: Option<u64>,
    },
    /// Deletes the state of `repository`. Its objects are unusable until `FinishRemoval`.
    BeginRemoval {
        repository: RepositoryId,
        /// False in formats 2 and 3, which could store the repository again before `FinishRemoval`.
        #[serde(with = "refquorum_types::added_field")]
        precedes_reuse: bool,
    },
    FinishRemoval {
        repository: RepositoryId,
    },
    /// The scrub resumes at `next_file` after a restart.
    AdvanceScrub {
        next_file: u64,
    },
    /// Like `StoreObjects`, for copies of entries that the index locates in `source_file`.
    MoveObjects {
        source_file: u64,
        store: StoreObjects,
    },
    /// Restarts the count of the bytes that no collection has examined.
    BeginCollection {
        repository: RepositoryId,
    },
    /// The files of `manifest` are durable. Those that only the previous one has are forgotten.
    ReplacePacks {
        repository: RepositoryId,
        manifest: Manifest,
        /// The bytes of the young entries of which `manifest` has the first packed copy.
        #[serde(with = "refquorum_types::added_field")]
        packed_young_bytes: u64,
    },
    UpdateDamage {
        repository: RepositoryId,
        damage: Damage,
        is_present: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreObjects {
    pub repository: RepositoryId,
    pub file: u64,
    /// The offsets of `entries` are relative to this offset.
    pub data_offset: u64,
    /// Bytes that the file gains, including those of duplicates, which are not in `entries`.
    pub added_file_bytes: u64,
    pub entries: Vec<PackEntry>,
    /// Whether the index may already have some of the oids.
    pub replaces_entries: bool,
    pub is_hidden: bool,
}

/// An encoded record. The data is separate so that a pack is not copied under a lock.
pub struct Record {
    head: Vec<u8>,
    data: Bytes,
    external_data: Option<ExternalData>,
}

/// Bytes of a data file that are not in the log. They are synced before their record is written.
pub struct ExternalData {
    pub file: u64,
    pub offset: u64,
    pub bytes: Bytes,
}

impl Record {
    pub fn new(header: &Header, data: Bytes) -> Self {
        let mut head = Vec::with_capacity(if matches!(header, Header::StoreObjects(_)) { 1024 } else { 64 });
        head.resize(PREFIX_BYTES, 0);
        encode_into(header, &mut head);
        let lengths = [head.len() - PREFIX_BYTES, data.len()];
        for (field, length) in head.chunks_exact_mut(4).zip(lengths) {
            let length = u32::try_from(length).expect("a log record is smaller than 4 GiB");
            field.copy_from_slice(&length.to_le_bytes());
        }
        Self { head, data, external_data: None }
    }

    pub fn with_external_data(header: &Header, external_data: ExternalData) -> Self {
        Self { external_data: Some(external_data), ..Self::new(header, Bytes::new()) }
    }

    pub fn get_external_data(&self) -> Option<&ExternalData> {
        self.external_data.as_ref()
    }

    pub fn get_external_length(&self) -> u64 {
        self.external_data.as_ref().map_or(0, |data| data.bytes.len() as u64)
    }

    pub fn get_length(&self) -> u64 {
        (self.head.len() + self.data.len()) as u64
    }

    pub fn get_parts(&self) -> [&[u8]; 2] {
        [&self.head, &self.data]
    }

    /// Returns the encoded header and the data.
    pub fn get_fields(&self) -> (&[u8], &[u8]) {
        (&self.head[PREFIX_BYTES..], &self.data)
    }
}

/// Splits the first record of `stream` into its encoded header, its data and the remaining stream.
/// Returns `None` if the record is incomplete.
pub fn split_record(stream: &[u8]) -> Option<(&[u8], &[u8], &[u8])> {
    let (header_length, stream) = stream.split_first_chunk()?;
    let (data_length, stream) = stream.split_first_chunk()?;
    let (header, stream) = stream.split_at_checked(u32::from_le_bytes(*header_length) as usize)?;
    let (data, stream) = stream.split_at_checked(u32::from_le_bytes(*data_length) as usize)?;
    Some((header, data, stream))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use refquorum_git::{EntryHeader, ObjectKind};

    use super::*;
    use crate::StateBatch;
    use crate::batch::iterate_operations;

    fn create_samples() -> Vec<(Header, Vec<u8>)> {
        let oid = ObjectId::from_bytes_or_panic(&[7; 20]);
        let header =
            EntryHeader { kind: ObjectKind::Blob, size: 9, delta: None, compressed_size: 5, crc32: 1 };
        let mut batch = StateBatch::new();
        batch.put_key(b"key", b"value");
        batch.delete_key(b"other");
        let repository = RepositoryId::SYSTEM;
        let store = StoreObjects {
            repository: repository.clone(),
            file: 2,
            data_offset: 300,
            added_file_bytes: 5,
            entries: vec![PackEntry { oid, header, offset: 0 }; 3],
            replaces_entries: false,
            is_hidden: false,
        };
        vec![
            (Header::StoreObjects(store), b"bytes".to_vec()),
            (Header::DeleteObjects { repository: repository.clone(), oids: vec![oid; 4] }, Vec::new()),
            (Header::UpdateState { repository, digest: Some(5), collection_due_ms: None }, batch.operations),
        ]
    }

    #[test]
    fn parses_complete_records_only() {
        for (header, data) in create_samples() {
            let bytes = Record::new(&header, data.clone().into()).get_parts().concat();
            let (actual_header, actual_data, remainder) = split_record(&bytes).unwrap();
            assert_eq!(decode_value::<Header>(actual_header).unwrap(), header);
            assert_eq!((actual_data, remainder.len()), (&data[..], 0));
            assert!((0..bytes.len()).all(|length| split_record(&bytes[..length]).is_none()));
        }
    }

    #[test]
    fn survives_mutated_records() {
        let mut random = StdRng::seed_from_u64(1);
        let mut rejected_count = 0;
        for (header, data) in create_samples() {
            let original = Record::new(&header, data.into()).get_parts().concat();
            for _ in 0..20_000 {
                let mut bytes = original.clone();
                for _ in 0..random.random_range(1..6) {
                    let index = random.random_range(0..bytes.len());
                    bytes[index] = if random.random() { 0xff } else { random.random() };
                }
                let Some((header, data, _)) = split_record(&bytes) else { continue };
                rejected_count += usize::from(decode_value::<Header>(header).is_err());
                assert!(iterate_operations(data).count() <= data.len());
            }
        }
        assert!(rejected_count > 1000, "rejected_count={rejected_count}");
    }
}
