//! Overlap queries on maps keyed by name.

use std::collections::btree_map::{BTreeMap, Entry, Range};
use std::ops::{self, Bound};

use refquorum_types::{RefName, iterate_ancestors};
use smallvec::SmallVec;

/// Iterates over the directory prefixes of `name`, and then `name` itself.
pub(crate) fn iterate_covering_names(name: &str) -> impl Iterator<Item = &str> {
    iterate_ancestors(name).chain([name])
}

/// Summarizes the names that a map has held, so that an overlap query omits most of its searches.
/// It has false positives, and no false negatives.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct NameFilter {
    /// One bit for each byte length, modulo 64.
    length_mask: u64,
    max_slash_count: usize,
}

impl NameFilter {
    pub fn add_name(&mut self, name: &str) {
        self.length_mask |= 1 << (name.len() % 64);
        self.max_slash_count = self.max_slash_count.max(count_slashes(name));
    }

    pub fn may_contain(self, name: &str) -> bool {
        self.length_mask & 1 << (name.len() % 64) != 0
    }

    /// Returns the prefix of the descendants of `name`, unless no name is deep enough to be one.
    pub fn find_descendant_prefix(self, name: &str) -> Option<String> {
        (count_slashes(name) < self.max_slash_count).then(|| [name, "/"].concat())
    }
}

fn count_slashes(name: &str) -> usize {
    name.bytes().filter(|byte| *byte == b'/').count()
}

/// An ordered map with overlap queries.
#[derive(Debug)]
pub(crate) struct NameMap<V> {
    entries: BTreeMap<RefName, V>,
    filter: NameFilter,
}

impl<V> Default for NameMap<V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), filter: NameFilter::default() }
    }
}

impl<V> FromIterator<(RefName, V)> for NameMap<V> {
    fn from_iter<I: IntoIterator<Item = (RefName, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        entries.into_iter().for_each(|(name, value)| map.insert_value(name, value));
        map
    }
}

impl<V> NameMap<V> {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_key_value(&self, name: &str) -> Option<(&RefName, &V)> {
        self.filter.may_contain(name).then(|| self.entries.get_key_value(name))?
    }

    pub fn get_value_mut(&mut self, name: &RefName) -> Option<&mut V> {
        self.entries.get_mut(name)
    }

    pub fn get_entry(&mut self, name: RefName) -> Entry<'_, RefName, V> {
        if self.is_empty() {
            self.filter = NameFilter::default();
        }
        self.filter.add_name(name.as_str());
        self.entries.entry(name)
    }

    pub fn insert_value(&mut self, name: RefName, value: V) {
        self.get_entry(name).insert_entry(value);
    }

    pub fn remove_name(&mut self, name: &RefName) {
        self.entries.remove(name);
    }

    pub fn remove_descendants(&mut self, name: &RefName) {
        let descendants =
            self.iterate_overlapping(name).filter(|(other, _)| other.as_str().len() > name.as_str().len());
        for descendant in descendants.map(|(other, _)| other.clone()).collect::<Vec<_>>() {
            self.entries.remove(&descendant);
        }
    }

    pub fn retain_entries(&mut self, predicate: impl FnMut(&RefName, &mut V) -> bool) {
        self.entries.retain(predicate);
    }

    /// Iterates over the entries whose names overlap `name`.
    pub fn iterate_overlapping<'a>(
        &'a self,
        name: &'a RefName,
    ) -> impl Iterator<Item = (&'a RefName, &'a V)> {
        let descendants = self.filter.find_descendant_prefix(name.as_str()).map(|prefix| {
            self.iterate_from(&prefix).take_while(|(other, _)| name.covers_name(other.as_str()))
        });
        iterate_covering_names(name.as_str())
            .filter_map(|other| self.get_key_value(other))
            .chain(descendants.into_iter().flatten())
    }

    fn iterate_from<'a>(&'a self, start: &str) -> Range<'a, RefName, V> {
        self.entries.range::<str, _>((Bound::Included(start), Bound::Unbounded))
    }
}

