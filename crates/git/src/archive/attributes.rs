//! The attributes that affect an archive, from the `.gitattributes` files above a path.
//!
//! The search of `gix-attributes` has no bound and cannot be cancelled, so only its parser and its patterns are used.

use foldhash::HashMap;
use gix_attributes::glob::pattern::{Case, Mode};
use gix_attributes::glob::{Pattern, wildmatch};
use gix_attributes::parse::Kind;
use gix_attributes::{AssignmentRef, StateRef};
use refquorum_types::ObjectId;
use smallvec::SmallVec;

use super::conversion::{Conversion, LineEnding};
use crate::diff::TraversalCost;
use crate::error::check_limit;
use crate::memory::PeakSize;
use crate::{MAX_BUFFERED_OBJECT_SIZE, ObjectReader, Result};

pub(super) const ATTRIBUTES_FILE_NAME: &str = ".gitattributes";
/// Git ignores a file or a line of this size.
const MIN_IGNORED_FILE_SIZE: u64 = 100 << 20;
const MIN_IGNORED_LINE_LENGTH: usize = 2048;
/// Bounds the rules and macros above one path. It allows about 200,000 ordinary lines.
const MAX_ATTRIBUTES_MEMORY: u64 = 32 << 20;
const BYTES_PER_MACRO: usize = 256;
const PARSING_COST_PER_BYTE: usize = 8;
/// A comparison or a search of this many bytes, or this many steps of a wildcard match, has a traversal cost of 1.
const COMPARED_BYTES_PER_COST_UNIT: usize = 128;
const SEARCHED_BYTES_PER_COST_UNIT: usize = 4;
const STEPS_PER_COST_UNIT: usize = 16;
const COST_PER_SEARCH: usize = 8;
/// Ordinary matches take far fewer steps than their worst case. Each step of it beyond this count costs 1.
const MAX_DISCOUNTED_STEP_COUNT: usize = 4096;
/// Their indexes are their ids.
const ATTRIBUTE_NAMES: [&str; 6] = ["export-ignore", "export-subst", "ident", "text", "crlf", "eol"];
const BUILT_IN_MACROS: &[u8] = b"[attr]binary -text";

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unspecified,
    Set,
    Unset,
    Auto,
    Crlf,
    Input,
    OtherValue,
}

type AttributeId = u32;
type Assignments = SmallVec<[(AttributeId, State); 2]>;

struct Rule {
    pattern: Pattern,
    assignments: Assignments,
}

struct AttributesFile {
    /// The number of components of its directory, and the length of that path with its final slash.
    depth: usize,
    prefix_length: usize,
    rules: Vec<Rule>,
    /// The memory of this file and of those above it.
    total_size: usize,
}

pub(super) struct AttributeStack<'a> {
    reader: ObjectReader<'a>,
    /// The ids of [`ATTRIBUTE_NAMES`] and of the macros. Any other attribute is dropped.
    ids: HashMap<String, AttributeId>,
    macros: HashMap<AttributeId, Assignments>,
    files: Vec<AttributesFile>,
    /// For the current path, the state of each id, and the ids that have one.
    states: Vec<Option<State>>,
    assigned_ids: Vec<AttributeId>,
    peak_size: PeakSize,
}

