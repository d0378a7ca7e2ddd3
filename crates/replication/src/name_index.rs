//! Overlap queries on maps keyed by name.

use std::collections::BTreeMap;
use std::ops::Bound;

use refquorum_types::{RefName, iterate_ancestors};
use smallvec::SmallVec;

/// Iterates over the directory prefixes of `name`, and then `name` itself.
pub(crate) fn iterate_covering_names(name: &str) -> impl Iterator<Item = &str> {
    iterate_ancestors(name).chain([name])
}

/// Iterates over the entries of `map` whose names overlap `name`.
pub(crate) fn iterate_overlapping<'a, V>(
    map: &'a BTreeMap<RefName, V>,
    name: &'a RefName,
) -> impl Iterator<Item = (&'a RefName, &'a V)> {
    let directory = [name.as_str(), "/"].concat();
    let descendants = map
        .range::<str, _>((Bound::Included(directory.as_str()), Bound::Unbounded))
        .take_while(|(other, _)| name.covers(other.as_str()));
    iterate_covering_names(name.as_str()).filter_map(|other| map.get_key_value(other)).chain(descendants)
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
pub(crate) struct NameIndex<K>(BTreeMap<RefName, SmallVec<[K; 1]>>);

impl<K> Default for NameIndex<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Copy + Ord> NameIndex<K> {
    pub fn insert_key<'a>(&mut self, names: impl IntoIterator<Item = &'a RefName>, key: K) {
        for name in names {
            self.0.entry(name.clone()).or_default().push(key);
        }
    }

    pub fn remove_key<'a>(&mut self, names: impl IntoIterator<Item = &'a RefName>, key: K) {
        for name in names {
            let Some(keys) = self.0.get_mut(name) else { continue };
            keys.retain(|other| *other != key);
            if keys.is_empty() {
                self.0.remove(name);
            }
        }
    }

    /// Returns the distinct keys, sorted, whose names overlap one of `names`.
    pub fn find_overlapping<'a>(&self, names: impl IntoIterator<Item = &'a RefName>) -> SmallVec<[K; 4]> {
        let mut found_keys = SmallVec::<[K; 4]>::new();
        if !self.0.is_empty() {
            for name in names {
                found_keys.extend(iterate_overlapping(&self.0, name).flat_map(|(_, keys)| keys).copied());
            }
            found_keys.sort_unstable();
            found_keys.dedup();
        }
        found_keys
    }

    /// Iterates over the keys whose names start with `prefix` or are a directory prefix of it.
    pub fn iterate_prefix<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = K> {
        let matches = self
            .0
            .range::<str, _>((Bound::Included(prefix), Bound::Unbounded))
            .take_while(move |(name, _)| name.as_str().starts_with(prefix))
            .map(|(_, keys)| keys);
        iterate_ancestors(prefix).filter_map(|name| self.0.get(name)).chain(matches).flatten().copied()
    }
}
