//! `POST git-upload-pack`: `ls-refs` and `fetch`.

use std::collections::HashSet;
use std::io::Write;
use std::sync::Arc;

use futures_util::TryFutureExt;
use futures_util::future::BoxFuture;
use http::{HeaderValue, StatusCode};
use refquorum_cluster::{Error as ClusterError, Pin, RefSnapshot, Repository, Selector};
use refquorum_git::pkt_line::{encode_error, encode_flush};
use refquorum_git::upload_pack::{
    FetchRequest, FetchResponse, ListRefsRequest, RefSelection, Request, parse_request,
};
use refquorum_git::{Error as GitError, Reservation, ShortagePolicy};
use refquorum_transport::Body;
use refquorum_types::{RefName, RefTarget};
use smallvec::SmallVec;

use super::FetchRefs;
use super::haves::record_received_tip;
use super::keepalive::{insert_keepalives, wait_with_keepalives};
use crate::call::{Call, RequestId, get_protocol_version};
use crate::clone_queue::ClonePermit;
use crate::error::{Error, Result};
use crate::listing::{LineFormat, ListingWriter};
use crate::read_batch::ReadBatch;
use crate::response::{Response, build_ok_response, build_response};
use crate::state::Server;

pub(super) const RESULT_TYPE: HeaderValue = HeaderValue::from_static("application/x-git-upload-pack-result");
/// A request that names more refs and prefixes reads all refs.
const MAX_SELECTOR_COUNT: usize = 64;
/// The key of a cached pack can cover every tag. With more tags, a blocking thread computes it.
const MAX_INLINE_TAG_COUNT: usize = 512;
/// Bounds the oids of one request to the peers.
const MAX_UNSHALLOWED_CHUNK_LENGTH: usize = 1 << 16;

pub(crate) async fn serve_upload_pack(call: &Call<'_>, repository: &ReadBatch) -> Result<Response> {
    match serve_command(call, repository).await {
        Err(Error::Cluster(ClusterError::Git(error))) if error.is_client_error() => {
            Ok(build_error_packet_response(error))
        }
        result => result,
    }
}

/// Git shows an `ERR` packet to its user, but not the body of an HTTP error.
pub(crate) fn build_error_packet_response(error: impl std::fmt::Display) -> Response {
    let mut output = Vec::new();
    encode_error(&mut output, error);
    build_ok_response(RESULT_TYPE, output)
}

async fn serve_command(call: &Call<'_>, repository: &ReadBatch) -> Result<Response> {
    let (version, format, body) =
        (get_protocol_version(call), repository.get_object_format(), call.body.clone());
    let parse_body = move || Ok(parse_request(version, format, &body)?);
    match call.server.blocking_tasks.run_sized_task(call.body.len(), parse_body).await? {
        Request::Probe => Ok(build_ok_response(RESULT_TYPE, "")),
        Request::ListRefs(request) => list_refs(call, repository, &request).await,
        Request::Fetch(request) => Box::pin(serve_fetch(call, repository, request)).await,
    }
}

fn build_selectors(repository: &Repository, selection: &RefSelection) -> SmallVec<[Selector; 4]> {
    if selection.names.len() + selection.prefixes.len() > MAX_SELECTOR_COUNT {
        return smallvec::smallvec![Selector::Prefix("".into())];
    }
    let head = selection.includes_head.then(|| repository.get_default_branch().clone());
    let names = head.into_iter().chain(selection.names.iter().map(|name| RefName::from_trusted(name)));
    let prefixes = selection.prefixes.iter().map(|prefix| Selector::Prefix(prefix.as_str().into()));
    names.map(Selector::Name).chain(prefixes).collect()
}

async fn list_refs(call: &Call<'_>, repository: &ReadBatch, request: &ListRefsRequest) -> Result<Response> {
    let selection = request.get_ref_selection();
    let snapshot = &*repository.read_shared_refs(&build_selectors(repository, &selection)).await?;
    let format = if request.includes_peeled() { LineFormat::PeeledV2 } else { LineFormat::Plain };
    let mut writer = ListingWriter::new(call, repository, snapshot, format);
    request.encode_head(&mut writer.buffer, &FetchRefs { repository, snapshot });
    for prefix in &selection.prefixes {
        let encode_ref =
            |output: &mut Vec<u8>, name: &str, target: &RefTarget| format.encode_ref(output, name, target);
        writer.append_refs(prefix, encode_ref).await?;
    }
    encode_flush(&mut writer.buffer);
    Ok(writer.finish_response(RESULT_TYPE))
}

async fn serve_fetch(call: &Call<'_>, repository: &Repository, request: FetchRequest) -> Result<Response> {
    // Even a fetch that selects no ref needs a barrier: this node may have missed the repository's deletion.
    let selectors = build_selectors(repository, &request.get_ref_selection());
    let snapshot = repository.read_refs_for_fetch(selectors.into_iter().collect()).await?;
    let request = Arc::new(request);
    // The wants need not reach the commits that `--unshallow` or `--deepen` extends, so this replica may have missed them.
    let mut shallow_pins = Vec::new();
    for oids in request.get_unshallowed_oids().chunks(MAX_UNSHALLOWED_CHUNK_LENGTH) {
        shallow_pins.push(Box::pin(repository.pin_retained_objects(oids)).await?);
    }
    match generate_response(call, repository, request.clone(), snapshot).await {
        Err(Error::Cluster(ClusterError::Git(
            GitError::UnknownWant { .. } | GitError::MissingObject { .. },
        ))) => {
            // The listing may have come from another replica, with values that this one has missed.
            let snapshot = repository.read_all_refs().await?;
            let _pin = Box::pin(repository.pin_retained_objects(request.get_wants())).await?;
            generate_response(call, repository, request, snapshot).await
        }
        result => result,
    }
}

