//! Reads files and blobs, conditionally and in part.

use std::io::{self, Write};
use std::ops::{Bound, Range};

use headers::{AcceptRanges, ContentLength, ContentRange, ETag, HeaderMapExt, IfMatch, IfNoneMatch};
use http::header::{IF_MATCH, IF_RANGE, X_CONTENT_TYPE_OPTIONS};
use http::{HeaderMap, HeaderValue, StatusCode};
use refquorum_cluster::{Pin, Repository};
use refquorum_git::object::parse_oid;
use refquorum_git::{EntryHeader, Error as GitError, ObjectKind, ObjectReader};
use refquorum_transport::body::create_empty_body;
use refquorum_types::ObjectId;

use super::contents::{find_path, get_header};
use super::revisions::{OID_FIELD, Revision, read_objects, resolve_revisions};
use crate::call::{Call, decode_component};
use crate::error::{Error, Result};
use crate::response::{Response, build_error_response, build_response};

const BLOB_TYPE: HeaderValue = HeaderValue::from_static("application/octet-stream");

/// Passes on one range of its input, and fails after that range, which ends the inflation.
struct RangeWriter<'a> {
    output: &'a mut dyn Write,
    /// Relative to the next byte.
    range: Range<u64>,
}

impl Write for RangeWriter<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let [start, end] = [self.range.start, self.range.end].map(|offset| offset.min(data.len() as u64));
        self.output.write_all(&data[start as usize..end as usize])?;
        self.range = self.range.start - start..self.range.end - end;
        Ok(end as usize)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// Returns the requested range, which is empty if it is unsatisfiable. A request for several gets the whole file.
fn select_range(headers: &HeaderMap, etag: &str, size: u64) -> Option<Range<u64>> {
    let is_current = headers.get_all(IF_RANGE).iter().all(|value| value == etag);
    let header = headers.typed_get::<headers::Range>().filter(|_| is_current)?;
    match header.satisfiable_ranges(size).take(2).collect::<Vec<_>>()[..] {
        [(Bound::Included(start), Bound::Unbounded)] => Some(start..size),
        [(Bound::Included(start), Bound::Included(last))] if start <= last => {
            Some(start..size.min(last.saturating_add(1)))
        }
        _ => None,
    }
}

/// Read a file of any size, or the target of a symbolic link.
#[utoipa::path(get, path = "/repos/{owner}/{name}/files/{path}", params(
    ("revision" = Option<String>, Query, description = "`HEAD`, which is the default, a ref name or a full oid"),
    ("If-Match" = Option<String>, Header, description = "The request gets 412 unless this has the `ETag`, or is `*`"),
    ("If-None-Match" = Option<String>, Header, description = "Values of `ETag` that the client has"),
    ("Range" = Option<String>, Header, description = "One range of bytes"),
    ("If-Range" = Option<String>, Header, description = "`Range` applies only if this is the `ETag`"),
), responses((
    status = 200,
    description = "The bytes of the file",
    content_type = "application/octet-stream",
    headers(("ETag" = String, description = "The oid of the blob, in double quotes")),
), (status = 206, description = "The bytes of `Range`", content_type = "application/octet-stream"),
    (status = 304, description = "`If-None-Match` names the file's `ETag`"),
))]
pub(crate) async fn read_file(call: &Call<'_>, repository: &Repository, path: &str) -> Result<Response> {
    let path = decode_component(path).into_owned();
    let find_blob = move |reader: ObjectReader<'_>, root| find_path(reader, &root, &path, ObjectKind::Blob);
    serve_blob(call, repository, Revision::from_parameter(call, "revision"), find_blob).await
}

