//! The list of revoked tokens, which travels and is stored with the map.

use std::collections::BTreeMap;

use refquorum_types::encoding::UnknownFields;
use serde::{Deserialize, Serialize};

use crate::{MembershipError, Result};

const MAX_REVOCATION_COUNT: usize = 50_000;
/// An entry outlives its token by this many seconds, so that clock skew does not make it valid again.
const EXPIRY_MARGIN_SECONDS: u64 = 3600;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Revocations {
    pub version: u64,
    /// The Unix time at which each token expires.
    expiry_times: BTreeMap<u128, u64>,
    unknown_fields: UnknownFields,
}

impl Revocations {
    /// Returns the next version without the expired entries, or `None` if the token is already revoked.
    pub fn add_token(&self, id: u128, expires_at: u64, now: u64) -> Result<Option<Self>> {
        if self.expiry_times.get(&id).is_some_and(|time| *time >= expires_at) {
            return Ok(None);
        }
        let mut expiry_times = self.expiry_times.clone();
        expiry_times.retain(|_, time| time.saturating_add(EXPIRY_MARGIN_SECONDS) >= now);
        expiry_times.insert(id, expires_at);
        if expiry_times.len() > MAX_REVOCATION_COUNT {
            return Err(MembershipError::Invalid(format!(
                "{MAX_REVOCATION_COUNT} unexpired tokens are already revoked; rotate the token key instead"
            )));
        }
        Ok(Some(Self { version: self.version + 1, expiry_times, unknown_fields: UnknownFields::default() }))
    }

    pub fn contains_token(&self, id: u128) -> bool {
        self.expiry_times.contains_key(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prunes_an_entry_only_after_the_margin() {
        let list = Revocations::default().add_token(1, 100, 0).unwrap().unwrap();
        assert!(list.add_token(1, 100, 0).unwrap().is_none());
        for (now, expected) in [(100 + EXPIRY_MARGIN_SECONDS, true), (101 + EXPIRY_MARGIN_SECONDS, false)] {
            let next = list.add_token(2, u64::MAX, now).unwrap().unwrap();
            assert_eq!((next.version, next.expiry_times.contains_key(&1)), (2, expected), "now={now}");
        }
    }
}
