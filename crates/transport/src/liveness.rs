//! Decides when a peer gets a heartbeat, and when it has failed.
//!
//! Any data from a peer proves that it is alive. Periodic heartbeats have a fixed total rate, so each peer of a large
//! cluster gets few. A peer that is in use and sends nothing is probed within two intervals, at any cluster size.
//!
//! Silence is counted in ticks that this process observed, never in elapsed time. A pause of this process therefore
//! counts as one tick, and does not make its peers appear unresponsive.

use std::time::Duration;

use crate::frame::Echo;

/// Periodic heartbeats that a node sends per interval, to all peers together.
const HEARTBEATS_PER_INTERVAL: usize = 5;
/// A new connection gets a heartbeat at each of its first ticks, for the round-trip estimate.
const INITIAL_HEARTBEAT_COUNT: u32 = 4;
/// Intervals, beyond the round trip, after which a peer that owes a response is unresponsive.
const MAX_MISSED_INTERVALS: u32 = 3;
/// An unresponsive peer gets a heartbeat once in this many intervals, so that few accumulate in its socket.
const UNRESPONSIVE_HEARTBEAT_PERIOD: u32 = 10;
/// Samples over which the minimum round trip is taken.
const SAMPLE_WINDOW: usize = 32;

/// Returns whether the peer at `peer_index` of `peer_count` is due for its periodic heartbeat at `tick_index`.
pub(crate) fn is_heartbeat_due(tick_index: usize, peer_index: usize, peer_count: usize) -> bool {
    let period = peer_count.div_ceil(HEARTBEATS_PER_INTERVAL);
    tick_index % period == peer_index % period
}

/// What happened on one link since the previous tick.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tick {
    pub has_received: bool,
    /// Whether this node sent a frame, or has been waiting for the response to a request.
    pub is_used: bool,
    pub is_heartbeat_due: bool,
}

/// The failure detector of one peer. It does no I/O and has no clock.
pub(crate) struct Liveness {
    interval: Duration,
    silence_timeout: Duration,
    estimator: RoundTripEstimator,
    is_connected: bool,
    /// Whether the peer has this node in its peer list, according to its last echo.
    is_listed: bool,
    initial_heartbeat_count: u32,
    /// Ticks for which the peer has owed a response.
    missed_tick_count: u32,
}

impl Liveness {
    pub fn new(interval: Duration, silence_timeout: Duration) -> Self {
        Self {
            interval,
            silence_timeout,
            estimator: RoundTripEstimator::default(),
            is_connected: false,
            is_listed: false,
            initial_heartbeat_count: 0,
            missed_tick_count: 0,
        }
    }

    /// Returns the recent minimum round trip, or `None` if the peer is unresponsive.
    pub fn get_round_trip(&self) -> Option<Duration> {
        let limit = self.interval * MAX_MISSED_INTERVALS;
        self.estimator
            .minimum
            .filter(|round_trip| self.is_listed && self.get_silence() <= limit + *round_trip)
    }

    pub fn is_silent(&self) -> bool {
        self.get_silence() > self.silence_timeout
    }

    fn get_silence(&self) -> Duration {
        self.interval.saturating_mul(self.missed_tick_count)
    }

    pub fn handle_connection(&mut self) {
        self.is_connected = true;
        self.initial_heartbeat_count = INITIAL_HEARTBEAT_COUNT;
        self.handle_data();
    }

    pub fn handle_disconnection(&mut self) {
        (self.is_connected, self.is_listed) = (false, false);
    }

    pub fn handle_data(&mut self) {
        self.missed_tick_count = 0;
    }

    /// Returns the queueing delay of the echoed heartbeat. `now` has the same origin as its timestamp.
    pub fn handle_echo(&mut self, echo: Echo, now: Duration) -> Option<Duration> {
        self.is_listed = echo.is_listed;
        let round_trip = now.saturating_sub(Duration::from_nanos(echo.timestamp?));
        self.estimator.add_sample(round_trip);
        Some(round_trip - self.estimator.minimum?)
    }

