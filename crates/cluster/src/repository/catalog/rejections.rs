//! Makes the rejection of a keyed catalog request final for all of its attempts. Needs cluster version 8.
//!
//! A rejected attempt writes a proposal to the register of its receipt, is evaluated again, and then replaces the
//! proposal by the rejection. Any other attempt reads the root that it will swap, and then that register:
//!
//! - If it has found no proposal, its root precedes the second evaluation. That rejects the request only after a change of
//!   the root, which fails the swap.
//! - If it finds the proposal, it deletes it, which fails the replacement.
//! - If it finds the rejection, it returns that.

use std::io;

use bytes::Bytes;
use refquorum_types::encoding::{decode_value, encode_value};
use refquorum_types::{ClusterVersion, RepositoryName};
use serde::{Deserialize, Serialize};

use super::receipts::{CatalogRequest, CatalogResult, ReceiptState};
use super::{MAX_ATTEMPT_COUNT, build_contention_error};
use crate::{Error, Repositories, Result};

/// Precedes a [`StoredRejection`] in its register. No [`CatalogResult`] starts with it.
const REJECTION_PREFIX: &[u8] = b"rejection\0";

/// The errors that depend on the state of a repository.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Rejection {
    RepositoryNotFound(RepositoryName),
    DeletedRepositoryNotFound(RepositoryName),
    RepositoryExists(RepositoryName),
    StaleSettings(RepositoryName),
    InvalidRequest(String),
}

impl Rejection {
    fn from_error(error: Error) -> Result<Self> {
        match error {
            Error::RepositoryNotFound(name) => Ok(Self::RepositoryNotFound(name)),
            Error::DeletedRepositoryNotFound(name) => Ok(Self::DeletedRepositoryNotFound(name)),
            Error::RepositoryExists(name) => Ok(Self::RepositoryExists(name)),
            Error::StaleSettings(name) => Ok(Self::StaleSettings(name)),
            Error::InvalidRequest(message) => Ok(Self::InvalidRequest(message)),
            error => Err(error),
        }
    }
}

impl From<Rejection> for Error {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::RepositoryNotFound(name) => Self::RepositoryNotFound(name),
            Rejection::DeletedRepositoryNotFound(name) => Self::DeletedRepositoryNotFound(name),
            Rejection::RepositoryExists(name) => Self::RepositoryExists(name),
            Rejection::StaleSettings(name) => Self::StaleSettings(name),
            Rejection::InvalidRequest(message) => Self::InvalidRequest(message),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum StoredRejection {
    /// `nonce` tells a proposal from an earlier one that an attempt has deleted.
    Proposed {
        nonce: u64,
    },
    Final(Rejection),
}

#[cfg(test)]
refquorum_golden::register_type!("catalog-rejection", StoredRejection);

impl StoredRejection {
    pub fn encode_register(&self) -> Bytes {
        [REJECTION_PREFIX, &encode_value(self)].concat().into()
    }

    /// Returns `None` for the value of a [`CatalogResult`].
    pub fn decode_register(bytes: &[u8]) -> io::Result<Option<Self>> {
        bytes.strip_prefix(REJECTION_PREFIX).map(decode_value).transpose()
    }
}

impl Repositories {
    /// Runs `run_attempt`. It replaces a rejection by the result of a duplicate, or makes it final.
    pub(super) async fn run_operation<T: From<CatalogResult>, F: Future<Output = Result<T>>>(
        &self,
        request: CatalogRequest,
        name: &RepositoryName,
        run_attempt: impl Fn() -> F,
    ) -> Result<T> {
        // The proposal that the register had before the latest evaluation.
        let mut proposal = None;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (rejection, receipt) = match (Box::pin(run_attempt()).await, request.build_receipt(name)) {
                (Err(error), Some(receipt)) => (Rejection::from_error(error)?, receipt),
                (result, _) => return result,
            };
            match self.read_receipt_of_name(&receipt).await? {
                ReceiptState::Committed(result) => {
                    crate::repetition::record_repetition();
                    return Ok((*result).into());
                }
                ReceiptState::Rejected(earlier_rejection) => return Err(earlier_rejection.into()),
                ReceiptState::ProposedRejection(bytes) if proposal.as_ref() == Some(&bytes) => {
                    let new = StoredRejection::Final(rejection.clone()).encode_register();
                    if self.swap_receipt(&receipt, Some(bytes), Some(new)).await? {
                        return Err(rejection.into());
                    }
                }
                ReceiptState::ProposedRejection(bytes) => proposal = Some(bytes),
                ReceiptState::Absent { .. } if !self.context.has_version(ClusterVersion::V8) => {
                    return Err(rejection.into());
                }
                ReceiptState::Absent { registers_size } => {
                    self.check_receipt_limit(request, name, registers_size)?;
                    let nonce = self.context.environment.generate_random();
                    let new = Some(StoredRejection::Proposed { nonce }.encode_register());
                    proposal = if self.swap_receipt(&receipt, None, new.clone()).await? { new } else { None };
                }
            }
        }
        Err(build_contention_error(name))
    }
}
