//! Chooses the `.have` lines of a push advertisement. See `journal/push-haves.md`.
//!
//! A client omits only what advertised commits reach, and only if it has those commits. A full clone has
//! every ancestor of its base, so a sample of the history suffices. A depth-1 clone has just its base.

use std::collections::BinaryHeap;
use std::sync::Arc;

use bytes::Bytes;
use refquorum_types::ObjectId;

use crate::advertisement::encode_ref_line;
use crate::error::check_kind;
use crate::packed::SampleSpacing;
use crate::{ObjectKind, ObjectReader, OidSet, Result};

/// Number of recent commits that the dense lines list.
const DENSE_COMMIT_COUNT: usize = 4096;
/// The sparse lines skip at most one commit per this many commits of distance from the tip.
const SPARSE_GAP_DIVISOR: usize = 12;
/// The sparse lines of the commits that are older than the dense ones.
const PACKED_SPARSE_SPACING: SampleSpacing =
    SampleSpacing { min_gap: DENSE_COMMIT_COUNT as u64 / 4, gap_divisor: 4 };
/// A tip that adds more commits than this gets a new list instead of an extended one.
const MAX_EXTENSION_COMMIT_COUNT: usize = 128;

/// Encoded `.have` lines for the history of one tip.
pub struct HaveList {
    tip: ObjectId,
    line_length: usize,
    /// One line per commit, newest first.
    dense_lines: Bytes,
    sparse_lines: Bytes,
}

impl HaveList {
    /// `previous` is the list of an earlier tip of the same branch, which makes the update cheap.
    pub fn build_list(
        reader: &ObjectReader<'_>,
        tip: &ObjectId,
        previous: Option<&HaveList>,
    ) -> Result<Self> {
        check_kind(tip, ObjectKind::Commit, reader.get_entry(tip)?.header.kind)?;
        let line_length = encode_have_line(tip).len();
        let extended_lines =
            previous.map(|previous| previous.extend_lines(reader, tip)).transpose()?.flatten();
        let mut lines = extended_lines.map_or_else(|| encode_recent_commits(reader, tip), Ok)?;
        lines.truncate(DENSE_COMMIT_COUNT * line_length);

        let last_index = lines.len() / line_length - 1;
        let get_next_index = |index: &usize| {
            (*index < last_index).then(|| last_index.min(index + 1 + index / SPARSE_GAP_DIVISOR))
        };
        let mut sparse_lines = Vec::new();
        for index in std::iter::successors(Some(0), get_next_index) {
            sparse_lines.extend_from_slice(&lines[index * line_length..][..line_length]);
        }
        Ok(Self { tip: *tip, line_length, dense_lines: lines.into(), sparse_lines: sparse_lines.into() })
    }

    /// Prepends the commits that `tip` adds. Returns `None` if they are many, or do not reach `self.tip`.
    fn extend_lines(&self, reader: &ObjectReader<'_>, tip: &ObjectId) -> Result<Option<Vec<u8>>> {
        let mut lines = Vec::new();
        let mut oids = vec![*tip];
        for index in 0..MAX_EXTENSION_COMMIT_COUNT {
            let Some(oid) = oids.get(index) else {
                return Ok(oids.contains(&self.tip).then(|| [&lines[..], &self.dense_lines].concat()));
            };
            let line = encode_have_line(oid);
            if !self.dense_lines.chunks(line.len()).any(|known_line| known_line == line) {
                lines.extend_from_slice(&line);
                for parent in reader.load_commit(oid, |commit| commit.parents)? {
                    if !oids.contains(&parent) {
                        oids.push(parent);
                    }
                }
            }
        }
        Ok(None)
    }

    pub fn get_tip(&self) -> ObjectId {
        self.tip
    }

    /// About 4 KB. Use when the advertisement already lists a ref of the token's own scope.
    pub fn get_sparse_lines(&self) -> Bytes {
        self.sparse_lines.clone()
    }

