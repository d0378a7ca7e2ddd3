//! The changes that the attributes `ident`, `eol` and `export-subst` make to a file.
//!
//! A file is converted in chunks, and read once for each of its class, its length and its bytes.

use memchr::{memchr, memchr2};
use refquorum_types::ObjectId;

use super::placeholders::Placeholders;
use crate::error::check_limit;
use crate::{MAX_BUFFERED_OBJECT_SIZE, Result};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum LineEnding {
    #[default]
    Unchanged,
    Crlf,
    CrlfIfText,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Conversion {
    pub(super) expands_id: bool,
    pub(super) line_ending: LineEnding,
    pub(super) expands_formats: bool,
}

pub(super) type VisitChunk<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;
/// Passes a whole content to its argument.
type ReadContent<'a> = &'a dyn Fn(VisitChunk<'_>) -> Result<()>;

pub(super) struct ConversionInput<'a> {
    pub(super) oid: &'a ObjectId,
    pub(super) read_content: ReadContent<'a>,
    pub(super) placeholders: Option<&'a Placeholders>,
    /// Gets the length of a keyword that is about to be buffered.
    pub(super) charge_length: &'a dyn Fn(usize) -> Result<()>,
}

impl Conversion {
    /// Replaces [`LineEnding::CrlfIfText`] by the line ending for `input`.
    pub(super) fn classify_content(self, input: &ConversionInput<'_>) -> Result<Self> {
        if self.line_ending != LineEnding::CrlfIfText {
            return Ok(self);
        }
        let mut statistics = TextStatistics::default();
        self.expand_ids(input, &mut |chunk| {
            statistics.count_bytes(chunk);
            Ok(())
        })?;
        let line_ending = if statistics.is_lf_text() { LineEnding::Crlf } else { LineEnding::Unchanged };
        Ok(Self { line_ending, ..self })
    }

    /// `self` must be a result of [`Self::classify_content`].
    pub(super) fn convert_content(self, input: &ConversionInput<'_>, output: VisitChunk<'_>) -> Result<()> {
        let read_lines = |output: VisitChunk<'_>| match self.line_ending {
            LineEnding::Unchanged => self.expand_ids(input, output),
            _ => convert_to_crlf(&|output| self.expand_ids(input, output), output),
        };
        let Some(placeholders) = input.placeholders.filter(|_| self.expands_formats) else {
            return read_lines(output);
        };
        let input = &ConversionInput { read_content: &read_lines, ..*input };
        expand_keywords(
            input,
            b"$Format:",
            |_, _| true,
            output,
            |format, output| placeholders.expand_format(format).map(|mut parts| parts.try_for_each(output)),
        )
    }

    fn expand_ids(self, input: &ConversionInput<'_>, output: VisitChunk<'_>) -> Result<()> {
        if !self.expands_id {
            return (input.read_content)(output);
        }
        let expansion = format!("$Id: {} $", input.oid);
        expand_keywords(input, b"$Id", is_git_id, output, |_, output| Some(output(expansion.as_bytes())))
    }
}

/// Passes the argument between each `prefix` and the next `$` to `expand_argument`, which writes the replacement of the
/// keyword, if it has one. `is_valid_start` gets the start of an argument, and the length that it has accepted before.
fn expand_keywords(
    input: &ConversionInput<'_>,
    prefix: &[u8],
    is_valid_start: impl Fn(&[u8], usize) -> bool,
    output: VisitChunk<'_>,
    expand_argument: impl Fn(&[u8], VisitChunk<'_>) -> Option<Result<()>>,
) -> Result<()> {
    // The bytes from the last `$`, as long as they can be the start of a keyword.
    let mut keyword = Vec::new();
    (input.read_content)(&mut |mut chunk| {
        while !chunk.is_empty() {
            let (text, remainder) = chunk.split_at(memchr(b'$', chunk).unwrap_or(chunk.len()));
            if keyword.is_empty() {
                output(text)?;
            } else {
                let checked_length = keyword.len().saturating_sub(prefix.len());
                (input.charge_length)(keyword.len() + text.len())?;
                keyword.extend_from_slice(text);
                let is_valid = prefix.starts_with(&keyword)
                    || keyword
                        .strip_prefix(prefix)
                        .is_some_and(|start| is_valid_start(start, checked_length));
                if !is_valid {
                    output(&keyword)?;
                    keyword.clear();
                }
                check_limit("max_keyword_length", MAX_BUFFERED_OBJECT_SIZE, keyword.len() as u64)?;
            }
            let [_, remainder @ ..] = remainder else { break };
            let result = keyword.strip_prefix(prefix).and_then(|argument| expand_argument(argument, output));
            let is_expanded = result.is_some();
            result.unwrap_or_else(|| output(&keyword))?;
            keyword.clear();
            keyword.extend((!is_expanded).then_some(b'$'));
            chunk = remainder;
        }
        Ok(())
    })?;
    output(&keyword)
}

/// Git keeps the `$Id: ... $` of another version control system, which has spaces inside.
fn is_git_id(argument: &[u8], checked_length: usize) -> bool {
    let inner_start = checked_length.saturating_sub(1).max(2);
    let inner = argument.get(inner_start..argument.len().saturating_sub(1)).unwrap_or_default();
    argument.is_empty()
        || argument[0] == b':' && !argument[checked_length..].contains(&b'\n') && !inner.contains(&b' ')
}

#[derive(Default)]
struct TextStatistics {
    has_cr_or_nul: bool,
    control_count: u64,
    printable_count: u64,
    last_byte: u8,
}

impl TextStatistics {
    fn count_bytes(&mut self, chunk: &[u8]) {
        self.has_cr_or_nul = self.has_cr_or_nul || memchr2(b'\r', 0, chunk).is_some();
        if self.has_cr_or_nul {
            return;
        }
        for byte in chunk {
            match byte {
                b'\n' => {}
                b'\x08' | b'\t' | b'\x0c' | b'\x1b' => self.printable_count += 1,
                _ if byte.is_ascii_control() => self.control_count += 1,
                _ => self.printable_count += 1,
            }
        }
        self.last_byte = chunk.last().copied().unwrap_or(self.last_byte);
    }

    /// Git's test for `text=auto`: no CR or NUL, and at most one control character per 128 others. A final Ctrl-Z is ignored.
    fn is_lf_text(&self) -> bool {
        !self.has_cr_or_nul
            && self.control_count - u64::from(self.last_byte == b'\x1a') <= self.printable_count / 128
    }
}

fn convert_to_crlf(read_content: ReadContent<'_>, output: VisitChunk<'_>) -> Result<()> {
    let mut follows_cr = false;
    read_content(&mut |chunk| {
        for line in chunk.split_inclusive(|byte| *byte == b'\n') {
            match line {
                [b'\n'] if follows_cr => output(line)?,
                [text @ .., b'\n'] if !text.ends_with(b"\r") => {
                    output(text).and_then(|()| output(b"\r\n"))?
                }
                _ => output(line)?,
            }
            follows_cr = line.ends_with(b"\r");
        }
        Ok(())
    })
}
