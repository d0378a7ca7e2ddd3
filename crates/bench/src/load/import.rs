//! Puts the history of main on the target, unless an earlier run with `--reuse` has done that.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use refquorum_types::ObjectId;

use super::{MonorepoOptions, Shard};
use crate::client::retry_step;
use crate::failure::Failure;
use crate::history::RefValue;
use crate::monorepo::{CacheEntry, CachedRepository, Commit, Monorepo, create_pack_writer, finish_pack};
use crate::protocol::{FetchRequest, RefUpdate, iterate_listed_refs};
use crate::ref_table::MAIN_REF;
use crate::remote::Repository;
use crate::run::Run;
use crate::worker::run_on_worker;

/// How many commits of earlier runs are recomputed in search of the value of main: those of about three hours.
const MAX_REPLAYED_COMMIT_COUNT: usize = 30_000;

pub(super) struct ImportedRepository {
    pub repository: Repository,
    pub monorepo: Monorepo,
    /// The value of main.
    pub tip: Arc<Commit>,
    /// The other refs, which earlier runs have left.
    pub existing_refs: BTreeMap<String, ObjectId>,
}

/// Creates `repository` if the target is a cluster that lacks it, and returns its refs.
fn open_repository(run: &Run, repository: &Repository) -> Result<BTreeMap<String, ObjectId>> {
    let refs = run_on_worker(run, async |worker| {
        let remote = worker.get_remote(0, repository);
        if run.target.is_cluster() {
            retry_step(async || remote.create_repository().await).await?;
        }
        let copy_ref = |(name, oid): (&[u8], _)| (String::from_utf8_lossy(name).into_owned(), oid);
        Ok(remote
            .list_refs("refs/", |body| iterate_listed_refs(body).map(|listed| listed.map(copy_ref)).collect())
            .await?)
    });
    refs.with_context(|| format!("cannot open repository {}", repository.name))
}

/// Creates a repository for this run. It fails rather than write to one that has refs.
pub fn create_empty_repository(run: &Run, repository: &Repository) -> Result<()> {
    let is_empty = open_repository(run, repository)?.is_empty();
    ensure!(is_empty, "repository {} already has refs; use an empty one or another --seed", repository.name);
    Ok(())
}

/// Only the first shard writes main. The others wait for that.
struct Importer<'a> {
    run: &'a Run,
    repository: Repository,
    is_first_shard: bool,
    main_value: RefValue,
}

pub(super) fn import_main(run: &Run, options: &MonorepoOptions, shard: Shard) -> Result<ImportedRepository> {
    let shape = if options.is_large { "large" } else { "small" };
    let entry_name = format!("{shape}-{}-files-{}-commits", options.file_count, options.commit_count);
    let open_entry = |directory| CacheEntry::open_entry(directory, &entry_name);
    let entry = options.cache_directory.as_deref().map(open_entry).transpose()?;
    let cached = entry.as_ref().map(CacheEntry::read_repository).transpose()?.flatten();

    let seed = cached.as_ref().map_or(run.seed, |cached| cached.monorepo.seed);
    // The name keeps a run with `--reuse` from overwriting a repository that was created without it.
    let suffix = if entry.is_some() { format!("-{entry_name}") } else { String::new() };
    let repository = run.target.select_repository(format!("bench/monorepo-{seed}{suffix}"));
    let mut existing_refs = BTreeMap::new();
    if entry.is_some() && run.target.is_cluster() {
        existing_refs = open_repository(run, &repository)?;
    } else if shard.index == 0 {
        create_empty_repository(run, &repository)?;
    }
    let main_value = existing_refs.remove(MAIN_REF);
    let mut importer = Importer { run, repository, is_first_shard: shard.index == 0, main_value };

    let (monorepo, tip) = match entry.as_ref().zip(cached) {
        Some((entry, cached)) => importer.push_cached_history(entry, cached)?,
        None => importer.push_new_history(options, entry.as_ref())?,
    };
    // The first shard may be waiting for the lock.
    drop(entry);
    if !importer.is_first_shard {
        importer.wait_for_commit(tip.oid)?;
    }
    Ok(ImportedRepository { repository: importer.repository, monorepo, tip, existing_refs })
}

impl Importer<'_> {
    /// Generates the history, and pushes each pack while the next ones are generated.
    fn push_new_history(
        &mut self,
        options: &MonorepoOptions,
        entry: Option<&CacheEntry>,
    ) -> Result<(Monorepo, Arc<Commit>)> {
        let (seed, has_main, mut pack_tips) = (self.run.seed, self.main_value.is_some(), Vec::new());
        let mut consume_pack = |oid, pack: &[u8]| {
            entry.map_or(Ok(()), |entry| entry.write_pack(pack_tips.len(), pack))?;
            pack_tips.push(oid);
            if has_main { Ok(()) } else { self.set_main(oid, pack) }
        };
        let (monorepo, tip) = if options.is_large {
            Monorepo::generate_large_repository(seed, options.file_count, options.commit_count, consume_pack)?
        } else {
            let (monorepo, pack, tip) =
                Monorepo::generate_repository(seed, options.file_count, options.commit_count);
            consume_pack(tip.oid, &pack)?;
            (monorepo, tip)
        };
        let Some(entry) = entry else { return Ok((monorepo, tip)) };
        let cached = CachedRepository { monorepo, tip, pack_tips };
        entry.write_repository(&cached)?;
        self.push_cached_history(entry, cached)
    }

    /// Pushes the packs that the target lacks. If it has all, main keeps the commits of earlier standard loads.
    fn push_cached_history(
        &mut self,
        entry: &CacheEntry,
        cached: CachedRepository,
    ) -> Result<(Monorepo, Arc<Commit>)> {
        let CachedRepository { monorepo, tip, pack_tips } = cached;
        let pushed_count = match self.main_value {
            None => Some(0),
            Some(value) => pack_tips.iter().position(|oid| *oid == value).map(|index| index + 1),
        };
        for (index, oid) in pack_tips.iter().enumerate().skip(pushed_count.unwrap_or(pack_tips.len())) {
            self.set_main(*oid, &entry.read_pack(index)?)?;
        }
        let current =
            std::iter::successors(Some(tip.clone()), |parent| Some(monorepo.build_main_commit(parent).0))
                .take(MAX_REPLAYED_COMMIT_COUNT)
                .find(|commit| Some(commit.oid) == self.main_value);
        if current.is_none() {
            self.set_main(tip.oid, &finish_pack(create_pack_writer()))?;
        }
        Ok((monorepo, current.unwrap_or(tip)))
    }

    fn set_main(&mut self, oid: ObjectId, pack: &[u8]) -> Result<()> {
        self.run.check_interrupt()?;
        let update = RefUpdate { name: MAIN_REF, old: self.main_value.replace(oid), new: Some(oid) };
        if !self.is_first_shard {
            return Ok(());
        }
        run_on_worker(self.run, async |worker| {
            Ok(worker.get_remote(0, &self.repository).apply_updates(&[update], pack).await?)
        })
    }

    fn wait_for_commit(&self, oid: ObjectId) -> Result<()> {
        let request = FetchRequest { wants: &[oid], haves: &[oid], ..FetchRequest::default() };
        run_on_worker(self.run, async |worker| {
            let fetch_commit = async || {
                let result = worker.get_remote(0, &self.repository).fetch_pack(&request).await;
                result.map_err(|_| Failure::Failed("shard 0 has not pushed main with this --seed".into()))
            };
            Ok(retry_step(fetch_commit).await.map(drop)?)
        })
    }
}
