//! The large repository: a deep tree with one wide directory, and a long history with merges.

use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::thread::JoinHandle;

use anyhow::Result;
use bytes::Bytes;
use foldhash::HashMap;
use rand::RngExt;
use rand::rngs::SmallRng;
use refquorum_git::ObjectKind;
use refquorum_types::ObjectId;

use super::{
    Change, Commit, Directory, Monorepo, NewObject, OID_LENGTH, SMALL_CHANGE_SIZE, TreeShape, create_commit,
    create_pack_writer, finish_pack, replace_oids, write_objects,
};
use crate::random::create_random;

const SHAPE: TreeShape =
    TreeShape { inner_fanouts: &[12, 8, 5, 3], file_sizes: (200, 4000), wide_file_count: 5000 };
const COMMITS_PER_PACK: usize = 200_000;
/// Git's default.
const MAX_DELTA_DEPTH: u8 = 50;
/// A merge takes this many commits at most: three on each side, and itself.
const MAX_MERGE_COMMIT_COUNT: usize = 7;

struct HistoryBuilder<'a> {
    monorepo: &'a Monorepo,
    random: SmallRng,
    /// The objects of the next pack.
    objects: Vec<NewObject>,
    /// The delta depth of each current tree that is stored as a delta.
    tree_depths: HashMap<ObjectId, u8>,
    /// The blobs of the history, except for those that a delta has replaced.
    edited_texts: HashMap<ObjectId, Bytes>,
    commit_count: usize,
}

impl Monorepo {
    /// Generates a repository of about `file_count` files, and returns it with its tip. The history goes to
    /// `consume_pack` in packs, each with the commit that it ends in.
    pub fn generate_large_repository(
        seed: u64,
        file_count: usize,
        commit_count: usize,
        consume_pack: impl FnMut(ObjectId, &[u8]) -> Result<()>,
    ) -> Result<(Self, Arc<Commit>)> {
        Self::generate_packs(seed, file_count, commit_count, COMMITS_PER_PACK, consume_pack)
    }

    /// Each pack repeats the tree that it starts from, so its only external link is a parent commit. A node checks
    /// other external links on one thread, which takes most of the time of a thin pack.
    fn generate_packs(
        seed: u64,
        file_count: usize,
        commit_count: usize,
        commits_per_pack: usize,
        mut consume_pack: impl FnMut(ObjectId, &[u8]) -> Result<()>,
    ) -> Result<(Self, Arc<Commit>)> {
        let (mut random, mut writer) = (create_random(seed, "monorepo", 0), create_pack_writer());
        let (monorepo, mut tip) =
            Self::generate_root_commit(seed, file_count, &SHAPE, &mut random, &mut writer);
        let mut builder = HistoryBuilder {
            monorepo: &monorepo,
            random,
            objects: Vec::new(),
            tree_depths: HashMap::default(),
            edited_texts: HashMap::default(),
            commit_count: 1,
        };
        // Each queued pack has a thread that compresses it.
        let (sender, receiver) = sync_channel::<(ObjectId, JoinHandle<Vec<u8>>)>(1);
        let tip = std::thread::scope(|scope| {
            let generator = scope.spawn(move || {
                let mut snapshot: Vec<(ObjectKind, Bytes)> = Vec::new();
                loop {
                    tip = builder
                        .extend_history(tip, commit_count.min(builder.commit_count + commits_per_pack));
                    let objects = std::mem::take(&mut builder.objects);
                    let pack = std::thread::spawn(move || {
                        for (kind, data) in snapshot {
                            writer.add_object(kind, &data);
                        }
                        write_objects(&objects, &mut writer);
                        finish_pack(writer)
                    });
                    if sender.send((tip.oid, pack)).is_err() || builder.commit_count >= commit_count {
                        return tip;
                    }
                    (writer, snapshot) = (create_pack_writer(), Vec::new());
                    builder.collect_snapshot(&tip.root, &mut snapshot);
                }
            });
            for (oid, pack) in receiver {
                consume_pack(oid, &pack.join().expect("compression does not panic"))?;
            }
            anyhow::Ok(generator.join().expect("the generator does not panic"))
        })?;
        Ok((monorepo, tip))
    }
}

