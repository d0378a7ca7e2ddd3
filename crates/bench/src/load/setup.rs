//! Creates the monorepo, its branches and the agents' tokens on the target.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};

use super::git_clients::format_client_ref;
use super::import::{ImportedMain, import_main};
use super::{Branch, LoadOptions, MonorepoOptions, RECENT_AGENT_COUNT, Shard, Workload};
use crate::client::retry_step;
use crate::failure::Failure;
use crate::history::{Outcome, RefValue};
use crate::monorepo::{Commit, create_pack_writer, finish_pack, format_agent_ref};
use crate::protocol::RefUpdate;
use crate::ref_table::{MAIN_REF, RefTable, TrackedRef};
use crate::remote::Remote;
use crate::run::Run;
use crate::worker::{WorkerGroup, run_on_worker};

const BRANCHES_PER_PUSH: usize = 500;
const PUSH_CONCURRENCY: usize = 8;
const TOKEN_CONCURRENCY: usize = 64;
/// The tip, and a push that may still be applied, stay in memory beside the next push.
const COMMITS_PER_AGENT: usize = 3;
const COMMITS_ON_MAIN: usize = 2 * super::main_branch::LOOKAHEAD_COMMIT_COUNT as usize;

pub struct WorkloadPlan<'a> {
    pub monorepo: &'a MonorepoOptions,
    pub is_unscoped: bool,
    pub shard: Shard,
    /// Refs that do not exist yet and that the caller writes.
    pub extra_ref_names: Vec<String>,
    /// Refs whose values no listing checks.
    pub unchecked_ref_names: Vec<String>,
    pub git_client_count: usize,
}

impl<'a> WorkloadPlan<'a> {
    pub fn from_monorepo(monorepo: &'a MonorepoOptions) -> Self {
        Self {
            monorepo,
            is_unscoped: false,
            shard: Shard::WHOLE,
            extra_ref_names: Vec::new(),
            unchecked_ref_names: Vec::new(),
            git_client_count: 0,
        }
    }

    pub fn from_load(options: &'a LoadOptions) -> Self {
        let (is_unscoped, git_client_count) = (options.is_unscoped, options.git_client_count);
        Self { is_unscoped, git_client_count, ..Self::from_monorepo(&options.monorepo) }
    }
}

impl<'a> Workload<'a> {
    pub fn set_up(run: &'a Run, plan: WorkloadPlan<'_>) -> Result<Self> {
        let (options, shard) = (plan.monorepo, plan.shard);
        ensure!(
            shard.count <= options.branch_count,
            "--shard {shard} needs at least {} branches",
            shard.count
        );
        // Shards have the same seed, but must not send the same traffic.
        run.next_stream_index.fetch_add((shard.index as u64) << 32, Ordering::Relaxed);
        let ImportedMain { repository, monorepo, cached, tip, fork_points, mut other_refs, is_reused } =
            import_main(run, options, shard).context("cannot import main")?;
        let mut describe_ref =
            |name: String, number: usize| match (other_refs.remove(&name), number % shard.count) {
                (value, shard_index) if shard_index == shard.index => TrackedRef::new(name, value),
                _ => TrackedRef { name, history: None },
            };
        let mut refs = vec![TrackedRef::new(MAIN_REF.into(), Some(tip.oid))];
        refs.extend((0..options.branch_count).map(|number| describe_ref(format_agent_ref(number), number)));
        let agent_ref_count = refs.len();
        refs.extend(
            (0..plan.git_client_count * shard.count)
                .map(|number| describe_ref(format_client_ref(number), number)),
        );
        // An earlier run can have left refs that this one creates or does not know.
        other_refs.retain(|_, _| shard.index == 0);
        for tracked in &mut refs[agent_ref_count..] {
            if let Some(oid) = tracked.history.as_ref().and_then(|history| history.get_current()) {
                other_refs.insert(tracked.name.clone(), oid);
                *tracked = TrackedRef::new(tracked.name.clone(), None);
            }
        }
        let deletions: Vec<_> =
            other_refs.iter().map(|(name, oid)| RefUpdate { name, old: Some(*oid), new: None }).collect();
        for batch in deletions.chunks(BRANCHES_PER_PUSH) {
            run_on_worker(run, async |worker| {
                Ok(worker.draw_remote(&repository).apply_updates(batch, &[]).await?)
            })?;
        }
        refs.extend(plan.extra_ref_names.into_iter().map(|name| TrackedRef::new(name, None)));
        refs.extend(plan.unchecked_ref_names.into_iter().map(|name| TrackedRef { name, history: None }));
        let table = RefTable::new(refs);
        let create_agent =
            |number| Branch::new(table.get_index(&format_agent_ref(number)), COMMITS_PER_AGENT);
        let agents: Vec<_> =
            (shard.index..options.branch_count).step_by(shard.count).map(create_agent).collect();
        let mut workload = Self {
            run,
            repository,
            monorepo,
            cached,
            main: Branch::new(table.get_index(MAIN_REF), COMMITS_ON_MAIN),
            recent_agents: (0..RECENT_AGENT_COUNT)
                .map(|slot| AtomicUsize::new(slot % agents.len()))
                .collect(),
            agents,
            table,
            shard,
            push_count: AtomicUsize::new(0),
        };
        run.report_value("repository", &workload.repository.name);
        workload.main.add_commit(tip);
        if shard.index != 0 {
            workload.predict_main();
        }
        workload.create_branches(&fork_points).context("cannot create the agent branches")?;
        if run.target.is_cluster() {
            workload.create_tokens(plan.is_unscoped).context("cannot create the tokens")?;
        }
        if !is_reused {
            run.target.finish_setup()?;
        }
        if !is_reused && options.is_large {
            run.wait_until_idle(options.settle_timeout)?;
        }
        Ok(workload)
    }

