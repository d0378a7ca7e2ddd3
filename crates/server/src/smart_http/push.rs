//! `POST git-receive-pack`.
//!
//! libcurl sends a POST again if a reused connection closes before the first byte of the response, which
//! [`super::push_connection`] makes harmless. For a client whose proxy keeps the connection open, the called node
//! also flushes the response headers before it commits the push or passes it to a peer, which covers its own crash.
//! The history of its ref reveals a push that is resent all the same: see `Writer::push_digest`.

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures_util::{FutureExt, stream};
use http::{HeaderValue, StatusCode};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use refquorum_cluster::{
    Error as ClusterError, Forwarded, PackStreams, RefError, RefUpdate, Repository, RequestDigest,
};
use refquorum_git::ShortagePolicy;
use refquorum_git::pkt_line::{KEEPALIVE_INTERVAL, KEEPALIVE_PACKET};
use refquorum_git::receive_pack::{Capabilities, Command, PushRequest, encode_fatal_message, encode_report};
use refquorum_transport::Body;
use refquorum_transport::body::box_body;
use refquorum_types::{NodeId, RefName, RepositoryId, RepositoryName};
use tokio::sync::Notify;

use super::landing::{encode_stored_notice, is_landing, land_push};
use super::push_connection::consume_push_permission;
use super::upload::{CommandSection, Upload};
use crate::audit_log::annotate_request;
use crate::body::RequestBody;
use crate::call::{Call, MAX_ATTEMPT_COUNT, Origin, confirm_answer, redirect_after_damage};
use crate::error::{Error, Result};
use crate::listing::resolve_land_alias;
use crate::metrics::PushOutcome;
use crate::proxy::forward_call;
use crate::response::{Response, build_ok_response, build_response, disable_keep_alive};

const RESULT_TYPE: HeaderValue = HeaderValue::from_static("application/x-git-receive-pack-result");
/// With `push.followTags`, Git sends tags that its command line does not name.
const TAG_REMEDY: &str = "; push with --no-follow-tags, or add a pattern for the tags to the token";
/// A failure of the whole push has its complete reason only in the first line.
const MAX_REPEATED_REASON_LENGTH: usize = 128;
/// A smaller report fits into the buffer of its connection.
const MAX_UNCHARGED_REPORT_SIZE: usize = 4096;

/// `Ok`, or the `ng` reason.
type CommandResult = Result<(), String>;

pub(crate) async fn serve_push(
    call: &Call<'_>,
    name: &RepositoryName,
    body: &mut RequestBody,
    origin: Origin<'_>,
) -> Result<Response> {
    call.claims.check_push()?;
    let open_result = match call.open_cached_repository(name).await {
        Ok(repository) => Ok(Some(repository)),
        Err(Error::Cluster(ClusterError::Elsewhere(_) | ClusterError::Moved)) => Ok(None),
        // Git shows the reason of a refusal only in a report. A second attempt would double the time to it.
        Err(error) if error.classify_error().0 == StatusCode::SERVICE_UNAVAILABLE => Err(error),
        Err(error) => return Err(error),
    };
    // A `Repository` that outlasted a slow upload would prevent the removal of a former seat.
    let repository_id = open_result.iter().flatten().next().map(|repository| repository.get_id().clone());
    let mut capabilities = Capabilities::default();
    let mut section = match CommandSection::read_section(call.server, body, &mut capabilities).await {
        Ok(section) => section,
        // Git shows only the status code of an HTTP error, and a report would have to name every ref.
        Err(error) if capabilities.side_band => {
            body.discard_rest(call.server.get_limits().slow_client_timeout).await;
            let request = PushRequest {
                capabilities: Capabilities { report_status: false, ..capabilities },
                ..PushRequest::default()
            };
            return Ok(build_ok_response(
                RESULT_TYPE,
                report_failure(call, &request, &error, Instant::now()),
            ));
        }
        Err(error) => return Err(error),
    };
    body.end_command_section();
    annotate_request(call.head, |entry| entry.set_push_commands(&section.request.commands));
    if section.request.commands.is_empty() {
        let mut response = build_ok_response(RESULT_TYPE, "");
        if !call.claims.extension.is_single_connection {
            disable_keep_alive(&mut response);
        }
        return Ok(response);
    }
    consume_push_permission(origin);
    let (upload, credential) = match call
        .check_arriving_token()
        .await
        .and(open_result)
        .and_then(|repository| check_command_count(call, &section.request).map(|()| repository))
    {
        Ok(repository) => {
            let start_streams = |section: &CommandSection| start_pack_streams(call, &repository?, section);
            call.receive_upload(section.read_pack(call.server, body, start_streams)).await
        }
        Err(error) => (Err(error), call.credential),
    };
    let upload = match upload {
        Ok(upload) => upload,
        Err(error) => {
            // Git reads the response only after it has sent the whole body.
            body.discard_rest(call.server.get_limits().slow_client_timeout).await;
            let error = Box::pin(reclassify_refusal(call, repository_id, &section.request, error)).await;
            let report = report_failure(call, &section.request, &error, Instant::now());
            return Ok(build_ok_response(RESULT_TYPE, report));
        }
    };
    let Origin::Client(connection) = origin else {
        let call = &Call { credential, body: Bytes::new(), ..*call };
        let report = complete_push(call, name, repository_id, &section, upload).await;
        return Ok(build_ok_response(RESULT_TYPE, report));
    };

    let sends_keepalives = section.request.capabilities.side_band;
    let (server, head, claims) = (call.server.clone(), call.head.clone(), call.claims.clone());
    let (name, request_id, received_at) = (name.clone(), call.request_id, call.received_at);
    let report = async move {
        let call = Call {
            server: &server,
            head: &head,
            claims: &claims,
            request_id,
            hop_count: 0,
            failover: &Default::default(),
            credential,
            received_at,
            body: Bytes::new(),
        };
        complete_push(&call, &name, repository_id, &section, upload).await
    };
    Ok(build_response(
        StatusCode::OK,
        RESULT_TYPE,
        create_report_body(connection.flush_signal.clone(), sends_keepalives, report),
    ))
}

