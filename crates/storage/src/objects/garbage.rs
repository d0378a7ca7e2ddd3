//! Describes the unmarked objects of a census, and splits them into batches that can be deleted one by one.

use std::collections::BTreeSet;
use std::io;

use refquorum_git::object::Commit;
use refquorum_git::{ObjectKind, ObjectReader, ReachableSet};

use super::census::{Marks, Rank};
use crate::pacing::Pacer;

#[derive(Default)]
pub struct Garbage {
    /// The data files that hold it.
    pub files: BTreeSet<u64>,
    /// Each delta, marked or not, whose base is unmarked, with that base. Sorted.
    pub deltas: Vec<(Rank, Rank)>,
    commits: Vec<Rank>,
}

impl Garbage {
    pub fn from_marks(marks: &Marks<'_>, pacer: &Pacer) -> io::Result<Self> {
        let mut garbage = Self::default();
        marks.census.entries.visit_entries(|index, entry| {
            let rank = index as Rank;
            pacer.pace_task();
            if !marks.is_marked(rank) {
                garbage.files.insert(entry.file);
                garbage.commits.extend((entry.header.kind == ObjectKind::Commit).then_some(rank));
            }
            let base = entry.header.delta.and_then(|delta| marks.find_unmarked_rank(&delta.base));
            garbage.deltas.extend(base.map(|base| (rank, base)));
        })?;
        Ok(garbage)
    }

    /// Splits the unmarked objects into batches, none of which has a link or a delta base in a later one.
    /// A batch exceeds `batch_length` by at most what one commit or tree adds to the earlier batches.
    pub fn split_into_batches(
        &self,
        reader: &ObjectReader<'_>,
        marks: &Marks<'_>,
        batch_length: usize,
    ) -> Vec<Vec<Rank>> {
        let mut batches = Vec::new();
        let mut assigned = ReachableSet::from_marks(marks.clone());
        assigned.get_marks_mut().journal = Some(Vec::new());
        if marks.iterate_unmarked().nth(batch_length).is_some()
            && let Err(error) = self.trace_batches(reader, marks, &mut assigned, batch_length, &mut batches)
        {
            tracing::warn!(%error, "cannot read unreachable objects; deleting the remainder in one batch");
        }
        let assigned = assigned.get_marks_mut();
        let mut last_batch = assigned.journal.take().unwrap_or_default();
        last_batch.extend(assigned.iterate_unmarked());
        batches.push(last_batch);
        batches
    }

    fn trace_batches(
        &self,
        reader: &ObjectReader<'_>,
        marks: &Marks<'_>,
        assigned: &mut ReachableSet<Marks<'_>>,
        batch_length: usize,
        batches: &mut Vec<Vec<Rank>>,
    ) -> refquorum_git::Result<()> {
        // The oldest commit goes first, so that each root adds one commit and not a whole history.
        let mut commits = Vec::with_capacity(self.commits.len());
        for &rank in &self.commits {
            let data = reader.read_object(&marks.census.read_oid(rank)?)?.data;
            let commit = Commit::parse_bytes(reader.get_object_format(), &data);
            commits.push((commit.map_or(0, |commit| commit.get_commit_time()), rank));
        }
        commits.sort_unstable();
        // The ranks of the current batch before this index have had their bases traced.
        let mut traced_count = 0;
        for root in commits.into_iter().map(|(_, rank)| rank).chain(marks.iterate_unmarked()) {
            let mut roots = vec![root];
            while !roots.is_empty() {
                let unassigned = roots.drain(..).filter(|rank| !assigned.get_marks().is_marked(*rank));
                let oids: Vec<_> =
                    unassigned.map(|rank| marks.census.read_oid(rank)).collect::<io::Result<_>>()?;
                assigned.add_roots(reader, oids)?;
                let batch = assigned.get_marks_mut().journal.get_or_insert_default();
                roots.extend(batch[traced_count..].iter().filter_map(|rank| self.find_base(*rank)));
                traced_count = batch.len();
            }
            if traced_count >= batch_length {
                batches.extend(assigned.get_marks_mut().journal.replace(Vec::new()));
                traced_count = 0;
            }
        }
        Ok(())
    }

    /// Makes a deleted delta its own base, which is marked, so that it is never rewritten.
    pub fn forget_base(&mut self, rank: Rank) {
        if let Some(index) = self.find_delta_index(rank) {
            self.deltas[index].1 = rank;
        }
    }

    fn find_base(&self, rank: Rank) -> Option<Rank> {
        self.find_delta_index(rank).map(|index| self.deltas[index].1)
    }

    fn find_delta_index(&self, rank: Rank) -> Option<usize> {
        self.deltas.binary_search_by_key(&rank, |(delta, _)| *delta).ok()
    }
}
