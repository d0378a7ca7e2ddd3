//! The repositories that await packing or the repair of a pack. Writes and the scrub refill it after a restart.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_git::packed::PackSize;
use refquorum_types::RepositoryId;
use tokio::time::Instant;

use crate::PackingOptions;

/// A growing repository is examined at most this often per [`PackingOptions::delay`].
const EXAMINATIONS_PER_DELAY: u32 = 60;

pub struct PackingQueue {
    options: PackingOptions,
    requests: Mutex<BTreeMap<RepositoryId, Request>>,
}

struct Request {
    /// The time of the next complete packing.
    deadline: Instant,
    next_examination_time: Instant,
    /// The further wait of an examination without growth. The default branch may reach the objects only after they
    /// were examined, as in a push whose transaction was still in progress.
    retry_backoff: Duration,
    /// The size of the young tier now and after the last examination, in multiples of the minimum pack size.
    young_size: f64,
    examined_size: f64,
}

impl Request {
    fn has_grown(&self) -> bool {
        self.young_size >= self.examined_size + 1.0
    }
}

impl PackingQueue {
    pub fn new(options: PackingOptions) -> Self {
        Self { options, requests: Mutex::default() }
    }

    fn update_request(&self, repository: &RepositoryId, update: impl FnOnce(&mut Request, Instant)) {
        let now = Instant::now();
        let deadline = now + self.options.delay;
        let request = Request {
            deadline,
            next_examination_time: now,
            retry_backoff: Duration::ZERO,
            young_size: 0.0,
            examined_size: 0.0,
        };
        update(self.requests.lock().entry(repository.clone()).or_insert(request), now);
    }

    /// Ignores a small repository.
    pub fn record_change(&self, repository: &RepositoryId, young_size: PackSize, has_packs: bool) {
        if has_packs || young_size.reaches_limit(self.options.min_size) {
            self.update_request(repository, |request, _| {
                request.young_size = young_size.get_fraction(self.options.min_size);
                request.examined_size = request.examined_size.min(request.young_size);
            });
        }
    }

    pub fn list_due_repositories(&self) -> Vec<RepositoryId> {
        let now = Instant::now();
        let is_due = |request: &Request| {
            now >= request.deadline
                || now >= request.next_examination_time && request.has_grown()
                || now >= request.next_examination_time + request.retry_backoff && request.young_size >= 1.0
        };
        self.requests.lock().iter().filter(|(_, request)| is_due(request)).map(|(id, _)| id.clone()).collect()
    }

    /// Returns whether the packing that starts now must be complete.
    pub fn begin_packing(&self, repository: &RepositoryId) -> bool {
        let (now, mut requests) = (Instant::now(), self.requests.lock());
        match requests.get_mut(repository) {
            Some(request) if now < request.deadline => {
                let interval = self.options.delay / EXAMINATIONS_PER_DELAY;
                request.retry_backoff =
                    if request.has_grown() { Duration::ZERO } else { 2 * request.retry_backoff + interval };
                request.examined_size = request.young_size;
                request.next_examination_time = now + interval;
                false
            }
            _ => requests.remove(repository).is_some(),
        }
    }

    pub fn request_complete_packing(&self, repository: &RepositoryId) {
        self.update_request(repository, |request, now| request.deadline = now);
    }
}
