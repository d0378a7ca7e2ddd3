//! The first stage of an update: the checks that need no object, and the waits for a turn and for capacity.

use std::sync::atomic::Ordering;

use foldhash::HashSet;
use refquorum_replication::{Command, Priority, Registers, UpdateRequest, estimate_size};
use refquorum_types::{ObjectId, RefName, iterate_ancestors};
use tokio::sync::SemaphorePermit;
use tokio::time::Instant;

use super::large_updates::{MAX_SMALL_SIZE, MAX_TRANSACTION_SIZE};
use super::replicate::StoredPack;
use super::{RefError, RefUpdate, Update, Writer};
use crate::admission::LimitPermit;
use crate::replica_host::Event;
use crate::{Error, Repository, Result};

/// Bounds the names of one request that are directories of another of its names. Every replica visits all
/// refs in the directory of each name, so nested names multiply the time and memory of a transaction.
const MAX_UPDATED_DIRECTORY_COUNT: usize = 8;

/// The capacity that a small update uses until its end.
#[derive(Default)]
pub(super) struct AdmissionPermits<'a> {
    _capacity: Option<SemaphorePermit<'a>>,
    share: Option<LimitPermit<'a>>,
}

impl AdmissionPermits<'_> {
    pub fn record_commit(self) {
        if let Some(share) = self.share {
            share.record_commit(Instant::now());
        }
    }
}

fn is_internal((_, command): &(usize, Command)) -> bool {
    command.expected.iter().chain(&command.new).any(|value| value.get_data().is_some())
}

/// Returns the size of the transaction of `updates`, which includes the registers in the directories of its names.
fn measure_updates(updates: &[RefUpdate], registers: &Registers) -> Result<usize> {
    let size: usize = updates.iter().map(|update| estimate_size(&update.name, None)).sum();
    if size > MAX_TRANSACTION_SIZE {
        return Err(Error::InvalidRequest(format!(
            "{size} bytes of refs, at 64 and the name for each, exceed max_transaction_size={MAX_TRANSACTION_SIZE}"
        )));
    }
    for RefUpdate { name, .. } in updates {
        if let Err(message) = name.check_depth()
            && registers.get_value(name.as_str()).is_none()
        {
            return Err(Error::InvalidRequest(message));
        }
    }
    let mut covered = updates.iter().flat_map(|update| registers.iterate_descendants(&update.name));
    let covered_size = covered.try_fold(0, |sum, (name, _)| {
        Some(sum + estimate_size(name, None)).filter(|sum| *sum <= MAX_SMALL_SIZE)
    });
    Ok(covered_size.map_or(MAX_TRANSACTION_SIZE, |covered_size| size + covered_size))
}

impl<'a> Update<'a> {
    pub(super) fn new(
        repository: &'a Repository,
        writer: &'a Writer,
        updates: &[RefUpdate],
        commands: Vec<Command>,
        is_atomic: bool,
    ) -> Result<Self> {
        let max_count = repository.repositories.context.config.limits.max_refs_per_push;
        if updates.len() > max_count {
            return Err(Error::InvalidRequest(format!(
                "{} updates exceed max_refs_per_push={max_count}",
                updates.len()
            )));
        }
        let commands_size: usize = commands.iter().map(|command| estimate_size(&command.name, None)).sum();
        let mut update = Self {
            repository,
            writer,
            is_atomic,
            results: vec![Ok(()); updates.len() + commands.len()],
            commands: updates.iter().map(RefUpdate::build_command).chain(commands).enumerate().collect(),
            local_guard: None,
            key_check: Default::default(),
            unchecked_rejections: Vec::new(),
            size: measure_updates(updates, &repository.handle.get_registers())? + commands_size,
            has_barrier: repository.has_full_barrier,
            has_full_barrier: repository.has_full_barrier,
            fast_forward_indexes: HashSet::default(),
            turn: None,
            pins: Vec::new(),
            stored_pack: StoredPack::default(),
        };
        let mut seen_names = HashSet::default();
        let repeated_names: HashSet<_> = updates
            .iter()
            .map(|update| &update.name)
            .filter(|name| !seen_names.insert(name.as_str()))
            .collect();
        let is_too_nested = |name: &&RefName| {
            let mut directories = iterate_ancestors(name.as_str()).filter(|name| seen_names.contains(name));
            directories.nth(MAX_UPDATED_DIRECTORY_COUNT).is_some()
        };
        if let Some(name) = updates.iter().map(|update| &update.name).find(is_too_nested) {
            return Err(Error::InvalidRequest(format!(
                "the updated names that are directories of {name} exceed \
                 max_updated_directory_count={MAX_UPDATED_DIRECTORY_COUNT}"
            )));
        }
        let check_update = |update: &RefUpdate| match update.new_oid {
            _ if repeated_names.contains(&update.name) => Some(RefError::Duplicate),
            None => None,
            Some(_) => update
                .name
                .check_clonable()
                .err()
                .map(|error| RefError::UnclonableName { reason: error.reason }),
        };
        update.fail_commands(
            updates
                .iter()
                .enumerate()
                .filter_map(|(index, update)| Some((index, check_update(update)?)))
                .collect(),
        );
        Ok(update)
    }

