//! A model of what TCP makes of packet loss and of a slow link. The proxy forwards streams, so it cannot drop packets.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use refquorum_types::NodeId;

use crate::LinkFault;

const SEGMENT_SIZE: usize = 1448;
/// Bytes are delayed in pieces of at most this size.
pub(super) const MAX_CHUNK_SIZE: usize = 8 * SEGMENT_SIZE;
/// Linux's minimum. It applies to a lost segment that no other one follows.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// From a later segment to the retransmission: its acknowledgement, and RACK's reordering window (RFC 8985).
const FAST_RETRANSMISSION_ROUND_TRIPS: f64 = 1.25;
/// What one connection may queue in front of a slow link, before its sender blocks.
const QUEUE_DURATION: Duration = Duration::from_millis(50);

/// A fault, with the time until which each of its two directions is busy.
#[derive(Default)]
pub(super) struct DegradedLink {
    fault: LinkFault,
    busy_times: [Mutex<Option<Instant>>; 2],
}

impl DegradedLink {
    pub fn new(fault: LinkFault) -> Arc<Self> {
        Arc::new(Self { fault, ..Self::default() })
    }

    /// Returns the state for one direction of a connection, if the fault affects it.
    pub fn create_degradation(
        self: &Arc<Self>,
        source: NodeId,
        destination: NodeId,
        round_trip: Duration,
    ) -> Option<Degradation> {
        let direction = self.fault.find_direction(source, destination)?;
        Some(Degradation { link: self.clone(), direction, round_trip, window_time: None })
    }
}

pub(super) struct Degradation {
    link: Arc<DegradedLink>,
    direction: usize,
    round_trip: Duration,
    /// When the congestion window has let all earlier bytes leave at its mean rate.
    window_time: Option<Instant>,
}

/// The times at which a chunk leaves its sender.
pub(super) struct Transmission {
    /// Unless a later chunk reveals its loss, the chunk leaves intact at this time.
    pub send_time: Instant,
    /// Whether its last segment is lost.
    pub awaits_timeout: bool,
    /// When the sender would retransmit the lost segments of earlier chunks.
    pub earlier_retransmission_time: Instant,
}

/// Adds `length` bytes to a queue that drains at `bytes_per_second`, and returns when it is empty.
fn add_to_queue(
    empty_time: &mut Option<Instant>,
    now: Instant,
    length: usize,
    bytes_per_second: f64,
) -> Instant {
    let start = empty_time.map_or(now, |time| time.max(now));
    *empty_time.insert(start + Duration::from_secs_f64(length as f64 / bytes_per_second))
}

impl Degradation {
    fn get_link_rate(&self) -> Option<f64> {
        self.link.fault.megabits_per_second.map(|rate| rate * 1e6 / 8.0)
    }

    /// Returns the bytes per second of a connection under random loss, by the formula of Mathis et al.
    fn get_window_rate(&self) -> Option<f64> {
        let window_size = SEGMENT_SIZE as f64 * (1.5 / (self.link.fault.loss_percent / 100.0)).sqrt();
        Some(window_size / self.round_trip.as_secs_f64()).filter(|rate| rate.is_finite())
    }

    /// Returns how many bytes may be in flight and queued.
    pub fn get_capacity(&self) -> usize {
        let rate =
            self.get_link_rate().into_iter().chain(self.get_window_rate()).fold(f64::INFINITY, f64::min);
        ((rate * (self.round_trip + QUEUE_DURATION).as_secs_f64()) as usize).max(MAX_CHUNK_SIZE)
    }

    pub fn transmit_chunk(&mut self, length: usize, mut time: Instant) -> Transmission {
        if let Some(rate) = self.get_window_rate() {
            // A whole window can leave at once.
            time = time.max(add_to_queue(&mut self.window_time, time, length, rate) - self.round_trip);
        }
        if let Some(rate) = self.get_link_rate() {
            time = add_to_queue(&mut self.link.busy_times[self.direction].lock(), time, length, rate);
        }
        let retransmission_time = time + self.round_trip.mul_f64(FAST_RETRANSMISSION_ROUND_TRIPS);
        let draw_loss = || rand::random_bool(self.link.fault.loss_percent / 100.0);
        let awaits_timeout = draw_loss();
        let send_time = match awaits_timeout {
            true => time + self.round_trip + RETRANSMISSION_TIMEOUT,
            false if (1..length.div_ceil(SEGMENT_SIZE)).any(|_| draw_loss()) => retransmission_time,
            false => time,
        };
        Transmission { send_time, awaits_timeout, earlier_retransmission_time: retransmission_time }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(25);

    fn create_pair(fault: LinkFault) -> [Degradation; 2] {
        let link = DegradedLink::new(LinkFault { nodes: vec!["far-1".into()], ..fault });
        let [east, west, far] = ["east-1", "west-1", "far-1"].map(NodeId::from_name);
        assert!(link.create_degradation(east, west, ROUND_TRIP).is_none());
        [east, west].map(|source| link.create_degradation(source, far, ROUND_TRIP).unwrap())
    }

    #[test]
    fn shares_the_limit_among_connections() {
        let (now, pair) = (
            Instant::now(),
            create_pair(LinkFault { megabits_per_second: Some(8.0), ..LinkFault::default() }),
        );
        let delays =
            pair.map(|mut degradation| (degradation.transmit_chunk(10_000, now).send_time - now).as_millis());
        assert_eq!(delays, [10, 20]);
    }

    #[test]
    fn loses_the_requested_share_and_limits_the_throughput() {
        let (now, [mut degradation, _]) =
            (Instant::now(), create_pair(LinkFault { loss_percent: 1.0, ..LinkFault::default() }));
        let chunks: Vec<_> = (0..100_000).map(|_| degradation.transmit_chunk(SEGMENT_SIZE, now)).collect();
        let lost_count = chunks.iter().filter(|chunk| chunk.awaits_timeout).count();
        assert!((750..1250).contains(&lost_count), "lost_count={lost_count}");
        // 12.2 segments per round trip.
        assert_eq!((chunks[99_999].send_time - now).as_secs(), 204);
    }
}
