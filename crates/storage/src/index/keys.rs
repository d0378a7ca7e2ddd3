//! The keys and values of the index. The first byte of a key selects its table.

use std::io;

use refquorum_git::packed::PackSize;
use refquorum_git::{EntryHeader, StoredEntry};
use refquorum_types::{
    GroupId, LogPosition, ObjectFormat, ObjectId, RepositoryId, RepositoryKey, RepositoryName,
};
use serde::{Deserialize, Serialize};

use crate::ObjectUsage;
use crate::error::create_corruption_error;

#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Table {
    /// Repository -> [`Schedule`].
    Schedule = b'c',
    /// Repository, encoded [`crate::objects::Damage`] -> that damage.
    Damage = b'd',
    /// Repository -> nothing, if it has ever had a state key. A lookup of an absent key ends at the Bloom
    /// filters, whereas a scan of an empty range reads a block of every run.
    Existence = b'e',
    /// File -> [`FileUsage`].
    File = b'f',
    /// Position -> repository and digest.
    Change = b'h',
    /// Repository -> [`crate::packs::Manifest`], if it has a pack.
    Packs = b'k',
    /// Key -> value.
    Metadata = b'm',
    /// Repository, oid -> [`Location`].
    Object = b'o',
    /// The single [`Progress`].
    Progress = b'p',
    /// Due time, repository -> nothing.
    DueQueue = b'q',
    /// Repository -> 1, while its objects are being deleted. The value is empty in formats 2 and 3.
    Removal = b'r',
    /// Repository, 0 -> position and digest. Repository, 1, key -> value.
    State = b's',
    /// Repository -> [`RepositoryUsage`].
    Usage = b'u',
    /// File, position -> [`Extent`].
    Extent = b'x',
}

const SYSTEM_TAG: u8 = 0;
const CATALOG_TAG: u8 = 1;
const SHA1_TAG: u8 = 2;
const SHA256_TAG: u8 = 3;

/// A key or key prefix. Its byte order is the order of its components.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(Vec<u8>);

impl Key {
    pub fn new(table: Table) -> Self {
        let mut bytes = Vec::with_capacity(96);
        bytes.push(table as u8);
        Self(bytes)
    }

    pub fn from_parts(prefix: &[u8], suffix: &[u8]) -> Self {
        Self([prefix, suffix].concat())
    }

    pub fn for_repository(table: Table, repository: &RepositoryId) -> Self {
        Self::new(table).add_repository(repository)
    }

    pub fn for_digest(repository: &RepositoryId) -> Self {
        Self::for_repository(Table::State, repository).add_bytes(&[0])
    }

    pub fn for_state(repository: &RepositoryId, key: &[u8]) -> Self {
        Self::for_repository(Table::State, repository).add_bytes(&[1]).add_bytes(key)
    }

    pub fn for_object(repository: &RepositoryId, oid: &ObjectId) -> Self {
        Self::for_repository(Table::Object, repository).add_bytes(oid.as_bytes())
    }

    pub fn for_extent(file: u64, extent: LogPosition) -> Self {
        Self::new(Table::Extent).add_number(file).add_number(extent.0)
    }

    pub fn for_due_collection(due_ms: u64, repository: &RepositoryId) -> Self {
        Self::new(Table::DueQueue).add_number(due_ms).add_repository(repository)
    }

    pub fn add_bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    pub fn add_number(self, number: u64) -> Self {
        self.add_bytes(&number.to_be_bytes())
    }

    pub fn add_group(self, group: GroupId) -> Self {
        self.add_bytes(&group.0.to_be_bytes())
    }

    pub fn add_catalog_prefix(self, name_prefix: &str) -> Self {
        self.add_bytes(&[CATALOG_TAG]).add_bytes(name_prefix.as_bytes())
    }

    pub fn add_repository(self, repository: &RepositoryId) -> Self {
        let key = self.add_group(repository.group);
        match &repository.key {
            RepositoryKey::System => key.add_bytes(&[SYSTEM_TAG]),
            RepositoryKey::CatalogEntry(name) => key.add_catalog_prefix(name.as_str()).add_bytes(&[0]),
            RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial } => {
                key.add_bytes(&[SHA1_TAG]).add_bytes(serial)
            }
            RepositoryKey::Git { object_format: ObjectFormat::Sha256, serial } => {
                key.add_bytes(&[SHA256_TAG]).add_bytes(serial)
            }
        }
    }
}

impl std::ops::Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

