//! Removes a whole repository in bounded memory.

use std::io;

use super::{ObjectStore, OidSet};
use crate::index::keys::{Key, Table, decode_oid};
use crate::record::Header;

const DELETION_PAGE_LENGTH: usize = 8192;

impl ObjectStore {
    pub(crate) fn remove_repository(&self) -> io::Result<()> {
        let _maintenance_guard = self.maintenance_lock.lock();
        let _removal_guard = self.removal_lock.write();
        self.overlay.write().is_removing = true;
        let position =
            self.engine.append_header(&Header::BeginRemoval { repository: self.repository.clone() });
        self.engine.block_until_indexed(position)?;
        self.finish_removal()?;
        self.overlay.write().is_removing = false;
        Ok(())
    }

    /// Deletes all objects. The remainder is not closed under links, so after a crash this runs again
    /// before the storage opens.
    pub(crate) fn finish_removal(&self) -> io::Result<()> {
        let prefix = Key::for_repository(Table::Object, &self.repository);
        self.engine.index.visit_pages(&prefix, DELETION_PAGE_LENGTH, |page| {
            let oids: OidSet =
                page.iter().map(|(key, _)| decode_oid(&key[prefix.len()..])).collect::<Result<_, _>>()?;
            let record = self.encode_deletion(&oids);
            let position = self.delete_entries(&mut self.overlay.write(), oids, record);
            if page.len() < DELETION_PAGE_LENGTH { Ok(()) } else { self.engine.block_until_indexed(position) }
        })?;
        let position =
            self.engine.append_header(&Header::FinishRemoval { repository: self.repository.clone() });
        self.engine.block_until_indexed(position)
    }
}
