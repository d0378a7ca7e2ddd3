//! Builds a commit from file changes.
use crate::object::{FileMode, Signature};
use crate::*;
use bytes::Bytes;
use refquorum_types::ObjectId;
#[derive(Clone, Debug)]
pub enum FileChange {
    Write { path: Vec<u8>, mode: FileMode, content: Bytes },
    Delete { path: Vec<u8> },
}
#[derive(Clone, Debug)]
pub struct CommitRequest {
    pub parent: Option<ObjectId>,
    pub changes: Vec<FileChange>,
    pub author: Signature,
    pub committer: Signature,
    pub message: String,
}
#[derive(Clone, Debug)]
pub struct BuiltCommit {
    pub oid: ObjectId,
    pub tree: ObjectId,
    /// A thin pack of the new objects, for [`index_pack`].
    pub pack: Bytes,
}
pub fn build_commit(reader: &ObjectReader<'_>, request: &CommitRequest) -> Result<BuiltCommit> {
    todo!()
}
