//! One timer for the deadlines of all replicas.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use refquorum_replication::Timestamp;
use refquorum_types::RepositoryId;

use super::{Event, ReplicaHost};
use crate::environment::TimerWaker;

#[derive(Default)]
pub(crate) struct Timers {
    deadlines: Mutex<BTreeSet<(Timestamp, RepositoryId)>>,
    waker: OnceLock<TimerWaker>,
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
        if is_earliest && let Some(wake_timer) = self.waker.get() {
            wake_timer();
        }
    }
}

impl ReplicaHost {
    pub(super) fn start_timer(self: &Arc<Self>) -> io::Result<()> {
        let replicas = self.clone();
        let callback = move || Some(replicas.context.started_at + replicas.handle_expired_deadlines()?);
        let waker = self.context.environment.start_timer(Box::new(callback))?;
        self.timers.waker.get_or_init(|| waker);
        Ok(())
    }

    /// Returns the next deadline.
    fn handle_expired_deadlines(self: &Arc<Self>) -> Option<Timestamp> {
        loop {
            let mut deadlines = self.timers.deadlines.lock();
            let (deadline, _) = deadlines.first()?;
            if *deadline > self.context.started_at.elapsed() {
                return Some(*deadline);
            }
            let (_, repository) = deadlines.pop_first()?;
            drop(deadlines);
            if let Some(handle) = self.table.find_replica(&repository) {
                self.submit_events(&handle, [Event::Timeout]);
            }
        }
    }
}