/// Returns `None` if the token may not write one of the refs, because the push then probably stores no pack.
fn start_pack_streams(
    call: &Call<'_>,
    repository: &Repository,
    section: &CommandSection,
) -> Option<PackStreams> {
    // The replicas pull the pack of a landing.
    if is_landing(call, &section.request) {
        return None;
    }
    let updates = section.request.commands.iter().map(|command| parse_update(call, command).ok());
    let updates: Vec<_> =
        updates.collect::<Option<_>>().filter(|_| repository.get_object_format() == section.format)?;
    repository.start_pack_streams(call.credential, &updates)
}

/// The error is the `ng` reason.
fn parse_update(call: &Call<'_>, command: &Command) -> Result<RefUpdate, String> {
    let name =
        RefName::parse_bytes(&command.name).map_err(|error| format!("invalid ref name: {}", error.reason))?;
    let remedy = if name.as_str().starts_with("refs/tags/") { TAG_REMEDY } else { "" };
    call.claims.check_write(&name).map_err(|error| format!("{error}{remedy}"))?;
    Ok(RefUpdate { name, old_oid: command.old_oid, new_oid: command.new_oid })
}

/// Returns a body that starts `report` once the response headers have reached the socket.
fn create_report_body(
    flush_signal: Arc<Notify>,
    sends_keepalives: bool,
    report: impl Future<Output = Bytes> + Send + 'static,
) -> Body {
    // The connection polls a body only after it has buffered the headers, so the next flush includes them.
    let report = async move {
        flush_signal.notified().await;
        report.await
    };
    let frames = stream::unfold(Some(report.boxed()), move |report| async move {
        let mut report = report?;
        let (data, report) = match sends_keepalives {
            true => match tokio::time::timeout(KEEPALIVE_INTERVAL, &mut report).await {
                Ok(data) => (data, None),
                Err(_) => (Bytes::from_static(KEEPALIVE_PACKET), Some(report)),
            },
            false => (report.await, None),
        };
        Some((Ok::<_, Infallible>(Frame::data(data)), report))
    });
    box_body(StreamBody::new(frames))
}

fn check_command_count(call: &Call<'_>, request: &PushRequest) -> Result<()> {
    let max_count = call.server.get_limits().max_refs_per_push;
    match request.commands.len() > max_count {
        true => Err(Error::from_size_limit("max_refs_per_push", max_count as u64)),
        false => Ok(()),
    }
}

