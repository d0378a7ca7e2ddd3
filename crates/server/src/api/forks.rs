//! Resolves the source of a fork, and describes the relatives that an erasure has found.

use http::StatusCode;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use refquorum_cluster::{ForkSource, Relatives, RepositorySettings};
use refquorum_git::{CommitGraph, ObjectReader};
use refquorum_types::{ClusterVersion, ObjectFormat, RefName, RepositoryName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::contents::peel_commit;
use super::revisions::{Revision, read_objects, resolve_revisions};
use crate::call::{Call, confirm_answer, redirect_after_damage};
use crate::error::{Error, Result};

const REVISION_FIELD: &str = "source.revision";

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct SourceRequest {
    /// `OWNER/NAME`. The token must be able to read it.
    repository: String,
    /// `HEAD`, which is the default, a ref name or a full oid.
    revision: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ForkList {
    /// The direct and indirect forks. Each may still hold the erased objects.
    forks: Vec<String>,
    /// The names under which such forks were deleted, and have not been purged. Purge them only with `deleted_only`,
    /// because an unrelated repository may have the name now.
    deleted_forks: Vec<String>,
    /// The other repositories with the same `origin_id`, such as the sources and their forks. Each may hold the objects too.
    relatives: Vec<String>,
    /// The names under which such repositories were deleted, and have not been purged.
    deleted_relatives: Vec<String>,
    /// The `id` of each purged fork or other relative, whose exports may hold the objects. Absent if there is none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    purged_relative_ids: Vec<String>,
}

impl From<Relatives> for ForkList {
    fn from(Relatives { forks, others, purged_serials }: Relatives) -> Self {
        let [forks, deleted_forks, relatives, deleted_relatives] =
            [forks.live, forks.deleted, others.live, others.deleted]
                .map(|names| names.iter().map(ToString::to_string).collect());
        let purged_relative_ids = purged_serials.iter().map(super::repositories::format_serial).collect();
        Self { forks, deleted_forks, relatives, deleted_relatives, purged_relative_ids }
    }
}

/// `default_branch` and `object_format` are by default those of the source.
pub(super) async fn create_fork(
    call: &Call<'_>,
    name: &RepositoryName,
    request: SourceRequest,
    default_branch: Option<RefName>,
    object_format: Option<ObjectFormat>,
) -> Result<RepositorySettings> {
    let source_name = RepositoryName::parse_str(&request.repository)
        .map_err(|error| Error::from_invalid(format_args!("source.repository: {error}")))?;
    call.claims.check_repository(&source_name)?;
    let cluster = &call.server.cluster;
    cluster.context.require_version(ClusterVersion::V7, "a fork")?;
    let catalog_request = call.build_catalog_request().await?;
    let source = match resolve_source(call, &source_name, request.revision, object_format).await {
        // The source may have changed since an earlier attempt has created the fork.
        Err(error) if error.is_rejection() && error.classify_error().0 != StatusCode::UNAUTHORIZED => {
            let reason = error.to_string();
            return cluster.repositories.reject_fork(catalog_request, name, &reason).await?.ok_or(error);
        }
        result => result?,
    };
    let default_branch = default_branch.unwrap_or_else(|| source.repository.get_default_branch().clone());
    default_branch.check_depth().map_err(Error::from_invalid)?;
    let repository = source.repository.clone();
    let result = cluster.repositories.create_fork(catalog_request, name, default_branch, source).await;
    Ok(result.map_err(|error| repository.redirect_after_damage(error))?)
}

async fn resolve_source(
    call: &Call<'_>,
    name: &RepositoryName,
    revision: Option<String>,
    object_format: Option<ObjectFormat>,
) -> Result<ForkSource> {
    let repository = call.open_cached_repository(name).await?;
    repository.check_current()?;
    let value = utf8_percent_encode(revision.as_deref().unwrap_or("HEAD"), NON_ALPHANUMERIC).to_string();
    let result = resolve_revisions(&repository, &[Revision { field: REVISION_FIELD, value: &value }]).await;
    let (oids, pins) = confirm_answer(&repository, redirect_after_damage(&repository, result)).await?;
    if let Some(format) = object_format.filter(|format| *format != repository.get_object_format()) {
        return Err(Error::from_invalid(format_args!(
            "object_format={}, but source.repository={name} has {}",
            format.as_str(),
            repository.get_object_format().as_str()
        )));
    }
    let tip = repository.get_local_refs().get_ref(repository.get_default_branch().as_str());
    let tip_pin = repository.pin_objects(Vec::from_iter(tip.map(|tip| tip.oid))).await?;
    let tip = tip.filter(|_| tip_pin.is_complete()).map(|tip| tip.oid);
    let find_commits = move |reader: ObjectReader<'_>| {
        let (commit, _tip_pin) = (peel_commit(reader, REVISION_FIELD, &oids[0])?, tip_pin);
        let merge_bases =
            tip.map(|tip| CommitGraph::new(reader).find_merge_bases(&commit, &tip)).transpose()?;
        Ok((commit, merge_bases.into_iter().flatten().next()))
    };
    let result = read_objects(call, &repository, pins, find_commits).await;
    let ((commit, merge_base), pins) = redirect_after_damage(&repository, result)?;
    Ok(ForkSource { repository, commit, merge_base, pins })
}
