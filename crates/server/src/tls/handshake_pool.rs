//! Moves the handshakes of a burst off the workers, where every request would queue behind them.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_cluster::BackgroundRuntime;
use tokio::task::JoinSet;
use tokio::time::Instant;

/// The workers take one handshake per worker in this time, which is about a tenth of their CPU time.
const INLINE_INTERVAL: Duration = Duration::from_millis(2);
/// They may take the handshakes of this much time at once.
const MAX_INLINE_BURST: Duration = Duration::from_millis(8);
const WORKERS_PER_THREAD: usize = 2;

pub(crate) struct HandshakePool {
    runtime: BackgroundRuntime,
    /// The time by which each inline handshake advances `next_inline_time`.
    interval: Duration,
    next_inline_time: Mutex<Instant>,
}

impl HandshakePool {
    pub fn start_threads(worker_count: usize) -> io::Result<Self> {
        Ok(Self {
            runtime: BackgroundRuntime::new_for_handshakes(worker_count.div_ceil(WORKERS_PER_THREAD))?,
            interval: INLINE_INTERVAL / worker_count as u32,
            next_inline_time: Mutex::new(Instant::now()),
        })
    }

    /// Runs `handshake` in the calling task, which saves two thread wakeups, or above the inline rate in the pool.
    pub(super) async fn run_handshake<T: Send + 'static>(
        &self,
        handshake: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        if self.try_admit_inline() {
            return handshake.await;
        }
        // Dropping the set aborts the handshake, which closes its socket.
        let mut tasks = JoinSet::new();
        tasks.spawn_on(handshake, &self.runtime);
        tasks.join_next().await.expect("the set has one task")?
    }

    fn try_admit_inline(&self) -> bool {
        let (now, mut next_time) = (Instant::now(), self.next_inline_time.lock());
        let is_admitted = *next_time < now + MAX_INLINE_BURST;
        if is_admitted {
            *next_time = now.max(*next_time) + self.interval;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn runs_only_the_handshakes_above_the_inline_rate_in_the_pool() {
        let (pool, caller_id) = (HandshakePool::start_threads(2).unwrap(), std::thread::current().id());
        for (idle_milliseconds, expected_count) in [(0, 8), (0, 0), (3, 3), (60_000, 8)] {
            tokio::time::advance(Duration::from_millis(idle_milliseconds)).await;
            let mut inline_count = 0;
            for _ in 0..20 {
                let thread_id = pool.run_handshake(async { Ok(std::thread::current().id()) }).await.unwrap();
                inline_count += usize::from(thread_id == caller_id);
            }
            assert_eq!(inline_count, expected_count, "idle_milliseconds={idle_milliseconds}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn aborts_the_handshake_of_a_closed_connection() {
        let pool = HandshakePool::start_threads(1).unwrap();
        while pool.try_admit_inline() {}
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        let handshake = async move {
            let _sender = sender;
            std::future::pending::<io::Result<()>>().await
        };
        assert!(pool.run_handshake(handshake).now_or_never().is_none());
        assert!(receiver.await.is_err());
    }
}
