//! The changes that the attributes `ident`, `eol` and `export-subst` make to a file.

use memchr::{memchr, memmem};
use refquorum_types::ObjectId;

use super::placeholders::Placeholders;
use crate::Result;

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

/// Gets the length that an output is about to reach.
type ChargeLength<'a> = &'a dyn Fn(usize) -> Result<()>;

impl Conversion {
    pub(super) fn convert_content(
        self,
        oid: &ObjectId,
        mut content: Vec<u8>,
        placeholders: Option<&Placeholders>,
        charge_length: ChargeLength<'_>,
    ) -> Result<Vec<u8>> {
        if self.expands_id {
            let expansion = format!("$Id: {oid} $");
            content = expand_keywords(&content, b"$Id", charge_length, |argument| {
                is_git_id(argument).then(|| vec![expansion.as_bytes()])
            })?;
        }
        if self.line_ending == LineEnding::Crlf
            || self.line_ending == LineEnding::CrlfIfText && is_lf_text(&content)
        {
            charge_length(2 * content.len())?;
            content = convert_to_crlf(&content);
        }
        if let Some(placeholders) = placeholders.filter(|_| self.expands_formats) {
            content = expand_keywords(&content, b"$Format:", charge_length, |format| {
                placeholders.expand_format(format)
            })?;
        }
        Ok(content)
    }
}

/// Replaces each `prefix` with its argument and closing `$` by the parts that `expand_argument` returns, if any.
fn expand_keywords<'a, Parts: IntoIterator<Item = &'a [u8]>>(
    mut content: &'a [u8],
    prefix: &[u8],
    charge_length: ChargeLength<'_>,
    expand_argument: impl Fn(&'a [u8]) -> Option<Parts>,
) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    while let Some(start) = memmem::find(content, prefix)
        && let Some(length) = memchr(b'$', &content[start + prefix.len()..])
    {
        let end = start + prefix.len() + length;
        let Some(parts) = expand_argument(&content[end - length..end]) else {
            output.extend_from_slice(&content[..end]);
            content = &content[end..];
            continue;
        };
        output.extend_from_slice(&content[..start]);
        content = &content[end + 1..];
        for part in parts {
            charge_length(output.len() + part.len() + content.len())?;
            output.extend_from_slice(part);
        }
    }
    output.extend_from_slice(content);
    Ok(output)
}

/// Git keeps the `$Id: ... $` of another version control system, which has spaces inside.
fn is_git_id(argument: &[u8]) -> bool {
    let inner = argument.get(2..argument.len().saturating_sub(1)).unwrap_or_default();
    argument.is_empty() || argument[0] == b':' && !argument.contains(&b'\n') && !inner.contains(&b' ')
}

/// Git's test for `text=auto`: no CR or NUL, and at most one control character per 128 others. A final Ctrl-Z is ignored.
fn is_lf_text(content: &[u8]) -> bool {
    let (mut control_count, mut printable_count) = (0usize, 0usize);
    for byte in content.strip_suffix(b"\x1a").unwrap_or(content) {
        match byte {
            b'\r' | 0 => return false,
            b'\n' => {}
            b'\x08' | b'\t' | b'\x0c' | b'\x1b' => printable_count += 1,
            _ if byte.is_ascii_control() => control_count += 1,
            _ => printable_count += 1,
        }
    }
    control_count <= printable_count / 128
}

fn convert_to_crlf(content: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(content.len());
    for line in content.split_inclusive(|byte| *byte == b'\n') {
        output.extend_from_slice(line);
        if line.ends_with(b"\n") && !line.ends_with(b"\r\n") {
            output.insert(output.len() - 1, b'\r');
        }
    }
    output
}
