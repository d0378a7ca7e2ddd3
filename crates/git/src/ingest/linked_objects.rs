//! Separates the stored objects that a pack links at a new path from those that its trees keep in place.

use refquorum_types::ObjectId;

use crate::{ObjectKind, ObjectReader, OidMap, Result};

/// Where a replaced tree and its successor list an object. The greatest value counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LinkUse {
    Unpaired,
    InReplacedTree,
    InChangedEntry,
}

/// The targets of the links that leave a pack, other than commits, sorted by oid.
pub(super) struct LinkedObjects(Vec<(ObjectId, LinkUse)>);

impl LinkedObjects {
    pub(super) fn from_open_links(
        reader: &ObjectReader<'_>,
        open_links: &OidMap<ObjectKind>,
    ) -> Result<Self> {
        reader.charge_bytes(size_of::<(ObjectId, LinkUse)>() * open_links.len())?;
        let links = open_links.iter().filter(|(_, kind)| **kind != ObjectKind::Commit);
        let mut uses = Vec::with_capacity(open_links.len());
        uses.extend(links.map(|(oid, _)| (*oid, LinkUse::Unpaired)));
        uses.sort_unstable();
        Ok(Self(uses))
    }

    /// Ignores an object to which no link leaves the pack.
    pub(super) fn record_use(&mut self, oid: &ObjectId, link_use: LinkUse) {
        if let Ok(index) = self.0.binary_search_by_key(oid, |(oid, _)| *oid) {
            self.0[index].1 = self.0[index].1.max(link_use);
        }
    }

    /// Returns the objects that are not known to be unchanged entries only.
    pub(super) fn into_newly_linked_oids(self) -> Vec<ObjectId> {
        let uses = self.0.into_iter().filter(|(_, link_use)| *link_use != LinkUse::InReplacedTree);
        uses.map(|(oid, _)| oid).collect()
    }
}
