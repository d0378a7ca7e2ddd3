//! Applies log records to the index and the data files, in normal operation and in recovery alike.

use std::collections::hash_map::Entry;
use std::io;

use foldhash::HashMap;
use refquorum_git::StoredEntry;
use refquorum_types::{LogPosition, ObjectId, RepositoryId};

use super::keys::{Extent, FileUsage, Key, Location, Progress, RepositoryUsage, Schedule, Table};
use super::{Index, IndexWriter};
use crate::batch::iterate_operations;
use crate::objects::{DataFiles, DataWriter};
use crate::packs::{Manifest, PackRecord};
use crate::record::{Header, StoreObjects, decode_value, encode_value};

/// The records of one group share an extent until it has this many oids.
const MAX_MERGED_EXTENT_LENGTH: usize = 256;

/// Applies one group of records. Each key is written once per group.
pub struct Applier<'a> {
    index: &'a Index,
    writer: IndexWriter<'a>,
    data_files: &'a DataFiles,
    data_writer: &'a mut DataWriter,
    progress: Progress,
    digests: HashMap<RepositoryId, (LogPosition, u128)>,
    object_usages: HashMap<RepositoryId, RepositoryUsage>,
    file_usages: HashMap<u64, FileUsage>,
    /// The unwritten extents by file and repository, each with the position of its first record.
    extents: HashMap<(u64, RepositoryId), (LogPosition, Vec<ObjectId>)>,
    /// The new objects and the state changes of replicas, which excludes the records of maintenance.
    pub new_item_count: u64,
    /// The repositories with objects whose objects or refs the committed records have changed.
    pub changed_repositories: Vec<(RepositoryId, RepositoryUsage)>,
}

impl<'a> Applier<'a> {
    pub fn new(
        index: &'a Index,
        data_files: &'a DataFiles,
        data_writer: &'a mut DataWriter,
    ) -> io::Result<Self> {
        Ok(Self {
            index,
            writer: IndexWriter::new(index),
            data_files,
            data_writer,
            progress: index.get_latest(&Key::new(Table::Progress))?.unwrap_or_default(),
            digests: HashMap::default(),
            object_usages: HashMap::default(),
            file_usages: HashMap::default(),
            extents: HashMap::default(),
            new_item_count: 0,
            changed_repositories: Vec::new(),
        })
    }

    pub fn get_progress(&self) -> Progress {
        self.progress
    }

