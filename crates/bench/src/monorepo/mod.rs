//! Generates a source tree, its history, and the thin packs of new commits.

mod addition;
mod cache;
mod large;

use std::sync::Arc;

use bytes::Bytes;
pub use cache::{CacheEntry, CachedRepository};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt};
use refquorum_git::delta::DeltaEncoder;
use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_git::{ObjectKind, PackWriter};
use refquorum_types::{ObjectFormat, ObjectId};
use serde::{Deserialize, Serialize};

use crate::random::{TextGenerator, create_random, draw_log_uniform, draw_word};

const OID_LENGTH: usize = 20;
const FILES_PER_LEAF_DIRECTORY: usize = 10;
const SMALL_SHAPE: TreeShape =
    TreeShape { inner_fanouts: &[8, 3], file_sizes: (500, 12_000), wide_file_count: 0 };
/// The pack size of a commit without its new text: the commit, four tree deltas and the framing.
const COMMIT_OVERHEAD_SIZE: usize = 550;
const TEXT_COMPRESSION_RATIO: usize = 3;
/// A larger change is incompressible binary data.
const MAX_TEXT_CHANGE_SIZE: usize = 64 << 10;
/// At Git's default level, compression takes over half of the generator's CPU time for a push.
const COMPRESSION_LEVEL: u8 = 1;
pub const SMALL_CHANGE_SIZE: usize = 700;
/// The date of a root commit. Dates are fixed, so that oids follow from the seed alone.
pub const ROOT_UNIX_SECONDS: u64 = 1_750_000_000;

pub fn compute_oid(kind: ObjectKind, data: &[u8]) -> ObjectId {
    refquorum_git::hash_object(ObjectFormat::Sha1, kind, data).expect("the data is no SHA-1 collision")
}

pub fn create_pack_writer() -> PackWriter {
    let mut writer = PackWriter::new(ObjectFormat::Sha1);
    writer.set_compression_level(COMPRESSION_LEVEL);
    writer
}

pub fn finish_pack(writer: PackWriter) -> Vec<u8> {
    writer.finish_pack().expect("the data is no SHA-1 collision")
}

pub fn add_whole_object(writer: &mut PackWriter, kind: ObjectKind, data: &[u8]) -> ObjectId {
    writer.add_object(kind, data);
    compute_oid(kind, data)
}

/// Serializes a commit with a unique message.
pub fn encode_commit(
    tree: ObjectId,
    parents: impl IntoIterator<Item = ObjectId>,
    unix_seconds: u64,
    random: &mut SmallRng,
) -> Vec<u8> {
    let parents: String = parents.into_iter().map(|parent| format!("parent {parent}\n")).collect();
    let identity = format!("Agent <agent@example.com> {unix_seconds} +0000");
    let (subject, object, change_id) = (draw_word(random), draw_word(random), random.random::<u128>());
    let message = format!("Update the {subject} of each {object}\n\nChange-Id: I{change_id:032x}\n");
    format!("tree {tree}\n{parents}author {identity}\ncommitter {identity}\n\n{message}").into_bytes()
}

/// Draws a pack size: 98% from 1 to 20 KB, 1.9% up to 200 KB, and 0.1% up to 4 MB.
pub fn draw_push_size(random: &mut SmallRng) -> usize {
    match random.random_range(0..1000) {
        0 => draw_log_uniform(random, 200_000, 4_000_000),
        1..20 => draw_log_uniform(random, 20_000, 200_000),
        20..200 => draw_log_uniform(random, 5_000, 20_000),
        _ => draw_log_uniform(random, 1_000, 5_000),
    }
}

#[derive(Clone, Copy)]
pub struct Change {
    /// Selects the leaf directory whose files change.
    pub directory_seed: u64,
    /// The approximate size of the pack.
    pub size: usize,
}

struct TreeShape {
    /// Subdirectory counts below the top level.
    inner_fanouts: &'static [usize],
    /// The minimum and maximum of a log-uniform distribution.
    file_sizes: (usize, usize),
    /// The files of one more directory at the second level, or 0.
    wide_file_count: usize,
}

/// A text file is its original text with one replaceable section in the middle.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct File {
    oid_offset: u32,
    text_index: u32,
    /// `None` while the file holds binary data.
    text_size: Option<u32>,
}

/// A tree. Commits share the directories that they do not change.
#[derive(Clone, Serialize, Deserialize)]
struct Directory {
    oid: ObjectId,
    data: Vec<u8>,
    files: Vec<File>,
    /// Each subdirectory with the offset of its oid in `data`.
    subdirectories: Vec<(u32, Arc<Directory>)>,
}

