//! The repositories in which a peer may have a vote or register that this node lacks.

use std::collections::BTreeMap;

use refquorum_types::{NodeId, RepositoryId};
use smallvec::SmallVec;

use super::Summary;

/// Each mark is the latest summary that the peer has reported.
#[derive(Default)]
pub(super) struct Marks(BTreeMap<RepositoryId, SmallVec<[(NodeId, Summary); 2]>>);

impl Marks {
    pub fn count_repositories(&self) -> usize {
        self.0.len()
    }

    pub fn get_mark(&self, repository: &RepositoryId, peer: NodeId) -> Option<Summary> {
        self.0.get(repository)?.iter().find(|(node, _)| *node == peer).map(|(_, summary)| *summary)
    }

    pub fn set_mark(&mut self, repository: RepositoryId, peer: NodeId, summary: Summary) {
        let marks = self.0.entry(repository).or_default();
        marks.retain(|(node, _)| *node != peer);
        marks.push((peer, summary));
    }

    pub fn remove_marks(&mut self, repository: &RepositoryId, predicate: impl Fn(NodeId, Summary) -> bool) {
        let Some(marks) = self.0.get_mut(repository) else { return };
        marks.retain(|(node, summary)| !predicate(*node, *summary));
        if marks.is_empty() {
            self.0.remove(repository);
        }
    }

    pub fn remove_peer(&mut self, peer: NodeId) {
        self.0.retain(|_, marks| {
            marks.retain(|(node, _)| *node != peer);
            !marks.is_empty()
        });
    }
}
