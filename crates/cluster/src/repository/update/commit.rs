//! The last stage of an update: its transactions.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use refquorum_replication::{Guard, Rejection, TransactionId, UpdateOutcome};
use refquorum_types::ObjectId;

use super::large_updates::UpdatePermit;
use super::replicate::StoredPack;
use super::{RefError, Update};
use crate::admission::growth::compute_size_threshold;
use crate::replica_host::intents::Intent;
use crate::repository::confirmed::{GuardedRequest, GuardedSnapshot};
use crate::repository::landing_receipts::is_landing_register;
use crate::tables::registers::receipts::RECEIPT_PREFIX;
use crate::{ConfirmedRepository, Error, Repository, Result};

/// Bounds the transactions of one update whose refs change their versions but keep the expected values.
const MAX_SUPERSEDED_COUNT: usize = 16;
/// A push releases the turn of its ref if the node that has proxied it does not answer in this time.
const INTENT_TURN_TIMEOUT: Duration = Duration::from_millis(50);

fn build_lock_error() -> Error {
    Error::Overloaded("another large update of the repository has taken the lock".into())
}

impl Repository {
    /// Succeeds if this node has lost its seat, and another replica finds that `intent` has committed.
    pub(super) async fn resolve_unknown_outcome(&self, intent: &Intent) -> Result<()> {
        if !self.has_left_seat() {
            return Err(Error::from_unknown_update());
        }
        let is_committed =
            self.repositories.intents.settle_intent(intent, self.repositories.context.node_id).await?;
        if is_committed { Ok(()) } else { Err(Error::Moved) }
    }
}

impl Update<'_> {
    pub(super) fn compute_max_growth(&self) -> usize {
        self.commands.iter().map(|(_, command)| command.compute_max_growth()).sum()
    }

    pub(super) fn satisfies_local_guard(&self, snapshot: &GuardedSnapshot) -> bool {
        self.local_guard.as_ref().is_none_or(|Guard { name, expected }| {
            snapshot.get_registers().get_value(name.as_str()) == expected.as_ref()
        })
    }

    pub(super) async fn has_rejected_key(&self, snapshot: &GuardedSnapshot) -> Result<bool> {
        self.repository.has_rejected_key(&self.key_check, snapshot.get_registers()).await
    }

    pub(super) async fn commit_commands(&mut self, confirmed: &ConfirmedRepository) -> Result<()> {
        let (context, mut superseded_count) = (&confirmed.repositories.context, 0);
        if self.commands.is_empty() {
            return Ok(());
        }
        context.require_change_date().await?;
        let permit = confirmed.admit_update(self.size, self.compute_max_growth()).await?;
        self.check_scope_limit(confirmed).await?;
        while !self.commands.is_empty() {
            let snapshot = confirmed.take_snapshot()?;
            self.enforce_policy(&snapshot.settings).await?;
            if self.commands.is_empty() {
                break;
            }
            if permit.has_lost_lock(snapshot.get_registers()) {
                return Err(build_lock_error());
            }
            if !self.satisfies_local_guard(&snapshot) {
                self.reject_commands(vec![(self.commands.len() - 1, Rejection::Stale { actual: None })]);
                continue;
            }
            if self.has_rejected_key(&snapshot).await? {
                self.fail_commands(vec![(0, RefError::RejectedKey)]);
                break;
            }
            self.check_rejected_push().await?;
            self.check_resent_push(snapshot.get_registers()).await?;
            let StoredPack { attachment, attached_oids, linked_oids, .. } = &self.stored_pack;
            let verified_oids = [&attached_oids[..], linked_oids].concat();
            let (request, intent) =
                self.build_transaction(snapshot, &permit, attachment.clone(), verified_oids).await;
            self.declare_intent(&intent).await?;
            match confirmed.propose_update(request).await? {
                UpdateOutcome::Committed => break,
                UpdateOutcome::Rejected(rejections) if matches!(rejections.last(), Some((index, Rejection::Stale { .. })) if *index == self.commands.len()) =>
                {
                    return Err(build_lock_error());
                }
                UpdateOutcome::Rejected(rejections) => self.reject_commands(rejections),
                UpdateOutcome::Refused => return Err(self.repository.build_refusal()),
                UpdateOutcome::Superseded if superseded_count < MAX_SUPERSEDED_COUNT => superseded_count += 1,
                UpdateOutcome::Superseded => {
                    return Err(Error::Overloaded("other updates keep changing the same refs".into()));
                }
                UpdateOutcome::Unknown => return Box::pin(confirmed.resolve_unknown_outcome(&intent)).await,
            }
        }
        Ok(())
    }

    /// Returns a request that can commit only as the transaction of the intent.
    pub(super) async fn build_transaction(
        &self,
        snapshot: GuardedSnapshot,
        permit: &UpdatePermit<'_>,
        attachment: Bytes,
        attached_oids: Vec<ObjectId>,
    ) -> (GuardedRequest, Intent) {
        let context = &self.repository.repositories.context;
        let mut commands = self.clone_commands();
        commands.extend(permit.build_release_command());
        let mut request = snapshot.build_request(commands);
        request.update.attachment = attachment;
        request.update.attached_oids = attached_oids;
        request.update.actor = self.writer.actor_override.clone().unwrap_or_else(|| {
            self.build_push_actor().or_else(|| context.build_actor(&self.writer.credential))
        });
        // Concurrent updates can take the exported repository above the threshold, but not above `max_refs_size`.
        request.update.max_import_size =
            self.writer.is_import.then_some(context.config.limits.max_refs_size as usize);
        // Only the limit of all registers applies to a landing, and not that of the receipts.
        request.update.ignores_size_limit =
            self.commands.iter().any(|(_, command)| is_landing_register(&command.name))
                && self.repository.handle.get_registers_size() + self.compute_max_growth()
                    <= compute_size_threshold(context.config.limits.max_refs_size);
        // The rewrite that makes a rejection final adds at most a tombstone, and the limit may have caused that rejection.
        request.update.ignores_size_limit |= self.commands.iter().all(|(_, command)| {
            command.name.as_str().starts_with(RECEIPT_PREFIX) && command.new == command.expected
        });
        let proposer = context.ballot_clock.get_proposer();
        let id = TransactionId { proposer, counter: context.allocate_sequence().counter };
        let build_transaction =
            move || (Arc::new(request.update.build_transaction(id, snapshot.get_registers())), request);
        let (transaction, mut request) = self.run_sized_task(build_transaction).await;
        request.update.fixed_transaction = Some(transaction.clone());
        (request, Intent { repository: self.repository.handle.id.clone(), transaction })
    }

    /// Asks the node that has proxied the update, if there is one, for the permission to propose `intent`.
    pub(super) async fn declare_intent(&mut self, intent: &Intent) -> Result<()> {
        let Some(write) = self.writer.proxied_write else { return Ok(()) };
        let mut grant = self.repository.repositories.intents.declare_intent(write, intent.clone());
        if let Ok(result) = tokio::time::timeout(INTENT_TURN_TIMEOUT, &mut grant).await {
            return result;
        }
        self.turn = None;
        grant.await
    }
}
