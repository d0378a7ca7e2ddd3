//! Creates, describes, renames, lists and deletes repositories.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::StatusCode;
use refquorum_cluster::{
    Error as ClusterError, MutableSettings, ProtectedRefs, PurgeScope, ReplicaDescription, ReplicaErasure,
    ReplicaState, Repository, RepositorySettings, Serial, WriteVersions,
};
use refquorum_types::encoding::{decode_value, encode_value};
use refquorum_types::{
    ClusterVersion, ObjectFormat, RefName, RepositoryId, RepositoryKey, RepositoryName, TransferState,
};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::forks::{ForkList, SourceRequest, create_fork};
use super::parse_branch_name;
use crate::call::{Call, parse_repository_name};
use crate::error::{Error, Result};
use crate::proxy::PREFER_HEADER;
use crate::response::{Response, build_empty_response, build_json_response};
use crate::route::AdminRoute;
use crate::token::{Operation, parse_patterns};

const DEFAULT_PAGE_SIZE: usize = 100;
const MAX_PAGE_SIZE: usize = 1000;
/// How long a description of the replicas waits for a majority to confirm that the repository exists.
const EXISTENCE_CHECK_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CreateRepositoryRequest {
    /// The default is `main`, or that of `source`.
    default_branch: Option<String>,
    /// `sha1`, the default, or `sha256`.
    #[schema(value_type = Option<String>)]
    object_format: Option<ObjectFormat>,
    /// `importing` or `restoring` marks the repository as incomplete, so that it is not exported.
    #[schema(value_type = Option<String>)]
    transfer_state: Option<TransferState>,
    /// Creates a fork, whose default branch is this commit. Needs cluster version 7.
    source: Option<SourceRequest>,
    /// The `origin_id` of the repository whose objects this one will get, as in a restore. Needs cluster version 8.
    origin_id: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct RepositorySummary {
    name: String,
    /// Without `refs/heads/`.
    default_branch: String,
    object_format: &'static str,
}

#[derive(Serialize, ToSchema)]
struct SettingsDescription {
    #[serde(flatten)]
    summary: RepositorySummary,
    /// In bytes, or null without a limit.
    max_stored_size: Option<u64>,
    /// `importing` or `restoring` while that is unfinished, and otherwise null.
    #[schema(value_type = Option<String>)]
    transfer_state: Option<TransferState>,
    /// Whether an import may store objects that fail `git fsck`.
    allow_fsck_errors: bool,
    /// The patterns of the refs that only an admin token deletes or rewrites.
    protected_refs: Vec<String>,
    /// Whether only an admin token updates refs.
    read_only: bool,
}

impl SettingsDescription {
    fn new(summary: RepositorySummary, settings: MutableSettings) -> Self {
        // The pattern is exhaustive, because an export carries only the settings that are described.
        let MutableSettings {
            max_stored_size,
            default_branch: _,
            transfer_state,
            allow_fsck_errors,
            protected_refs,
            read_only,
            import_checkpoint: _,
        } = settings;
        Self {
            summary,
            max_stored_size,
            transfer_state,
            allow_fsck_errors,
            protected_refs: protected_refs.list_patterns().iter().map(ToString::to_string).collect(),
            read_only,
        }
    }
}

#[derive(Serialize, ToSchema)]
struct RepositoryDescription {
    /// Stays the same after a rename or an undeletion. No other repository ever has it.
    id: String,
    /// The `id` of the first repository from which this one descends through forks and restores, or else its own.
    origin_id: String,
    /// The further origins that `PATCH` has added to this repository, or to a source before the fork.
    added_origin_ids: Vec<String>,
    #[serde(flatten)]
    settings: SettingsDescription,
    /// An opaque value that changes with the settings, the name or a deletion, and never repeats.
    settings_version: String,
    /// An opaque value that changes with every erasure.
    erasure_version: String,
    /// Null below cluster version 8.
    import_checkpoint: Option<CheckpointDescription>,
    /// Present only with the parameter `write_versions`.
    #[serde(skip_serializing_if = "Option::is_none")]
    write_versions: Option<VersionsDescription>,
    /// The compressed size of the objects in the answering replica, including the unreachable ones.
    stored_bytes: u64,
    /// The sorted names of the nodes that hold the repository.
    replicas: Vec<String>,
}

/// Each write of a ref gets a version above those of that ref and of `root`.
#[derive(Serialize, ToSchema)]
struct VersionsDescription {
    /// The version of the last write to the whole repository, such as a rename, a change of its settings or a checkpoint, or 0.
    root: u64,
    /// The highest of `root` and the versions of all refs, including the deleted ones.
    latest: u64,
    /// The highest of `root` and the versions of the deleted refs.
    latest_deletion: u64,
    /// The value of `root` and `latest` if the next write is a `PATCH` with `import_checkpoint`.
    next_root: u64,
    /// At most the number of writes to the whole repository. `latest` exceeds it once a ref has been written.
    root_write_count: u64,
}

/// The state that the last import or restore has left.
#[derive(Serialize, ToSchema)]
struct CheckpointDescription {
    /// Null if none has been recorded.
    refs_checksum: Option<String>,
    /// Whether the checkpoint, or without one the creation of the repository, is known to be younger than `retention`.
    /// It is false once the ref history has had a purge. Present only with the parameter `write_versions`.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_within_retention: Option<bool>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CheckpointRequest {
    /// 32 lowercase hexadecimal digits, which the cluster does not interpret.
    refs_checksum: String,
    /// The time since the listing of those refs.
    age_milliseconds: u64,
}

fn parse_refs_checksum(text: &str) -> Result<u128> {
    (u128::from_str_radix(text, 16).ok())
        .filter(|checksum| format!("{checksum:032x}") == text)
        .ok_or_else(|| Error::from_invalid("refs_checksum: expected 32 lowercase hexadecimal digits"))
}

fn format_repository_id(id: &RepositoryId) -> String {
    let RepositoryKey::Git { serial, .. } = &id.key else { unreachable!("a name leads to a Git repository") };
    format_serial(serial)
}

pub(super) fn format_serial(serial: &Serial) -> String {
    serial.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn parse_origin_id(text: &str) -> Result<Serial> {
    let serial =
        u128::from_str_radix(text, 16).ok().and_then(|number| number.to_be_bytes().last_chunk().copied());
    serial
        .filter(|serial| format_serial(serial) == text)
        .ok_or_else(|| Error::from_invalid("origin_id: expected 24 lowercase hexadecimal digits"))
}

fn build_summary(name: &RepositoryName, default_branch: &RefName, format: ObjectFormat) -> RepositorySummary {
    let default_branch = default_branch.as_str();
    RepositorySummary {
        name: name.to_string(),
        default_branch: default_branch.strip_prefix("refs/heads/").unwrap_or(default_branch).into(),
        object_format: format.as_str(),
    }
}

/// Create a repository or a fork. Needs an admin token or the operation `create`, and for the source `read`.
#[utoipa::path(put, path = "/repos/{owner}/{name}", request_body = Option<CreateRepositoryRequest>, responses(
    (status = 201, description = "Created", body = RepositorySummary),
))]
pub(crate) async fn create_repository(call: &Call<'_>, name: &str) -> Result<Response> {
    let name = parse_repository_name(name).map_err(Error::from_invalid)?;
    let request: CreateRepositoryRequest = call.parse_json().await?;
    if let Some(source) = request.source {
        if request.transfer_state.is_some() || request.origin_id.is_some() {
            return Err(Error::from_invalid("source excludes transfer_state and origin_id"));
        }
        let default_branch = request.default_branch.as_deref().map(parse_branch_name).transpose()?;
        let settings =
            Box::pin(create_fork(call, &name, source, default_branch, request.object_format)).await?;
        let summary = build_summary(&name, &settings.default_branch, settings.object_format);
        return Ok(build_json_response(StatusCode::CREATED, &summary));
    }
    // The state stops the exports, and only this operation clears it.
    if request.transfer_state.is_some() {
        call.claims.check_operation(Operation::Configure, Some(name.get_owner()))?;
    }
    let settings = RepositorySettings {
        default_branch: parse_branch_name(request.default_branch.as_deref().unwrap_or("main"))?,
        object_format: request.object_format.unwrap_or_default(),
    };
    let summary = build_summary(&name, &settings.default_branch, settings.object_format);
    call.server
        .cluster
        .repositories
        .create_repository_in_state(
            call.build_catalog_request().await?,
            &name,
            settings,
            request.transfer_state,
            request.origin_id.as_deref().map(parse_origin_id).transpose()?,
        )
        .await?;
    Ok(build_json_response(StatusCode::CREATED, &summary))
}

