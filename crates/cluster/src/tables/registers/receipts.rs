//! The values of the registers of receipts.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use refquorum_git::{ObjectKind, hash_object};
use refquorum_replication::Value;
use refquorum_types::{ObjectFormat, ObjectId, RefName};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::encoding::decode_value;

/// No ref is in this directory, because a component of a ref name cannot start with a period.
pub(crate) const RECEIPT_PREFIX: &str = "refs/.receipts/";
/// A register beside a catalog entry that lists the repositories with the receipts of its name. Needs cluster version 8.
pub(crate) const OWNERS_NAME: &str = "receipt-owners";
pub(crate) const MAX_RECEIPTS_PER_REF: usize = 32;
pub(crate) const RECEIPT_RETENTION: Duration = Duration::from_hours(24);
const UNKEYED_LANDING_RETENTION: Duration = Duration::from_mins(10);

/// Identifies a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestDigest([u8; 16]);

impl RequestDigest {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let oid = hash_object(ObjectFormat::Sha256, ObjectKind::Blob, bytes).expect("SHA-256 cannot fail");
        Self(*oid.as_bytes().first_chunk().expect("a SHA-256 digest has 32 bytes"))
    }

    pub(crate) fn to_short_digest(self) -> [u8; 8] {
        *self.0.first_chunk().expect("a digest has 16 bytes")
    }

    /// Returns the name of a register of receipts that only this digest identifies.
    pub(crate) fn build_register_name(self) -> RefName {
        RefName::from_trusted(&format!("{RECEIPT_PREFIX}{:032x}", u128::from_be_bytes(self.0)))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReceiptKind {
    /// A commit or a ref transaction with an idempotency key.
    #[default]
    Update,
    /// A landing without an idempotency key.
    Landing,
    KeyedLanding,
    /// Only in the archive, as the mark of a rejected request. Needs cluster version 8.
    Rejection,
}

/// Records that a request has moved a ref to the commit `oid`. For a ref transaction, `oid` and `tree` are null. For
/// a landing, `tree` is null or a hash of its parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub digest: RequestDigest,
    pub oid: ObjectId,
    pub tree: ObjectId,
    pub time: SystemTime,
    /// The latest committer time of the parents of this request and of all earlier ones to the ref, in Unix seconds.
    /// Duplicates have one parent, so a request with a later parent is a duplicate of none of them.
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) max_parent_time: Option<i64>,
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) kind: ReceiptKind,
    /// The renames and undeletions of the repository before a keyed request. Needs cluster version 8.
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) naming_count: u32,
    /// The [`KeyedWrite::header_digest`](crate::KeyedWrite::header_digest) of the request. Needs cluster version 8.
    #[serde(with = "refquorum_types::added_field")]
    pub header_digest: Option<RequestDigest>,
}

impl Receipt {
    /// No commit can have moved an unclonable ref, although version 0.2.0 stored a receipt. A transaction can delete one.
    pub(crate) fn is_valid_for(&self, ref_name: &RefName) -> bool {
        self.oid.is_null() || ref_name.check_clonable().is_ok()
    }

    /// Versions up to 0.4.0 did not store the field. The expiry stands in for it, because no later time is in the past
    /// while the receipt is valid.
    pub(crate) fn get_max_parent_time(&self) -> i64 {
        self.max_parent_time.unwrap_or_else(|| convert_to_unix_seconds(self.time + RECEIPT_RETENTION))
    }

    /// Returns false only if a request at `now` is no duplicate of this one, or of an earlier one that has not expired.
    pub(crate) fn may_cover_request(&self, parent_time: i64, now: SystemTime) -> bool {
        parent_time <= self.get_max_parent_time() || parent_time > convert_to_unix_seconds(now)
    }

    pub(crate) fn get_retention(&self) -> Duration {
        if self.kind == ReceiptKind::Landing { UNKEYED_LANDING_RETENTION } else { RECEIPT_RETENTION }
    }
}

pub(crate) fn convert_to_unix_seconds(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs().cast_signed()
}

/// Returns the receipts in a register, newest first.
pub(crate) fn decode_receipts(value: Option<&Value>) -> Result<Vec<Receipt>> {
    Ok(value.and_then(Value::get_data).map(|data| decode_value(data)).transpose()?.unwrap_or_default())
}

/// Returns the receipts that the next write of a register evicts: the oldest of a full one, or all of a batch of landings.
pub(crate) fn list_next_evictions(name: &RefName, value: Option<&Value>) -> Vec<Receipt> {
    let value = value.filter(|_| name.as_str().starts_with(RECEIPT_PREFIX));
    let receipts = decode_receipts(value).unwrap_or_default();
    match receipts.iter().any(|receipt| receipt.kind == ReceiptKind::Update) {
        true => Vec::from_iter(receipts.get(MAX_RECEIPTS_PER_REF - 1).copied()),
        false => receipts,
    }
}
