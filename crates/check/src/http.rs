//! Sends one HTTP request without a retry, and classifies the answers that every route shares.

use std::io::{self, ErrorKind, Read};
use std::thread;
use std::time::Duration;

use serde_json::Value;
use ureq::http::{Request, Response as HttpResponse};
use ureq::{Agent, SendBody};

use crate::history::{Rejection, Response};

/// A request without an answer after this long has an unknown outcome.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_MESSAGE_LENGTH: usize = 600;
const UPLOAD_PART_COUNT: u32 = 16;

pub struct HttpRequest<'a> {
    pub method: &'a str,
    pub path: String,
    pub headers: &'a [(&'a str, &'a str)],
    pub body: Vec<u8>,
    /// Unless it is zero, the body is sent in parts over this time.
    pub upload_time: Duration,
}

/// Sleeps for `delay` before each part of `data`.
struct SlowReader<'a> {
    data: &'a [u8],
    part_size: usize,
    delay: Duration,
}

impl Read for SlowReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = buffer.len().min(self.part_size);
        thread::sleep(self.delay.mul_f64(size.min(self.data.len()) as f64 / self.part_size as f64));
        self.data.read(&mut buffer[..size])
    }
}

impl<'a> HttpRequest<'a> {
    pub fn from_path(method: &'a str, path: String) -> Self {
        Self { method, path, headers: &[], body: Vec::new(), upload_time: Duration::ZERO }
    }

    pub fn from_json(method: &'a str, path: String, body: &Value) -> Self {
        Self {
            headers: &[("Content-Type", "application/json")],
            body: body.to_string().into(),
            ..Self::from_path(method, path)
        }
    }
}

pub fn create_agent() -> Agent {
    refquorum_client::create_plain_agent(REQUEST_TIMEOUT)
}

pub fn format_message(bytes: &[u8]) -> String {
    String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_MESSAGE_LENGTH)]).trim().to_owned()
}

fn upload_slowly(
    agent: &Agent,
    url: &str,
    headers: &[(&str, &str)],
    request: &HttpRequest<'_>,
) -> Result<HttpResponse<Vec<u8>>, ureq::Error> {
    let part_size = request.body.len().div_ceil(UPLOAD_PART_COUNT as usize);
    let mut reader =
        SlowReader { data: &request.body, part_size, delay: request.upload_time / UPLOAD_PART_COUNT };
    let builder = Request::builder().method(request.method).uri(url);
    let builder = headers.iter().fold(builder, |builder, (name, value)| builder.header(*name, *value));
    let (head, body) = agent.run(builder.body(SendBody::from_reader(&mut reader))?)?.into_parts();
    Ok(HttpResponse::from_parts(head, refquorum_client::read_body(body)?))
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
        ureq::Error::Http(_) => Response::NotSent,
        error => Response::Unknown(error.to_string()),
    };
    let (url, authorization) = (format!("{url}{}", request.path), format!("Bearer {token}"));
    let headers = [request.headers, &[("Authorization", &authorization)]].concat();
    let response = match request.upload_time {
        Duration::ZERO => {
            refquorum_client::send_request(agent, request.method, &url, &headers, &request.body)
        }
        _ => upload_slowly(agent, &url, &headers, request),
    };
    let (head, body) = response.map_err(classify_error)?.into_parts();
    let status = head.status.as_u16();
    let message = || format!("HTTP {status}: {}", format_message(&body));
    match status {
        200 | 201 | 204 => Ok((status, body)),
        429 | 503 if request.path.starts_with("/api/") && !head.headers.contains_key("Retry-After") => {
            Err(Response::Invalid(format!("no Retry-After header in {}", message())))
        }
        429 | 503 => Err(Response::Refused(message())),
        400..500 => Err(classify_rejection(message())),
        504 if request.method != "GET" => Err(Response::Unknown(message())),
        _ => Err(Response::Invalid(message())),
    }
}

/// No ref or repository name of the workload contains one of the keywords.
pub fn classify_rejection(message: String) -> Response {
    let keywords = [
        ("HTTP 401", Rejection::Unauthorized),
        ("protected ref", Rejection::Protected),
        ("merge conflict", Rejection::MergeConflict),
        ("HTTP 403", Rejection::Forbidden),
        ("stale", Rejection::Stale),
        ("already exists", Rejection::RepositoryExists),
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
