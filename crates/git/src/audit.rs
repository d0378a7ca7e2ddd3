//! Finds stored objects that validation would reject. Version 0.1.0 had fewer rules.

use bytes::Bytes;
use refquorum_types::ObjectId;

use crate::ingest::{MAX_TREE_DEPTH, SpecialFile, TreeGraph, check_object, check_special_file};
use crate::reachability::RecentTrees;
use crate::{BYTES_PER_OID, Error, ObjectKind, ObjectReader, OidMap, Result};

/// Checks what refs reach. An object that several of them reach is checked once.
pub struct Auditor<'a> {
    reader: ObjectReader<'a>,
    /// For each finished object, the index in `defects` of a defect that it reaches.
    results: OidMap<Option<u32>>,
    defects: Vec<String>,
    tree_graph: TreeGraph,
    valid_files: foldhash::HashSet<(ObjectId, SpecialFile)>,
    /// Trees that reach no defect.
    valid_trees: RecentTrees,
}

struct Frame {
    oid: ObjectId,
    /// The data of a tree, if `valid_trees` would keep it.
    tree_data: Option<Bytes>,
    unchecked_links: Vec<(ObjectId, ObjectKind)>,
}

impl<'a> Auditor<'a> {
    pub fn new(reader: ObjectReader<'a>) -> Self {
        let (results, defects, tree_graph, valid_files, valid_trees) = Default::default();
        Self { reader, results, defects, tree_graph, valid_files, valid_trees }
    }

    /// Returns the description of one defect that the pinned `root` reaches.
    pub fn find_defect(&mut self, root: ObjectId) -> Result<Option<&str>> {
        let mut stack: Vec<Frame> = Vec::new();
        let (mut oid, mut kind) = (root, self.reader.get_entry(&root)?.header.kind);
        let defect_index = loop {
            match self.results.get(&oid) {
                Some(Some(index)) => break *index,
                Some(None) => {}
                None => match self.check_object(oid, kind, oid == root) {
                    Ok(frame) => stack.push(frame),
                    Err(error @ Error::InvalidObject { .. }) => break self.add_defect(error.to_string()),
                    Err(error @ Error::LimitExceeded { .. }) => {
                        break self.add_defect(format!("invalid {kind} {oid}: {error}"));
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

    fn add_defect(&mut self, description: String) -> u32 {
        self.defects.push(description);
        self.defects.len() as u32 - 1
    }

    fn check_object(&mut self, oid: ObjectId, kind: ObjectKind, is_root: bool) -> Result<Frame> {
        let (reader, is_tree) = (&self.reader, kind == ObjectKind::Tree);
        if kind == ObjectKind::Blob {
            return Ok(Frame { oid, tree_data: None, unchecked_links: Vec::new() });
        }
        let data = reader.load_data(&oid, kind)?;
        let similar_data = if is_tree { self.valid_trees.find_similar_tree(&data) } else { Bytes::new() };
        let links = check_object(reader.get_object_format(), &oid, kind, &data, &similar_data, true)?;
        for (blob, file) in links.special_files {
            if !self.valid_files.contains(&(blob, file)) {
                check_special_file(reader, &blob, file)?;
                self.valid_files.insert((blob, file));
            }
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
