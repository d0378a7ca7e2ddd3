//! Streams the files of a revision as a tar archive.

use std::sync::{Arc, OnceLock};

use futures_util::{StreamExt, stream};
use http::header::{CONTENT_DISPOSITION, X_CONTENT_TYPE_OPTIONS};
use http::{HeaderValue, StatusCode};
use http_body_util::{BodyStream, StreamBody};
use hyper::body::Body as _;
use refquorum_cluster::Repository;
use refquorum_git::{Archive, ArchiveFormat, Error as GitError, ObjectReader};
use refquorum_transport::Body;
use refquorum_transport::body::box_body;
use refquorum_types::ObjectId;

use super::contents::{build_missing_path_error, peel_tree};
use super::quote_input;
use super::revisions::{Revision, read_objects, resolve_revisions};
use crate::call::{Call, decode_component};
use crate::error::{Error, Result};
use crate::response::{Response, build_response};
use crate::route::find_parameter;
use crate::token::redact_tokens;

/// Makes a streamed `body` fail at its end unless `completion` is set. `tar` accepts some truncated archives.
fn require_completion(body: Body, completion: Arc<OnceLock<()>>) -> Body {
    if body.size_hint().exact().is_some() {
        return body;
    }
    let failure = std::iter::once_with(move || {
        completion.get().is_none().then(|| Err("the archive is incomplete".into()))
    });
    box_body(StreamBody::new(BodyStream::new(body).chain(stream::iter(failure.flatten()))))
}

/// Like [`Archive::select_files`], without a token in the error that repeats `path`.
fn select_files(reader: ObjectReader<'_>, root: &ObjectId, path: &[u8]) -> Result<Option<Archive>> {
    Archive::select_files(reader, root, path).map_err(|error| match error {
        GitError::InvalidRequest(message) => Error::from_invalid(redact_tokens(&message)),
        error => error.into(),
    })
}

/// Download the files of `git archive`.
#[utoipa::path(get, path = "/repos/{owner}/{name}/archive", params(
    ("revision" = Option<String>, Query, description = "`HEAD`, which is the default, a ref name or a full oid"),
    ("path" = Option<String>, Query, description = "Only this file or directory, under its full path"),
    ("format" = Option<String>, Query, description = "`tar.gz`, which is the default, or `tar`"),
), responses((status = 200, description = "The archive", content(("application/gzip"), ("application/x-tar")))))]
pub(crate) async fn read_archive(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let extension = call.parse_parameter::<String>("format")?.unwrap_or_else(|| "tar.gz".into());
    let (format, content_type) = match extension.as_str() {
        "tar.gz" => (ArchiveFormat::TarGzip, "application/gzip"),
        "tar" => (ArchiveFormat::Tar, "application/x-tar"),
        value => {
            return Err(Error::from_invalid(format_args!(
                "format={}, expected tar.gz or tar",
                quote_input(value.as_bytes())
            )));
        }
    };
    let path =
        decode_component(find_parameter(call.head.uri.query(), "path").unwrap_or_default()).into_owned();
    let (oids, pins) = resolve_revisions(repository, &[Revision::from_parameter(call, "revision")]).await?;
    let ((root, archive), pins) = read_objects(call, repository, pins, move |reader| {
        let (root, _) = peel_tree(reader, "revision", &oids[0])?;
        Ok((root, select_files(reader, &root, &path)?.ok_or_else(|| build_missing_path_error(&root, &path))?))
    })
    .await?;
    let completion = Arc::new(OnceLock::new());
    let (id, repository, task_completion) = (repository.get_id(), repository.clone(), completion.clone());
    let body =
        call.server.blocking_tasks.stream_output(id, call.request_id.as_str(), move |reservation, output| {
            let _pins = pins;
            let reader = repository.get_reader().with_empty_tree().with_reservation(reservation);
            archive.write_archive(reader, format, output)?;
            task_completion.get_or_init(|| ());
            Ok(())
        });
    let body = require_completion(body.await?, completion);
    let mut response = build_response(StatusCode::OK, HeaderValue::from_static(content_type), body);
    let disposition = format!("attachment; filename=\"{root}.{extension}\"");
    response.headers_mut().extend([
        (CONTENT_DISPOSITION, disposition.try_into().expect("an oid is hexadecimal")),
        (X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
    ]);
    Ok(response)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use http_body_util::BodyExt;
    use refquorum_transport::body::create_channel_body;

    use super::*;

    #[test]
    fn fails_a_streamed_body_without_completion() {
        for (completion, expected) in [(OnceLock::new(), false), (OnceLock::from(()), true)] {
            let (writer, body) = create_channel_body();
            writer.finish().unwrap();
            let result = require_completion(body, Arc::new(completion)).collect().now_or_never().unwrap();
            assert_eq!(result.is_ok(), expected);
        }
    }
}