#[derive(Serialize, Deserialize)]
pub struct Commit {
    pub oid: ObjectId,
    pub parent: Option<ObjectId>,
    /// The commit, and the trees and blobs that its parent lacks.
    pub new_oids: Vec<ObjectId>,
    pub generation: u64,
    /// The objects of a blobless clone.
    pub commit_and_tree_count: u32,
    root: Arc<Directory>,
}

/// An object of a new commit, whole or as a delta against `base`.
struct NewObject {
    oid: ObjectId,
    kind: ObjectKind,
    tree: Option<Arc<Directory>>,
    /// The content of a blob whose entry is a delta.
    text: Option<Vec<u8>>,
    base: Option<ObjectId>,
    entry: Vec<u8>,
    is_binary: bool,
}

impl Directory {
    fn count_trees(&self) -> u32 {
        1 + self.subdirectories.iter().map(|(_, child)| child.count_trees()).sum::<u32>()
    }
}

/// Writes oids at ascending offsets of a tree, and adds the result to `objects`.
fn replace_oids(
    mut tree: Directory,
    replacements: &[(usize, ObjectId)],
    objects: &mut Vec<NewObject>,
) -> Arc<Directory> {
    let (mut delta, mut copied_length) = (DeltaEncoder::new(tree.data.len(), tree.data.len()), 0);
    for &(oid_offset, oid) in replacements {
        tree.data[oid_offset..oid_offset + OID_LENGTH].copy_from_slice(oid.as_bytes());
        delta.copy_range(copied_length, oid_offset - copied_length);
        delta.insert_bytes(oid.as_bytes());
        copied_length = oid_offset + OID_LENGTH;
    }
    delta.copy_range(copied_length, tree.data.len() - copied_length);
    let (base, oid) = (Some(tree.oid), compute_oid(ObjectKind::Tree, &tree.data));
    let tree = Arc::new(Directory { oid, ..tree });
    objects.push(NewObject {
        oid,
        kind: ObjectKind::Tree,
        tree: Some(tree.clone()),
        text: None,
        base,
        entry: delta.into_bytes(),
        is_binary: false,
    });
    tree
}

/// Adds a commit of `root` to `objects`, which are its new trees and blobs.
fn create_commit(
    parents: &[&Commit],
    root: Arc<Directory>,
    random: &mut SmallRng,
    objects: &mut Vec<NewObject>,
) -> Commit {
    let generation =
        1 + parents.iter().map(|parent| parent.generation).max().expect("the commit has a parent");
    let entry = encode_commit(
        root.oid,
        parents.iter().map(|parent| parent.oid),
        ROOT_UNIX_SECONDS + generation,
        random,
    );
    let oid = compute_oid(ObjectKind::Commit, &entry);
    objects.push(NewObject {
        oid,
        kind: ObjectKind::Commit,
        tree: None,
        text: None,
        base: None,
        entry,
        is_binary: false,
    });
    let new_count = objects.iter().filter(|object| object.kind != ObjectKind::Blob).count() as u32;
    Commit {
        oid,
        parent: Some(parents[0].oid),
        new_oids: objects.iter().map(|object| object.oid).collect(),
        generation,
        commit_and_tree_count: parents[0].commit_and_tree_count + new_count,
        root,
    }
}

fn write_objects<'a>(objects: impl IntoIterator<Item = &'a NewObject>, writer: &mut PackWriter) {
    for object in objects {
        // Every level stores binary data uncompressed, and level 0 does not search it first.
        writer.set_compression_level(if object.is_binary { 0 } else { COMPRESSION_LEVEL });
        match &object.base {
            Some(base) => writer.add_ref_delta(base, &object.entry),
            None => writer.add_object(object.kind, &object.entry),
        };
    }
}

#[derive(Serialize, Deserialize)]
pub struct Monorepo {
    pub seed: u64,
    text_generator: TextGenerator,
    original_texts: Vec<Bytes>,
}

impl Monorepo {
    /// Returns a repository of about `file_count` files, the pack of its history, and its tip.
    pub fn generate_repository(
        seed: u64,
        file_count: usize,
        commit_count: usize,
    ) -> (Self, Vec<u8>, Arc<Commit>) {
        let (mut random, mut writer) = (create_random(seed, "monorepo", 0), create_pack_writer());
        let (monorepo, mut tip) =
            Self::generate_root_commit(seed, file_count, &SMALL_SHAPE, &mut random, &mut writer);
        for _ in 1..commit_count {
            let change =
                Change { directory_seed: random.random(), size: draw_log_uniform(&mut random, 1000, 5000) };
            tip = monorepo.build_commit(&tip, change, &mut random, &mut writer);
        }
        (monorepo, finish_pack(writer), tip)
    }

