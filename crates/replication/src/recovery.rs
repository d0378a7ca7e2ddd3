//! The choice of which reported votes must be proposed again.

use std::cmp::Reverse;

use crate::name_index::NameIndex;
use crate::transaction::Status;
use crate::{Registers, Vote};

/// Returns the votes that are not superseded: one per transaction with its highest ballot, highest first.
pub(crate) fn collect_undecided_votes(mut votes: Vec<Vote>, registers: &Registers) -> Vec<Vote> {
    votes.sort_by_key(|vote| (vote.transaction.id, Reverse(vote.ballot)));
    votes.dedup_by_key(|vote| vote.transaction.id);
    votes.retain(|vote| vote.transaction.get_status(registers) != Status::Superseded);
    votes.sort_by_key(|vote| Reverse(vote.ballot));
    votes
}

/// Returns those of `undecided_votes`, highest ballot first, that conflict with no higher one.
/// Every transaction that may be committed is among them.
pub(crate) fn select_votes(mut undecided_votes: Vec<Vote>) -> Vec<Vote> {
    let mut higher_names = NameIndex::default();
    undecided_votes.retain(|vote| {
        let is_selected = higher_names.find_overlapping(vote.transaction.iterate_names()).is_empty();
        higher_names.insert_key(vote.transaction.iterate_names(), ());
        is_selected
    });
    undecided_votes
}