/// Commits or forwards the push, and returns the response body.
async fn complete_push(
    call: &Call<'_>,
    name: &RepositoryName,
    repository_id: Option<RepositoryId>,
    section: &CommandSection,
    mut upload: Upload,
) -> Bytes {
    let (started_at, request, context) = (Instant::now(), &section.request, &call.server.cluster.context);
    let mut attempt_count = 0;
    let error = loop {
        attempt_count += 1;
        let is_spooled = upload.is_spooled();
        let result = match open_current_repository(call, name, section, upload.is_single_use()).await {
            Ok(repository) if is_landing(call, request) => {
                let result = tokio::select! {
                    biased;
                    result = Box::pin(land_push(call, &repository, request, &mut upload)) => result,
                    error = context.wait_for_stall_timeout(true) => Err(error.into()),
                };
                match confirm_answer(&repository, result).await {
                    Ok(report) => {
                        call.failover.record_success();
                        call.server.metrics.record_push(PushOutcome::Acknowledged, started_at.elapsed());
                        annotate_request(call.head, |entry| entry.set_push_results(&[CommandResult::Ok(())]));
                        return report;
                    }
                    Err(error) => Err(error),
                }
            }
            Ok(repository) => {
                let mut result = tokio::select! {
                    biased;
                    result = apply_commands(call, &repository, request, &mut upload) => result,
                    error = context.wait_for_stall_timeout(true) => Err(error.into()),
                };
                if upload.is_spooled() == is_spooled {
                    result = redirect_after_damage(&repository, result);
                }
                confirm_answer(&repository, result).await
            }
            Err(error) => Err(error),
        };
        match result {
            Ok(results) => {
                let is_acknowledged = results.iter().all(Result::is_ok);
                let outcome = if is_acknowledged { PushOutcome::Acknowledged } else { PushOutcome::Rejected };
                call.server.metrics.record_push(outcome, started_at.elapsed());
                annotate_request(call.head, |entry| entry.set_push_results(&results));
                let results = results.iter().map(|result| result.as_ref().copied().map_err(String::as_str));
                return build_report(call, request, Ok(()), results);
            }
            Err(Error::Cluster(ClusterError::Elsewhere(nodes))) if upload.is_spooled() == is_spooled => {
                match Box::pin(forward_push(call, &nodes, request, &upload)).await {
                    Ok(report) => return report,
                    Err(error) => break error,
                }
            }
            Err(Error::Cluster(ClusterError::Moved))
                if attempt_count < MAX_ATTEMPT_COUNT && upload.is_spooled() == is_spooled => {}
            Err(error) => break error,
        }
    };
    drop(upload);
    let error = Box::pin(reclassify_refusal(call, repository_id, request, error)).await;
    report_failure(call, request, &error, started_at)
}

/// Replaces a refusal, or the end of the token, by an unknown outcome if an earlier copy of `request` may have committed.
/// The update itself checks its rejections.
async fn reclassify_refusal(
    call: &Call<'_>,
    repository_id: Option<RepositoryId>,
    request: &PushRequest,
    error: Error,
) -> Error {
    let is_refusal =
        matches!(error.classify_error().0, StatusCode::SERVICE_UNAVAILABLE | StatusCode::UNAUTHORIZED);
    let Some(id) = repository_id.filter(|_| is_refusal) else { return error };
    let mut writer = call.build_writer();
    writer.push_digest = compute_push_digest(call, request);
    let updates = request.commands.iter().filter_map(|command| parse_update(call, command).ok());
    let updates = Vec::from_iter(updates);
    let result = call.server.cluster.repositories.check_refused_push(&id, &writer, &updates).await;
    result.map_or_else(Error::from, |()| error)
}

async fn open_current_repository(
    call: &Call<'_>,
    name: &RepositoryName,
    section: &CommandSection,
    is_single_use: bool,
) -> Result<Repository> {
    let mut repository = call.open_cached_repository(name).await?;
    repository.check_current()?;
    let format = repository.get_object_format();
    // Neither a rejection nor a pack that can be used only once may go to an earlier owner of the name.
    if is_single_use || format != section.format {
        Box::pin(repository.confirm_all_refs()).await?;
    }
    if format != section.format {
        return Err(Error::from_invalid(format_args!(
            "the client uses object format {}, and the repository uses {}",
            section.format.as_str(),
            format.as_str()
        )));
    }
    Ok(repository)
}

async fn apply_commands(
    call: &Call<'_>,
    repository: &Repository,
    request: &PushRequest,
    upload: &mut Upload,
) -> Result<Vec<CommandResult>> {
    let mut updates = Vec::with_capacity(request.commands.len());
    let add_update = |command| parse_update(call, command).map(|update| updates.push(update));
    let mut results: Vec<CommandResult> = request.commands.iter().map(add_update).collect();
    for name in call.claims.get_write_scope().iterate_likely_refs(repository.get_default_branch()) {
        repository.record_push_request(name);
    }
    let has_rejection = updates.len() < results.len();
    let is_atomic = request.capabilities.atomic;
    let update_results = if updates.is_empty() || (is_atomic && has_rejection) {
        vec![Err(RefError::AtomicFailure); updates.len()]
    } else {
        let (mut writer, mut pack) = (call.build_writer(), None);
        if updates.iter().any(|update| update.new_oid.is_some()) {
            let (data, streams) = upload.take_pack(call.server).await?;
            writer.set_pack_streams(streams);
            pack = Some(data);
        }
        writer.push_digest = compute_push_digest(call, request);
        writer.is_import =
            call.claims.is_admin() && request.push_options.iter().any(|option| option[..] == *b"import");
        repository.update_refs(&writer, &updates, is_atomic, pack).await?
    };
    let pending_results = results.iter_mut().filter(|result| result.is_ok());
    for ((result, update), update_result) in pending_results.zip(&updates).zip(update_results) {
        *result = update_result.map_err(|error| format_rejection(&update.name, &error));
    }
    Ok(results)
}