/// The inputs of one response, which a blocking thread can own.
struct FetchTask {
    repository: Repository,
    request: Arc<FetchRequest>,
    snapshot: RefSnapshot,
    _pin: Pin,
    clone_permit: Option<ClonePermit>,
}

impl FetchTask {
    fn prepare_response(&self, reservation: &Reservation) -> Result<FetchResponse> {
        let refs = FetchRefs { repository: &self.repository, snapshot: &self.snapshot };
        Ok(self
            .request
            .prepare_response(&self.repository.get_reader().with_reservation(reservation), &refs)?)
    }

    /// Prepares the response too, unless `response` is given.
    fn write_response(
        &self,
        response: Option<FetchResponse>,
        reservation: &Reservation,
        output: &mut dyn Write,
    ) -> Result<()> {
        self.clone_permit.iter().for_each(|permit| permit.attach_reservation(reservation));
        let response = response.map_or_else(|| self.prepare_response(reservation), Ok)?;
        Ok(response.write_response(&self.repository.get_reader().with_reservation(reservation), output)?)
    }

    async fn start_task(
        self,
        server: Arc<Server>,
        request_id: RequestId,
    ) -> Result<BoxFuture<'static, Result<Body>>> {
        if self.request.needs_list_record() {
            return Ok(Box::pin(Arc::new(self).generate_recorded_body(server, request_id)));
        }
        let id = self.repository.get_id().clone();
        let write_response = move |reservation: &Reservation, output: &mut dyn Write| {
            self.write_response(None, reservation, output)
        };
        server.blocking_tasks.start_output_task(&id, request_id.as_str(), write_response).await
    }

    /// Exchanges the list record of the response before its first byte.
    async fn generate_recorded_body(
        self: Arc<Self>,
        server: Arc<Server>,
        request_id: RequestId,
    ) -> Result<Body> {
        let (tasks, id, task) = (&server.blocking_tasks, self.repository.get_id().clone(), self.clone());
        let mut response =
            tasks.run_read_task(&id, move |reservation| task.prepare_response(reservation)).await?;
        if let Some(record) = response.list_record.take()
            && let Err(error) = self.repository.exchange_list_record(record).await
        {
            if !self.request.has_covering_response() {
                return Err(error.into());
            }
            let task = self.clone();
            let prepare_response = move |reservation: &Reservation| {
                let refs = FetchRefs { repository: &task.repository, snapshot: &task.snapshot };
                let reader = task.repository.get_reader().with_reservation(reservation);
                Ok(task.request.prepare_covering_response(&reader, &refs)?)
            };
            response = tasks.run_read_task(&id, prepare_response).await?;
        }
        let write_response = move |reservation: &Reservation, output: &mut dyn Write| {
            self.write_response(Some(response), reservation, output)
        };
        tasks.stream_output(&id, request_id.as_str(), write_response).await
    }
}

async fn generate_response(
    call: &Call<'_>,
    repository: &Repository,
    request: Arc<FetchRequest>,
    snapshot: RefSnapshot,
) -> Result<Response> {
    let refs = FetchRefs { repository, snapshot: &snapshot };
    record_received_tip(call, &request, &refs);
    let (pin, is_cheap) = (repository.pin_objects(request.list_pin_oids(&refs)).await?, request.is_cheap());
    // The handover to a blocking thread and back costs more than the rest of a small fetch.
    if !is_cheap
        && snapshot.iterate_prefix("refs/tags/").nth(MAX_INLINE_TAG_COUNT).is_none()
        && let Some(response) = request.find_cached_response(&repository.get_reader(), &refs)
    {
        return Ok(build_ok_response(RESULT_TYPE, response));
    }
    let missing_oids: HashSet<_> = pin.get_missing().iter().collect();
    let lacks_want = request.get_wants().iter().any(|oid| missing_oids.contains(oid));
    let task = FetchTask {
        repository: repository.clone(),
        request: request.clone(),
        snapshot,
        _pin: pin,
        clone_permit: None,
    };
    if is_cheap {
        let reservation = call.server.budgets.request_memory.create_reservation(ShortagePolicy::Fail);
        let mut output = Vec::with_capacity(256);
        task.write_response(None, &reservation, &mut output)?;
        return Ok(build_ok_response(RESULT_TYPE, output));
    }
    let (server, request_id) = (call.server.clone(), call.request_id);
    let mut body: BoxFuture<'static, _> = if request.is_depth_one_clone() && !lacks_want {
        Box::pin(async move {
            let clone_permit = Some(server.clone_queues.acquire_permit(task.repository.get_id()).await?);
            FetchTask { clone_permit, ..task }.start_task(server, request_id).await?.await
        })
    } else {
        task.start_task(server, request_id).await?
    };
    if request.uses_side_band() {
        body = Box::pin(body.map_ok(insert_keepalives));
    }
    match lacks_want {
        // The caller must get the error, however late, because a peer may have the object.
        true => Ok(build_response(StatusCode::OK, RESULT_TYPE, body.await?)),
        false => {
            // The last check of the call precedes the keepalives, and so may precede the wait for this body.
            let (context, credential) = (call.server.cluster.context.clone(), call.credential);
            let body = body.and_then(async move |body| {
                context.check_arriving_credential(credential).await?;
                Ok(body)
            });
            wait_with_keepalives(Box::pin(body), request, &call.head.headers, request_id).await
        }
    }
}