/// Returns false for a malformed request, which its handler rejects.
pub(crate) async fn is_fork_or_purge(call: &Call<'_>, route: AdminRoute<'_>) -> bool {
    match route {
        AdminRoute::CreateRepository(_) => {
            call.parse_json::<CreateRepositoryRequest>().await.is_ok_and(|request| request.source.is_some())
        }
        AdminRoute::DeleteRepository(_) => matches!(call.parse_parameter("purge"), Ok(Some(true))),
        _ => false,
    }
}

/// The exporter of release 0.6.0 does not know `transfer_state`. It sends the default `User-Agent` of its HTTP
/// library, and a token that only reads the one repository.
fn may_be_earlier_exporter(call: &Call<'_>) -> bool {
    call.claims.is_repository_reader()
        && call.head.headers.get(http::header::USER_AGENT).is_some_and(|value| value == "ureq/3.6.1")
}

/// Describe a repository.
#[utoipa::path(get, path = "/repos/{owner}/{name}", params(
    ("write_versions" = Option<bool>, Query, description = "Add the field `write_versions`, which needs a read of all refs"),
), responses(
    (status = 200, description = "The repository", body = RepositoryDescription),
))]
pub(crate) async fn describe_repository(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let mut write_versions = None;
    if call.parse_parameter("write_versions")? == Some(true) {
        let WriteVersions { root, latest, latest_deletion, next_root, root_write_count } =
            repository.read_write_versions().await?;
        write_versions =
            Some(VersionsDescription { root, latest, latest_deletion, next_root, root_write_count });
    }
    let (snapshot, erasure_version) = repository.read_root_and_erasure_version().await?;
    let (settings, settings_version) = repository.get_versioned_settings(&snapshot)?;
    let summary =
        build_summary(repository.get_name(), repository.get_default_branch(), repository.get_object_format());
    if settings.transfer_state.is_some() && may_be_earlier_exporter(call) {
        return Err(Error::new(
            StatusCode::CONFLICT,
            "upgrade_required",
            "an import or restore of this repository has not finished, which the `repo export` of release 0.6.0 would \
             ignore: upgrade that program, or in another one send your own User-Agent",
        ));
    }
    let checkpoint = settings.import_checkpoint;
    let mut is_within_retention = None;
    if write_versions.is_some() {
        is_within_retention = Some(repository.is_checkpoint_within_retention(&snapshot, checkpoint).await?);
    }
    let describe_checkpoint = || CheckpointDescription {
        refs_checksum: checkpoint.map(|checkpoint| format!("{:032x}", checkpoint.refs_checksum)),
        is_within_retention,
    };
    let description = RepositoryDescription {
        id: format_repository_id(repository.get_id()),
        origin_id: format_serial(&repository.get_origin(&snapshot)),
        added_origin_ids: repository.list_added_origins(&snapshot).iter().map(format_serial).collect(),
        settings: SettingsDescription::new(summary, settings),
        settings_version,
        erasure_version,
        import_checkpoint: call
            .server
            .cluster
            .context
            .has_version(ClusterVersion::V8)
            .then(describe_checkpoint),
        write_versions,
        stored_bytes: repository.read_stored_bytes().await?,
        replicas: repository.list_replica_names(),
    };
    Ok(build_json_response(StatusCode::OK, &description))
}

