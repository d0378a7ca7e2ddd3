//! Creates, describes, renames, lists and deletes repositories.

use std::time::Duration;

use http::StatusCode;
use refquorum_cluster::{
    Error as ClusterError, ReplicaDescription, ReplicaState, Repository, RepositorySettings,
};
use refquorum_types::{ObjectFormat, RefName, RepositoryName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::parse_branch_name;
use crate::call::{Call, parse_repository_name};
use crate::error::{Error, Result};
use crate::response::{Response, build_empty_response, build_json_response};

const DEFAULT_PAGE_SIZE: usize = 100;
const MAX_PAGE_SIZE: usize = 1000;
/// How long a description of the replicas waits for a majority to confirm that the repository exists.
const EXISTENCE_CHECK_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CreateRepositoryRequest {
    /// The default is `main`.
    default_branch: Option<String>,
    /// `sha1`, the default, or `sha256`.
    #[schema(value_type = Option<String>)]
    object_format: Option<ObjectFormat>,
}

#[derive(Serialize, ToSchema)]
struct RepositorySummary {
    name: String,
    /// Without `refs/heads/`.
    default_branch: String,
    object_format: &'static str,
}

#[derive(Serialize, ToSchema)]
struct RepositoryDescription {
    #[serde(flatten)]
    summary: RepositorySummary,
    /// The sorted names of the nodes that hold the repository.
    replicas: Vec<String>,
}

fn build_summary(name: &RepositoryName, default_branch: &RefName, format: ObjectFormat) -> RepositorySummary {
    let default_branch = default_branch.as_str();
    RepositorySummary {
        name: name.to_string(),
        default_branch: default_branch.strip_prefix("refs/heads/").unwrap_or(default_branch).into(),
        object_format: format.as_str(),
    }
}

/// Create a repository. Needs an admin token.
#[utoipa::path(put, path = "/repos/{owner}/{name}", request_body = Option<CreateRepositoryRequest>, responses(
    (status = 201, description = "Created", body = RepositorySummary),
))]
pub(crate) async fn create_repository(call: &Call<'_>, name: &str) -> Result<Response> {
    let name = parse_repository_name(name).map_err(Error::from_invalid)?;
    let request: CreateRepositoryRequest = call.parse_json().await?;
    let settings = RepositorySettings {
        default_branch: parse_branch_name(request.default_branch.as_deref().unwrap_or("main"))?,
        object_format: request.object_format.unwrap_or_default(),
    };
    let summary = build_summary(&name, &settings.default_branch, settings.object_format);
    call.server.cluster.repositories.create_repository(&name, settings).await?;
    Ok(build_json_response(StatusCode::CREATED, &summary))
}

/// Describe a repository.
#[utoipa::path(get, path = "/repos/{owner}/{name}", responses(
    (status = 200, description = "The repository", body = RepositoryDescription),
))]
pub(crate) async fn describe_repository(repository: &Repository) -> Result<Response> {
    repository.read_refs([]).await?;
    let description = RepositoryDescription {
        summary: build_summary(
            repository.get_name(),
            repository.get_default_branch(),
            repository.get_object_format(),
        ),
        replicas: repository.list_replica_names(),
    };
    Ok(build_json_response(StatusCode::OK, &description))
}

/// Delete a repository. Needs an admin token.
#[utoipa::path(delete, path = "/repos/{owner}/{name}", responses((status = 204, description = "Deleted")))]
pub(crate) async fn delete_repository(call: &Call<'_>, name: &str) -> Result<Response> {
    call.server.cluster.repositories.delete_repository(&parse_repository_name(name)?).await?;
    Ok(build_empty_response())
}

#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewRepositoryName {
    /// `OWNER/NAME`.
    name: String,
}

/// Rename a repository atomically. Needs an admin token.
#[utoipa::path(post, path = "/repos/{owner}/{name}/rename", request_body = NewRepositoryName, responses(
    (status = 200, description = "Renamed", body = NewRepositoryName),
))]
pub(crate) async fn rename_repository(call: &Call<'_>, name: &str) -> Result<Response> {
    let request: NewRepositoryName = call.parse_json().await?;
    let new_name = RepositoryName::parse_str(&request.name).map_err(Error::from_invalid)?;
    call.server.cluster.repositories.rename_repository(&parse_repository_name(name)?, &new_name).await?;
    Ok(build_json_response(StatusCode::OK, &request))
}

