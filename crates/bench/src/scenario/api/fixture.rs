//! A repository whose every path, oid and byte is known to the generator.

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_git::{ObjectKind, PackWriter};
use refquorum_types::ObjectId;

use super::ApiOptions;
use crate::load::create_empty_repository;
use crate::monorepo::{
    ROOT_UNIX_SECONDS, add_whole_object, compute_oid, create_pack_writer, encode_commit, finish_pack,
};
use crate::protocol::RefUpdate;
use crate::random::{TextGenerator, create_random};
use crate::ref_table::MAIN_REF;
use crate::remote::Repository;
use crate::run::Run;
use crate::worker::run_on_worker;

/// A file of 2 KB below three directories of [`SMALL_ENTRY_COUNT`] entries.
pub const SMALL_FILE_PATH: &str = "src/module/parser/file-00000";
pub const SMALL_TREE_PATH: &str = "src/module/parser";
pub const LARGE_FILE_PATH: &str = "large-file";
pub const LARGE_TREE_PATH: &str = "large-tree";
const SMALL_ENTRY_COUNT: usize = 10;
const SMALL_FILE_SIZE: usize = 2000;

pub struct Entry {
    pub name: String,
    pub oid: ObjectId,
    /// Empty for a file. The names are such that byte order is also tree order.
    pub children: Vec<Entry>,
}

impl Entry {
    fn from_content(name: &str, content: &[u8], writer: &mut PackWriter) -> Self {
        Self { name: name.into(), oid: add_whole_object(writer, ObjectKind::Blob, content), children: vec![] }
    }

    fn from_children(name: &str, children: Vec<Self>, writer: &mut PackWriter) -> Self {
        let mut entry = Self { name: name.into(), oid: children[0].oid, children };
        entry.children.sort_by(|left, right| left.name.cmp(&right.name));
        entry.oid = add_whole_object(writer, ObjectKind::Tree, &entry.encode_children(|child| child.oid));
        entry
    }

    pub fn get_mode(&self) -> FileMode {
        if self.children.is_empty() { FileMode::FILE } else { FileMode::TREE }
    }

    fn encode_children(&self, mut get_oid: impl FnMut(&Self) -> ObjectId) -> Vec<u8> {
        let entries = self.children.iter().map(|child| TreeEntry {
            mode: child.get_mode(),
            name: child.name.as_bytes(),
            oid: get_oid(child),
        });
        encode_tree(&mut entries.collect::<Vec<_>>())
    }

    pub fn get_descendant(&self, path: &str) -> &Self {
        path.split('/').fold(self, |entry, name| {
            entry.children.iter().find(|child| child.name == name).expect("the path is in the fixture")
        })
    }

    /// Returns the oid of this entry with `content` at `path`, and passes each new object to `add_object`.
    fn replace_file(
        &self,
        path: &str,
        content: &[u8],
        add_object: &mut dyn FnMut(ObjectKind, &[u8]) -> ObjectId,
    ) -> ObjectId {
        if self.children.is_empty() {
            return add_object(ObjectKind::Blob, content);
        }
        let (name, remainder) = path.split_once('/').unwrap_or((path, ""));
        let data = self.encode_children(|child| match child.name == name {
            true => child.replace_file(remainder, content, add_object),
            false => child.oid,
        });
        add_object(ObjectKind::Tree, &data)
    }
}

pub struct Fixture {
    pub repository: Repository,
    pub root: Entry,
    /// The root commit, and the first value of main.
    pub commit_oid: ObjectId,
    pub commit_text: String,
    pub small_content: Vec<u8>,
    pub large_content: Vec<u8>,
    text_generator: TextGenerator,
}

impl Fixture {
    pub fn set_up(run: &Run, repository: Repository, options: &ApiOptions) -> Result<Self> {
        let (random, mut writer) = (&mut create_random(run.seed, "api", 0), create_pack_writer());
        let (text_generator, mut small_content) = (TextGenerator::new(run.seed), Vec::new());
        text_generator.append_text(random, SMALL_FILE_SIZE, &mut small_content);
        let mut large_content = vec![0; options.large_file_size];
        random.fill_bytes(&mut large_content);
        let small_oid = add_whole_object(&mut writer, ObjectKind::Blob, &small_content);
        let create_file =
            |index| Entry { name: format!("file-{index:05}"), oid: small_oid, children: vec![] };
        let mut children: Vec<_> = (0..SMALL_ENTRY_COUNT).map(create_file).collect();
        for name in SMALL_TREE_PATH.rsplit('/') {
            let directory = Entry::from_children(name, children, &mut writer);
            children = (1..SMALL_ENTRY_COUNT).map(create_file).chain([directory]).collect();
        }
        let large_tree = (0..options.entry_count)
            .map(|index| Entry::from_content(&format!("file-{index:05}"), &index.to_le_bytes(), &mut writer));
        children.push(Entry::from_children(LARGE_TREE_PATH, large_tree.collect(), &mut writer));
        children.push(Entry::from_content(LARGE_FILE_PATH, &large_content, &mut writer));
        let root = Entry::from_children("", children, &mut writer);
        let commit = encode_commit(root.oid, None, ROOT_UNIX_SECONDS, random);
        let commit_oid = add_whole_object(&mut writer, ObjectKind::Commit, &commit);

        create_empty_repository(run, &repository)?;
        let (update, pack) =
            (RefUpdate { name: MAIN_REF, old: None, new: Some(commit_oid) }, finish_pack(writer));
        run_on_worker(run, async |worker| {
            Ok(worker.get_remote(0, &repository).apply_updates(&[update], &pack).await?)
        })?;
        let commit_text = String::from_utf8(commit)?;
        Ok(Self { repository, root, commit_oid, commit_text, small_content, large_content, text_generator })
    }

    /// Returns new content for a small file.
    pub fn draw_content(&self, random: &mut SmallRng) -> String {
        let mut content = Vec::new();
        self.text_generator.append_text(random, SMALL_FILE_SIZE, &mut content);
        String::from_utf8(content).expect("the text is ASCII")
    }

    /// Returns the oid of the root tree with `content` at `path`.
    pub fn compute_tree(&self, path: &str, content: &str) -> ObjectId {
        self.root.replace_file(path, content.as_bytes(), &mut compute_oid)
    }

    /// Returns a child of `parent` with new content in the small file, and its pack.
    pub fn build_pack(&self, parent: ObjectId, random: &mut SmallRng) -> (ObjectId, Vec<u8>) {
        let (mut writer, content) = (create_pack_writer(), self.draw_content(random));
        let add_object = &mut |kind, data: &[u8]| add_whole_object(&mut writer, kind, data);
        let tree = self.root.replace_file(SMALL_FILE_PATH, content.as_bytes(), add_object);
        let commit = encode_commit(tree, Some(parent), ROOT_UNIX_SECONDS, random);
        (add_object(ObjectKind::Commit, &commit), finish_pack(writer))
    }
}
