//! The large repository: a deep tree with one wide directory, and a long history with merges and rebases.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Result;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::snapshot::{Ancestor, Snapshot};
use super::{
    Change, Commit, Directory, LargeParameters, Monorepo, NewObject, SMALL_CHANGE_SIZE, TreeShape,
    create_commit, create_pack_writer, finish_pack, replace_oids, write_objects,
};
use crate::random::{create_random, draw_log_uniform};
use crate::run::get_core_count;

const SHAPE: TreeShape =
    TreeShape { inner_fanouts: &[12, 8, 5, 3], file_sizes: (200, 4000), wide_file_count: 5000 };
pub(super) const COMMITS_PER_PACK: usize = 20_000;
/// The commits of a merged or rebased branch, at most.
const MAX_BRANCH_COMMIT_COUNT: usize = 3;
/// A merged branch starts at one of this many latest values of main.
const MAX_FORK_DISTANCE: usize = 1000;
/// The agents' branches start within this many commits of the tip: an hour at three commits a second.
const FORK_POINT_COMMIT_COUNT: usize = 10_000;
/// Every this many updates of main, its value is a candidate for the snapshot.
const SAMPLE_INTERVAL: usize = 5;

struct HistoryBuilder<'a> {
    monorepo: &'a Monorepo,
    random: SmallRng,
    /// The objects of the next pack.
    objects: Vec<NewObject>,
    /// The latest values of main, newest first.
    recent_tips: VecDeque<Arc<Commit>>,
    update_count: usize,
    commit_count: usize,
    commit_and_tree_count: u32,
    object_count: u32,
    final_commit_count: usize,
    snapshot: Snapshot,
}

impl LargeParameters {
    pub fn create_monorepo(&self) -> Monorepo {
        Monorepo::new(self.seed, &SHAPE)
    }

    /// Calls `write_pack` with the index and the bytes of each thin pack of the history. This thread computes
    /// the oids, each of which depends on the previous ones, and other threads compress and write the packs.
    pub(super) fn generate_history(
        &self,
        write_pack: impl Fn(usize, &[u8]) -> Result<()> + Sync,
    ) -> Result<Snapshot> {
        let (monorepo, write_pack) = (self.create_monorepo(), &write_pack);
        let (mut random, mut writer) = (create_random(self.seed, "monorepo", 0), create_pack_writer());
        let root = monorepo.generate_root_commit(self.file_count, &mut random, &mut writer);
        write_pack(0, &finish_pack(writer))?;
        let mut builder = HistoryBuilder {
            monorepo: &monorepo,
            random,
            objects: Vec::new(),
            recent_tips: VecDeque::new(),
            update_count: 0,
            commit_count: 1,
            commit_and_tree_count: root.commit_and_tree_count,
            object_count: root.object_count,
            final_commit_count: self.commit_count,
            snapshot: Snapshot { pack_tips: vec![root.oid], ..Snapshot::default() },
        };
        builder.update_main(root);
        std::thread::scope(|scope| {
            let mut threads = VecDeque::new();
            let join_thread = |thread: std::thread::ScopedJoinHandle<'_, _>| {
                thread.join().expect("compression does not panic")
            };
            while builder.commit_count < self.commit_count {
                builder.extend_history(self.commit_count.min(builder.commit_count + COMMITS_PER_PACK));
                let (index, objects) =
                    (builder.snapshot.pack_tips.len(), std::mem::take(&mut builder.objects));
                builder.snapshot.pack_tips.push(builder.recent_tips[0].oid);
                threads.push_back(scope.spawn(move || {
                    let mut writer = create_pack_writer();
                    write_objects(&objects, &mut writer);
                    write_pack(index, &finish_pack(writer))
                }));
                if threads.len() > get_core_count() {
                    threads.pop_front().map_or(Ok(()), join_thread)?;
                }
            }
            threads.into_iter().try_for_each(join_thread)
        })?;
        Ok(builder.snapshot)
    }
}

