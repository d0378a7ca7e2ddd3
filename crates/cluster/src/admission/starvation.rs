//! Detects that the clients of this node keep losing the races for a ref, as those of a far site would.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_types::{ObjectId, RefName};
use tokio::time::Instant;

/// A node that has lost `STARVATION_LOSS_COUNT` races for a ref over this time, and won none, is starved.
const STARVATION_TIME: Duration = Duration::from_secs(1);
const STARVATION_LOSS_COUNT: u32 = 16;
/// Losses that are further apart do not belong to one series of retries.
const MAX_LOSS_INTERVAL: Duration = Duration::from_secs(10);
/// `STARVATION_TIME` doubles after every second reservation without a win, this many times.
const MAX_BACKOFF_EXPONENT: u32 = 5;
const MAX_TRACKED_REF_COUNT: usize = 256;

/// Has an entry for each ref that this node has advertised or lost since it last won it.
#[derive(Default)]
pub(crate) struct StarvationTracker(Mutex<HashMap<RefName, Losses>>);

struct Losses {
    rejection_count: u32,
    /// The advertisements less the pushes that have followed, of any ref.
    abandoned_count: u32,
    /// The advertisements whose value differed from that of the previous one.
    change_count: u32,
    first_loss_at: Instant,
    last_loss_at: Instant,
    advertised_oid: Option<ObjectId>,
    reservation_count: u32,
}

impl Losses {
    /// Git sends no push if the advertisement has a value that it lacks.
    fn count_losses(&self) -> u32 {
        self.rejection_count.saturating_add(self.abandoned_count.min(self.change_count))
    }

    fn clear_counts(&mut self) {
        (self.rejection_count, self.abandoned_count, self.change_count) = (0, 0, 0);
    }
}

impl StarvationTracker {
    fn add_attempt(&self, name: &RefName, count_attempt: impl FnOnce(&mut Losses)) {
        let (mut refs, now) = (self.0.lock(), Instant::now());
        if refs.len() >= MAX_TRACKED_REF_COUNT {
            refs.retain(|_, losses| {
                losses.rejection_count /= 2;
                losses.abandoned_count /= 2;
                losses.count_losses() > 0
            });
        }
        let losses = refs.entry(name.clone()).or_insert(Losses {
            rejection_count: 0,
            abandoned_count: 0,
            change_count: 0,
            first_loss_at: now,
            last_loss_at: now,
            advertised_oid: None,
            reservation_count: 0,
        });
        if now > std::mem::replace(&mut losses.last_loss_at, now) + MAX_LOSS_INTERVAL {
            losses.clear_counts();
        }
        if losses.count_losses() == 0 {
            losses.first_loss_at = now;
        }
        count_attempt(losses);
    }

    pub fn record_win(&self, name: &RefName) {
        self.0.lock().remove(name);
    }

    pub fn record_loss(&self, name: &RefName) {
        self.add_attempt(name, |losses| losses.rejection_count = losses.rejection_count.saturating_add(1));
    }

    pub fn record_advertisement(&self, name: &RefName, oid: ObjectId) {
        self.add_attempt(name, |losses| {
            let has_changed =
                losses.advertised_oid.replace(oid).is_some_and(|previous_oid| previous_oid != oid);
            losses.change_count = losses.change_count.saturating_add(has_changed.into());
            losses.abandoned_count = losses.abandoned_count.saturating_add(1);
        });
    }

    /// Records that a push has followed an advertisement of `name`.
    pub fn record_push(&self, name: &RefName) {
        if let Some(losses) = self.0.lock().get_mut(name) {
            losses.abandoned_count = losses.abandoned_count.saturating_sub(1);
        }
    }

    /// Returns whether this node is starved of `name`, and should reserve its next turn.
    pub fn take_reservation(&self, name: &RefName) -> bool {
        let mut refs = self.0.lock();
        let Some(losses) = refs.get_mut(name) else { return false };
        let min_time = STARVATION_TIME * (1 << MAX_BACKOFF_EXPONENT.min(losses.reservation_count / 2));
        let is_starved =
            losses.count_losses() >= STARVATION_LOSS_COUNT && losses.first_loss_at.elapsed() >= min_time;
        if is_starved {
            losses.clear_counts();
            losses.reservation_count = losses.reservation_count.saturating_add(1);
        }
        is_starved
    }
}

#[cfg(test)]
mod tests {
    use refquorum_git::{ObjectKind, hash_object};
    use refquorum_types::ObjectFormat;

    use super::*;

    /// Returns the reservations after an advertisement per 50 ms for a minute. `finish_attempt` gets whether one was taken.
    async fn count_reservations(
        value_count: u32,
        finish_attempt: fn(&StarvationTracker, &RefName, bool),
    ) -> u32 {
        let (tracker, name) = (StarvationTracker::default(), RefName::from_trusted("refs/heads/main"));
        let mut reservation_count = 0;
        for index in 0..1200 {
            let oid = hash_object(ObjectFormat::Sha1, ObjectKind::Blob, &(index % value_count).to_le_bytes());
            tracker.record_advertisement(&name, oid.unwrap());
            let is_reserved = tracker.take_reservation(&name);
            reservation_count += u32::from(is_reserved);
            finish_attempt(&tracker, &name, is_reserved);
            tokio::time::advance(Duration::from_millis(50)).await;
        }
        reservation_count
    }

    #[tokio::test(start_paused = true)]
    async fn reserves_a_changing_ref_for_clients_that_stop_at_the_advertisement() {
        let win_if_reserved = |tracker: &StarvationTracker, name: &RefName, is_reserved| {
            if is_reserved {
                tracker.record_win(name);
            }
        };
        assert_eq!(count_reservations(u32::MAX, win_if_reserved).await, 54);
        assert_eq!(count_reservations(u32::MAX, |_, _, _| ()).await, 9, "no reservation is used");
        assert_eq!(count_reservations(1, |_, _, _| ()).await, 0, "the ref does not change");
        let push_other_ref = |tracker: &StarvationTracker, name: &RefName, _| tracker.record_push(name);
        assert_eq!(count_reservations(u32::MAX, push_other_ref).await, 0);
        let lose_beside_other_pushes = |tracker: &StarvationTracker, name: &RefName, _| {
            tracker.record_loss(name);
            (0..4).for_each(|_| tracker.record_push(name));
        };
        assert_eq!(count_reservations(1, lose_beside_other_pushes).await, 9);
    }
}
