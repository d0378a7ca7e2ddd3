//! Authenticates a request, calls its handler, and proxies it if the handler cannot answer on this node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::request::Parts;
use http::{HeaderName, HeaderValue, Request, StatusCode};
use refquorum_cluster::{Error as ClusterError, RequestLimit, detect_repetition};
use refquorum_git::upload_pack::ProtocolVersion;
use refquorum_transport::Body;
use refquorum_types::RepositoryName;

use crate::access::check_admin_route;
use crate::api::keyed_writes::find_former_result;
use crate::api::merges::create_merge;
use crate::api::{
    archive, audit, cluster, commits, comparison, contents, divergences, events, files, load, log, openapi,
    ref_lookups, refs, repositories, tokens, trees,
};
use crate::audit_log::{NoEffect, annotate_request, start_audit_record};
use crate::body::RequestBody;
use crate::call::{
    Call, Failover, MAX_ATTEMPT_COUNT, Origin, REQUEST_ID_HEADER, RequestId, confirm_answer,
    get_protocol_version, parse_repository_name, redirect_after_damage,
};
use crate::error::{Error, Result};
use crate::idempotency::convert_refusal;
use crate::proxy::{OVERLOAD_HEADER, cache_peer_entry, reserve_peer_connection};
use crate::read_batch::ReadBatch;
use crate::request_rates::estimate_cost;
use crate::response::{Response, TEXT_TYPE, build_error_response, build_ok_response, disable_keep_alive};
use crate::route::{
    API_PREFIX, Access, AdminRoute, AdminScope, BodyUse, PublicRoute, RepositoryRoute, Route, RouteClass,
};
use crate::route_proxy::{forward_route, is_long_poll};
use crate::smart_http::{advertisement, fetch, push, push_connection};
use crate::state::Server;
use crate::token_expiry::select_expiry_rule;

/// Names the node in its response to `/servingz`. `deploy/nginx.conf` routes by it.
const NODE_HEADER: HeaderName = HeaderName::from_static("refquorum-node");
/// An attempt can also fail without any wait, while the seat of this node moves.
const LONG_POLL_RETRY_DELAY: Duration = Duration::from_millis(10);
/// How long a failed request may take to send the rest of its body before its connection is closed.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
/// A catalog request that takes longer waits for a stalled node, and must not block the requests to other groups.
const MAX_PERMIT_TIME: Duration = Duration::from_secs(10);

pub(crate) async fn handle_request(
    server: &Arc<Server>,
    request: Request<Body>,
    origin: Origin<'_>,
) -> Response {
    let started_at = Instant::now();
    let (mut head, body) = request.into_parts();
    let mut body = RequestBody::new(body, &head.headers, server.get_limits());
    let request_id = match origin {
        Origin::Client(_) => None,
        Origin::Peer { .. } => head.headers.get(REQUEST_ID_HEADER),
    };
    let request_id = request_id
        .and_then(|id| RequestId::parse_bytes(id.as_bytes()))
        .unwrap_or_else(RequestId::generate_new);
    let failover = Failover::default();
    if let Origin::Peer { .. } = origin {
        failover.lost_nodes.take_header(&mut head.headers);
        cache_peer_entry(server, &head);
    }

    let route = Route::parse_request(&head.method, head.uri.path(), head.uri.query());
    if let Origin::Client(connection) = origin {
        connection.begin_request(route.as_ref().is_ok_and(|route| route.is_read()));
    }
    let known_route = route.as_ref().ok().copied();
    if let Some(record) = known_route.and_then(|route| start_audit_record(server, route, &head, request_id)) {
        head.extensions.insert(record);
    }
    let (class, result) = match route {
        Ok(route) => (
            route.get_spec().class,
            serve_route(server, route, &head, &mut body, origin, request_id, &failover).await,
        ),
        Err(error) => (RouteClass::Other, Err(error)),
    };
    annotate_request(&head, |entry| entry.set_result(&result));
    let mut response = result.unwrap_or_else(|error| {
        error.log_error(request_id.as_str());
        failover.record_error(server, &error);
        let mut response = build_error_response(&error, head.uri.path().starts_with(API_PREFIX));
        if matches!(origin, Origin::Peer { .. }) && error.classify_error().1 == "overloaded" {
            response.headers_mut().insert(OVERLOAD_HEADER, HeaderValue::from(1));
        }
        response
    });
    if let (StatusCode::SERVICE_UNAVAILABLE, Origin::Client(_), Some(route)) =
        (response.status(), origin, known_route)
    {
        response = Box::pin(convert_refusal(server, route, &head, &mut body, response)).await;
    }
    if !body.is_finished() && !Box::pin(body.discard_rest(DISCARD_TIMEOUT)).await {
        disable_keep_alive(&mut response);
    }
    if let Origin::Client(connection) = origin {
        if let Some(route) = known_route {
            push_connection::set_keep_alive_before_push(server, connection, route, &mut response);
        }
        connection.finish_request();
        response.headers_mut().insert(REQUEST_ID_HEADER, request_id.to_header_value());
        server.metrics.record_request(class, response.status(), started_at.elapsed());
        failover.prevent_balancer_retry(server, &head, &mut response);
        return server.metrics.measure_body(class, response);
    }
    failover.report_to_peer(known_route, &mut response);
    response
}