/// Returns the names, sorted, without those that lie in the directory of another.
pub(crate) fn compute_minimal_cover(names: impl IntoIterator<Item = RefName>) -> Vec<RefName> {
    let mut names: Vec<RefName> = names.into_iter().collect();
    names.sort_unstable();
    names.dedup();
    let has_no_ancestor =
        |name: &&RefName| !iterate_ancestors(name.as_str()).any(|other| contains_name(&names, other));
    names.iter().filter(has_no_ancestor).cloned().collect()
}

/// Returns whether `name` is one of `sorted_names` or lies in the directory of one.
pub(crate) fn is_covered(sorted_names: &[RefName], name: &RefName) -> bool {
    iterate_covering_names(name.as_str()).any(|other| contains_name(sorted_names, other))
}

fn contains_name(sorted_names: &[RefName], name: &str) -> bool {
    sorted_names.binary_search_by(|other| other.as_str().cmp(name)).is_ok()
}

/// Maps each name to the keys of the items that involve it.
#[derive(Debug)]
pub(crate) struct NameIndex<K>(NameMap<SmallVec<[K; 1]>>);

impl<K> Default for NameIndex<K> {
    fn default() -> Self {
        Self(NameMap::default())
    }
}

impl<K: Copy + Ord> NameIndex<K> {
    pub fn insert_key<'a>(&mut self, names: impl IntoIterator<Item = &'a RefName>, key: K) {
        for name in names {
            self.0.get_entry(name.clone()).or_default().push(key);
        }
    }

    pub fn remove_key<'a>(&mut self, names: impl IntoIterator<Item = &'a RefName>, key: K) {
        for name in names {
            let Some(keys) = self.0.get_value_mut(name) else { continue };
            keys.retain(|other| *other != key);
            if keys.is_empty() {
                self.0.remove_name(name);
            }
        }
    }

    /// Returns the keys of exactly `name`.
    pub fn get_keys(&self, name: &RefName) -> &[K] {
        self.0.get_key_value(name.as_str()).map_or(&[], |(_, keys)| keys)
    }

    /// Returns the distinct keys, sorted, whose names overlap one of `names`.
    pub fn find_overlapping<'a>(&self, names: impl IntoIterator<Item = &'a RefName>) -> SmallVec<[K; 4]> {
        let mut found_keys = SmallVec::<[K; 4]>::new();
        if !self.0.is_empty() {
            for name in names {
                found_keys.extend(self.0.iterate_overlapping(name).flat_map(|(_, keys)| keys).copied());
            }
            found_keys.sort_unstable();
            found_keys.dedup();
        }
        found_keys
    }

    /// Iterates over the keys whose names start with `prefix` or are a directory prefix of it.
    pub fn iterate_prefix<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = K> {
        self.iterate_while(prefix, move |name| name.starts_with(prefix))
    }

    /// Iterates over the keys whose names are in `range` or are a directory prefix of its start.
    pub fn iterate_range<'a>(&'a self, range: &'a ops::Range<String>) -> impl Iterator<Item = K> {
        self.iterate_while(&range.start, |name| name < range.end.as_str())
    }

    fn iterate_while<'a>(
        &'a self,
        start: &'a str,
        is_match: impl Fn(&str) -> bool,
    ) -> impl Iterator<Item = K> {
        let matches = self.0.iterate_from(start).take_while(move |(name, _)| is_match(name.as_str()));
        let ancestors = iterate_ancestors(start).filter_map(|name| self.0.get_key_value(name));
        ancestors.chain(matches).flat_map(|(_, keys)| keys).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_same_overlaps_as_a_scan() {
        let long_name = format!("a/{}", "b".repeat(63));
        let names =
            ["a", "a-b", "a/b", "a/b/c", "a/bc", "b", "b/c/d/e", &long_name].map(RefName::from_trusted);
        let mut map = NameMap::default();
        for subset in 0..1 << names.len() {
            let members = || names.iter().enumerate().filter(|(index, _)| subset >> index & 1 == 1);
            map.retain_entries(|_, _| false);
            members().for_each(|(index, name)| map.insert_value(name.clone(), index));
            for name in &names {
                let mut actual: Vec<_> = map.iterate_overlapping(name).map(|(_, index)| *index).collect();
                actual.sort_unstable();
                let expected =
                    members().filter(|(_, other)| other.overlaps_name(name)).map(|(index, _)| index);
                assert_eq!(actual, expected.collect::<Vec<_>>(), "subset={subset:b}, name={name}");
            }
        }
    }
}
