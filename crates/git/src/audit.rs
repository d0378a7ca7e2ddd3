//! Finds stored objects that validation would reject. Version 0.1.0 had fewer rules.

use bytes::Bytes;
use refquorum_types::ObjectId;

use crate::error::check_limit;
use crate::generate::{
    CommitChanges, CommitGraph, compute_changes, load_changes, look_up_haves, look_up_wants, peel_to_commits,
};
use crate::ingest::{
    CheckLevel, Links, MAX_TREE_DEPTH, SpecialFile, TreeGraph, check_object, check_special_file,
    iterate_trees,
};
use crate::reachability::RecentTrees;
use crate::{BYTES_PER_OID, Error, ObjectKind, ObjectReader, OidMap, Result};

/// Checking the changes of a commit costs about as much as this many steps of a walk.
const WALK_STEPS_PER_CHECK: u64 = 16;

/// Checks what refs reach. An object that several of them reach is checked once.
pub struct Auditor<'a> {
    reader: ObjectReader<'a>,
    check_level: CheckLevel,
    /// For each finished object, the index in `defects` of a defect that it reaches.
    results: OidMap<Option<u32>>,
    defects: Vec<Defect>,
    checks_presence: bool,
    tree_graph: TreeGraph,
    valid_files: foldhash::HashSet<(ObjectId, SpecialFile)>,
    /// Trees that reach no defect.
    valid_trees: RecentTrees,
}

pub struct Defect {
    pub description: String,
    /// The linked object that the store lacks, if that is the defect.
    pub absent_oid: Option<ObjectId>,
}

struct Frame {
    oid: ObjectId,
    /// The data of a tree, if `valid_trees` would keep it.
    tree_data: Option<Bytes>,
    unchecked_links: Vec<(ObjectId, ObjectKind)>,
}

/// Moves a defect from `result` into `defect`, which keeps the first.
fn record_defect<T>(result: Result<T>, defect: &mut Option<Error>) -> Result<Option<T>> {
    match result {
        Err(error @ (Error::InvalidObject { .. } | Error::LimitExceeded { .. })) => {
            defect.get_or_insert(error);
            Ok(None)
        }
        result => result.map(Some),
    }
}

impl<'a> Auditor<'a> {
    /// The `name` of the [`Error::LimitExceeded`] for the `max_commit_count` of [`Self::check_added_objects`].
    pub const COMMIT_LIMIT_NAME: &'static str = "max_commit_count";

    pub fn new(reader: ObjectReader<'a>) -> Self {
        let (results, defects, tree_graph, valid_files, valid_trees) = Default::default();
        Self {
            reader,
            check_level: CheckLevel::Import,
            results,
            defects,
            checks_presence: false,
            tree_graph,
            valid_files,
            valid_trees,
        }
    }

    pub fn with_check_level(self, check_level: CheckLevel) -> Self {
        Self { check_level, ..self }
    }

    /// Makes [`Self::find_defect`] look up each blob, and treat an absent object as a defect.
    pub fn with_presence_check(self) -> Self {
        Self { checks_presence: true, ..self }
    }

    /// Returns one defect that the pinned `root` reaches.
    pub fn find_defect(&mut self, root: ObjectId) -> Result<Option<&Defect>> {
        let mut stack: Vec<Frame> = Vec::new();
        let (mut oid, mut kind) = (root, self.reader.get_entry(&root)?.header.kind);
        let defect_index = loop {
            match self.results.get(&oid) {
                Some(Some(index)) => break *index,
                Some(None) => {}
                None => match self.check_object(oid, kind, oid == root) {
                    Ok(frame) => stack.push(frame),
                    Err(error @ Error::InvalidObject { .. }) => {
                        break self.add_defect(error.to_string(), None);
                    }
                    Err(error @ Error::LimitExceeded { .. }) => {
                        break self.add_defect(format!("invalid {kind} {oid}: {error}"), None);
                    }
                    Err(Error::MissingObject { oid }) if self.checks_presence => {
                        break self
                            .add_defect(format!("the called replica lacks the object {oid}"), Some(oid));
                    }
                    Err(error) => return Err(error),
                },
            }
            (oid, kind) = loop {
                let Some(frame) = stack.last_mut() else { return Ok(None) };
                if let Some(link) = frame.unchecked_links.pop() {
                    break link;
                }
                self.results.insert(frame.oid, None);
                stack
                    .pop()
                    .and_then(|frame| frame.tree_data)
                    .into_iter()
                    .for_each(|data| self.valid_trees.insert_tree(data));
            };
        };
        let path = stack.iter().map(|frame| frame.oid).chain([oid]);
        self.results.extend(path.map(|oid| (oid, Some(defect_index))));
        Ok(Some(&self.defects[defect_index as usize]))
    }

