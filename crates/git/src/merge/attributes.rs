//! The attribute `merge` of `.gitattributes`.

use gix_attributes::glob::pattern::Case;
use gix_attributes::glob::search::pattern::List;
use gix_attributes::search::{Attributes, MetadataCollection, Outcome};
use gix_attributes::{Search, StateRef};
use refquorum_types::ObjectId;

use super::objects::NewObjects;
use super::tree_edits::{Path, find_version, is_regular_file};
use crate::object::FileMode;
use crate::{ObjectKind, Result};

const MAX_ATTRIBUTES_SIZE: u64 = 256 << 10;
/// The memory of the parsed patterns, for [`crate::ObjectReader::charge_object`].
const PARSED_SIZE_FACTOR: u64 = 16;
const PARSING_COST_PER_BYTE: usize = 16;
/// For one byte of a pattern and one of a path.
const MATCHING_COST: usize = 4;

/// Returns whether a checkout of `root` merges `path` by lines. Without a conflict, `union` is the same as `text`.
pub(super) fn has_text_driver(objects: &NewObjects<'_>, root: ObjectId, path: &Path) -> Result<bool> {
    let (mut collection, mut tree, mut total_size) = (MetadataCollection::default(), root, 0);
    let mut search = Search::new_globals(None::<&str>, &mut Vec::new(), &mut collection)?;
    let joined_path = path.join(&b'/');
    for depth in 0..path.len() {
        if let Some((_, oid)) =
            find_version(objects, tree, &[b".gitattributes".into()])?.filter(is_regular_file)
        {
            total_size += objects.find_size(&oid)?;
            if total_size > MAX_ATTRIBUTES_SIZE {
                return Ok(false);
            }
            objects.reader.charge_object(PARSED_SIZE_FACTOR * total_size)?;
            let text = objects.load_data(&oid, ObjectKind::Blob)?;
            objects.budget.charge_cost(PARSING_COST_PER_BYTE * text.len())?;
            let mut list = List::from_bytes(&text, ".gitattributes".into(), None, Attributes)?;
            // The match cannot be interrupted. A pattern with a wildcard may be tried at each byte of the path.
            let patterns = list.patterns.iter().map(|mapping| &mapping.pattern.text);
            let wildcard_length: usize =
                patterns.filter(|text| text.contains(&b'*')).map(|text| text.len()).sum();
            objects
                .budget
                .charge_cost(MATCHING_COST * (wildcard_length + list.patterns.len()) * joined_path.len())?;
            list.base = (depth > 0).then(|| [&path[..depth].join(&b'/')[..], b"/"].concat().into());
            search.add_pattern_list(list, &mut collection, depth == 0);
        }
        match find_version(objects, tree, &path[depth..=depth])? {
            Some((FileMode::TREE, oid)) => tree = oid,
            _ => break,
        }
    }
    let mut outcome = Outcome::default();
    outcome.initialize(&collection);
    search.pattern_matching_relative_path(joined_path[..].into(), Case::Sensitive, Some(false), &mut outcome);
    let mut assignments = outcome.iter().map(|found| found.assignment);
    Ok(match assignments.find(|assignment| assignment.name.as_str() == "merge").map(|found| found.state) {
        None | Some(StateRef::Set | StateRef::Unspecified) => true,
        Some(StateRef::Unset) => false,
        Some(StateRef::Value(driver)) => driver.as_bstr() == "text" || driver.as_bstr() == "union",
    })
}
