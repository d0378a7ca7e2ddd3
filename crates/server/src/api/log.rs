//! Lists commits, and finds merge bases.

use refquorum_cluster::Repository;
use refquorum_git::CommitGraph;
use serde::Serialize;
use utoipa::ToSchema;

use super::contents::{CommitDescription, MAX_PAGE_SIZE, describe_commit, peel_commit};
use super::revisions::{Cursor, apply_cursor, describe_at_revisions, get_revision_parameter};
use crate::call::Call;
use crate::error::Result;
use crate::response::Response;
use crate::route::find_parameter;

const DEFAULT_COMMIT_COUNT: usize = 100;
const MAX_COMMIT_COUNT: usize = 10_000;

#[derive(Serialize, ToSchema)]
struct CommitLog {
    commits: Vec<CommitDescription>,
    /// Null on the last page.
    next_cursor: Option<String>,
}

/// List a commit and its ancestors, in the order of `git log`.
#[utoipa::path(get, path = "/repos/{owner}/{name}/log/{revision}", params(
    ("exclude" = Option<String>, Query, description = "A revision that is omitted with its ancestors"),
    ("limit" = Option<u32>, Query, description = "1 to 10,000; the default is 100"),
    ("cursor" = Option<String>, Query, description = "The `next_cursor` of the previous page, from any node"),
), responses((status = 200, description = "The commits", body = CommitLog)))]
pub(crate) async fn list_commits(
    call: &Call<'_>,
    repository: &Repository,
    revision: &str,
) -> Result<Response> {
    let excluded_revision = find_parameter(call.head.uri.query(), "exclude");
    let mut revisions: Vec<_> = [revision].into_iter().chain(excluded_revision).map(String::from).collect();
    let limit = call.parse_limit(DEFAULT_COMMIT_COUNT, MAX_COMMIT_COUNT)?;
    let skipped_count: usize = apply_cursor(call, &mut revisions)?.unwrap_or(0);
    describe_at_revisions(call, repository, &revisions, move |reader, oids| {
        let mut oids = oids.iter().map(|oid| peel_commit(reader, oid)).collect::<Result<Vec<_>>>()?;
        let (mut graph, mut commits, mut page_size) = (CommitGraph::new(&reader), Vec::new(), 0);
        let mut walk = graph.iterate_history(&oids[0]);
        oids[1..].iter().try_for_each(|excluded| walk.exclude_history(excluded))?;
        walk.by_ref().take(skipped_count).try_for_each(|oid| oid.map(drop))?;
        while let Some(oid) = walk.next().transpose()? {
            if commits.len() == limit || page_size >= MAX_PAGE_SIZE {
                let position;
                (oids[0], position) = walk.get_resumption();
                return Ok(CommitLog { commits, next_cursor: Some(Cursor { oids, position }.to_string()) });
            }
            let (commit, size) = describe_commit(reader, oid)?;
            commits.push(commit);
            page_size += size;
        }
        Ok(CommitLog { commits, next_cursor: None })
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
    ("base" = Option<String>, Query, description = "`HEAD`, which is the default, a full ref name or a full oid"),
    ("head" = Option<String>, Query, description = "The same"),
), responses((status = 200, description = "The merge bases", body = MergeBases)))]
pub(crate) async fn find_merge_bases(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let revisions = ["base", "head"].map(|name| get_revision_parameter(call, name));
    describe_at_revisions(call, repository, &revisions, |reader, oids| {
        let (base, head) = (peel_commit(reader, &oids[0])?, peel_commit(reader, &oids[1])?);
        let oids = CommitGraph::new(&reader).find_merge_bases(&base, &head)?;
        Ok(MergeBases { oids: oids.iter().map(ToString::to_string).collect() })
    })
    .await
}
