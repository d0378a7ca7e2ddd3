//! The state at the end of the large history, from which new commits are built without reading its packs.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};

use super::{Commit, Directory, File};

/// A commit on the first-parent chain of main.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ancestor {
    pub oid: ObjectId,
    /// The commits that it reaches, itself included.
    pub commit_count: usize,
    /// The objects that it reaches.
    pub object_count: u32,
}

#[derive(Default)]
pub struct Snapshot {
    /// The value of main after each pack.
    pub pack_tips: Vec<ObjectId>,
    /// A sample of the history, oldest first. The last one is the tip.
    pub ancestors: Vec<Ancestor>,
    /// Recent commits of main, oldest first: the last ones of `ancestors`.
    pub fork_points: Vec<Arc<Commit>>,
}

#[derive(Serialize, Deserialize)]
struct StoredDirectory {
    oid: ObjectId,
    data: bytes::Bytes,
    files: Vec<File>,
    /// Offsets of oids in `data`, and indexes of earlier directories.
    subdirectories: Vec<(u32, usize)>,
}

#[derive(Serialize, Deserialize)]
struct StoredCommit {
    oid: ObjectId,
    parent: Option<ObjectId>,
    new_oids: Vec<ObjectId>,
    generation: u64,
    commit_and_tree_count: u32,
    root_index: usize,
}

type StoredSnapshot = (Vec<ObjectId>, Vec<Ancestor>, Vec<StoredDirectory>, Vec<StoredCommit>);

/// Appends `directory` after its subdirectories unless `indexes` has it, and returns its index.
fn store_directory(
    directory: &Directory,
    stored: &mut Vec<StoredDirectory>,
    indexes: &mut HashMap<ObjectId, usize>,
) -> usize {
    if let Some(index) = indexes.get(&directory.oid) {
        return *index;
    }
    let store_child =
        |(offset, child): &(u32, Arc<Directory>)| (*offset, store_directory(child, stored, indexes));
    let subdirectories = directory.subdirectories.iter().map(store_child).collect();
    let (oid, data, files) = (directory.oid, directory.data.clone().into(), directory.files.clone());
    indexes.insert(oid, stored.len());
    stored.push(StoredDirectory { oid, data, files, subdirectories });
    stored.len() - 1
}

impl Snapshot {
    pub fn get_tip(&self) -> &Arc<Commit> {
        self.fork_points.last().expect("the history has a commit")
    }

    pub fn encode_snapshot(&self) -> Result<Vec<u8>> {
        let (mut directories, mut indexes) = (Vec::new(), HashMap::default());
        let store_commit = |commit: &Arc<Commit>| StoredCommit {
            oid: commit.oid,
            parent: commit.parent,
            new_oids: commit.new_oids.clone(),
            generation: commit.generation,
            commit_and_tree_count: commit.commit_and_tree_count,
            root_index: store_directory(&commit.root, &mut directories, &mut indexes),
        };
        let commits = self.fork_points.iter().map(store_commit).collect();
        let stored: StoredSnapshot = (self.pack_tips.clone(), self.ancestors.clone(), directories, commits);
        let mut bytes = postcard::to_vec(&stored)?;
        bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
        Ok(bytes)
    }

    pub fn decode_snapshot(bytes: &[u8]) -> Result<Self> {
        let (content, checksum) = bytes.split_last_chunk().context("the file is truncated")?;
        ensure!(
            xxhash_rust::xxh3::xxh3_64(content).to_le_bytes() == *checksum,
            "the checksum does not match"
        );
        let (pack_tips, ancestors, stored_directories, commits): StoredSnapshot =
            postcard::from_bytes(content)?;
        let mut directories: Vec<Arc<Directory>> = Vec::with_capacity(stored_directories.len());
        for StoredDirectory { oid, data, files, subdirectories } in stored_directories {
            let subdirectories = subdirectories
                .into_iter()
                .map(|(offset, index)| (offset, directories[index].clone()))
                .collect();
            directories.push(Arc::new(Directory {
                oid,
                data: data.into(),
                files,
                delta_depth: 0,
                subdirectories,
            }));
        }
        let restore_commit = |stored: StoredCommit| {
            let StoredCommit { oid, parent, new_oids, generation, commit_and_tree_count, root_index } =
                stored;
            let root = directories[root_index].clone();
            let object_count = ancestors
                .iter()
                .rfind(|ancestor| ancestor.oid == oid)
                .map_or(0, |ancestor| ancestor.object_count);
            Arc::new(Commit { oid, parent, new_oids, generation, commit_and_tree_count, object_count, root })
        };
        let fork_points = commits.into_iter().map(restore_commit).collect();
        Ok(Self { pack_tips, ancestors, fork_points })
    }
}
