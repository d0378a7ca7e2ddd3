//! One node's accounting of the updates in flight against a size limit that all coordinators share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_types::SEAT_COUNT;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A node may use this fraction of a limit without a reservation.
const ALLOWANCE_DIVISOR: u64 = 64;
/// An account that is unused for this long may be forgotten, like those of an unloaded replica.
const ACCOUNT_LIFETIME: Duration = Duration::from_mins(1);

/// A seat forgets a reservation that has not been renewed for this long, because its coordinator may have stopped.
pub(crate) const RESERVATION_LIFETIME: Duration = Duration::from_secs(8);

/// What a limit of one repository applies to.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Quota {
    StoredSize,
    Scope { prefix_hash: u64 },
}

/// Returns the usage up to which the allowances of all nodes fit into `limit`.
pub(crate) fn compute_quota_threshold(limit: u64) -> u64 {
    limit - SEAT_COUNT as u64 * (limit / ALLOWANCE_DIVISOR)
}

/// The accounts of one replica, each with the time of its last use.
#[derive(Default)]
pub(crate) struct QuotaAccounts(Mutex<HashMap<Quota, (Arc<QuotaAccount>, Instant)>>);

impl QuotaAccounts {
    pub fn get_account(&self, quota: Quota) -> Arc<QuotaAccount> {
        let (mut accounts, now) = (self.0.lock(), Instant::now());
        if accounts.len() == accounts.capacity() {
            accounts.retain(|_, (account, used_at)| {
                Arc::strong_count(account) > 1 || now < *used_at + ACCOUNT_LIFETIME
            });
            let account_count = accounts.len();
            accounts.reserve(account_count);
        }
        let (account, used_at) = accounts.entry(quota).or_insert_with(|| (Arc::default(), now));
        *used_at = now;
        account.clone()
    }
}

#[derive(Default)]
pub(crate) struct QuotaAccount(Mutex<QuotaTotals>);

#[derive(Default)]
struct QuotaTotals {
    /// The total of the live permits of the allowance.
    pending_size: u64,
    /// The size and expiry time of the reservations of all coordinators, by id.
    reservations: BTreeMap<u64, (u64, Instant)>,
    /// All that has been taken from the allowance. A revocation takes `u64::MAX`.
    taken_size: u128,
    /// The part of `taken_size` that has been returned to the allowance.
    renewed_size: u128,
}

/// Counts the size of an update as pending until it is dropped.
pub(crate) type QuotaPermit = Box<dyn Send + Sync>;

struct AllowancePermit {
    account: Arc<QuotaAccount>,
    size: u64,
}

impl Drop for AllowancePermit {
    fn drop(&mut self) {
        self.account.0.lock().pending_size -= self.size;
    }
}

/// The updates in flight that one seat knows of.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PendingSizes {
    /// Those that the seat itself has admitted by its allowance.
    pub own_size: u64,
    /// The id and size of each reservation.
    pub reservations: Vec<(u64, u64)>,
}

impl QuotaAccount {
    /// Takes `size` from the allowance. `usage` is that of the local replica.
    pub fn try_acquire_permit(self: Arc<Self>, size: u64, usage: u64, limit: u64) -> Option<QuotaPermit> {
        let mut totals = self.0.lock();
        let taken_size = totals.taken_size + u128::from(size);
        if taken_size - totals.renewed_size > u128::from(limit / ALLOWANCE_DIVISOR)
            || usage + size > compute_quota_threshold(limit)
        {
            return None;
        }
        (totals.taken_size, totals.pending_size) = (taken_size, totals.pending_size + size);
        drop(totals);
        Some(Box::new(AllowancePermit { account: self, size }))
    }

    /// Adds or renews the reservation `id`.
    pub fn store_reservation(&self, id: u64, size: u64, revokes_allowance: bool) -> PendingSizes {
        let (mut totals, now) = (self.0.lock(), Instant::now());
        totals.taken_size += if revokes_allowance { u128::from(u64::MAX) } else { 0 };
        totals.reservations.retain(|_, (_, expires_at)| *expires_at > now);
        totals.reservations.insert(id, (size, now + RESERVATION_LIFETIME));
        let reservations = totals.reservations.iter().map(|(id, (size, _))| (*id, *size)).collect();
        PendingSizes { own_size: totals.pending_size, reservations }
    }

    pub fn remove_reservation(&self, id: u64) {
        self.0.lock().reservations.remove(&id);
    }

    /// Returns a function that undoes the uses and revocations of the allowance before this call.
    pub fn prepare_renewal(&self) -> impl FnOnce() {
        let taken_size = self.0.lock().taken_size;
        move || {
            let mut totals = self.0.lock();
            totals.renewed_size = totals.renewed_size.max(taken_size);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renews_the_allowance_only_by_a_reservation_that_starts_after_its_revocation() {
        let account = Arc::new(QuotaAccount::default());
        let try_acquire = |size| account.clone().try_acquire_permit(size, 0, 100 * ALLOWANCE_DIVISOR);
        let permit = try_acquire(60).unwrap();
        assert!(try_acquire(41).is_none());
        let renew_allowance = account.prepare_renewal();
        assert_eq!(account.store_reservation(1, 1, true).own_size, 60);
        drop(permit);
        renew_allowance();
        assert!(try_acquire(1).is_none());
        account.prepare_renewal()();
        assert!(try_acquire(100).is_some());
        assert_eq!(account.store_reservation(1, 1, false).own_size, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn forgets_a_reservation_that_is_not_renewed() {
        let account = QuotaAccount::default();
        account.store_reservation(1, 10, false);
        tokio::time::advance(RESERVATION_LIFETIME / 2).await;
        assert_eq!(account.store_reservation(2, 20, false).reservations, [(1, 10), (2, 20)]);
        tokio::time::advance(RESERVATION_LIFETIME / 2).await;
        assert_eq!(account.store_reservation(2, 20, false).reservations, [(2, 20)]);
    }
}