#[derive(Serialize, ToSchema)]
struct RepositoryList {
    /// Sorted `OWNER/NAME` strings. A page that is not the last can be short or empty.
    repositories: Vec<String>,
    /// The `start_after` of the next page, or null after the last page.
    next_start_after: Option<String>,
}

/// List the repositories of an owner. Needs an admin token.
#[utoipa::path(get, path = "/repos/{owner}", params(
    ("start_after" = Option<String>, Query, description = "`next_start_after` of the previous page"),
    ("limit" = Option<u32>, Query, description = "1 to 1000; the default is 100"),
), responses((status = 200, description = "One page", body = RepositoryList)))]
pub(crate) async fn list_repositories(call: &Call<'_>, owner: &str) -> Result<Response> {
    if !RepositoryName::is_valid_component(owner) {
        return Err(Error::from_invalid(format_args!("invalid owner {owner:?}")));
    }
    list_page(call, &format!("{owner}/")).await
}

/// List the repositories of all owners. Needs an admin token.
#[utoipa::path(get, path = "/repos", params(
    ("start_after" = Option<String>, Query, description = "`next_start_after` of the previous page"),
    ("limit" = Option<u32>, Query, description = "1 to 1000; the default is 100"),
), responses((status = 200, description = "One page", body = RepositoryList)))]
pub(crate) async fn list_all_repositories(call: &Call<'_>) -> Result<Response> {
    list_page(call, "").await
}

async fn list_page(call: &Call<'_>, prefix: &str) -> Result<Response> {
    let start_after = call.parse_parameter::<String>("start_after")?;
    let start_after =
        start_after.as_deref().map(RepositoryName::parse_str).transpose().map_err(Error::from_invalid)?;
    let limit = call.parse_limit(DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE)?;
    let page = call.server.cluster.repositories.list_repositories(prefix, start_after, limit).await?;
    let list = RepositoryList {
        repositories: page.names.iter().map(ToString::to_string).collect(),
        next_start_after: page.next_start_after.map(|name| name.to_string()),
    };
    Ok(build_json_response(StatusCode::OK, &list))
}

#[derive(Serialize, ToSchema)]
struct ReplicaList {
    replicas: Vec<Replica>,
}

#[derive(Serialize, ToSchema)]
struct Replica {
    node: String,
    site: String,
    /// `voting`, `joining` or `unreachable`.
    #[schema(value_type = String)]
    state: ReplicaState,
    /// A hash of the replica's own refs, or null if it is unreachable.
    ref_digest: Option<String>,
}

/// Report the state of each replica. Needs no majority.
#[utoipa::path(get, path = "/repos/{owner}/{name}/replicas", responses(
    (status = 200, description = "The replicas", body = ReplicaList),
))]
pub(crate) async fn list_replicas(repository: &Repository) -> Result<Response> {
    if let Ok(Err(ClusterError::Moved)) =
        tokio::time::timeout(EXISTENCE_CHECK_TIMEOUT, repository.read_refs([])).await
    {
        return Err(ClusterError::Moved.into());
    }
    let convert_replica = |ReplicaDescription { node, site, state, ref_digest }| Replica {
        node,
        site,
        state,
        ref_digest: ref_digest.map(|digest| format!("{digest:032x}")),
    };
    let replicas = repository.describe_replicas().await.into_iter().map(convert_replica).collect();
    Ok(build_json_response(StatusCode::OK, &ReplicaList { replicas }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CollectionRequest {
    /// Values that a ref had within this time stay. The default is the node's `retention`.
    retention_seconds: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct CollectionResult {
    removed_object_count: u64,
}

/// Remove the unreachable objects of the called replica. Needs an admin token.
#[utoipa::path(post, path = "/repos/{owner}/{name}/gc", request_body = Option<CollectionRequest>, responses(
    (status = 200, description = "The collection has finished", body = CollectionResult),
))]
pub(crate) async fn collect_garbage(call: &Call<'_>, name: &str) -> Result<Response> {
    let request: CollectionRequest = call.parse_json().await?;
    let repository = call.open_repository(&parse_repository_name(name)?).await?;
    let removed_object_count =
        repository.collect_garbage(request.retention_seconds.map(Duration::from_secs)).await?;
    Ok(build_json_response(StatusCode::OK, &CollectionResult { removed_object_count }))
}
