//! One thread for the deadlines of all replicas. Barriers need deadlines finer than the runtime's 1 ms.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use refquorum_replication::Timestamp;
use refquorum_storage::{ThreadPriority, set_thread_priority};
use refquorum_types::RepositoryId;

use crate::Cluster;

#[derive(Default)]
pub(crate) struct Timers {
    deadlines: Mutex<BTreeSet<(Timestamp, RepositoryId)>>,
    has_earlier_deadline: Condvar,
}

impl Timers {
    /// Replaces the deadline `old` of a replica by `new`.
    pub(super) fn move_deadline(
        &self,
        repository: &RepositoryId,
        old: Option<Timestamp>,
        new: Option<Timestamp>,
    ) {
        let mut deadlines = self.deadlines.lock();
        let is_earliest = new.is_some_and(|new| deadlines.first().is_none_or(|(first, _)| new < *first));
        if let Some(old) = old {
            deadlines.remove(&(old, repository.clone()));
        }
        deadlines.extend(new.map(|new| (new, repository.clone())));
        drop(deadlines);
        if is_earliest {
            self.has_earlier_deadline.notify_one();
        }
    }
}

impl Cluster {
    pub(crate) fn start_timer_thread(self: &Arc<Self>) -> io::Result<()> {
        let cluster = self.clone();
        std::thread::Builder::new().name("timers".into()).spawn(move || {
            set_thread_priority(ThreadPriority::High);
            loop {
                let repository = cluster.wait_for_deadline();
                if let Some(handle) = cluster.replicas.find_replica(&repository) {
                    cluster.submit_events(&handle, [super::Event::Timeout]);
                }
            }
        })?;
        Ok(())
    }

    fn wait_for_deadline(&self) -> RepositoryId {
        let mut deadlines = self.timers.deadlines.lock();
        loop {
            match deadlines
                .first()
                .map(|(deadline, _)| deadline.saturating_sub(self.shared.started_at.elapsed()))
            {
                Some(remaining) if remaining.is_zero() => {
                    return deadlines.pop_first().expect("the set is not empty").1;
                }
                Some(remaining) => drop(self.timers.has_earlier_deadline.wait_for(&mut deadlines, remaining)),
                None => self.timers.has_earlier_deadline.wait(&mut deadlines),
            }
        }
    }
}
