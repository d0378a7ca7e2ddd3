//! Serves the requests that peers proxy to this node.

use std::sync::Arc;

use http::{HeaderValue, Method, Request, Uri};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use refquorum_cluster::ProxyHandler;
use refquorum_transport::body::box_body;
use refquorum_transport::{Body, BoxFuture};
use tokio::sync::oneshot;

use crate::call::Origin;
use crate::connection::{ExecutorKind, get_executor_kind};
use crate::dispatch::handle_request;
use crate::proxy::SHUTDOWN_HEADER;
use crate::response::Response;
use crate::route::Route;
use crate::state::Server;

pub(crate) struct PeerRequestHandler(pub Arc<Server>);

impl ProxyHandler for PeerRequestHandler {
    fn serve_request(&self, request: Request<Body>, hop_count: u8) -> BoxFuture<'static, Response> {
        let kind = self.select_executor_kind(request.method(), request.uri());
        let (server, response) = (self.0.clone(), serve_peer_request(self.0.clone(), request, hop_count));
        Box::pin(async move {
            if !kind.is_hot || get_executor_kind().is_hot {
                return response.await;
            }
            let (mut sender, receiver) = oneshot::channel();
            let task = async move {
                tokio::select! {
                    response = response => drop(sender.send(response)),
                    () = sender.closed() => {}
                }
            };
            server.executors.spawn_task(ExecutorKind::HOT_WORKERS, Box::pin(task));
            receiver.await.expect("the executors outlive the requests")
        })
    }

    /// Like those of clients, the reads of peers run on the reader threads, where they cannot delay a push.
    fn spawn_short_request(&self, uri: &Uri, task: BoxFuture<'static, ()>) {
        let method = if uri.path().ends_with("/git-upload-pack") { &Method::POST } else { &Method::GET };
        self.0.executors.spawn_task(self.select_executor_kind(method, uri), task);
    }
}

impl PeerRequestHandler {
    fn select_executor_kind(&self, method: &Method, uri: &Uri) -> ExecutorKind {
        let Ok(route) = Route::parse_request(method, uri.path(), uri.query()) else {
            return ExecutorKind::WORKERS;
        };
        let is_hot = |name| self.0.hot_repositories.is_hot(name, route.is_read());
        ExecutorKind { is_reader: route.is_read(), is_hot: route.get_repository_name().is_some_and(is_hot) }
    }
}

async fn serve_peer_request(server: Arc<Server>, request: Request<Body>, hop_count: u8) -> Response {
    let guard = server.shutdown.create_guard();
    let mut response = handle_request(&server, request, Origin::Peer { hop_count }).await;
    if guard.is_none() {
        response.headers_mut().insert(SHUTDOWN_HEADER, HeaderValue::from(1));
    } else if response.body().size_hint().exact().is_none() {
        // The closure holds the guard until the streamed body is dropped.
        return response.map(|body| box_body(body.map_frame(move |frame| (frame, &guard).0)));
    }
    response
}
