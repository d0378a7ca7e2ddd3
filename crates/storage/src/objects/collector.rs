//! Deletes the objects of one repository that no root or pin reaches, concurrently with pushes.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use refquorum_git::{
    CacheKey, EntrySource, ObjectCache, ObjectReader, PackData, PackEntry, ReachableSet, StoredEntry,
    SubstituteBases,
};
use refquorum_types::{ObjectFormat, ObjectId};

use super::census::{Census, Marks, Rank};
use super::duplicates::DuplicateVerifier;
use super::garbage::Garbage;
use super::pin::{Roots, SupersededStreams};
use super::{ObjectStore, OidSet, convert_git_error, select_base};
use crate::RootSource;
use crate::batch::to_unix_ms;
use crate::pacing::{Pacer, Urgency};
use crate::record::Header;
use crate::scheduler::get_system_time;

const MAX_OBJECT_CACHE_BYTES: u64 = 64 << 20;
/// The object cache is sized for this many bytes per object, up to its maximum.
const OBJECT_CACHE_BYTES_PER_OBJECT: u64 = 256 << 10;
/// A collection stops pausing once the node has stored this fraction of the repository's object count.
/// Otherwise each collection could leave more garbage than it found.
pub(super) const PACED_GROWTH_DIVISOR: u64 = 4;
/// The most roots that the collector checks while it blocks lookups.
const MAX_LOCKED_ROOT_COUNT: usize = 1024;
/// The interval of [`IndexedSource::shrink_untraced_roots`] during a trace.
const LOOKUPS_PER_ROOT_SHRINK: usize = 1024;
/// Bytes of rewritten entries after which the collector waits for the indexer.
const REWRITE_BURST_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(crate) struct CollectionResult {
    pub removed_count: u64,
    /// The data files that held the removed objects.
    pub files: BTreeSet<u64>,
    /// Whether some objects survived only because of a pin.
    pub(super) has_pinned_garbage: bool,
    /// Those objects. A background collection does not list them.
    pub pinned_garbage: OidSet,
    /// The lack of space for which a pack that has other links, and the older packs, keep their garbage.
    pub postponement_cause: Option<io::Error>,
}

/// Looks up entries in the census and then in the index, so that a trace does not evict the entry cache.
struct IndexedSource<'a> {
    store: &'a ObjectStore,
    census: &'a Census,
    /// Set before the first rewrite or deletion, after which a delta of the census may have lost its base.
    is_census_outdated: AtomicBool,
    pacer: &'a Pacer,
    lookup_count: AtomicUsize,
    /// The result of `shrink_untraced_roots`.
    old_roots: Mutex<OidSet>,
}

impl IndexedSource<'_> {
    /// Reduces the untraced roots to the distinct ones that may be in the census. They would otherwise grow
    /// with every request during a trace.
    fn shrink_untraced_roots(&self) {
        let roots = self.store.take_untraced_roots();
        let oids = roots.iter().flat_map(|roots| roots.iter().copied());
        self.old_roots.lock().extend(oids.filter(|oid| !self.census.find_candidates(oid).is_empty()));
    }

    fn pace_lookup(&self) {
        self.pacer.pace_task();
        if self.lookup_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(LOOKUPS_PER_ROOT_SHRINK) {
            self.shrink_untraced_roots();
        }
    }

    fn find_young_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.pace_lookup();
        if !self.is_census_outdated.load(Ordering::Relaxed)
            && let Some((_, entry)) = self.census.find_entry(oid, self.census.find_candidates(oid))?
        {
            return Ok(Some(entry));
        }
        self.store.engine.index.get_entry(&self.store.repository, oid)
    }
}

impl EntrySource for IndexedSource<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        self.store.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.find_young_entry(oid)?.map_or_else(|| self.store.find_packed_entry(oid), |entry| Ok(Some(entry)))
    }

    fn find_base(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        select_base(self.find_young_entry(oid)?, || self.store.find_packed_entry(oid))
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.store.read_entry(entry, start, buffer)
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        self.store.report_corruption(entry);
    }

    fn report_deep_chain(&self) {
        self.store.report_deep_chain();
    }
}

struct Collection<'a> {
    store: &'a ObjectStore,
    reader: ObjectReader<'a>,
    source: &'a IndexedSource<'a>,
    /// The unmarked objects are the remaining garbage: a deleted object is marked too.
    reachable: ReachableSet<Marks<'a>>,
    garbage: Garbage,
    /// Whether a marked delta may have an unmarked base.
    needs_rewrite: bool,
    urgency: Urgency,
    result: CollectionResult,
}

