//! Brings the history of main onto the target, or finds the one that an earlier run left there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use refquorum_types::ObjectId;

use super::{MonorepoOptions, Shard};
use crate::client::retry_step;
use crate::failure::Failure;
use crate::history::RefValue;
use crate::monorepo::{CachedRepository, Commit, Monorepo, create_pack_writer, finish_pack};
use crate::protocol::{FetchRequest, RefUpdate, iterate_listed_refs};
use crate::ref_table::MAIN_REF;
use crate::remote::Repository;
use crate::report::round_value;
use crate::run::{PhaseKind, Run};
use crate::worker::run_on_worker;

/// Earlier runs can have added this many commits to main: nine hours at the default rate.
const MAX_REPLAYED_COMMIT_COUNT: usize = 100_000;

pub(super) struct ImportedMain {
    pub repository: Repository,
    pub monorepo: Monorepo,
    pub cached: Option<CachedRepository>,
    pub tip: Arc<Commit>,
    /// The commits at which the agents' branches start.
    pub fork_points: Vec<Arc<Commit>>,
    /// The existing refs other than main.
    pub other_refs: BTreeMap<String, ObjectId>,
    /// Whether the target already had the history.
    pub is_reused: bool,
}

/// Creates `repository` unless it exists, and returns its refs.
fn open_repository(run: &Run, repository: &Repository) -> Result<BTreeMap<String, ObjectId>> {
    let collect_refs = |body: &[u8]| {
        let convert_ref = |(name, oid): (&[u8], _)| (String::from_utf8_lossy(name).into_owned(), oid);
        iterate_listed_refs(body).map(|listed| listed.map(convert_ref)).collect()
    };
    let refs = run_on_worker(run, async |worker| {
        let remote = worker.get_remote(0, repository);
        if !run.target.is_cluster() {
            return Ok(remote.list_refs("refs/", collect_refs).await?);
        }
        retry_step(async || remote.create_repository().await).await?;
        Ok(retry_step(async || remote.list_refs("refs/", collect_refs).await).await?)
    });
    refs.with_context(|| format!("cannot open repository {}", repository.name))
}

/// Creates a repository for this run. It fails rather than write to one that has refs.
pub fn create_empty_repository(run: &Run, repository: &Repository) -> Result<()> {
    let is_empty = open_repository(run, repository)?.is_empty();
    ensure!(is_empty, "repository {} already has refs; use an empty one or another --seed", repository.name);
    Ok(())
}

fn push_main(run: &Run, repository: &Repository, old: RefValue, new: ObjectId, pack: &[u8]) -> Result<()> {
    run.check_interrupt()?;
    let update = RefUpdate { name: MAIN_REF, old, new: Some(new) };
    run_on_worker(run, async |worker| {
        Ok(worker.get_remote(0, repository).apply_updates(&[update], pack).await?)
    })
}

/// Blocks until the first shard has pushed `tip`.
fn wait_for_commit(run: &Run, repository: &Repository, tip: ObjectId) -> Result<()> {
    let request = FetchRequest { wants: &[tip], haves: &[tip], ..FetchRequest::default() };
    let describe_absence = |_| Failure::Failed("shard 0 has not pushed main with this seed".into());
    run_on_worker(run, async |worker| {
        let remote = worker.get_remote(0, repository);
        Ok(retry_step(async || remote.fetch_pack(&request).await.map(drop).map_err(describe_absence)).await?)
    })
}

/// The first shard pushes the history, and the others wait for that.
pub(super) fn import_main(run: &Run, options: &MonorepoOptions, shard: Shard) -> Result<ImportedMain> {
    if options.is_large {
        return import_large_main(run, options, shard);
    }
    let repository = run.target.select_repository(format!("bench/monorepo-{}", run.seed));
    let (monorepo, pack, tip) =
        Monorepo::generate_repository(run.seed, options.file_count, options.commit_count);
    if shard.index == 0 {
        create_empty_repository(run, &repository)?;
        push_main(run, &repository, None, tip.oid, &pack)?;
    } else {
        wait_for_commit(run, &repository, tip.oid)?;
    }
    let (fork_points, other_refs) = (vec![tip.clone()], BTreeMap::new());
    Ok(ImportedMain { repository, monorepo, cached: None, tip, fork_points, other_refs, is_reused: false })
}

fn import_large_main(run: &Run, options: &MonorepoOptions, shard: Shard) -> Result<ImportedMain> {
    let parameters = options.get_large_parameters();
    let cached = CachedRepository::open_or_generate(&options.cache_directory, parameters)?;
    let (monorepo, snapshot) = (parameters.create_monorepo(), &cached.snapshot);
    let repository = run.target.select_repository(format!("bench/{parameters}"));
    if let Some(server) = run.target.get_stock_git() {
        server.copy_repository(&cached.prepare_git_repository(options.branch_count)?)?;
    }
    let mut tip = snapshot.get_tip().clone();
    if shard.index != 0 {
        wait_for_commit(run, &repository, tip.oid)?;
    }
    let mut other_refs = open_repository(run, &repository)?;
    let mut value = other_refs.remove(MAIN_REF);

    // An interrupted load continues after its last pack.
    let loaded_count = match value {
        None => 0,
        Some(oid) => {
            snapshot.pack_tips.iter().position(|tip| *tip == oid).map_or(usize::MAX, |index| index + 1)
        }
    };
    let is_reused = loaded_count >= snapshot.pack_tips.len();
    // Only in a cluster does the name show that the refs are those of an earlier run.
    ensure!(
        !run.target.is_url() || shard.index != 0 || (other_refs.is_empty() && loaded_count != usize::MAX),
        "repository {} already has refs; use an empty one",
        repository.name
    );
    if !is_reused {
        run.begin_phase(PhaseKind::Unmeasured, "loading the history");
        let start = Instant::now();
        for (index, oid) in snapshot.pack_tips.iter().enumerate().skip(loaded_count) {
            push_main(run, &repository, value.replace(*oid), *oid, &cached.read_pack(index)?)?;
        }
        run.report_value("load_seconds", round_value(start.elapsed().as_secs_f64()));
    }

    let successors =
        std::iter::successors(Some(tip.clone()), |commit| Some(monorepo.build_main_commit(commit).0));
    match successors.take(MAX_REPLAYED_COMMIT_COUNT).find(|commit| Some(commit.oid) == value) {
        Some(commit) => tip = commit,
        // Another program or the race scenario has moved main.
        None if shard.index == 0 => {
            push_main(run, &repository, value, tip.oid, &finish_pack(create_pack_writer()))?
        }
        None => {}
    }
    let fork_points = snapshot.fork_points.clone();
    Ok(ImportedMain { repository, monorepo, cached: Some(cached), tip, fork_points, other_refs, is_reused })
}
