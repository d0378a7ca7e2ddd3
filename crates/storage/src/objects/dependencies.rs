//! Verifies the stored objects on which a pack relies: its prerequisites, its delta bases, and the chains of both.
//!
//! The replica may be one of only three that vote for the pack. See `journal/bugs/b435-damaged-delta-base.md`.

use std::io;

use refquorum_git::{EntrySource, PackManifest, StoredEntry};

use super::duplicates::{READ_COST_BYTES, Verification};
use super::{ObjectStore, OidSet};
use crate::InsertError;

/// The most bytes whose CRC [`Verification::Bounded`] checks.
const MAX_BOUNDED_COST_BYTES: u64 = 1 << 20;

impl ObjectStore {
    /// Returns whether an insertion of `manifest` reads at most `max_cost_bytes` of the entries on which it relies.
    pub fn has_dependencies_within(&self, manifest: &PackManifest, max_cost_bytes: u64) -> io::Result<bool> {
        self.visit_dependencies(manifest, max_cost_bytes, |_| Ok(()))
    }

    /// Records each damaged entry on which `manifest` relies, so that the replica votes for nothing that reaches it.
    pub(super) fn verify_dependencies(
        &self,
        manifest: &PackManifest,
        verification: Verification,
    ) -> Result<(), InsertError> {
        let max_cost_bytes = match verification {
            Verification::Bounded => MAX_BOUNDED_COST_BYTES,
            Verification::Unbounded => u64::MAX,
        };
        // Whatever has moved an entry since its lookup has verified it.
        let verify_entry = |entry: &StoredEntry| match self.verify_stream(entry, |_| Ok(()))? {
            true => Ok(()),
            false => self.report_if_current(entry),
        };
        match self.visit_dependencies(manifest, max_cost_bytes, verify_entry)? {
            true => Ok(()),
            false => Err(InsertError::WouldBlock),
        }
    }

    /// Skips absent objects. Returns false instead of visiting an entry with which the cost exceeds `max_cost_bytes`.
    fn visit_dependencies(
        &self,
        manifest: &PackManifest,
        max_cost_bytes: u64,
        mut visit_entry: impl FnMut(&StoredEntry) -> io::Result<()>,
    ) -> io::Result<bool> {
        let mut pack_oids: Vec<_> = manifest.entries.iter().map(|entry| &entry.oid).collect();
        pack_oids.sort_unstable();
        let bases = manifest.entries.iter().filter_map(|entry| Some(entry.header.delta?.base));
        let external_bases = bases.filter(|base| pack_oids.binary_search(&base).is_err());
        let prerequisites = manifest.prerequisites.iter().map(|oid| (*oid, false));
        let (mut visited_bases, mut cost_bytes) = (OidSet::default(), 0);
        for (mut oid, mut is_base) in external_bases.map(|base| (base, true)).chain(prerequisites) {
            while !is_base || visited_bases.insert(oid) {
                let entry = if is_base { self.find_base(&oid)? } else { self.find_entry(&oid)? };
                let Some(entry) = entry else { break };
                cost_bytes += entry.header.compressed_size + READ_COST_BYTES;
                if cost_bytes > max_cost_bytes {
                    return Ok(false);
                }
                visit_entry(&entry)?;
                let Some(delta) = entry.header.delta else { break };
                (oid, is_base) = (delta.base, true);
            }
        }
        Ok(true)
    }
}