async fn serve_route(
    server: &Arc<Server>,
    route: Route<'_>,
    head: &Parts,
    body: &mut RequestBody,
    origin: Origin<'_>,
    request_id: RequestId,
    failover: &Failover,
) -> Result<Response> {
    let hop_count = if let Origin::Peer { hop_count } = origin { hop_count } else { 0 };
    if let Route::Public(route) = route {
        return serve_public_route(server, route);
    }
    push_connection::check_push_permission(server, origin, route, head)?;
    admit_request(server, route, origin)?;
    let _connection_permit = reserve_peer_connection(server, route, head, origin)?;
    let claims = server.tokens.verify_header(head.headers.get(AUTHORIZATION))?;
    annotate_request(head, |entry| entry.set_claims(&claims));
    push_connection::grant_push_permission(origin, route, &claims);
    let expiry_rule = select_expiry_rule(&server.cluster.context, route, &claims, &head.headers, hop_count);
    let credential = claims.build_credential().with_expiry_rule(expiry_rule);
    server.cluster.context.check_arriving_credential(credential).await?;
    let (spec, name) =
        (route.get_spec(), route.get_repository_name().map(parse_repository_name).transpose()?);
    name.as_ref().map_or_else(|| check_admin_route(&claims, route), |name| claims.check_repository(name))?;
    spec.parameters.check_query(head.uri.query())?;
    route.check_idempotency_key(&head.headers)?;
    body.select_encoding(&head.headers)?;
    let is_read = route.is_read();
    let is_hot =
        route.get_repository_name().is_some_and(|name| server.hot_repositories.record_request(name, is_read));
    if let Origin::Client(connection) = origin {
        connection.classify_request(is_hot);
    }
    let mut call = Call {
        server,
        head,
        claims: &claims,
        request_id,
        hop_count,
        failover,
        credential,
        received_at: Instant::now(),
        body: Bytes::new(),
    };
    if let (Route::Push(_), Some(name)) = (route, &name) {
        return Box::pin(push::serve_push(&call, name, body, origin)).await;
    }
    // A clone sends a `want` line for each ref, which is shorter than what the ref counts towards `max_refs_size`.
    let is_fetch = matches!(route, Route::Repository(_, RepositoryRoute::UploadPack));
    let (limits, budget) = (server.get_limits(), &server.budgets.request_memory);
    let result = body
        .read_to_end(budget, limits.max_request_size, if is_fetch { limits.max_refs_size } else { 0 })
        .await;
    call.body = match (result, route) {
        (Err(error), Route::Repository(_, RepositoryRoute::UploadPack))
            if error.classify_error().0 == StatusCode::PAYLOAD_TOO_LARGE =>
        {
            return Ok(fetch::build_error_packet_response(error));
        }
        (result, _) => result?,
    };
    annotate_request(head, |entry| entry.set_body(&call.body));
    body.content = route.accepts_idempotency_key().then(|| call.body.clone());
    if spec.body == BodyUse::Empty && !call.body.is_empty() {
        Box::pin(call.check_empty_body()).await?;
    }
    if route.is_write() || spec.body != BodyUse::Empty {
        call.check_arriving_token().await?;
    }
    if let Origin::Client(connection) = origin
        && route.is_long_poll(head.uri.query())
    {
        connection.begin_long_poll();
    }
    if let (Origin::Client(connection), true) = (origin, route.is_traversal(&head.headers)) {
        connection.begin_long_poll();
    }
    match serve_call(&call, route, name).await {
        Err(error) if route == Route::Admin(AdminRoute::RevokeToken) && error.is_outcome_unknown() => {
            tokio::select! {
                biased;
                () = Box::pin(tokens::keep_revocation(&call)) => {}
                _ = Box::pin(server.cluster.context.wait_for_stall_timeout(true)) => {}
            }
            Err(error)
        }
        // A write that may have had an effect keeps its outcome.
        result if route.is_write() && !result.as_ref().is_err_and(Error::is_rejection) => result,
        // The barrier of the request has made the revocation list current. An error may reveal something too.
        result => call.check_token_for_result(route, &result).await.and(result),
    }
}