/// An absent field leaves its setting unchanged.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct UpdateRepositoryRequest {
    /// The limit of `stored_bytes`, or null to remove the limit.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<u64>)]
    max_stored_size: Option<Option<u64>>,
    /// The branch of `HEAD`. It need not exist.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    default_branch: Option<String>,
    /// `importing` or `restoring`, or null to declare the repository complete.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<String>)]
    transfer_state: Option<Option<TransferState>>,
    /// Lets imports store objects that fail `git fsck`. Only `true` is accepted. Needs an admin token and cluster version 7.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    allow_fsck_errors: Option<bool>,
    /// Full ref names, or prefixes that end in `*`, which replace the earlier ones. Without an admin token, a matching
    /// branch can only be created or fast-forwarded, and any other matching ref only created. Needs cluster version 7.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    protected_refs: Option<Vec<String>>,
    /// Lets only admin tokens update refs. Needs cluster version 7.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    read_only: Option<bool>,
    /// Records the refs that an import or restore leaves. It does not change `settings_version`. Needs cluster version 8.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    import_checkpoint: Option<CheckpointRequest>,
    /// The `origin_id` of a repository whose objects this one will get, as in a restore. Their erasures then name each other. Needs cluster version 8.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    origin_id: Option<String>,
    /// The request gets 409 `stale_settings` unless this is the repository's `settings_version`.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[schema(nullable = false)]
    old_settings_version: Option<String>,
}

