//! The error type of this crate.

use std::io;

use refquorum_types::ObjectId;

use crate::ObjectKind;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Every message is one line and may be shown to the client.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An object, link or delta base is not in the store. A replica that is behind can catch up and retry.
    #[error("missing object {oid}")]
    MissingObject { oid: ObjectId },
    /// A fetch names an object that is not in the store. No output has been written.
    #[error(
        "upload-pack: not our ref {oid}: the repository never had this object, or a collection has removed it"
    )]
    UnknownWant { oid: ObjectId },
    /// A `deepen-not` argument names no ref. No output has been written.
    #[error("unknown ref {name:?}")]
    UnknownRef { name: String },
    #[error("object {oid} is a {actual}, expected a {expected}")]
    WrongKind { oid: ObjectId, expected: ObjectKind, actual: ObjectKind },
    #[error("invalid {kind} {oid}: {reason}")]
    InvalidObject { oid: ObjectId, kind: ObjectKind, reason: String },
    #[error("invalid pack: {0}")]
    InvalidPack(String),
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    #[error("{actual} exceeds the limit {name}={limit}")]
    LimitExceeded { name: &'static str, limit: u64, actual: u64 },
    /// The request had no effect, and may succeed later.
    #[error("overloaded: other requests use memory_budget={capacity}")]
    MemoryShortage { capacity: u64 },
    /// The stored bytes are damaged, and [`crate::EntrySource::report_corruption`] has been called.
    #[error("stored object {oid} is corrupt")]
    CorruptEntry { oid: ObjectId },
    #[error("I/O error: {0}")]
    Io(#[from] io::Error),
}

impl Error {
    /// Returns whether the cause is the input, as opposed to a failure of this node or the connection.
    pub fn is_client_error(&self) -> bool {
        !matches!(self, Self::MemoryShortage { .. } | Self::CorruptEntry { .. } | Self::Io(_))
    }
}

/// A syntax error in bytes whose oid or offset only the caller knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SyntaxError(pub &'static str);

impl SyntaxError {
    /// Attributes the error to the object `oid`.
    pub fn attach_object(self, oid: &ObjectId, kind: ObjectKind) -> Error {
        Error::InvalidObject { oid: *oid, kind, reason: self.0.into() }
    }
}

pub(crate) fn check_limit(name: &'static str, limit: u64, actual: u64) -> Result<()> {
    if actual > limit { Err(Error::LimitExceeded { name, limit, actual }) } else { Ok(()) }
}

pub(crate) fn check_kind(oid: &ObjectId, expected: ObjectKind, actual: ObjectKind) -> Result<()> {
    if actual == expected { Ok(()) } else { Err(Error::WrongKind { oid: *oid, expected, actual }) }
}

/// Escapes and truncates client input for an error message.
pub(crate) fn quote_bytes(bytes: &[u8]) -> String {
    format!("\"{}\"", bytes[..bytes.len().min(200)].escape_ascii())
}