    /// Checks the commits and trees that the pinned `new_oids` reach and the pinned `current_oids` do not, and maybe
    /// some others. It fails for a tree that is too deep, which breaks every fetch, and returns any other defect.
    /// It fails with [`Self::COMMIT_LIMIT_NAME`] instead of checking more than `max_commit_count` commits.
    pub fn check_added_objects(
        &mut self,
        new_oids: &[ObjectId],
        current_oids: &[ObjectId],
        max_commit_count: u64,
    ) -> Result<Option<Error>> {
        let (reader, mut new_commits, mut defect) = (&{ self.reader }, Vec::new(), None);
        for (oid, kind) in look_up_wants(reader, new_oids, |_| None)? {
            match reader.peel_tags(oid, kind, |_| {})? {
                (commit, ObjectKind::Commit) => new_commits.push(commit),
                (tree, ObjectKind::Tree) => {
                    self.tree_graph.check_depth(reader, tree, MAX_TREE_DEPTH, &mut |_| Ok(()))?;
                    record_defect(self.check_whole_tree(tree), &mut defect)?;
                }
                _ => {}
            }
        }
        let current_commits = peel_to_commits(reader, &look_up_haves(reader, current_oids)?)?;
        let (mut graph, mut step_count) = (CommitGraph::new(reader, &[]), 0);
        let mut count_step = || {
            step_count += 1;
            check_limit(Self::COMMIT_LIMIT_NAME, max_commit_count, step_count / WALK_STEPS_PER_CHECK)
        };
        let indexes = graph.select_commits(&new_commits, &current_commits, None, &mut count_step)?;
        check_limit(Self::COMMIT_LIMIT_NAME, max_commit_count, indexes.len() as u64)?;
        // Parents come first, so the previous version of each tree is within the depth limit.
        for index in indexes {
            self.check_commit(graph.get_node(index).oid, &mut defect)?;
        }
        Ok(defect)
    }

    /// Returns a defect in the tree of the commit `new_oid` that none of the commits `old_oids` has at the same path.
    /// All oids are pinned, and a tag stands for its target.
    pub fn check_tree_change(&mut self, new_oid: ObjectId, old_oids: &[ObjectId]) -> Result<Option<Error>> {
        let (reader, mut defect) = (&{ self.reader }, None);
        let old_commits = peel_to_commits(reader, &look_up_haves(reader, old_oids)?)?;
        for commit in peel_to_commits(reader, &look_up_wants(reader, &[new_oid], |_| None)?)? {
            self.check_changes(&compute_changes(reader, &commit, &old_commits)?, &mut defect)?;
        }
        Ok(defect)
    }

    fn check_commit(&mut self, commit: ObjectId, defect: &mut Option<Error>) -> Result<()> {
        let (reader, kind) = (&{ self.reader }, ObjectKind::Commit);
        record_defect(self.check_data(commit, kind, &reader.load_data(&commit, kind)?, &[]), defect)?;
        self.check_changes(&*load_changes(reader, &commit)?, defect)
    }

