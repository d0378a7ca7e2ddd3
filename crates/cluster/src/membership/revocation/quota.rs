//! Limits what each service token adds to a full log, so that no owner blocks the revocations of another.

use std::collections::{BTreeMap, BTreeSet};

use refquorum_membership::RevokedToken;

/// The entries that one service token may add to a full log. Each node admits an equal part of them.
const MAX_EXCESS_ENTRY_COUNT: usize = 1_000_000;
/// An entry is pruned about an hour after its token has expired.
const PRUNING_DELAY_SECONDS: u64 = 2 * 3600;

/// The entries that this process has admitted to a full log: by service token, their expiry times and ids.
#[derive(Default)]
pub(super) struct RevocationQuotas(BTreeMap<u128, BTreeSet<(u64, u128)>>);

impl RevocationQuotas {
    /// Counts `token` for the service token `caller_id`, or returns its quota if that is exhausted at the Unix time `now`.
    pub fn admit_token(
        &mut self,
        caller_id: u128,
        (id, expires_at): RevokedToken,
        node_count: usize,
        now: u64,
    ) -> Result<(), usize> {
        self.0.retain(|_, entries| {
            while entries.first().is_some_and(|(time, _)| time.saturating_add(PRUNING_DELAY_SECONDS) < now) {
                entries.pop_first();
            }
            !entries.is_empty()
        });
        let (entries, quota) =
            (self.0.entry(caller_id).or_default(), MAX_EXCESS_ENTRY_COUNT / node_count.max(1));
        if entries.len() >= quota && !entries.contains(&(expires_at, id)) {
            return Err(quota);
        }
        entries.insert((expires_at, id));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_the_unpruned_entries_of_each_service_token_separately() {
        let mut quotas = RevocationQuotas::default();
        let mut admit_token =
            |caller_id, token, now| quotas.admit_token(caller_id, token, MAX_EXCESS_ENTRY_COUNT / 2, now);
        assert_eq!(
            [(1, 100), (2, u64::MAX), (3, 100)].map(|token| admit_token(7, token, 0)),
            [Ok(()), Ok(()), Err(2)]
        );
        assert_eq!([admit_token(7, (2, u64::MAX), 0), admit_token(8, (3, 100), 0)], [Ok(()), Ok(())]);
        let now = 101 + PRUNING_DELAY_SECONDS;
        assert_eq!([4, 5].map(|id| admit_token(7, (id, now), now)), [Ok(()), Err(2)]);
    }
}
