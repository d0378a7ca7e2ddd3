//! Pins protect objects from the collector.
//!
//! An object is pinned first and looked up second. The collector either sees the pin before it deletes,
//! or has deleted before the lookup.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;
use foldhash::HashMap;
use refquorum_git::{EntrySource, StoredEntry};
use refquorum_types::ObjectId;

use super::data_files::FileLease;
use super::{ObjectStore, OidSet};

pub(super) type Roots = Arc<[ObjectId]>;

#[derive(Default)]
pub(super) struct PinTable {
    pub pins: BTreeMap<u64, Roots>,
    pub next_pin_id: u64,
    /// The roots that a collection in progress has yet to see.
    pub untraced_roots: Option<Vec<Roots>>,
    /// The same for the collection of the packs, which follows that of the young tier.
    pub untraced_pack_roots: Option<Vec<Roots>>,
    awaited_garbage: Option<Arc<OidSet>>,
    pub superseded: Vec<SupersededStreams>,
    retained_files: Vec<RetainedFile>,
}

/// A replaced file that stays readable for older readers.
struct RetainedFile {
    /// The lease ends once no pin has a lower id.
    pin_id_bound: u64,
    lease: Arc<FileLease>,
    may_have_removed_objects: bool,
}

/// The old streams of rewritten entries, by oid and CRC, for readers that still hold those entries.
#[derive(Default)]
pub(super) struct SupersededStreams {
    /// The streams are dropped once no pin has a lower id.
    pub pin_id_bound: u64,
    pub streams: HashMap<(ObjectId, u32), Bytes>,
    /// The last locations of packed young entries, which are in retained files.
    pub locations: HashMap<(ObjectId, u32), StoredEntry>,
}

impl PinTable {
    fn get_oldest_pin_id(&self) -> u64 {
        self.pins.keys().next().copied().unwrap_or(self.next_pin_id)
    }

    fn track_roots(&mut self, create_roots: impl Fn() -> Roots) {
        let lists = [&mut self.untraced_roots, &mut self.untraced_pack_roots];
        lists.into_iter().flatten().for_each(|list| list.push(create_roots()));
    }

    pub fn drop_unused_streams(&mut self) {
        let oldest_pin_id = self.get_oldest_pin_id();
        self.superseded.retain(|superseded| oldest_pin_id < superseded.pin_id_bound);
    }
}

/// Keeps objects and everything that they reach from being collected until it is dropped.
pub struct Pin {
    store: Arc<ObjectStore>,
    id: u64,
    missing: Vec<ObjectId>,
}

impl Pin {
    /// Returns the requested objects that were absent.
    pub fn get_missing(&self) -> &[ObjectId] {
        &self.missing
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }
}

impl fmt::Debug for Pin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Pin").field("id", &self.id).field("missing", &self.missing).finish()
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut table = self.store.pins.lock();
        table.pins.remove(&self.id);
        table.drop_unused_streams();
        if let Some(RetainedFile { pin_id_bound, .. }) = table.retained_files.first()
            && let oldest_pin_id = table.get_oldest_pin_id()
            && *pin_id_bound <= oldest_pin_id
        {
            let files = table.retained_files.extract_if(.., |file| file.pin_id_bound <= oldest_pin_id);
            self.store.engine.data_files.release_files(files.map(|file| file.lease));
        }
    }
}

impl ObjectStore {
    /// Pins `oids` and reports which of them are absent.
    pub fn pin_objects(&self, oids: &[ObjectId]) -> io::Result<Pin> {
        let mut pin = self.register_pin(oids.into());
        pin.missing = self.find_missing(oids)?;
        Ok(pin)
    }

    /// Returns whether all `oids` are present and reach no object that is known to be damaged, which in a damaged
    /// store needs [`Self::trace_damage`] first. A collection in progress treats them as roots.
    pub fn touch_objects(&self, oids: &[ObjectId]) -> io::Result<bool> {
        self.pins.lock().track_roots(|| oids.into());
        for oid in oids {
            if self.find_entry(oid)?.is_none() {
                return Ok(false);
            }
        }
        Ok(self.are_known_intact(oids))
    }

    /// Returns the unreachable objects whose pins [`Storage::collect_all_garbage`](crate::Storage::collect_all_garbage)
    /// waits for. Each of its collections replaces the set.
    pub fn get_awaited_garbage(&self) -> Option<Arc<OidSet>> {
        self.pins.lock().awaited_garbage.clone()
    }

    pub(crate) fn set_awaited_garbage(&self, oids: Option<Arc<OidSet>>) {
        self.pins.lock().awaited_garbage = oids;
    }

    /// Keeps `files` readable until the current pins are dropped.
    pub(super) fn retain_files_for_pins(
        &self,
        files: impl Iterator<Item = u64>,
        may_have_removed_objects: impl Fn(u64) -> bool,
    ) {
        if self.pins.lock().pins.is_empty() {
            return;
        }
        let pin = self.register_pin([].into());
        let files = self.engine.data_files.retain_files(files);
        let files = files.into_iter().map(|(file, lease)| RetainedFile {
            pin_id_bound: pin.id,
            lease,
            may_have_removed_objects: may_have_removed_objects(file),
        });
        self.pins.lock().retained_files.extend(files);
    }

    /// Lets the current pins find the young entries of `oids` after their deletion. A reader may hold a location from
    /// before a compaction, whose file is not retained.
    pub(super) fn record_locations_for_pins(&self, oids: impl Iterator<Item = ObjectId>) -> io::Result<()> {
        if self.pins.lock().pins.is_empty() {
            return Ok(());
        }
        let (pin, mut locations) = (self.register_pin([].into()), HashMap::default());
        for oid in oids {
            locations.extend(self.find_young_entry(&oid)?.map(|entry| ((oid, entry.header.crc32), entry)));
        }
        let superseded = SupersededStreams { pin_id_bound: pin.id, locations, ..Default::default() };
        self.pins.lock().superseded.push(superseded);
        Ok(())
    }

    /// Follows a removal of objects, of which any retained file may have a copy.
    pub(super) fn mark_retained_files(&self) {
        self.pins.lock().retained_files.iter_mut().for_each(|file| file.may_have_removed_objects = true);
    }

    /// Returns a function that tells whether a pin still keeps a file open that may now have a removed object.
    pub(crate) fn track_retained_files(&self) -> impl Fn() -> bool {
        let table = self.pins.lock();
        let files = table.retained_files.iter().filter(|file| file.may_have_removed_objects);
        let pin_id_bound = files.map(|file| file.pin_id_bound).max();
        move || pin_id_bound.is_some_and(|bound| self.pins.lock().get_oldest_pin_id() < bound)
    }

    pub(super) fn register_pin(&self, roots: Roots) -> Pin {
        let mut table = self.pins.lock();
        let id = table.next_pin_id;
        table.next_pin_id += 1;
        table.track_roots(|| roots.clone());
        table.pins.insert(id, roots);
        Pin { store: self.clone_store(), id, missing: Vec::new() }
    }

    pub(super) fn find_missing(&self, oids: &[ObjectId]) -> io::Result<Vec<ObjectId>> {
        oids.iter()
            .filter_map(|oid| self.find_entry(oid).map(|entry| entry.is_none().then_some(*oid)).transpose())
            .collect()
    }
}
