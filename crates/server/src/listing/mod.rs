//! Responses that list refs. Each is built from exactly one snapshot.
//!
//! A prefix with few refs is encoded for the request. A prefix with many comes from cached chunks, of which
//! only the changed ones are encoded again. See `journal/listing-cache.md`.

mod cache;
mod chunks;
mod have_cache;
mod segments;

use std::borrow::Cow;
use std::io::Write;

pub(crate) use have_cache::HaveCache;
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING};
use http::{HeaderMap, HeaderValue, StatusCode};
use refquorum_cluster::{RefSnapshot, Repository};
use refquorum_git::{Reservation, ShortagePolicy, receive_pack, upload_pack};
use refquorum_types::RefTarget;
pub(crate) use segments::{EMPTY_BLOCK, GZIP_HEADER, store_body};

use self::cache::ListingCache;
use self::chunks::ListingKey;
use self::segments::{Encoding, Segment, join_segments};
use crate::call::Call;
use crate::error::Result;
use crate::response::{Response, build_ok_response, build_response};

/// What the server keeps for a loaded repository.
#[derive(Default)]
pub(crate) struct RepositoryCache {
    listings: ListingCache,
    pub haves: HaveCache,
}

/// A push to `refs/land/BRANCH` lands on that branch.
pub(crate) const LAND_PREFIX: &[u8] = b"refs/land/";
const LAND_ALIAS_SUFFIX: &str = "/refquorum-stored-ref";
/// A prefix with more refs is served from the cache.
const MAX_UNCACHED_REF_COUNT: usize = 256;
/// The uncached lines are charged to the memory budget in steps of this size.
const MAX_UNCHARGED_SIZE: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LineFormat {
    /// `OID NAME`, for `ls-refs` without `peel`.
    Plain,
    /// `OID NAME` with the name of [`get_push_name`].
    Push,
    /// An annotated tag has a second line, `OID NAME^{}`.
    PeeledV0,
    /// An annotated tag has the attribute `peeled:OID`.
    PeeledV2,
    /// An element of a JSON array, after a comma.
    Json,
}

impl LineFormat {
    pub fn encode_ref(self, output: &mut Vec<u8>, name: &str, target: &RefTarget) {
        match self {
            Self::Plain => receive_pack::encode_ref_line(output, name, &target.oid),
            Self::Push => receive_pack::encode_ref_line(output, &get_push_name(name), &target.oid),
            Self::PeeledV0 => upload_pack::encode_v0_ref(output, name, target),
            Self::PeeledV2 => upload_pack::encode_peeled_ref(output, name, target),
            Self::Json => {
                output.push(b',');
                encode_json_ref(output, name, target);
            }
        }
    }
}

/// Replaces a name under `refs/land/`, because Git sends no landing whose source is or does not descend from its value.
/// No ref can be in the directory of a stored one, so the alias names none. A push that prunes tries to delete it, and fails.
pub(crate) fn get_push_name(name: &str) -> Cow<'_, str> {
    if name.as_bytes().starts_with(LAND_PREFIX) {
        format!("{name}{LAND_ALIAS_SUFFIX}").into()
    } else {
        name.into()
    }
}

/// Returns the name for which [`get_push_name`] returns the alias `name`.
pub(crate) fn resolve_land_alias(name: &str) -> Option<&str> {
    name.strip_suffix(LAND_ALIAS_SUFFIX).filter(|name| name.as_bytes().starts_with(LAND_PREFIX))
}

/// Appends `{"name":NAME,"oid":OID}`, with `"peeled_oid"` for an annotated tag.
pub(crate) fn encode_json_ref(output: &mut Vec<u8>, name: &str, target: &RefTarget) {
    let mut write_fields = || {
        output.write_all(b"{\"name\":")?;
        serde_json::to_writer(&mut *output, name)?;
        output.write_all(b",\"oid\":\"")?;
        target.oid.write_hex_to(output)?;
        if let Some(peeled) = target.peeled {
            output.write_all(b"\",\"peeled_oid\":\"")?;
            peeled.write_hex_to(output)?;
        }
        output.write_all(b"\"}")
    };
    write_fields().expect("writing to a Vec cannot fail");
}

pub(crate) fn accepts_gzip(headers: &HeaderMap) -> bool {
    let accepts_coding = |coding: &str| {
        let (name, weight) = coding.split_once(';').unwrap_or((coding, ""));
        let weight = weight.trim().strip_prefix("q=").and_then(|weight| weight.parse::<f32>().ok());
        name.trim().eq_ignore_ascii_case("gzip") && weight != Some(0.0)
    };
    let codings = headers.get(ACCEPT_ENCODING).and_then(|value| value.to_str().ok());
    codings.is_some_and(|codings| codings.split(',').any(accepts_coding))
}

