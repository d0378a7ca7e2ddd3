//! The recent changes of this node by group, so that it reads each from the index once, and not once per peer.

use std::collections::VecDeque;
use std::io;

use foldhash::{HashMap, HashSet};
use refquorum_storage::Change;
use refquorum_types::{GroupId, LogPosition};

const PAGE_SIZE: usize = 4096;

/// The list of [`refquorum_storage::Storage::list_changes`].
pub(crate) trait ChangeSource {
    fn get_indexed_position(&self) -> LogPosition;

    fn list_changes(&self, after: LogPosition, limit: usize) -> io::Result<Vec<Change>>;
}

impl ChangeSource for refquorum_storage::Storage {
    fn get_indexed_position(&self) -> LogPosition {
        self.get_indexed_position()
    }

    fn list_changes(&self, after: LogPosition, limit: usize) -> io::Result<Vec<Change>> {
        self.list_changes(after, limit)
    }
}

pub(crate) struct FeedPage {
    /// The latest change of each repository in the page.
    pub changes: Vec<Change>,
    /// The page covers the changes up to here.
    pub end: LogPosition,
    /// Whether the page covers any change, even one of another group.
    pub has_changes: bool,
    pub is_last: bool,
}

/// Holds the changes after `start`, up to `end`.
pub(crate) struct ChangeFeed {
    start: LogPosition,
    end: LogPosition,
    last_change_position: LogPosition,
    /// Each queue is sorted by position, and is not empty.
    changes: HashMap<GroupId, VecDeque<Change>>,
    /// The group of each change, oldest first.
    groups: VecDeque<GroupId>,
}

/// Reads the changes of all groups after `start` from the index.
fn read_stored_page(source: &impl ChangeSource, start: LogPosition) -> io::Result<FeedPage> {
    let indexed_position = source.get_indexed_position();
    let changes = source.list_changes(start, PAGE_SIZE)?;
    let (last_position, is_last) =
        (changes.last().map_or(start, |last| last.position), changes.len() < PAGE_SIZE);
    let end = if is_last { last_position.max(indexed_position) } else { last_position };
    Ok(FeedPage { has_changes: !changes.is_empty(), changes, end, is_last })
}

impl ChangeFeed {
    pub fn new(start: LogPosition) -> Self {
        Self {
            start,
            end: start,
            last_change_position: start,
            changes: HashMap::default(),
            groups: VecDeque::new(),
        }
    }

    /// Returns the next changes after `start` in the groups that pass the filter from `create_filter`, which is called
    /// after the changes are read. The feed keeps `capacity` changes; an older `start` needs a scan of the index.
    pub fn read_page<F: Fn(GroupId) -> bool>(
        &mut self,
        source: &impl ChangeSource,
        start: LogPosition,
        capacity: usize,
        create_filter: impl FnOnce() -> io::Result<F>,
    ) -> io::Result<FeedPage> {
        self.append_changes(source, capacity)?;
        if start < self.start {
            let (mut page, is_selected) = (read_stored_page(source, start)?, create_filter()?);
            page.changes.retain(|change| is_selected(change.repository.group));
            return Ok(page);
        }
        let (is_selected, mut changes) = (create_filter()?, Vec::new());
        for (_, queue) in self.changes.iter().filter(|(group, _)| is_selected(**group)) {
            changes.extend(
                queue.range(queue.partition_point(|change| change.position <= start)..).take(PAGE_SIZE),
            );
        }
        changes.sort_unstable_by_key(|change| change.position);
        changes.truncate(PAGE_SIZE);
        let is_last = changes.len() < PAGE_SIZE;
        let end = changes.last().filter(|_| !is_last).map_or(self.end.max(start), |last| last.position);
        let mut repositories = HashSet::default();
        let changes = changes.into_iter().rev().filter(|change| repositories.insert(&change.repository));
        Ok(FeedPage {
            changes: changes.cloned().collect(),
            end,
            has_changes: self.last_change_position > start,
            is_last,
        })
    }

    fn append_changes(&mut self, source: &impl ChangeSource, capacity: usize) -> io::Result<()> {
        loop {
            let page = read_stored_page(source, self.end)?;
            for change in page.changes {
                self.last_change_position = change.position;
                self.groups.push_back(change.repository.group);
                self.changes.entry(change.repository.group).or_default().push_back(change);
            }
            self.end = page.end;
            while self.groups.len() > capacity {
                self.remove_oldest_change();
            }
            if page.is_last {
                return Ok(());
            }
        }
    }

