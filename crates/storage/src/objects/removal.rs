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
            engine.append_header(&Header::BeginRemoval {
                repository: store.repository.clone(),
                precedes_reuse: true,
            });
        }
        engine.block_until_all_indexed()?;
        stores.iter().try_for_each(|store| store.delete_all_objects())?;
        engine.block_until_all_indexed()?;
        stores.iter().for_each(|store| store.overlay.write().is_removing = false);
        Ok(())
    }

    /// Finishes the removal that an error or a crash has interrupted. If a release of format 2 or 3 has stored the
    /// repository again since, it may have voted with it, so the removal ends without deleting anything.
    pub(crate) fn resume_removal(self: Arc<Self>) -> io::Result<()> {
        let (engine, repository) = (self.engine.clone(), self.repository.clone());
        let get_value = |table| engine.index.get_bytes(&Key::for_repository(table, &repository));
        if get_value(Table::Removal)?.is_some_and(|value| value.is_empty())
            && get_value(Table::Existence)?.is_some()
        {
            return engine.block_until_indexed(engine.append_header(&Header::FinishRemoval { repository }));
        }
        Self::remove_repositories(&engine, &[self])
    }

    /// Deletes all objects. The remainder is not closed under links, so [`Self::resume_removal`] must
    /// follow a failure before the repository is used again.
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
            self.replace_manifest(Manifest::default(), 0, || Ok(true))?;
        }
        self.list_damage().into_iter().for_each(|damage| self.clear_damage(damage));
        self.engine.append_header(&Header::FinishRemoval { repository: self.repository.clone() });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use refquorum_git::{EntryHeader, IndexedPack, ObjectKind, PackData, PackEntry, PackManifest};
    use refquorum_types::{ObjectId, RepositoryId};

    use super::*;
    use crate::{StateBatch, Storage, StorageOptions};

    #[test]
    fn keeps_a_repository_that_an_older_release_stored_after_an_interrupted_removal() {
        for precedes_reuse in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let open_storage = || {
                Storage::open_directory(StorageOptions {
                    segment_bytes: 64 << 10,
                    ..StorageOptions::new(directory.path())
                })
                .unwrap()
            };
            let (storage, repository) = (open_storage(), RepositoryId::SYSTEM);
            storage
                .engine
                .append_header(&Header::BeginRemoval { repository: repository.clone(), precedes_reuse });
            let header =
                EntryHeader { kind: ObjectKind::Blob, size: 0, delta: None, compressed_size: 1, crc32: 0 };
            let oid = ObjectId::from_bytes_or_panic(&[7; 20]);
            let manifest = PackManifest {
                entries: vec![PackEntry { oid, header, offset: 0 }],
                prerequisites: Vec::new(),
            };
            let pack = IndexedPack { manifest, data: PackData::Memory(vec![0].into()) };
            storage.open_objects(&repository).insert_pack(pack).unwrap();
            let mut batch = StateBatch::new();
            batch.put_key(b"key", b"value");
            storage.append_batch(&repository, batch);
            storage.close_storage();

            let storage = open_storage();
            let has_object = storage.open_objects(&repository).touch_objects(&[oid]).unwrap();
            let has_state = storage.get_state(&repository, b"key").unwrap().is_some();
            assert_eq!([has_object, has_state], [!precedes_reuse; 2]);
        }
    }
}
