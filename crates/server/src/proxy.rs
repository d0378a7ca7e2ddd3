//! Passes a request to a node that can answer it.

use http::Request;
use http::header::{ACCEPT_ENCODING, AUTHORIZATION, CONNECTION, DATE, TRANSFER_ENCODING};
use refquorum_cluster::Error as ClusterError;
use refquorum_transport::Body;
use refquorum_types::NodeId;

use crate::call::Call;
use crate::dispatch::REQUEST_ID_HEADER;
use crate::error::Result;
use crate::response::Response;
use crate::smart_http::GIT_PROTOCOL_HEADER;

/// Tries `nodes` in order. A write goes to the next node only if it was not sent to the previous one.
pub(crate) async fn forward_call(
    call: &Call<'_>,
    nodes: &[NodeId],
    is_write: bool,
    mut create_body: impl FnMut() -> Result<Body>,
) -> Result<Response> {
    let mut last_error = ClusterError::Elsewhere(Vec::new());
    for node in nodes {
        let mut request = Request::new(create_body()?);
        *request.method_mut() = call.head.method.clone();
        *request.uri_mut() = call.head.uri.path_and_query().cloned().map(Into::into).unwrap_or_default();
        for name in [AUTHORIZATION, ACCEPT_ENCODING, GIT_PROTOCOL_HEADER] {
            if let Some(value) = call.head.headers.get(&name) {
                request.headers_mut().insert(name, value.clone());
            }
        }
        request.headers_mut().insert(REQUEST_ID_HEADER, call.request_id.to_header_value());
        last_error = match call.server.cluster.forward_request(&[*node], request, call.hop_count).await {
            Ok(mut response) => {
                for name in [CONNECTION, TRANSFER_ENCODING, DATE] {
                    response.headers_mut().remove(name);
                }
                return Ok(response);
            }
            Err(ClusterError::OutcomeUnknown(reason)) if !is_write => ClusterError::NoQuorum(reason),
            Err(error @ ClusterError::NoQuorum(_)) => error,
            Err(error) => return Err(error.into()),
        };
    }
    Err(last_error.into())
}
