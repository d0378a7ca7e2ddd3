//! One timer for the deadlines of all replicas.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use refquorum_replication::Timestamp;
use refquorum_types::RepositoryId;

use super::{Event, ReplicaHost};
use crate::environment::{Executor, LoopKind};

#[derive(Default)]
pub(crate) struct Timers {
    /// The timer is set under this lock, and expires no later than the first deadline.
    deadlines: Mutex<BTreeSet<(Timestamp, RepositoryId)>>,
    set_timer: OnceLock<Box<dyn Fn(Timestamp) + Send + Sync>>,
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
        let earliest = new.filter(|new| deadlines.first().is_none_or(|(first, _)| new < first));
        if let Some(old) = old {
            deadlines.remove(&(old, repository.clone()));
        }
        deadlines.extend(new.map(|new| (new, repository.clone())));
        if let Some((deadline, set_timer)) = earliest.zip(self.set_timer.get()) {
            set_timer(deadline);
        }
    }

    /// Removes a deadline that has expired at `now`. If there is none, it sets the timer for the next.
    fn pop_expired(&self, now: Timestamp) -> Option<RepositoryId> {
        let mut deadlines = self.deadlines.lock();
        let (deadline, _) = deadlines.first()?;
        if *deadline > now {
            self.set_timer.get()?(*deadline);
            return None;
        }
        deadlines.pop_first().map(|(_, repository)| repository)
    }
}

impl ReplicaHost {
    pub(super) fn start_timer(self: &Arc<Self>) -> io::Result<()> {
        let (replicas, started_at) = (self.clone(), self.context.started_at);
        let callback = move || replicas.handle_expired_deadlines();
        let set_timer = self
            .context
            .environment
            .start_timer(Executor::EventLoop(LoopKind::Peers, 0), Box::new(callback))?;
        self.timers.set_timer.get_or_init(|| Box::new(move |deadline| set_timer(started_at + deadline)));
        Ok(())
    }

    /// Deadlines that expire meanwhile wait for the next call, so that the event loop polls its sockets.
    fn handle_expired_deadlines(self: &Arc<Self>) {
        let now = self.context.started_at.elapsed();
        while let Some(repository) = self.timers.pop_expired(now) {
            if let Some(handle) = self.table.find_replica(&repository) {
                self.submit_events(&handle, [Event::Timeout]);
            }
        }
    }
}
