//! Random trees, and random edits of their lines, modes and paths.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use refquorum_git::ObjectKind;
use refquorum_git::object::{FileMode, encode_commit};
use refquorum_types::ObjectId;

use crate::support::*;

const NAMES: [&str; 4] = ["a", "a.b", "b", "c"];

/// The mode and the lines of each file.
#[derive(Clone, Default)]
pub struct Files(BTreeMap<String, (FileMode, Vec<String>)>);

pub struct Generator {
    pub random: StdRng,
    /// The share of new lines that come from a small alphabet, which makes the alignment of a diff ambiguous.
    repetition_probability: f64,
    edits_only_lines: bool,
}

impl Generator {
    /// The seed modulo 8 selects the kind of case.
    pub fn new(seed: u64) -> Self {
        let repetition_probability = [0.0, 0.3, 0.6, 0.9][seed as usize / 2 % 4];
        Self {
            random: StdRng::seed_from_u64(seed),
            repetition_probability,
            edits_only_lines: seed.is_multiple_of(2),
        }
    }

    pub fn generate_files(&mut self, file_count: usize) -> Files {
        let mut files = Files::default();
        for _ in 0..file_count {
            files.write_file(&self.generate_path(), (FileMode::FILE, self.generate_lines(40)));
        }
        files
    }

    fn generate_lines(&mut self, max_count: usize) -> Vec<String> {
        let generate_line =
            |generator: &mut Self| match generator.random.random_bool(generator.repetition_probability) {
                true => format!("{}\n", generator.random.random_range(0..3)),
                false => format!("line {}\n", generator.random.random::<u32>()),
            };
        (0..self.random.random_range(0..=max_count)).map(|_| generate_line(self)).collect()
    }

    fn generate_path(&mut self) -> String {
        let names = (0..self.random.random_range(1..=3)).map(|_| *NAMES.choose(&mut self.random).unwrap());
        names.collect::<Vec<_>>().join("/")
    }

    fn edit_lines(&mut self, lines: &mut Vec<String>) {
        let start = self.random.random_range(0..=lines.len());
        let range = start..lines.len().min(start + self.random.random_range(0..5));
        let inserted_lines = match self.random.random_range(0..8) {
            0 => lines[range].to_vec(),
            1 => lines.drain(range).collect(),
            2 => return lines.last_mut().into_iter().for_each(|line| line.retain(|letter| letter != '\n')),
            _ => return drop(lines.splice(range, self.generate_lines(3))),
        };
        let index = self.random.random_range(0..=lines.len());
        lines.splice(index..index, inserted_lines);
    }

    pub fn edit_files(&mut self, files: &mut Files) {
        let (new_path, path) = (self.generate_path(), files.0.keys().cloned().choose(&mut self.random));
        let Some(path) = path else { return };
        match self.random.random_range(0..if self.edits_only_lines { 1 } else { 7 }) {
            0 | 1 => self.edit_lines(&mut files.0.get_mut(&path).unwrap().1),
            2 => drop(files.0.remove(&path)),
            3 => {
                files.0.get_mut(&path).unwrap().0 =
                    *[FileMode::EXECUTABLE, FileMode::SYMLINK].choose(&mut self.random).unwrap()
            }
            4 => files.write_file(&new_path, (FileMode::FILE, self.generate_lines(3))),
            5 => files.rename_path(&path, &new_path),
            _ => {
                files.rename_path(path.rsplit_once('/').map_or(&path, |(directory, _)| directory), &new_path)
            }
        }
    }
}

fn is_within(path: &str, directory: &str) -> bool {
    path.strip_prefix(directory).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

impl Files {
    fn write_file(&mut self, path: &str, file: (FileMode, Vec<String>)) {
        self.0.retain(|other, _| !is_within(other, path) && !is_within(path, other));
        self.0.insert(path.into(), file);
    }

    fn rename_path(&mut self, old_path: &str, new_path: &str) {
        for (path, file) in self.0.extract_if(.., |path, _| is_within(path, old_path)).collect::<Vec<_>>() {
            self.write_file(&path.replacen(old_path, new_path, 1), file);
        }
    }

    fn store_tree(&self, repository: &Repository, prefix: &str) -> ObjectId {
        let mut entries = BTreeMap::new();
        for (path, (mode, lines)) in
            self.0.iter().filter_map(|(path, file)| Some((path.strip_prefix(prefix)?, file)))
        {
            let name = path.split('/').next().unwrap();
            entries.entry(name).or_insert_with(|| match name == path {
                true => (
                    *mode,
                    name,
                    repository.source.insert_object(ObjectKind::Blob, lines.concat().as_bytes()).unwrap(),
                ),
                false => (FileMode::TREE, name, self.store_tree(repository, &format!("{prefix}{name}/"))),
            });
        }
        repository
            .source
            .insert_object(ObjectKind::Tree, &create_tree(&Vec::from_iter(entries.into_values())))
            .unwrap()
    }

    pub fn commit_files(&self, repository: &Repository, parents: &[ObjectId], message: &str) -> ObjectId {
        let (tree, signature) = (self.store_tree(repository, ""), create_signature());
        let data = encode_commit(&tree, parents, &signature, &signature, format!("{message}\n").as_bytes());
        repository.source.insert_object(ObjectKind::Commit, &data).unwrap()
    }
}