    fn check_changes(&mut self, changes: &CommitChanges, defect: &mut Option<Error>) -> Result<()> {
        let reader = &{ self.reader };
        for change in changes.added.iter().filter(|change| change.kind == ObjectKind::Tree) {
            let Some(previous) = change.previous else {
                record_defect(self.check_whole_tree(change.oid), defect)?;
                continue;
            };
            let (data, previous_data) =
                (reader.load_data(&change.oid, change.kind)?, reader.load_data(&previous, change.kind)?);
            let result = self.check_data(change.oid, change.kind, &data, &previous_data);
            let Some(links) = record_defect(result, defect)? else { continue };
            self.tree_graph.add_new_tree(change.oid, Some(previous), iterate_trees(&links.added));
            self.tree_graph.add_stored_tree(previous, MAX_TREE_DEPTH);
            iterate_trees(&links.removed).for_each(|tree| self.tree_graph.add_stored_link(previous, tree));
        }
        // The first change is the root tree, unless a parent has it.
        changes.added.first().map_or(Ok(()), |root| {
            self.tree_graph.check_depth(reader, root.oid, MAX_TREE_DEPTH, &mut |_| Ok(()))
        })
    }

    fn check_whole_tree(&mut self, oid: ObjectId) -> Result<()> {
        self.find_defect(oid)?.map_or(Ok(()), |defect| {
            Err(Error::InvalidObject {
                oid,
                kind: ObjectKind::Tree,
                reason: format!("it reaches an {}", defect.description),
            })
        })
    }

    /// `valid_data` is empty, or that of a valid tree, whose entries are not checked again.
    fn check_data(
        &mut self,
        oid: ObjectId,
        kind: ObjectKind,
        data: &[u8],
        valid_data: &[u8],
    ) -> Result<Links> {
        let links =
            check_object(self.reader.get_object_format(), &oid, kind, data, valid_data, self.check_level)?;
        for &(blob, file) in &links.special_files {
            if !self.valid_files.contains(&(blob, file)) {
                check_special_file(&self.reader, &blob, file)?;
                self.valid_files.insert((blob, file));
            }
        }
        Ok(links)
    }

    fn add_defect(&mut self, description: String, absent_oid: Option<ObjectId>) -> u32 {
        self.defects.push(Defect { description, absent_oid });
        self.defects.len() as u32 - 1
    }

    fn check_object(&mut self, oid: ObjectId, kind: ObjectKind, is_root: bool) -> Result<Frame> {
        let (reader, is_tree) = (&{ self.reader }, kind == ObjectKind::Tree);
        if kind == ObjectKind::Blob {
            return Ok(Frame { oid, tree_data: None, unchecked_links: Vec::new() });
        }
        let data = reader.load_data(&oid, kind)?;
        let similar_data = if is_tree { self.valid_trees.find_similar_tree(&data) } else { Bytes::new() };
        let links = self.check_data(oid, kind, &data, &similar_data)?;
        for (link, _) in
            links.added.iter().filter(|(_, kind)| self.checks_presence && *kind == ObjectKind::Blob)
        {
            reader.get_entry(link)?;
        }
        let root_link = if is_tree { is_root.then_some((oid, kind)) } else { links.added.first().copied() };
        if let Some((tree, ObjectKind::Tree)) = root_link {
            self.tree_graph.check_depth(reader, tree, MAX_TREE_DEPTH, &mut |_| Ok(()))?;
        }
        // The tree of a commit is checked before its parents, while it is cached.
        let mut distinct_oids = crate::OidSet::default();
        let is_unchecked = |(oid, kind): &(ObjectId, _)| {
            *kind != ObjectKind::Blob && self.results.get(oid) != Some(&None) && distinct_oids.insert(*oid)
        };
        let unchecked_links: Vec<_> = links.added.into_iter().rev().filter(is_unchecked).collect();
        reader.charge_bytes(BYTES_PER_OID)?;
        Ok(Frame {
            oid,
            tree_data: Some(data).filter(|data| is_tree && RecentTrees::keeps_tree(data)),
            unchecked_links,
        })
    }
}
