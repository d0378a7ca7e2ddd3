//! The linearizability checker of one ref.
//!
//! A value is *confirmed* once a push of it is acknowledged or a read returns it. A read may return
//! the newest confirmed value, an older one whose successor was not yet confirmed when the read was
//! sent, or a value that unresolved pushes lead to. A ref never gets the same oid twice.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use refquorum_types::ObjectId;

use crate::failure::Failure;

/// `None` means that the ref does not exist.
pub type RefValue = Option<ObjectId>;

/// How long a superseded value is kept. It exceeds every request timeout.
pub const HISTORY_RETENTION: Duration = Duration::from_secs(150);

/// What the server said about one ref update.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Acknowledged,
    /// Rejected because the old value did not match.
    Stale,
    /// Rejected for another reason.
    Rejected(String),
    Refused(String),
    Unknown(String),
}

/// Identifies an update between `begin_update` and `finish_update`.
#[must_use]
pub struct UpdateTicket {
    id: u64,
    sent_at: Instant,
}

struct Update {
    id: u64,
    old: RefValue,
    new: RefValue,
    /// Set once `new` has been confirmed as the successor of `old`.
    is_visible: bool,
    has_unknown_outcome: bool,
}

struct State {
    current: RefValue,
    /// Older values, each with the time at which its successor was confirmed, oldest first.
    superseded: VecDeque<(RefValue, Instant)>,
    updates: Vec<Update>,
    next_update_id: u64,
    /// An update of `current` was rejected as stale, so one of `updates` must have been applied.
    requires_successor: bool,
}

pub struct RefHistory {
    /// A hash of `State::current`, so that readers of a hot ref take no lock.
    fingerprint: AtomicU64,
    state: Mutex<State>,
}

fn compute_fingerprint(value: &RefValue) -> u64 {
    value.as_ref().map_or(0, |oid| xxhash_rust::xxh3::xxh3_64(oid.as_bytes()))
}

fn format_value(value: RefValue) -> String {
    value.map_or_else(|| "no value".to_owned(), |oid| oid.to_string())
}

impl RefHistory {
    pub fn new(current: RefValue) -> Self {
        let state = State {
            current,
            superseded: VecDeque::new(),
            updates: Vec::new(),
            next_update_id: 0,
            requires_successor: false,
        };
        Self { fingerprint: AtomicU64::new(compute_fingerprint(&current)), state: Mutex::new(state) }
    }

    pub fn get_current(&self) -> RefValue {
        self.state.lock().current
    }

    /// Returns whether `value` is superseded, or an unresolved update may have superseded it.
    pub fn may_be_superseded(&self, value: RefValue) -> bool {
        let state = self.state.lock();
        state.current != value || state.updates.iter().any(|update| update.old == value)
    }

    pub fn has_update_in_flight(&self) -> bool {
        self.state.lock().updates.iter().any(|update| !update.has_unknown_outcome)
    }

    /// Checks `value`, the answer to a read that was sent at `sent_at` or later.
    pub fn check_read(&self, value: RefValue, sent_at: Instant) -> Result<(), Failure> {
        if self.fingerprint.load(Ordering::Acquire) == compute_fingerprint(&value) {
            return Ok(());
        }
        let mut state = self.state.lock();
        if state.current == value
            || state.iterate_superseded_since(sent_at).any(|superseded| superseded == value)
            || self.advance_to(&mut state, value)
        {
            return Ok(());
        }
        let cause = match state.superseded.iter().rfind(|(superseded, _)| *superseded == value) {
            Some((_, superseded_at)) => format!("superseded {:?} before the read", sent_at - *superseded_at),
            None => "no acknowledged or unresolved push leads to it".to_owned(),
        };
        let (actual, expected) = (format_value(value), format_value(state.current));
        Err(Failure::Wrong(format!("read {actual} ({cause}), expected {expected}")))
    }

    /// Registers an update. Call it before the first byte of the request is sent.
    pub fn begin_update(&self, old: RefValue, new: RefValue) -> UpdateTicket {
        let mut state = self.state.lock();
        let id = state.next_update_id;
        state.next_update_id += 1;
        state.updates.push(Update { id, old, new, is_visible: false, has_unknown_outcome: false });
        UpdateTicket { id, sent_at: Instant::now() }
    }

