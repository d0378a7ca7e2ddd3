//! Requests between nodes that are not part of the replication protocol.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use http::{Request, Response, StatusCode};
use http_body_util::BodyExt;
use refquorum_transport::body::create_full_body;
use refquorum_transport::{Body, BoxFuture, RequestError};
use refquorum_types::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::context::NodeContext;
use crate::encoding::{decode_value, encode_value};
use crate::environment::TRANSFER_IDLE_TIMEOUT;

/// A request with a single response. [`Service::add_routes`] lists the implementations.
pub(crate) trait Rpc: Serialize + DeserializeOwned + Send + Sized + 'static {
    const PATH: &'static str;
    const TIMEOUT: Duration = Duration::from_secs(10);
    type Service: Service;
    type Response: Serialize + DeserializeOwned + Send;

    /// Runs on the receiving node. The error is a message for the caller.
    fn execute(
        self,
        service: &Arc<Self::Service>,
        caller: NodeId,
    ) -> impl Future<Output = RpcResult<Self::Response>> + Send;
}

pub(crate) type RpcResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

pub(crate) async fn read_value<T: DeserializeOwned>(body: Body) -> RpcResult<T> {
    Ok(decode_value(&body.collect().await?.to_bytes())?)
}

/// The receiver does not know the path or cannot decode the request, so it has executed nothing.
#[derive(Debug, thiserror::Error)]
#[error("refquorum {version} does not support the peer request {path}: {reason}", version = env!("CARGO_PKG_VERSION"))]
struct UnsupportedRequest {
    path: String,
    reason: String,
}

/// Returns `body` with status 200, or the encoded error message with status 500, or 501 if it is unsupported.
pub(crate) fn build_response(body: RpcResult<Body>) -> Response<Body> {
    body.map(Response::new).unwrap_or_else(|error| {
        let mut response = Response::new(create_full_body(encode_value(&error.to_string())));
        *response.status_mut() = match error.is::<UnsupportedRequest>() {
            true => StatusCode::NOT_IMPLEMENTED,
            false => StatusCode::INTERNAL_SERVER_ERROR,
        };
        response
    })
}

impl NodeContext {
    /// Like [`Self::post_value`], for a handler that returns the result of `produce_body` at once.
    pub(crate) async fn request_stream(
        &self,
        node: NodeId,
        path: &str,
        value: &impl Serialize,
    ) -> RpcResult<Body> {
        let response = tokio::time::timeout(TRANSFER_IDLE_TIMEOUT, self.post_value(node, path, value)).await;
        Ok(response.map_err(|_| format!("no response to {path} within {TRANSFER_IDLE_TIMEOUT:?}"))??)
    }

    /// Posts `value` to `path` on `node`, and returns the body of a successful response.
    pub(crate) async fn post_value(
        &self,
        node: NodeId,
        path: &str,
        value: &impl Serialize,
    ) -> Result<Body, RequestError> {
        let request =
            Request::post(path).body(create_full_body(encode_value(value))).expect("the path is valid");
        self.post_request(node, request).await
    }

    /// Like [`Self::post_value`], for any body.
    pub(crate) async fn post_request(
        &self,
        node: NodeId,
        request: Request<Body>,
    ) -> Result<Body, RequestError> {
        let response = self.transport.send_request(node, request).await?;
        let status = response.status();
        if status == StatusCode::OK {
            return Ok(response.into_body());
        }
        let reason = read_value(response.into_body()).await.unwrap_or_else(|error| error.to_string());
        Err(match status {
            StatusCode::NOT_IMPLEMENTED => RequestError::NotSent { node, reason },
            _ => RequestError::MaybeSent { node, reason },
        })
    }
}

/// A component that answers requests from the same component of other nodes.
pub(crate) trait Service: Send + Sync + Sized + 'static {
    fn get_context(&self) -> &NodeContext;

    fn add_routes(self: &Arc<Self>, router: &mut Router);

    /// Executes `request` on `node`, which may be this node.
    fn call_node<R: Rpc<Service = Self> + Sync>(
        self: &Arc<Self>,
        node: NodeId,
        request: R,
    ) -> impl Future<Output = Result<R::Response, RequestError>> + Send {
        async move {
            let (context, failure) = (self.get_context(), |reason| RequestError::MaybeSent { node, reason });
            if node == context.node_id {
                return request.execute(self, node).await.map_err(|error| failure(error.to_string()));
            }
            let call = async {
                let body = context.post_value(node, R::PATH, &request).await?;
                read_value(body).await.map_err(|error| failure(error.to_string()))
            };
            let timeout_error = |_| failure(format!("no response to {} within {:?}", R::PATH, R::TIMEOUT));
            tokio::time::timeout(R::TIMEOUT, call).await.map_err(timeout_error)?
        }
    }
}

type Handler = Box<dyn Fn(NodeId, Body) -> BoxFuture<'static, RpcResult<Body>> + Send + Sync>;

/// The handlers of peer requests, by path.
#[derive(Default)]
pub(crate) struct Router {
    handlers: HashMap<&'static str, Handler>,
    #[cfg(test)]
    pub golden_roots: Vec<refquorum_golden::Root>,
}

impl Router {
    pub fn add_route<S: Service, F>(
        &mut self,
        path: &'static str,
        service: &Arc<S>,
        serve: fn(Arc<S>, NodeId, Body) -> F,
    ) where
        F: Future<Output = RpcResult<Body>> + Send + 'static,
    {
        let service = service.clone();
        let handler: Handler = Box::new(move |caller, body| Box::pin(serve(service.clone(), caller, body)));
        assert!(self.handlers.insert(path, handler).is_none(), "two peer requests have the path {path}");
    }

    pub fn add_rpc<R: Rpc>(&mut self, service: &Arc<R::Service>) {
        #[cfg(test)]
        self.golden_roots.extend([
            refquorum_golden::Root::new::<R>(R::PATH, ""),
            refquorum_golden::Root::new::<R::Response>(R::PATH, ":response"),
        ]);
        self.add_route(R::PATH, service, |service, caller, body| async move {
            let request: R = decode_value(&body.collect().await?.to_bytes())
                .map_err(|error| UnsupportedRequest { path: R::PATH.into(), reason: error.to_string() })?;
            let response = request.execute(&service, caller).await?;
            Ok(create_full_body(encode_value(&response)))
        });
    }

    pub fn serve_request(
        &self,
        caller: NodeId,
        request: Request<Body>,
    ) -> BoxFuture<'static, Response<Body>> {
        let (parts, body) = request.into_parts();
        let response = self.handlers.get(parts.uri.path()).map(|handler| handler(caller, body));
        Box::pin(async move {
            build_response(match response {
                Some(response) => response.await,
                None => {
                    Err(UnsupportedRequest { path: parts.uri.path().into(), reason: "unknown path".into() }
                        .into())
                }
            })
        })
    }
}