async fn serve_call(call: &Call<'_>, route: Route<'_>, name: Option<RepositoryName>) -> Result<Response> {
    if let Access::Admin(scope) = route.get_spec().access {
        call.check_token()?;
        if scope != AdminScope::CalledNode
            && let Err(ClusterError::Elsewhere(relays)) =
                call.server.cluster.context.check_system_connectivity(call.hop_count)
        {
            return Box::pin(forward_route(call, &relays, route)).await;
        }
        if matches!(scope, AdminScope::Catalog(_))
            && let Err(ClusterError::Elsewhere(relays)) =
                call.server.cluster.context.check_catalog_connectivity(call.hop_count)
        {
            return Box::pin(forward_route(call, &relays, route)).await;
        }
        if let Route::Admin(admin_route) = route
            && let Some(limit) = call.server.catalog_limits.select_limit(admin_route)
        {
            return Box::pin(serve_limited_call(call, admin_route, scope, limit)).await;
        }
        Box::pin(call.confirm_admin_token(scope)).await?;
    }
    run_attempts(call, route, name).await
}

/// Takes a permit of `limit` before the request costs a peer anything.
async fn serve_limited_call(
    call: &Call<'_>,
    route: AdminRoute<'_>,
    scope: AdminScope<'_>,
    limit: &RequestLimit,
) -> Result<Response> {
    let permit = limit.acquire_permit().await?;
    call.confirm_admin_token(scope).await?;
    if repositories::is_fork_or_purge(call, route).await {
        // Its duration depends on the size of a repository, so its permit would block other requests without a load.
        permit.record_success();
        return run_attempts(call, Route::Admin(route), None).await;
    }
    let mut attempts = std::pin::pin!(run_attempts(call, Route::Admin(route), None));
    let Ok(result) = tokio::time::timeout(MAX_PERMIT_TIME, &mut attempts).await else {
        drop(permit);
        return attempts.await;
    };
    if result.as_ref().map_or_else(Error::is_rejection, |response| !response.status().is_server_error()) {
        permit.record_success();
    }
    result
}

