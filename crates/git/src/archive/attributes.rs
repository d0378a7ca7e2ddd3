//! The attributes that affect an archive, from the `.gitattributes` files above a path.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use gix_attributes::glob::pattern::Case;
use gix_attributes::glob::search::pattern::List;
use gix_attributes::search::{Attributes, MetadataCollection, Outcome};
use gix_attributes::{Search, StateRef};
use refquorum_types::ObjectId;

use super::conversion::{Conversion, LineEnding};
use crate::{ObjectReader, Result};

pub(super) const ATTRIBUTES_FILE_NAME: &str = ".gitattributes";
/// Git ignores a larger file.
const MAX_ATTRIBUTES_FILE_SIZE: u64 = 100 << 20;
/// The memory of the parsed patterns and attribute names, per byte of their file.
const MEMORY_PER_BYTE: usize = 128;
/// Matching this many bytes of a path against this many bytes of patterns has a traversal cost of 1.
const PATH_BYTES_PER_COST_UNIT: usize = 128;
const PATTERN_BYTES_PER_COST_UNIT: usize = 16;
const ATTRIBUTE_NAMES: [&str; 6] = ["export-ignore", "export-subst", "ident", "text", "crlf", "eol"];

pub(super) struct AttributeStack {
    search: Search,
    collection: MetadataCollection,
    outcome: Outcome,
    /// For each file in `search`, the depth of its directory, which is 0 for the root, and the size of the files up to it.
    files: Vec<(usize, usize)>,
}

impl AttributeStack {
    pub(super) fn new() -> Result<Self> {
        let (mut collection, mut outcome) = (MetadataCollection::default(), Outcome::default());
        let search = Search::new_globals(None::<PathBuf>, &mut Vec::new(), &mut collection)?;
        outcome.initialize_with_selection(&collection, ATTRIBUTE_NAMES);
        Ok(Self { search, collection, outcome, files: Vec::new() })
    }

    /// Adds the `.gitattributes` file `oid` of `directory`, which has `depth` components.
    pub(super) fn push_file(
        &mut self,
        reader: &ObjectReader<'_>,
        directory: &[u8],
        depth: usize,
        oid: &ObjectId,
    ) -> Result<()> {
        let entry = reader.get_entry(oid)?;
        if entry.header.size < MAX_ATTRIBUTES_FILE_SIZE {
            reader.charge_bytes(MEMORY_PER_BYTE * entry.header.size as usize + 2 * directory.len())?;
            let path = Path::new(OsStr::from_bytes(directory)).join(ATTRIBUTES_FILE_NAME);
            let patterns = List::from_bytes(
                &reader.resolve_entry(&entry)?.object.data,
                path,
                Some(Path::new("")),
                Attributes,
            )?;
            self.search.add_pattern_list(patterns, &mut self.collection, depth == 0);
            self.files.push((depth, self.get_total_size() + entry.header.size as usize));
        }
        Ok(())
    }

    fn get_total_size(&self) -> usize {
        self.files.last().map_or(0, |(_, total_size)| *total_size)
    }

    /// Returns the traversal cost of [`Self::find_conversion`].
    pub(super) fn estimate_match_cost(&self, path: &[u8]) -> usize {
        self.get_total_size() / PATTERN_BYTES_PER_COST_UNIT * path.len().div_ceil(PATH_BYTES_PER_COST_UNIT)
    }

    /// Returns `None` if `path`, which has `depth` components, has `export-ignore`. Paths must be passed in tree order.
    pub(super) fn find_conversion(
        &mut self,
        path: &[u8],
        depth: usize,
        is_directory: bool,
    ) -> Option<Conversion> {
        while self.files.pop_if(|(file_depth, _)| *file_depth >= depth).is_some() {
            self.search.pop_pattern_list();
        }
        self.outcome.initialize(&self.collection);
        self.search.pattern_matching_relative_path(
            path.into(),
            Case::Sensitive,
            Some(is_directory),
            &mut self.outcome,
        );
        let mut states = self.outcome.iter_selected().map(|found| found.assignment.state);
        let [export_ignore, export_subst, ident, text, crlf, eol] =
            ATTRIBUTE_NAMES.map(|_| states.next().unwrap_or(StateRef::Unspecified));
        let has_value =
            |state: StateRef<'_>, expected: &str| state.as_bstr().is_some_and(|value| value == expected);
        // `crlf` is the obsolete name of `text`.
        let line_ending = match if text.is_unspecified() { crlf } else { text } {
            text if text.is_unset() || !has_value(eol, "crlf") => LineEnding::Unchanged,
            text if has_value(text, "auto") => LineEnding::CrlfIfText,
            _ => LineEnding::Crlf,
        };
        let conversion =
            Conversion { expands_id: ident.is_set(), line_ending, expands_formats: export_subst.is_set() };
        (!export_ignore.is_set()).then_some(conversion)
    }
}
