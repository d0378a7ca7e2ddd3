//! Selects the `.have` lines of push advertisements.

use std::sync::Arc;
use std::time::Duration;

use refquorum_cluster::{ReceivedTip, Repository};
use refquorum_git::ObjectKind;
use refquorum_git::upload_pack::FetchRequest;
use refquorum_types::ObjectId;

use super::FetchRefs;
use crate::call::Call;
use crate::error::Result;
use crate::listing::{HaveCache, RepositoryCache};

/// The wait of an advertisement with a writable ref for the first walk of the recent commits.
const FIRST_WALK_TIMEOUT: Duration = Duration::from_millis(100);
/// The wait for a `base_oid` that this replica lacks.
const BASE_FETCH_TIMEOUT: Duration = Duration::from_secs(1);

fn get_cache(repository: &Repository) -> &HaveCache {
    &repository.get_cache::<RepositoryCache>().haves
}

/// Returns whether a token's `base_oid` is a commit of the repository.
pub(super) async fn has_base_commit(repository: &Repository, base_oid: ObjectId) -> Result<bool> {
    let mut header = repository.get_reader().find_header(&base_oid)?;
    if header.is_none() {
        // Without its `.have` line, the push is only larger.
        let oids = [base_oid];
        drop(
            tokio::time::timeout(BASE_FETCH_TIMEOUT, Box::pin(repository.pin_retained_objects(&oids))).await,
        );
        header = repository.get_reader().find_header(&base_oid)?;
    }
    Ok(header.is_some_and(|header| header.kind == ObjectKind::Commit))
}

/// Appends the lines for the history of `tip`, the value of the default branch.
pub(super) async fn append_history_lines(
    output: &mut Vec<u8>,
    call: &Call<'_>,
    repository: &Repository,
    tip: ObjectId,
    is_sparse: bool,
) -> Result<()> {
    let cache = get_cache(repository);
    let packed_list = cache.get_packed_list(call.server, repository)?;
    let received_tips =
        is_sparse.then(|| repository.find_clone_tips(call.claims.get_write_scope().compute_hash())).flatten();
    let list = if let Some(packed_list) = &packed_list
        && is_sparse
        && received_tips.is_none()
        && cache.get_cached_list().is_none()
    {
        let (server, repository) = (call.server.clone(), repository.clone());
        let mut walk =
            Box::pin(async move { get_cache(&repository).get_list(&server, &repository, tip).await });
        let Ok(result) = tokio::time::timeout(FIRST_WALK_TIMEOUT, &mut walk).await else {
            tokio::spawn(walk);
            output.extend_from_slice(&packed_list.fallback_lines);
            return Ok(());
        };
        result?
    } else {
        cache.get_list(call.server, repository, tip).await?
    };
    let Some(list) = list else { return Ok(()) };
    for received_tip in received_tips.as_deref().unwrap_or_default() {
        list.append_recent_line(output, &received_tip.get_oid());
    }
    let recent_lines = if is_sparse { list.get_sparse_lines() } else { list.get_dense_lines() };
    let older_lines = match packed_list.as_ref().filter(|_| list.is_truncated()) {
        Some(packed_list) if is_sparse => &packed_list.sparse_lines[..],
        Some(packed_list) => &packed_list.dense_lines,
        None => &[],
    };
    // A flush packet of 4 bytes follows.
    output.reserve(recent_lines.len() + older_lines.len() + 4);
    output.extend_from_slice(&recent_lines);
    output.extend_from_slice(older_lines);
    Ok(())
}

/// Remembers the commit that a writer clones, or the value of the default branch that it fetches.
pub(super) fn record_received_tip(call: &Call<'_>, request: &Arc<FetchRequest>, refs: &FetchRefs<'_>) {
    let (write_scope, repository) = (call.claims.get_write_scope(), refs.repository);
    if write_scope.get_patterns().is_empty() || !request.can_send_pack() || request.is_cheap() {
        return;
    }
    let (writer_hash, clone_tip) =
        (write_scope.compute_hash(), request.find_clone_tip().map(ReceivedTip::Clone));
    if let Some(tip) = clone_tip.or_else(|| request.find_fetched_head(refs).map(ReceivedTip::Fetch)) {
        repository.record_clone_tip(writer_hash, tip);
    } else if let Some(head) = refs.snapshot.get_ref(repository.get_default_branch().as_str()) {
        // The branch may have moved since the client's listing. The response does not wait for this search.
        let (server, repository, request) = (call.server.clone(), repository.clone(), request.clone());
        tokio::spawn(async move {
            let list = get_cache(&repository).get_list(&server, &repository, head.oid).await.ok()??;
            let input_size = size_of_val(request.get_wants());
            let find_commit = move || Ok(list.find_newest_commit(request.get_wants()));
            let oid = server.blocking_tasks.run_sized_task(input_size, find_commit).await.ok()??;
            repository.record_clone_tip(writer_hash, ReceivedTip::Fetch(oid));
            Some(())
        });
    }
}
