//! Keeps the refs of one token, and their receipts, from using up `max_refs_size` for all others.

use std::sync::Arc;
use std::time::SystemTime;

use refquorum_replication::{Command, Registers, UpdateOutcome, UpdateRequest, estimate_size};
use refquorum_types::RefName;

use super::large_updates::MAX_SMALL_SIZE;
use super::{Push, RefError, build_guarded_request};
use crate::repository::receipts::{build_expiry_command, build_register_prefix};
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
            *total += estimate_size(name, register.value.as_ref());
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

/// Returns one small transaction's deletions of expired receipts under `prefixes`.
fn list_expiry_commands(
    registers: &Registers,
    prefixes: &[Arc<str>],
    now: SystemTime,
) -> Result<Vec<Command>> {
    let (mut commands, mut size) = (Vec::new(), 0);
    for (name, register) in prefixes.iter().flat_map(|prefix| registers.iterate_prefix(prefix)) {
        if let Some(value) = &register.value
            && let Some(command) = build_expiry_command(name, value, now)?
        {
            size += estimate_size(name, None);
            if size > MAX_SMALL_SIZE {
                break;
            }
            commands.push(command);
        }
    }
    Ok(commands)
}

impl Repository {
    /// Applies `max_scope_percent` to the refs under `prefixes`, which the request's token may write, and to their
    /// receipts. A prefix of a whole namespace, such as `refs/heads/`, is not limited.
    pub fn set_write_prefixes<'a>(&mut self, prefixes: impl Iterator<Item = &'a Arc<str>>) {
        let is_limited =
            |prefix: &&Arc<str>| prefix.splitn(3, '/').nth(2).is_some_and(|rest| !rest.is_empty());
        let mut prefixes: Vec<_> = prefixes.filter(is_limited).collect();
        prefixes.sort_unstable();
        prefixes.dedup_by(|longer, shorter| longer.starts_with(&***shorter));
        self.limited_prefixes = prefixes
            .into_iter()
            .flat_map(|prefix| [prefix.clone(), build_register_prefix(prefix).into()])
            .collect();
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

    /// Deletes some of the expired receipts in the token's scope, and returns whether there were any.
    async fn delete_expired_receipts(&self) -> Result<bool> {
        let (registers, prefixes) = (self.handle.get_registers(), self.limited_prefixes.clone());
        let now = self.repositories.context.get_system_time();
        let build_request = move || {
            list_expiry_commands(&registers, &prefixes, now)
                .map(|commands| build_guarded_request(commands, &registers))
        };
        let request = self.repositories.context.run_blocking(build_request).await?;
        if request.commands.is_empty() {
            return Ok(false);
        }
        match self.repositories.replicas.update_registers(&self.handle, request).await {
            UpdateOutcome::Committed | UpdateOutcome::Rejected(_) => Ok(true),
            _ => Err(self.build_refusal()),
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
    /// Fails the commands that enlarge the token's scope if they take it above the limit. Its tombstones may add
    /// half of the limit, and are then purged.
    pub(super) async fn check_scope_limit(&mut self) -> Result<()> {
        let (repository, limits) = (self.repository, &self.repository.repositories.context.config.limits);
        let max_size = (limits.max_refs_size * limits.max_scope_percent / 100) as usize;
        let is_in_scope = |name: &RefName| {
            repository.limited_prefixes.iter().any(|prefix| name.as_str().starts_with(&**prefix))
        };
        let get_growth =
            |command: &Command| if is_in_scope(&command.name) { command.compute_max_growth() } else { 0 };
        let growth: usize = self.commands.iter().map(|(_, command)| get_growth(command)).sum();
        if growth == 0 || repository.handle.get_registers_size() + growth <= max_size {
            return Ok(());
        }
        let mut usage = repository.measure_scope().await;
        if usage.live_size + growth > max_size && !self.has_full_barrier {
            Box::pin(self.run_barrier(true)).await?;
            usage = repository.measure_scope().await;
        }
        while usage.live_size + growth > max_size && Box::pin(repository.delete_expired_receipts()).await? {
            usage = repository.measure_scope().await;
        }
        if usage.live_size + growth > max_size {
            let failures =
                self.commands.iter().enumerate().filter(|(_, (_, command))| get_growth(command) > 0);
            self.fail_commands(
                failures.map(|(index, _)| (index, RefError::ScopeFull { max_size })).collect(),
            );
        } else if let Some((_, directory)) =
            usage.purge_candidate.filter(|_| usage.tombstone_size > max_size / 2)
        {
            Box::pin(repository.purge_tombstones(directory)).await?;
        }
        Ok(())
    }
}
