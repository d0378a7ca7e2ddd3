//! Lists commits, and finds merge bases.

use refquorum_cluster::Repository;
use refquorum_git::{CommitGraph, LogPosition, LogQuery};
use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::contents::{CommitDescription, describe_commit, peel_commit};
use super::cursor::{CursorCodec, MAX_PAGE_SIZE, pin_cursor_objects};
use super::quote_input;
use super::revisions::{Revision, describe_objects, resolve_revisions};
use crate::call::{Call, decode_component};
use crate::error::{Error, Result};
use crate::response::Response;
use crate::route::find_parameter;

const DEFAULT_COMMIT_COUNT: usize = 100;
const MAX_COMMIT_COUNT: usize = 10_000;
/// Bounds the time of a page for a path that few commits change.
const MAX_VISIT_COUNT: usize = 20_000;

#[derive(Serialize, ToSchema)]
struct CommitLog {
    commits: Vec<CommitDescription>,
    /// The `cursor` of the next page. Continue until it is null, even after a short or empty page.
    #[schema(required)]
    next_cursor: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct LogCursor {
    excluded: Option<ObjectId>,
    position: LogPosition,
}

/// Parses the query parameter `path`. An empty one selects all commits.
fn parse_path(call: &Call<'_>) -> Result<Option<Vec<u8>>> {
    let path = decode_component(find_parameter(call.head.uri.query(), "path").unwrap_or_default());
    if path.split(|byte| *byte == b'/').any(|name| matches!(name, b"." | b"..")) {
        return Err(Error::from_invalid(format_args!(
            "path={}, expected no component . or ..",
            quote_input(&path)
        )));
    }
    Ok((!path.is_empty()).then(|| path.into_owned()))
}

/// List a commit and its ancestors, in the order of `git log`.
#[utoipa::path(get, path = "/repos/{owner}/{name}/log/{revision}", params(
    ("exclude" = Option<String>, Query, description = "A revision that is omitted with its ancestors"),
    ("path" = Option<String>, Query, description = "A file or directory that the commits change, as in `git log -- PATH`, without wildcards"),
    ("limit" = Option<u32>, Query, description = "1 to 10,000; the default is 100"),
    ("cursor" = Option<String>, Query, description = "The `next_cursor` of the previous page, from any node"),
), responses((status = 200, description = "The commits", body = CommitLog)))]
pub(crate) async fn list_commits(
    call: &Call<'_>,
    repository: &Repository,
    revision: &str,
) -> Result<Response> {
    let (max_commit_count, path) =
        (call.parse_limit(DEFAULT_COMMIT_COUNT, MAX_COMMIT_COUNT)?, parse_path(call)?);
    let codec = CursorCodec::new("log", &path);
    let cursor: Option<LogCursor> = codec.parse_cursor(call)?;
    let (oids, pins) = match &cursor {
        Some(cursor) => {
            let oids = [&cursor.position.list_tips(), cursor.excluded.as_slice()].concat();
            (Vec::new(), pin_cursor_objects(repository, &oids).await?)
        }
        None => {
            let mut revisions = vec![Revision { field: "revision", value: revision }];
            revisions.extend(
                find_parameter(call.head.uri.query(), "exclude")
                    .map(|value| Revision { field: "exclude", value }),
            );
            resolve_revisions(repository, &revisions).await?
        }
    };
    describe_objects(call, repository, pins, move |reader| {
        let LogCursor { excluded, position } = match cursor {
            Some(cursor) => cursor,
            None => LogCursor {
                position: LogPosition::from_tip(peel_commit(reader, "revision", &oids[0])?),
                excluded: oids.get(1).map(|oid| peel_commit(reader, "exclude", oid)).transpose()?,
            },
        };
        let query = LogQuery {
            excluded,
            path: path.as_deref(),
            max_commit_count,
            max_visit_count: MAX_VISIT_COUNT,
            max_size: MAX_PAGE_SIZE,
        };
        let page = CommitGraph::new(reader).list_log_page(&query, &position)?;
        Ok(CommitLog {
            commits: page
                .commits
                .iter()
                .map(|(oid, data)| describe_commit(reader, *oid, data))
                .collect::<Result<_>>()?,
            next_cursor: page
                .next_position
                .map(|position| codec.encode_cursor(&LogCursor { excluded, position })),
        })
    })
    .await
}

#[derive(Serialize, ToSchema)]
struct MergeBases {
    /// Newest first. Empty if the histories are unrelated.
    oids: Vec<String>,
}

/// Find the best common ancestors of two commits, like `git merge-base --all`.
#[utoipa::path(get, path = "/repos/{owner}/{name}/merge-bases", params(
    ("base" = Option<String>, Query, description = "`HEAD`, which is the default, a ref name or a full oid"),
    ("head" = Option<String>, Query, description = "The same"),
), responses((status = 200, description = "The merge bases", body = MergeBases)))]
pub(crate) async fn find_merge_bases(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let revisions = ["base", "head"].map(|field| Revision::from_parameter(call, field));
    let (oids, pins) = resolve_revisions(repository, &revisions).await?;
    describe_objects(call, repository, pins, move |reader| {
        let (base, head) = (peel_commit(reader, "base", &oids[0])?, peel_commit(reader, "head", &oids[1])?);
        let oids = CommitGraph::new(reader).find_merge_bases(&base, &head)?;
        Ok(MergeBases { oids: oids.iter().map(ToString::to_string).collect() })
    })
    .await
}
