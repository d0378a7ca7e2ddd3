//! The expected refs of a repository, and the check of a listing against them.

use std::ops::Range;
use std::time::Instant;

use refquorum_types::ObjectId;

use crate::failure::{Failure, format_excerpt};
use crate::history::{Outcome, RefHistory, RefValue, UpdateTicket};

pub const MAIN_REF: &str = "refs/heads/main";

pub struct TrackedRef {
    pub name: String,
    /// `None` if another process writes the ref, so that any value is accepted.
    pub history: Option<RefHistory>,
}

impl TrackedRef {
    pub fn new(name: String, value: RefValue) -> Self {
        Self { name, history: Some(RefHistory::new(value)) }
    }

    pub fn get_history(&self) -> &RefHistory {
        self.history.as_ref().expect("only refs with a history are written")
    }

    pub fn check_read(&self, value: RefValue, sent_at: Instant) -> Result<(), Failure> {
        let result = self.history.as_ref().map_or(Ok(()), |history| history.check_read(value, sent_at));
        result.map_err(|failure| self.add_name(failure))
    }

    pub fn finish_update(&self, ticket: UpdateTicket, outcome: &Outcome) -> Result<(), Failure> {
        self.get_history().finish_update(ticket, outcome).map_err(|failure| self.add_name(failure))
    }

    fn add_name(&self, failure: Failure) -> Failure {
        match failure {
            Failure::Wrong(message) => Failure::Wrong(format!("{}: {message}", self.name)),
            other => other,
        }
    }
}

/// One line of a listing or an advertisement.
pub type ListedRef<'a> = Result<(&'a [u8], ObjectId), Failure>;

/// Every ref that the repository can have, sorted by name.
pub struct RefTable(Vec<TrackedRef>);

impl RefTable {
    pub fn new(mut refs: Vec<TrackedRef>) -> Self {
        refs.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        // Names that are allocated in order let the check of a listing read memory sequentially.
        let names: Vec<_> = refs.iter().map(|tracked| tracked.name.clone()).collect();
        refs.iter_mut().zip(names).for_each(|(tracked, name)| tracked.name = name);
        Self(refs)
    }

    pub fn get_ref(&self, index: usize) -> &TrackedRef {
        &self.0[index]
    }

    pub fn get_index(&self, name: &str) -> usize {
        self.find_index(name.as_bytes()).expect("the ref is in the table")
    }

    pub fn find_index(&self, name: &[u8]) -> Option<usize> {
        self.0.binary_search_by(|tracked| tracked.name.as_bytes().cmp(name)).ok()
    }

    pub fn find_range(&self, prefix: &str) -> Range<usize> {
        let start = self.0.partition_point(|tracked| tracked.name.as_str() < prefix);
        start..start + self.0[start..].partition_point(|tracked| tracked.name.starts_with(prefix))
    }

    /// Checks that `listing` is sorted, has no ref outside the ascending `indexes`, and gives each of
    /// those an allowed value. A ref that the listing omits counts as absent.
    pub fn check_listing<'a>(
        &self,
        indexes: impl IntoIterator<Item = usize>,
        listing: impl IntoIterator<Item = ListedRef<'a>>,
        sent_at: Instant,
    ) -> Result<(), Failure> {
        let mut expected_refs = indexes.into_iter().map(|index| &self.0[index]);
        for listed in listing {
            let (name, oid) = listed?;
            loop {
                match expected_refs.next().map(|tracked| (tracked, tracked.name.as_bytes().cmp(name))) {
                    Some((tracked, std::cmp::Ordering::Less)) => tracked.check_read(None, sent_at)?,
                    Some((tracked, std::cmp::Ordering::Equal)) => {
                        break tracked.check_read(Some(oid), sent_at)?;
                    }
                    _ => {
                        let name = format_excerpt(name);
                        return Err(Failure::Wrong(format!(
                            "listed ref {name} is unexpected or out of order"
                        )));
                    }
                }
            }
        }
        expected_refs.try_for_each(|tracked| tracked.check_read(None, sent_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::create_oid;

    #[test]
    fn accepts_only_the_expected_listing() {
        let table = RefTable::new(vec![
            TrackedRef::new("refs/b/3".into(), Some(create_oid(3))),
            TrackedRef::new("refs/b/1".into(), Some(create_oid(1))),
            TrackedRef::new("refs/b/2".into(), None),
            TrackedRef::new("refs/c/1".into(), Some(create_oid(4))),
            TrackedRef { name: "refs/b/4".into(), history: None },
        ]);
        let cases: [(&[(&str, u8)], bool); 10] = [
            (&[("refs/b/1", 1), ("refs/b/3", 3)], true),
            (&[("refs/b/1", 1), ("refs/b/3", 3), ("refs/b/4", 9)], true),
            (&[("refs/b/1", 1)], false),
            (&[("refs/b/3", 3)], false),
            (&[("refs/b/3", 3), ("refs/b/1", 1)], false),
            (&[("refs/b/1", 1), ("refs/b/3", 1)], false),
            (&[("refs/b/1", 1), ("refs/b/1", 1), ("refs/b/3", 3)], false),
            (&[("refs/b/1", 1), ("refs/b/2", 2), ("refs/b/3", 3)], false),
            (&[("refs/b/0", 1), ("refs/b/1", 1), ("refs/b/3", 3)], false),
            (&[("refs/b/1", 1), ("refs/b/3", 3), ("refs/c/1", 4)], false),
        ];
        for (lines, expected) in cases {
            let listing = lines.iter().map(|(name, byte)| Ok((name.as_bytes(), create_oid(*byte))));
            let result = table.check_listing(table.find_range("refs/b/"), listing, Instant::now());
            assert_eq!(result.is_ok(), expected, "lines={lines:?}, result={result:?}");
        }
    }
}