/// Tells a null field from an absent one.
fn deserialize_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

/// Change the settings of a repository. Needs an admin token or the operation `configure`.
#[utoipa::path(patch, path = "/repos/{owner}/{name}", request_body = UpdateRepositoryRequest, responses(
    (status = 200, description = "The new settings", body = SettingsDescription),
))]
pub(crate) async fn update_repository(call: &Call<'_>, name: &str) -> Result<Response> {
    let name = parse_repository_name(name)?;
    let request: UpdateRepositoryRequest = call.parse_json().await?;
    let default_branch = request.default_branch.as_deref().map(parse_branch_name).transpose()?;
    match request.allow_fsck_errors {
        Some(true) => {
            call.claims.check_admin()?;
            call.server.cluster.context.require_version(ClusterVersion::V7, "allow_fsck_errors")?;
        }
        Some(false) => return Err(Error::from_invalid("allow_fsck_errors cannot be set to false")),
        None => {}
    }
    let patterns =
        request.protected_refs.as_ref().map(|texts| parse_patterns("protected_refs", texts)).transpose()?;
    if patterns.as_ref().is_some_and(|patterns| !patterns.is_empty()) {
        call.server.cluster.context.require_version(ClusterVersion::V7, "protected_refs")?;
    }
    if request.read_only == Some(true) {
        call.server.cluster.context.require_version(ClusterVersion::V7, "read_only")?;
    }
    let mut checkpoint = None;
    if let Some(CheckpointRequest { refs_checksum, age_milliseconds }) = &request.import_checkpoint {
        let (checksum, age) = (parse_refs_checksum(refs_checksum)?, Duration::from_millis(*age_milliseconds));
        checkpoint = Some(call.server.cluster.repositories.build_import_checkpoint(checksum, age).await?);
    }
    let origin = request.origin_id.as_deref().map(parse_origin_id).transpose()?;
    if origin.is_some() {
        call.server.cluster.context.require_version(ClusterVersion::V8, "origin_id")?;
    }
    let edit_settings = |settings: &mut MutableSettings| {
        settings.import_checkpoint = checkpoint.or(settings.import_checkpoint);
        if let Some(patterns) = &patterns {
            settings.protected_refs = ProtectedRefs::new(patterns);
        }
        settings.read_only = request.read_only.unwrap_or(settings.read_only);
        settings.allow_fsck_errors |= request.allow_fsck_errors.is_some();
        settings.default_branch = default_branch.clone().or(settings.default_branch.take());
        settings.max_stored_size = request.max_stored_size.unwrap_or(settings.max_stored_size);
        settings.transfer_state = request.transfer_state.unwrap_or(settings.transfer_state);
    };
    let (repositories, old_version) =
        (&call.server.cluster.repositories, request.old_settings_version.as_deref());
    let (fixed, mutable) = repositories
        .update_settings(call.build_catalog_request().await?, &name, old_version, edit_settings)
        .await?;
    if let Some(origin) = origin {
        repositories.add_origin(call.credential, &name, origin).await.map_err(|error| {
            refquorum_cluster::Error::OutcomeUnknown(format!(
                "only the other settings are certain to be set: {error}"
            ))
        })?;
    }
    let summary = build_summary(&name, &fixed.default_branch, fixed.object_format);
    Ok(build_json_response(StatusCode::OK, &SettingsDescription::new(summary, mutable)))
}

