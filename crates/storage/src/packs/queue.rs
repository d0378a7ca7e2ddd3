//! The repositories that await packing or the repair of a pack. Writes, clones and the scrub refill it after a restart.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_git::packed::PackSize;
use refquorum_types::RepositoryId;
use tokio::time::Instant;

use crate::PackingOptions;

/// A growing repository is examined at most this often per [`PackingOptions::delay`].
const EXAMINATIONS_PER_DELAY: u32 = 60;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FileKind {
    Pack,
    Index,
    Locator,
}

/// By file number.
pub type DamagedFiles = BTreeMap<u64, FileKind>;

pub struct PackingQueue {
    options: PackingOptions,
    requests: Mutex<BTreeMap<RepositoryId, Request>>,
    damaged_files: Mutex<BTreeMap<RepositoryId, DamagedFiles>>,
    /// Keeps the lock of `damaged_files` off the path of requests.
    has_damaged_files: AtomicBool,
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
    /// The default branch may yet reach the objects of a new branch pack, as at the end of an import.
    has_new_branch_pack: bool,
}

impl Request {
    fn has_grown(&self) -> bool {
        self.young_size >= self.examined_size + 1.0
    }
}

impl PackingQueue {
    pub fn new(options: PackingOptions) -> Self {
        Self {
            options,
            requests: Mutex::default(),
            damaged_files: Mutex::default(),
            has_damaged_files: false.into(),
        }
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
            has_new_branch_pack: false,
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
                || now >= request.next_examination_time + request.retry_backoff
                    && (request.young_size >= 1.0 || request.has_new_branch_pack)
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

    pub fn record_branch_pack(&self, repository: &RepositoryId) {
        self.update_request(repository, |request, now| {
            request.next_examination_time = now + self.options.delay / EXAMINATIONS_PER_DELAY;
            (request.retry_backoff, request.has_new_branch_pack) = (Duration::ZERO, true);
        });
    }

    pub fn request_complete_packing(&self, repository: &RepositoryId) {
        self.update_request(repository, |request, now| request.deadline = now);
    }

    /// Returns whether the damage of `file` is new.
    pub fn request_repair(&self, repository: &RepositoryId, file: u64, kind: FileKind) -> bool {
        let mut damaged_files = self.damaged_files.lock();
        let is_new = damaged_files.entry(repository.clone()).or_default().insert(file, kind).is_none();
        self.has_damaged_files.store(true, Ordering::Relaxed);
        drop(damaged_files);
        self.request_complete_packing(repository);
        is_new
    }

    pub fn has_damaged_index(&self, repository: &RepositoryId) -> bool {
        let has_index = |files: &DamagedFiles| files.values().any(|kind| *kind == FileKind::Index);
        self.has_damaged_files.load(Ordering::Relaxed)
            && self.damaged_files.lock().get(repository).is_some_and(has_index)
    }

    /// Forgets the damaged files of `repository` that are not current, and returns the others.
    pub fn list_damaged_files(
        &self,
        repository: &RepositoryId,
        list_current_files: impl FnOnce() -> BTreeMap<u64, u64>,
    ) -> DamagedFiles {
        let mut damaged_files = self.damaged_files.lock();
        let Some(mut files) = damaged_files.remove(repository) else { return DamagedFiles::new() };
        let current_files = list_current_files();
        files.retain(|file, _| current_files.contains_key(file));
        if !files.is_empty() {
            damaged_files.insert(repository.clone(), files.clone());
        }
        self.has_damaged_files.store(!damaged_files.is_empty(), Ordering::Relaxed);
        files
    }
}
