//! Peels the tags of a pack that is not stored yet.

use std::sync::atomic::AtomicU64;

use refquorum_types::{ObjectId, RefTarget};

use super::PackOverlay;
use crate::content::Content;
use crate::ingest::table::EntryList;
use crate::{CheckLevel, IndexedPack, ObjectKind, ObjectReader, Result};

impl ObjectReader<'_> {
    /// Returns the results of [`Self::peel_new_target`] for `oids`, as if the validated `pack` were stored.
    pub fn peel_unstored_targets(
        &self,
        pack: &IndexedPack,
        oids: &[ObjectId],
        level: CheckLevel,
    ) -> Result<Vec<(ObjectKind, RefTarget)>> {
        let mut entries = EntryList::default();
        for entry in &pack.manifest.entries {
            entries.insert_entry(*entry);
        }
        let overlay = PackOverlay {
            pack: &Content::open_pack(&pack.data),
            entries: &entries,
            store: self.source,
            inflated_size: &AtomicU64::new(0),
            max_inflated_size: u64::MAX,
        };
        let reader = ObjectReader { source: &overlay, ..*self };
        oids.iter().map(|oid| reader.peel_new_target(oid, level)).collect()
    }
}
