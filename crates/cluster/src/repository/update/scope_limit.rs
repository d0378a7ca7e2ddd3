//! Keeps the refs of one token, and their receipts, from using up `max_refs_size` for all others.

use std::sync::Arc;

use refquorum_replication::{Command, Registers, UpdateOutcome, compute_max_data_size, estimate_size};
use refquorum_types::RefName;

use super::large_updates::MAX_SMALL_SIZE;
use super::{RefError, Update, Writer};
use crate::repository::landing_receipts::is_landing_register;
use crate::repository::receipts::build_register_prefix;
use crate::{ConfirmedRepository, Error, Result};

/// Tokens for a whole namespace leave `max_refs_size` divided by this to all others. The rest exceeds the size
/// from which tombstones are vacuumed early.
const RESERVE_DIVISOR: usize = 16;

/// The sizes of the registers under some prefixes.
#[derive(Default)]
struct ScopeUsage {
    live_size: usize,
    tombstone_size: usize,
    /// The tombstone size of the prefix that has most of it, and the directory of that prefix.
    vacuum_candidate: Option<(usize, RefName)>,
}

/// Returns `None` if the registers exceed `max_size`.
fn measure_scope(registers: &Registers, prefixes: &[Arc<str>], max_size: usize) -> Option<ScopeUsage> {
    let mut usage = ScopeUsage::default();
    for prefix in prefixes {
        let previous_size = usage.tombstone_size;
        for (name, register) in registers.iterate_prefix(prefix) {
            let total =
                if register.value.is_some() { &mut usage.live_size } else { &mut usage.tombstone_size };
            *total += estimate_size(name, register.value.as_ref());
            if usage.live_size + usage.tombstone_size > max_size {
                return None;
            }
        }
        let directory = prefix.rsplit_once('/').map(|(directory, _)| RefName::from_trusted(directory));
        let candidate = directory.map(|directory| (usage.tombstone_size - previous_size, directory));
        usage.vacuum_candidate = usage.vacuum_candidate.max(candidate);
    }
    Some(usage)
}

impl Writer {
    /// Applies `max_scope_percent` to the refs under `prefixes`, which the request's token may write, and to their
    /// receipts. A prefix of a whole namespace, such as `refs/heads/`, only has to leave a reserve.
    pub fn set_write_prefixes<'a>(&mut self, prefixes: impl Iterator<Item = &'a Arc<str>>) {
        let is_limited =
            |prefix: &&Arc<str>| prefix.splitn(3, '/').nth(2).is_some_and(|rest| !rest.is_empty());
        let (limited_prefixes, namespace_prefixes) = prefixes.partition(is_limited);
        let add_receipts = |mut prefixes: Vec<&Arc<str>>| {
            prefixes.sort_unstable();
            prefixes.dedup_by(|longer, shorter| longer.starts_with(&***shorter));
            prefixes
                .into_iter()
                .flat_map(|prefix| [prefix.clone(), build_register_prefix(prefix).into()])
                .collect()
        };
        (self.limited_prefixes, self.namespace_prefixes) =
            (add_receipts(limited_prefixes), add_receipts(namespace_prefixes));
    }
}

impl ConfirmedRepository {
    async fn measure_scope(&self, prefixes: &[Arc<str>]) -> ScopeUsage {
        let (registers, prefixes) = (self.handle.get_registers(), prefixes.to_vec());
        match measure_scope(&registers, &prefixes, MAX_SMALL_SIZE) {
            Some(usage) => usage,
            None => {
                let measure = move || measure_scope(&registers, &prefixes, usize::MAX);
                self.repositories.context.run_blocking(measure).await.expect("no size exceeds usize::MAX")
            }
        }
    }

    /// Deletes some of the expired receipts under `prefixes`, and returns whether there were any.
    async fn delete_expired_receipts(&self, prefixes: &[Arc<str>]) -> Result<bool> {
        let (snapshot, prefixes) = (self.take_snapshot()?, prefixes.to_vec());
        let registers = snapshot.get_registers().clone();
        let list_values = move || {
            let scope = prefixes.iter().flat_map(|prefix| registers.iterate_prefix(prefix));
            scope.filter_map(|(name, register)| Some((name.clone(), register.value.clone()?))).collect()
        };
        let values = self.repositories.context.run_blocking(list_values).await;
        let (mut commands, mut size) =
            (self.repositories.select_expired_receipts(&self.handle.id, values).await?, 0);
        commands.retain(|command| {
            size += estimate_size(&command.name, None);
            size <= MAX_SMALL_SIZE
        });
        if commands.is_empty() {
            return Ok(false);
        }
        match self.propose_internal_update(snapshot.build_request(commands)).await {
            UpdateOutcome::Committed | UpdateOutcome::Rejected(_) => Ok(true),
            _ => Err(self.build_refusal()),
        }
    }

    async fn vacuum_tombstones(&self, directory: RefName) -> Result<()> {
        let snapshot = self.take_snapshot()?;
        let value = snapshot.get_registers().get_value(directory.as_str()).cloned();
        let commands = vec![Command { name: directory, expected: value.clone(), new: value }];
        let mut request = snapshot.build_request(commands);
        request.update.is_exclusive = true;
        match self.propose_internal_update(request).await {
            UpdateOutcome::Committed => Ok(()),
            _ => Err(Error::Overloaded("the deleted refs in the token's scope are not purged yet".into())),
        }
    }
}

fn compute_growth_under(prefixes: &[Arc<str>], command: &Command) -> usize {
    let is_covered = prefixes.iter().any(|prefix| command.name.as_str().starts_with(&**prefix));
    if is_covered { command.compute_max_growth() } else { 0 }
}

