//! Limits and timing parameters. The timing affects speed only, never an answer.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Settings {
    /// A read or update without a result after this long is refused, or has an unknown outcome.
    pub request_timeout: Duration,
    /// The same, while the host reports that no majority is responsive. A client request can wait twice.
    pub no_majority_timeout: Duration,
    /// A peer's load and a large transaction postpone the timeout of a read by at most this, while a majority is responsive.
    pub max_read_delay: Duration,
    /// The same for the refusal of a small update. A shutdown waits longer for it, so its outcome stays known.
    pub max_update_delay: Duration,
    /// A Prepare or Accept without a majority after this long plus four round trips is retried.
    pub attempt_timeout: Duration,
    /// Extends the timeouts of a transaction for each unit of its [weight](crate::Transaction::compute_weight).
    pub timeout_per_register: Duration,
    /// Unit of the randomized backoff after a refused ballot, added to the quorum round trip.
    pub backoff_unit: Duration,
    /// Barriers are spaced by a quarter of the quorum round trip within these bounds, and by the maximum under load.
    pub min_barrier_interval: Duration,
    pub max_barrier_interval: Duration,
    /// The spacing of barriers after one that had a deferrable read, while only such reads wait.
    pub deferred_barrier_interval: Duration,
    /// A barrier also goes to the remaining peers after this long plus two round trips.
    pub barrier_hedge_delay: Duration,
    /// A barrier that all peers have got is repeated once its age has doubled, but after this at the latest.
    pub max_barrier_backoff: Duration,
    /// A replica waits this long for a message in flight before it asks its peers for missing state.
    pub catch_up_delay: Duration,
    /// A replica that is behind a peer for this long plus two round trips is lagging.
    pub lag_timeout: Duration,
    /// A replica that lacks more registers of one peer than this is lagging at once.
    pub max_missing_count: usize,
    /// A transaction that blocks a read is settled once it has been undecided for this long.
    pub settle_timeout: Duration,
    /// A coordinator whose quorum round trip exceeds this delegates its transactions if it holds no ballot, and
    /// otherwise has the acceptors send their votes to all replicas.
    pub near_round_trip: Duration,
    /// A coordinator uses a ballot for this long. Acceptors keep each promise for twice as long.
    pub ballot_lifetime: Duration,
    /// A replica remembers a committed transaction for this long, for peers that ask for an outcome.
    pub commit_retention: Duration,
    /// An incremental barrier reply names a transaction of a greater weight by its id.
    pub max_inline_weight: usize,
    /// Interval of the maintenance pass, while the replica has transient state.
    pub maintenance_interval: Duration,
    /// Tombstones are vacuumed when they outnumber both this count and the live refs, in the repository or in a
    /// small directory. At least 1.
    pub min_vacuum_count: usize,
    /// Limit on the estimated encoded size of all registers.
    pub max_registers_size: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            request_timeout: Duration::from_millis(1500),
            no_majority_timeout: Duration::from_millis(500),
            max_read_delay: Duration::from_secs(30),
            max_update_delay: Duration::from_secs(15),
            attempt_timeout: Duration::from_millis(200),
            timeout_per_register: Duration::from_micros(50),
            backoff_unit: Duration::from_millis(2),
            min_barrier_interval: Duration::from_micros(500),
            max_barrier_interval: Duration::from_millis(1),
            deferred_barrier_interval: Duration::from_millis(2),
            barrier_hedge_delay: Duration::from_millis(5),
            max_barrier_backoff: Duration::from_millis(320),
            catch_up_delay: Duration::from_millis(3),
            lag_timeout: Duration::from_millis(40),
            max_missing_count: 256,
            settle_timeout: Duration::from_millis(75),
            near_round_trip: Duration::from_millis(5),
            ballot_lifetime: Duration::from_secs(15),
            commit_retention: Duration::from_secs(5),
            max_inline_weight: crate::weight::MAX_SMALL_WEIGHT,
            maintenance_interval: Duration::from_secs(1),
            min_vacuum_count: 2048,
            max_registers_size: 192 << 20,
        }
    }
}
