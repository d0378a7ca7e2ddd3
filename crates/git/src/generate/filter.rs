//! Object filters of partial clones.

use crate::error::quote_bytes;
use crate::{Error, ObjectKind, Result};

const MAX_COMBINE_DEPTH: usize = 8;

/// Omits objects from a pack, except those that a request names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Filter {
    /// Blobs of this size or more are omitted.
    pub(super) blob_size_limit: Option<u64>,
    /// Trees and blobs at this depth or more are omitted. A root tree has depth 0.
    pub(super) depth_limit: Option<u64>,
    /// Indexed by [`ObjectKind`].
    is_kind_omitted: [bool; 4],
}

impl Filter {
    pub const NONE: Self = Self { blob_size_limit: None, depth_limit: None, is_kind_omitted: [false; 4] };

    /// Parses `blob:none`, `blob:limit=N`, `tree:DEPTH`, `object:type=TYPE` or `combine:A+B`.
    pub fn parse_bytes(specification: &[u8]) -> Result<Self> {
        let mut filter = Self::NONE;
        match filter.add_specification(specification, 0) {
            Some(()) => Ok(filter),
            None => Err(Error::InvalidRequest(format!("unsupported filter {}", quote_bytes(specification)))),
        }
    }

    fn add_specification(&mut self, specification: &[u8], combine_depth: usize) -> Option<()> {
        let lower_limit = |limit: &mut Option<u64>, value: u64| {
            *limit = Some(limit.map_or(value, |limit| limit.min(value)))
        };
        if specification == b"blob:none" {
            self.is_kind_omitted[ObjectKind::Blob as usize] = true;
        } else if let Some(size) = specification.strip_prefix(b"blob:limit=") {
            lower_limit(&mut self.blob_size_limit, parse_scaled_number(size)?);
        } else if let Some(depth) = specification.strip_prefix(b"tree:") {
            lower_limit(&mut self.depth_limit, parse_scaled_number(depth)?);
        } else if let Some(name) = specification.strip_prefix(b"object:type=") {
            let kind = ObjectKind::parse_bytes(name)?;
            self.is_kind_omitted
                .iter_mut()
                .enumerate()
                .for_each(|(index, is_omitted)| *is_omitted |= index != kind as usize);
        } else {
            let parts =
                specification.strip_prefix(b"combine:").filter(|_| combine_depth < MAX_COMBINE_DEPTH)?;
            for part in parts.split(|byte| *byte == b'+') {
                self.add_specification(&decode_percent_escapes(part)?, combine_depth + 1)?;
            }
        }
        Some(())
    }

    pub(super) fn includes_kind(&self, kind: ObjectKind) -> bool {
        !self.is_kind_omitted[kind as usize]
    }

    pub(super) fn includes_depth(&self, depth: u32) -> bool {
        self.depth_limit.is_none_or(|limit| u64::from(depth) < limit)
    }

    /// Returns the kinds of a commit's closure that this filter keeps, if it keeps commits, and each kind wholly or not at all.
    pub(super) fn list_whole_kinds(&self) -> Option<Vec<ObjectKind>> {
        let (kept, others): (Vec<_>, Vec<_>) = [ObjectKind::Commit, ObjectKind::Tree, ObjectKind::Blob]
            .into_iter()
            .partition(|kind| self.includes_all(*kind));
        let is_omitted = |kind: &ObjectKind| {
            *kind != ObjectKind::Commit && !(self.includes_kind(*kind) && self.includes_depth(0))
        };
        others.iter().all(is_omitted).then_some(kept)
    }

    /// Like [`Self::list_whole_kinds`], but ignores `blob_size_limit`, which a pack index can evaluate.
    pub(super) fn list_range_kinds(&self) -> Option<Vec<ObjectKind>> {
        Self { blob_size_limit: None, ..*self }.list_whole_kinds()
    }

    /// Returns whether a receiver that uses this filter has every object of `kind` that its commits reach.
    pub(super) fn includes_all(&self, kind: ObjectKind) -> bool {
        self.includes_kind(kind)
            && match kind {
                ObjectKind::Commit | ObjectKind::Tag => true,
                ObjectKind::Tree => self.depth_limit.is_none(),
                ObjectKind::Blob => self.depth_limit.is_none() && self.blob_size_limit.is_none(),
            }
    }
}

/// Parses a decimal number with an optional suffix `k`, `m` or `g`.
fn parse_scaled_number(text: &[u8]) -> Option<u64> {
    let (digits, shift) = match text {
        [digits @ .., b'k' | b'K'] => (digits, 10),
        [digits @ .., b'm' | b'M'] => (digits, 20),
        [digits @ .., b'g' | b'G'] => (digits, 30),
        digits => (digits, 0),
    };
    str::from_utf8(digits).ok()?.parse::<u64>().ok()?.checked_mul(1 << shift)
}

fn decode_percent_escapes(text: &[u8]) -> Option<Vec<u8>> {
    let mut parts = text.split(|byte| *byte == b'%');
    let mut decoded = parts.next()?.to_vec();
    for part in parts {
        let (hex, literal) = part.split_at_checked(2)?;
        decoded.push(u8::from_str_radix(str::from_utf8(hex).ok()?, 16).ok()?);
        decoded.extend_from_slice(literal);
    }
    Some(decoded)
}