    /// Checks `outcome` against the other answers. An unknown outcome stays possible until a read
    /// shows that the update, or another update of the same old oid, was applied.
    pub fn finish_update(&self, ticket: UpdateTicket, outcome: &Outcome) -> Result<(), Failure> {
        let mut state = self.state.lock();
        let index = state.updates.iter().position(|update| update.id == ticket.id);
        let index = index.expect("an update stays registered until its ticket is returned");
        if let Outcome::Unknown(_) = outcome {
            state.updates[index].has_unknown_outcome = true;
            return Ok(());
        }
        let update = state.updates.swap_remove(index);
        let violation = if *outcome == Outcome::Acknowledged {
            self.check_acknowledgement(&mut state, &update)
        } else {
            state.check_rejection(&update, *outcome == Outcome::Stale, ticket.sent_at)
        };
        violation.map_err(|cause| {
            let [old, new, current] = [update.old, update.new, state.current].map(format_value);
            Failure::Wrong(format!(
                "update from {old} to {new} {cause}; outcome={outcome:?}, current={current}"
            ))
        })
    }

    fn check_acknowledgement(&self, state: &mut State, update: &Update) -> Result<(), &'static str> {
        if !update.is_visible {
            if !self.advance_to(state, update.old) {
                return Err("was acknowledged although its old value had been superseded");
            }
            self.confirm_value(state, update.new);
        }
        // This update explains the new value, so an identical one has not been applied.
        for other in state.updates.iter_mut().filter(|other| other.has_same_values(update)) {
            other.is_visible = false;
        }
        Ok(())
    }

    /// Confirms the unresolved updates that lead from the current value to `value`, if there are any.
    fn advance_to(&self, state: &mut State, value: RefValue) -> bool {
        let mut path = Vec::new();
        let is_reachable = state.find_path(value, &mut Vec::new(), &mut path);
        path.into_iter().for_each(|value| self.confirm_value(state, value));
        is_reachable
    }

    fn confirm_value(&self, state: &mut State, new: RefValue) {
        // Readers that see the fingerprint skip the lock, so the time must be taken before it changes.
        let (old, now) = (std::mem::replace(&mut state.current, new), Instant::now());
        self.fingerprint.store(compute_fingerprint(&new), Ordering::Release);
        while state.superseded.pop_front_if(|(_, time)| now - *time > HISTORY_RETENTION).is_some() {}
        state.superseded.push_back((old, now));
        state.requires_successor = false;
        for update in state.updates.iter_mut().filter(|update| (update.old, update.new) == (old, new)) {
            update.is_visible = true;
        }
        // An oid never returns, but absence does. A visible update can still explain an identical one.
        let has_update_in_flight = state.updates.iter().any(|update| !update.has_unknown_outcome);
        state.updates.retain(|update| {
            let is_settled =
                if update.is_visible { !has_update_in_flight } else { update.old == old && old.is_some() };
            !(update.has_unknown_outcome && is_settled)
        });
    }
}

impl Update {
    fn has_same_values(&self, other: &Self) -> bool {
        (self.old, self.new) == (other.old, other.new)
    }
}

impl State {
    fn iterate_superseded_since(&self, time: Instant) -> impl Iterator<Item = RefValue> {
        self.superseded.iter().rev().take_while(move |entry| entry.1 >= time).map(|entry| entry.0)
    }

    /// Appends to `path` the values after `current` up to `value`.
    fn find_path(&self, value: RefValue, visited: &mut Vec<RefValue>, path: &mut Vec<RefValue>) -> bool {
        if value == self.current {
            return true;
        }
        if visited.contains(&value) {
            return false;
        }
        visited.push(value);
        let mut candidates = self.updates.iter().filter(|update| update.new == value && !update.is_visible);
        let is_reachable = candidates.any(|update| self.find_path(update.old, visited, path));
        if is_reachable {
            path.push(value);
        }
        is_reachable
    }