    fn remove_oldest_change(&mut self) {
        let group = self.groups.pop_front().expect("the feed is not empty");
        let queue = self.changes.get_mut(&group).expect("each entry of groups has a change");
        self.start = queue.pop_front().expect("no queue is empty").position;
        if queue.is_empty() {
            self.changes.remove(&group);
        } else if queue.len() < queue.capacity() / 4 {
            queue.shrink_to(2 * queue.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use refquorum_types::{RepositoryId, RepositoryKey, RepositoryName};

    use super::*;

    #[derive(Default)]
    struct MemorySource {
        changes: BTreeMap<LogPosition, Change>,
        positions: HashMap<RepositoryId, LogPosition>,
        read_count: Cell<usize>,
    }

    impl MemorySource {
        fn record_change(&mut self, group: u32, number: u32) {
            let key = RepositoryKey::CatalogEntry(RepositoryName::parse_str(&format!("a/{number}")).unwrap());
            let (repository, position) =
                (RepositoryId { group: GroupId(group), key }, LogPosition(self.get_indexed_position().0 + 1));
            if let Some(previous) = self.positions.insert(repository.clone(), position) {
                self.changes.remove(&previous);
            }
            self.changes.insert(position, Change { position, repository, digest: position.0.into() });
        }
    }

    impl ChangeSource for MemorySource {
        fn get_indexed_position(&self) -> LogPosition {
            self.changes.keys().next_back().copied().unwrap_or_default()
        }

        fn list_changes(&self, after: LogPosition, limit: usize) -> io::Result<Vec<Change>> {
            let changes = self.changes.range(LogPosition(after.0 + 1)..).take(limit);
            let changes: Vec<_> = changes.map(|(_, change)| change.clone()).collect();
            self.read_count.set(self.read_count.get() + changes.len());
            Ok(changes)
        }
    }

    #[derive(Clone, Default)]
    struct Peer {
        cursor: LogPosition,
        digests: HashMap<RepositoryId, u128>,
    }

    impl Peer {
        fn poll_feed(
            &mut self,
            feed: &mut ChangeFeed,
            source: &MemorySource,
            capacity: usize,
            is_shared: impl Fn(GroupId) -> bool,
        ) {
            loop {
                let page = feed.read_page(source, self.cursor, capacity, || Ok(&is_shared)).unwrap();
                self.digests
                    .extend(page.changes.into_iter().map(|change| (change.repository, change.digest)));
                self.cursor = page.end;
                if page.is_last {
                    return;
                }
            }
        }
    }

    #[test]
    fn reports_the_latest_digest_of_each_shared_repository_at_any_capacity() {
        for capacity in [0, 3000, 100_000] {
            let (mut source, mut random) = (MemorySource::default(), SmallRng::seed_from_u64(1));
            (0..100).for_each(|number| source.record_change(number % 6, number));
            let (mut feed, mut peers) =
                (ChangeFeed::new(source.get_indexed_position()), vec![Peer::default(); 3]);
            for _ in 0..20 {
                for _ in 0..[0, 10, 2000, 16_000][random.random_range(0..4)] {
                    source.record_change(random.random_range(0..6), random.random_range(0..4000));
                }
                let index = random.random_range(0..3);
                let is_shared = |group: GroupId| group.0 as usize % 3 == index;
                peers[index].poll_feed(&mut feed, &source, capacity, is_shared);
                let expected = source.changes.values().filter(|change| is_shared(change.repository.group));
                let expected: HashMap<_, _> =
                    expected.map(|change| (change.repository.clone(), change.digest)).collect();
                assert!(peers[index].digests == expected, "capacity={capacity}, index={index}");
            }
        }
    }

    #[test]
    fn reads_each_change_once_for_a_thousand_peers() {
        let (mut source, mut feed) = (MemorySource::default(), ChangeFeed::new(LogPosition(0)));
        let mut peers = vec![Peer::default(); 1000];
        for number in 0..3000 {
            source.record_change(number % 200, number);
            let index = number % 1000;
            peers[index as usize].poll_feed(&mut feed, &source, 1000, |group| group.0 == index % 200);
        }
        assert_eq!(source.read_count.get(), 3000);
        assert_eq!(peers[999].digests.len(), 15);
    }
}