    fn generate_root_commit(
        seed: u64,
        file_count: usize,
        shape: &TreeShape,
        random: &mut SmallRng,
        writer: &mut PackWriter,
    ) -> (Self, Arc<Commit>) {
        let mut monorepo =
            Self { seed, text_generator: TextGenerator::new(seed), original_texts: Vec::new() };
        let top_fanout =
            file_count.div_ceil(FILES_PER_LEAF_DIRECTORY * shape.inner_fanouts.iter().product::<usize>());
        let fanouts = [&[top_fanout.max(1)], shape.inner_fanouts].concat();
        let root = monorepo.generate_directory(shape, 1, &fanouts, random, writer);
        let oid = add_whole_object(
            writer,
            ObjectKind::Commit,
            &encode_commit(root.oid, None, ROOT_UNIX_SECONDS, random),
        );
        let commit_and_tree_count = 1 + root.count_trees();
        (
            monorepo,
            Arc::new(Commit {
                oid,
                parent: None,
                new_oids: vec![oid],
                generation: 0,
                commit_and_tree_count,
                root,
            }),
        )
    }

    fn generate_directory(
        &mut self,
        shape: &TreeShape,
        file_count: usize,
        fanouts: &[usize],
        random: &mut SmallRng,
        writer: &mut PackWriter,
    ) -> Arc<Directory> {
        let (mut entries, mut files, mut subdirectories) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..file_count {
            let (mut text, length) =
                (Vec::new(), draw_log_uniform(random, shape.file_sizes.0, shape.file_sizes.1));
            self.text_generator.append_text(random, length, &mut text);
            let oid = add_whole_object(writer, ObjectKind::Blob, &text);
            entries.push((FileMode::FILE, format!("{}_{index}.rs", draw_word(random)), oid));
            files.push((oid, self.original_texts.len() as u32, text.len() as u32));
            self.original_texts.push(text.into());
        }
        // Only the files of the root and of this directory exist if this is the first one at the top level.
        let has_wide_child = shape.wide_file_count > 0 && self.original_texts.len() == 2;
        let fanout = fanouts.first().copied().unwrap_or(0);
        for index in 0..fanout + usize::from(has_wide_child) {
            let (file_count, fanouts) = match &fanouts[1..] {
                _ if index == fanout => (shape.wide_file_count, &[][..]),
                [] => (FILES_PER_LEAF_DIRECTORY, &[][..]),
                fanouts => (1, fanouts),
            };
            let subdirectory = self.generate_directory(shape, file_count, fanouts, random, writer);
            entries.push((FileMode::TREE, format!("{}-{index}", draw_word(random)), subdirectory.oid));
            subdirectories.push(subdirectory);
        }
        let entries = entries.iter().map(|(mode, name, oid)| TreeEntry {
            mode: *mode,
            name: name.as_bytes(),
            oid: *oid,
        });
        let data = encode_tree(&mut entries.collect::<Vec<_>>());
        let find_offset = |oid: ObjectId| {
            memchr::memmem::find(&data, oid.as_bytes()).expect("the tree lists the oid") as u32
        };
        let files = files.into_iter().map(|(oid, text_index, size)| File {
            oid_offset: find_offset(oid),
            text_index,
            text_size: Some(size),
        });
        Arc::new(Directory {
            oid: add_whole_object(writer, ObjectKind::Tree, &data),
            files: files.collect(),
            subdirectories: subdirectories.into_iter().map(|child| (find_offset(child.oid), child)).collect(),
            data,
        })
    }

    /// Adds a child of `parent` to `writer` as `git push` would: the commit, then its trees and
    /// blobs as deltas against those of `parent`.
    pub fn build_commit(
        &self,
        parent: &Commit,
        change: Change,
        random: &mut SmallRng,
        writer: &mut PackWriter,
    ) -> Arc<Commit> {
        let mut objects = Vec::with_capacity(8);
        let root = self.edit_directory(&parent.root, change, random, &mut objects);
        let commit = create_commit(&[parent], root, random, &mut objects);
        write_objects(objects.iter().rev(), writer);
        Arc::new(commit)
    }

    /// Returns a child of `parent` and its thin pack.
    pub fn build_pack(
        &self,
        parent: &Commit,
        change: Change,
        random: &mut SmallRng,
    ) -> (Arc<Commit>, Vec<u8>) {
        let mut writer = create_pack_writer();
        (self.build_commit(parent, change, random, &mut writer), finish_pack(writer))
    }

