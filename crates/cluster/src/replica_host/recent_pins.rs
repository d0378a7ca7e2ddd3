//! The objects of a replica's latest pushes. A busy replica votes and commits without a lookup in the object
//! store, whose lock it would have to share with every thread that stores a pack.

use foldhash::HashSet;
use refquorum_storage::Pin;
use refquorum_types::ObjectId;

use crate::object_transfer::attachment::PinnedObjects;

/// A pin is retained until between one and two times this many have followed it.
const GENERATION_SIZE: usize = 1024;

#[derive(Default)]
struct Generation {
    pins: Vec<Pin>,
    oids: HashSet<ObjectId>,
}

#[derive(Default)]
pub(super) struct RecentPins {
    current: Generation,
    previous: Generation,
}

impl RecentPins {
    pub fn add_objects(&mut self, objects: Option<PinnedObjects>) {
        if let Some(PinnedObjects { pin, oids }) = objects {
            self.current.pins.push(pin);
            self.current.oids.extend(oids);
        }
    }

    pub fn contains_object(&self, oid: &ObjectId) -> bool {
        self.current.oids.contains(oid) || self.previous.oids.contains(oid)
    }

    /// Removes and returns the pins that are too old, or all unless the replica `is_busy`.
    pub fn take_expired(&mut self, is_busy: bool) -> Vec<Pin> {
        if !is_busy {
            let Self { mut current, previous } = std::mem::take(self);
            current.pins.extend(previous.pins);
            current.pins
        } else if self.current.pins.len() >= GENERATION_SIZE {
            std::mem::replace(&mut self.previous, std::mem::take(&mut self.current)).pins
        } else {
            Vec::new()
        }
    }
}
