//! Pins protect objects from the collector.
//!
//! An object is pinned first and looked up second. The collector either sees the pin before it deletes,
//! or has deleted before the lookup.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;
use foldhash::HashMap;
use refquorum_git::EntrySource;
use refquorum_types::ObjectId;

use super::ObjectStore;

pub(super) type Roots = Arc<[ObjectId]>;

#[derive(Default)]
pub(super) struct PinTable {
    pub pins: BTreeMap<u64, Roots>,
    pub next_pin_id: u64,
    /// The roots that a collection in progress has yet to see.
    pub untraced_roots: Option<Vec<Roots>>,
    pub superseded: Vec<SupersededStreams>,
}

/// The old streams of rewritten entries, by oid and CRC, for readers that still hold those entries.
pub(super) struct SupersededStreams {
    /// The streams are dropped once no pin has a lower id.
    pub pin_id_bound: u64,
    pub streams: HashMap<(ObjectId, u32), Bytes>,
}

impl PinTable {
    pub fn drop_unused_streams(&mut self) {
        let oldest_pin_id = self.pins.keys().next().copied().unwrap_or(self.next_pin_id);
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
    }
}

impl ObjectStore {
    /// Pins `oids` and reports which of them are absent.
    pub fn pin_objects(&self, oids: &[ObjectId]) -> io::Result<Pin> {
        let mut pin = self.register_pin(oids.into());
        pin.missing = self.find_missing(oids)?;
        Ok(pin)
    }

    /// Returns whether all `oids` are present. A collection in progress treats them as roots.
    pub fn touch_objects(&self, oids: &[ObjectId]) -> io::Result<bool> {
        if let Some(untraced_roots) = &mut self.pins.lock().untraced_roots {
            untraced_roots.push(oids.into());
        }
        for oid in oids {
            if self.find_entry(oid)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn register_pin(&self, roots: Roots) -> Pin {
        let mut table = self.pins.lock();
        let id = table.next_pin_id;
        table.next_pin_id += 1;
        if let Some(untraced_roots) = &mut table.untraced_roots {
            untraced_roots.push(roots.clone());
        }
        table.pins.insert(id, roots);
        Pin { store: self.clone_store(), id, missing: Vec::new() }
    }

    pub(super) fn find_missing(&self, oids: &[ObjectId]) -> io::Result<Vec<ObjectId>> {
        oids.iter()
            .filter_map(|oid| self.find_entry(oid).map(|entry| entry.is_none().then_some(*oid)).transpose())
            .collect()
    }
}
