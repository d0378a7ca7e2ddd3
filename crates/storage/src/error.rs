//! The failures that callers handle, and the rule by which an I/O error means damage.

use std::io;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use refquorum_types::{ObjectId, RepositoryId};
use rustix::io::Errno;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("data directory {0} is locked by another process")]
    Locked(PathBuf),
    /// Durable records are lost. The caller must erase the directory and rebuild from peers.
    #[error("storage is corrupt: {0}")]
    Corrupt(String),
    #[error(
        "data directory has format version {actual}, but this release reads versions {} to {}: \
         see CHANGELOG.md for a release that reads it",
        supported.start(),
        supported.end()
    )]
    UnsupportedFormat { supported: RangeInclusive<u16>, actual: u16 },
    #[error("cannot open storage: {0}")]
    Io(#[source] io::Error),
}

impl From<io::Error> for OpenError {
    /// Inside this crate, `InvalidData` always means that stored bytes failed a check.
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData => Self::Corrupt(error.to_string()),
            _ => Self::Io(error),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum InsertError {
    #[error("{} prerequisites of the pack are missing, starting with {}", .0.len(), .0[0])]
    MissingPrerequisites(Vec<ObjectId>),
    #[error("invalid pack manifest: {0}")]
    InvalidManifest(String),
    #[error("the repository would have {size} bytes, which exceeds max_stored_size={limit}")]
    SizeLimit { size: u64, limit: u64 },
    #[error("whether the pack fits in max_stored_size={limit} depends on insertions in progress")]
    UndecidedSize { limit: u64 },
    #[error("the duplicates in the pack are too large for a bounded verification")]
    WouldBlock,
    #[error("cannot store the pack: {0}")]
    Io(#[from] io::Error),
}

/// Stored bytes that failed their checksum.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Corruption {
    /// The bytes of one object. [`ObjectStore::repair_pack`](crate::ObjectStore::repair_pack) replaces them.
    #[error("object {oid} of repository {repository:?} failed its checksum")]
    Object { repository: RepositoryId, oid: ObjectId },
    /// The index, so any state may be lost. The node must be rebuilt from peers.
    #[error("the index is damaged: {detail}")]
    Index { detail: String },
}

/// Returns whether a read failed because the file is deleted, truncated, unreadable or has a damaged inode. It must not be
/// applied to the error of a write, which never means damage, nor to a read that [`repeat_failed_read`] has not run.
pub(crate) fn is_data_loss(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        || is_device_error(error)
        || is_inode_damage(error)
}

/// Like [`is_data_loss`], and also true for stored bytes that failed a check.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    is_data_loss(error) || error.kind() == io::ErrorKind::InvalidData
}

/// Runs `read` again if its error suggests damage, because only a failure that repeats proves it.
pub(crate) fn repeat_failed_read<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    read().or_else(|error| if is_damage(&error) { read() } else { Err(error) })
}

/// Returns whether the device may have failed a read, which an outage of a whole disk causes too. The LSM tree reports
/// a read that ends before the failing sector as `UnexpectedEof`.
pub(crate) fn may_be_device_error(error: &io::Error) -> bool {
    is_data_loss(error) && error.kind() != io::ErrorKind::NotFound && !is_inode_damage(error)
}

/// Returns whether the file system has found its own metadata of a file corrupt, as ext4 and XFS report it. The file
/// may then be neither readable nor removable until a check of the file system.
pub(crate) fn is_inode_damage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::BADMSG | Errno::UCLEAN))
}

pub(crate) fn is_device_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// Runs [`repeat_failed_read`] on the log or the index, and gives damage the kind `InvalidData`. An error that
/// `is_inconclusive` is returned unchanged: only [`crate::bad_sectors`] can attribute it to damage.
pub(crate) fn read_or_prove_damage<T>(
    name: &str,
    is_inconclusive: fn(&io::Error) -> bool,
    read: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    repeat_failed_read(read).map_err(|error| match is_damage(&error) && !is_inconclusive(&error) {
        true => create_corruption_error(format!("cannot read {name}: {error}")),
        false => error,
    })
}

/// Describes stored bytes that failed a check.
pub(crate) fn create_corruption_error(detail: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, detail.into())
}

pub(crate) fn create_stopped_error() -> io::Error {
    io::Error::other("the storage has stopped")
}
