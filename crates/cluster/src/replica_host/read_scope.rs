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

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::try_join_all;
    use refquorum_replication::Selector;
    use refquorum_types::RefName;

    use super::*;
    use crate::test_node::{CONDITION_TIMEOUT, TestNode, push_blob_to_ref};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn submits_collected_reads_together_even_if_the_first_is_cancelled() {
        let nodes = TestNode::start_cluster().await;
        let (replicas, name) =
            (TestNode::create_repository(&nodes).await, RefName::from_trusted("refs/tags/a"));
        push_blob_to_ref(&replicas[0], name.clone(), 100).await.unwrap();
        let mut reads =
            Vec::from_iter((0..3).map(|_| Box::pin(replicas[0].read_refs([Selector::Name(name.clone())]))));
        collect_reads(|| {
            assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
            let event_counts: Vec<_> = COLLECTED_EVENTS
                .with_borrow(|entries| entries.iter().flatten().map(|entry| entry.events.len()).collect());
            assert_eq!(event_counts, [3]);
            drop(reads.remove(0));
        });
        let snapshots = tokio::time::timeout(CONDITION_TIMEOUT, try_join_all(reads)).await.unwrap().unwrap();
        assert!(snapshots.iter().all(|snapshot| snapshot.get_ref(name.as_str()).is_some()));
    }
}
