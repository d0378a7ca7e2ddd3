//! Sends a write with an `Idempotency-Key`, and repeats it after an unknown outcome.

use std::time::Duration;

use anyhow::Result;
use serde::de::DeserializeOwned;
use serde_json::Value;
use ureq::http::{Method, Request};

use super::liveness::PROBE_INTERVAL;
use super::{Client, REQUEST_TIMEOUT, RequestError};

/// Under an earlier cluster version, a node rejects the header, or ignores it if it runs release 0.6.0.
const MIN_CLUSTER_VERSION: u64 = 7;

impl RequestError {
    /// Returns the refusal that a node has reported as an unknown outcome, because it cannot exclude other attempts.
    pub(super) fn from_refused_attempt(body: &[u8]) -> Self {
        let mut error = Self::from_response(503, body);
        if let Self::Status { code, .. } = &mut error {
            *code = "refused".into();
        }
        error
    }

    fn may_have_effect(&self) -> bool {
        !self.is_refusal() && matches!(self, Self::Transport { .. } | Self::Status { status: 500.., .. })
    }
}

fn is_retryable(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &RequestError| {
        // Nodes learn of an upgrade at different moments.
        let is_outdated = matches!(error, RequestError::Status { code, .. } if code == "upgrade_required");
        error.is_refusal() || error.may_have_effect() || is_outdated
    })
}

impl Client {
    fn accepts_idempotency_keys(&self) -> Result<bool> {
        if let Some(is_accepted) = self.accepts_idempotency_keys.get() {
            return Ok(*is_accepted);
        }
        let version = match self.get_json::<Value>("cluster") {
            // A service token cannot read the status, and exists only from that version on.
            Err(error) if matches!(error.downcast_ref(), Some(RequestError::Status { status: 403, .. })) => {
                Some(MIN_CLUSTER_VERSION)
            }
            result => result?["cluster_version"].as_u64(),
        };
        Ok(*self.accepts_idempotency_keys.get_or_init(|| version >= Some(MIN_CLUSTER_VERSION)))
    }

    /// Like [`Self::call_api`], for a route that accepts `Idempotency-Key`. If the cluster version allows, it also
    /// repeats the request after an unknown outcome.
    pub fn call_api_once<T: DeserializeOwned>(&self, method: Method, path: &str, body: &Value) -> Result<T> {
        self.call_once_with_timeout(method, path, body, Some(REQUEST_TIMEOUT))
    }

    pub fn call_once_with_timeout<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &Value,
        timeout: Option<Duration>,
    ) -> Result<T> {
        if timeout.is_none() {
            // The read of the cluster version would wait for a paused node for `REQUEST_TIMEOUT`.
            self.run_with_failover(is_retryable, |url| self.check_responsiveness(url, PROBE_INTERVAL))?;
        }
        if !self.accepts_idempotency_keys()? {
            return self.call_api_with_timeout(method, path, body, timeout);
        }
        let (key, mut unknown_outcome) = (format!("{:032x}", rand::random::<u128>()), None);
        let result = self.run_with_failover(is_retryable, |url| {
            // A purge then lists the forks.
            let builder =
                Request::builder().header("Idempotency-Key", &key).header("Prefer", "return=representation");
            self.send_built_request(builder, url, &method, path, body, timeout).inspect_err(|error| {
                match error.downcast_ref::<RequestError>().filter(|error| error.may_have_effect()) {
                    Some(RequestError::Status { message, .. }) => unknown_outcome = Some(message.clone()),
                    Some(error) => unknown_outcome = Some(error.to_string()),
                    None => {}
                }
            })
        });
        // Neither the refusal nor the rejection of a later attempt decides an earlier one, which may be delayed.
        result.map_err(|error| match unknown_outcome {
            Some(message) if !error.downcast_ref().is_some_and(RequestError::may_have_effect) => {
                let message = format!("{message}; a repetition had no effect: {error}");
                RequestError::Status { status: 504, code: "outcome_unknown".into(), message }.into()
            }
            _ => error,
        })
    }
}