    /// Must be called at every interval. Returns whether to send a heartbeat.
    pub fn handle_tick(&mut self, tick: Tick) -> bool {
        if tick.has_received {
            self.handle_data();
        }
        let is_due = tick.is_heartbeat_due || self.initial_heartbeat_count > 0;
        self.initial_heartbeat_count = self.initial_heartbeat_count.saturating_sub(1);
        // A reply is the last frame of its exchange, so a tick with received data expects nothing.
        let expects_response = is_due || (tick.is_used && !tick.has_received) || !self.is_connected;
        if expects_response || self.missed_tick_count > 0 {
            self.missed_tick_count = self.missed_tick_count.saturating_add(1);
        }
        self.is_connected
            && match self.missed_tick_count {
                0 | 1 => is_due,
                2..=MAX_MISSED_INTERVALS => true,
                count => count.is_multiple_of(UNRESPONSIVE_HEARTBEAT_PERIOD),
            }
    }
}

#[derive(Default)]
struct RoundTripEstimator {
    samples: [Option<Duration>; SAMPLE_WINDOW],
    next_index: usize,
    /// The minimum of `samples`.
    minimum: Option<Duration>,
}

impl RoundTripEstimator {
    fn add_sample(&mut self, round_trip: Duration) {
        self.samples[self.next_index] = Some(round_trip);
        self.next_index = (self.next_index + 1) % SAMPLE_WINDOW;
        self.minimum = self.samples.iter().flatten().copied().min();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(50);
    const PEER_COUNTS: [usize; 5] = [4, 9, 29, 99, 999];

    /// Returns the detector of a responsive peer, after its initial heartbeats.
    fn create_liveness() -> Liveness {
        let mut liveness = Liveness::new(INTERVAL, Duration::from_secs(1));
        liveness.handle_connection();
        liveness.handle_echo(Echo { timestamp: Some(0), is_listed: true }, Duration::from_millis(1));
        while liveness.handle_tick(Tick { has_received: true, ..Tick::default() }) {}
        liveness
    }

    #[test]
    fn sends_at_most_100_heartbeats_per_second_at_any_cluster_size() {
        for (peer_count, expected_rate) in PEER_COUNTS.into_iter().zip([80, 90, 96, 99, 99]) {
            let mut heartbeat_count = 0;
            for peer_index in 0..peer_count {
                let (mut liveness, mut has_received) = (create_liveness(), false);
                let previous_count = heartbeat_count;
                for tick_index in 0..600 {
                    let is_heartbeat_due = is_heartbeat_due(tick_index, peer_index, peer_count);
                    has_received =
                        liveness.handle_tick(Tick { has_received, is_used: false, is_heartbeat_due });
                    heartbeat_count += usize::from(has_received);
                    assert!(liveness.get_round_trip().is_some(), "peer_count={peer_count}");
                }
                assert!(heartbeat_count > previous_count, "peer_count={peer_count}, peer_index={peer_index}");
            }
            assert_eq!(heartbeat_count / 30, expected_rate, "peer_count={peer_count}");
        }
    }

    #[test]
    fn detects_a_failure_four_ticks_after_a_frame_or_a_heartbeat() {
        for first_tick in
            [Tick { is_used: true, ..Tick::default() }, Tick { is_heartbeat_due: true, ..Tick::default() }]
        {
            let mut liveness = create_liveness();
            liveness.handle_tick(first_tick);
            for tick_count in 2..30 {
                let is_sent = liveness.handle_tick(Tick::default());
                assert_eq!(is_sent, [2, 3, 10, 20].contains(&tick_count), "tick_count={tick_count}");
                assert_eq!(liveness.get_round_trip().is_none(), tick_count >= 4, "tick_count={tick_count}");
                assert_eq!(liveness.is_silent(), tick_count > 20, "tick_count={tick_count}");
            }
            liveness.handle_data();
            assert!(liveness.get_round_trip().is_some() && !liveness.is_silent());
        }
    }

    #[test]
    fn sends_no_heartbeat_to_a_peer_that_answers_frames() {
        let mut liveness = create_liveness();
        for (is_used, has_received) in
            [(true, true), (false, false), (true, false), (false, true), (false, false)]
        {
            assert!(!liveness.handle_tick(Tick { has_received, is_used, is_heartbeat_due: false }));
        }
    }

    #[test]
    fn follows_an_increase_only_after_a_full_window() {
        let (low, high) = (Duration::from_millis(1), Duration::from_millis(25));
        let mut estimator = RoundTripEstimator::default();
        estimator.add_sample(low);
        for _ in 0..SAMPLE_WINDOW {
            assert_eq!(estimator.minimum, Some(low));
            estimator.add_sample(high);
        }
        assert_eq!(estimator.minimum, Some(high));
    }
}
