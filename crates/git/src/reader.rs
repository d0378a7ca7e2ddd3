//! Reads objects from an [`EntrySource`].
use crate::object::FileMode;
use crate::*;
use refquorum_types::{ObjectFormat, ObjectId, RefTarget};
use std::io::Write;
/// Reads one repository. It only borrows, so build one wherever it is needed.
#[derive(Clone, Copy)]
pub struct ObjectReader<'a> {
    source: &'a dyn EntrySource,
    cache: &'a ObjectCache,
    cache_key: CacheKey,
}
impl<'a> ObjectReader<'a> {
    pub fn new(source: &'a dyn EntrySource, cache: &'a ObjectCache, cache_key: CacheKey) -> Self {
        Self { source, cache, cache_key }
    }
    pub fn get_object_format(&self) -> ObjectFormat {
        self.source.get_object_format()
    }
    /// Returns the kind and size of `oid`, or `None` if it is not stored.
    pub fn find_header(&self, oid: &ObjectId) -> Result<Option<EntryHeader>> {
        todo!()
    }
    /// Reads a whole object into memory. Fails with [`Error::MissingObject`] if it is not stored.
    pub fn read_object(&self, oid: &ObjectId) -> Result<Object> {
        todo!()
    }
    /// Writes the content of an object of any size in bounded memory.
    pub fn stream_object(&self, oid: &ObjectId, output: &mut dyn Write) -> Result<()> {
        todo!()
    }
    /// Returns the kind of `oid` and the value for a ref that points to it.
    pub fn peel_object(&self, oid: &ObjectId) -> Result<(ObjectKind, RefTarget)> {
        todo!()
    }
    /// Looks up a slash-separated `path` under a commit, tag or tree. An empty path is the root tree.
    pub fn find_path(&self, root: &ObjectId, path: &[u8]) -> Result<Option<(FileMode, ObjectId)>> {
        todo!()
    }
    /// Returns the header and zlib stream of `entry` as a whole entry. Deltas are at most 16 MiB resolved.
    pub fn encode_whole_entry(&self, entry: &StoredEntry) -> Result<(EntryHeader, Vec<u8>)> {
        todo!()
    }
}