pub(crate) struct ListingWriter<'a> {
    call: &'a Call<'a>,
    repository: &'a Repository,
    snapshot: &'a RefSnapshot,
    format: LineFormat,
    /// What precedes `buffer`. It is empty unless a prefix came from the cache.
    segments: Vec<Segment>,
    /// A slow client keeps `segments` in memory after the cache has replaced them.
    reservation: Reservation,
    /// The part of `buffer` that `reservation` covers.
    charged_size: usize,
    /// The caller appends its own lines here.
    pub buffer: Vec<u8>,
}

impl<'a> ListingWriter<'a> {
    pub fn new(
        call: &'a Call<'a>,
        repository: &'a Repository,
        snapshot: &'a RefSnapshot,
        format: LineFormat,
    ) -> Self {
        let reservation = call.server.budgets.request_memory.create_read_reservation(ShortagePolicy::Fail);
        Self {
            call,
            repository,
            snapshot,
            format,
            reservation,
            charged_size: 0,
            segments: Vec::new(),
            buffer: Vec::with_capacity(512),
        }
    }

    /// Like [`Self::new`], for the advertisement of a push. The limit on the memory of reads does not apply to it.
    pub fn new_for_push(call: &'a Call<'a>, repository: &'a Repository, snapshot: &'a RefSnapshot) -> Self {
        let reservation = call.server.budgets.request_memory.create_reservation(ShortagePolicy::Fail);
        Self { reservation, ..Self::new(call, repository, snapshot, LineFormat::Push) }
    }

    fn get_encoding(&self) -> Encoding {
        if accepts_gzip(&self.call.head.headers) { Encoding::Gzip } else { Encoding::Identity }
    }

    /// Appends the refs that start with `prefix`. `encode_first_ref` encodes the first, if there is one.
    pub async fn append_refs(
        &mut self,
        prefix: &str,
        encode_first_ref: impl FnOnce(&mut Vec<u8>, &str, &RefTarget),
    ) -> Result<()> {
        self.charge_buffer()?;
        let has_more_refs = {
            let mut refs = self.snapshot.iterate_prefix(prefix);
            let Some((name, target)) = refs.next() else { return Ok(()) };
            encode_first_ref(&mut self.buffer, name.as_str(), &target);
            let Some(second_ref) = refs.next() else { return Ok(()) };
            let refs: Vec<_> = std::iter::once(second_ref).chain(refs).take(MAX_UNCACHED_REF_COUNT).collect();
            if refs.len() < MAX_UNCACHED_REF_COUNT {
                for (name, target) in &refs {
                    self.format.encode_ref(&mut self.buffer, name.as_str(), target);
                }
            }
            refs.len() == MAX_UNCACHED_REF_COUNT
        };
        self.charge_buffer()?;
        if has_more_refs {
            return Box::pin(self.append_cached_refs(prefix)).await;
        }
        // A request can name thousands of prefixes.
        tokio::task::coop::consume_budget().await;
        Ok(())
    }

    fn charge_buffer(&mut self) -> Result<()> {
        if self.buffer.len() > self.charged_size + MAX_UNCHARGED_SIZE {
            self.reservation.charge_transfer_bytes(self.buffer.len() - self.charged_size)?;
            self.charged_size = self.buffer.len();
        }
        Ok(())
    }

    async fn append_cached_refs(&mut self, prefix: &str) -> Result<()> {
        self.charged_size = 0;
        let key = ListingKey { prefix: prefix.into(), format: self.format, encoding: self.get_encoding() };
        self.segments.push(Segment::store_bytes(key.encoding, std::mem::take(&mut self.buffer)));
        let cache = &self.repository.get_cache::<RepositoryCache>().listings;
        let start = self.segments.len();
        cache.append_segments(self.call.server, key, self.snapshot, &mut self.segments).await?;
        Ok(self
            .reservation
            .charge_transfer_bytes(self.segments[start..].iter().map(|segment| segment.data.len()).sum())?)
    }

    pub fn finish_response(mut self, content_type: HeaderValue) -> Response {
        if self.segments.is_empty() {
            return match self.charged_size {
                0 => build_ok_response(content_type, self.buffer),
                _ => build_ok_response(content_type, self.reservation.attach_bytes(self.buffer.into())),
            };
        }
        let encoding = self.get_encoding();
        self.segments.push(Segment::store_bytes(encoding, self.buffer));
        let mut response = build_response(
            StatusCode::OK,
            content_type,
            join_segments(encoding, self.segments, Some(self.reservation)),
        );
        if encoding == Encoding::Gzip {
            response.headers_mut().insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
        }
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_accepted_encodings() {
        let cases =
            [("deflate, gzip, br", true), ("GZIP;q=0.5", true), ("gzip; q=0", false), ("identity", false)];
        for (value, expected) in cases {
            let headers = HeaderMap::from_iter([(ACCEPT_ENCODING, HeaderValue::from_static(value))]);
            assert_eq!(accepts_gzip(&headers), expected, "value={value}");
        }
    }
}