impl ObjectStore {
    pub(crate) fn collect_garbage<R: RootSource>(
        &self,
        urgency: Urgency,
        get_roots: impl FnOnce() -> io::Result<R>,
    ) -> io::Result<CollectionResult> {
        let _guard = self.maintenance_lock.lock();
        self.report_dependent_deltas()?;
        let has_packs = self.load_packs()?.count_packs() > 0;
        let start_ms = to_unix_ms(get_system_time());
        let start_position =
            self.engine.append_header(&Header::BeginCollection { repository: self.repository.clone() });
        self.is_collection_scheduled.store(false, Ordering::SeqCst);
        let mut table = self.pins.lock();
        table.untraced_roots = Some(table.pins.values().cloned().collect());
        table.untraced_pack_roots = has_packs.then(|| table.pins.values().cloned().collect());
        drop(table);
        let result = get_roots().and_then(|roots| Ok((self.run_collection(&roots, urgency)?, roots)));
        self.pins.lock().untraced_roots = None;
        let result = result.and_then(|(mut result, roots)| {
            if has_packs {
                // A reader may use the young duplicate of a live packed object.
                self.retain_files_for_pins(result.files.iter().copied(), |_| true);
                self.collect_packs(&roots, urgency, &mut result)?;
            }
            Ok(result)
        });
        self.pins.lock().untraced_pack_roots = None;
        if !result.as_ref().is_ok_and(|result| result.removed_count == 0) {
            self.mark_retained_files();
        }
        let result = result?;
        self.clear_damage_of_absent_objects()?;
        if result.has_pinned_garbage || result.postponement_cause.is_some() {
            self.schedule_collection();
        }
        // A damaged pack index, whose lookup requests its repair, leaves the count unchanged.
        let packed_young_bytes = has_packs.then(|| self.count_packed_young_bytes(urgency).ok()).flatten();
        let repository = self.repository.clone();
        let position = self.engine.append_header(&Header::FinishCollection {
            repository,
            start_position,
            start_ms,
            packed_young_bytes,
        });
        self.engine.block_until_indexed(position)?;
        Ok(result)
    }

    /// Returns the bytes of the young entries that a pack has too. The caller holds `maintenance_lock`.
    fn count_packed_young_bytes(&self, urgency: Urgency) -> io::Result<u64> {
        self.engine.block_until_all_indexed()?;
        let object_count = self.engine.index.get_object_usage(&self.repository)?.object_count;
        let pacer =
            self.engine.write_load.create_pacer(urgency).expire_after(object_count / PACED_GROWTH_DIVISOR);
        let (packs, mut byte_count) = (self.load_packs()?, Ok(0));
        self.scan_unordered_entries(&pacer, &mut |entry| {
            pacer.pace_task();
            if let Ok(sum) = byte_count {
                let packed = packs.find_oldest_entry(&entry.oid, usize::MAX);
                byte_count = packed.map(|packed| sum + packed.map_or(0, |_| entry.header.compressed_size));
            }
        })?;
        byte_count
    }

    /// Schedules a collection for objects that may never get a ref, unless this instance has done so since
    /// the last collection began.
    pub(super) fn schedule_collection(&self) {
        if !self.is_collection_scheduled.swap(true, Ordering::SeqCst) {
            let due_time = get_system_time().checked_add(self.engine.options.unreferenced_object_lifetime);
            self.engine.append_header(&Header::UpdateState {
                repository: self.repository.clone(),
                digest: None,
                collection_due_ms: Some(due_time.map_or(u64::MAX, to_unix_ms)),
            });
        }
    }

    /// Collects the young tier. The trace stops at packed objects, which are not in the census.
    fn run_collection(&self, roots: &dyn RootSource, urgency: Urgency) -> io::Result<CollectionResult> {
        self.engine.block_until_all_indexed()?;
        let object_count = self.engine.index.get_object_usage(&self.repository)?.object_count;
        let pacer =
            &self.engine.write_load.create_pacer(urgency).expire_after(object_count / PACED_GROWTH_DIVISOR);
        let census = Census::scan_store(self, pacer)?;
        let cache_bytes = (census.count_objects() as u64 + 1) * OBJECT_CACHE_BYTES_PER_OBJECT;
        let cache = ObjectCache::new(cache_bytes.min(MAX_OBJECT_CACHE_BYTES));
        let source = IndexedSource {
            store: self,
            census: &census,
            is_census_outdated: false.into(),
            pacer,
            lookup_count: 0.into(),
            old_roots: Mutex::default(),
        };
        let mut collection = Collection {
            store: self,
            source: &source,
            reader: ObjectReader::new(&source, &cache, CacheKey::from_repository(&self.repository)),
            reachable: ReachableSet::from_marks(Marks::new(&census)),
            garbage: Garbage::default(),
            needs_rewrite: true,
            urgency,
            result: CollectionResult::default(),
        };
        roots.visit_roots(&mut |page| collection.mark_roots(page))?;
        // The trace does not reach them below packed objects. They are kept like pinned objects.
        source.old_roots.lock().extend(self.list_repaired_copies(&census)?);
        collection.delete_garbage()
    }

