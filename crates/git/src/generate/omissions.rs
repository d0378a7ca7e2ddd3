//! The entries of the copied ranges that a pack omits. See `journal/range-omissions.md`.

use refquorum_types::ObjectId;

use super::PackSpecification;
use super::objects::visit_entries;
use super::writer::PackOutput;
use crate::memory::PeakSize;
use crate::{BYTES_PER_OID, ObjectKind, ObjectReader, OidSet, Result, StoredEntry};

pub(super) enum Omissions {
    None,
    /// Blobs of this size or more. The receiver may lack them, so they are no delta bases.
    LargeBlobs(u64),
    /// Objects that the receiver has, and accepts as delta bases.
    ReceiverObjects(OidSet),
}

impl Omissions {
    /// Lists the shallow `commits`, and the objects of `kinds` in their trees.
    pub(super) fn from_shallow_commits(
        reader: &ObjectReader<'_>,
        commits: &[ObjectId],
        kinds: &[ObjectKind],
        output: &mut PackOutput<'_>,
    ) -> Result<Self> {
        // The pack has none of these trees, and copies their earlier versions without reading them.
        let reader = ObjectReader { caches_entries: false, caches_delta_results: false, ..*reader };
        let (mut oids, mut trees) = (OidSet::from_iter(commits.iter().copied()), Vec::new());
        let peak_size = PeakSize::default();
        for commit in commits.iter().filter(|_| kinds.contains(&ObjectKind::Tree)) {
            let tree = reader.load_commit(commit, |commit| commit.tree)?;
            trees.extend(oids.insert(tree).then_some(tree));
        }
        while let Some(tree) = trees.pop() {
            visit_entries(&reader, &tree, |(oid, kind)| {
                if kinds.contains(&kind) && oids.insert(oid) && kind == ObjectKind::Tree {
                    trees.push(oid);
                }
                output.keep_alive()
            })?;
            let size = BYTES_PER_OID * oids.len() + 2 * size_of_val(&trees[..]);
            reader.charge_bytes(peak_size.record_size(size))?;
        }
        Ok(Self::ReceiverObjects(oids))
    }

    pub(super) fn has_entry(&self, entry: &StoredEntry) -> bool {
        match self {
            Self::LargeBlobs(limit) => entry.header.kind == ObjectKind::Blob && entry.header.size >= *limit,
            _ => self.is_at_receiver(&entry.oid),
        }
    }

    pub(super) fn is_at_receiver(&self, oid: &ObjectId) -> bool {
        matches!(self, Self::ReceiverObjects(oids) if oids.contains(oid))
    }
}

/// Returns whether the haves are exactly the shallow commits, and the wants include all their parents.
pub(super) fn is_depth_one_unshallow(
    reader: &ObjectReader<'_>,
    specification: &PackSpecification,
) -> Result<bool> {
    let PackSpecification { wants, haves, shallow_commits, .. } = specification;
    let shallow_oids: OidSet = shallow_commits.iter().copied().collect();
    if shallow_oids.is_empty() || shallow_oids != haves.iter().map(|(oid, _)| *oid).collect() {
        return Ok(false);
    }
    let (want_oids, mut has_parent) = (OidSet::from_iter(wants.iter().map(|(oid, _)| *oid)), false);
    for commit in shallow_commits {
        let parents = reader.load_commit(commit, |commit| commit.parents)?;
        if !parents.iter().all(|parent| want_oids.contains(parent)) {
            return Ok(false);
        }
        has_parent |= !parents.is_empty();
    }
    Ok(has_parent)
}
