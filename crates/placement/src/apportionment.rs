//! Proportional division of seats by the Sainte-Laguë method, and deterministic tie-breaking.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Returns the cost of one more seat for a holder of `seat_count` seats. The lowest cost gets the next seat.
pub(crate) fn compute_seat_cost(seat_count: usize, weight: u64) -> u128 {
    ((2 * seat_count as u128 + 1) << 96) / u128::from(weight)
}

/// Returns a pseudo-random value that depends only on the arguments.
pub(crate) fn compute_rank(seed: u64, value: u64) -> u64 {
    xxh3_64_with_seed(&value.to_le_bytes(), seed)
}