/// Read a blob of any size.
#[utoipa::path(get, path = "/repos/{owner}/{name}/blobs/{oid}", params(
    ("If-Match" = Option<String>, Header, description = "The request gets 412 unless this has the `ETag`, or is `*`"),
    ("If-None-Match" = Option<String>, Header, description = "Values of `ETag` that the client has"),
    ("Range" = Option<String>, Header, description = "One range of bytes"),
    ("If-Range" = Option<String>, Header, description = "`Range` applies only if this is the `ETag`"),
), responses((
    status = 200,
    description = "The bytes of the blob",
    content_type = "application/octet-stream",
    headers(("ETag" = String, description = "The oid of the blob, in double quotes")),
), (status = 206, description = "The bytes of `Range`", content_type = "application/octet-stream"),
    (status = 304, description = "`If-None-Match` names the blob's `ETag`"),
))]
pub(crate) async fn read_blob(call: &Call<'_>, repository: &Repository, oid: &str) -> Result<Response> {
    let (revision, format) = (Revision { field: OID_FIELD, value: oid }, repository.get_object_format());
    if parse_oid(format, &decode_component(oid)).is_none() {
        return Err(Error::from_invalid(format_args!(
            "{}, expected a full {} oid",
            revision.format_field(),
            format.as_str()
        )));
    }
    serve_blob(call, repository, revision, |_, oid| Ok(oid)).await
}

/// Answers with the blob that `find_blob` returns for the oid of `revision`.
async fn serve_blob(
    call: &Call<'_>,
    repository: &Repository,
    revision: Revision<'_>,
    find_blob: impl FnOnce(ObjectReader<'_>, ObjectId) -> Result<ObjectId> + Send + 'static,
) -> Result<Response> {
    let (oids, pins) = resolve_revisions(repository, &[revision]).await?;
    let ((oid, size), pins) = read_objects(call, repository, pins, move |reader| {
        let oid = find_blob(reader, oids[0])?;
        match get_header(reader, &oid)? {
            EntryHeader { kind: ObjectKind::Blob, size, .. } => Ok((oid, size)),
            header => {
                Err(Error::from_invalid(format_args!("oid={oid} is a {}, expected a blob", header.kind)))
            }
        }
    })
    .await?;
    let (headers, etag_text) = (&call.head.headers, format!("\"{oid}\""));
    let etag: ETag = etag_text.parse().expect("an oid is hexadecimal");
    let fails_precondition = headers.contains_key(IF_MATCH)
        && !headers.typed_get::<IfMatch>().is_some_and(|tags| tags.precondition_passes(&etag));
    let mut response = match select_range(headers, &etag_text, size) {
        _ if fails_precondition => {
            let message = format!("header If-Match does not have the ETag {etag_text}");
            let error = Error::new(StatusCode::PRECONDITION_FAILED, "precondition_failed", message);
            build_error_response(&error, true)
        }
        _ if headers.typed_get::<IfNoneMatch>().is_some_and(|tags| !tags.precondition_passes(&etag)) => {
            build_response(StatusCode::NOT_MODIFIED, BLOB_TYPE, create_empty_body())
        }
        None => stream_range(call, repository, pins, oid, 0..size).await?,
        Some(range) if range.is_empty() => {
            let message =
                format!("header Range starts at byte {}, but the file has {size} bytes", range.start);
            let error = Error::new(StatusCode::RANGE_NOT_SATISFIABLE, "range_not_satisfiable", message);
            let mut response = build_error_response(&error, true);
            response.headers_mut().typed_insert(ContentRange::unsatisfied_bytes(size));
            response
        }
        Some(range) => {
            let mut response = stream_range(call, repository, pins, oid, range.clone()).await?;
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
            response
                .headers_mut()
                .typed_insert(ContentRange::bytes(range, size).expect("the range has an end"));
            response
        }
    };
    response.headers_mut().typed_insert(etag);
    response.headers_mut().typed_insert(AcceptRanges::bytes());
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    Ok(response)
}

async fn stream_range(
    call: &Call<'_>,
    repository: &Repository,
    pins: Vec<Pin>,
    oid: ObjectId,
    range: Range<u64>,
) -> Result<Response> {
    let (id, repository, length) = (repository.get_id(), repository.clone(), range.end - range.start);
    let body =
        call.server.blocking_tasks.stream_output(id, call.request_id.as_str(), move |reservation, output| {
            let (_pins, mut output) = (pins, RangeWriter { output, range });
            match repository.get_reader().with_reservation(reservation).stream_object(&oid, &mut output) {
                Err(GitError::Io(error))
                    if error.kind() == io::ErrorKind::WriteZero && output.range.is_empty() =>
                {
                    Ok(())
                }
                result => Ok(result?),
            }
        });
    let mut response = build_response(StatusCode::OK, BLOB_TYPE, body.await?);
    response.headers_mut().typed_insert(ContentLength(length));
    Ok(response)
}
