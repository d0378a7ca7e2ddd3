//! Builds responses, and the two forms of an error.

use bytes::Bytes;
use http::header::{
    CACHE_CONTROL, CONNECTION, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE, X_CONTENT_TYPE_OPTIONS,
};
use http::{HeaderMap, HeaderValue, StatusCode};
use refquorum_transport::Body;
use refquorum_transport::body::{create_empty_body, create_full_body};
use serde::Serialize;
use utoipa::ToSchema;

use crate::error::Error;
use crate::error_message::format_message;

pub(crate) type Response = http::Response<Body>;

pub(crate) const JSON_TYPE: HeaderValue = HeaderValue::from_static("application/json");
pub(crate) const TEXT_TYPE: HeaderValue = HeaderValue::from_static("text/plain; charset=utf-8");

#[derive(Serialize, ToSchema)]
pub(crate) struct ErrorResponse {
    error: ErrorDetail,
}

#[derive(Serialize, ToSchema)]
struct ErrorDetail {
    /// A stable identifier, such as `stale_ref`.
    code: &'static str,
    message: String,
    /// Only for `merge_conflict`: the first 100 paths. Bytes that are not UTF-8 are replaced.
    #[serde(skip_serializing_if = "Option::is_none")]
    paths: Option<Vec<String>>,
}

pub(crate) fn build_response(status: StatusCode, content_type: HeaderValue, body: Body) -> Response {
    let mut headers = HeaderMap::with_capacity(6);
    headers.insert(CONTENT_TYPE, content_type);
    headers.insert(CACHE_CONTROL, const { HeaderValue::from_static("no-cache") });
    let mut response = Response::new(body);
    (*response.status_mut(), *response.headers_mut()) = (status, headers);
    response
}

pub(crate) fn build_ok_response(content_type: HeaderValue, content: impl Into<Bytes>) -> Response {
    build_response(StatusCode::OK, content_type, create_full_body(content))
}

/// Closes the client's connection after `response`.
pub(crate) fn disable_keep_alive(response: &mut Response) {
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
}

pub(crate) fn build_empty_response() -> Response {
    let mut response = Response::new(create_empty_body());
    *response.status_mut() = StatusCode::NO_CONTENT;
    response
}

pub(crate) fn build_json_response(status: StatusCode, value: &impl Serialize) -> Response {
    let content = serde_json::to_vec(value).expect("response types have string keys");
    build_response(status, JSON_TYPE, create_full_body(content))
}

/// Git shows its user an error body only if it is plain text.
pub(crate) fn build_error_response(error: &Error, is_json: bool) -> Response {
    let (status, code) = error.classify_error();
    let paths = if let Error::MergeConflict { paths, .. } = error { Some(paths.clone()) } else { None };
    let message = format_message(error);
    let mut response = match is_json {
        true => build_json_response(status, &ErrorResponse { error: ErrorDetail { code, message, paths } }),
        false => build_response(status, TEXT_TYPE, create_full_body(message + "\n")),
    };
    let headers = response.headers_mut();
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    if status == StatusCode::UNAUTHORIZED {
        headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Basic realm=\"refquorum\""));
    } else if status == StatusCode::SERVICE_UNAVAILABLE {
        headers.insert(RETRY_AFTER, HeaderValue::from(1));
    }
    response
}