    pub fn apply_record(&mut self, position: LogPosition, header: &[u8], data: &[u8]) -> io::Result<()> {
        match decode_value(header)? {
            Header::UpdateState { repository, digest, collection_due_ms } => {
                if !data.is_empty() {
                    self.new_item_count += 1;
                    self.writer.put_bytes(Key::for_repository(Table::Existence, &repository), &[]);
                    self.apply_operations(&Key::for_state(&repository, &[]), data)?;
                }
                if let Some(due_ms) = collection_due_ms {
                    self.update_schedule(&repository, |old| {
                        Some(Schedule {
                            earliest_due_ms: old.map_or(due_ms, |old| old.earliest_due_ms.min(due_ms)),
                            latest_due_ms: old.map_or(due_ms, |old| old.latest_due_ms.max(due_ms)),
                            position,
                            next_due_ms: Some(
                                old.and_then(|old| old.next_due_ms).map_or(due_ms, |next| next.min(due_ms)),
                            ),
                        })
                    })?;
                }
                if let Some(digest) = digest {
                    self.digests.insert(repository, (position, digest));
                }
            }
            Header::UpdateMetadata => self.apply_operations(&Key::new(Table::Metadata), data)?,
            Header::StoreObjects(store) => self.store_objects(position, store, None, data)?,
            Header::MoveObjects { source_file, store } => {
                self.store_objects(position, store, Some(source_file), data)?
            }
            Header::PublishFile { file } => self.get_file_usage(file)?.is_hidden = false,
            Header::DiscardExtent { file, extent } => self.discard_extent(file, extent)?,
            Header::RemoveFile { file } => {
                self.delete_prefix(&Key::new(Table::Extent).add_number(file))?;
                self.writer.delete_key(Key::new(Table::File).add_number(file));
                self.data_files.replace_usage(file, None);
                self.data_writer.close_file(file);
            }
            Header::DeleteObjects { repository, oids } => {
                for oid in oids {
                    if let Some(entry) = self.index.get_entry(&repository, &oid)? {
                        self.delete_entry(&repository, &entry)?;
                    }
                }
            }
            Header::BeginCollection { repository } => {
                self.get_object_usage(&repository)?.added_bytes = 0;
                self.update_schedule(&repository, |old| {
                    old.map(|old| Schedule { next_due_ms: None, ..old })
                })?;
            }
            Header::FinishCollection { repository, start_position, start_ms, packed_young_bytes } => {
                if let Some(byte_count) = packed_young_bytes {
                    self.get_object_usage(&repository)?.packed_young_bytes = byte_count;
                }
                self.update_schedule(&repository, |old| {
                    old.filter(|old| old.position > start_position || old.latest_due_ms > start_ms).map(
                        |old| Schedule {
                            earliest_due_ms: old.next_due_ms.unwrap_or(old.latest_due_ms),
                            ..old
                        },
                    )
                })?;
            }
            Header::BeginRemoval { repository, precedes_reuse } => {
                self.digests.remove(&repository);
                self.delete_change(&repository)?;
                self.update_schedule(&repository, |_| None)?;
                self.delete_prefix(&Key::for_repository(Table::State, &repository))?;
                self.writer.delete_key(Key::for_repository(Table::Existence, &repository));
                let value: &[u8] = if precedes_reuse { &[1] } else { &[] };
                self.writer.put_bytes(Key::for_repository(Table::Removal, &repository), value);
            }
            Header::FinishRemoval { repository } => {
                self.writer.delete_key(Key::for_repository(Table::Removal, &repository));
            }
            Header::ReplacePacks { repository, manifest, packed_young_bytes } => {
                self.get_object_usage(&repository)?.packed_young_bytes += packed_young_bytes;
                self.replace_packs(repository, manifest)?;
            }
            Header::UpdateDamage { repository, damage, is_present } => {
                let key = Key::for_repository(Table::Damage, &repository).add_bytes(&encode_value(&damage));
                if is_present { self.writer.put_value(key, &damage) } else { self.writer.delete_key(key) }
            }
            Header::AdvanceScrub { next_file } => self.progress.next_scrub_file = next_file,
        }
        self.progress.position = position;
        Ok(())
    }

    /// Writes the deferred values and publishes the records so far.
    pub fn commit_records(&mut self) -> io::Result<()> {
        self.data_writer.flush_buffer()?;
        for (repository, (position, digest)) in std::mem::take(&mut self.digests) {
            self.delete_change(&repository)?;
            if !self.object_usages.contains_key(&repository)
                && let Some(usage) = self.index.get_latest(&Key::for_repository(Table::Usage, &repository))?
            {
                self.changed_repositories.push((repository.clone(), usage));
            }
            self.writer.put_value(Key::for_digest(&repository), &(position, digest));
            self.writer.put_value(Key::new(Table::Change).add_number(position.0), &(repository, digest));
        }
        for ((file, repository), (position, oids)) in self.extents.drain() {
            self.writer.put_value(Key::for_extent(file, position), &Extent { repository, oids });
        }
        for (repository, usage) in self.object_usages.drain() {
            let key = Key::for_repository(Table::Usage, &repository);
            match usage.object_count {
                0 if !usage.has_packs() => self.writer.delete_key(key),
                _ => self.writer.put_value(key, &usage),
            }
            self.changed_repositories.push((repository, usage));
        }
        for (file, usage) in self.file_usages.drain() {
            self.writer.put_value(Key::new(Table::File).add_number(file), &usage);
            self.data_files.replace_usage(file, Some(usage));
        }
        self.writer.put_value(Key::new(Table::Progress), &self.progress);
        self.writer.publish_writes()
    }

