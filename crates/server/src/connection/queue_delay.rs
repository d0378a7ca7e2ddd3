//! Measures how long tasks wait for an executor, and refuses reads in proportion to that delay.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use tokio::sync::{Notify, oneshot};

use crate::error::{Error, Result};

/// No read is refused below the first delay, and every read from the second on. A refusal costs more than half
/// of what a ref read does, so refusing all reads at the first delay would leave almost none answered.
const MIN_REFUSAL_DELAY: Duration = Duration::from_millis(50);
const MAX_DELAY: Duration = Duration::from_millis(400);
/// One read in this many starts a probe. A probe that waited behind fewer reads was delayed by something
/// that refusals do not prevent, such as a pause of the process.
const READS_PER_PROBE: u64 = 128;
const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// The alignment gives the counter of each executor its own cache lines.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct QueueDelay {
    read_count: AtomicU64,
    delay_microseconds: AtomicU64,
    probe_signal: Notify,
}

impl QueueDelay {
    pub fn admit_read(&self) -> Result<()> {
        if self.read_count.fetch_add(1, Relaxed).is_multiple_of(READS_PER_PROBE) {
            self.probe_signal.notify_one();
        }
        let delay = Duration::from_micros(self.delay_microseconds.load(Relaxed));
        if delay > MIN_REFUSAL_DELAY && delay > rand::random_range(MIN_REFUSAL_DELAY..MAX_DELAY) {
            return Err(Error::from_overload("this node receives more reads than it can answer"));
        }
        Ok(())
    }

    pub(super) fn get_read_count(&self) -> u64 {
        self.read_count.load(Relaxed)
    }

    /// Times empty tasks while reads arrive. It must not run on the executor that `spawn_task` spawns on.
    pub(super) async fn run_probes(&self, spawn_task: impl Fn(BoxFuture<'static, ()>)) {
        let mut previous_delay = Duration::ZERO;
        loop {
            if previous_delay.is_zero() {
                self.probe_signal.notified().await;
            }
            let (sender, receiver) = oneshot::channel();
            let (spawned_at, read_count) = (Instant::now(), self.get_read_count());
            spawn_task(Box::pin(async move { _ = sender.send(spawned_at.elapsed()) }));
            let result = receiver.await.ok();
            let delay =
                result.filter(|_| self.get_read_count() - read_count >= READS_PER_PROBE).unwrap_or_default();
            // One slow probe shows a burst, and two show a standing queue.
            self.delay_microseconds.store(delay.min(previous_delay).as_micros() as u64, Relaxed);
            previous_delay = delay;
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn refuses_reads_only_during_a_standing_queue_of_reads() {
        let (queue, (sender, mut probes)) = (QueueDelay::default(), mpsc::unbounded_channel());
        let count_refusals = |read_count| (0..read_count).filter(|_| queue.admit_read().is_err()).count();
        let run_executor = async {
            // Each step has the delay of a probe, the reads that run before it, and their expected refusals.
            let steps = [
                (MAX_DELAY, READS_PER_PROBE - 1, 0),
                (MAX_DELAY, READS_PER_PROBE, 0),
                (MAX_DELAY, READS_PER_PROBE, 0),
                (Duration::ZERO, 10, 10),
            ];
            assert_eq!(count_refusals(1), 0);
            for (index, (delay, read_count, expected)) in steps.into_iter().enumerate() {
                let probe: BoxFuture<'_, ()> = probes.recv().await.unwrap();
                assert_eq!(count_refusals(read_count), expected, "index={index}");
                tokio::time::sleep(delay).await;
                probe.await;
                tokio::time::sleep(PROBE_INTERVAL).await;
                count_refusals(1);
            }
            while queue.admit_read().is_err() {
                tokio::task::yield_now().await;
            }
            assert_eq!(count_refusals(1000), 0);
        };
        tokio::select! {
            () = queue.run_probes(|probe| sender.send(probe).unwrap()) => unreachable!("probes never end"),
            () = run_executor => {}
        }
    }
}
