//! Prometheus metrics of the HTTP layer. No label names a repository, a ref or a token.

use std::sync::Arc;
use std::time::{Duration, Instant};

use http::{HeaderValue, StatusCode};
use http_body_util::BodyExt;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use refquorum_cluster::Cluster;

use crate::budget::Budgets;
use crate::response::{Response, build_ok_response};
use crate::route::RouteClass;

const CONTENT_TYPE: HeaderValue =
    HeaderValue::from_static("application/openmetrics-text; version=1.0.0; charset=utf-8");

const ROUTE_LABELS: [&str; 7] =
    ["fetch_discovery", "upload_pack", "push_discovery", "receive_pack", "ref", "api", "other"];
const STATUS_LABELS: [&str; 4] = ["2xx", "4xx", "503", "504"];

/// The `outcome` label. The values index `OUTCOME_LABELS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PushOutcome {
    Acknowledged,
    Rejected,
    Refused,
    Unknown,
}

const OUTCOME_LABELS: [&str; 4] = ["acknowledged", "rejected", "refused", "unknown"];

pub(crate) struct Metrics {
    registry: Registry,
    /// The members of each family are looked up once, so that a request hashes no label.
    request_counts: [[Counter; STATUS_LABELS.len()]; ROUTE_LABELS.len()],
    request_durations: [Histogram; ROUTE_LABELS.len()],
    body_durations: [Histogram; ROUTE_LABELS.len()],
    push_durations: [Histogram; OUTCOME_LABELS.len()],
    /// In the order of the fields of [`Budgets`].
    reserved_sizes: [Gauge; 3],
    open_connections: Gauge,
}

struct BodyTimer {
    histogram: Histogram,
    started_at: Instant,
}

impl Drop for BodyTimer {
    fn drop(&mut self) {
        self.histogram.observe(self.started_at.elapsed().as_secs_f64());
    }
}

type Labels<const COUNT: usize> = [(&'static str, &'static str); COUNT];

fn register_histograms<const COUNT: usize>(
    registry: &mut Registry,
    name: &str,
    help: &str,
    label: &'static str,
    values: [&'static str; COUNT],
) -> [Histogram; COUNT] {
    let family = Family::<Labels<1>, Histogram>::new_with_constructor(|| {
        Histogram::new(exponential_buckets(0.000_25, 2.0, 18))
    });
    registry.register(name, help, family.clone());
    values.map(|value| family.get_or_create_owned(&[(label, value)]))
}

impl Metrics {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        let mut registry = Registry::with_prefix("refquorum");
        cluster.register_metrics(&mut registry);
        registry.register("build", "The running binary", Info::new([("version", env!("CARGO_PKG_VERSION"))]));
        let requests = Family::<Labels<2>, Counter>::default();
        registry.register("http_requests", "Responses to clients", requests.clone());
        let sizes = Family::<Labels<1>, Gauge>::default();
        registry.register("http_reserved_bytes", "Use of the node-wide byte budgets", sizes.clone());
        let dropped_lines = crate::log_output::STANDARD_ERROR.dropped_lines.clone();
        registry.register("dropped_log_lines", "Lines that standard error did not take", dropped_lines);
        let open_connections = Gauge::default();
        registry.register("http_connections", "Open client connections", open_connections.clone());
        Self {
            request_counts: ROUTE_LABELS.map(|route| {
                STATUS_LABELS
                    .map(|status| requests.get_or_create_owned(&[("route", route), ("status", status)]))
            }),
            request_durations: register_histograms(
                &mut registry,
                "http_request_duration_seconds",
                "Time from the request headers to the response headers",
                "route",
                ROUTE_LABELS,
            ),
            body_durations: register_histograms(
                &mut registry,
                "http_response_body_duration_seconds",
                "Time from the response headers until the body is written to the connection or abandoned",
                "route",
                ROUTE_LABELS,
            ),
            push_durations: register_histograms(
                &mut registry,
                "push_duration_seconds",
                "Time from the end of an upload to its report, on the node that decides the outcome",
                "outcome",
                OUTCOME_LABELS,
            ),
            reserved_sizes: ["request_memory", "spool_files", "response_cache"]
                .map(|budget| sizes.get_or_create_owned(&[("budget", budget)])),
            open_connections,
            registry,
        }
    }

    pub fn record_request(&self, class: RouteClass, status: StatusCode, duration: Duration) {
        let status_index = match status.as_u16() {
            ..400 => 0,
            400..500 => 1,
            504 => 3,
            _ => 2,
        };
        self.request_counts[class as usize][status_index].inc();
        self.request_durations[class as usize].observe(duration.as_secs_f64());
    }

    /// Returns `response` with a body that records its duration when it is dropped.
    pub fn measure_body(&self, class: RouteClass, response: Response) -> Response {
        let timer =
            BodyTimer { histogram: self.body_durations[class as usize].clone(), started_at: Instant::now() };
        // Unlike `map_frame`, this keeps the length of the body.
        let keep_timer = move |error| {
            let _timer = &timer;
            error
        };
        response.map(|body| body.map_err(keep_timer).boxed_unsync())
    }

    pub fn record_push(&self, outcome: PushOutcome, duration: Duration) {
        self.push_durations[outcome as usize].observe(duration.as_secs_f64());
    }

    pub fn build_response(&self, budgets: &Budgets, connection_count: usize) -> Response {
        self.open_connections.set(connection_count as i64);
        let sizes = [
            budgets.request_memory.get_reserved_size(),
            budgets.spool_files.get_reserved_size(),
            budgets.response_cache.get_reserved_size(),
        ];
        for (gauge, size) in self.reserved_sizes.iter().zip(sizes) {
            gauge.set(size.cast_signed());
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry)
            .expect("writing to a String cannot fail");
        build_ok_response(CONTENT_TYPE, text)
    }
}