    /// Returns whether the history may have commits that the dense lines omit.
    pub fn is_truncated(&self) -> bool {
        self.dense_lines.len() == DENSE_COMMIT_COUNT * self.line_length
    }

    /// Returns the one of `oids` that is the most recent commit in the dense lines.
    pub fn find_newest_commit(&self, oids: &[ObjectId]) -> Option<ObjectId> {
        let mut oids = oids.to_vec();
        oids.sort_unstable();
        let hex_length = self.tip.kind().len_in_hex();
        let parse_line = |line: &[u8]| ObjectId::from_hex(&line[4..][..hex_length]).ok();
        self.dense_lines
            .chunks(self.line_length)
            .filter_map(parse_line)
            .find(|oid| oids.binary_search(oid).is_ok())
    }

    /// Every recent commit, up to 209 KB with SHA-1. Use otherwise: a depth-1 clone has only one commit that can match.
    pub fn get_dense_lines(&self) -> Bytes {
        self.dense_lines.clone()
    }
}

/// Encoded `.have` lines for the commit samples of the packed history. Building them reads no object.
pub struct PackedHaveList {
    last_segment_id: u64,
    /// Accompanies [`HaveList::get_dense_lines`].
    pub dense_lines: Vec<u8>,
    /// Accompanies [`HaveList::get_sparse_lines`].
    pub sparse_lines: Vec<u8>,
    /// Replaces both kinds of sparse lines while no [`HaveList`] is available.
    pub fallback_lines: Vec<u8>,
}

impl PackedHaveList {
    /// Returns `previous` if it is current, and `None` if the repository has no segment.
    pub fn update_list(reader: &ObjectReader<'_>, previous: Option<Arc<Self>>) -> Result<Option<Arc<Self>>> {
        let history = reader.source.get_packed_history()?;
        let Some(segments @ [.., last_segment]) = history.as_ref().map(|history| history.get_segments())
        else {
            return Ok(None);
        };
        if previous.as_ref().is_some_and(|list| list.last_segment_id == last_segment.id) {
            return Ok(previous);
        }
        let sample: Vec<_> = segments.iter().flat_map(|segment| &segment.commit_sample).copied().collect();
        let encode_lines = |spacing: SampleSpacing| {
            let commits = spacing.select_commits(&sample, sample.last().map_or(0, |commit| commit.position));
            commits.iter().rev().flat_map(|commit| encode_have_line(&commit.oid)).collect()
        };
        Ok(Some(Arc::new(Self {
            last_segment_id: last_segment.id,
            dense_lines: encode_lines(SampleSpacing::STORED),
            sparse_lines: encode_lines(PACKED_SPARSE_SPACING),
            fallback_lines: encode_lines(SampleSpacing {
                min_gap: 1,
                gap_divisor: SPARSE_GAP_DIVISOR as u64,
            }),
        })))
    }
}

pub fn encode_have_line(oid: &ObjectId) -> Vec<u8> {
    let mut line = Vec::with_capacity(80);
    encode_ref_line(&mut line, ".have", oid);
    line
}

/// Follows all parents, because an earlier tip of the branch can be the second parent of a merge.
fn encode_recent_commits(reader: &ObjectReader<'_>, tip: &ObjectId) -> Result<Vec<u8>> {
    let mut lines = Vec::new();
    let mut queued_oids = OidSet::from_iter([*tip]);
    let mut queue = BinaryHeap::from([(0, *tip)]);
    for _ in 0..DENSE_COMMIT_COUNT {
        let Some((_, oid)) = queue.pop() else { break };
        lines.extend_from_slice(&encode_have_line(&oid));
        for parent in reader.load_commit(&oid, |commit| commit.parents)? {
            if queued_oids.insert(parent) {
                queue.push((reader.load_commit(&parent, |commit| commit.get_commit_time())?, parent));
            }
        }
    }
    Ok(lines)
}