/// Delete a repository. It can be undeleted for `retention`, unless it is purged. Needs an admin token, or without `purge` the operation `delete`.
#[utoipa::path(delete, path = "/repos/{owner}/{name}", params(
    ("purge" = Option<bool>, Query, description = "Permanently delete the repository and all that were \
        deleted under its name, and erase their objects from every node"),
    ("deleted_only" = Option<bool>, Query, description = "With `purge`: keep the repository that has the name now"),
    ("Prefer" = Option<String>, Header, description = "With `purge`: `return=representation` lists the forks and the other relatives"),
), responses(
    (status = 200, description = "Purged, with `Prefer: return=representation`", body = ForkList),
    (status = 204, description = "Deleted"),
))]
pub(crate) async fn delete_repository(call: &Call<'_>, name: &str) -> Result<Response> {
    let (name, repositories) = (parse_repository_name(name)?, &call.server.cluster.repositories);
    let parse_flag = |name| call.parse_parameter(name).map(Option::unwrap_or_default);
    let is_purge: bool = parse_flag("purge")?;
    if is_purge {
        call.claims.check_admin()?;
    }
    let request = call.build_catalog_request().await?;
    let scope = match (is_purge, parse_flag("deleted_only")?) {
        (false, false) => {
            repositories.delete_repository(request, &name).await?;
            return Ok(build_empty_response());
        }
        (false, true) => return Err(Error::from_invalid("deleted_only=true needs purge=true")),
        (true, false) => PurgeScope::All,
        (true, true) => PurgeScope::DeletedOnly,
    };
    let forks = repositories.purge_repositories(request, &name, scope).await?;
    Ok(match call.head.headers.get(PREFER_HEADER).is_some_and(|value| value == "return=representation") {
        true => build_json_response(StatusCode::OK, &ForkList::from(forks)),
        false => build_empty_response(),
    })
}

/// Restore the repository that was last deleted under a name. Its earlier tokens stay invalid. Needs an admin token or the operation `delete`.
#[utoipa::path(post, path = "/repos/{owner}/{name}/undelete", responses(
    (status = 200, description = "Restored", body = RepositorySummary),
))]
pub(crate) async fn undelete_repository(call: &Call<'_>, name: &str) -> Result<Response> {
    let name = parse_repository_name(name)?;
    let settings = call
        .server
        .cluster
        .repositories
        .undelete_repository(call.build_catalog_request().await?, &name)
        .await?;
    let summary = build_summary(&name, &settings.default_branch, settings.object_format);
    Ok(build_json_response(StatusCode::OK, &summary))
}

#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewRepositoryName {
    /// `OWNER/NAME`.
    name: String,
}

/// Rename a repository atomically. Needs an admin token, or the operation `rename` for both owners.
#[utoipa::path(post, path = "/repos/{owner}/{name}/rename", request_body = NewRepositoryName, responses(
    (status = 200, description = "Renamed", body = NewRepositoryName),
))]
pub(crate) async fn rename_repository(call: &Call<'_>, name: &str) -> Result<Response> {
    let request: NewRepositoryName = call.parse_json().await?;
    let new_name = RepositoryName::parse_str(&request.name).map_err(Error::from_invalid)?;
    call.claims.check_operation(Operation::Rename, Some(new_name.get_owner()))?;
    call.server
        .cluster
        .repositories
        .rename_repository(call.build_catalog_request().await?, &parse_repository_name(name)?, &new_name)
        .await?;
    Ok(build_json_response(StatusCode::OK, &request))
}

#[derive(Serialize, ToSchema)]
struct RepositoryList {
    /// `OWNER/NAME` strings, sorted except with `renamed`. A page that is not the last can be short or empty.
    repositories: Vec<String>,
    /// The `id` of each of `repositories`, or null for one whose replicas have diverged.
    ids: Vec<Option<String>>,
    /// The `start_after` of the next page, or null after the last page.
    next_start_after: Option<String>,
    /// Whether this one page has every repository, so that no listing with `renamed` is needed.
    is_complete: bool,
}