/// Visits the valid lines like Git in a blob: a NUL ends the content, and a byte order mark is part of a pattern.
fn visit_lines(
    reader: &ObjectReader<'_>,
    content: &[u8],
    mut visit_line: impl FnMut(Kind, &[AssignmentRef<'_>]) -> Result<()>,
) -> Result<()> {
    let content = &content[..memchr::memchr(0, content).unwrap_or(content.len())];
    for line in content.split(|byte| *byte == b'\n').filter(|line| line.len() < MIN_IGNORED_LINE_LENGTH) {
        reader.check_cancellation()?;
        // The parser would skip a byte order mark at the start of its input.
        let input = [b" ", line].concat();
        if let Some(Ok((kind, assignments, _))) = gix_attributes::parse(&input).next()
            && let Ok(assignments) = assignments.collect::<Result<Vec<_>, _>>()
        {
            visit_line(kind, &assignments)?;
        }
    }
    Ok(())
}

/// Returns a length that covers the wildcard, escape or bracket expression at the start of `text`, and splits no other one.
fn measure_wildcard(text: &[u8]) -> usize {
    let members_start = match text {
        [b'\\', _, ..] => return 2,
        [b'[', b'!' | b'^', ..] => 2,
        [b'[', ..] => 1,
        _ => return 1,
    };
    // The first member can be `]`.
    let end = (members_start + 1..text.len()).find(|index| text[*index] == b']');
    match end {
        Some(end) if memchr::memchr2(b'[', b'\\', &text[1..end]).is_none() => end + 1,
        // After a class or an escape, any `]` may be a member, but no bracket expression ends after the last one.
        _ => memchr::memrchr(b']', text).map_or(text.len(), |index| index + 1),
    }
}

/// Returns whether `subject` has, in their order, the parts of the pattern `text` between its wildcards, escapes and bracket
/// expressions. Their outer slashes are optional, because `**/` can match nothing.
fn contains_literals(cost: &mut TraversalCost, mut text: &[u8], mut subject: &[u8]) -> Result<bool> {
    cost.charge_units((text.len() + subject.len()) / SEARCHED_BYTES_PER_COST_UNIT)?;
    while !text.is_empty() {
        let end = text.iter().position(|byte| matches!(byte, b'*' | b'?' | b'[' | b'\\'));
        let (part, remainder) = text.split_at(end.unwrap_or(text.len()));
        text = remainder.get(measure_wildcard(remainder)..).unwrap_or_default();
        let part = part.strip_prefix(b"/").unwrap_or(part);
        let literal = part.strip_suffix(b"/").unwrap_or(part);
        if !literal.is_empty() {
            cost.charge_units(COST_PER_SEARCH)?;
            let Some(index) = memchr::memmem::find(subject, literal) else { return Ok(false) };
            subject = &subject[index + literal.len()..];
        }
    }
    Ok(true)
}

impl Rule {
    /// Charges the worst case of each step before it runs. `name` is the last component of `path`.
    fn match_path(
        &self,
        cost: &mut TraversalCost,
        path: &[u8],
        name: &[u8],
        is_directory: bool,
    ) -> Result<bool> {
        let Pattern { text, mode, first_wildcard_pos } = &self.pattern;
        let subject =
            if mode.contains(Mode::NO_SUB_DIR) && !mode.contains(Mode::ABSOLUTE) { name } else { path };
        cost.charge_units(1 + (text.len() + subject.len()) / COMPARED_BYTES_PER_COST_UNIT)?;
        if let Some(index) = *first_wildcard_pos
            && !mode.contains(Mode::ENDS_WITH)
            && subject.starts_with(&text[..index])
        {
            if !contains_literals(cost, &text[index..], &subject[index..])? {
                return Ok(false);
            }
            let step_count = (text.len() - index) * (subject.len() - index);
            let discounted_count = step_count.min(MAX_DISCOUNTED_STEP_COUNT);
            cost.charge_units(discounted_count / STEPS_PER_COST_UNIT + step_count - discounted_count)?;
        }
        Ok(self.pattern.matches_repo_relative_path(
            path.into(),
            Some(path.len() - name.len()).filter(|offset| *offset > 0),
            Some(is_directory),
            Case::Sensitive,
            wildmatch::Mode::NO_MATCH_SLASH_LITERAL,
        ))
    }
}

impl<'a> AttributeStack<'a> {
    pub(super) fn new(reader: ObjectReader<'a>) -> Result<Self> {
        let ids = ATTRIBUTE_NAMES.into_iter().map(String::from).zip(0..).collect();
        let (macros, files, states, assigned_ids, peak_size) = Default::default();
        let mut stack = Self { reader, ids, macros, files, states, assigned_ids, peak_size };
        stack.push_content(BUILT_IN_MACROS, 0, 0).map(|()| stack)
    }

    /// Adds the `.gitattributes` file `oid` of `directory`, which has `depth` components.
    pub(super) fn push_file(
        &mut self,
        cost: &mut TraversalCost,
        directory: &[u8],
        depth: usize,
        oid: &ObjectId,
    ) -> Result<()> {
        let entry = self.reader.get_entry(oid)?;
        if entry.header.size >= MIN_IGNORED_FILE_SIZE {
            return Ok(());
        }
        check_limit("max_attributes_size", MAX_BUFFERED_OBJECT_SIZE, entry.header.size)?;
        cost.charge_units(PARSING_COST_PER_BYTE * entry.header.size as usize)?;
        let prefix_length = directory.len() + usize::from(depth > 0);
        self.push_content(&self.reader.resolve_entry(&entry)?.object.data, depth, prefix_length)
    }

    fn push_content(&mut self, content: &[u8], depth: usize, prefix_length: usize) -> Result<()> {
        let Self { reader, ids, macros, files, peak_size, .. } = self;
        let (mut total_size, mut rules) = (files.last().map_or(0, |file| file.total_size), Vec::new());
        let mut charge_memory = |byte_count: usize| {
            total_size += byte_count;
            check_limit("max_attributes_memory", MAX_ATTRIBUTES_MEMORY, total_size as u64)?;
            reader.charge_bytes(peak_size.record_size(total_size))
        };
        // Only the root may define a macro, also after its use.
        if depth == 0 {
            visit_lines(reader, content, |kind, _| {
                let (Kind::Macro(name), next_id) = (kind, ids.len() as AttributeId) else { return Ok(()) };
                ids.entry(name.as_str().into()).or_insert(next_id);
                charge_memory(BYTES_PER_MACRO + name.as_str().len())
            })?;
        }
        visit_lines(reader, content, |kind, assignments| {
            let select_assignment = |AssignmentRef { name, state }: &AssignmentRef<'_>| {
                Some((*ids.get(name.as_str())?, classify_state(*state)))
            };
            let assignments: Assignments = assignments.iter().filter_map(select_assignment).collect();
            let heap_size = if assignments.spilled() { 2 * size_of_val(&assignments[..]) } else { 0 };
            match kind {
                Kind::Macro(name) if depth == 0 => {
                    charge_memory(heap_size)?;
                    macros.insert(ids[name.as_str()], assignments);
                }
                Kind::Pattern(pattern) if !assignments.is_empty() => {
                    charge_memory(2 * size_of::<Rule>() + pattern.text.len() + heap_size)?;
                    rules.push(Rule { pattern, assignments });
                }
                _ => {}
            }
            Ok(())
        })?;
        files.push(AttributesFile { depth, prefix_length, rules, total_size });
        self.states.resize(self.ids.len(), None);
        Ok(())
    }

    /// Returns `None` if `path`, which has `depth` components, has `export-ignore`. Paths must be passed in tree order.
    pub(super) fn find_conversion(
        &mut self,
        cost: &mut TraversalCost,
        path: &[u8],
        depth: usize,
        is_directory: bool,
    ) -> Result<Option<Conversion>> {
        while self.files.pop_if(|file| file.depth >= depth).is_some() {}
        self.assign_states(cost, path, is_directory)?;
        let [export_ignore, export_subst, ident, text, crlf, eol] =
            std::array::from_fn(|id| self.states[id].unwrap_or(State::Unspecified));
        // `crlf` is the obsolete name of `text`.
        let is_valid_text = matches!(text, State::Set | State::Unset | State::Auto | State::Input);
        let line_ending = match (if is_valid_text { text } else { crlf }, eol) {
            (State::Unset, _) => LineEnding::Unchanged,
            (State::Auto, State::Crlf) => LineEnding::CrlfIfText,
            (_, State::Crlf) => LineEnding::Crlf,
            _ => LineEnding::Unchanged,
        };
        let conversion = Conversion {
            expands_id: ident == State::Set,
            line_ending,
            expands_formats: export_subst == State::Set,
        };
        Ok((export_ignore != State::Set).then_some(conversion))
    }

    /// The last assignment in the deepest file decides.
    fn assign_states(&mut self, cost: &mut TraversalCost, path: &[u8], is_directory: bool) -> Result<()> {
        self.assigned_ids.drain(..).for_each(|id| self.states[id as usize] = None);
        let name = &path[memchr::memrchr(b'/', path).map_or(0, |index| index + 1)..];
        let mut pending = SmallVec::<[_; 8]>::new();
        for file in self.files.iter().rev() {
            for rule in file.rules.iter().rev() {
                self.reader.check_cancellation()?;
                if rule.match_path(cost, &path[file.prefix_length..], name, is_directory)? {
                    pending.extend(rule.assignments.iter().copied());
                }
                while let Some((id, state)) = pending.pop() {
                    cost.charge_units(1)?;
                    if self.states[id as usize].is_none() {
                        self.states[id as usize] = Some(state);
                        self.assigned_ids.push(id);
                        pending.extend(
                            self.macros
                                .get(&id)
                                .filter(|_| state == State::Set)
                                .into_iter()
                                .flatten()
                                .copied(),
                        );
                    }
                }
            }
        }
        Ok(())
    }
}

fn classify_state(state: StateRef<'_>) -> State {
    match state {
        StateRef::Unspecified => State::Unspecified,
        StateRef::Set => State::Set,
        StateRef::Unset => State::Unset,
        StateRef::Value(value) => match value.as_bstr() {
            text if text == "auto" => State::Auto,
            text if text == "crlf" => State::Crlf,
            text if text == "input" => State::Input,
            _ => State::OtherValue,
        },
    }
}
