//! Admission of the reads of clients, by what the peers can answer.
//!
//! The reads of one replica share its barriers, so they share one permit too. A repository whose reads are blocked
//! thus takes no capacity from the others, however many clients it has.

#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use refquorum_replication::{ReadError, Registers};
use tokio::time::Instant;

use super::{ReplicaHandle, ReplicaHost};
use crate::Result;
use crate::admission::request_limit::{CONGESTED_LATENCY, CounterGuard, RequestLimit, RequestPermit};

/// Half of the timeout of a read while a majority is unresponsive, as overloaded peers are at times.
const TARGET_LATENCY: Duration = Duration::from_millis(250);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// With the timeout of the read itself, a node without a majority refuses within 2 s.
const NO_MAJORITY_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// The reads count as congested for this long after each observation.
pub(crate) const CONGESTION_TIME: Duration = Duration::from_secs(5);

pub(super) struct ClientReads {
    limit: RequestLimit,
    /// For the reads of groups whose majority is unresponsive, local or relayed. They must neither add to the overload
    /// that may be the cause, nor take the permits of other groups.
    no_majority_limit: RequestLimit,
    /// In milliseconds since the start of the node.
    congested_until: AtomicU64,
}

impl Default for ClientReads {
    fn default() -> Self {
        Self {
            limit: RequestLimit::new("reads", TARGET_LATENCY, QUEUE_TIMEOUT),
            no_majority_limit: RequestLimit::new("reads", TARGET_LATENCY, NO_MAJORITY_QUEUE_TIMEOUT),
            congested_until: AtomicU64::new(0),
        }
    }
}

impl ReplicaHost {
    /// Runs `read`, which reads `handle`, unless the node refuses it.
    pub(crate) async fn run_client_read(
        &self,
        handle: &ReplicaHandle,
        read: impl Future<Output = Result<Registers, ReadError>>,
    ) -> Result<Result<Registers, ReadError>> {
        let Some(permit) = self.admit_client_read(handle).await? else { return Ok(read.await) };
        let _guard = CounterGuard::increment_counter(&handle.read_permit_count);
        let started_at = Instant::now();
        let result = read.await;
        // The count alone would also report a burst of fast reads after idleness.
        if started_at.elapsed() > CONGESTED_LATENCY
            && self.client_reads.limit.is_congested()
            && self.context.reaches_majority(handle.id.group)
        {
            self.record_read_congestion();
        }
        if matches!(result, Ok(_) | Err(ReadError::Lagging)) {
            permit.record_success();
        }
        Ok(result)
    }

    /// Returns `None` for a read that needs no permit of its own.
    async fn admit_client_read(&self, handle: &ReplicaHandle) -> Result<Option<RequestPermit<'_>>> {
        let has_permit = || handle.read_permit_count.load(Ordering::Relaxed) > 0;
        if has_permit() {
            return Ok(None);
        }
        let ClientReads { limit, no_majority_limit, .. } = &self.client_reads;
        let mut permit = limit.try_acquire_permit();
        // Only the reads of a congested node pay for the check of the majority.
        if permit.is_none() || limit.is_congested() {
            if self.context.reaches_majority(handle.id.group) {
                if permit.is_none() {
                    let result = Box::pin(limit.acquire_permit()).await;
                    permit = Some(result.inspect_err(|_| self.record_read_congestion())?);
                }
            } else {
                drop(permit);
                permit = Some(Box::pin(no_majority_limit.acquire_permit()).await?);
            }
        }
        Ok(permit.filter(|_| !has_permit()))
    }

    /// Returns `None` while this node uses no relays.
    pub(crate) async fn admit_relayed_read(&self) -> Result<Option<RequestPermit<'_>>> {
        if !self.context.may_use_relays() {
            return Ok(None);
        }
        Box::pin(self.client_reads.no_majority_limit.acquire_permit()).await.map(Some)
    }

    fn get_elapsed_milliseconds(&self) -> u64 {
        self.context.started_at.elapsed().as_millis() as u64
    }

    /// Makes this node and its peers slow their catch-up.
    pub(crate) fn record_read_congestion(&self) {
        let now = self.get_elapsed_milliseconds();
        let end = now + CONGESTION_TIME.as_millis() as u64;
        if self.client_reads.congested_until.fetch_max(end, Ordering::Relaxed) <= now {
            self.context.transport.request_heartbeats();
        }
    }

    pub(crate) fn has_congested_reads(&self) -> bool {
        self.get_elapsed_milliseconds() < self.client_reads.congested_until.load(Ordering::Relaxed)
    }
}