    /// Returns the objects of `census` that may replace an entry of a damaged pack.
    fn list_repaired_copies(&self, census: &Census) -> io::Result<Vec<ObjectId>> {
        let (damaged_packs, mut oids) = (self.list_damaged_packs()?, Vec::new());
        for rank in (0..census.count_objects()).take_while(|_| !damaged_packs.is_empty()) {
            let StoredEntry { oid, header, .. } = census.entries.read_entry(rank)?;
            if header.delta.is_none()
                && self.find_packed_entry(&oid)?.is_some_and(|packed| damaged_packs.contains(&packed.file))
            {
                oids.push(oid);
            }
        }
        Ok(oids)
    }

    fn take_untraced_roots(&self) -> Vec<Roots> {
        self.pins.lock().untraced_roots.as_mut().map(std::mem::take).unwrap_or_default()
    }
}

impl Collection<'_> {
    fn mark_roots(&mut self, roots: &[ObjectId]) -> io::Result<()> {
        self.needs_rewrite = true;
        self.reachable.add_roots(&self.reader, roots.iter().copied()).map_err(convert_git_error)
    }

    /// Traces the untraced roots that are garbage, and returns whether there were any. Any other root is either
    /// marked, or newer than the census; the pin of its insertion then covers everything old that it reaches.
    fn revive_roots(&mut self) -> io::Result<bool> {
        self.source.shrink_untraced_roots();
        let old_roots = std::mem::take(&mut *self.source.old_roots.lock());
        let revived: Vec<_> =
            old_roots.into_iter().filter(|oid| !self.reachable.contains_object(oid)).collect();
        if revived.is_empty() {
            return Ok(false);
        }
        self.result.has_pinned_garbage = true;
        self.reachable.get_marks_mut().journal = (self.urgency != Urgency::Background).then(Vec::new);
        self.mark_roots(&revived)?;
        for rank in self.reachable.get_marks_mut().journal.take().into_iter().flatten() {
            self.result.pinned_garbage.insert(self.source.census.read_oid(rank)?);
        }
        Ok(true)
    }

    /// Keeps, like a pinned object, each unmarked one whose packed entry is damaged. The trace stops at packed objects,
    /// so such an object may be reachable.
    fn keep_duplicates_of_damaged_entries(&mut self) -> io::Result<()> {
        let (packs, verifier) = (self.store.load_packs()?, DuplicateVerifier::new(self.store));
        if packs.count_packs() == 0 {
            return Ok(());
        }
        for rank in self.reachable.get_marks().iterate_unmarked() {
            self.source.pace_lookup();
            let entry = self.source.census.entries.read_entry(rank as usize)?;
            if let Some(oldest) = packs.find_oldest_entry(&entry.oid, usize::MAX)?
                && verifier.repair_packed_entry(&oldest.entry, &entry)?
            {
                self.source.old_roots.lock().insert(entry.oid);
            }
        }
        self.revive_roots().map(drop)
    }

    /// Returns whether a short check without I/O shows that no untraced root is garbage.
    fn are_roots_marked(&self, untraced_roots: &[Roots]) -> bool {
        let marks = self.reachable.get_marks();
        let mut oids = untraced_roots.iter().flat_map(|roots| roots.iter());
        self.source.old_roots.lock().is_empty()
            && oids.by_ref().take(MAX_LOCKED_ROOT_COUNT).all(|oid| !marks.may_be_unmarked(oid))
            && oids.next().is_none()
    }

    /// The remaining objects are closed under links and delta bases after each batch.
    fn delete_garbage(mut self) -> io::Result<CollectionResult> {
        // The pins are traced after the census, because an insertion pins its objects before they are stored.
        self.revive_roots()?;
        self.keep_duplicates_of_damaged_entries()?;
        let marks = self.reachable.get_marks();
        if marks.iterate_unmarked().next().is_none() {
            return Ok(self.result);
        }
        self.garbage = Garbage::from_marks(marks, self.source.pacer)?;
        let batch_length = self.store.engine.options.deletion_batch_length;
        let batches = self.garbage.split_into_batches(&self.reader, marks, batch_length);
        self.source.is_census_outdated.store(true, Ordering::Relaxed);
        let _guard = (batches.len() > 1).then(|| self.store.engine.data_files.deletion_lock.lock_shared());
        for batch in batches.into_iter().rev() {
            self.delete_batch(batch)?;
            self.source.pacer.pace_task();
        }
        Ok(CollectionResult { files: self.garbage.files, ..self.result })
    }

    /// Each repetition shrinks the garbage, so the loop ends however many pushes arrive.
    fn delete_batch(&mut self, mut batch: Vec<Rank>) -> io::Result<()> {
        let (store, engine) = (self.store, &self.store.engine);
        let position = 'attempt: loop {
            batch.retain(|rank| !self.reachable.get_marks().is_marked(*rank));
            if batch.is_empty() {
                return Ok(());
            }
            self.rewrite_deltas_on_garbage()?;
            let census = self.source.census;
            let oids: OidSet = batch.iter().map(|rank| census.read_oid(*rank)).collect::<io::Result<_>>()?;
            let record = store.encode_deletion(&oids);
            loop {
                let mut overlay = store.overlay.write();
                let mut table = store.pins.lock();
                let roots = table.untraced_roots.get_or_insert_default();
                if self.are_roots_marked(roots) {
                    census.check_lookups()?;
                    roots.clear();
                    // The record follows every state record that `get_roots` saw, so those are durable first.
                    break 'attempt store.delete_entries(&mut overlay, oids, record);
                }
                drop((table, overlay));
                if self.revive_roots()? {
                    continue 'attempt;
                }
            }
        };
        self.result.removed_count += batch.len() as u64;
        engine.removed_object_count.fetch_add(batch.len() as u64, Ordering::Relaxed);
        for rank in batch {
            self.reachable.get_marks_mut().mark_rank(rank);
            self.garbage.forget_base(rank);
        }
        engine.block_until_indexed(position)
    }

    /// Stores each live delta whose base is garbage without that base.
    fn rewrite_deltas_on_garbage(&mut self) -> io::Result<()> {
        if !std::mem::take(&mut self.needs_rewrite) {
            return Ok(());
        }
        let (store, marks) = (self.store, self.reachable.get_marks());
        let deltas = self.garbage.deltas.extract_if(.., |(delta, _)| marks.is_marked(*delta));
        let live_deltas = deltas.filter(|(_, base)| !marks.is_marked(*base));
        let oids: Vec<_> =
            live_deltas.map(|(delta, _)| marks.census.read_oid(delta)).collect::<io::Result<_>>()?;
        store.rewrite_deltas(&self.reader, &oids, true, self.source.pacer)
    }
}

