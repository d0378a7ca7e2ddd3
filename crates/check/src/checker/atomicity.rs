//! Checks that no read shows a part of a multi-ref transaction.
//!
//! Every update names its old value, so the values of a ref form chains, each from a creation to a deletion.
//! A read shows a transaction if its value is at or after the transaction's in the chain, and lacks it if
//! its value is before. A read that does not overlap the transaction is covered by the check of each ref.

use std::cmp::Ordering;
use std::collections::HashMap;

use super::repository::{Read, RefValue, RepositoryHistory, Write};
use super::{Guarantee, Violation};
use crate::history::{Time, Update, matches_pattern};

/// The first value of a chain, and the distance from it.
type Position<'a> = (RefValue<'a>, usize);

struct Chains<'a, 'b> {
    history: &'b RepositoryHistory<'a>,
    /// Only values with one possible writer have a position.
    positions: HashMap<RefValue<'a>, Position<'a>>,
    /// The writes that may have deleted each name, with the deleted value.
    deletions: HashMap<&'a str, Vec<(&'b Write<'a>, &'a str)>>,
}

impl<'a, 'b> Chains<'a, 'b> {
    fn new(history: &'b RepositoryHistory<'a>) -> Self {
        let mut chains = Self { history, positions: HashMap::new(), deletions: HashMap::new() };
        // A client learns an old value only after the write of that value has started.
        let mut writes: Vec<_> = history.writes.iter().collect();
        writes.sort_by_key(|write| write.start);
        for write in writes {
            for Update { name, old_oid, new_oid } in &write.transaction.updates {
                match (old_oid, new_oid) {
                    (_, Some(new)) if history.find_only_writer((name, new)).is_some() => {
                        let previous = chains.find_position(name, old_oid.as_deref());
                        let position = previous
                            .map_or(((name.as_str(), new.as_str()), 0), |(first, depth)| (first, depth + 1));
                        chains.positions.insert((name, new), position);
                    }
                    (Some(old), None) => chains.deletions.entry(name).or_default().push((write, old)),
                    _ => {}
                }
            }
        }
        chains
    }

    fn find_position(&self, name: &'a str, oid: Option<&'a str>) -> Option<Position<'a>> {
        self.positions.get(&(name, oid?)).copied()
    }

    fn compare_values(
        &self,
        name: &'a str,
        first: Option<&'a str>,
        second: Option<&'a str>,
    ) -> Option<Ordering> {
        let (first, second) = (self.find_position(name, first)?, self.find_position(name, second)?);
        (first.0 == second.0).then(|| first.1.cmp(&second.1))
    }

    /// Returns true if a write other than `write` may have deleted the ref, at or after the value `oid`,
    /// by `time`.
    fn may_be_deleted(&self, name: &'a str, oid: &'a str, write: &Write<'_>, time: Time) -> bool {
        self.deletions.get(name).into_iter().flatten().any(|(deletion, old)| {
            deletion.operation_index != write.operation_index
                && deletion.start <= time
                && (self.find_position(name, Some(old)).is_none()
                    || self.compare_values(name, Some(old), Some(oid)).is_some_and(Ordering::is_ge))
        })
    }

    /// Returns whether `read` shows `update`, if the history proves either.
    fn find_visibility(&self, read: &Read<'a>, write: &Write<'_>, update: &'a Update) -> Option<bool> {
        let (name, old, new) = (update.name.as_str(), update.old_oid.as_deref(), update.new_oid.as_deref());
        if let Some(actual) = read.refs.get(name).map(String::as_str) {
            return if self.compare_values(name, Some(actual), old).is_some_and(Ordering::is_le) {
                Some(false)
            } else {
                // An unknown write that no read has proven may be on a branch of the chain that never existed.
                self.compare_values(name, Some(actual), new)
                    .filter(|_| write.end.is_some())
                    .map(Ordering::is_ge)
            };
        }
        let oid = new.or(old)?;
        let (writer, _) = self.history.find_only_writer((name, oid))?;
        let is_other_deletion_possible = self.may_be_deleted(name, oid, write, read.operation.end);
        match new {
            Some(_) => (!is_other_deletion_possible).then_some(false),
            // The old value existed before the read, and only this write can have removed it.
            None => (write.end.is_some() && writer.end? <= read.operation.start).then_some(true),
        }
    }
}

pub fn check_atomicity(history: &RepositoryHistory<'_>, violations: &mut Vec<Violation>) {
    let chains = Chains::new(history);
    let listings: Vec<_> = history
        .reads
        .iter()
        .filter(|read| read.patterns.iter().any(|pattern| pattern.ends_with('*')))
        .collect();
    for write in history.writes.iter().filter(|write| write.transaction.updates.len() > 1) {
        let overlaps_write = |read: &&&Read<'_>| {
            read.operation.end >= write.start && write.end.is_some_and(|end| read.operation.start <= end)
        };
        for read in listings.iter().filter(overlaps_write) {
            let find_update = |expected| {
                let updates = write.transaction.updates.iter();
                updates
                    .filter(|update| matches_pattern(read.patterns, &update.name))
                    .find(|update| chains.find_visibility(read, write, update) == Some(expected))
            };
            if let (Some(visible), Some(hidden)) = (find_update(true), find_update(false)) {
                let message =
                    format!("the read shows {visible:?} but not {hidden:?} of the same transaction");
                violations.push(Violation::from_operation(Guarantee::Atomicity, message, read.operation));
            }
        }
    }
}
