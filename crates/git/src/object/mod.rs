//! Object hashing, and the syntax of commits, trees and tags.

mod commit;
mod tree;

use std::fmt;
use std::io::{self, Write};

use bytes::Bytes;
pub use commit::{Commit, Signature, Tag, encode_commit, encode_tag};
use refquorum_types::{ObjectFormat, ObjectId};
pub(crate) use tree::TreeDiff;
pub use tree::{FileMode, TreeEntry, TreeIterator, encode_tree};

use crate::error::quote_bytes;
use crate::{Error, ObjectKind, Result, SyntaxError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    pub kind: ObjectKind,
    pub data: Bytes,
}

impl ObjectKind {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Commit => "commit",
            Self::Tree => "tree",
            Self::Blob => "blob",
            Self::Tag => "tag",
        }
    }

    pub fn parse_bytes(name: &[u8]) -> Option<Self> {
        [Self::Commit, Self::Tree, Self::Blob, Self::Tag]
            .into_iter()
            .find(|kind| kind.as_str().as_bytes() == name)
    }
}

impl fmt::Display for ObjectKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// Computes an oid or a pack checksum from streamed data.
#[derive(Clone)]
pub(crate) struct Hasher(gix_hash::Hasher);

impl Hasher {
    pub(crate) fn new(format: ObjectFormat) -> Self {
        Self(gix_hash::hasher(format.to_hash_kind()))
    }

    /// Starts the hash of an object of `size` bytes.
    pub(crate) fn start_object(format: ObjectFormat, kind: ObjectKind, size: u64) -> Self {
        let mut hasher = Self::new(format);
        let mut header = io::Cursor::new([0; 32]);
        write!(header, "{kind} {size}\0").expect("an object header has at most 28 bytes");
        hasher.update(&header.get_ref()[..header.position() as usize]);
        hasher
    }

    pub(crate) fn update(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    pub(crate) fn finish_hash(self) -> Result<ObjectId> {
        self.0
            .try_finalize()
            .map_err(|_| Error::InvalidPack("data is part of a SHA-1 collision attack".into()))
    }
}

/// Computes the oid of an object. Fails only if `data` is part of a SHA-1 collision attack.
pub fn hash_object(format: ObjectFormat, kind: ObjectKind, data: &[u8]) -> Result<ObjectId> {
    let mut hasher = Hasher::start_object(format, kind, data.len() as u64);
    hasher.update(data);
    hasher.finish_hash()
}

/// Parses a full hexadecimal oid of `format`.
pub fn parse_oid(format: ObjectFormat, hex: &[u8]) -> Option<ObjectId> {
    if hex.len() == format.to_hash_kind().len_in_hex() { ObjectId::from_hex(hex).ok() } else { None }
}

/// Parses an oid in a request.
pub(crate) fn parse_request_oid(format: ObjectFormat, hex: &[u8]) -> Result<ObjectId> {
    parse_oid(format, hex).ok_or_else(|| {
        Error::InvalidRequest(format!("{} is not a {} oid", quote_bytes(hex), format.as_str()))
    })
}

/// Calls `visit_link` with the oid and the declared kind of every link of an object, except gitlinks.
pub fn visit_links(
    format: ObjectFormat,
    kind: ObjectKind,
    data: &[u8],
    mut visit_link: impl FnMut(ObjectId, ObjectKind),
) -> Result<(), SyntaxError> {
    match kind {
        ObjectKind::Blob => {}
        ObjectKind::Commit => {
            let commit = Commit::parse_bytes(format, data)?;
            visit_link(commit.tree, ObjectKind::Tree);
            commit.parents.iter().for_each(|parent| visit_link(*parent, ObjectKind::Commit));
        }
        ObjectKind::Tag => {
            let tag = Tag::parse_bytes(format, data)?;
            visit_link(tag.target, tag.target_kind);
        }
        ObjectKind::Tree => {
            for entry in TreeIterator::new(format, data) {
                let entry = entry?;
                if let Some(kind) = entry.mode.get_link_kind() {
                    visit_link(entry.oid, kind);
                }
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::process::Command;

    use super::*;

    /// The colliding messages are those of "SHA-1 is a Shambles", from the package of the `sha1dc` dependency.
    /// No published collision starts with an object header, so they are hashed without one.
    #[test]
    fn rejects_sha1_collision_attacks() {
        let arguments = ["metadata", "--offline", "--format-version=1", "--filter-platform=host-tuple"];
        let output = Command::new(env!("CARGO")).args(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let metadata: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let package =
            metadata["packages"].as_array().unwrap().iter().find(|package| package["name"] == "sha1dc");
        let data_directory =
            Path::new(package.unwrap()["manifest_path"].as_str().unwrap()).with_file_name("tests/data");
        for file_name in ["sha-mbles-1.bin", "sha-mbles-2.bin"] {
            let message = std::fs::read(data_directory.join(file_name)).unwrap();
            let hash_bytes = |data: &[u8]| {
                let mut hasher = Hasher::new(ObjectFormat::Sha1);
                data.chunks(100).for_each(|chunk| hasher.update(chunk));
                hasher.finish_hash()
            };
            let error = hash_bytes(&message).unwrap_err();
            assert!(
                error.is_client_error() && error.to_string().contains("collision attack"),
                "{file_name}: {error}"
            );
            assert!(hash_bytes(&message[1..]).is_ok(), "{file_name}");
        }
    }
}
