//! Deletes the objects of one repository that no root or pin reaches, concurrently with pushes.

use std::io;
use std::sync::atomic::Ordering;
use std::time::SystemTime;

use foldhash::HashMap;
use refquorum_git::{CacheKey, EntrySource, ObjectCache, ObjectReader, PackData, PackEntry, ReachableSet};
use refquorum_types::ObjectId;

use super::pin::{Roots, SupersededStreams};
use super::{ObjectStore, OidSet, convert_git_error};
use crate::background::lower_thread_priority;
use crate::batch::to_unix_ms;
use crate::index::keys::{Key, Location, Table, decode_oid};
use crate::record::{Header, decode_value};

const OBJECT_CACHE_BYTES: u64 = 64 << 20;
const SCAN_PAGE_LENGTH: usize = 8192;
/// The most roots that the collector checks while it blocks lookups.
const MAX_LOCKED_ROOT_COUNT: usize = 1024;
/// Bytes of rewritten entries after which the collector waits for the indexer.
const REWRITE_BURST_BYTES: u64 = 256 << 10;

struct Collection<'a> {
    store: &'a ObjectStore,
    reader: ObjectReader<'a>,
    reachable: ReachableSet,
    /// The objects that the scan found unreachable, less those that later roots reach.
    garbage: OidSet,
    /// Each delta whose base was unreachable during the scan, with that base.
    endangered_deltas: Vec<(ObjectId, ObjectId)>,
}