    fn apply_operations(&mut self, prefix: &[u8], operations: &[u8]) -> io::Result<()> {
        for operation in iterate_operations(operations) {
            match operation? {
                (key, Some(value)) => self.writer.put_bytes(Key::from_parts(prefix, key), value),
                (key, None) => self.writer.delete_key(Key::from_parts(prefix, key)),
            }
        }
        Ok(())
    }

    fn store_objects(
        &mut self,
        position: LogPosition,
        store: StoreObjects,
        source_file: Option<u64>,
        data: &[u8],
    ) -> io::Result<()> {
        let StoreObjects { repository, file, data_offset, entries, .. } = store;
        if !data.is_empty() {
            self.data_writer.write_data(self.data_files, file, data_offset, data)?;
        }
        let (mut stored_bytes, mut added_bytes) = (0, 0);
        for entry in &entries {
            stored_bytes += entry.header.compressed_size;
            if source_file.is_none() {
                if store.replaces_entries
                    && let Some(old) = self.index.get_entry(&repository, &entry.oid)?
                {
                    self.release_entry(&repository, &old)?;
                } else {
                    added_bytes += entry.header.compressed_size;
                    self.new_item_count += 1;
                }
            }
            let location = Location { header: entry.header, file, offset: data_offset + entry.offset };
            self.writer.write_object(&repository, &entry.oid, Some(location));
        }
        if let Some(source_file) = source_file {
            self.get_file_usage(source_file)?.live_bytes -= stored_bytes;
        } else {
            let object_usage = self.get_object_usage(&repository)?;
            object_usage.object_count += entries.len() as u64;
            object_usage.stored_bytes += stored_bytes;
            object_usage.added_bytes += added_bytes;
        }
        let file_usage = self.get_file_usage(file)?;
        file_usage.total_bytes += store.added_file_bytes;
        file_usage.live_bytes += stored_bytes;
        file_usage.is_hidden = store.is_hidden;
        self.progress.next_file = self.progress.next_file.max(file + 1);

        let mut extent = match self.extents.entry((file, repository)) {
            Entry::Occupied(extent) => extent,
            Entry::Vacant(extent) => extent.insert_entry((position, Vec::new())),
        };
        extent.get_mut().1.extend(entries.iter().map(|entry| entry.oid));
        // `DiscardExtent` names an extent of a hidden file, so its key must not depend on the grouping.
        if store.is_hidden || extent.get().1.len() >= MAX_MERGED_EXTENT_LENGTH {
            let ((_, repository), (position, oids)) = extent.remove_entry();
            self.writer.put_value(Key::for_extent(file, position), &Extent { repository, oids });
        }
        Ok(())
    }

    fn replace_packs(&mut self, repository: RepositoryId, manifest: Manifest) -> io::Result<()> {
        let key = Key::for_repository(Table::Packs, &repository);
        let mut old_files = self.writer.get_latest::<Manifest>(&key)?.unwrap_or_default().list_files();
        let create_extent_key = |file| Key::for_extent(file, LogPosition::default());
        for (file, length) in manifest.list_files() {
            if old_files.remove(&file).is_none() {
                let extent = Extent { repository: repository.clone(), oids: Vec::new() };
                self.writer.put_value(create_extent_key(file), &extent);
                self.file_usages
                    .insert(file, FileUsage { total_bytes: length, live_bytes: length, is_hidden: false });
            }
        }
        for file in old_files.into_keys() {
            self.file_usages.remove(&file);
            self.writer.delete_key(create_extent_key(file));
            self.writer.delete_key(Key::new(Table::File).add_number(file));
            self.data_files.replace_usage(file, None);
        }
        let (segments, branch_packs) = manifest.packs.split_at(manifest.count_segments());
        let usage = self.get_object_usage(&repository)?;
        usage.segments = segments.iter().map(PackRecord::get_size).sum();
        usage.branch_packs = branch_packs.iter().map(|pack| manifest.get_counted_size(pack)).sum();
        self.progress.next_file = self.progress.next_file.max(manifest.version + 1);
        match manifest.packs.len() {
            0 => self.writer.delete_key(key),
            _ => self.writer.put_value(key, &manifest),
        }
        Ok(())
    }

