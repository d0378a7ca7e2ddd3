//! Keeps base packs, so that a depth-1 clone copies one and generates only the rest. See `journal/clone-prefixes.md`.
//!
//! A request uses a base pack only if its commit has exactly the tree of the pack, so it receives no other object.

use std::cmp::Reverse;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use quick_cache::sync::Cache;
use refquorum_types::ObjectId;

use super::base_pack::BasePack;
use super::writer::{EntryFormat, PackOutput, WAITING_KEEPALIVE_INTERVAL, write_entries};
use super::{Filter, PackOptions, PackSpecification, list_objects};
use crate::{CacheKey, ObjectKind, ObjectReader, Result, SpaceCheck};

const MAX_PACK_COUNT: usize = 128;
const MAX_PACKS_PER_REPOSITORY: usize = 4;
/// Further repositories are cloned without a base pack meanwhile.
const MAX_BUILD_COUNT: usize = 2;
const UNSUITABLE_TREE_COUNT: usize = 4096;

#[derive(Clone, Debug)]
pub struct BasePackOptions {
    pub directory: PathBuf,
    pub space_check: SpaceCheck,
    /// Total size of the cached files, and the largest size of each of the two that may be under construction.
    pub capacity_bytes: u64,
    /// A smaller tree is generated for every clone.
    pub min_object_count: usize,
}

struct CachedPack {
    key: CacheKey,
    pack: Arc<BasePack>,
    used_at: Instant,
}

#[derive(Default)]
struct State {
    packs: Vec<CachedPack>,
    building_keys: Vec<(CacheKey, ObjectId)>,
}

pub(crate) struct BasePackCache {
    options: BasePackOptions,
    state: Mutex<State>,
    build_end: Condvar,
    /// Trees that are too small or too large for a base pack.
    unsuitable_trees: Cache<(CacheKey, ObjectId), ()>,
}

struct BuildGuard<'a>(&'a BasePackCache, CacheKey);

impl Drop for BuildGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().building_keys.retain(|(key, _)| *key != self.1);
        self.0.build_end.notify_all();
    }
}

impl BasePackCache {
    pub(crate) fn new(options: BasePackOptions) -> Self {
        let (state, build_end) = Default::default();
        Self { options, state, build_end, unsuitable_trees: Cache::new(UNSUITABLE_TREE_COUNT) }
    }

    /// Closes the removed files outside the lock, because freeing their blocks takes time.
    pub(crate) fn remove_idle_packs(&self, max_idle_time: Duration) {
        let is_idle =
            |cached: &mut CachedPack| cached.used_at.elapsed() >= max_idle_time || cached.pack.is_damaged();
        let _removed: Vec<_> = self.state.lock().packs.extract_if(.., is_idle).collect();
    }

    pub(crate) fn remove_repository(&self, key: CacheKey) {
        let _removed: Vec<_> = self.state.lock().packs.extract_if(.., |cached| cached.key == key).collect();
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.state.lock().packs.iter().map(|cached| cached.pack.file_size).sum()
    }

    fn insert_pack(&self, key: CacheKey, pack: Arc<BasePack>) {
        let mut removed = Vec::new();
        let packs = &mut self.state.lock().packs;
        packs.push(CachedPack { key, pack, used_at: Instant::now() });
        packs.sort_by_key(|cached| Reverse(cached.used_at));
        let (mut total_size, mut total_count, mut repository_count) = (0, 0, 0);
        removed.extend(packs.extract_if(.., |CachedPack { key: other_key, pack, .. }| {
            let is_sibling = *other_key == key;
            let is_removed = pack.is_damaged()
                || total_count == MAX_PACK_COUNT
                || total_size + pack.file_size > self.options.capacity_bytes
                || is_sibling && repository_count == MAX_PACKS_PER_REPOSITORY;
            if !is_removed {
                total_size += pack.file_size;
                total_count += 1;
                repository_count += usize::from(is_sibling);
            }
            is_removed
        }));
    }

    /// Returns a base pack for `specification` if it is a full clone, and builds one if necessary.
    pub(super) fn load_pack(
        &self,
        reader: &ObjectReader<'_>,
        specification: &PackSpecification,
        client: &mut dyn Write,
    ) -> Result<Option<Arc<BasePack>>> {
        let PackSpecification { wants, haves, shallow_commits, options, .. } = specification;
        let is_whole = haves.is_empty() && options.filter == Filter::NONE && options.use_offset_deltas;
        let tip = match shallow_commits[..] {
            [tip] if is_whole && wants.contains(&(tip, ObjectKind::Commit)) => tip,
            _ => return Ok(None),
        };
        let (key, tree) = (reader.cache_key, reader.load_commit(&tip, |commit| commit.tree)?);
        loop {
            let mut state = self.state.lock();
            let is_usable = |cached: &&mut CachedPack| {
                cached.key == key && cached.pack.tree == tree && !cached.pack.is_damaged()
            };
            if let Some(cached) = state.packs.iter_mut().find(is_usable) {
                cached.used_at = Instant::now();
                return Ok(Some(cached.pack.clone()));
            } else if self.unsuitable_trees.get(&(key, tree)).is_some() {
                return Ok(None);
            } else if state.building_keys.contains(&(key, tree)) {
                let result = self.build_end.wait_for(&mut state, WAITING_KEEPALIVE_INTERVAL);
                drop(state);
                if result.timed_out() {
                    client.flush()?;
                }
            } else if state.building_keys.len() == MAX_BUILD_COUNT
                || state.building_keys.iter().any(|(other_key, _)| *other_key == key)
            {
                return Ok(None);
            } else {
                state.building_keys.push((key, tree));
                drop(state);
                let _guard = BuildGuard(self, key);
                let pack = self.build_pack(reader, tree, client)?.map(Arc::new);
                match &pack {
                    Some(pack) => self.insert_pack(key, pack.clone()),
                    None => self.unsuitable_trees.insert((key, tree), ()),
                }
                return Ok(pack);
            }
        }
    }

    fn build_pack(
        &self,
        reader: &ObjectReader<'_>,
        tree: ObjectId,
        client: &mut dyn Write,
    ) -> Result<Option<BasePack>> {
        let wants = vec![(tree, ObjectKind::Tree)];
        let (specification, mut output) =
            (PackSpecification { wants, ..Default::default() }, PackOutput::new(None, client));
        let list = list_objects(reader, &specification, None, &mut || output.keep_alive())?;
        let options = PackOptions { use_offset_deltas: true, ..PackOptions::default() };
        let oids: Vec<_> = list.objects.iter().map(|object| &object.oid).collect();
        let write_content =
            |output: &mut PackOutput<'_>| write_entries(reader, &list, &options, EntryFormat::Git, output);
        if oids.len() < self.options.min_object_count {
            return Ok(None);
        }
        BasePack::build_pack(tree, oids, write_content, &self.options, client)
    }
}
