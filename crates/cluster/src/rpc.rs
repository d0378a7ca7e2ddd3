//! Requests between nodes that are not part of the replication protocol, and the encoding of all values.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use http::{Request, Response, StatusCode};
use http_body_util::BodyExt;
use refquorum_transport::body::create_full_body;
use refquorum_transport::{Body, RequestError};
use refquorum_types::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Cluster;

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    postcard::to_extend(value, &mut bytes).expect("encoding into a vector cannot fail");
    bytes
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes_exact(bytes).map_err(|error| {
        let message = format!("cannot decode {}: {error}", std::any::type_name::<T>());
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}

/// A request with a single response. `peer.rs` lists the implementations.
pub(crate) trait Rpc: Serialize + DeserializeOwned + Send + Sized {
    const PATH: &'static str;
    const TIMEOUT: Duration = Duration::from_secs(10);
    type Response: Serialize + DeserializeOwned + Send;

    /// Runs on the receiving node. The error is a message for the caller.
    fn execute(
        self,
        cluster: &Arc<Cluster>,
        caller: NodeId,
    ) -> impl Future<Output = RpcResult<Self::Response>> + Send;
}

pub(crate) type RpcResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

pub(crate) async fn read_value<T: DeserializeOwned>(body: Body) -> RpcResult<T> {
    Ok(decode_value(&body.collect().await?.to_bytes())?)
}

/// Returns `body` with status 200, or the encoded error message with status 500.
pub(crate) fn build_response(body: RpcResult<Body>) -> Response<Body> {
    body.map(Response::new).unwrap_or_else(|error| {
        let mut response = Response::new(create_full_body(encode_value(&error.to_string())));
        *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
        response
    })
}

pub(crate) async fn serve_rpc<R: Rpc>(cluster: &Arc<Cluster>, caller: NodeId, body: Body) -> RpcResult<Body> {
    let response = read_value::<R>(body).await?.execute(cluster, caller).await?;
    Ok(create_full_body(encode_value(&response)))
}

impl Cluster {
    /// Posts `value` to `path` on `node`, and returns the body of a successful response.
    pub(crate) async fn post_value(
        &self,
        node: NodeId,
        path: &str,
        value: &impl Serialize,
    ) -> Result<Body, RequestError> {
        let request =
            Request::post(path).body(create_full_body(encode_value(value))).expect("the path is valid");
        let response = self.shared.transport.send_request(node, request).await?;
        if response.status() == StatusCode::OK {
            return Ok(response.into_body());
        }
        let reason = read_value(response.into_body()).await.unwrap_or_else(|error| error.to_string());
        Err(RequestError::MaybeSent { node, reason })
    }

    /// Executes `request` on `node`, which may be this node.
    pub(crate) async fn call_node<R: Rpc + Sync>(
        self: &Arc<Self>,
        node: NodeId,
        request: R,
    ) -> Result<R::Response, RequestError> {
        let failure = |reason: String| RequestError::MaybeSent { node, reason };
        if node == self.shared.node_id {
            return request.execute(self, node).await.map_err(|error| failure(error.to_string()));
        }
        let call = async {
            let body = self.post_value(node, R::PATH, &request).await?;
            read_value(body).await.map_err(|error| failure(error.to_string()))
        };
        let timeout_error = |_| failure(format!("no response to {} within {:?}", R::PATH, R::TIMEOUT));
        tokio::time::timeout(R::TIMEOUT, call).await.map_err(timeout_error)?
    }
}
