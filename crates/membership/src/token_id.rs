//! The id of a token, which has all that is needed to prune its revocation.
//!
//! From the highest bit: 40 random bits, the deadline or 24 more random bits, the expiry time, and a 32-bit marker.
//! The ids of releases up to 0.4.0 are all random.

const EXPIRY_MARKER: u32 = 0x7271_6578;
const DEADLINE_MARKER: u32 = 0x7271_646c;
const MAX_DEADLINE: u64 = (1 << 24) - 1;

/// Returns an id that includes `expires_at`, in Unix seconds, and `deadline`, as far as they fit.
/// `deadline` is from [`crate::PruningBounds::compute_deadline`].
pub fn build_token_id(random_bits: u64, expires_at: u64, deadline: Option<u64>) -> u128 {
    let (high_bits, marker) = match deadline {
        _ if expires_at > u32::MAX.into() => (random_bits, 0),
        Some(deadline @ ..=MAX_DEADLINE) => (random_bits & !MAX_DEADLINE | deadline, DEADLINE_MARKER),
        _ => (random_bits, EXPIRY_MARKER),
    };
    u128::from(high_bits) << 64 | u128::from(expires_at as u32) << 32 | u128::from(marker)
}

/// Returns the expiry time that [`build_token_id`] has put into `id`.
pub fn find_expiry_time(id: u128) -> Option<u64> {
    matches!(id as u32, EXPIRY_MARKER | DEADLINE_MARKER).then_some(u64::from((id >> 32) as u32))
}

/// Returns `expires_at`, or the expiry time in `id` if that is later. Earlier releases stored whatever a request stated.
pub(crate) fn correct_expiry_time(id: u128, expires_at: u64) -> u64 {
    expires_at.max(find_expiry_time(id).unwrap_or(0))
}

pub fn find_deadline(id: u128) -> Option<u64> {
    (id as u32 == DEADLINE_MARKER).then_some((id >> 64) as u64 & MAX_DEADLINE)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Shows the open bug B1190. A revocation ends every token that has its id. With 40 random bits, the expected number
    /// of collisions is 16.
    #[test]
    #[should_panic(expected = "two tokens have one id: deadline=Some(7)")]
    fn gives_distinct_ids_to_tokens_with_one_expiry_time() {
        const TOKEN_COUNT: usize = 6_000_000;
        for deadline in [None, Some(7)] {
            let mut generator = StdRng::seed_from_u64(0);
            let mut ids =
                Vec::from_iter((0..TOKEN_COUNT).map(|_| build_token_id(generator.random(), 100, deadline)));
            ids.sort_unstable();
            ids.dedup();
            assert!(ids.len() == TOKEN_COUNT, "two tokens have one id: deadline={deadline:?}");
        }
    }

    #[test]
    fn omits_the_values_that_do_not_fit() {
        let max_expiry = u64::from(u32::MAX);
        for (expires_at, deadline, expected) in [
            (100, None, (Some(100), None)),
            (100, Some(7), (Some(100), Some(7))),
            (max_expiry, Some(MAX_DEADLINE), (Some(max_expiry), Some(MAX_DEADLINE))),
            (100, Some(MAX_DEADLINE + 1), (Some(100), None)),
            (max_expiry + 1, Some(7), (None, None)),
        ] {
            let id = build_token_id(u64::MAX, expires_at, deadline);
            assert_eq!((find_expiry_time(id), find_deadline(id)), expected, "id={id:032x}");
        }
    }
}
