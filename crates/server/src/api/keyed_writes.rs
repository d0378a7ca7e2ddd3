//! Gives all attempts of a keyed ref transaction, commit or merge one outcome, whichever repository has the requested name.

use http::StatusCode;
use refquorum_cluster::{
    CatalogRequest, FormerAttempt, KeyedWrite, Receipt, RefError, RefUpdate, Repository, RequestDigest,
};
use refquorum_types::{ClusterVersion, RefName, RepositoryName};
use serde::Serialize;

use super::{commits, merges, refs};
use crate::audit_log::{NoEffect, annotate_request};
use crate::call::Call;
use crate::error::{Error, Result};
use crate::idempotency::{IDEMPOTENCY_KEY_HEADER, check_key};
use crate::response::Response;
use crate::route::RepositoryRoute;

pub(super) enum KeyedResult<T> {
    Executed(T),
    /// Another attempt has committed.
    Repeated(Receipt),
}

/// Identifies a ref transaction or a commit. Without the header, a key belongs to one repository, like a token for one.
pub(super) fn build_write(call: &Call<'_>, digest: RequestDigest, ref_name: &RefName) -> KeyedWrite {
    let ignores_former_owners = !call.head.headers.contains_key(IDEMPOTENCY_KEY_HEADER)
        || call.claims.get_repository_name().is_some();
    KeyedWrite {
        digest,
        ref_name: ref_name.clone(),
        is_landing: false,
        ignores_former_owners,
        header_digest: None,
    }
}

/// Identifies a commit or a merge, unless it has no key. `field_key` is the field `idempotency_key` of `request`.
pub(super) async fn identify_request(
    call: &Call<'_>,
    request: &(impl Serialize + Sync),
    field_key: Option<&str>,
    ref_name: &RefName,
) -> Result<Option<KeyedWrite>> {
    let header_digest = call.compute_digest().await?;
    let Some(key) = field_key else {
        return Ok(header_digest.map(|digest| build_write(call, digest, ref_name)));
    };
    check_key("idempotency_key", key.as_bytes())?;
    // Duplicates by the header are also duplicates by the field.
    let digest =
        RequestDigest::from_bytes(&serde_json::to_vec(request).expect("a request has only string keys"));
    // A node of release 0.7.0 cannot update a register whose receipt has that digest.
    let header_digest = header_digest.filter(|_| call.server.cluster.context.has_version(ClusterVersion::V8));
    Ok(Some(KeyedWrite { header_digest, ..build_write(call, digest, ref_name) }))
}

/// Runs `attempt` unless an earlier owner of the name has decided `write`, and makes a rejection final. The token must
/// permit `write`. `updates` have its expected values, or are empty.
pub(super) async fn run_keyed_write<T>(
    call: &Call<'_>,
    repository: &Repository,
    write: &KeyedWrite,
    updates: &[RefUpdate],
    attempt: impl Future<Output = Result<KeyedResult<T>>>,
) -> Result<KeyedResult<T>> {
    // Every repository rejects such a name, so its rejection is final without a write.
    if updates.iter().any(|update| update.new_oid.is_some() && update.name.check_clonable().is_err()) {
        return attempt.await;
    }
    let result = match repository.find_former_attempt(call.credential, write).await? {
        Some(FormerAttempt::Committed(receipt)) => {
            repository.read_refs([]).await?;
            Ok(KeyedResult::Repeated(receipt))
        }
        Some(FormerAttempt::Rejected) => Err(Error::from_ref_error(&write.ref_name, &RefError::RejectedKey)),
        None => attempt.await,
    };
    let receipt = match result {
        Ok(KeyedResult::Repeated(receipt)) => receipt,
        // An invalid token must not decide the attempts of a valid one.
        Err(error) if error.is_rejection() && error.classify_error().0 != StatusCode::UNAUTHORIZED => {
            let updates = if error.classify_error().0 == StatusCode::CONFLICT { updates } else { &[] };
            call.check_token()?;
            Box::pin(repository.finalize_rejection(write, updates)).await?.ok_or(error)?
        }
        result => return result,
    };
    confirm_repetition(call).await.map(|()| KeyedResult::Repeated(receipt))
}

/// Call it after a barrier, and before the request is answered from a receipt.
pub(super) async fn confirm_repetition(call: &Call<'_>) -> Result<()> {
    annotate_request(call.head, |entry| entry.no_effect = Some(NoEffect::Repetition));
    call.confirm_expiry().await
}

/// Returns the result of an attempt that has committed in an earlier owner of `name`, which has no owner now.
/// Otherwise the 404 of a keyed write is final.
pub(crate) async fn find_former_result(
    call: &Call<'_>,
    name: &RepositoryName,
    route: RepositoryRoute<'_>,
) -> Result<Option<Response>> {
    let identity = match route {
        RepositoryRoute::UpdateRefs => refs::identify_transaction(call).await,
        RepositoryRoute::CreateCommit => {
            commits::parse_request(call).await.map(|(_, _, write)| write.zip(Some(1)))
        }
        RepositoryRoute::CreateMerge => merges::identify_merge(call).await.map(|write| write.zip(Some(1))),
        _ => Ok(None),
    };
    let (write, ref_count) = match identity {
        Ok(Some(identity)) => identity,
        Err(error) if !error.is_rejection() => return Err(error),
        // The request has no key, or it is malformed or forbidden in every repository.
        _ => return Ok(None),
    };
    let token_key = call.claims.get_token_key();
    // Release 0.1.0 has issued tokens that are valid for no repository.
    if token_key.is_none() && call.claims.get_repository_name().is_some() {
        return Ok(None);
    }
    // No later repository would search for that rejection.
    let request = (!write.ignores_former_owners)
        .then(|| CatalogRequest { ignores_receipt_limit: call.claims.is_admin(), ..call.credential.into() });
    let repositories = &call.server.cluster.repositories;
    let Some(receipt) = repositories.finalize_missing_repository(name, &write, token_key, request).await?
    else {
        return Ok(None);
    };
    repositories.check_revocation(call.credential, Some(name)).await?;
    confirm_repetition(call).await?;
    Ok(Some(match route {
        RepositoryRoute::UpdateRefs => refs::build_transaction_response(ref_count),
        RepositoryRoute::CreateMerge => merges::build_merge_response(StatusCode::OK, receipt.oid, &[]),
        _ => commits::build_commit_response(StatusCode::OK, receipt.oid, receipt.tree),
    }))
}
