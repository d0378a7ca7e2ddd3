//! Takes over the packs of a storage whose log or index is damaged, so that a rebuild copies only what is newer.
//!
//! The manifests are those of the last checkpoint. Packs are immutable, and each prefix of one manifest is closed under
//! links and delta bases, so the packs before the first missing file remain valid.

use std::io;
use std::path::Path;
use std::sync::Arc;

use refquorum_types::RepositoryId;

use crate::directory::Directory;
use crate::health::Health;
use crate::index::Index;
use crate::index::keys::{Key, Table, decode_repository};
use crate::packs::{FileRecord, Manifest};
use crate::record::{Header, decode_value};
use crate::{Storage, StorageOptions};

const INDEX_CACHE_BYTES: u64 = 16 << 20;
/// The repositories that share one sync of the directory.
const BATCH_LENGTH: usize = 1024;

impl Storage {
    /// Links the packs in `damaged_directory`, a result of [`Self::move_contents`], into this storage, which must be
    /// new and otherwise unused. Returns their bytes. An error keeps the packs of the earlier repositories. Blocks.
    pub fn salvage_packs(&self, damaged_directory: &Path) -> io::Result<u64> {
        let (engine, mut byte_count, mut batch) = (&self.engine, 0, Vec::new());
        let directory = Arc::new(Directory::new(damaged_directory)?);
        let options = StorageOptions {
            on_corruption: Arc::new(drop),
            index_cache_bytes: INDEX_CACHE_BYTES,
            ..engine.options.clone()
        };
        let health = Health::new(&options, directory.clone());
        let index = Index::open_directory(
            &directory.index,
            false,
            &options,
            Arc::new(health),
            engine.write_load.clone(),
        )?;
        let result = index.scan_prefix(&Key::new(Table::Packs), None).try_for_each(|item| {
            let (key, value) = item?;
            let manifest = self.link_files(&directory.data, decode_value(&value)?);
            byte_count += manifest.list_files().values().sum::<u64>();
            batch.push((decode_repository(&key[1..])?, manifest));
            if batch.len() < BATCH_LENGTH { Ok(()) } else { self.commit_manifests(&mut batch) }
        });
        self.commit_manifests(&mut batch).and(result).map(|()| byte_count)
    }

    /// Returns `manifest` with new file numbers, and without what cannot be linked.
    fn link_files(&self, directory: &Path, mut manifest: Manifest) -> Manifest {
        let files = &self.engine.data_files;
        let link_file = |file: &mut FileRecord| {
            let path = directory.join(file.number.to_string());
            let is_complete = path.metadata().is_ok_and(|metadata| metadata.len() == file.length);
            is_complete && files.link_file(&path).map(|number| file.number = number).is_ok()
        };
        let old_indexes = manifest.map_pack_indexes();
        let pack_count = manifest
            .packs
            .iter_mut()
            .map(|pack| link_file(&mut pack.data) && link_file(&mut pack.index))
            .take_while(|is_linked| *is_linked)
            .count();
        manifest.packs.truncate(pack_count);
        let absent_file = files.allocate_file();
        manifest.locators.retain_mut(|locator| {
            for file in &mut locator.packs {
                let pack = old_indexes.get(file).and_then(|index| manifest.packs.get(*index));
                *file = pack.map_or(absent_file, |pack| pack.data.number);
            }
            locator.packs.iter().any(|file| *file != absent_file) && link_file(&mut locator.file)
        });
        manifest.version = files.allocate_file();
        manifest
    }

    fn commit_manifests(&self, batch: &mut Vec<(RepositoryId, Manifest)>) -> io::Result<()> {
        self.engine.data_files.sync_directory()?;
        for (repository, manifest) in batch.drain(..).filter(|(_, manifest)| !manifest.packs.is_empty()) {
            self.open_objects(&repository).schedule_collection();
            self.engine.append_header(&Header::ReplacePacks { repository, manifest });
        }
        self.engine.block_until_all_indexed()
    }
}