    fn check_rejection(
        &mut self,
        update: &Update,
        is_stale: bool,
        sent_at: Instant,
    ) -> Result<(), &'static str> {
        if update.is_visible
            && !self.updates.iter().any(|other| other.is_visible && other.has_same_values(update))
        {
            return Err("was not applied according to the server, but a read returned it");
        }
        if is_stale && self.current == update.old && self.iterate_superseded_since(sent_at).next().is_none() {
            self.requires_successor = true;
        }
        if self.requires_successor
            && !self.updates.iter().any(|other| other.old == self.current && !other.is_visible)
        {
            self.requires_successor = false;
            return Err("leaves a stale rejection that no other update justifies");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::create_oid;

    #[test]
    fn counts_an_unanswered_update_as_a_possible_successor() {
        let [old, new] = [1, 2].map(|byte| Some(create_oid(byte)));
        let history = RefHistory::new(old);
        let ticket = history.begin_update(old, new);
        assert!(history.may_be_superseded(old));
        history.finish_update(ticket, &Outcome::Refused(String::new())).unwrap();
        assert!(!history.may_be_superseded(old));
    }

    /// Runs steps on a ref whose value is 1, and returns the index of the first wrong one.
    /// `push A 1 2` begins update A, `ok A` finishes it, `send` starts a read that `late 1` answers,
    /// and `read 1` is a whole read. The value 0 means absent.
    fn find_wrong_step(script: &str) -> Option<usize> {
        let parse_value = |text: &str| Some(text.parse().unwrap()).filter(|byte| *byte != 0).map(create_oid);
        let history = RefHistory::new(parse_value("1"));
        let mut tickets = std::collections::HashMap::new();
        let mut sent_at = Instant::now();
        script.split(", ").position(|step| {
            std::thread::sleep(Duration::from_micros(1));
            let words: Vec<_> = step.split(' ').collect();
            let outcome = match words[0] {
                "push" => {
                    let ticket = history.begin_update(parse_value(words[2]), parse_value(words[3]));
                    return tickets.insert(words[1], ticket).is_some();
                }
                "send" => {
                    sent_at = Instant::now();
                    return false;
                }
                "late" => return history.check_read(parse_value(words[1]), sent_at).is_err(),
                "read" => return history.check_read(parse_value(words[1]), Instant::now()).is_err(),
                "ok" => Outcome::Acknowledged,
                "stale" => Outcome::Stale,
                "refused" => Outcome::Refused(String::new()),
                _ => Outcome::Unknown(String::new()),
            };
            history.finish_update(tickets.remove(words[1]).unwrap(), &outcome).is_err()
        })
    }

    #[test]
    fn accepts_linearizable_histories() {
        for script in [
            "read 1, push A 1 2, read 1, read 2, ok A, read 2",
            "send, push A 1 2, ok A, push B 2 3, ok B, late 1, late 2, late 3",
            "push A 1 2, unknown A, read 1, read 2, read 2",
            "push A 1 2, push B 1 3, stale B, ok A",
            "push A 1 2, push B 1 3, ok A, stale B",
            "push A 1 2, unknown A, push B 1 3, stale B, read 2",
            "push A 1 2, unknown A, push B 1 2, read 2, stale B",
            "push A 1 2, push B 1 2, read 2, ok B, stale A",
            "push A 1 0, ok A, push B 0 2, unknown B, push C 0 3, ok C, push D 3 0, read 2, ok D",
            "push A 1 2, unknown A, push B 2 3, unknown B, read 3",
        ] {
            assert_eq!(find_wrong_step(script), None, "{script}");
        }
    }

    #[test]
    fn rejects_the_last_step_of_wrong_histories() {
        for script in [
            "read 2",
            "read 0",
            "push A 1 2, ok A, read 1",
            "push A 1 2, read 2, read 1",
            "push A 1 2, ok A, send, push B 2 3, ok B, late 1",
            "push A 1 0, ok A, read 1",
            "push A 1 2, refused A, read 2",
            "push A 1 2, read 2, refused A",
            "push A 1 2, stale A",
            "push A 1 2, push B 1 3, stale A, stale B",
            "push A 1 2, push B 1 3, stale A, refused B",
            "push A 1 2, push B 1 3, ok A, ok B",
            "push A 1 2, push B 1 2, ok A, ok B",
            "push A 1 2, push B 1 3, read 3, ok A",
            "push A 1 2, unknown A, push B 1 3, ok B, read 2",
            "push A 1 2, unknown A, read 2, read 1",
            "push A 5 2, ok A",
        ] {
            assert_eq!(find_wrong_step(script), Some(script.split(", ").count() - 1), "{script}");
        }
    }
}
