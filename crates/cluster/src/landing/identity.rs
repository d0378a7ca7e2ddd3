//! Decides whether a request repeats one that has a receipt.

use refquorum_git::merge::Change;
use refquorum_git::{ObjectKind, hash_object};
use refquorum_types::{ClusterVersion, ObjectId};

use super::LandingRequest;
use super::outcome::{Failure, LandingResult, Outcome};
use crate::encoding::encode_value;
use crate::tables::registers::receipts::ReceiptKind;
use crate::{Receipt, Repository, RequestDigest, Result};

pub(super) enum RequestIdentity {
    Keyed(RequestDigest),
    Unkeyed {
        /// Of the target and the source. Version 0.7.0 searches only for this digest.
        source_digest: RequestDigest,
        /// Also of the parameters.
        full_digest: RequestDigest,
        /// A hash of the method, the message and `old_oid`, which the receipt has in place of a tree.
        parameters: ObjectId,
    },
}

impl RequestIdentity {
    pub fn new(repository: &Repository, request: &LandingRequest) -> Result<Self> {
        let LandingRequest {
            target,
            change: Change { source, method, message, .. },
            old_oid,
            key_digest,
            ..
        } = request;
        if let Some(digest) = key_digest {
            return Ok(Self::Keyed(*digest));
        }
        let data = encode_value(&(method, message, old_oid));
        let parameters = hash_object(repository.get_object_format(), ObjectKind::Blob, &data)?;
        // The input of every other digest starts with a brace or an HTTP method.
        let [source_digest, full_digest] = [String::new(), format!(" {parameters}")]
            .map(|suffix| RequestDigest::from_bytes(format!("land {source} {target}{suffix}").as_bytes()));
        Ok(Self::Unkeyed { source_digest, full_digest, parameters })
    }

    pub fn list_digests(&self) -> Vec<RequestDigest> {
        match *self {
            Self::Keyed(digest) => vec![digest],
            Self::Unkeyed { source_digest, full_digest, .. } => vec![source_digest, full_digest],
        }
    }

    /// A receipt of version 0.7.0 has no parameters, and matches all.
    pub fn find_receipt(&self, receipts: &[Receipt]) -> Option<Receipt> {
        receipts.iter().copied().find(|receipt| match *self {
            Self::Keyed(digest) => receipt.digest == digest,
            Self::Unkeyed { source_digest, full_digest, parameters } => {
                receipt.digest == full_digest
                    || receipt.digest == source_digest
                        && (receipt.tree == parameters || receipt.tree.is_null())
            }
        })
    }

    /// `other_receipts` are the result of a search for [`Self::list_digests`].
    pub fn build_receipt(
        &self,
        repository: &Repository,
        oid: ObjectId,
        other_receipts: &[Receipt],
    ) -> Receipt {
        let context = &repository.repositories.context;
        let (digest, tree, kind) = match *self {
            Self::Keyed(digest) => (digest, oid.kind().null(), ReceiptKind::KeyedLanding),
            Self::Unkeyed { source_digest, full_digest, parameters } => {
                let needs_full_digest = context.has_version(ClusterVersion::V8)
                    || other_receipts.iter().any(|receipt| receipt.digest == source_digest);
                (
                    if needs_full_digest { full_digest } else { source_digest },
                    parameters,
                    ReceiptKind::Landing,
                )
            }
        };
        let naming_count = if kind == ReceiptKind::KeyedLanding { repository.get_naming_count() } else { 0 };
        Receipt {
            digest,
            oid,
            tree,
            time: context.estimate_cluster_time(),
            max_parent_time: None,
            kind,
            naming_count,
            header_digest: None,
        }
    }
}

impl Receipt {
    /// Returns whether a repetition succeeds only while the branch reaches `oid`. Without a key, it may be a new request.
    pub(super) fn needs_ancestry_check(&self) -> bool {
        self.kind == ReceiptKind::Landing
    }

    /// Returns the answer to a repetition.
    pub(super) fn build_outcome(&self, is_valid: bool) -> Outcome {
        match is_valid {
            true => Ok(LandingResult::Unchanged(self.oid)),
            false => Err(Failure::InvalidRequest(format!(
                "this change has landed as {}, which a later update has removed from the branch; \
                 to land it again, amend its last commit or use an idempotency key",
                self.oid
            ))),
        }
    }
}