async fn run_attempts(call: &Call<'_>, route: Route<'_>, name: Option<RepositoryName>) -> Result<Response> {
    let (mut attempt_index, mut is_first_attempt) = (0, true);
    while attempt_index < MAX_ATTEMPT_COUNT {
        let result = tokio::select! {
            biased;
            result = run_attempt(call, route, name.as_ref(), std::mem::take(&mut is_first_attempt)) => result,
            // A long poll has its own timeouts, and can outlast a stall.
            error = call.server.cluster.context.wait_for_stall_timeout(route.is_write()), if !is_long_poll(call, route) => {
                Err(error.into())
            }
        };
        match result {
            // A long wait can span any number of changes of the default branch.
            Err(Error::Cluster(ClusterError::Moved))
                if is_long_poll(call, route) && refs::is_waiting(call) =>
            {
                tokio::time::sleep(LONG_POLL_RETRY_DELAY).await;
                continue;
            }
            Err(Error::Cluster(ClusterError::Moved)) => {}
            Err(Error::Cluster(ClusterError::Elsewhere(nodes))) => {
                let result = Box::pin(forward_route(call, &nodes, route)).await;
                let is_refused = match &result {
                    Ok(response) => response.status() == StatusCode::SERVICE_UNAVAILABLE,
                    Err(error) => matches!(error, Error::Cluster(ClusterError::NoQuorum(_))),
                };
                // `nodes` is from the start of a wait, so other nodes or this one may be able to continue it.
                let is_outdated = call.hop_count == 0
                    && is_long_poll(call, route)
                    && call.failover.lost_nodes.allows_local_execution(&call.server.cluster.context);
                if !(is_refused && is_outdated) || attempt_index + 1 == MAX_ATTEMPT_COUNT {
                    return result;
                }
            }
            result => return result,
        }
        attempt_index += 1;
    }
    Err(ClusterError::Moved.into())
}

async fn run_attempt(
    call: &Call<'_>,
    route: Route<'_>,
    name: Option<&RepositoryName>,
    is_first_attempt: bool,
) -> Result<Response> {
    let is_read = route.is_read();
    match (route, name) {
        (Route::Repository(_, route), Some(name)) => {
            serve_repository_route(call, name, route, is_read, is_first_attempt).await
        }
        (Route::Admin(route), _) => {
            let (result, is_repetition) = detect_repetition(Box::pin(serve_admin_route(call, route))).await;
            if is_repetition && result.is_ok() {
                annotate_request(call.head, |entry| entry.no_effect = Some(NoEffect::Repetition));
            }
            result
        }
        _ => unreachable!("the other routes have returned"),
    }
}

/// Refuses a request before any work is spent on it. Writes have their own limits in the cluster.
fn admit_request(server: &Server, route: Route<'_>, origin: Origin<'_>) -> Result<()> {
    check_running(server)?;
    if !route.is_read() {
        return Ok(());
    }
    if matches!(origin, Origin::Client(connection) if connection.exceeds_limit) {
        let max_count = server.connections.get_max_count();
        return Err(Error::from_overload(format_args!("this node has its limit of {max_count} connections")));
    }
    let result = server.executors.get_queue_delay().admit_read();
    result.inspect_err(|_| server.cluster.repositories.record_read_congestion())
}

fn check_running(server: &Server) -> Result<()> {
    if server.shutdown.has_started() {
        Err(Error::from_overload("the node is shutting down"))
    } else {
        Ok(())
    }
}

fn check_serving(server: &Server) -> Result<Response> {
    let context = &server.cluster.context;
    if let Some(problem) = context.find_own_health_problem().filter(|problem| problem.prevents_serving()) {
        return Err(Error::from_overload(format_args!("this node {problem}")));
    }
    if !context.is_serving() {
        return Err(
            ClusterError::NoQuorum("neither this node nor a peer of it reaches a majority".into()).into()
        );
    }
    let mut response = build_ok_response(TEXT_TYPE, "serving\n");
    let name = HeaderValue::from_str(&context.config.name).ok();
    response.headers_mut().extend(name.map(|name| (NODE_HEADER, name)));
    Ok(response)
}

