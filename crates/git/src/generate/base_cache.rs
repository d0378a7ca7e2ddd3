//! Keeps base packs, so that a clone copies one and generates only the rest. See `journal/clone-base-packs.md`.
//!
//! A request uses a base pack only if its first want reaches the pack's tip. It then reaches every object of
//! the pack, so an object of a deleted or force-pushed branch is never sent.

use std::cmp::Reverse;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use quick_cache::sync::Cache;
use refquorum_types::ObjectId;

use super::base_pack::BasePack;
use super::inventory::{Inventory, WorkBudget};
use super::writer::{EntryFormat, PackOutput, WAITING_KEEPALIVE_INTERVAL, write_entries};
use super::{PackOptions, PackPrefix, PackSpecification, TypedOid, list_objects, peel_to_commits};
use crate::memory::PeakSize;
use crate::{BYTES_PER_OID, CacheKey, ObjectKind, ObjectReader, OidSet, Result, SpaceCheck};

const MAX_PACK_COUNT: usize = 128;
const MAX_PACKS_PER_REPOSITORY: usize = 4;
/// Further repositories are cloned without a base pack meanwhile.
const MAX_BUILD_COUNT: usize = 2;
/// A pack is replaced once its branch has gained this fraction of its objects.
const GROWTH_DIVISOR: usize = 16;
const UNSUITABLE_TIP_COUNT: usize = 4096;

#[derive(Clone, Debug)]
pub struct BasePackOptions {
    pub directory: PathBuf,
    pub space_check: SpaceCheck,
    /// Total size of the cached files, and the largest size of each of the two that may be under construction.
    pub capacity_bytes: u64,
    /// A smaller history is generated for every clone.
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
    building_keys: Vec<CacheKey>,
}

pub(crate) struct BasePackCache {
    options: BasePackOptions,
    state: Mutex<State>,
    build_end: Condvar,
    /// Tips whose history is too small or too large for a base pack.
    unsuitable_tips: Cache<(CacheKey, ObjectId), ()>,
}

struct BuildGuard<'a>(&'a BasePackCache, CacheKey);

impl Drop for BuildGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().building_keys.retain(|key| *key != self.1);
        self.0.build_end.notify_all();
    }
}

