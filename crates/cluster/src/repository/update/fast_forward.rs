//! Tells the fast-forwards of protected branches from forced updates. See `journal/write-rules.md`.

use std::time::Duration;

use foldhash::HashSet;
use refquorum_git::{
    CommitGraph, Error as GitError, IndexedPack, IndexedPackOverlay, ObjectReader, ShortagePolicy,
};
use refquorum_types::ObjectId;

use super::Update;
use crate::{Repository, Result};

/// The commits that one update may read on an async worker.
const MAX_INLINE_COMMIT_COUNT: usize = 16;
/// A larger commit is read on the blocking pool.
const MAX_INLINE_COMMIT_SIZE: u64 = 16 << 10;
/// An update releases the turn of its ref once its walk has taken this long.
const WALK_TURN_TIMEOUT: Duration = Duration::from_millis(50);

pub(super) struct BranchMove {
    /// The index in [`Update::commands`].
    pub command_index: usize,
    pub old_oid: ObjectId,
    pub new_oid: ObjectId,
}

/// Returns true if a few small commits prove that all `moves` are fast-forwards. False proves nothing.
fn are_short_fast_forwards(reader: ObjectReader<'_>, moves: &[BranchMove]) -> bool {
    let (mut graph, mut remaining_count) = (CommitGraph::new(reader), MAX_INLINE_COMMIT_COUNT);
    let mut search_ancestors = |branch_move: &BranchMove| {
        let (mut oids, mut index) = (vec![branch_move.new_oid], 0);
        while !oids.contains(&branch_move.old_oid) {
            let oid = *oids.get(index)?;
            (index, remaining_count) = (index + 1, remaining_count.checked_sub(1)?);
            reader.find_header(&oid).ok()?.filter(|header| header.size <= MAX_INLINE_COMMIT_SIZE)?;
            oids.extend(graph.list_parents(&oid).ok()?);
        }
        Some(())
    };
    moves.iter().all(|branch_move| search_ancestors(branch_move).is_some())
}

impl Update<'_> {
    /// Returns the command indexes of the `moves` that are no fast-forwards. Their new values must be pinned.
    pub(super) async fn find_forced_updates(&mut self, moves: Vec<BranchMove>) -> Result<Vec<usize>> {
        let repository = self.repository;
        if are_short_fast_forwards(repository.get_reader(), &moves) {
            return Ok(Vec::new());
        }
        let mut walk = std::pin::pin!(repository.classify_moves(moves));
        let results = match tokio::time::timeout(WALK_TURN_TIMEOUT, &mut walk).await {
            Ok(results) => results?,
            Err(_) => {
                self.turn = None;
                walk.await?
            }
        };
        let mut forced_indexes = Vec::new();
        for (index, is_fast_forward) in results {
            match is_fast_forward {
                true => _ = self.fast_forward_indexes.insert(self.commands[index].0),
                false => forced_indexes.push(index),
            }
        }
        Ok(forced_indexes)
    }
}

impl Repository {
    /// Like [`are_short_fast_forwards`], for new values that are pinned or in the unstored `pack`.
    pub(super) fn proves_fast_forwards(&self, moves: &[BranchMove], pack: Option<&IndexedPack>) -> bool {
        match pack {
            _ if moves.is_empty() => true,
            Some(pack) => IndexedPackOverlay::new(self.get_reader(), pack)
                .is_ok_and(|overlay| are_short_fast_forwards(overlay.get_reader(), moves)),
            None => are_short_fast_forwards(self.get_reader(), moves),
        }
    }

    /// Returns the command index of each of `moves`, and whether it is a fast-forward.
    async fn classify_moves(&self, moves: Vec<BranchMove>) -> Result<Vec<(usize, bool)>> {
        let (repository, context) = (self.clone(), &self.repositories.context);
        let pin = self.pin_objects(moves.iter().map(|branch_move| branch_move.old_oid).collect()).await?;
        let mut reservation = context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
        reservation.hold_while_small(self.handle.admission.validation_threads.clone().acquire_owned().await);
        let _guard = reservation.create_cancellation_guard();
        let classify_all = move || {
            let mut graph = CommitGraph::new(repository.get_reader().with_reservation(&reservation));
            // This replica has every ancestor of a new value.
            let missing_oids: HashSet<_> = pin.get_missing().iter().collect();
            let classify_move = |BranchMove { command_index, old_oid, new_oid }| {
                Ok((
                    command_index,
                    !missing_oids.contains(&old_oid) && graph.is_ancestor(&old_oid, &new_oid)?,
                ))
            };
            moves.into_iter().map(classify_move).collect::<Result<_, GitError>>()
        };
        Ok(context.run_blocking(classify_all).await?)
    }
}
