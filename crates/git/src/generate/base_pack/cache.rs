//! Keeps at most one base pack per repository, in a directory that outlives the process.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use parking_lot::{Condvar, Mutex};
use quick_cache::sync::{Cache, GuardResult};
use refquorum_types::{ObjectId, RepositoryId};
use tempfile::NamedTempFile;

use super::difference::{Difference, KINDS};
use super::file::BasePack;
use super::{KeepAlive, TreeClosure};
use crate::generate::writer::{PackOutput, WAITING_KEEPALIVE_INTERVAL};
use crate::generate::{Filter, PackPrefix};
use crate::{CacheKey, Error, ObjectKind, ObjectReader, Result, SpaceCheck, StoredEntry};

const MAX_PACK_COUNT: usize = 128;
/// Further repositories are cloned without a base pack meanwhile.
const MAX_BUILD_COUNT: usize = 2;
/// A pack is replaced once the default branch adds this fraction of its objects.
const GROWTH_DIVISOR: usize = 64;
const REJECTION_COUNT: usize = 4096;
/// A repository whose tree was too small, or did not fit, is examined again after this time.
const REJECTION_DURATION: Duration = Duration::from_mins(10);

#[derive(Clone, Debug)]
pub struct BasePackOptions {
    /// It has no other files.
    pub directory: PathBuf,
    pub space_check: SpaceCheck,
    /// Total size of the cached files, and the largest size of each of the two that may be under construction.
    pub capacity_bytes: u64,
    /// A smaller tree is generated for every clone.
    pub min_object_count: usize,
    /// A smaller tree gets no base pack before its first clone.
    pub min_prebuilt_object_count: usize,
}

struct CachedPack {
    pack: Arc<BasePack>,
    /// A file that is not synced yet has a temporary name.
    path: PathBuf,
    /// `None` until this process has sent it.
    used_at: Option<Instant>,
    /// A clone has added many objects to it.
    is_outdated: bool,
}

#[derive(Default)]
struct State {
    packs: HashMap<CacheKey, CachedPack>,
    building_keys: HashSet<CacheKey>,
}

impl State {
    fn get_size_bytes(&self) -> u64 {
        self.packs.values().map(|cached| cached.pack.file_size).sum()
    }

    fn find_intact_pack(&self, key: CacheKey) -> Option<Arc<BasePack>> {
        self.packs.get(&key).map(|cached| cached.pack.clone()).filter(|pack| !pack.is_damaged())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum BuildCause {
    /// A clone of this tree.
    Clone(ObjectId),
    Background,
}

pub(crate) struct BasePackCache {
    options: BasePackOptions,
    state: Mutex<State>,
    build_end: Condvar,
    rejections: Cache<(CacheKey, BuildCause), Instant>,
}

struct BuildGuard<'a>(&'a BasePackCache, CacheKey);

impl Drop for BuildGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().building_keys.remove(&self.1);
        self.0.build_end.notify_all();
    }
}

/// Fails the writes that exceed a size.
struct LimitedWriter<W> {
    output: W,
    remaining_size: u64,
    has_failed: bool,
}