fn serve_public_route(server: &Server, route: PublicRoute) -> Result<Response> {
    match route {
        PublicRoute::Health => Ok(build_ok_response(TEXT_TYPE, "ok\n")),
        PublicRoute::Readiness if !server.cluster.context.is_ready() => Err(ClusterError::NoQuorum(
            "the node does not vote in every seat that it holds, or reaches no majority of a group".into(),
        )
        .into()),
        PublicRoute::Readiness => check_running(server).map(|()| build_ok_response(TEXT_TYPE, "ready\n")),
        PublicRoute::Serving => check_serving(server),
        PublicRoute::Metrics => {
            Ok(server.metrics.build_response(&server.budgets, server.connections.count_connections()))
        }
        PublicRoute::OpenApi => Ok(openapi::serve_document()),
    }
}

async fn serve_admin_route(call: &Call<'_>, route: AdminRoute<'_>) -> Result<Response> {
    match route {
        AdminRoute::IssueToken => tokens::issue_token(call).await,
        AdminRoute::IssueServiceToken => tokens::issue_service_token(call).await,
        AdminRoute::ListAllRepositories => repositories::list_all_repositories(call).await,
        AdminRoute::ListRepositories { owner } => repositories::list_repositories(call, owner).await,
        AdminRoute::CreateRepository(name) => repositories::create_repository(call, name).await,
        AdminRoute::DeleteRepository(name) => repositories::delete_repository(call, name).await,
        AdminRoute::UndeleteRepository(name) => repositories::undelete_repository(call, name).await,
        AdminRoute::UpdateRepository(name) => repositories::update_repository(call, name).await,
        AdminRoute::RenameRepository(name) => repositories::rename_repository(call, name).await,
        AdminRoute::ListUnclonableRefs(name) => audit::list_unclonable_refs(call, name).await,
        AdminRoute::CollectGarbage(name) => repositories::collect_garbage(call, name).await,
        AdminRoute::RevokeToken => tokens::revoke_token(call).await,
        AdminRoute::ListRevocations => tokens::list_revocations(call).await,
        AdminRoute::ReadEvents => events::read_cluster_events(call).await,
        AdminRoute::DescribeCluster => cluster::describe_cluster(call).await,
        AdminRoute::ListRoutes => cluster::list_routes(call).await,
        AdminRoute::FormCells => cluster::form_cells(call).await,
        AdminRoute::DrainNode(name) => cluster::drain_node(call, name).await,
        AdminRoute::ReplaceNode(name) => cluster::replace_node(call, name).await,
        AdminRoute::DeclareNodeLost(name) => cluster::declare_node_lost(call, name).await,
        AdminRoute::DeclareSiteLost(site) => cluster::declare_site_lost(call, site).await,
        AdminRoute::CheckStop => cluster::check_stop(call).await,
        AdminRoute::ActivateNode(name) => cluster::activate_node(call, name).await,
        AdminRoute::RemoveNode(name) => cluster::remove_node(call, name).await,
        AdminRoute::UpgradeCluster => cluster::upgrade_cluster(call).await,
        AdminRoute::RecoverGroups => cluster::recover_groups(call).await,
        AdminRoute::DescribeLoad => Ok(load::describe_load(call)),
        AdminRoute::ListDivergences => divergences::list_divergences(call).await,
        AdminRoute::ResolveDivergence => divergences::resolve_divergence(call).await,
        AdminRoute::CreateDedication(name) => cluster::create_dedication(call, name).await,
        AdminRoute::DeleteDedication(name) => cluster::delete_dedication(call, name).await,
        AdminRoute::DeleteGroupDedication(group) => cluster::delete_group_dedication(call, group).await,
    }
}