    /// Rejects the commands that fail against the current refs, and waits until the others may proceed. One barrier
    /// serves both those rejections and the confirmation of the name, which it leaves to the caller if `defers_confirmation`.
    pub(super) async fn admit_commands(
        &mut self,
        is_small: bool,
        defers_confirmation: bool,
    ) -> Result<AdmissionPermits<'a>> {
        let repository = self.repository;
        self.turn = loop {
            if self.check_commands().await? {
                // The barrier precedes the turn, so that the other updates of the ref do not wait for it.
                if !defers_confirmation {
                    repository.confirm_root().await?;
                }
                let turn = match &self.commands[..] {
                    [(_, command), others @ ..] if is_small && others.iter().all(is_internal) => {
                        Some(repository.handle.admission.wait_for_turn(&command.name).await?)
                    }
                    _ => None,
                };
                if self.check_commands().await? {
                    break turn;
                }
            }
            self.run_barrier(false).await?;
        };
        if !is_small {
            return Ok(AdmissionPermits::default());
        }
        let _capacity = Some(repository.handle.admission.wait_for_capacity().await?);
        let share = match repository.repositories.has_contention.load(Ordering::Relaxed) {
            true => Some(repository.handle.admission.wait_for_share().await?),
            false => None,
        };
        Ok(AdmissionPermits { _capacity, share })
    }

    /// Checks the commands against the local refs and settings. Returns false if a failure still needs a barrier.
    pub(super) async fn check_commands(&mut self) -> Result<bool> {
        loop {
            let registers = self.repository.handle.get_registers();
            let violations =
                self.repository.check_name(&registers).map(|settings| self.find_violations(&settings));
            match violations {
                Ok(violations) if violations.is_empty() => {}
                _ if !self.has_barrier => return Ok(false),
                violations => {
                    self.fail_commands(violations?);
                    continue;
                }
            }
            let request = UpdateRequest { commands: self.clone_commands(), ..UpdateRequest::default() };
            let rejections = self.run_sized_task(move || request.find_register_rejections(&registers)).await;
            if rejections.is_empty() || !self.has_barrier {
                return Ok(rejections.is_empty());
            }
            self.reject_commands(rejections);
        }
    }
}

impl Repository {
    pub(super) fn record_result(&self, name: &RefName, result: &Result<(), RefError>) {
        let starvation = &self.handle.admission.starvation;
        match result {
            Ok(()) => starvation.record_win(name),
            Err(RefError::Stale { .. }) => {
                starvation.record_loss(name);
                self.reserve_if_starved(name);
            }
            Err(_) => {}
        }
    }

    /// Records that a client that may want to push `name` has been told its value.
    pub fn record_push_advertisement(&self, name: &RefName, oid: ObjectId) {
        self.handle.admission.starvation.record_advertisement(name, oid);
        self.reserve_if_starved(name);
    }

    /// Records that a client of [`Self::record_push_advertisement`] has sent a push, of any ref.
    pub fn record_push_request(&self, name: &RefName) {
        self.handle.admission.starvation.record_push(name);
    }

    fn reserve_if_starved(&self, name: &RefName) {
        if self.handle.admission.starvation.take_reservation(name) {
            self.repositories
                .replicas
                .submit_events(&self.handle, [Event::HoldBallot(name.clone(), Priority::Reserved)]);
        }
    }
}
