//! Creates the monorepo, its branches and the agents' tokens on the target.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};

use super::git_clients::format_client_ref;
use super::{Branch, LoadOptions, MonorepoOptions, RECENT_AGENT_COUNT, Shard, Workload};
use crate::client::retry_step;
use crate::failure::Failure;
use crate::history::{Outcome, RefValue};
use crate::monorepo::{Change, Commit, Monorepo, SMALL_CHANGE_SIZE, create_pack_writer, finish_pack};
use crate::protocol::{FetchRequest, RefUpdate, iterate_listed_refs};
use crate::random::create_random;
use crate::ref_table::{MAIN_REF, RefTable, TrackedRef};
use crate::remote::{Remote, Repository};
use crate::run::Run;
use crate::worker::{Worker, WorkerGroup, run_on_worker};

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
    pub git_client_count: usize,
}

impl<'a> WorkloadPlan<'a> {
    pub fn from_monorepo(monorepo: &'a MonorepoOptions) -> Self {
        Self {
            monorepo,
            is_unscoped: false,
            shard: Shard::WHOLE,
            extra_ref_names: Vec::new(),
            git_client_count: 0,
        }
    }

    pub fn from_load(options: &'a LoadOptions) -> Self {
        let (is_unscoped, git_client_count) = (options.is_unscoped, options.git_client_count);
        Self { is_unscoped, git_client_count, ..Self::from_monorepo(&options.monorepo) }
    }
}

/// Creates a repository for this run. It fails rather than write to one that has refs.
pub fn create_empty_repository(run: &Run, repository: &Repository) -> Result<()> {
    let has_refs = run_on_worker(run, async |worker| {
        let remote = worker.get_remote(0, repository);
        if run.target.is_cluster() {
            retry_step(async || remote.create_repository().await).await?;
        }
        Ok(remote
            .list_refs("refs/", |body| {
                iterate_listed_refs(body).next().transpose().map(|first| first.is_some())
            })
            .await?)
    });
    let has_refs = has_refs.with_context(|| format!("cannot open repository {}", repository.name))?;
    ensure!(!has_refs, "repository {} already has refs; use an empty one or another --seed", repository.name);
    Ok(())
}

/// Generates the history. The first shard pushes it, and the others wait for that.
fn import_main(
    run: &Run,
    repository: &Repository,
    options: &MonorepoOptions,
    shard: Shard,
) -> Result<(Monorepo, Arc<Commit>)> {
    if shard.index == 0 {
        create_empty_repository(run, repository)?;
    }
    let mut pushed_oid = None;
    let mut push_pack = |oid, pack: &[u8]| {
        let update = RefUpdate { name: MAIN_REF, old: pushed_oid.replace(oid), new: Some(oid) };
        if shard.index != 0 {
            return Ok(());
        }
        run_on_worker(run, async |worker| {
            Ok(worker.get_remote(0, repository).apply_updates(&[update], pack).await?)
        })
    };
    let (monorepo, tip) = if options.is_large {
        Monorepo::generate_large_repository(run.seed, options.file_count, options.commit_count, push_pack)?
    } else {
        let (monorepo, pack, tip) =
            Monorepo::generate_repository(run.seed, options.file_count, options.commit_count);
        push_pack(tip.oid, &pack)?;
        (monorepo, tip)
    };
    if shard.index != 0 {
        let request = FetchRequest { wants: &[tip.oid], haves: &[tip.oid], ..FetchRequest::default() };
        let fetch_tip = async |worker: &Worker<'_>| {
            Ok(retry_step(async || {
                let result = worker.get_remote(0, repository).fetch_pack(&request).await;
                result.map_err(|_| Failure::Failed("shard 0 has not pushed main with this --seed".into()))
            })
            .await?)
        };
        run_on_worker(run, fetch_tip)?;
    }
    Ok((monorepo, tip))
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
        let repository = run.target.select_repository(format!("bench/monorepo-{}", run.seed));
        let (monorepo, tip) = import_main(run, &repository, options, shard).context("cannot import main")?;
        let format_agent_ref = |number: usize| format!("refs/heads/agents/{number}/work");
        let describe_ref = |name: String, number: usize| match number % shard.count == shard.index {
            true => TrackedRef::new(name, None),
            false => TrackedRef { name, history: None },
        };
        let mut refs = vec![TrackedRef::new(MAIN_REF.into(), Some(tip.oid))];
        refs.extend((0..options.branch_count).map(|number| describe_ref(format_agent_ref(number), number)));
        refs.extend(
            (0..plan.git_client_count * shard.count)
                .map(|number| describe_ref(format_client_ref(number), number)),
        );
        refs.extend(plan.extra_ref_names.into_iter().map(|name| TrackedRef::new(name, None)));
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
        }
        workload.create_branches().context("cannot create the agent branches")?;
        if run.target.is_cluster() {
            workload.create_tokens(plan.is_unscoped).context("cannot create the tokens")?;
        }
        run.target.finish_setup()?;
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

/// Returns the `write` pattern of the token of the agent that pushes to `ref_name`.
pub fn format_token_pattern(ref_name: &str, is_unscoped: bool) -> String {
    match ref_name.strip_suffix("/work") {
        _ if is_unscoped => "refs/*".to_owned(),
        Some(directory) => format!("{directory}/*"),
        None => ref_name.to_owned(),
    }
}
