//! The annotated tags of a repository by their targets, so that `include-tag` does not visit all of them.

use std::hash::{Hash, Hasher};

use parking_lot::RwLock;
use refquorum_types::{ObjectId, RefTarget};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128;

use super::RefSnapshot;
use crate::OidMap;

pub const TAGS_PREFIX: &str = "refs/tags/";
const BYTES_PER_TARGET: usize = 2 * size_of::<(ObjectId, SmallVec<[ObjectId; 1]>)>();

/// It may be updated while requests use it. They then include the tags of either state.
#[derive(Debug, Default)]
pub struct TagIndex(RwLock<Tags>);

#[derive(Debug, Default)]
struct Tags {
    /// A tag occurs once per ref.
    by_target: OidMap<SmallVec<[ObjectId; 1]>>,
    /// The sum of the hashes of the tags.
    digest: u128,
}

impl TagIndex {
    pub fn from_refs(refs: &dyn RefSnapshot) -> Self {
        let index = Self::default();
        refs.visit_refs(TAGS_PREFIX, &mut |_, target| index.replace_ref(None, Some(*target)));
        index
    }

    /// Applies the change of one ref under [`TAGS_PREFIX`].
    pub fn replace_ref(&self, old: Option<RefTarget>, new: Option<RefTarget>) {
        let Tags { by_target, digest } = &mut *self.0.write();
        if let Some(RefTarget { oid, peeled: Some(target) }) = old
            && let Some(tags) = by_target.get_mut(&target)
            && let Some(index) = tags.iter().position(|tag| *tag == oid)
        {
            tags.swap_remove(index);
            *digest = digest.wrapping_sub(xxh3_128(oid.as_bytes()));
            if tags.is_empty() {
                by_target.remove(&target);
            }
        }
        if let Some(RefTarget { oid, peeled: Some(target) }) = new {
            by_target.entry(target).or_default().push(oid);
            *digest = digest.wrapping_add(xxh3_128(oid.as_bytes()));
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.count_targets() * BYTES_PER_TARGET
    }

    pub(crate) fn count_targets(&self) -> usize {
        self.0.read().by_target.len()
    }

    pub(crate) fn list_targets(&self) -> Vec<ObjectId> {
        self.0.read().by_target.keys().copied().collect()
    }

    pub(crate) fn find_tags(&self, target: &ObjectId) -> SmallVec<[ObjectId; 1]> {
        self.0.read().by_target.get(target).cloned().unwrap_or_default()
    }
}

impl Hash for TagIndex {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.read().digest.hash(hasher);
    }
}