/// Decodes the repository at the start of `bytes`.
pub fn decode_repository(bytes: &[u8]) -> io::Result<RepositoryId> {
    let decode = || {
        let (group, remainder) = bytes.split_first_chunk()?;
        let (&tag, remainder) = remainder.split_first()?;
        let decode_git =
            |object_format| Some(RepositoryKey::Git { object_format, serial: *remainder.first_chunk()? });
        let key = match tag {
            SYSTEM_TAG => RepositoryKey::System,
            CATALOG_TAG => {
                let name = str::from_utf8(remainder.split(|byte| *byte == 0).next()?).ok()?;
                RepositoryKey::CatalogEntry(RepositoryName::parse_str(name).ok()?)
            }
            SHA1_TAG => decode_git(ObjectFormat::Sha1)?,
            SHA256_TAG => decode_git(ObjectFormat::Sha256)?,
            _ => return None,
        };
        Some(RepositoryId { group: GroupId(u32::from_be_bytes(*group)), key })
    };
    decode().ok_or_else(|| create_key_error(bytes))
}

/// Decodes the number at the start of `bytes`.
pub fn decode_number(bytes: &[u8]) -> io::Result<u64> {
    bytes.first_chunk().map(|bytes| u64::from_be_bytes(*bytes)).ok_or_else(|| create_key_error(bytes))
}

pub fn decode_oid(bytes: &[u8]) -> io::Result<ObjectId> {
    ObjectId::try_from(bytes).map_err(|_| create_key_error(bytes))
}

fn create_key_error(bytes: &[u8]) -> io::Error {
    create_corruption_error(format!("invalid index key suffix {}", bytes.escape_ascii()))
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The last record that the index contains.
    pub position: LogPosition,
    /// Greater than every file that a record has named, so that no number is used twice.
    pub next_file: u64,
    pub next_scrub_file: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Location {
    pub header: EntryHeader,
    pub file: u64,
    pub offset: u64,
}

impl Location {
    pub fn into_entry(self, oid: ObjectId) -> StoredEntry {
        StoredEntry { oid, header: self.header, file: self.file, offset: self.offset }
    }
}

/// The objects that consecutive records stored in a file. Some may since have moved or been deleted.
/// A file of the packed tier has one extent without oids.
#[derive(Serialize, Deserialize)]
pub struct Extent {
    pub repository: RepositoryId,
    pub oids: Vec<ObjectId>,
}

/// The indexed objects of one repository.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct RepositoryUsage {
    /// The count and the bytes of the young tier.
    pub object_count: u64,
    pub stored_bytes: u64,
    /// Bytes stored since the start of the last collection.
    pub added_bytes: u64,
    /// The bytes of packs exclude their indexes.
    #[serde(with = "refquorum_types::added_field")]
    pub segments: PackSize,
    #[serde(with = "refquorum_types::added_field")]
    pub branch_packs: PackSize,
    /// The part of `stored_bytes` that packing has copied but not yet deleted. Every deletion reduces it, and a
    /// collection counts it again.
    #[serde(with = "refquorum_types::added_field")]
    pub packed_young_bytes: u64,
}

impl RepositoryUsage {
    pub fn get_young_size(&self) -> PackSize {
        PackSize { object_count: self.object_count, byte_count: self.stored_bytes }
    }

    pub fn has_packs(&self) -> bool {
        self.segments.object_count + self.branch_packs.object_count > 0
    }

    /// Adds both tiers, after a division of the segments by `segment_divisor`.
    pub fn add_tiers(&self, segment_divisor: u64) -> ObjectUsage {
        let Self { object_count, stored_bytes, added_bytes, segments, branch_packs, packed_young_bytes } =
            *self;
        let stored_bytes = stored_bytes.saturating_sub(packed_young_bytes);
        ObjectUsage {
            object_count: object_count + branch_packs.object_count + segments.object_count / segment_divisor,
            stored_bytes: stored_bytes + branch_packs.byte_count + segments.byte_count / segment_divisor,
            added_bytes,
        }
    }
}

/// Counts the bytes of zlib streams in a data file. A file of the packed tier is live as a whole.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct FileUsage {
    pub total_bytes: u64,
    pub live_bytes: u64,
    pub is_hidden: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Schedule {
    pub earliest_due_ms: u64,
    pub latest_due_ms: u64,
    /// The last record that scheduled a collection.
    pub position: LogPosition,
    /// The earliest time that was scheduled since the last collection began, which that collection does not cover.
    #[serde(with = "refquorum_types::added_field")]
    pub next_due_ms: Option<u64>,
}
