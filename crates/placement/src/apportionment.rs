//! Proportional division of seats by the Sainte-Laguë method, and deterministic tie-breaking.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Returns the cost of one more seat for a holder of `seat_count` seats. The lowest cost gets the next seat.
pub(crate) fn compute_seat_cost(seat_count: usize, weight: u64) -> u128 {
    ((2 * seat_count as u128 + 1) << 96) / u128::from(weight)
}

/// Returns a pseudo-random value that depends only on the arguments.
pub(crate) fn compute_rank(seed: u64, value: u64) -> u64 {
    xxh3_64_with_seed(&value.to_le_bytes(), seed)
}

/// Divides the seats that `holders` share, `seat_count` in total, with at most `max_seat_count` each.
///
/// A holder is a weight and a current seat count. Ties favor a holder that already has the seat, to avoid a move.
pub(crate) fn apportion_seats(
    holders: &[(u32, usize)],
    seat_count: usize,
    max_seat_count: usize,
) -> Vec<usize> {
    let create_entry = |index: usize, count: usize| {
        let (weight, current_count) = holders[index];
        Reverse((compute_seat_cost(count, weight.into()), count >= current_count, index))
    };
    let mut counts = vec![0; holders.len()];
    let mut queue: BinaryHeap<_> = (0..holders.len()).map(|index| create_entry(index, 0)).collect();
    for _ in 0..seat_count {
        let Some(Reverse((_, _, index))) = queue.pop() else { break };
        counts[index] += 1;
        if counts[index] < max_seat_count {
            queue.push(create_entry(index, counts[index]));
        }
    }
    counts
}