/// Returns `None` if `request` cannot be a resent push.
fn compute_push_digest(call: &Call<'_>, request: &PushRequest) -> Option<RequestDigest> {
    if !request.capabilities.agent || call.claims.extension.is_single_connection {
        return None;
    }
    let mut bytes = vec![u8::from(request.capabilities.atomic)];
    for Command { old_oid, new_oid, name } in &request.commands {
        let [old_bytes, new_bytes] =
            [old_oid, new_oid].map(|oid| oid.as_ref().map_or(&[][..], |oid| oid.as_bytes()));
        for field in [old_bytes, new_bytes, name] {
            bytes.extend((field.len() as u32).to_le_bytes());
            bytes.extend_from_slice(field);
        }
    }
    Some(RequestDigest::from_bytes(&bytes))
}

/// Returns the `ng` reason. For a stale ref, programs match `stale` or the message of stock Git.
fn format_rejection(name: &RefName, error: &RefError) -> String {
    let RefError::Stale { expected, actual } = error else { return error.to_string() };
    let cause = match (expected, actual) {
        (Some(expected), Some(actual)) => format!("is at {actual} but expected {expected}"),
        (None, Some(actual)) => format!("reference already exists at {actual}"),
        (_, None) => match resolve_land_alias(name.as_str()) {
            Some(stored_name) => {
                format!("it is an alias of {stored_name}, which only the API can update or delete")
            }
            None => format!("unable to resolve reference '{name}'"),
        },
    };
    format!("stale ref: cannot lock ref '{name}': {cause}")
}

async fn forward_push(
    call: &Call<'_>,
    nodes: &[NodeId],
    request: &PushRequest,
    upload: &Upload,
) -> Result<Bytes> {
    if is_landing(call, request) {
        crate::route_proxy::check_proxied_feature(call, nodes, "landing")?;
    }
    let create_request = || {
        let mut peer_request = http::Request::new(upload.create_body(call.server)?);
        if is_landing(call, request) {
            peer_request.extensions_mut().insert(refquorum_cluster::UndeclaredWrite { has_receipt: true });
        }
        Ok(peer_request)
    };
    let response = match forward_call(call, nodes, true, create_request).await? {
        Forwarded::Response(response) => response,
        Forwarded::Committed(names) => {
            let names: HashSet<_> = names.iter().map(|(name, _)| name.as_str().as_bytes()).collect();
            let get_result = |command: &Command| match names.contains(&command.name[..]) {
                true => Ok(()),
                false => {
                    Err("overloaded: the replica stopped before it reported why it left this ref unchanged")
                }
            };
            let results: Vec<_> = request.commands.iter().map(get_result).collect();
            annotate_request(call.head, |entry| entry.set_push_results(&results));
            return Ok(build_report(call, request, Ok(()), results.into_iter()));
        }
    };
    let (status, content) = (response.status(), response.into_body().collect().await);
    let content = content.map_err(|error| ClusterError::OutcomeUnknown(error.to_string()))?.to_bytes();
    match status {
        StatusCode::OK => Ok(reserve_report(call, content)),
        _ => Err(Error::new(status, "peer_error", String::from_utf8_lossy(&content).trim_end())),
    }
}

fn build_report<'a>(
    call: &Call<'_>,
    request: &'a PushRequest,
    unpack_result: Result<(), &str>,
    results: impl Iterator<Item = Result<(), &'a str>> + Clone,
) -> Bytes {
    let mut output = Vec::with_capacity(128);
    encode_stored_notice(&mut output, request, results.clone().map(|result| result.is_ok()));
    let names = request.commands.iter().map(|command| &command.name[..]);
    encode_report(&mut output, &request.capabilities, unpack_result, names.zip(results));
    reserve_report(call, output.into())
}

