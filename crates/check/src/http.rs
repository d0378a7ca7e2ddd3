//! Sends one HTTP request without a retry, and classifies the answers that every route shares.

use std::io::ErrorKind;
use std::time::Duration;

use serde_json::Value;
use ureq::Agent;

use crate::history::{Rejection, Response};

/// A request without an answer after this long has an unknown outcome.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_BODY_SIZE: u64 = 1 << 30;
const MAX_MESSAGE_LENGTH: usize = 600;

#[derive(Clone)]
pub struct HttpRequest<'a> {
    pub method: &'a str,
    pub path: String,
    pub headers: &'a [(&'a str, &'a str)],
    pub body: Vec<u8>,
}

impl<'a> HttpRequest<'a> {
    pub fn from_path(method: &'a str, path: String) -> Self {
        Self { method, path, headers: &[], body: Vec::new() }
    }

    pub fn from_json(method: &'a str, path: String, body: &Value) -> Self {
        Self { method, path, headers: &[("Content-Type", "application/json")], body: body.to_string().into() }
    }
}

pub fn create_agent() -> Agent {
    let config = Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false);
    config.timeout_global(Some(REQUEST_TIMEOUT)).build().into()
}

pub fn format_message(bytes: &[u8]) -> String {
    String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_MESSAGE_LENGTH)]).trim().to_owned()
}

/// Returns the status and body of a successful answer, or the classification of any other result.
pub fn send_request(
    agent: &Agent,
    url: &str,
    token: &str,
    request: &HttpRequest<'_>,
) -> Result<(u16, Vec<u8>), Response> {
    let classify_error = |error| match error {
        ureq::Error::Io(error) if error.kind() == ErrorKind::ConnectionRefused => Response::NotSent,
        error => Response::Unknown(error.to_string()),
    };
    let builder = ureq::http::Request::builder().method(request.method).uri(format!("{url}{}", request.path));
    let builder =
        request.headers.iter().fold(builder, |builder, (name, value)| builder.header(*name, *value));
    let builder = builder.header("Authorization", format!("Bearer {token}"));
    let result = match request.method {
        "GET" | "DELETE" => builder.body(()).map(|request| agent.run(request)),
        _ => builder.body(&request.body[..]).map(|request| agent.run(request)),
    };
    let mut response = result.map_err(|_| Response::NotSent)?.map_err(classify_error)?;
    let body =
        response.body_mut().with_config().limit(MAX_BODY_SIZE).read_to_vec().map_err(classify_error)?;
    let status = response.status().as_u16();
    let message = || format!("HTTP {status}: {}", format_message(&body));
    match status {
        200 | 201 | 204 => Ok((status, body)),
        429 | 503 if request.path.starts_with("/api/") && !response.headers().contains_key("Retry-After") => {
            Err(Response::Invalid(format!("no Retry-After header in {}", message())))
        }
        429 | 503 => Err(Response::Refused(message())),
        400..500 => Err(classify_rejection(message())),
        // The history records each attempt of a request with an `Idempotency-Key` separately.
        504 if response.headers().get("Refquorum-Attempt").is_some_and(|value| value == "refused") => {
            Err(Response::Refused(message()))
        }
        504 if request.method != "GET" => Err(Response::Unknown(message())),
        _ => Err(Response::Invalid(message())),
    }
}

/// No ref or repository name of the workload contains one of the keywords.
pub fn classify_rejection(message: String) -> Response {
    let keywords = [
        ("HTTP 401", Rejection::Unauthorized),
        ("HTTP 403", Rejection::Forbidden),
        ("stale", Rejection::Stale),
        ("already exists", Rejection::RepositoryExists),
        ("merge conflict", Rejection::MergeConflict),
        ("conflict", Rejection::NameConflict),
        ("missing object", Rejection::MissingObject),
        ("not our ref", Rejection::MissingObject),
        ("repository_not_found", Rejection::RepositoryNotFound),
    ];
    let rejection = match keywords.into_iter().find(|(keyword, _)| message.contains(keyword)) {
        Some((_, rejection)) => rejection,
        None if message.contains("repository ") && message.contains(" not found") => {
            Rejection::RepositoryNotFound
        }
        None => Rejection::Other,
    };
    Response::Rejected(rejection, message)
}
