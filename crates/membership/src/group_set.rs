//! A set of groups that is small enough for a heartbeat.

use refquorum_types::GroupId;
use serde::{Deserialize, Serialize};

/// A bitmap of groups, without trailing zero bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSet(Vec<u8>);

impl GroupSet {
    pub(crate) fn insert_group(&mut self, group: GroupId) {
        let index = group.0 as usize / 8;
        self.0.resize(self.0.len().max(index + 1), 0);
        self.0[index] |= 1 << (group.0 % 8);
    }

    pub fn contains_group(&self, group: GroupId) -> bool {
        self.0.get(group.0 as usize / 8).is_some_and(|byte| byte & (1 << (group.0 % 8)) != 0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_groups(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = GroupId> {
        let bytes = (0..).step_by(8).zip(&self.0).filter(|(_, byte)| **byte != 0);
        bytes.flat_map(|(first, _)| first..first + 8).map(GroupId).filter(|group| self.contains_group(*group))
    }
}

impl FromIterator<GroupId> for GroupSet {
    fn from_iter<I: IntoIterator<Item = GroupId>>(groups: I) -> Self {
        let mut set = Self::default();
        groups.into_iter().for_each(|group| set.insert_group(group));
        set
    }
}
