//! Commits and annotated tags.

use std::fmt::{self, Write};

use refquorum_types::{ObjectFormat, ObjectId};
use smallvec::SmallVec;

use super::parse_oid;
use crate::{ObjectKind, SyntaxError};

/// A parsed commit. Identity lines are not validated, because real histories have malformed ones.
/// The value of an absent one is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit<'a> {
    pub tree: ObjectId,
    pub parents: SmallVec<[ObjectId; 2]>,
    pub author: &'a [u8],
    pub committer: &'a [u8],
    has_identity_headers: bool,
    /// The headers after `committer`, the blank line and the message.
    remainder: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tag<'a> {
    pub target: ObjectId,
    pub target_kind: ObjectKind,
    pub name: &'a [u8],
}

/// The value of an `author`, `committer` or `tagger` header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature {
    pub name: String,
    pub email: String,
    pub unix_seconds: i64,
    pub utc_offset_minutes: i16,
}

/// Removes the first line of `input` and returns its value, if the line starts with `prefix`.
fn take_header<'a>(input: &mut &'a [u8], prefix: &[u8]) -> Option<&'a [u8]> {
    let suffix = input.strip_prefix(prefix)?;
    let end = memchr::memchr(b'\n', suffix)?;
    *input = &suffix[end + 1..];
    Some(&suffix[..end])
}

impl<'a> Commit<'a> {
    pub fn parse_bytes(format: ObjectFormat, mut data: &'a [u8]) -> Result<Self, SyntaxError> {
        let tree = take_header(&mut data, b"tree ")
            .and_then(|hex| parse_oid(format, hex))
            .ok_or(SyntaxError("missing or invalid tree header"))?;
        let mut parents = SmallVec::new();
        while let Some(hex) = take_header(&mut data, b"parent ") {
            parents.push(parse_oid(format, hex).ok_or(SyntaxError("invalid parent header"))?);
        }
        if data.is_empty() || data.starts_with(b"parent ") {
            return Err(SyntaxError("the headers end before the author header"));
        }
        let author = take_header(&mut data, b"author ");
        while take_header(&mut data, b"author ").is_some() {}
        let committer = take_header(&mut data, b"committer ");
        Ok(Self {
            tree,
            parents,
            author: author.unwrap_or_default(),
            committer: committer.unwrap_or_default(),
            has_identity_headers: author.is_some() && committer.is_some(),
            remainder: data,
        })
    }

    /// Git parses a commit without these headers, but its fsck rejects it.
    pub(crate) fn check_identity_headers(&self) -> Result<(), SyntaxError> {
        if self.has_identity_headers {
            Ok(())
        } else {
            Err(SyntaxError("missing author or committer header"))
        }
    }

    /// Returns the committer timestamp in Unix seconds, or 0 if it is malformed, as Git does.
    pub fn get_commit_time(&self) -> i64 {
        let Some(email_end) = memchr::memrchr(b'>', self.committer) else { return 0 };
        let digits = self.committer[email_end + 1..]
            .trim_ascii_start()
            .iter()
            .take_while(|byte| byte.is_ascii_digit());
        digits.fold(0i64, |time, digit| time.saturating_mul(10).saturating_add(i64::from(digit - b'0')))
    }

    /// Returns the value of the `encoding` header, which names the character set of the identities and the message.
    pub fn get_encoding(&self) -> Option<&'a [u8]> {
        self.find_header("encoding")
    }

    /// Returns the first line of the value of the header `name`, which follows the committer.
    pub(crate) fn find_header(&self, name: &str) -> Option<&'a [u8]> {
        let mut headers = self.remainder.split(|byte| *byte == b'\n').take_while(|line| !line.is_empty());
        headers.find_map(|line| line.strip_prefix(name.as_bytes())?.strip_prefix(b" "))
    }

    pub fn get_message(&self) -> &'a [u8] {
        let find_message = || Some(&self.remainder[memchr::memmem::find(self.remainder, b"\n\n")? + 2..]);
        self.remainder.strip_prefix(b"\n").or_else(find_message).unwrap_or_default()
    }
}

impl<'a> Tag<'a> {
    pub fn parse_bytes(format: ObjectFormat, mut data: &'a [u8]) -> Result<Self, SyntaxError> {
        let target = take_header(&mut data, b"object ")
            .and_then(|hex| parse_oid(format, hex))
            .ok_or(SyntaxError("missing or invalid object header"))?;
        let target_kind = take_header(&mut data, b"type ")
            .and_then(ObjectKind::parse_bytes)
            .ok_or(SyntaxError("missing or invalid type header"))?;
        let name = take_header(&mut data, b"tag ").ok_or(SyntaxError("missing tag header"))?;
        Ok(Self { target, target_kind, name })
    }
}

impl fmt::Display for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, email, unix_seconds, utc_offset_minutes } = self;
        let sign = if *utc_offset_minutes < 0 { '-' } else { '+' };
        let minutes = utc_offset_minutes.unsigned_abs();
        write!(formatter, "{name} <{email}> {unix_seconds} {sign}{:02}{:02}", minutes / 60, minutes % 60)
    }
}

/// Serializes a commit. `message` is stored verbatim.
pub fn encode_commit(
    tree: &ObjectId,
    parents: &[ObjectId],
    author: &Signature,
    committer: &Signature,
    message: &[u8],
) -> Vec<u8> {
    let mut headers = format!("tree {tree}\n");
    for parent in parents {
        writeln!(headers, "parent {parent}").expect("writing to a String cannot fail");
    }
    [format!("{headers}author {author}\ncommitter {committer}\n\n").as_bytes(), message].concat()
}

/// Serializes an annotated tag. `message` is stored verbatim.
pub fn encode_tag(tag: &Tag<'_>, tagger: &Signature, message: &[u8]) -> Vec<u8> {
    let prefix = format!("object {}\ntype {}\ntag ", tag.target, tag.target_kind);
    [prefix.as_bytes(), tag.name, format!("\ntagger {tagger}\n\n").as_bytes(), message].concat()
}