impl HistoryBuilder<'_> {
    /// Appends `directory` and every object below it to `snapshot`.
    fn collect_snapshot(&self, directory: &Directory, snapshot: &mut Vec<(ObjectKind, Bytes)>) {
        snapshot.push((ObjectKind::Tree, directory.data.clone().into()));
        for file in &directory.files {
            let oid =
                ObjectId::from_bytes_or_panic(&directory.data[file.oid_offset as usize..][..OID_LENGTH]);
            let original_text = &self.monorepo.original_texts[file.text_index as usize];
            snapshot.push((ObjectKind::Blob, self.edited_texts.get(&oid).unwrap_or(original_text).clone()));
        }
        directory.subdirectories.iter().for_each(|(_, child)| self.collect_snapshot(child, snapshot));
    }

    fn extend_history(&mut self, mut tip: Arc<Commit>, commit_count: usize) -> Arc<Commit> {
        let top_count = tip.root.subdirectories.len();
        while self.commit_count < commit_count {
            let [main_index, side_index] = [(); 2].map(|()| self.random.random_range(0..top_count));
            let can_merge =
                main_index != side_index && self.commit_count + MAX_MERGE_COMMIT_COUNT <= commit_count;
            tip = match can_merge && self.random.random_ratio(1, 6) {
                true => self.add_merge(&tip, main_index, side_index),
                false => self.add_edit(&tip, main_index),
            };
        }
        tip
    }

    /// Changes one file below the top-level directory at `top_index`.
    fn add_edit(&mut self, parent: &Commit, top_index: usize) -> Arc<Commit> {
        let inner_seed = u64::from(self.random.random::<u32>());
        let directory_seed = inner_seed * parent.root.subdirectories.len() as u64 + top_index as u64;
        let (change, mut objects) = (Change { directory_seed, size: SMALL_CHANGE_SIZE }, Vec::new());
        let root = self.monorepo.edit_directory(&parent.root, change, &mut self.random, &mut objects);
        Arc::new(self.add_commit(&[parent], root, objects))
    }

    /// Merges two branches of `base` that change different top-level directories.
    fn add_merge(&mut self, base: &Arc<Commit>, main_index: usize, side_index: usize) -> Arc<Commit> {
        let [main, side] = [main_index, side_index].map(|index| {
            (0..self.random.random_range(1..=3)).fold(base.clone(), |tip, _| self.add_edit(&tip, index))
        });
        let (mut root, mut objects) = (Directory::clone(&main.root), Vec::new());
        let (oid_offset, subdirectory) = side.root.subdirectories[side_index].clone();
        let replacements = [(oid_offset as usize, subdirectory.oid)];
        root.subdirectories[side_index].1 = subdirectory;
        let root = replace_oids(root, &replacements, &mut objects);
        let mut merge = self.add_commit(&[&main, &side], root, objects);
        merge.commit_and_tree_count += side.commit_and_tree_count - base.commit_and_tree_count;
        Arc::new(merge)
    }

    fn add_commit(
        &mut self,
        parents: &[&Commit],
        root: Arc<Directory>,
        mut objects: Vec<NewObject>,
    ) -> Commit {
        for object in &mut objects {
            if object.kind == ObjectKind::Blob {
                object.base.inspect(|base| drop(self.edited_texts.remove(base)));
                let text = object.text.take().unwrap_or_else(|| object.entry.clone());
                self.edited_texts.insert(object.oid, text.into());
            }
            let (Some(base), Some(tree)) = (object.base, object.tree.take()) else { continue };
            // A root tree can be the base of two branches.
            let base_depth = match base == parents[0].root.oid {
                true => self.tree_depths.get(&base).copied(),
                false => self.tree_depths.remove(&base),
            };
            match base_depth.unwrap_or(0) {
                MAX_DELTA_DEPTH => (object.base, object.entry) = (None, tree.data.clone()),
                depth => _ = self.tree_depths.insert(object.oid, depth + 1),
            }
        }
        let commit = create_commit(parents, root, &mut self.random, &mut objects);
        self.objects.extend(objects.into_iter().rev());
        self.commit_count += 1;
        commit
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::process::Command;

    use super::*;
    use crate::stock::run_git;

    #[test]
    fn generates_a_history_that_git_accepts() {
        let directory = tempfile::tempdir().unwrap();
        let run_command =
            |line: &str| run_git(directory.path(), None, &line.split(' ').collect::<Vec<_>>()).unwrap();
        run_command("init --bare --object-format=sha1");
        let index_pack = |_, pack: &[u8]| {
            let path = directory.path().join("input");
            std::fs::write(&path, pack)?;
            let mut command = Command::new("git");
            command.args(["index-pack", "--stdin", "--strict"]).current_dir(&directory);
            assert!(command.stdin(File::open(path)?).output()?.status.success());
            Ok(())
        };
        let (_, tip) = Monorepo::generate_packs(1, 28_000, 400, 300, index_pack).unwrap();
        let count_objects = |option: &str| {
            run_command(&format!("rev-list --count {option} {}", tip.oid)).parse::<u32>().unwrap()
        };
        assert_eq!(count_objects("--min-parents=0"), 400);
        assert!(count_objects("--merges") > 10);
        assert_eq!(count_objects("--objects --filter=blob:none"), tip.commit_and_tree_count);
    }
}
