//! Reads files, conditionally and in part.

use std::io::{self, Write};
use std::ops::{Bound, Range};

use headers::{AcceptRanges, ContentLength, ContentRange, ETag, HeaderMapExt, IfNoneMatch, IfRange};
use http::header::X_CONTENT_TYPE_OPTIONS;
use http::{HeaderMap, HeaderValue, StatusCode};
use refquorum_cluster::Repository;
use refquorum_git::{ObjectKind, ObjectReader};
use refquorum_transport::body::create_empty_body;
use refquorum_types::ObjectId;

use super::contents::{find_path, get_object_size};
use super::revisions::{get_revision_parameter, read_at_revisions};
use crate::call::{Call, decode_component};
use crate::error::{Error, Result};
use crate::response::{Response, build_error_response, build_response};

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
fn select_range(headers: &HeaderMap, etag: &ETag, size: u64) -> Option<Range<u64>> {
    let is_current =
        headers.typed_get::<IfRange>().is_none_or(|condition| !condition.is_modified(Some(etag), None));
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
    ("revision" = Option<String>, Query, description = "`HEAD`, which is the default, a full ref name or a full oid"),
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
    let (path, request_headers) = (decode_component(path).into_owned(), &call.head.headers);
    let find_blob = move |reader: ObjectReader<'_>, roots: &[ObjectId]| {
        let oid = find_path(reader, &roots[0], &path, ObjectKind::Blob)?;
        Ok((oid, get_object_size(reader, oid, ObjectKind::Blob)? as u64))
    };
    let ((oid, size), pins) =
        read_at_revisions(call, repository, &[get_revision_parameter(call, "revision")], find_blob).await?;
    let etag: ETag = format!("\"{oid}\"").parse().expect("an oid is hexadecimal");
    let range = select_range(request_headers, &etag, size);
    let mut response = if request_headers
        .typed_get::<IfNoneMatch>()
        .is_some_and(|tags| !tags.precondition_passes(&etag))
    {
        let mut response = Response::new(create_empty_body());
        *response.status_mut() = StatusCode::NOT_MODIFIED;
        response
    } else if range.as_ref().is_some_and(Range::is_empty) {
        let message = format!("the range starts after the {size} bytes of the file");
        let error = Error::new(StatusCode::RANGE_NOT_SATISFIABLE, "range_not_satisfiable", message);
        let mut response = build_error_response(&error, true);
        response.headers_mut().typed_insert(ContentRange::unsatisfied_bytes(size));
        response
    } else {
        let content_range = range.clone().and_then(|range| ContentRange::bytes(range, size).ok());
        let (id, repository, range) = (repository.get_id(), repository.clone(), range.unwrap_or(0..size));
        let length = ContentLength(range.end - range.start);
        let body = call.server.blocking_tasks.stream_output(
            id,
            call.request_id.as_str(),
            move |reservation, output| {
                let (_pins, mut output) = (pins, RangeWriter { output, range });
                let result =
                    repository.get_reader().with_reservation(reservation).stream_object(&oid, &mut output);
                Ok(if output.range.is_empty() { Ok(()) } else { result }?)
            },
        );
        let status = if content_range.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
        let mut response =
            build_response(status, HeaderValue::from_static("application/octet-stream"), body.await?);
        response.headers_mut().typed_insert(length);
        content_range
            .into_iter()
            .for_each(|content_range| response.headers_mut().typed_insert(content_range));
        response
    };
    response.headers_mut().typed_insert(etag);
    response.headers_mut().typed_insert(AcceptRanges::bytes());
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    Ok(response)
}