/// The handlers of the less frequent routes are boxed, which keeps the future of every request small.
async fn serve_repository_route(
    call: &Call<'_>,
    name: &RepositoryName,
    route: RepositoryRoute<'_>,
    is_read: bool,
    is_first_attempt: bool,
) -> Result<Response> {
    // A batch may have opened the repository before the change that failed the first attempt.
    let batch = match is_read && is_first_attempt {
        true => ReadBatch::open_shared(call, name).await,
        false => ReadBatch::open_alone(call, name).await,
    };
    let repository = &*match batch {
        Err(Error::Cluster(error)) if route == RepositoryRoute::ListReplicas && call.claims.is_admin() => {
            return Box::pin(repositories::list_unopened_replicas(call, name, error)).await;
        }
        Err(error @ Error::Cluster(ClusterError::RepositoryNotFound(_))) => {
            return Box::pin(find_former_result(call, name, route)).await?.ok_or(error);
        }
        batch => batch?,
    };
    if is_read {
        repository.require_read_admission();
    }
    let result = match route {
        RepositoryRoute::ReadRef { name } => refs::read_ref(call, repository, name).await,
        RepositoryRoute::UploadPack => fetch::serve_upload_pack(call, repository).await,
        // This reveals only the object format, and the `ls-refs` that follows confirms the name.
        RepositoryRoute::FetchDiscovery if get_protocol_version(call) == ProtocolVersion::V2 => {
            return Ok(advertisement::advertise_capabilities(repository));
        }
        RepositoryRoute::FetchDiscovery => Box::pin(advertisement::advertise_fetch(call, repository)).await,
        RepositoryRoute::PushDiscovery => Box::pin(advertisement::advertise_push(call, repository)).await,
        RepositoryRoute::ReadEvents => Box::pin(events::read_repository_events(call, repository)).await,
        RepositoryRoute::Describe => Box::pin(repositories::describe_repository(call, repository)).await,
        // Like the cluster status, this must show an operator why there is no majority.
        RepositoryRoute::ListReplicas if call.claims.is_admin() => {
            return Box::pin(repositories::list_replicas(repository)).await;
        }
        RepositoryRoute::ListReplicas => Box::pin(repositories::list_replicas(repository)).await,
        RepositoryRoute::ListRefs => Box::pin(refs::list_refs(call, repository)).await,
        RepositoryRoute::LookUpRefs => Box::pin(ref_lookups::look_up_refs(call, repository)).await,
        RepositoryRoute::UpdateRefs => Box::pin(refs::update_refs(call, repository)).await,
        RepositoryRoute::ListHistory { name } => Box::pin(refs::list_history(call, repository, name)).await,
        RepositoryRoute::ReadCommit { revision } => {
            Box::pin(contents::read_commit(call, repository, revision)).await
        }
        RepositoryRoute::ReadTree { path } => Box::pin(trees::read_tree(call, repository, path)).await,
        RepositoryRoute::ReadBlob { oid } => Box::pin(files::read_blob(call, repository, oid)).await,
        RepositoryRoute::ReadArchive => Box::pin(archive::read_archive(call, repository)).await,
        RepositoryRoute::ListCommits { revision } => {
            Box::pin(log::list_commits(call, repository, revision)).await
        }
        RepositoryRoute::FindMergeBases => Box::pin(log::find_merge_bases(call, repository)).await,
        RepositoryRoute::CompareRevisions => Box::pin(comparison::compare_revisions(call, repository)).await,
        RepositoryRoute::ReadFile { path } => Box::pin(files::read_file(call, repository, path)).await,
        RepositoryRoute::CreateCommit => Box::pin(commits::create_commit(call, repository)).await,
        RepositoryRoute::CreateMerge => Box::pin(create_merge(call, repository)).await,
    };
    match confirm_answer(repository, redirect_after_damage(repository, result)).await {
        Err(Error::Cluster(ClusterError::Elsewhere(_)))
            if is_first_attempt && call.hop_count == 0 && repository.is_lagging() => {}
        result => return result,
    }
    Err(Box::pin(call.server.proxy_pacer.delay_request(repository, estimate_cost(is_read))).await.into())
}
