//! Creates the monorepo, its branches and the agents' tokens on the target.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use refquorum_types::ObjectId;

use super::git_clients::format_client_ref;
use super::import::{ImportedRepository, import_main};
use super::{Branch, LoadOptions, MonorepoOptions, RECENT_AGENT_COUNT, Shard, Workload};
use crate::client::retry_step;
use crate::failure::Failure;
use crate::history::{Outcome, RefValue};
use crate::monorepo::{Change, SMALL_CHANGE_SIZE, create_pack_writer, finish_pack};
use crate::protocol::RefUpdate;
use crate::random::create_random;
use crate::ref_table::{MAIN_REF, RefTable, TrackedRef};
use crate::remote::Remote;
use crate::run::{PhaseKind, Run};
use crate::worker::WorkerGroup;

const BRANCHES_PER_PUSH: usize = 500;
const PUSH_CONCURRENCY: usize = 8;
const TOKEN_CONCURRENCY: usize = 64;
/// The tip, and a push that may still be applied, stay in memory beside the next push.
const COMMITS_PER_AGENT: usize = 3;
const COMMITS_ON_MAIN: usize = 2 * super::main_branch::LOOKAHEAD_COMMIT_COUNT as usize;
/// A node that uses less than this fraction of a core has no background work.
const MAX_IDLE_CPU_CORES: f64 = 0.3;
/// The wait for idle nodes ends after this multiple of the time of the setup, because they may have another load.
const IDLE_TIMEOUT_FACTOR: u32 = 8;
const CPU_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub struct WorkloadPlan<'a> {
    pub monorepo: &'a MonorepoOptions,
    pub is_unscoped: bool,
    pub shard: Shard,
    /// Refs that do not exist yet and that the caller writes.
    pub extra_ref_names: Vec<String>,
    /// Likewise, but any value of them is accepted.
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
        let start = Instant::now();
        let ImportedRepository { repository, monorepo, tip, mut existing_refs } =
            import_main(run, options, shard).context("cannot import main")?;
        run.begin_phase(PhaseKind::Unmeasured, "branches and tokens");
        let format_agent_ref = |number: usize| format!("refs/heads/agents/{number}/work");
        let describe_ref = |name: String, number: usize, value| match number % shard.count == shard.index {
            true => TrackedRef::new(name, value),
            false => TrackedRef { name, history: None },
        };
        let mut refs = vec![TrackedRef::new(MAIN_REF.into(), Some(tip.oid))];
        refs.extend((0..options.branch_count).map(|number| {
            let name = format_agent_ref(number);
            let value = existing_refs.remove(&name);
            describe_ref(name, number, value)
        }));
        // A Git client starts from main, so the branch of an earlier one is deleted with the unknown refs.
        refs.extend(
            (0..plan.git_client_count * shard.count)
                .map(|number| describe_ref(format_client_ref(number), number, None)),
        );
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
        } else {
            workload.delete_refs(&existing_refs).context("cannot delete the refs of an earlier run")?;
        }
        workload.create_branches().context("cannot create the agent branches")?;
        if run.target.is_cluster() {
            workload.create_tokens(plan.is_unscoped).context("cannot create the tokens")?;
        }
        run.target.finish_setup()?;
        if options.is_large {
            wait_for_idle_nodes(run, start.elapsed() * IDLE_TIMEOUT_FACTOR)?;
        }
        Ok(workload)
    }

    fn delete_refs(&self, refs: &BTreeMap<String, ObjectId>) -> Result<()> {
        let updates: Vec<_> =
            refs.iter().map(|(name, oid)| RefUpdate { name, old: Some(*oid), new: None }).collect();
        let batches: Vec<_> = updates.chunks(BRANCHES_PER_PUSH).collect();
        let group = WorkerGroup::from_concurrency(self.run, "setup", PUSH_CONCURRENCY);
        group.run_closed_loop(self.run, batches.len(), PUSH_CONCURRENCY, async |worker, batch_index| {
            worker.draw_remote(&self.repository).apply_updates(batches[batch_index], &[]).await?;
            Ok(true)
        })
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

    /// Gives each agent a commit of its own.
    fn create_branches(&self) -> Result<()> {
        let (base, batches) =
            (self.get_main_tip(), self.agents.chunks(BRANCHES_PER_PUSH).collect::<Vec<_>>());
        let group = WorkerGroup::from_concurrency(self.run, "setup", PUSH_CONCURRENCY);
        group.run_closed_loop(self.run, batches.len(), PUSH_CONCURRENCY, async |worker, batch_index| {
            let (mut writer, mut values) = (create_pack_writer(), Vec::new());
            for agent in batches[batch_index] {
                let mut random = create_random(self.run.seed, "branch", agent.ref_index as u64);
                let change = Change { directory_seed: agent.ref_index as u64, size: SMALL_CHANGE_SIZE };
                let commit = self.monorepo.build_commit(&base, change, &mut random, &mut writer);
                values.push((agent.ref_index, Some(commit.oid)));
                agent.add_commit(commit);
            }
            self.set_refs(worker.draw_remote(&self.repository), &values, &finish_pack(writer)).await?;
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

/// Waits for at most `timeout` until the nodes on this machine have packed the objects of the setup.
fn wait_for_idle_nodes(run: &Run, timeout: Duration) -> Result<()> {
    run.begin_phase(PhaseKind::Unmeasured, "waiting for idle nodes");
    let deadline = Instant::now() + timeout;
    let max_cpu_seconds = MAX_IDLE_CPU_CORES * CPU_SAMPLE_INTERVAL.as_secs_f64();
    let mut samples = run.target.sample_usage();
    while !samples.is_empty() && Instant::now() < deadline {
        run.wait_until(Instant::now() + CPU_SAMPLE_INTERVAL)?;
        let earlier = std::mem::replace(&mut samples, run.target.sample_usage());
        if samples.iter().all(|usage| usage.subtract_earlier(&earlier).cpu_seconds < max_cpu_seconds) {
            break;
        }
    }
    Ok(())
}

/// Returns the `write` pattern of the token of the agent that pushes to `ref_name`.
pub fn format_token_pattern(ref_name: &str, is_unscoped: bool) -> String {
    match ref_name.strip_suffix("/work") {
        _ if is_unscoped => "refs/*".to_owned(),
        Some(directory) => format!("{directory}/*"),
        None => ref_name.to_owned(),
    }
}