impl<W: Write> Write for LimitedWriter<W> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let remaining_size = self.remaining_size.checked_sub(data.len() as u64);
        let result = remaining_size.ok_or(io::ErrorKind::FileTooLarge.into()).and_then(|remaining_size| {
            self.remaining_size = remaining_size;
            self.output.write_all(data)
        });
        self.has_failed |= result.is_err();
        result.map(|()| data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl BasePackCache {
    /// Keeps the files of an earlier process that are complete and fit.
    pub(crate) fn open_directory(options: BasePackOptions) -> io::Result<Self> {
        fs::create_dir_all(&options.directory)?;
        let (state, build_end) = Default::default();
        let cache = Self { options, state, build_end, rejections: Cache::new(REJECTION_COUNT) };
        for entry in fs::read_dir(&cache.options.directory)? {
            let path = entry?.path();
            let pack = File::open(&path).and_then(BasePack::from_file).ok();
            match pack.map(|pack| (CacheKey::from_repository(&pack.get_contents().repository), pack)) {
                Some((key, pack)) if path == cache.get_path(key) => {
                    cache.insert_pack(key, Arc::new(pack), path)?
                }
                _ => fs::remove_file(path)?,
            }
        }
        Ok(cache)
    }

    fn get_path(&self, key: CacheKey) -> PathBuf {
        self.options.directory.join(format!("{:032x}", key.0))
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.state.lock().get_size_bytes()
    }

    /// Lists the repositories with a pack, or with `is_due_only` those for which an update has work.
    pub(crate) fn list_repositories(&self, is_due_only: bool) -> Vec<RepositoryId> {
        let is_listed = |(key, cached): &(&CacheKey, &CachedPack)| {
            !is_due_only
                || cached.is_outdated
                || cached.pack.is_damaged()
                || cached.path != self.get_path(**key)
        };
        let state = self.state.lock();
        state
            .packs
            .iter()
            .filter(is_listed)
            .map(|(_, cached)| cached.pack.get_contents().repository.clone())
            .collect()
    }

    pub(crate) fn remove_repository(&self, key: CacheKey) -> io::Result<()> {
        let mut state = self.state.lock();
        let Some(removed) = state.packs.remove(&key) else { return Ok(()) };
        let result = remove_file(&removed);
        drop(state);
        result.and_then(|()| File::open(&self.options.directory)?.sync_all())
    }

    /// Evicts the least recently used packs.
    fn insert_pack(&self, key: CacheKey, pack: Arc<BasePack>, path: PathBuf) -> io::Result<()> {
        // Freeing the blocks of a file takes time, so these are closed after the lock is released.
        let (mut removed, mut state) = (Vec::new(), self.state.lock());
        let used_at = state.packs.get(&key).and_then(|cached| cached.used_at);
        removed.extend(state.packs.insert(key, CachedPack { pack, path, used_at, is_outdated: false }));
        while state.packs.len() > MAX_PACK_COUNT || state.get_size_bytes() > self.options.capacity_bytes {
            let victim =
                state.packs.iter().min_by_key(|(other_key, cached)| (**other_key == key, cached.used_at));
            let victim_key = victim.map_or(key, |(victim_key, _)| *victim_key);
            removed.extend(state.packs.remove(&victim_key));
        }
        let result = removed.iter().try_for_each(remove_file);
        drop(state);
        result
    }

    /// Returns the closure of `tree` for a shallow clone. The first one of a repository builds a pack, and others wait.
    pub(in crate::generate) fn load_closure<'a>(
        &self,
        reader: &ObjectReader<'a>,
        tree: ObjectId,
        filter: Filter,
        output: &mut PackOutput<'_>,
    ) -> Result<Option<TreeClosure<'a>>> {
        let (key, kinds) = (reader.cache_key, filter.list_whole_kinds().unwrap_or_default());
        let kinds = &KINDS[..KINDS.iter().take_while(|kind| kinds.contains(kind)).count()];
        let base = loop {
            let mut state = self.state.lock();
            if kinds.is_empty() {
                return Ok(None);
            } else if let Some(pack) = state.find_intact_pack(key) {
                break pack;
            } else if kinds != KINDS || self.is_rejected(key, BuildCause::Clone(tree)) {
                return Ok(None);
            } else if state.building_keys.contains(&key) {
                let result = self.build_end.wait_for(&mut state, WAITING_KEEPALIVE_INTERVAL);
                drop(state);
                if result.timed_out() {
                    output.send_keepalive()?;
                }
                continue;
            }
            let Some(_guard) = self.begin_build(&mut state, key) else { return Ok(None) };
            drop(state);
            match self.build_pack(reader, None, tree, BuildCause::Clone(tree), &mut || output.keep_alive())? {
                Some(pack) => break pack,
                None => return Ok(None),
            }
        };
        let difference = load_difference(reader, &base, tree, output)?;
        if let Some(cached) = self.state.lock().packs.get_mut(&key) {
            cached.used_at = Some(Instant::now());
            cached.is_outdated |= is_outdated(&base, difference.as_deref());
        }
        Ok(difference.map(|difference| TreeClosure {
            reader: *reader,
            tree,
            base: Some(base),
            difference,
            kinds,
        }))
    }

    /// Returns the content of `entry` if the repository's pack has it. It never waits for a change of the files.
    pub(crate) fn find_content(&self, key: CacheKey, entry: &StoredEntry) -> Option<Vec<u8>> {
        let pack = self.state.try_lock()?.find_intact_pack(key)?;
        pack.read_object(&pack.find_row(&entry.oid).ok()??, entry.header.kind).ok()
    }

    fn is_rejected(&self, key: CacheKey, cause: BuildCause) -> bool {
        self.rejections.get(&(key, cause)).is_some_and(|time| time.elapsed() < REJECTION_DURATION)
    }

    fn begin_build(&self, state: &mut State, key: CacheKey) -> Option<BuildGuard<'_>> {
        (state.building_keys.len() < MAX_BUILD_COUNT && state.building_keys.insert(key))
            .then(|| BuildGuard(self, key))
    }

    /// See [`crate::ObjectReader::update_base_pack`].
    pub(crate) fn update_pack(
        &self,
        reader: &ObjectReader<'_>,
        tip: Option<ObjectId>,
        sync_file: &dyn Fn(&File) -> io::Result<()>,
    ) -> Result<()> {
        let (key, mut sink) = (reader.cache_key, io::sink());
        let (base, has_room) = {
            let mut state = self.state.lock();
            state.packs.entry(key).and_modify(|cached| cached.is_outdated = false);
            (state.find_intact_pack(key), state.packs.len() < MAX_PACK_COUNT)
        };
        // The pack of a collected tree must not keep its objects on the disk.
        let is_stored = |base: &Arc<BasePack>| {
            reader.find_header(&base.get_contents().tree).map(|header| header.is_some())
        };
        let is_retained = base.as_ref().map_or(Ok(false), is_stored)?;
        let mut is_replaced = false;
        if let Some(tip) = tip
            && reader.find_header(&tip)?.is_some_and(|header| header.kind == ObjectKind::Commit)
        {
            let tree = reader.load_commit(&tip, |commit| commit.tree)?;
            let is_due = match &base {
                Some(base) if is_retained => is_outdated(
                    base,
                    load_difference(reader, base, tree, &mut PackOutput::new(None, &mut sink))?.as_deref(),
                ),
                Some(_) => true,
                None => has_room && !self.is_rejected(key, BuildCause::Background),
            };
            let guard = is_due.then(|| self.begin_build(&mut self.state.lock(), key)).flatten();
            if guard.is_some() {
                is_replaced =
                    self.build_pack(reader, base, tree, BuildCause::Background, &mut || Ok(()))?.is_some();
            }
        }
        if !is_replaced && !is_retained {
            self.remove_repository(key)?;
        }
        Ok(self.persist_pack(key, sync_file)?)
    }

    fn persist_pack(&self, key: CacheKey, sync_file: &dyn Fn(&File) -> io::Result<()>) -> io::Result<()> {
        let path = self.get_path(key);
        let pack = self
            .state
            .lock()
            .packs
            .get(&key)
            .filter(|cached| cached.path != path)
            .map(|cached| cached.pack.clone());
        let Some(pack) = pack else { return Ok(()) };
        sync_file(&pack.file).or_else(|error| self.remove_repository(key).and(Err(error)))?;
        if let Some(cached) =
            self.state.lock().packs.get_mut(&key).filter(|cached| Arc::ptr_eq(&cached.pack, &pack))
        {
            fs::rename(&cached.path, &path)?;
            cached.path = path;
        }
        Ok(())
    }

    /// Returns `None` if `tree` is too small, or if its pack does not fit or cannot be written.
    fn build_pack(
        &self,
        reader: &ObjectReader<'_>,
        mut base: Option<Arc<BasePack>>,
        tree: ObjectId,
        cause: BuildCause,
        keep_alive: KeepAlive<'_>,
    ) -> Result<Option<Arc<BasePack>>> {
        let Some(repository) = reader.source.get_repository() else { return Ok(None) };
        let (key, options) = (reader.cache_key, &self.options);
        // A pack that no clone has asked for evicts none.
        let (min_count, remaining_size) = match cause == BuildCause::Background && base.is_none() {
            true => (
                options.min_prebuilt_object_count,
                options.capacity_bytes.saturating_sub(self.get_size_bytes()),
            ),
            false => (options.min_object_count, options.capacity_bytes),
        };
        let reader = ObjectReader { caches_entries: false, caches_delta_results: false, ..*reader };
        let difference = loop {
            match Difference::compute_difference(&reader, base.as_deref(), tree, keep_alive)? {
                Some(difference) => break Arc::new(difference),
                None => base = None,
            }
        };
        let closure = TreeClosure { reader, tree, base, difference, kinds: &KINDS };
        let is_large = closure.count_objects() >= min_count;
        if let Some(Ok(file)) = is_large.then(|| NamedTempFile::new_in(&options.directory)) {
            let output = options.space_check.wrap_writer(file.as_file());
            let mut output = LimitedWriter { output, remaining_size, has_failed: false };
            let result = closure.write_base_pack(repository, &mut output, keep_alive);
            if !output.has_failed {
                result?;
                let pack = Arc::new(BasePack::from_file(file.reopen()?)?);
                let path = file.into_temp_path().keep().map_err(|error| Error::Io(error.error))?;
                return Ok(self.insert_pack(key, pack.clone(), path).map(|()| Some(pack))?);
            }
        }
        self.rejections.insert((key, cause), Instant::now());
        Ok(None)
    }
}