/// List the repositories of an owner. Needs an admin token or the operation `read`.
#[utoipa::path(get, path = "/repos/{owner}", params(
    ("start_after" = Option<String>, Query, description = "`next_start_after` of the previous page"),
    ("limit" = Option<u32>, Query, description = "1 to 1000; the default is 100"),
    ("renamed" = Option<bool>, Query, description = "List only those that were ever renamed, in a fixed order"),
), responses((status = 200, description = "One page", body = RepositoryList)))]
pub(crate) async fn list_repositories(call: &Call<'_>, owner: &str) -> Result<Response> {
    let owner = &*percent_encoding::percent_decode_str(owner).decode_utf8_lossy();
    if !RepositoryName::is_valid_owner(owner) {
        return Err(Error::from_invalid(format_args!("invalid owner {owner:?}")));
    }
    list_page(call, &format!("{owner}/")).await
}

/// List the repositories of all owners. Needs an admin token, or the operation `read` for the owner `*`.
#[utoipa::path(get, path = "/repos", params(
    ("start_after" = Option<String>, Query, description = "`next_start_after` of the previous page"),
    ("limit" = Option<u32>, Query, description = "1 to 1000; the default is 100"),
    ("renamed" = Option<bool>, Query, description = "List only those that were ever renamed, in a fixed order"),
), responses((status = 200, description = "One page", body = RepositoryList)))]
pub(crate) async fn list_all_repositories(call: &Call<'_>) -> Result<Response> {
    list_page(call, "").await
}

async fn list_page(call: &Call<'_>, prefix: &str) -> Result<Response> {
    let start_after = call.parse_parameter::<String>("start_after")?;
    let limit = call.parse_limit(DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE)?;
    if call.parse_parameter("renamed")? == Some(true) {
        return list_renamed_page(call, prefix, start_after, limit).await;
    }
    let start_after =
        start_after.as_deref().map(RepositoryName::parse_str).transpose().map_err(Error::from_invalid)?;
    let page = call.server.cluster.repositories.list_repositories(prefix, start_after, limit).await?;
    let list = RepositoryList {
        repositories: page.names.iter().map(ToString::to_string).collect(),
        ids: page.ids.iter().map(|id| id.as_ref().map(format_repository_id)).collect(),
        next_start_after: page.next_start_after.map(|name| name.to_string()),
        is_complete: page.is_complete,
    };
    Ok(build_json_response(StatusCode::OK, &list))
}

/// The id of a catalog entry has a name, possibly of an owner that the token does not cover. The listing has only Git
/// repositories, which follow all entries of their group, so the cursor moves there.
fn encode_renamed_cursor(mut id: RepositoryId) -> String {
    if let RepositoryKey::CatalogEntry(_) = id.key {
        id.key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [0; 12] };
    }
    URL_SAFE_NO_PAD.encode(encode_value(&id))
}

async fn list_renamed_page(
    call: &Call<'_>,
    prefix: &str,
    cursor: Option<String>,
    limit: usize,
) -> Result<Response> {
    let decode_cursor = |cursor: String| {
        let id = URL_SAFE_NO_PAD.decode(cursor).ok().and_then(|bytes| decode_value(&bytes).ok());
        // Decoding does not validate a name.
        let is_valid = |id: &RepositoryId| match &id.key {
            RepositoryKey::CatalogEntry(name) => RepositoryName::parse_str(name.as_str()).is_ok(),
            RepositoryKey::System | RepositoryKey::Git { .. } => true,
        };
        id.filter(is_valid)
            .ok_or_else(|| Error::from_invalid("start_after: expected a next_start_after of renamed=true"))
    };
    let start_after = cursor.map(decode_cursor).transpose()?;
    let page = call.server.cluster.repositories.list_renamed_repositories(prefix, start_after, limit).await?;
    let format_entry = |(name, id): &(RepositoryName, _)| (name.to_string(), Some(format_repository_id(id)));
    let (repositories, ids) = page.repositories.iter().map(format_entry).unzip();
    let next_start_after = page.next_start_after.map(encode_renamed_cursor);
    let list = RepositoryList { repositories, ids, next_start_after, is_complete: false };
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

/// Report the state of each replica. With an admin token, it needs no majority.
#[utoipa::path(get, path = "/repos/{owner}/{name}/replicas", responses(
    (status = 200, description = "The replicas", body = ReplicaList),
))]
pub(crate) async fn list_replicas(repository: &Repository) -> Result<Response> {
    if let Ok(Err(ClusterError::Moved)) =
        tokio::time::timeout(EXISTENCE_CHECK_TIMEOUT, repository.read_refs([])).await
    {
        return Err(ClusterError::Moved.into());
    }
    Ok(build_replica_list(repository.describe_replicas().await))
}

