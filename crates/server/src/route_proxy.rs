//! What the proxying of a request does for particular routes: ref reads, long polls and settled writes.

use std::borrow::Cow;
use std::time::Duration;

use http::{Request, StatusCode};
use refquorum_cluster::{ConnectionUse, Error as ClusterError, Forwarded, ProxyLimit, UndeclaredWrite};
use refquorum_transport::ShortRequest;
use refquorum_transport::body::create_full_body;
use refquorum_types::{ClusterVersion, NodeId};

use crate::api::commits::describe_settled_commit;
use crate::api::refs::{MAX_WAIT_SECONDS, build_transaction_response, refuse_proxied_wait};
use crate::call::{Call, WAITED_TIME_HEADER};
use crate::error::Result;
use crate::idempotency::IDEMPOTENCY_KEY_HEADER;
use crate::proxy::forward_call;
use crate::response::Response;
use crate::route::{AdminRoute, RepositoryRoute, Route, find_parameter};

/// Long polls, each of which counts for minutes, leave the rest of the node's limit on proxied requests to the others.
static LONG_POLL_LIMIT: ProxyLimit = ProxyLimit::new(3072, "long polls");

/// Returns whether the request only reads refs, and does not wait for a change.
fn is_ref_read(call: &Call<'_>, route: Route<'_>) -> bool {
    let Route::Repository(_, route) = route else { return false };
    match route {
        RepositoryRoute::FetchDiscovery | RepositoryRoute::PushDiscovery | RepositoryRoute::ListRefs => true,
        RepositoryRoute::ReadRef { .. } => find_parameter(call.head.uri.query(), "wait_seconds").is_none(),
        RepositoryRoute::UploadPack => {
            call.body.get(4..).is_some_and(|line| line.starts_with(b"command=ls-refs"))
        }
        _ => false,
    }
}

pub(crate) fn is_long_poll(call: &Call<'_>, route: Route<'_>) -> bool {
    route.is_long_poll(call.head.uri.query())
}

/// A shutdown of this node ends the wait, as it does on a replica.
async fn forward_long_poll(call: &Call<'_>, nodes: &[NodeId]) -> Result<Response> {
    let _permit = LONG_POLL_LIMIT.take_permit()?;
    call.failover.lost_nodes.mark_long_poll();
    if let Some(mut guard) = call.server.shutdown.create_guard() {
        tokio::select! {
            result = poll_replicas(call, nodes, Duration::ZERO) => return result,
            () = guard.wait_for_shutdown() => {}
        }
    }
    refuse_proxied_wait(call)?;
    poll_replicas(call, nodes, Duration::from_secs(MAX_WAIT_SECONDS)).await
}

/// Continues the wait, less `skipped_time`, on the next node after a refusal by a replica that has lost its majority.
async fn poll_replicas(call: &Call<'_>, mut nodes: &[NodeId], skipped_time: Duration) -> Result<Response> {
    loop {
        let mut attempt_count = 0;
        let create_request = || {
            attempt_count += 1;
            let mut request = Request::new(create_full_body(call.body.clone()));
            let milliseconds = (call.get_waited_time() + skipped_time).as_millis() as u64;
            request.headers_mut().insert(WAITED_TIME_HEADER, milliseconds.into());
            request.extensions_mut().insert(ConnectionUse::LongPoll);
            Ok(request)
        };
        let Forwarded::Response(response) = forward_call(call, nodes, false, create_request).await? else {
            unreachable!("only a write commits")
        };
        nodes = &nodes[attempt_count..];
        if response.status() != StatusCode::SERVICE_UNAVAILABLE || nodes.is_empty() {
            return Ok(response);
        }
    }
}

/// Rejects a request for `feature` of cluster version 7 while one of `nodes` may run release 0.6.0, which would ignore
/// the feature or answer 404. A prepared node has no connection to that release.
pub(crate) fn check_proxied_feature(call: &Call<'_>, nodes: &[NodeId], feature: &'static str) -> Result<()> {
    let version = ClusterVersion::V7;
    match nodes.is_empty() || call.server.cluster.context.has_prepared_version(version) {
        true => Ok(()),
        false => Err(ClusterError::UpgradeRequired { feature, version }.into()),
    }
}

/// Returns those of `nodes` that give the same answer to `route` as this release.
fn select_capable_nodes<'a>(
    call: &Call<'_>,
    nodes: &'a [NodeId],
    route: Route<'_>,
) -> Result<Cow<'a, [NodeId]>> {
    use RepositoryRoute::*;
    let context = &call.server.cluster.context;
    match route {
        _ if context.has_prepared_version(ClusterVersion::V7) => {}
        _ if route.accepts_idempotency_key() && call.head.headers.contains_key(IDEMPOTENCY_KEY_HEADER) => {
            check_proxied_feature(call, nodes, "the header Idempotency-Key")?
        }
        Route::Repository(_, CreateMerge) => check_proxied_feature(call, nodes, "landing")?,
        Route::Repository(_, ReadEvents) | Route::Admin(AdminRoute::ReadEvents) => {
            check_proxied_feature(call, nodes, "an event feed")?
        }
        // These need no cluster version, but only a later release than 0.6.0 has them.
        Route::Repository(
            _,
            LookUpRefs
            | ReadBlob { .. }
            | ReadArchive
            | ListCommits { .. }
            | FindMergeBases
            | CompareRevisions,
        ) => {
            let is_capable = |node: &NodeId| context.supports_version(*node, ClusterVersion::V7);
            let capable_nodes = Vec::from_iter(nodes.iter().copied().filter(is_capable));
            if capable_nodes.is_empty() {
                check_proxied_feature(call, nodes, "without an upgraded replica, this route")?;
            }
            return Ok(capable_nodes.into());
        }
        _ => {}
    }
    Ok(nodes.into())
}

/// Proxies any request other than a push.
pub(crate) async fn forward_route(call: &Call<'_>, nodes: &[NodeId], route: Route<'_>) -> Result<Response> {
    let nodes = &select_capable_nodes(call, nodes, route)?[..];
    if is_long_poll(call, route) {
        return forward_long_poll(call, nodes).await;
    }
    let create_request = || {
        let mut request = Request::new(create_full_body(call.body.clone()));
        if is_ref_read(call, route) {
            request.extensions_mut().insert(ShortRequest);
        } else if matches!(route, Route::Admin(_) | Route::Repository(_, RepositoryRoute::CreateMerge))
            && route.is_write()
        {
            let has_receipt = matches!(route, Route::Repository(..))
                || call.head.headers.contains_key(IDEMPOTENCY_KEY_HEADER);
            request.extensions_mut().insert(UndeclaredWrite { has_receipt });
        }
        Ok(request)
    };
    let permit = match call.hop_count == 0 && route.is_read() && is_ref_read(call, route) {
        true => call.server.cluster.repositories.admit_relayed_read().await?,
        false => None,
    };
    match (forward_call(call, nodes, route.is_write(), create_request).await?, route) {
        (Forwarded::Response(response), _) => {
            if let Some(permit) = permit.filter(|_| !response.status().is_server_error()) {
                permit.record_success();
            }
            Ok(response)
        }
        (Forwarded::Committed(names), Route::Repository(_, RepositoryRoute::UpdateRefs)) => {
            Ok(build_transaction_response(names.len()))
        }
        (Forwarded::Committed(writes), _) => match writes[..] {
            [(_, Some(oid))] => Box::pin(describe_settled_commit(call, nodes, oid)).await,
            _ => Err(ClusterError::OutcomeUnknown("the replica stopped before it answered".into()).into()),
        },
    }
}
