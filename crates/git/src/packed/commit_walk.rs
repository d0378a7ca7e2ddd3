//! Lists the trees and blobs that a commit adds to its first parent, each after all that it links to.

use refquorum_types::ObjectId;

use crate::object::{TreeDiff, TreeEntry};
use crate::{ObjectKind, ObjectReader, Result, StoredEntry};

/// A frame with more links in the frames below it drops its own, and later compares its trees again.
const MAX_LISTED_LINK_COUNT: usize = 1 << 18;

/// An object, and the one at the same path in the parent.
type Link = (ObjectId, Option<ObjectId>);

/// A tree whose changed entries are being visited, last first.
struct Frame {
    entry: StoredEntry,
    previous_oid: Option<ObjectId>,
    /// The first `remaining_count` results of [`list_changed_links`], or empty if they were dropped.
    links: Vec<Link>,
    remaining_count: usize,
}

pub(super) struct CommitWalk {
    root: Option<Link>,
    frames: Vec<Frame>,
    max_listed_link_count: usize,
}

fn list_changed_links(
    reader: &ObjectReader<'_>,
    tree: &StoredEntry,
    previous_oid: Option<ObjectId>,
) -> Result<Vec<Link>> {
    let old_data = previous_oid.map(|oid| reader.load_data(&oid, ObjectKind::Tree)).transpose()?;
    let (data, mut links) = (reader.resolve_entry(tree)?.object.data, Vec::new());
    for change in TreeDiff::new(reader.get_object_format(), &old_data.unwrap_or_default(), &data) {
        let change = change.map_err(|error| error.attach_object(&tree.oid, ObjectKind::Tree))?;
        let [old_oid, new_oid] =
            [change.old, change.new].map(|entry| entry.and_then(TreeEntry::get_link).map(|(oid, _)| oid));
        links.extend(new_oid.map(|new_oid| (new_oid, old_oid)));
    }
    Ok(links)
}

impl CommitWalk {
    pub(super) fn start_walk(reader: &ObjectReader<'_>, commit: &ObjectId) -> Result<Self> {
        let (tree, parent) =
            reader.load_commit(commit, |commit| (commit.tree, commit.parents.first().copied()))?;
        let parent_tree =
            parent.map(|parent| reader.load_commit(&parent, |parent| parent.tree)).transpose()?;
        Ok(Self {
            root: Some((tree, parent_tree)),
            frames: Vec::new(),
            max_listed_link_count: MAX_LISTED_LINK_COUNT,
        })
    }

    /// Returns the next object with its previous version. `is_added` must hold for the earlier results, and for all that
    /// the parent or an added object reaches.
    pub(super) fn find_next_object(
        &mut self,
        reader: &ObjectReader<'_>,
        is_added: impl Fn(&ObjectId) -> Result<bool>,
    ) -> Result<Option<(StoredEntry, Option<ObjectId>)>> {
        loop {
            let link = match self.frames.last_mut() {
                None => self.root.take(),
                Some(frame) => frame.take_link(reader)?,
            };
            let Some((oid, previous_oid)) = link else {
                return Ok(self.frames.pop().map(|frame| (frame.entry, frame.previous_oid)));
            };
            if is_added(&oid)? {
                continue;
            }
            let entry = reader.get_entry(&oid)?;
            if entry.header.kind != ObjectKind::Tree {
                return Ok(Some((entry, previous_oid)));
            }
            let links = list_changed_links(reader, &entry, previous_oid)?;
            self.frames.push(Frame { entry, previous_oid, remaining_count: links.len(), links });
            self.limit_outer_frames();
        }
    }

    /// A frame drops its links only for many links below it, which bounds the repeated comparisons.
    fn limit_outer_frames(&mut self) {
        let mut link_count = 0;
        for frame in self.frames.iter_mut().rev() {
            if link_count > self.max_listed_link_count {
                frame.links = Vec::new();
            }
            link_count += frame.links.capacity();
        }
    }
}

impl Frame {
    fn take_link(&mut self, reader: &ObjectReader<'_>) -> Result<Option<Link>> {
        if self.links.len() < self.remaining_count {
            self.links = list_changed_links(reader, &self.entry, self.previous_oid)?;
            self.links.truncate(self.remaining_count);
        }
        self.remaining_count = self.remaining_count.saturating_sub(1);
        Ok(self.links.pop())
    }
}

#[cfg(test)]
mod tests {
    use refquorum_types::ObjectFormat;

    use super::*;
    use crate::object::{FileMode, encode_tree};
    use crate::{CacheKey, MemorySource, ObjectCache};

    /// Appends the new objects to `oids`, each after its links, and returns the tree.
    fn insert_tree(source: &MemorySource, depth: u32, oids: &mut Vec<ObjectId>) -> ObjectId {
        let insert_entry = |name: &'static [u8]| match depth {
            0 => {
                oids.push(source.insert_object(ObjectKind::Blob, &oids.len().to_be_bytes()).unwrap());
                TreeEntry { mode: FileMode::FILE, name, oid: oids[oids.len() - 1] }
            }
            _ => TreeEntry { mode: FileMode::TREE, name, oid: insert_tree(source, depth - 1, oids) },
        };
        let mut entries: Vec<_> = b"cba".chunks(1).map(insert_entry).collect();
        oids.push(source.insert_object(ObjectKind::Tree, &encode_tree(&mut entries)).unwrap());
        oids[oids.len() - 1]
    }

    #[test]
    fn lists_each_object_after_its_links_although_frames_drop_theirs() {
        let (source, cache, mut expected) =
            (MemorySource::new(ObjectFormat::Sha1), ObjectCache::new(0), Vec::new());
        let (tree, reader) =
            (insert_tree(&source, 4, &mut expected), ObjectReader::new(&source, &cache, CacheKey(0)));
        let mut walk = CommitWalk { root: Some((tree, None)), frames: Vec::new(), max_listed_link_count: 4 };
        let mut actual = Vec::new();
        while let Some((entry, _)) = walk.find_next_object(&reader, |_| Ok(false)).unwrap() {
            actual.push(entry.oid);
            assert!(walk.frames.iter().filter(|frame| !frame.links.is_empty()).count() <= 2);
        }
        assert_eq!(actual, expected);
    }
}
