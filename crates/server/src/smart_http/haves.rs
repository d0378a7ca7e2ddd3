//! Selects the `.have` lines of push advertisements.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_cluster::{MAX_BRANCH_TIP_COUNT, ReceivedTip, RefSnapshot, Repository};
use refquorum_git::upload_pack::FetchRequest;
use refquorum_types::ObjectId;

use super::FetchRefs;
use crate::call::Call;
use crate::error::Result;
use crate::listing::{HaveCache, RepositoryCache};
use crate::token::{Claims, RefPattern};

/// The wait of an advertisement with a writable ref for the first walk of the recent commits.
const FIRST_WALK_TIMEOUT: Duration = Duration::from_millis(100);
/// The wait for a `base_oid` that this replica lacks.
const BASE_FETCH_TIMEOUT: Duration = Duration::from_secs(1);

fn get_cache(repository: &Repository) -> &HaveCache {
    &repository.get_cache::<RepositoryCache>().haves
}

/// Returns whether a token's `base_oid` is a commit of the repository.
pub(super) async fn has_base_commit(repository: &Repository, base_oid: ObjectId) -> bool {
    if repository.has_commit(&base_oid) {
        return true;
    }
    // Without its `.have` line, the push is only larger.
    let oids = [base_oid];
    drop(tokio::time::timeout(BASE_FETCH_TIMEOUT, Box::pin(repository.pin_retained_objects(&oids))).await);
    repository.has_commit(&base_oid)
}

/// Clones are also recorded per token, because any number of tokens may share a write scope.
fn compute_token_hash(claims: &Claims) -> u64 {
    claims.get_id() as u64 ^ (claims.get_id() >> 64) as u64
}

pub(super) fn has_writable_ref(claims: &Claims, refs: &RefSnapshot) -> bool {
    claims.get_write_scope().get_patterns().iter().any(|pattern| match pattern {
        RefPattern::Name(name) => refs.get_ref(name.as_str()).is_some(),
        RefPattern::Prefix(prefix) => refs.iterate_prefix(prefix).next().is_some(),
    })
}

/// Asks the peers for the clones of a token and of its write scope before its first push, if this node knows no clone of
/// the token.
pub(super) async fn copy_missing_tips(claims: &Claims, repository: &Repository) {
    let token_hash = compute_token_hash(claims);
    if !has_writable_ref(claims, &repository.get_local_refs())
        && repository.list_clone_tips(token_hash).is_empty()
    {
        let writer_hashes = [claims.get_write_scope().compute_hash(), token_hash];
        Box::pin(join_all(writer_hashes.map(|writer_hash| repository.copy_clone_tips(writer_hash)))).await;
    }
}

/// Returns the stored commits that the token or its write scope has received.
pub(super) fn list_received_commits(claims: &Claims, repository: &Repository) -> Vec<ObjectId> {
    let tips = [claims.get_write_scope().compute_hash(), compute_token_hash(claims)]
        .map(|writer_hash| repository.list_clone_tips(writer_hash));
    let mut oids: Vec<_> = tips.iter().flat_map(|tips| tips.iter()).map(|tip| tip.get_oid()).collect();
    oids.sort_unstable();
    oids.dedup();
    oids.retain(|oid| repository.has_commit(oid));
    oids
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
    let list = if let Some(packed_list) = &packed_list
        && is_sparse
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

/// Returns at most [`MAX_BRANCH_TIP_COUNT`] of `wants` that are values of branches. Work usually starts from a branch
/// such as `develop` or `release/1`, so those with the fewest others under their first path component come first.
fn select_base_tips(refs: &RefSnapshot, wants: &[ObjectId]) -> Vec<ObjectId> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (name, target) in refs.iterate_prefix("refs/heads/") {
        groups.entry(name.as_str().split('/').nth(2)).or_default().push(target.oid);
    }
    let (mut groups, mut wants) =
        (Vec::from_iter(groups.into_values()), HashSet::<_>::from_iter(wants.iter().copied()));
    groups.sort_by_key(Vec::len);
    groups.into_iter().flatten().filter(|oid| wants.remove(oid)).take(MAX_BRANCH_TIP_COUNT).collect()
}

/// Remembers the commits that a writer clones or fetches.
pub(super) fn record_received_tip(call: &Call<'_>, request: &Arc<FetchRequest>, refs: &FetchRefs<'_>) {
    let (repository, wants) = (refs.repository, request.get_wants());
    if request.is_cheap()
        || !request.can_send_pack()
        || call.claims.check_push().is_err()
        // A partial clone fetches its blobs without haves too.
        || wants.first().is_none_or(|oid| repository.peel_commit(*oid).is_none())
    {
        return;
    }
    let (scope_hash, clone_tip) =
        (call.claims.get_write_scope().compute_hash(), request.find_clone_tip().map(ReceivedTip::Clone));
    let main_tip = clone_tip.or_else(|| request.find_fetched_head(refs).map(ReceivedTip::Fetch));
    let token_hash = clone_tip.map(|_| compute_token_hash(call.claims));
    let record_tip = move |repository: &Repository, tip| {
        token_hash.into_iter().chain([scope_hash]).for_each(|hash| repository.record_clone_tip(hash, tip))
    };
    let has_many_wants = wants.len() > MAX_BRANCH_TIP_COUNT;
    for oid in wants.iter().filter(|oid| !has_many_wants && main_tip.is_none_or(|tip| tip.get_oid() != **oid))
    {
        record_tip(repository, ReceivedTip::Branch(*oid));
    }
    main_tip.inspect(|tip| record_tip(repository, *tip));

    // The default branch may have moved since the client's listing.
    let moved_head =
        refs.snapshot.get_ref(repository.get_default_branch().as_str()).filter(|_| main_tip.is_none());
    if moved_head.is_none() && !has_many_wants {
        return;
    }
    let (server, repository, request) = (call.server.clone(), repository.clone(), request.clone());
    // The response does not wait for these searches.
    tokio::spawn(async move {
        let list = match moved_head {
            Some(head) => get_cache(&repository).get_list(&server, &repository, head.oid).await?,
            None => None,
        };
        let input_size = if has_many_wants { usize::MAX } else { size_of_val(request.get_wants()) };
        let record_tips = move || {
            let wants = request.get_wants();
            let base_oids = has_many_wants.then(|| select_base_tips(&repository.get_local_refs(), wants));
            let head_tip = list.and_then(|list| list.find_newest_commit(wants)).map(ReceivedTip::Fetch);
            // The oldest record is evicted first.
            for tip in base_oids.into_iter().flatten().rev().map(ReceivedTip::Branch).chain(head_tip) {
                record_tip(&repository, tip);
            }
            Ok(())
        };
        server.blocking_tasks.run_sized_task(input_size, record_tips).await
    });
}