/// Merges two versions of `base`. If both changed a leaf directory, that of `side` is taken.
fn merge_directories(
    base: &Directory,
    main: &Arc<Directory>,
    side: &Arc<Directory>,
    objects: &mut Vec<NewObject>,
) -> Arc<Directory> {
    if side.oid == base.oid {
        return main.clone();
    }
    let (mut merged, mut replacements) = (Directory::clone(main), Vec::new());
    if main.oid != base.oid {
        for (index, (oid_offset, child)) in merged.subdirectories.iter_mut().enumerate() {
            let (base_child, side_child) = (&base.subdirectories[index].1, &side.subdirectories[index].1);
            if side_child.oid != base_child.oid {
                *child = merge_directories(base_child, child, side_child, objects);
                replacements.push((*oid_offset as usize, child.oid));
            }
        }
    }
    let mut children = merged.subdirectories.iter().zip(&side.subdirectories);
    if main.oid == base.oid || children.all(|(left, right)| left.1.oid == right.1.oid) {
        return side.clone();
    }
    replacements.sort_unstable();
    replace_oids(merged, &replacements, objects)
}

impl HistoryBuilder<'_> {
    /// Updates main until it has `commit_count` commits.
    fn extend_history(&mut self, commit_count: usize) {
        while self.commit_count < commit_count {
            let (tip, length) =
                (self.recent_tips[0].clone(), self.random.random_range(1..=MAX_BRANCH_COMMIT_COUNT));
            let distance = draw_log_uniform(&mut self.random, 1, self.recent_tips.len() + 1) - 1;
            let base = self.recent_tips[distance].clone();
            let (has_room, generation) = (self.commit_count + length < commit_count, tip.generation + 1);
            let new_tip = match self.random.random_range(0..6) {
                0 if has_room => self.add_merge(&tip, &base, length),
                // A rebase keeps the author dates, and gives all of its commits one committer date.
                1 if has_room => {
                    (0..length).fold(tip, |parent, _| self.add_edit(&parent, [base.generation, generation]))
                }
                _ => self.add_edit(&tip, [generation; 2]),
            };
            self.update_main(new_tip);
        }
    }

    fn update_main(&mut self, tip: Arc<Commit>) {
        let remaining_count = self.final_commit_count - self.commit_count;
        if self.update_count.is_multiple_of(SAMPLE_INTERVAL) || remaining_count == 0 {
            let (commit_count, object_count) = (self.commit_count, self.object_count);
            self.snapshot.ancestors.push(Ancestor { oid: tip.oid, commit_count, object_count });
            self.snapshot
                .fork_points
                .extend((remaining_count < FORK_POINT_COMMIT_COUNT).then(|| tip.clone()));
        }
        self.update_count += 1;
        self.recent_tips.push_front(tip);
        self.recent_tips.truncate(MAX_FORK_DISTANCE);
    }

    /// Changes one file.
    fn add_edit(&mut self, parent: &Commit, generations: [u64; 2]) -> Arc<Commit> {
        let (change, mut objects) =
            (Change { directory_seed: self.random.random(), size: SMALL_CHANGE_SIZE }, Vec::new());
        let root = self.monorepo.edit_directory(&parent.root, change, &mut self.random, &mut objects);
        self.add_commit(&[parent], root, generations, objects)
    }

    /// Merges a branch of `length` commits that starts at `base`.
    fn add_merge(&mut self, tip: &Commit, base: &Arc<Commit>, length: usize) -> Arc<Commit> {
        let side =
            (0..length).fold(base.clone(), |parent, _| self.add_edit(&parent, [parent.generation + 1; 2]));
        let mut objects = Vec::new();
        let root = merge_directories(&base.root, &tip.root, &side.root, &mut objects);
        self.add_commit(&[tip, &side], root, [tip.generation.max(side.generation) + 1; 2], objects)
    }

    /// The object counts of the result are right only if it reaches all earlier commits.
    fn add_commit(
        &mut self,
        parents: &[&Commit],
        root: Arc<Directory>,
        generations: [u64; 2],
        mut objects: Vec<NewObject>,
    ) -> Arc<Commit> {
        self.commit_and_tree_count += 1;
        for object in &mut objects {
            let Some(tree) = object.tree.take() else { continue };
            self.commit_and_tree_count += 1;
            if tree.delta_depth == 0 {
                (object.base, object.entry) = (None, tree.data.clone());
            }
        }
        let commit = create_commit(parents, root, generations, &mut self.random, &mut objects);
        self.commit_count += 1;
        self.object_count += objects.len() as u32;
        self.objects.extend(objects.into_iter().rev());
        Arc::new(Commit {
            commit_and_tree_count: self.commit_and_tree_count,
            object_count: self.object_count,
            ..commit
        })
    }
}
