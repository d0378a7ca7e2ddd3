//! Enforces `protected_refs`. See `journal/repository-settings.md`.
//!
//! The patterns are part of the root, which guards every transaction. A transaction therefore commits only under the
//! patterns against which it was checked, however far its coordinator lags.

use refquorum_git::{CommitGraph, ObjectKind, ObjectReader, Result as GitResult, ShortagePolicy};
use refquorum_replication::{Registers, Value};
use refquorum_scheduler::{Phase, start_phase};
use refquorum_types::ObjectId;

use super::{Push, RefError};
use crate::Result;

/// Any replacement of an annotated tag, a tree or a blob is a rewrite. `new_oid` must be pinned.
fn is_fast_forward(reader: &ObjectReader<'_>, old_oid: &ObjectId, new_oid: &ObjectId) -> GitResult<bool> {
    Ok(is_commit(reader, old_oid)?
        && is_commit(reader, new_oid)?
        && CommitGraph::new(reader).is_ancestor(old_oid, new_oid)?)
}

fn is_commit(reader: &ObjectReader<'_>, oid: &ObjectId) -> GitResult<bool> {
    Ok(reader.find_header(oid)?.is_some_and(|header| header.kind == ObjectKind::Commit))
}

impl Push<'_> {
    /// Returns true at once if the commands pass under the root in `registers`. Otherwise it examines them or fails
    /// some, and the caller must check again with newer registers.
    pub(super) async fn check_protection(&mut self, registers: &Registers) -> Result<bool> {
        let root = self.repository.decode_root(registers);
        let patterns = &root.settings.protected_refs;
        if patterns.is_empty() || self.repository.ignores_protection {
            return Ok(true);
        }
        let (mut changes, mut failures) = (Vec::new(), Vec::new());
        for (index, (result_index, command)) in self.commands.iter().enumerate() {
            let [old_oid, new_oid] =
                [&command.expected, &command.new].map(|value| value.as_ref().and_then(Value::get_oid));
            if let Some(old_oid) = old_oid
                && new_oid != Some(old_oid)
                && !self.fast_forwards.contains(result_index)
                && patterns.iter().any(|pattern| pattern.is_match(command.name.as_str()))
            {
                match new_oid {
                    Some(new_oid) => changes.push((index, old_oid, new_oid)),
                    None => failures.push((index, RefError::Protected { is_deletion: true })),
                }
            }
        }
        if changes.is_empty() && failures.is_empty() {
            return Ok(true);
        }
        for (index, is_fast_forward) in Box::pin(self.classify_changes(changes)).await? {
            match is_fast_forward {
                true => _ = self.fast_forwards.insert(self.commands[index].0),
                false => failures.push((index, RefError::Protected { is_deletion: false })),
            }
        }
        if self.has_barrier {
            self.fail_commands(failures);
        } else if !failures.is_empty() {
            // This replica may have missed the removal of the protection.
            self.ref_permit = None;
            self.run_barrier(false).await?;
        }
        Ok(false)
    }

    /// Returns for each index of `changes` whether it is a fast-forward.
    async fn classify_changes(
        &self,
        changes: Vec<(usize, ObjectId, ObjectId)>,
    ) -> Result<Vec<(usize, bool)>> {
        let _timer = start_phase(Phase::Validation);
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        // One new commit needs no other thread.
        if let [(index, old_oid, new_oid)] = &changes[..]
            && let reader = &self.repository.get_reader()
            && is_commit(reader, new_oid)?
            && CommitGraph::new(reader).list_parents(new_oid)?.contains(old_oid)
        {
            return Ok(vec![(*index, true)]);
        }
        let (repository, context) = (self.repository.clone(), &self.repository.repositories.context);
        let pin = repository.pin_objects(changes.iter().map(|(_, old_oid, _)| *old_oid).collect()).await?;
        let reservation = context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
        reservation.hold_while_small(context.shares.threads.acquire_permit(self.get_flow(), 1).await?);
        let classify_all = move || {
            let (_pin, reader) = (pin, repository.get_reader().with_reservation(&reservation));
            let classify_change =
                |(index, old_oid, new_oid)| Ok((index, is_fast_forward(&reader, &old_oid, &new_oid)?));
            changes.into_iter().map(classify_change).collect::<GitResult<_>>()
        };
        Ok(context.run_blocking(classify_all).await?)
    }
}
