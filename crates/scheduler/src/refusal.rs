//! The rule by which every queue refuses.

use std::time::Duration;

/// A flow's new requests are refused while its oldest one has waited this long. A burst thus completes, and a
/// lasting overload is refused at once instead of occupying connections and memory.
pub(crate) const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// If very many small flows share a delay, a part of their reads is refused from this one on.
const MIN_SHARED_DELAY: Duration = Duration::from_millis(50);

/// Refuses a share of the reads that rises with the shared delay, and all at [`MAX_QUEUE_DELAY`]. A refusal costs
/// half of a read, so refusing all of them at the first delay would leave few answered.
#[derive(Default)]
pub(crate) struct ReadShedder {
    /// Each `MAX_QUEUE_DELAY - MIN_SHARED_DELAY` of it is one refusal.
    excess_delay: Duration,
}

impl ReadShedder {
    pub fn admit_read(&mut self, shared_delay: Duration) -> Result<(), Refusal> {
        self.excess_delay += shared_delay.min(MAX_QUEUE_DELAY).saturating_sub(MIN_SHARED_DELAY);
        let Some(rest) = self.excess_delay.checked_sub(MAX_QUEUE_DELAY - MIN_SHARED_DELAY) else {
            return Ok(());
        };
        self.excess_delay = rest;
        Err(Refusal::SharedDelay)
    }
}

/// The request has had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("requests of this repository have waited {}ms for {resource}", delay.as_millis())]
    QueueDelay { resource: &'static str, delay: Duration },
    #[error("this node receives more reads than it can answer")]
    SharedDelay,
    #[error("this repository uses its whole share of the node's {resource}")]
    Share { resource: &'static str },
}

pub(crate) fn check_queue_delay(delay: Duration, resource: &'static str) -> Result<(), Refusal> {
    if delay < MAX_QUEUE_DELAY { Ok(()) } else { Err(Refusal::QueueDelay { resource, delay }) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_reads_in_proportion_to_the_shared_delay() {
        let mut shedder = ReadShedder::default();
        for (delay_ms, expected) in [(50, 0), (95, 10), (275, 50), (9000, 100), (0, 0)] {
            let results = (0..100).map(|_| shedder.admit_read(Duration::from_millis(delay_ms)));
            assert_eq!(results.filter(Result::is_err).count(), expected, "delay_ms={delay_ms}");
        }
    }
}
