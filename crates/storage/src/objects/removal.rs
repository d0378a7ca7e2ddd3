//! Removes a whole repository in bounded memory.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::{ObjectStore, OidSet};
use crate::engine::Engine;
use crate::index::keys::{Key, Table, decode_oid};
use crate::pacing::Urgency;
use crate::packs::Manifest;
use crate::record::Header;

const DELETION_PAGE_LENGTH: usize = 2048;

impl ObjectStore {
    /// Removes the repositories of `stores`, which are sorted and distinct. They share two syncs of the log.
    pub(crate) fn remove_repositories(engine: &Engine, stores: &[Arc<Self>]) -> io::Result<()> {
        let _guards: Vec<_> =
            stores.iter().map(|store| (store.maintenance_lock.lock(), store.removal_lock.lock())).collect();
        for store in stores {
            store.overlay.write().is_removing = true;
            store.is_collection_scheduled.store(false, Ordering::SeqCst);
            engine.append_header(&Header::BeginRemoval { repository: store.repository.clone() });
        }
        engine.block_until_all_indexed()?;
        Self::finish_removals(engine, stores)?;
        stores.iter().for_each(|store| store.overlay.write().is_removing = false);
        Ok(())
    }

    pub(crate) fn finish_removals(engine: &Engine, stores: &[Arc<Self>]) -> io::Result<()> {
        stores.iter().try_for_each(|store| store.delete_all_objects())?;
        engine.block_until_all_indexed()
    }

    /// Deletes all objects. The remainder is not closed under links, so after a crash this runs again
    /// before the storage opens.
    fn delete_all_objects(&self) -> io::Result<()> {
        let prefix = Key::for_repository(Table::Object, &self.repository);
        let pacer = self.engine.write_load.create_pacer(Urgency::Background);
        self.engine.index.visit_pages(&prefix, DELETION_PAGE_LENGTH, &pacer, |page| {
            let oids: OidSet =
                page.iter().map(|(key, _)| decode_oid(&key[prefix.len()..])).collect::<Result<_, _>>()?;
            let record = self.encode_deletion(&oids);
            let position = self.delete_entries(&mut self.overlay.write(), oids, record);
            if page.len() < DELETION_PAGE_LENGTH { Ok(()) } else { self.engine.block_until_indexed(position) }
        })?;
        if self.load_packs()?.count_packs() > 0 {
            self.replace_manifest(Manifest::default(), || Ok(true))?;
        }
        self.engine.append_header(&Header::FinishRemoval { repository: self.repository.clone() });
        Ok(())
    }
}
