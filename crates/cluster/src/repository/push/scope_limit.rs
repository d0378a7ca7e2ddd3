//! Keeps the refs of one token from using up `max_refs_size` for all others.

use std::sync::Arc;

use refquorum_replication::{Command, Registers, UpdateOutcome, UpdateRequest, estimate_size};
use refquorum_types::RefName;

use super::large_updates::MAX_SMALL_SIZE;
use super::{Push, RefError, build_guarded_request};
use crate::{Error, Repository, Result};

/// The sizes of the registers under some prefixes.
#[derive(Default)]
struct ScopeUsage {
    live_size: usize,
    tombstone_size: usize,
    /// The tombstone size of the prefix that has most of it, and the directory of that prefix.
    purge_candidate: Option<(usize, RefName)>,
}

/// Returns `None` if the registers exceed `max_size`.
fn measure_scope(registers: &Registers, prefixes: &[Arc<str>], max_size: usize) -> Option<ScopeUsage> {
    let mut usage = ScopeUsage::default();
    for prefix in prefixes {
        let previous_size = usage.tombstone_size;
        for (name, register) in registers.iterate_prefix(prefix) {
            let total =
                if register.value.is_some() { &mut usage.live_size } else { &mut usage.tombstone_size };
            *total += estimate_size(name, None);
            if usage.live_size + usage.tombstone_size > max_size {
                return None;
            }
        }
        let directory = prefix.rsplit_once('/').map(|(directory, _)| RefName::from_trusted(directory));
        let candidate = directory.map(|directory| (usage.tombstone_size - previous_size, directory));
        usage.purge_candidate = usage.purge_candidate.max(candidate);
    }
    Some(usage)
}

impl Repository {
    /// Applies `max_scope_percent` to the refs under `prefixes`, which the request's token may write. A prefix of a
    /// whole namespace, such as `refs/heads/`, is not limited.
    pub fn set_write_prefixes<'a>(&mut self, prefixes: impl Iterator<Item = &'a Arc<str>>) {
        let is_limited =
            |prefix: &&Arc<str>| prefix.splitn(3, '/').nth(2).is_some_and(|rest| !rest.is_empty());
        self.limited_prefixes = prefixes.filter(is_limited).cloned().collect();
    }

    async fn measure_scope(&self) -> ScopeUsage {
        let (registers, prefixes) = (self.handle.get_registers(), self.limited_prefixes.clone());
        match measure_scope(&registers, &prefixes, MAX_SMALL_SIZE) {
            Some(usage) => usage,
            None => {
                let measure = move || measure_scope(&registers, &prefixes, usize::MAX);
                self.repositories.context.run_blocking(measure).await.expect("no size exceeds usize::MAX")
            }
        }
    }

    async fn purge_tombstones(&self, directory: RefName) -> Result<()> {
        let registers = self.handle.get_registers();
        let value = registers.get_value(directory.as_str()).cloned();
        let commands = vec![Command { name: directory, expected: value.clone(), new: value }];
        let request = UpdateRequest { is_exclusive: true, ..build_guarded_request(commands, &registers) };
        match self.repositories.replicas.update_registers(&self.handle, request).await {
            UpdateOutcome::Committed => Ok(()),
            _ => Err(Error::Overloaded("the deleted refs in the token's scope are not purged yet".into())),
        }
    }
}

impl Push<'_> {
    /// Fails the creations in the token's scope if they take its refs above the limit. Its tombstones may add half
    /// of the limit, and are then purged.
    pub(super) async fn check_scope_limit(&mut self) -> Result<()> {
        let (repository, limits) = (self.repository, &self.repository.repositories.context.config.limits);
        let max_size = (limits.max_refs_size * limits.max_scope_percent / 100) as usize;
        let is_in_scope = |name: &RefName| {
            repository.limited_prefixes.iter().any(|prefix| name.as_str().starts_with(&**prefix))
        };
        let is_creation = |command: &Command| command.expected.is_none() && is_in_scope(&command.name);
        let creations = self.commands.iter().filter(|(_, command)| is_creation(command));
        let growth: usize = creations.map(|(_, command)| estimate_size(&command.name, None)).sum();
        if growth == 0 || repository.handle.get_registers_size() + growth <= max_size {
            return Ok(());
        }
        let mut usage = repository.measure_scope().await;
        if usage.live_size + growth > max_size && !self.has_full_barrier {
            Box::pin(self.run_barrier(true)).await?;
            usage = repository.measure_scope().await;
        }
        if usage.live_size + growth > max_size {
            let creations = self.commands.iter().enumerate().filter(|(_, (_, command))| is_creation(command));
            self.fail_commands(
                creations.map(|(index, _)| (index, RefError::ScopeFull { max_size })).collect(),
            );
        } else if let Some((_, directory)) =
            usage.purge_candidate.filter(|_| usage.tombstone_size > max_size / 2)
        {
            Box::pin(repository.purge_tombstones(directory)).await?;
        }
        Ok(())
    }
}