/// Runs under the lock, because a later pack of the repository takes the same path.
fn remove_file(cached: &CachedPack) -> io::Result<()> {
    fs::remove_file(&cached.path)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn is_outdated(base: &BasePack, difference: Option<&Difference>) -> bool {
    difference
        .is_none_or(|difference| difference.count_added_objects() > base.count_objects() / GROWTH_DIVISOR)
}

/// Concurrent clones of one tree share the computation.
fn load_difference(
    reader: &ObjectReader<'_>,
    base: &BasePack,
    tree: ObjectId,
    output: &mut PackOutput<'_>,
) -> Result<Option<Arc<Difference>>> {
    let key = (reader.cache_key, base.id, tree);
    loop {
        match reader.cache.differences.get_value_or_guard(&key, Some(WAITING_KEEPALIVE_INTERVAL)) {
            GuardResult::Value(difference) => {
                // A slow client keeps it in memory after its eviction.
                reader.charge_bytes(difference.as_deref().map_or(0, Difference::get_size))?;
                return Ok(difference);
            }
            GuardResult::Guard(guard) => {
                let difference =
                    Difference::compute_difference(reader, Some(base), tree, &mut || output.keep_alive())?;
                let difference = difference.map(Arc::new);
                _ = guard.insert(difference.clone());
                return Ok(difference);
            }
            GuardResult::Timeout => output.send_keepalive()?,
        }
    }
}