    fn discard_extent(&mut self, file: u64, extent: LogPosition) -> io::Result<()> {
        let key = Key::for_extent(file, extent);
        let Some(Extent { repository, oids }) = self.writer.get_latest(&key)? else { return Ok(()) };
        for oid in oids {
            if let Some(entry) = self.index.get_entry(&repository, &oid)?.filter(|entry| entry.file == file) {
                self.delete_entry(&repository, &entry)?;
            }
        }
        self.writer.delete_key(key);
        Ok(())
    }

    fn delete_entry(&mut self, repository: &RepositoryId, entry: &StoredEntry) -> io::Result<()> {
        self.writer.write_object(repository, &entry.oid, None);
        self.release_entry(repository, entry)
    }

    fn release_entry(&mut self, repository: &RepositoryId, entry: &StoredEntry) -> io::Result<()> {
        let usage = self.get_object_usage(repository)?;
        usage.object_count -= 1;
        usage.stored_bytes -= entry.header.compressed_size;
        usage.packed_young_bytes = usage.packed_young_bytes.saturating_sub(entry.header.compressed_size);
        self.get_file_usage(entry.file)?.live_bytes -= entry.header.compressed_size;
        Ok(())
    }

    fn delete_change(&mut self, repository: &RepositoryId) -> io::Result<()> {
        if let Some((position, _)) = self.writer.get_latest::<(u64, u128)>(&Key::for_digest(repository))? {
            self.writer.delete_key(Key::new(Table::Change).add_number(position));
        }
        Ok(())
    }

    fn delete_prefix(&mut self, prefix: &[u8]) -> io::Result<()> {
        // The scan reads a snapshot, which must contain the earlier records of this group.
        self.commit_records()?;
        self.index
            .scan_prefix(prefix, None)
            .try_for_each(|item| item.map(|(key, _)| self.writer.delete_key(Key::from_parts(&key, &[]))))
    }

    fn update_schedule(
        &mut self,
        repository: &RepositoryId,
        update: impl FnOnce(Option<Schedule>) -> Option<Schedule>,
    ) -> io::Result<()> {
        let key = Key::for_repository(Table::Schedule, repository);
        let old = self.writer.get_latest(&key)?;
        let new = update(old);
        match (old, new) {
            (_, Some(new)) => self.writer.put_value(key, &new),
            (Some(_), None) => self.writer.delete_key(key),
            (None, None) => {}
        }
        let [old_due_ms, new_due_ms] =
            [old, new].map(|schedule| schedule.map(|schedule| schedule.earliest_due_ms));
        if old_due_ms != new_due_ms {
            let create_key = |due_ms| Key::for_due_collection(due_ms, repository);
            old_due_ms.into_iter().for_each(|due_ms| self.writer.delete_key(create_key(due_ms)));
            new_due_ms.into_iter().for_each(|due_ms| self.writer.put_bytes(create_key(due_ms), &[]));
        }
        Ok(())
    }

    fn get_object_usage(&mut self, repository: &RepositoryId) -> io::Result<&mut RepositoryUsage> {
        Ok(match self.object_usages.entry(repository.clone()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.index.get_object_usage(repository)?),
        })
    }

    fn get_file_usage(&mut self, file: u64) -> io::Result<&mut FileUsage> {
        Ok(match self.file_usages.entry(file) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry
                .insert(self.writer.get_latest(&Key::new(Table::File).add_number(file))?.unwrap_or_default()),
        })
    }
}
