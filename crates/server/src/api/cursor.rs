//! The cursors of listings of objects. A cursor has the oids that the first page resolved, so that all pages show them.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use refquorum_cluster::{Pin, Repository};
use refquorum_types::ObjectId;
use refquorum_types::encoding::{decode_value, encode_value};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::quote_input;
use crate::call::Call;
use crate::error::{Error, Result};

/// A page ends once it describes this many bytes of names, oids, commits and patches.
pub(super) const MAX_PAGE_SIZE: usize = 4 << 20;

/// Encodes the cursors of one route. Their checksum covers the parameters that must be equal on all pages.
#[derive(Clone)]
pub(super) struct CursorCodec(crc32fast::Hasher);

impl CursorCodec {
    pub fn new(route_name: &str, parameters: impl Serialize) -> Self {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&encode_value(&(route_name, parameters)));
        Self(hasher)
    }

    fn compute_checksum(&self, payload: &[u8]) -> [u8; 4] {
        let mut hasher = self.0.clone();
        hasher.update(payload);
        hasher.finalize().to_le_bytes()
    }

    pub fn encode_cursor(&self, cursor: &impl Serialize) -> String {
        let payload = encode_value(cursor);
        URL_SAFE_NO_PAD.encode([&self.compute_checksum(&payload)[..], &payload].concat())
    }

    /// Parses the query parameter `cursor`. A client can forge one, so its oids need [`pin_cursor_objects`].
    pub fn parse_cursor<T: DeserializeOwned>(&self, call: &Call<'_>) -> Result<Option<T>> {
        let Some(text) = call.parse_parameter::<String>("cursor")? else { return Ok(None) };
        let bytes = URL_SAFE_NO_PAD.decode(&text).unwrap_or_default();
        let parts = bytes
            .split_first_chunk()
            .filter(|(checksum, payload)| **checksum == self.compute_checksum(payload));
        parts.and_then(|(_, payload)| decode_value(payload).ok()).map(Some).ok_or_else(|| {
            Error::from_invalid(format_args!(
                "cursor={}, expected the next_cursor of a request with the same route and parameters",
                quote_input(text.as_bytes())
            ))
        })
    }
}

/// Pins the oids of a cursor under the rules for a revision that is an oid.
pub(super) async fn pin_cursor_objects(repository: &Repository, oids: &[ObjectId]) -> Result<Vec<Pin>> {
    repository.read_refs([]).await?;
    let hash_kind = repository.get_object_format().to_hash_kind();
    let stored_oids = Vec::from_iter(oids.iter().copied().filter(|oid| !oid.is_empty_tree()));
    if oids.iter().all(|oid| oid.kind() == hash_kind)
        && let Some(pin) = super::revisions::pin_all_objects(repository, &stored_oids).await?
    {
        return Ok(vec![pin]);
    }
    Err(Error::from_not_found(
        "object_not_found",
        "cursor: its objects have been collected, or belong to another repository",
    ))
}