impl ObjectStore {
    pub(crate) fn collect_garbage(
        &self,
        get_roots: impl FnOnce() -> io::Result<Vec<ObjectId>>,
    ) -> io::Result<u64> {
        let _guard = self.maintenance_lock.lock();
        let start_ms = to_unix_ms(SystemTime::now());
        let mut table = self.pins.lock();
        table.untraced_roots = Some(table.pins.values().cloned().collect());
        drop(table);
        let start_position = self.engine.log.get_last_position();
        let roots = get_roots();
        // A thread cannot raise its priority again, so the work gets a thread of its own.
        let result = std::thread::scope(|scope| {
            let worker = scope.spawn(|| {
                lower_thread_priority();
                self.engine.block_until_all_indexed()?;
                self.run_collection(roots?)
            });
            worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        self.pins.lock().untraced_roots = None;
        let removed_count = result?;
        let repository = self.repository.clone();
        let position =
            self.engine.append_header(&Header::FinishCollection { repository, start_position, start_ms });
        self.engine.block_until_indexed(position)?;
        self.engine.removed_object_count.fetch_add(removed_count, Ordering::Relaxed);
        Ok(removed_count)
    }

    fn run_collection(&self, roots: Vec<ObjectId>) -> io::Result<u64> {
        let cache = ObjectCache::new(OBJECT_CACHE_BYTES);
        let mut collection = Collection {
            store: self,
            reader: ObjectReader::new(self, &cache, CacheKey::from_repository(&self.repository)),
            reachable: ReachableSet::default(),
            garbage: OidSet::default(),
            endangered_deltas: Vec::new(),
        };
        collection.mark_roots(roots)?;
        // The pins are traced after the scan, because an insertion pins its objects before they are stored.
        collection.scan_objects()?;
        collection.delete_garbage()
    }

    fn take_untraced_roots(&self) -> Vec<Roots> {
        self.pins.lock().untraced_roots.as_mut().map(std::mem::take).unwrap_or_default()
    }
}

impl Collection<'_> {
    fn mark_roots(&mut self, roots: impl IntoIterator<Item = ObjectId>) -> io::Result<()> {
        self.reachable.add_roots(&self.reader, roots).map_err(convert_git_error)
    }

    fn scan_objects(&mut self) -> io::Result<()> {
        let store = self.store;
        let prefix = Key::for_repository(Table::Object, &store.repository);
        store.engine.index.visit_pages(&prefix, SCAN_PAGE_LENGTH, |page| {
            for (key, value) in page {
                let entry = decode_value::<Location>(value)?.into_entry(decode_oid(&key[prefix.len()..])?);
                if !store.is_visible(&entry) {
                    continue;
                }
                if !self.reachable.contains_object(&entry.oid) {
                    self.garbage.insert(entry.oid);
                }
                if let Some(delta) =
                    entry.header.delta.filter(|delta| !self.reachable.contains_object(&delta.base))
                {
                    self.endangered_deltas.push((entry.oid, delta.base));
                }
            }
            Ok(())
        })
    }

    /// Returns the members of `roots` that are garbage. Any other root is either marked, or newer than the
    /// scan; the pin of its insertion then covers everything old that it reaches.
    fn find_revived(&self, roots: &[Roots]) -> Vec<ObjectId> {
        roots
            .iter()
            .flat_map(|roots| roots.iter())
            .filter(|oid| self.garbage.contains(*oid))
            .copied()
            .collect()
    }

    /// Each repetition shrinks the garbage, so the loop ends however many pushes arrive.
    fn delete_garbage(mut self) -> io::Result<u64> {
        let store = self.store;
        let mut revived = self.find_revived(&store.take_untraced_roots());
        loop {
            if !revived.is_empty() {
                self.mark_roots(revived.iter().copied())?;
                self.garbage.retain(|oid| !self.reachable.contains_object(oid));
            }
            if self.garbage.is_empty() {
                return Ok(0);
            }
            self.rewrite_endangered_deltas()?;
            let record = store.encode_deletion(&self.garbage);
            revived = loop {
                let mut overlay = store.overlay.write();
                let mut table = store.pins.lock();
                let roots = table.untraced_roots.as_mut().map(std::mem::take).unwrap_or_default();
                let root_count: usize = roots.iter().map(|roots| roots.len()).sum();
                if root_count <= MAX_LOCKED_ROOT_COUNT && self.find_revived(&roots).is_empty() {
                    // The record follows every state record that `get_roots` saw, so those are durable first.
                    let removed_count = self.garbage.len() as u64;
                    store.delete_entries(&mut overlay, std::mem::take(&mut self.garbage), record);
                    return Ok(removed_count);
                }
                drop((table, overlay));
                let revived = self.find_revived(&roots);
                if !revived.is_empty() {
                    break revived;
                }
            };
        }
    }

    /// Stores each live delta whose base is garbage as a whole object.
    fn rewrite_endangered_deltas(&mut self) -> io::Result<()> {
        let (store, garbage) = (self.store, &self.garbage);
        let deltas = self
            .endangered_deltas
            .extract_if(.., |(oid, base)| !garbage.contains(oid) && garbage.contains(base));
        let oids: Vec<_> = deltas.map(|(oid, _)| oid).collect();
        if oids.is_empty() {
            return Ok(());
        }
        store
            .pins
            .lock()
            .superseded
            .push(SupersededStreams { pin_id_bound: u64::MAX, streams: HashMap::default() });
        let result = self.rewrite_deltas(&oids);
        let mut table = store.pins.lock();
        let next_pin_id = table.next_pin_id;
        table.superseded.last_mut().expect("an unbounded element is never dropped").pin_id_bound =
            next_pin_id;
        table.drop_unused_streams();
        result
    }

    fn rewrite_deltas(&self, oids: &[ObjectId]) -> io::Result<()> {
        let store = self.store;
        for &oid in oids {
            let Some(old) = store.find_entry(&oid)? else { continue };
            let (header, stream) = self.reader.encode_whole_entry(&old).map_err(convert_git_error)?;
            let mut old_stream = vec![0; old.header.compressed_size as usize];
            store.read_entry(&old, 0, &mut old_stream)?;
            if let Some(superseded) = store.pins.lock().superseded.last_mut() {
                superseded.streams.insert((oid, old.header.crc32), old_stream.into());
            }
            let entries = [PackEntry { oid, header, offset: 0 }];
            let position = store.replace_entries(&entries, PackData::Memory(stream.into()))?;
            if position.0.saturating_sub(store.engine.index_queue.get_indexed_position().0)
                > REWRITE_BURST_BYTES
            {
                store.engine.block_until_indexed(position)?;
            }
        }
        Ok(())
    }
}