/// Limits on the sizes of live registers.
struct ScopeLimits {
    /// For the limited prefixes of a token.
    max_scope_size: usize,
    /// For all registers and for all receipts, if a token writes under a whole namespace.
    max_total_size: usize,
    max_receipts_size: usize,
}

impl Update<'_> {
    fn compute_scope_limits(&self) -> ScopeLimits {
        let limits = &self.repository.repositories.context.config.limits;
        let max_refs_size = limits.max_refs_size as usize;
        let reserve = max_refs_size / RESERVE_DIVISOR;
        ScopeLimits {
            max_scope_size: (limits.max_refs_size * limits.max_scope_percent / 100) as usize,
            max_total_size: max_refs_size - reserve,
            max_receipts_size: compute_max_data_size(max_refs_size) - reserve,
        }
    }

    /// Returns true only if [`Self::check_scope_limit`] would neither read, write nor fail a command.
    pub(super) fn is_within_scope_limits(&self) -> bool {
        let (writer, handle, limits) = (self.writer, &self.repository.handle, self.compute_scope_limits());
        let (size, growth) = (handle.get_registers_size(), self.compute_max_growth());
        let sum_growth_under =
            |prefixes: &[Arc<str>]| self.sum_growth(|command| compute_growth_under(prefixes, command));
        let leaves_reserve = sum_growth_under(&writer.namespace_prefixes) == 0
            || (size + growth <= limits.max_total_size
                && (size + growth <= limits.max_receipts_size
                    || sum_growth_under(&[build_register_prefix("").into()]) == 0));
        // Below half of the limit, the tombstones need no vacuum either.
        let measure_small_scope = || {
            let max_size = (limits.max_scope_size / 2).checked_sub(growth)?.min(MAX_SMALL_SIZE);
            measure_scope(&handle.get_registers(), &writer.limited_prefixes, max_size)
        };
        leaves_reserve
            && (size + growth <= limits.max_scope_size
                || sum_growth_under(&writer.limited_prefixes) == 0
                || measure_small_scope().is_some())
    }

    /// Fails the commands that enlarge the token's scope if they take it above the limit. Its tombstones may add
    /// half of the limit, and are then vacuumed.
    pub(super) async fn check_scope_limit(&mut self, repository: &ConfirmedRepository) -> Result<()> {
        let writer = self.writer;
        if !writer.namespace_prefixes.is_empty() {
            Box::pin(self.check_reserve(repository)).await?;
        }
        let (prefixes, max_size) = (&writer.limited_prefixes, self.compute_scope_limits().max_scope_size);
        let get_growth = |command: &Command| compute_growth_under(prefixes, command);
        let usage = self
            .check_live_size(repository, prefixes, max_size, get_growth, RefError::ScopeFull { max_size })
            .await?;
        if let Some((_, directory)) = usage.vacuum_candidate.filter(|_| usage.tombstone_size > max_size / 2) {
            Box::pin(repository.vacuum_tombstones(directory)).await?;
        }
        Ok(())
    }

    /// Fails the commands under a whole namespace that would use the reserve, of all registers or of the receipts.
    async fn check_reserve(&mut self, repository: &ConfirmedRepository) -> Result<()> {
        let writer = self.writer;
        let limits = self.compute_scope_limits();
        let get_growth = |command: &Command| compute_growth_under(&writer.namespace_prefixes, command);
        let (growth, max_size) = (self.sum_growth(get_growth), limits.max_total_size);
        let is_full = || growth > 0 && repository.handle.get_registers_size() + growth > max_size;
        if is_full() && !self.has_full_barrier {
            self.run_barrier(true).await?;
        }
        if is_full() {
            self.fail_growing_commands(get_growth, RefError::TooManyRefs { max_size });
        }
        let (receipts, max_size) = ([build_register_prefix("").into()], limits.max_receipts_size);
        let get_growth = |command: &Command| match is_landing_register(&command.name) {
            true => 0,
            false => get_growth(command).min(compute_growth_under(&receipts, command)),
        };
        self.check_live_size(repository, &receipts, max_size, get_growth, RefError::TooManyRefs { max_size })
            .await
            .map(drop)
    }

    /// Fails the growing commands with `error` if they take the live registers under `prefixes` above `max_size`.
    /// Otherwise returns the usage, if it was measured.
    async fn check_live_size(
        &mut self,
        repository: &ConfirmedRepository,
        prefixes: &[Arc<str>],
        max_size: usize,
        get_growth: impl Fn(&Command) -> usize + Copy,
        error: RefError,
    ) -> Result<ScopeUsage> {
        let growth = self.sum_growth(get_growth);
        if growth == 0 || repository.handle.get_registers_size() + growth <= max_size {
            return Ok(ScopeUsage::default());
        }
        let mut usage = repository.measure_scope(prefixes).await;
        if usage.live_size + growth > max_size && !self.has_full_barrier {
            Box::pin(self.run_barrier(true)).await?;
            usage = repository.measure_scope(prefixes).await;
        }
        while usage.live_size + growth > max_size
            && Box::pin(repository.delete_expired_receipts(prefixes)).await?
        {
            usage = repository.measure_scope(prefixes).await;
        }
        if usage.live_size + growth > max_size {
            self.fail_growing_commands(get_growth, error);
            return Ok(ScopeUsage::default());
        }
        Ok(usage)
    }

    fn sum_growth(&self, get_growth: impl Fn(&Command) -> usize) -> usize {
        self.commands.iter().map(|(_, command)| get_growth(command)).sum()
    }

    fn fail_growing_commands(&mut self, get_growth: impl Fn(&Command) -> usize, error: RefError) {
        let failures = self.commands.iter().enumerate().filter(|(_, (_, command))| get_growth(command) > 0);
        self.fail_commands(failures.map(|(index, _)| (index, error.clone())).collect());
    }
}