    /// Applies an unmeasured atomic push that sets the ref at each index to its value.
    pub async fn set_refs(
        &self,
        remote: Remote<'_>,
        values: &[(usize, RefValue)],
        pack: &[u8],
    ) -> Result<(), Failure> {
        let (mut updates, mut tickets) = (Vec::new(), Vec::new());
        for &(ref_index, new) in values {
            let tracked = self.table.get_ref(ref_index);
            let old = tracked.get_history().get_current();
            updates.push(RefUpdate { name: &tracked.name, old, new });
            tickets.push((tracked, tracked.get_history().begin_update(old, new)));
        }
        let result = remote.apply_updates(&updates, pack).await;
        let outcome = if result.is_ok() { Outcome::Acknowledged } else { Outcome::Unknown(String::new()) };
        tickets
            .into_iter()
            .try_for_each(|(tracked, ticket)| tracked.finish_update(ticket, &outcome))
            .and(result)
    }

    /// Sets the branch of each agent to its first commit, unless it has that value.
    fn create_branches(&self, fork_points: &[Arc<Commit>]) -> Result<()> {
        let batch_count = self.agents.len().div_ceil(BRANCHES_PER_PUSH);
        let group = WorkerGroup::from_concurrency(self.run, "setup", PUSH_CONCURRENCY);
        group.run_closed_loop(self.run, batch_count, PUSH_CONCURRENCY, async |worker, batch_index| {
            let (mut writer, mut values) = (create_pack_writer(), Vec::new());
            for (index, agent) in
                self.agents.iter().enumerate().skip(batch_index * BRANCHES_PER_PUSH).take(BRANCHES_PER_PUSH)
            {
                let number = index * self.shard.count + self.shard.index;
                let build_commit =
                    |writer: &mut _| self.monorepo.build_branch_commit(fork_points, number, writer);
                let current = self.get_ref(agent).get_history().get_current();
                let existing = current
                    .map(|_| build_commit(&mut create_pack_writer()))
                    .filter(|commit| Some(commit.oid) == current);
                agent.add_commit(existing.unwrap_or_else(|| {
                    let commit = build_commit(&mut writer);
                    values.push((agent.ref_index, Some(commit.oid)));
                    commit
                }));
            }
            if !values.is_empty() {
                self.set_refs(worker.draw_remote(&self.repository), &values, &finish_pack(writer)).await?;
            }
            Ok(true)
        })
    }

    fn create_tokens(&mut self, is_unscoped: bool) -> Result<()> {
        let branches: Vec<_> = self.agents.iter().chain([&self.main]).collect();
        let tokens: Vec<OnceLock<String>> = branches.iter().map(|_| OnceLock::new()).collect();
        let group = WorkerGroup::from_concurrency(self.run, "setup", TOKEN_CONCURRENCY);
        group.run_closed_loop(self.run, branches.len(), TOKEN_CONCURRENCY, async |worker, index| {
            let pattern = format_token_pattern(&self.get_ref(branches[index]).name, is_unscoped);
            let token =
                retry_step(async || worker.draw_remote(&self.repository).create_token(&pattern).await)
                    .await?;
            Ok(tokens[index].set(token).is_ok())
        })?;
        for (branch, token) in self.agents.iter_mut().chain([&mut self.main]).zip(tokens) {
            branch.token = token.into_inner();
        }
        Ok(())
    }
}

/// Returns the `write` pattern of the token of the agent that pushes to `ref_name`.
pub fn format_token_pattern(ref_name: &str, is_unscoped: bool) -> String {
    match ref_name.strip_suffix("/work") {
        _ if is_unscoped => "refs/*".to_owned(),
        Some(directory) => format!("{directory}/*"),
        None => ref_name.to_owned(),
    }
}
