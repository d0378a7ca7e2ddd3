//! Finds a base for the large whole objects of a branch pack, without a search and without reading every commit.

use refquorum_types::ObjectId;

use crate::object::{TreeDiff, TreeEntry};
use crate::{ObjectKind, ObjectReader, OidMap, Result, StoredEntry};

/// A smaller whole tree is not worth a delta.
const MIN_TREE_SIZE: u64 = 2048;
/// A smaller compressed blob is not worth the comparison of its commit with the parent.
const MIN_BLOB_STREAM_SIZE: u64 = 64 << 10;
/// Bounds the comparisons for one push.
const MAX_COMMIT_COUNT: usize = 64;

/// Gets the entries in the order of their locations, in which the commits of a push precede its blobs.
#[derive(Default)]
pub(super) struct SimilarObjects {
    /// The last whole tree, by its first name and the logarithm of its size.
    trees: foldhash::HashMap<(Vec<u8>, u32), ObjectId>,
    /// The last consecutive commits, until they are compared.
    commits: Vec<ObjectId>,
    follows_commit: bool,
    /// The previous version of each object that the compared commits have changed.
    previous_oids: OidMap<ObjectId>,
}

impl SimilarObjects {
    pub(super) fn find_similar_oid(
        &mut self,
        reader: &ObjectReader<'_>,
        entry: &StoredEntry,
    ) -> Result<Option<ObjectId>> {
        let StoredEntry { oid, header, .. } = *entry;
        let follows_commit = std::mem::replace(&mut self.follows_commit, header.kind == ObjectKind::Commit);
        match header.kind {
            ObjectKind::Commit => {
                if !follows_commit {
                    self.commits.clear();
                    self.previous_oids = OidMap::default();
                }
                self.commits.extend((self.commits.len() < MAX_COMMIT_COUNT).then_some(oid));
                Ok(None)
            }
            ObjectKind::Tree if header.delta.is_none() && header.size >= MIN_TREE_SIZE => {
                let data = reader.resolve_entry(entry)?.object.data;
                let first_name = &data[..memchr::memchr(0, &data).unwrap_or(0)];
                Ok(self.trees.insert((first_name.to_vec(), data.len().ilog2()), oid))
            }
            ObjectKind::Blob if header.delta.is_none() && header.compressed_size >= MIN_BLOB_STREAM_SIZE => {
                while let Some(commit) = self.commits.pop() {
                    self.compare_commit(reader, &commit)?;
                }
                Ok(self.previous_oids.get(&oid).copied())
            }
            _ => Ok(None),
        }
    }

    fn compare_commit(&mut self, reader: &ObjectReader<'_>, commit: &ObjectId) -> Result<()> {
        let (tree, parent) =
            reader.load_commit(commit, |commit| (commit.tree, commit.parents.first().copied()))?;
        let Some(parent) = parent else { return Ok(()) };
        let mut pending = vec![(tree, reader.load_commit(&parent, |parent| parent.tree)?)];
        while let Some((oid, old_oid)) = pending.pop() {
            let (data, old_data) =
                (reader.load_data(&oid, ObjectKind::Tree)?, reader.load_data(&old_oid, ObjectKind::Tree)?);
            for change in TreeDiff::new(reader.get_object_format(), &old_data, &data) {
                let change = change.map_err(|error| error.attach_object(&oid, ObjectKind::Tree))?;
                if let [Some((old_oid, old_kind)), Some((new_oid, kind))] =
                    [change.old, change.new].map(|entry| entry.and_then(TreeEntry::get_link))
                    && kind == old_kind
                    && self.previous_oids.insert(new_oid, old_oid).is_none()
                    && kind == ObjectKind::Tree
                {
                    pending.push((new_oid, old_oid));
                }
            }
        }
        Ok(())
    }
}
