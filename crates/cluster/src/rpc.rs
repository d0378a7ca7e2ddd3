//! Requests between nodes that are not part of the replication protocol.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use http::{Request, Response, StatusCode};
use http_body_util::BodyExt;
use refquorum_transport::body::create_full_body;
use refquorum_transport::{Body, BoxFuture, RequestError};
use refquorum_types::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::context::NodeContext;
use crate::encoding::{decode_value, encode_value};

const RESPONSIVENESS_INTERVAL: Duration = Duration::from_millis(100);

/// A request with a single response. [`Service::add_routes`] lists the implementations.
pub(crate) trait Rpc: Serialize + DeserializeOwned + Send + Sized + 'static {
    const PATH: &'static str;
    const TIMEOUT: Duration = Duration::from_secs(10);
    type Service: Service;
    type Response: Serialize + DeserializeOwned + Send;

    /// Runs on the receiving node. The caller gets its error as a [`PeerError`].
    fn execute(
        self,
        service: &Arc<Self::Service>,
        caller: NodeId,
    ) -> impl Future<Output = RpcResult<Self::Response>> + Send;
}

type BoxedError = Box<dyn std::error::Error + Send + Sync>;
pub(crate) type RpcResult<T> = Result<T, BoxedError>;

pub(crate) async fn read_value<T: DeserializeOwned>(body: Body) -> RpcResult<T> {
    Ok(decode_value(&body.collect().await?.to_bytes())?)
}

/// Why a peer has failed a request. A handler returns it as its error, and any other error becomes `Internal`.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum PeerError {
    /// It may have executed a part of the request.
    #[error("{0}")]
    Internal(String),
    /// It does not know the path, or cannot decode the request.
    #[error("refquorum {version} does not support the peer request {path}: {reason}")]
    Unsupported { version: String, path: String, reason: String },
    #[error("{0}")]
    InvalidRequest(String),
    #[error("{0}")]
    NoQuorum(String),
}

impl PeerError {
    fn from_unsupported(path: &str, reason: impl ToString) -> Self {
        Self::Unsupported {
            version: env!("CARGO_PKG_VERSION").into(),
            path: path.into(),
            reason: reason.to_string(),
        }
    }

    fn from_handler_error(error: BoxedError) -> Self {
        error.downcast().map_or_else(|error| Self::Internal(error.to_string()), |error| *error)
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum CallError {
    #[error(transparent)]
    Transport(#[from] RequestError),
    #[error("node {node} failed the request: {error}")]
    Peer { node: NodeId, error: PeerError },
}

impl CallError {
    pub fn may_have_had_effect(&self) -> bool {
        match self {
            Self::Transport(error) => error.may_have_been_sent(),
            Self::Peer { error, .. } => matches!(error, PeerError::Internal(_)),
        }
    }

    /// Returns what the client of a write is told.
    pub fn into_write_error(self) -> Error {
        match self {
            Self::Peer { error: PeerError::InvalidRequest(message), .. } => Error::InvalidRequest(message),
            Self::Peer { error: PeerError::NoQuorum(cause), .. } => Error::NoQuorum(cause),
            error if error.may_have_had_effect() => Error::OutcomeUnknown(error.to_string()),
            error => Error::NoQuorum(error.to_string()),
        }
    }
}

/// Returns `body` with status 200, or an encoded [`PeerError`] with status 500.
pub(crate) fn build_response(body: RpcResult<Body>) -> Response<Body> {
    body.map(Response::new).unwrap_or_else(|error| {
        let mut response =
            Response::new(create_full_body(encode_value(&PeerError::from_handler_error(error))));
        *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
        response
    })
}

impl NodeContext {
    /// Posts `value` to `path` on `node`, and returns the body of a successful response.
    pub(crate) async fn post_value(
        &self,
        node: NodeId,
        path: &str,
        value: &impl Serialize,
    ) -> Result<Body, CallError> {
        self.post_body(node, path, create_full_body(encode_value(value))).await
    }

    pub(crate) async fn post_body(&self, node: NodeId, path: &str, body: Body) -> Result<Body, CallError> {
        let request = Request::post(path).body(body).expect("the path is valid");
        let response = self.transport.send_request(node, request).await?;
        if response.status() == StatusCode::OK {
            return Ok(response.into_body());
        }
        let error = read_value(response.into_body()).await.unwrap_or_else(PeerError::from_handler_error);
        Err(CallError::Peer { node, error })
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
    ) -> impl Future<Output = Result<R::Response, CallError>> + Send {
        async move {
            let context = self.get_context();
            let failure = |reason| CallError::from(RequestError::MaybeSent { node, reason });
            if node == context.node_id {
                let result = request.execute(self, node).await;
                return result
                    .map_err(|error| CallError::Peer { node, error: PeerError::from_handler_error(error) });
            }
            let call = async {
                let body = context.post_value(node, R::PATH, &request).await?;
                read_value(body).await.map_err(|error| failure(error.to_string()))
            };
            let timeout_error = |_| failure(format!("no response to {} within {:?}", R::PATH, R::TIMEOUT));
            tokio::time::timeout(R::TIMEOUT, call).await.map_err(timeout_error)?
        }
    }

    /// Like [`Self::call_node`], but returns `None` after a failure, or as soon as `node` is unresponsive.
    fn call_responsive_node<R: Rpc<Service = Self> + Sync>(
        self: &Arc<Self>,
        node: NodeId,
        request: R,
    ) -> impl Future<Output = Option<R::Response>> + Send {
        async move {
            let wait_until_unresponsive = async {
                while self.get_context().is_node_responsive(node) {
                    tokio::time::sleep(RESPONSIVENESS_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                response = self.call_node(node, request) => response.ok(),
                () = wait_until_unresponsive => None,
            }
        }
    }
}

type Handler = Box<dyn Fn(NodeId, Body) -> BoxFuture<'static, RpcResult<Body>> + Send + Sync>;

/// The handlers of peer requests, by path.
#[derive(Default)]
pub(crate) struct Router(HashMap<&'static str, Handler>);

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
        assert!(self.0.insert(path, handler).is_none(), "two peer requests have the path {path}");
    }

    pub fn add_rpc<R: Rpc>(&mut self, service: &Arc<R::Service>) {
        self.add_route(R::PATH, service, |service, caller, body| async move {
            let request: R = decode_value(&body.collect().await?.to_bytes())
                .map_err(|error| PeerError::from_unsupported(R::PATH, error))?;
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
        let response = self.0.get(parts.uri.path()).map(|handler| handler(caller, body));
        Box::pin(async move {
            build_response(match response {
                Some(response) => response.await,
                None => Err(PeerError::from_unsupported(parts.uri.path(), "unknown path").into()),
            })
        })
    }
}
