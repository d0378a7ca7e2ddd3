//! Identifies and times each request, until the end of its response body, and logs the slow ones.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::request::Parts;
use http::{HeaderName, HeaderValue, StatusCode};
use hyper::body::{Body as _, Frame, SizeHint};
use parking_lot::Mutex;
use refquorum_scheduler::{FlowGuard, Phase, PhaseTimer, PhaseTimes, hold_flow, start_phase};
use refquorum_transport::Body;
use refquorum_transport::body::{BodyError, box_body};

use crate::call::parse_repository_name;
use crate::metrics::{ROUTE_LABELS, RouteClass};
use crate::node::Server;
use crate::response::Response;
use crate::route::{Route, find_parameter};
use crate::token::{TOKEN_PREFIX, redact_tokens};

pub(crate) const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("x-request-id");
const MAX_REQUEST_ID_LENGTH: usize = 200;
/// The lines for one `route` label in one second.
const MAX_LINE_COUNT: u64 = 5;
const MAX_LOGGED_PATH_LENGTH: usize = 300;
/// The connection takes a body up to this size without waiting for the client.
const MAX_BUFFERED_SIZE: usize = 256 << 10;

/// Identifies a request in the response headers and in the logs of every node that it passes.
#[derive(Clone)]
pub(crate) struct RequestId(HeaderValue);

impl RequestId {
    /// Keeps the `X-Request-Id` of `head` if it is printable ASCII without a token, and otherwise generates one.
    pub fn from_head(head: &Parts) -> Self {
        let is_valid = |id: &str| {
            (1..=MAX_REQUEST_ID_LENGTH).contains(&id.len())
                && !id.contains('\t')
                && !id.contains(TOKEN_PREFIX)
        };
        if let Some(id) = head.headers.get(REQUEST_ID_HEADER).filter(|id| id.to_str().is_ok_and(is_valid)) {
            return Self(id.clone());
        }
        let value: u64 = rand::random();
        let digits: [u8; 16] =
            std::array::from_fn(|index| b"0123456789abcdef"[(value >> (4 * index)) as usize & 15]);
        Self(HeaderValue::from_bytes(&digits).expect("the digits are ASCII"))
    }

    pub fn as_str(&self) -> &str {
        self.0.to_str().expect("a request id is ASCII")
    }

    pub fn to_header_value(&self) -> HeaderValue {
        self.0.clone()
    }
}

/// Limits the lines of each route separately, so that slow clones cannot hide a slow push.
#[derive(Default)]
pub(crate) struct SlowRequestLog([Mutex<LineLimiter>; ROUTE_LABELS.len()]);

#[derive(Default)]
struct LineLimiter {
    period_start: Option<Instant>,
    line_count: u64,
    suppressed_count: u64,
}

impl LineLimiter {
    /// Returns the number of lines that were suppressed since the last one, or `None` to suppress this one.
    fn admit_line(&mut self, now: Instant) -> Option<u64> {
        if self.period_start.is_none_or(|start| now - start >= Duration::from_secs(1)) {
            (self.period_start, self.line_count) = (Some(now), 0);
        }
        self.line_count += 1;
        self.suppressed_count += u64::from(self.line_count > MAX_LINE_COUNT);
        (self.line_count <= MAX_LINE_COUNT).then(|| std::mem::take(&mut self.suppressed_count))
    }
}

/// A request whose response headers are ready.
pub(crate) struct RequestRecord {
    pub head: Parts,
    pub request_id: RequestId,
    pub class: RouteClass,
    pub hop_count: u8,
    pub started_at: Instant,
    pub phase_times: PhaseTimes,
}

impl RequestRecord {
    /// Returns `response` with its request id. The request ends when the connection has taken the whole body.
    pub fn track_response(mut self, server: &Arc<Server>, mut response: Response) -> Response {
        let (status, size) = (response.status(), response.body().size_hint().exact());
        if size.is_some_and(|size| size <= MAX_BUFFERED_SIZE as u64) {
            self.finish_request(server, status);
            response
                .headers_mut()
                .extend((self.hop_count == 0).then_some((REQUEST_ID_HEADER, self.request_id.0)));
            return response;
        }
        if self.hop_count == 0 {
            response.headers_mut().insert(REQUEST_ID_HEADER, self.request_id.to_header_value());
        }
        response.map(|body| {
            box_body(TrackedBody {
                body,
                last_byte: None,
                timer: Some(self.phase_times.collect_phases(|| start_phase(Phase::Response))),
                record: self,
                server: server.clone(),
                status,
                _flow_guard: size.is_none().then(hold_flow).flatten(),
            })
        })
    }