/// Charges `report` to the memory budget until it has been sent. It is never refused, because the push has ended.
fn reserve_report(call: &Call<'_>, report: Bytes) -> Bytes {
    if report.len() <= MAX_UNCHARGED_REPORT_SIZE {
        return report;
    }
    let reservation = call.server.budgets.request_memory.create_reservation(ShortagePolicy::Exceed);
    reservation.charge_transfer_bytes(report.len()).expect("the reservation may exceed the budget");
    reservation.attach_bytes(report)
}

/// Reports a failure of the whole push. An unknown outcome has no `ok` or `ng` line.
fn report_failure(call: &Call<'_>, request: &PushRequest, error: &Error, started_at: Instant) -> Bytes {
    error.log_error(call.request_id.as_str());
    call.failover.record_error(call.server, error);
    annotate_request(call.head, |entry| entry.set_error(error));
    let outcome = match error.classify_error().0 {
        StatusCode::GATEWAY_TIMEOUT => PushOutcome::Unknown,
        StatusCode::SERVICE_UNAVAILABLE => PushOutcome::Refused,
        _ => PushOutcome::Rejected,
    };
    call.server.metrics.record_push(outcome, started_at.elapsed());
    let message = error.format_report_reason();
    // A client that requested no report would take an empty response for success.
    if outcome == PushOutcome::Unknown || !request.capabilities.report_status {
        let mut output = Vec::new();
        encode_fatal_message(&mut output, &request.capabilities, &message);
        return output.into();
    }
    let short_message = &message[..message.floor_char_boundary(MAX_REPEATED_REASON_LENGTH)];
    let is_pack_error = matches!(error, Error::Cluster(ClusterError::Git(error)) if error.is_client_error());
    build_report(
        call,
        request,
        if is_pack_error { Err(&message) } else { Ok(()) },
        [Err(&*message)].into_iter().chain(std::iter::repeat(Err(short_message))),
    )
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hyper::body::Incoming;
    use refquorum_git::pkt_line::encode_flush;
    use refquorum_git::receive_pack::encode_advertisement_start;
    use refquorum_types::ObjectFormat;

    use super::*;

    /// Serves an empty repository, in which a push of `main` takes 9 s.
    async fn serve_slow_push(request: http::Request<Incoming>) -> Result<Response, hyper::Error> {
        let mut output = Vec::new();
        if request.into_body().collect().await?.to_bytes().is_empty() {
            encode_advertisement_start(&mut output, ObjectFormat::Sha1, None);
            encode_flush(&mut output);
            let content_type = HeaderValue::from_static("application/x-git-receive-pack-advertisement");
            return Ok(build_ok_response(content_type, output));
        }
        let capabilities = Capabilities { report_status: true, side_band: true, ..Capabilities::default() };
        encode_report(&mut output, &capabilities, Ok(()), [(&b"refs/heads/main"[..], Ok(()))]);
        let flush_signal = Arc::new(Notify::new());
        flush_signal.notify_one();
        let report = tokio::time::sleep(Duration::from_secs(9)).map(|()| output.into());
        Ok(build_response(StatusCode::OK, RESULT_TYPE, create_report_body(flush_signal, true, report)))
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn keepalives_satisfy_the_low_speed_limit_of_git() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(async move {
            let socket = hyper_util::rt::TokioIo::new(listener.accept().await.unwrap().0);
            let service = hyper::service::service_fn(serve_slow_push);
            hyper::server::conn::http1::Builder::new().serve_connection(socket, service).await
        });
        let directory = tempfile::tempdir().unwrap();
        for arguments in [
            "init --object-format=sha1 --initial-branch=main",
            "-c user.name=Author -c user.email=author@example.com commit --allow-empty --message=message",
            &format!("-c http.lowSpeedLimit=1 -c http.lowSpeedTime=2 push http://{address}/a/b.git main"),
        ] {
            let mut command = std::process::Command::new("git");
            command
                .env_clear()
                .env("PATH", std::env::var_os("PATH").unwrap())
                .env("GIT_CONFIG_NOSYSTEM", "1");
            let output = command.current_dir(&directory).args(arguments.split(' ')).output().unwrap();
            assert!(output.status.success(), "arguments={arguments}, output={output:?}");
        }
    }

    #[tokio::test]
    async fn sends_keepalives_until_the_report_is_ready() {
        let (flush_signal, (sender, receiver)) = (Arc::new(Notify::new()), tokio::sync::oneshot::channel());
        flush_signal.notify_one();
        let mut body = create_report_body(flush_signal, true, receiver.map(Result::unwrap));
        assert_eq!(body.frame().await.unwrap().unwrap().into_data().unwrap(), KEEPALIVE_PACKET);
        sender.send(Bytes::from_static(b"report")).unwrap();
        assert_eq!(body.collect().await.unwrap().to_bytes(), "report");
    }
}
