//! The open connections. It closes the idle ones, and the least recently used ones near the limit.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use refquorum_config::Limits;
use rustix::process::{Resource, getrlimit};
use slab::Slab;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use super::ConnectionState;

/// This fraction of the limit is kept free for new connections. As many more are accepted for one request.
const HEADROOM_DIVISOR: usize = 8;
/// A connection is evicted only after this idle time, so that it stays open between the two requests of a push.
const MIN_EVICTION_IDLE_TIME: Duration = Duration::from_secs(1);
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(50);
const SCANS_PER_IDLE_TIMEOUT: u32 = 8;

pub(crate) struct ConnectionTable {
    connections: Mutex<Slab<Arc<ConnectionState>>>,
    permits: Arc<Semaphore>,
    max_count: usize,
    /// Connections beyond this count are evicted.
    target_count: usize,
    idle_timeout: Duration,
    exceeds_target: Notify,
}

/// Removes its connection from the table when it is dropped.
pub(crate) struct Registration {
    pub state: Arc<ConnectionState>,
    table: Arc<ConnectionTable>,
    pub key: usize,
    _permit: OwnedSemaphorePermit,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.table.connections.lock().remove(self.key);
    }
}

impl ConnectionTable {
    pub fn new(limits: &Limits) -> Arc<Self> {
        // Clients must leave descriptors for the storage and the peers.
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_count = u64::from(limits.max_connection_count).min(descriptor_limit / 2) as usize;
        let headroom = max_count.div_ceil(HEADROOM_DIVISOR);
        Arc::new(Self {
            connections: Mutex::default(),
            permits: Arc::new(Semaphore::new(max_count + headroom)),
            max_count,
            target_count: max_count - headroom,
            idle_timeout: limits.slow_client_timeout,
            exceeds_target: Notify::new(),
        })
    }

    pub fn get_max_count(&self) -> usize {
        self.max_count
    }

    pub fn count_connections(&self) -> usize {
        self.connections.lock().len()
    }

    pub(crate) async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        self.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    pub(crate) fn register_connection(self: &Arc<Self>, permit: OwnedSemaphorePermit) -> Registration {
        let (now, mut connections) = (Instant::now(), self.connections.lock());
        if connections.len() >= self.target_count {
            self.exceeds_target.notify_one();
        }
        let state = Arc::new(ConnectionState::new(now, connections.len() >= self.max_count));
        Registration { key: connections.insert(state.clone()), state, table: self.clone(), _permit: permit }
    }

    pub fn close_all_connections(&self) {
        self.connections.lock().iter().for_each(|(_, state)| state.start_closing());
    }

    pub async fn run_eviction(&self) {
        loop {
            if self.count_connections() <= self.target_count {
                let interval = self.idle_timeout / SCANS_PER_IDLE_TIMEOUT;
                tokio::time::timeout(interval, self.exceeds_target.notified()).await.ok();
            }
            self.evict_connections(Instant::now());
            tokio::time::sleep(MIN_SCAN_INTERVAL).await;
        }
    }

    fn evict_connections(&self, now: Instant) {
        let connections = self.connections.lock();
        let excess_count = connections.len().saturating_sub(self.target_count);
        // A reader can repeat a request that the closing interrupts, so it need not be idle.
        let select_candidate = |(_, state): (usize, &Arc<ConnectionState>)| {
            let idle_time = state.get_idle_time(now);
            let is_evictable = excess_count > 0 && (idle_time >= MIN_EVICTION_IDLE_TIME || state.is_reader());
            ((is_evictable || idle_time >= self.idle_timeout) && !state.is_closing.load(Relaxed))
                .then(|| (idle_time, state.clone()))
        };
        let mut candidates: Vec<_> = connections.iter().filter_map(select_candidate).collect();
        drop(connections);
        candidates.sort_unstable_by_key(|(idle_time, _)| Reverse(*idle_time));
        let expired_count = candidates.partition_point(|(idle_time, _)| *idle_time >= self.idle_timeout);
        candidates.iter().take(expired_count.max(excess_count)).for_each(|(_, state)| state.start_closing());
    }
}

#[cfg(test)]
mod tests {
    use super::super::MIN_READER_READ_COUNT;
    use super::*;

    #[test]
    fn evicts_expired_connections_and_then_the_excess_by_idle_time() {
        // Each connection has its idle milliseconds, its consecutive reads and whether a handler runs.
        let connections = [
            (60_000, 0, false),
            (5000, 0, false),
            (1000, 0, false),
            (10, MIN_READER_READ_COUNT, false),
            (999, MIN_READER_READ_COUNT - 1, false),
            (90_000, 1, true),
        ];
        for (max_connection_count, expected_count) in [(100, 1), (5, 2), (4, 3), (1, 4)] {
            let table = ConnectionTable::new(&Limits { max_connection_count, ..Limits::default() });
            let start = Instant::now();
            for (idle_milliseconds, read_count, is_handling_request) in connections {
                let state = ConnectionState::new(start, false);
                state.last_write_milliseconds.store(100_000 - idle_milliseconds, Relaxed);
                (0..read_count).for_each(|_| state.begin_request(true));
                state.is_handling_request.store(is_handling_request, Relaxed);
                table.connections.lock().insert(Arc::new(state));
            }
            table.evict_connections(start + Duration::from_secs(100));
            for (index, state) in table.connections.lock().iter() {
                let actual = state.is_closing.load(Relaxed);
                assert_eq!(actual, index < expected_count, "max_count={max_connection_count}, index={index}");
            }
        }
    }
}