    fn finish_request(&self, server: &Server, status: StatusCode) {
        let duration = self.started_at.elapsed();
        if self.hop_count == 0 {
            server.metrics.record_request(self.class, status, duration);
        }
        if duration >= server.cluster.context.config.slow_request_threshold {
            self.log_slow_request(server, status, duration);
        }
    }

    #[cold]
    fn log_slow_request(&self, server: &Server, status: StatusCode, duration: Duration) {
        let Parts { method, uri, headers, .. } = &self.head;
        let limiter = &server.slow_requests.0[self.class as usize];
        let is_long_poll = find_parameter(uri.query(), "wait_seconds").is_some();
        let Some(suppressed_count) =
            (!is_long_poll).then(|| limiter.lock().admit_line(Instant::now())).flatten()
        else {
            return;
        };
        let route = Route::parse_request(method, uri.path(), uri.query()).ok();
        let name = route.and_then(|route| parse_repository_name(route.get_repository_name()?).ok());
        let claims = server.tokens.verify_header(headers.get(AUTHORIZATION)).ok();
        let path: String = redact_tokens(uri.path()).chars().take(MAX_LOGGED_PATH_LENGTH).collect();
        let other_time =
            duration.as_millis().saturating_sub(self.phase_times.get_total_milliseconds().into());
        tracing::warn!(
            request_id = self.request_id.as_str(),
            method = method.as_str(),
            path,
            repository = name.map(|name| redact_tokens(name.as_str())),
            token_id = claims.as_ref().map(|claims| claims.format_id()),
            subject = claims.as_ref().and_then(|claims| claims.extension.subject.as_deref()),
            status = status.as_u16(),
            hop_count = self.hop_count,
            duration_ms = duration.as_millis() as u64,
            phases = format!("{} other={other_time}ms", self.phase_times).trim_start(),
            suppressed_count = (suppressed_count > 0).then_some(suppressed_count),
            "slow request"
        );
    }
}

/// Ends its request when it is dropped.
struct TrackedBody {
    body: Body,
    /// Withheld from a large final frame, so that the connection asks again once it has sent most of that.
    last_byte: Option<Bytes>,
    timer: Option<PhaseTimer>,
    record: RequestRecord,
    server: Arc<Server>,
    status: StatusCode,
    /// Keeps the generation of a streamed body in the flow of its request.
    _flow_guard: Option<FlowGuard>,
}

impl hyper::body::Body for TrackedBody {
    type Data = Bytes;
    type Error = BodyError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BodyError>>> {
        let Self { body, last_byte, record, .. } = &mut *self;
        if let Some(data) = last_byte.take() {
            return Poll::Ready(Some(Ok(Frame::data(data))));
        }
        let mut frame =
            ready!(record.phase_times.collect_phases(|| Pin::new(&mut *body).poll_frame(context)));
        if let Some(Ok(frame)) = &mut frame
            && let Some(data) =
                frame.data_mut().filter(|data| data.len() > MAX_BUFFERED_SIZE && body.is_end_stream())
        {
            *last_byte = Some(data.split_off(data.len() - 1));
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.last_byte.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        if self.last_byte.is_some() { SizeHint::with_exact(1) } else { self.body.size_hint() }
    }
}

impl Drop for TrackedBody {
    fn drop(&mut self) {
        self.record.phase_times.collect_phases(|| drop(self.timer.take()));
        self.record.finish_request(&self.server, self.status);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_only_a_printable_request_id() {
        let long_id = "x".repeat(MAX_REQUEST_ID_LENGTH + 1);
        let cases = [
            ("Root=1-67; \"a\"", true),
            ("", false),
            ("a\tb", false),
            ("\u{e9}", false),
            ("rq1.a", false),
            (&long_id, false),
        ];
        for (id, expected) in cases {
            let value = HeaderValue::from_bytes(id.as_bytes()).unwrap();
            let request = http::Request::builder().header(REQUEST_ID_HEADER, value).body(()).unwrap();
            assert_eq!(RequestId::from_head(&request.into_parts().0).as_str() == id, expected, "id={id:?}");
        }
    }

    #[test]
    fn reports_the_suppressed_lines_in_the_next_period() {
        let (mut limiter, now) = (LineLimiter::default(), Instant::now());
        assert_eq!((0..12).filter_map(|_| limiter.admit_line(now)).collect::<Vec<_>>(), [0; 5]);
        let next_period = now + Duration::from_secs(1);
        assert_eq!([(); 2].map(|()| limiter.admit_line(next_period)), [Some(7), Some(0)]);
    }
}