/// Answers an admin's request for the replica states of `name`, whose opening has failed with `error`.
pub(crate) async fn list_unopened_replicas(
    call: &Call<'_>,
    name: &RepositoryName,
    error: ClusterError,
) -> Result<Response> {
    Ok(build_replica_list(call.server.cluster.repositories.describe_unopened_replicas(name, error).await?))
}

fn build_replica_list(replicas: Vec<ReplicaDescription>) -> Response {
    let convert_replica = |ReplicaDescription { node, site, state, ref_digest }| Replica {
        node,
        site,
        state,
        ref_digest: ref_digest.map(|digest| format!("{digest:032x}")),
    };
    let replicas = replicas.into_iter().map(convert_replica).collect();
    build_json_response(StatusCode::OK, &ReplicaList { replicas })
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CollectionRequest {
    /// Values that a ref had within this time stay. The default is the node's `retention`.
    retention_seconds: Option<u64>,
    /// Collect on every replica, and erase the bytes of all removed objects from every node.
    #[serde(default)]
    erase: bool,
}

#[derive(Serialize, ToSchema)]
struct CollectionResult {
    /// With `erase`, the largest count of a replica.
    removed_object_count: u64,
    /// Present only with `erase`.
    #[serde(skip_serializing_if = "Option::is_none")]
    replicas: Option<Vec<ReplicaCollection>>,
    /// Present only with `erase`.
    #[serde(flatten)]
    forks: Option<ForkList>,
}

#[derive(Serialize, ToSchema)]
struct ReplicaCollection {
    node: String,
    removed_object_count: u64,
}

/// Remove the unreachable objects of the called replica, or with `erase` of all. Needs an admin token.
#[utoipa::path(post, path = "/repos/{owner}/{name}/gc", request_body = Option<CollectionRequest>, responses(
    (status = 200, description = "The collection has finished", body = CollectionResult),
))]
pub(crate) async fn collect_garbage(call: &Call<'_>, name: &str) -> Result<Response> {
    let request: CollectionRequest = call.parse_json().await?;
    let name = parse_repository_name(name)?;
    let repository = match request.erase {
        true => call.open_repository(&name).await?,
        false => call.open_called_replica(&name).await?,
    };
    let repository = repository.confirm_write(call.credential).await?;
    let retention = request.retention_seconds.map(Duration::from_secs);
    let result = if request.erase {
        let (erasures, forks) = repository.erase_garbage(retention).await?;
        let convert_erasure =
            |ReplicaErasure { node, removed_object_count }| ReplicaCollection { node, removed_object_count };
        CollectionResult {
            removed_object_count: erasures
                .iter()
                .map(|erasure| erasure.removed_object_count)
                .max()
                .unwrap_or(0),
            replicas: Some(erasures.into_iter().map(convert_erasure).collect()),
            forks: Some(forks.into()),
        }
    } else {
        CollectionResult {
            removed_object_count: repository.collect_garbage(retention).await?,
            replicas: None,
            forks: None,
        }
    };
    Ok(build_json_response(StatusCode::OK, &result))
}

#[cfg(test)]
mod tests {
    use refquorum_types::GroupId;

    use super::*;

    #[test]
    fn omits_names_from_the_cursor_of_renamed_repositories() {
        let build_id = |key| RepositoryId { group: GroupId(3), key };
        let entry_id =
            build_id(RepositoryKey::CatalogEntry(RepositoryName::parse_str("other/secret").unwrap()));
        let bytes = URL_SAFE_NO_PAD.decode(encode_renamed_cursor(entry_id.clone())).unwrap();
        assert!(!String::from_utf8_lossy(&bytes).contains("secret"));
        let cursor: RepositoryId = decode_value(&bytes).unwrap();
        for object_format in [ObjectFormat::Sha1, ObjectFormat::Sha256] {
            let serial = std::array::from_fn(|index| u8::from(index == 11));
            assert!(entry_id < cursor && cursor < build_id(RepositoryKey::Git { object_format, serial }));
        }
    }
}
