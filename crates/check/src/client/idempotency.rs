//! Writes with the header `Idempotency-Key`.

use serde_json::Value;

use super::{Remote, parse_json};
use crate::history::{Request, Response};
use crate::http::{HttpRequest, send_request};

const MIN_CLUSTER_VERSION: u64 = 7;

impl Remote<'_> {
    pub fn accepts_idempotency_keys(&self) -> Result<bool, Response> {
        let status: Value =
            parse_json(&self.send_request(&HttpRequest::from_path("GET", "/api/v1/cluster".into()))?)?;
        Ok(status["cluster_version"].as_u64() >= Some(MIN_CLUSTER_VERSION))
    }

    /// Sends `request` with [`Self::idempotency_key`], and returns the status and body of a success.
    pub(super) fn send_write(&self, request: &HttpRequest<'_>) -> Result<(u16, Vec<u8>), Response> {
        let header = self.idempotency_key.map(|key| ("Idempotency-Key", key));
        let headers = &[request.headers, header.as_slice()].concat();
        send_request(self.agent, &self.node.url, self.token, &HttpRequest { headers, ..request.clone() })
    }

    pub(super) fn record_write(
        &self,
        interface: &str,
        request: Request,
        http_request: &HttpRequest<'_>,
    ) -> Response {
        let request = match self.idempotency_key {
            Some(key) => Request::Keyed { key: key.into(), request: Box::new(request) },
            None => request,
        };
        self.record_operation(interface, request, || self.send_write(http_request).map(|_| Response::Success))
    }
}