impl BasePackCache {
    pub(crate) fn new(options: BasePackOptions) -> Self {
        let (state, build_end) = Default::default();
        Self { options, state, build_end, unsuitable_tips: Cache::new(UNSUITABLE_TIP_COUNT) }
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

    fn insert_pack(&self, key: CacheKey, pack: Arc<BasePack>, replaced_tip: Option<ObjectId>) {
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
                || is_sibling
                    && (repository_count == MAX_PACKS_PER_REPOSITORY || Some(pack.tip) == replaced_tip);
            if !is_removed {
                total_size += pack.file_size;
                total_count += 1;
                repository_count += usize::from(is_sibling);
            }
            is_removed
        }));
    }

    /// Returns the intact packs of a repository, largest first.
    fn list_packs(state: &State, key: CacheKey) -> Vec<Arc<BasePack>> {
        let cached = state.packs.iter().filter(|cached| cached.key == key && !cached.pack.is_damaged());
        let mut packs: Vec<_> = cached.map(|cached| cached.pack.clone()).collect();
        packs.sort_by_key(|pack| Reverse(pack.object_count));
        packs
    }

    /// Returns the largest of `packs` that `tip` reaches, and whether it is due for replacement.
    fn select_pack(
        &self,
        reader: &ObjectReader<'_>,
        packs: &[Arc<BasePack>],
        tip: ObjectId,
        output: &mut PackOutput<'_>,
    ) -> Result<Option<(Arc<BasePack>, bool)>> {
        for pack in packs {
            let specification =
                subtract_base(reader, &describe_closure(tip), pack, &mut || output.keep_alive())?;
            if specification.haves.iter().any(|(oid, _)| *oid == pack.tip) {
                let added_count =
                    list_objects(reader, &specification, None, &mut || output.keep_alive())?.objects.len();
                let packs = &mut self.state.lock().packs;
                if let Some(cached) = packs.iter_mut().find(|cached| Arc::ptr_eq(&cached.pack, pack)) {
                    cached.used_at = Instant::now();
                }
                return Ok(Some((pack.clone(), added_count > pack.object_count / GROWTH_DIVISOR)));
            }
        }
        Ok(None)
    }

    /// Returns a base pack for `specification` if it is a full clone, and builds one if necessary.
    pub(super) fn load_pack(
        &self,
        reader: &ObjectReader<'_>,
        specification: &PackSpecification,
        budget: WorkBudget,
        client: &mut dyn Write,
    ) -> Result<Option<Arc<BasePack>>> {
        let PackSpecification { wants, options, .. } = specification;
        // Git lists the default branch first.
        let tip = wants.iter().find(|(_, kind)| *kind == ObjectKind::Commit).map(|(oid, _)| *oid);
        let Some(tip) = tip.filter(|_| specification.is_full_clone() && options.use_offset_deltas) else {
            return Ok(None);
        };
        let key = reader.cache_key;
        loop {
            let packs = Self::list_packs(&self.state.lock(), key);
            let outdated = match self.select_pack(reader, &packs, tip, &mut PackOutput::new(None, client))? {
                Some((pack, false)) => return Ok(Some(pack)),
                selection => selection.map(|(pack, _)| pack),
            };
            let mut state = self.state.lock();
            if self.unsuitable_tips.get(&(key, tip)).is_some() {
                return Ok(outdated);
            } else if !Self::list_packs(&state, key).iter().map(Arc::as_ptr).eq(packs.iter().map(Arc::as_ptr))
            {
                continue;
            }
            let is_building = state.building_keys.contains(&key);
            if is_building && outdated.is_none() {
                let result = self.build_end.wait_for(&mut state, WAITING_KEEPALIVE_INTERVAL);
                drop(state);
                if result.timed_out() {
                    client.flush()?;
                }
            } else if is_building || state.building_keys.len() == MAX_BUILD_COUNT {
                return Ok(outdated);
            } else {
                state.building_keys.push(key);
                drop(state);
                let _guard = BuildGuard(self, key);
                let Some(pack) = self.build_pack(reader, tip, budget, client)?.map(Arc::new) else {
                    self.unsuitable_tips.insert((key, tip), ());
                    return Ok(outdated);
                };
                self.insert_pack(key, pack.clone(), outdated.map(|pack| pack.tip));
                return Ok(Some(pack));
            }
        }
    }

    fn build_pack(
        &self,
        reader: &ObjectReader<'_>,
        tip: ObjectId,
        budget: WorkBudget,
        client: &mut dyn Write,
    ) -> Result<Option<BasePack>> {
        let (closure, mut output) = (describe_closure(tip), PackOutput::new(None, client));
        let list =
            budget.run_limited(&mut output, |count_work| list_objects(reader, &closure, None, count_work))?;
        if let Some(list) = &list {
            let options = PackOptions { use_offset_deltas: true, ..PackOptions::default() };
            let oids = list.objects.iter().map(|object| &object.oid).collect();
            let write_content =
                |output: &mut PackOutput<'_>| write_entries(reader, list, &options, EntryFormat::Git, output);
            return self.write_pack(tip, oids, write_content, client);
        }
        let inventory = Inventory::scan_store(reader, &closure.wants, true, &mut output)?;
        self.write_pack(tip, inventory.list_oids(), |output| inventory.copy_entries(output), client)
    }

    fn write_pack(
        &self,
        tip: ObjectId,
        oids: Vec<&ObjectId>,
        write_content: impl FnOnce(&mut PackOutput<'_>) -> Result<()>,
        client: &mut dyn Write,
    ) -> Result<Option<BasePack>> {
        if oids.len() < self.options.min_object_count {
            return Ok(None);
        }
        BasePack::build_pack(tip, oids, write_content, &self.options, client)
    }
}

/// Returns the work that listing an increment to `base` can take until `base` is replaced.
pub(super) fn get_increment_allowance(base: &BasePack) -> usize {
    2 * base.object_count / GROWTH_DIVISOR
}

fn describe_closure(tip: ObjectId) -> PackSpecification {
    PackSpecification { wants: vec![(tip, ObjectKind::Commit)], ..PackSpecification::default() }
}

/// Returns the full clone `specification` as a fetch by a receiver that has `base`.
pub(super) fn subtract_base(
    reader: &ObjectReader<'_>,
    specification: &PackSpecification,
    base: &BasePack,
    keep_alive: &mut dyn FnMut() -> Result<()>,
) -> Result<PackSpecification> {
    let (mut haves, peak_pending_size) = (Vec::<TypedOid>::new(), PeakSize::default());
    let (mut pending, mut seen_oids) = (peel_to_commits(reader, &specification.wants)?, OidSet::default());
    while let Some(oid) = pending.pop() {
        if !seen_oids.insert(oid) {
            continue;
        } else if base.has_object(&oid)? {
            haves.push((oid, ObjectKind::Commit));
        } else {
            pending.extend(reader.load_commit(&oid, |commit| commit.parents)?);
        }
        reader.charge_bytes(BYTES_PER_OID + peak_pending_size.record_size(2 * size_of_val(&pending[..])))?;
        keep_alive()?;
    }
    Ok(PackSpecification { haves, has_exact_boundary: true, ..specification.clone() })
}