    /// Returns the child of `parent` on main, which follows from the seed, and its thin pack.
    pub fn build_main_commit(&self, parent: &Commit) -> (Arc<Commit>, Vec<u8>) {
        let mut random = create_random(self.seed, "main", parent.generation);
        let change =
            Change { directory_seed: random.random(), size: draw_log_uniform(&mut random, 1000, 20_000) };
        self.build_pack(parent, change, &mut random)
    }

    fn edit_directory(
        &self,
        old: &Directory,
        change: Change,
        random: &mut SmallRng,
        objects: &mut Vec<NewObject>,
    ) -> Arc<Directory> {
        let mut new = old.clone();
        let mut replacements = Vec::with_capacity(4);
        if let Some(index) = change.directory_seed.checked_rem(old.subdirectories.len() as u64) {
            let directory_seed = change.directory_seed / old.subdirectories.len() as u64;
            let (oid_offset, child) = &mut new.subdirectories[index as usize];
            *child = self.edit_directory(child, Change { directory_seed, ..change }, random, objects);
            replacements.push((*oid_offset as usize, child.oid));
        } else {
            let content_size = change.size.saturating_sub(COMMIT_OVERHEAD_SIZE).max(1);
            let file_count = if (2000..MAX_TEXT_CHANGE_SIZE).contains(&change.size) {
                random.random_range(1..=4)
            } else {
                1
            };
            let first_index = random.random_range(0..=new.files.len() - file_count);
            for file in &mut new.files[first_index..first_index + file_count] {
                let oid_offset = file.oid_offset as usize;
                let old_oid = ObjectId::from_bytes_or_panic(&old.data[oid_offset..oid_offset + OID_LENGTH]);
                let object = self.edit_file(file, old_oid, content_size / file_count, random);
                replacements.push((oid_offset, object.oid));
                objects.push(object);
            }
            replacements.sort_unstable();
        }
        replace_oids(new, &replacements, objects)
    }

    fn edit_file(
        &self,
        file: &mut File,
        old_oid: ObjectId,
        compressed_size: usize,
        random: &mut SmallRng,
    ) -> NewObject {
        let old_size = file.text_size.take().map(|size| size as usize);
        let is_binary = compressed_size > MAX_TEXT_CHANGE_SIZE;
        let describe_whole = |data: Vec<u8>| NewObject {
            oid: compute_oid(ObjectKind::Blob, &data),
            kind: ObjectKind::Blob,
            tree: None,
            text: None,
            base: None,
            entry: data,
            is_binary,
        };
        if is_binary {
            let mut data = vec![0; compressed_size];
            random.fill_bytes(&mut data);
            return describe_whole(data);
        }
        let original = &self.original_texts[file.text_index as usize];
        let (prefix, suffix) = original.split_at(original.len() / 2);
        let mut text = Vec::with_capacity(original.len() + compressed_size * TEXT_COMPRESSION_RATIO + 1024);
        text.extend_from_slice(prefix);
        self.text_generator.append_text(random, compressed_size * TEXT_COMPRESSION_RATIO, &mut text);
        let section_end = text.len();
        text.extend_from_slice(suffix);
        file.text_size = Some(text.len() as u32);
        // Git sends a delta only if it is less than half of the object.
        let Some(old_size) = old_size.filter(|_| text.len() < 2 * original.len()) else {
            return describe_whole(text);
        };
        let mut delta = DeltaEncoder::new(old_size, text.len());
        delta.copy_range(0, prefix.len());
        delta.insert_bytes(&text[prefix.len()..section_end]);
        delta.copy_range(old_size - suffix.len(), suffix.len());
        NewObject {
            oid: compute_oid(ObjectKind::Blob, &text),
            kind: ObjectKind::Blob,
            tree: None,
            text: Some(text),
            base: Some(old_oid),
            entry: delta.into_bytes(),
            is_binary,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn builds_packs_near_the_requested_size() {
        let (monorepo, _, tip) = Monorepo::generate_repository(5, 1, 1);
        let mut random = create_random(5, "sizes", 0);
        for size in [1_000, 4_000, 20_000, 300_000] {
            let build_pack =
                |directory_seed| monorepo.build_pack(&tip, Change { directory_seed, size }, &mut random);
            let mean_size = (0..20).map(build_pack).map(|(_, pack)| pack.len()).sum::<usize>() / 20;
            assert!((size * 2 / 3..size * 3 / 2).contains(&mean_size), "size={size}, mean_size={mean_size}");
        }
    }
}
