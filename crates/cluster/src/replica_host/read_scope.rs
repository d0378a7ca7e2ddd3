//! Collects the reads that one thread starts in a row. They then share a barrier per repository and a packet per peer,
//! whereas the first read would send a barrier at once and leave the others to wait for the next one.

use std::cell::RefCell;
use std::sync::Arc;

use super::{Event, ReplicaHandle, ReplicaHost};

struct CollectedEvents {
    replicas: Arc<ReplicaHost>,
    handle: Arc<ReplicaHandle>,
    events: Vec<Event>,
}

thread_local! {
    /// One entry per replica, or `None` outside of [`collect_reads`].
    static COLLECTED_EVENTS: RefCell<Option<Vec<CollectedEvents>>> = const { RefCell::new(None) };
}

/// Runs `poll_tasks`, and then submits the reads that it has started. `poll_tasks` must not block on a read.
pub fn collect_reads<T>(poll_tasks: impl FnOnce() -> T) -> T {
    let outer_entries = COLLECTED_EVENTS.replace(Some(Vec::new()));
    let result = poll_tasks();
    let mut entries = COLLECTED_EVENTS.replace(outer_entries).unwrap_or_default();
    entries.retain_mut(|entry| entry.replicas.submit_without_flush(&entry.handle, entry.events.drain(..)));
    entries.iter().for_each(|entry| entry.replicas.context.transport.flush());
    result
}

impl ReplicaHost {
    /// Like [`Self::submit_events`], but within [`collect_reads`] it leaves `events` to the end of that call.
    pub(super) fn submit_read_events(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        mut events: impl Iterator<Item = Event>,
    ) {
        let is_collected = COLLECTED_EVENTS.with_borrow_mut(|entries| {
            let Some(entries) = entries else { return false };
            match entries.iter_mut().find(|entry| Arc::ptr_eq(&entry.handle, handle)) {
                Some(entry) => entry.events.extend(&mut events),
                None => entries.push(CollectedEvents {
                    replicas: self.clone(),
                    handle: handle.clone(),
                    events: events.by_ref().collect(),
                }),
            }
            true
        });
        if !is_collected {
            self.submit_events(handle, events);
        }
    }
}
