//! Identifiers and names that every refquorum crate shares.

mod actor;
mod cluster_version;
pub mod encoding;
mod group;
mod ref_name;
mod ref_pattern;
mod repository;

pub use actor::{Actor, InvalidSubject, LandingActor, Subject};
pub use cluster_version::ClusterVersion;
pub use encoding::added_field;
pub use gix_hash::ObjectId;
pub use group::{Epoch, Group, GroupId, NodeId, QUORUM_SIZE, SEAT_COUNT, Seat};
pub use ref_name::{InvalidRefName, MAX_REF_NAME_DEPTH, MAX_REF_NAME_LENGTH, RefName, iterate_ancestors};
pub use ref_pattern::RefPattern;
pub use repository::{
    InvalidRepositoryName, ObjectFormat, RepositoryId, RepositoryKey, RepositoryName, TransferState,
};

use serde::{Deserialize, Serialize};

/// Orders the records of one node's log. A later record has a greater position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition(pub u64);

/// The object that a ref points to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefTarget {
    pub oid: ObjectId,
    /// The fully peeled object if `oid` is an annotated tag, so that a listing reads no object.
    pub peeled: Option<ObjectId>,
}
