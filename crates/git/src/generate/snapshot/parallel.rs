//! Spreads a large update over several threads.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use refquorum_types::ObjectId;

use super::file::Snapshot;
use crate::generate::writer::PackOutput;
use crate::object::visit_links;
use crate::{BYTES_PER_OID, ObjectKind, ObjectReader, OidSet, Result};

/// Includes the caller's thread.
const MAX_THREAD_COUNT: usize = 8;
const MIN_OIDS_PER_THREAD: usize = 512;
const OIDS_PER_TASK: usize = 256;
/// Only one thread of an update at a time loads a larger object.
pub(super) const MAX_CONCURRENT_OBJECT_SIZE: u64 = 1 << 20;

/// Each thread needs buffers for an object of [`MAX_CONCURRENT_OBJECT_SIZE`], so a small memory budget allows fewer.
pub(super) fn count_threads(reader: &ObjectReader<'_>, oids: &[ObjectId]) -> usize {
    let max_count = reader.get_max_deltified_size() / (2 * MAX_CONCURRENT_OBJECT_SIZE);
    (oids.len() / MIN_OIDS_PER_THREAD).min(max_count as usize).clamp(1, MAX_THREAD_COUNT)
}

/// Passes each chunk of `oids` to `run_task`, with a function to call after each oid. Stops at the first error.
pub(super) fn run_tasks(
    reader: &ObjectReader<'_>,
    oids: &[ObjectId],
    output: &mut PackOutput<'_>,
    run_task: impl Fn(&[ObjectId], &mut dyn FnMut() -> Result<()>) -> Result<()> + Sync,
) -> Result<()> {
    let next_task = AtomicUsize::new(0);
    let run_thread = |keep_alive: &mut dyn FnMut() -> Result<()>| -> Result<()> {
        while let Some(chunk) = oids.chunks(OIDS_PER_TASK).nth(next_task.fetch_add(1, Relaxed)) {
            run_task(chunk, keep_alive).inspect_err(|_| next_task.store(oids.len(), Relaxed))?;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        // The others run the tasks of a thread that cannot be created.
        let spawn_thread =
            |_| std::thread::Builder::new().spawn_scoped(scope, || run_thread(&mut || Ok(()))).ok();
        let threads: Vec<_> = (1..count_threads(reader, oids)).map_while(spawn_thread).collect();
        run_thread(&mut || output.send_due_keepalive())?;
        threads.into_iter().try_for_each(|thread| thread.join().expect("loading an object does not panic"))
    })
}

/// Loads the trees below `root` that `snapshot` lacks into the object cache, level by level. Their delta chains cost
/// most of the traversal, which has one thread.
pub(super) fn prefetch_trees(
    reader: &ObjectReader<'_>,
    snapshot: &Snapshot,
    root: ObjectId,
    output: &mut PackOutput<'_>,
) -> Result<()> {
    // Earlier versions of a tree would evict the current ones.
    let reader = ObjectReader { caches_delta_results: false, ..*reader };
    let (mut level, mut visited) = (vec![root], OidSet::default());
    while !level.is_empty() {
        level.retain(|oid| snapshot.find_row(oid).is_none() && visited.insert(*oid));
        let subtrees = Mutex::new(OidSet::default());
        let load_tree = |tree: &ObjectId| {
            let cached = reader.resolve_entry(&reader.get_entry(tree)?)?;
            reader.cache_object(tree, &cached);
            let mut new_count = 0;
            visit_links(reader.get_object_format(), ObjectKind::Tree, &cached.object.data, |oid, kind| {
                let is_missing = kind == ObjectKind::Tree && snapshot.find_row(&oid).is_none();
                new_count +=
                    usize::from(is_missing && !visited.contains(&oid) && subtrees.lock().insert(oid));
            })
            .map_err(|error| error.attach_object(tree, ObjectKind::Tree))?;
            reader.charge_bytes(2 * BYTES_PER_OID * new_count)
        };
        run_tasks(&reader, &level, output, |trees, keep_alive| {
            trees.iter().try_for_each(|tree| load_tree(tree).and_then(|()| keep_alive()))
        })?;
        level = subtrees.into_inner().into_iter().collect();
    }
    Ok(())
}