impl ObjectStore {
    /// Stores the deltas `oids` as whole objects, or with `shares_bases` as deltas against a similar one of
    /// them that is stored whole. The caller holds `maintenance_lock`.
    pub(super) fn rewrite_deltas(
        &self,
        reader: &ObjectReader<'_>,
        oids: &[ObjectId],
        shares_bases: bool,
        pacer: &Pacer,
    ) -> io::Result<()> {
        if oids.is_empty() {
            return Ok(());
        }
        self.pins.lock().superseded.push(SupersededStreams { pin_id_bound: u64::MAX, ..Default::default() });
        let result = self.replace_deltas(reader, oids, shares_bases, pacer);
        let mut table = self.pins.lock();
        let next_pin_id = table.next_pin_id;
        table.superseded.last_mut().expect("an unbounded element is never dropped").pin_id_bound =
            next_pin_id;
        table.drop_unused_streams();
        result
    }

    fn replace_deltas(
        &self,
        reader: &ObjectReader<'_>,
        oids: &[ObjectId],
        shares_bases: bool,
        pacer: &Pacer,
    ) -> io::Result<()> {
        let mut new_bases = SubstituteBases::default();
        for &oid in oids {
            pacer.pace_task();
            let Some(old) = self.find_young_entry(&oid)? else { continue };
            let root = reader.list_chain_bases(&old).map_err(convert_git_error)?.pop().unwrap_or(oid);
            let candidates: Vec<_> =
                new_bases.iterate_bases(&root).filter(|base| shares_bases && *base != oid).collect();
            let new_base = reader.select_closest_base(&old, &candidates).map_err(convert_git_error)?;
            let delta = new_base.map_or(Ok(None), |base| reader.encode_delta_entry(&old, base));
            let (header, stream) = match delta.map_err(convert_git_error)? {
                Some(encoded) => encoded,
                None => {
                    [root, oid].into_iter().for_each(|root| new_bases.add_base(root, oid));
                    reader.encode_whole_entry(&old).map_err(convert_git_error)?
                }
            };
            let mut old_stream = vec![0; old.header.compressed_size as usize];
            self.read_entry(&old, 0, &mut old_stream)?;
            if let Some(superseded) = self.pins.lock().superseded.last_mut() {
                superseded.streams.insert((oid, old.header.crc32), old_stream.into());
            }
            let entries = [PackEntry { oid, header, offset: 0 }];
            let position = self.replace_entries(&entries, PackData::Memory(stream.into()))?;
            if position.0.saturating_sub(self.engine.index_queue.get_indexed_position().0)
                > REWRITE_BURST_BYTES
            {
                self.engine.block_until_indexed(position)?;
            }
        }
        Ok(())
    }
}
