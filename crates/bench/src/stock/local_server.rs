//! An HTTP server on a free loopback port, with threads of its own.

use std::net::SocketAddr;

use anyhow::Result;
use bytes::Bytes;
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use tokio::net::TcpSocket;
use tokio::runtime::Runtime;

const LISTEN_BACKLOG: u32 = 4096;

/// Stops when dropped.
pub struct LocalServer {
    address: SocketAddr,
    _runtime: Runtime,
}

impl LocalServer {
    /// Calls `handle_request` with each complete request. An error becomes status 500.
    pub fn start_server<F>(
        thread_count: usize,
        handle_request: impl Fn(Request<Bytes>) -> F + Clone + Send + Sync + 'static,
    ) -> Result<Self>
    where
        F: Future<Output = Result<Response<Bytes>>> + Send,
    {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
        let _context = runtime.enter();
        let socket = TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        socket.bind(([127, 0, 0, 1], 0).into())?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let address = listener.local_addr()?;
        let service = hyper::service::service_fn(move |request: Request<Incoming>| {
            let handle_request = handle_request.clone();
            async move {
                let (parts, body) = request.into_parts();
                let request = Request::from_parts(parts, body.collect().await?.to_bytes());
                let response = handle_request(request).await.unwrap_or_else(|error| {
                    let mut response = Response::new(Bytes::from(format!("{error:#}")));
                    *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
                    response
                });
                Ok::<_, hyper::Error>(response.map(Full::new))
            }
        });
        runtime.spawn(async move {
            loop {
                let Ok((stream, _)) = listener.accept().await else {
                    tokio::time::sleep(std::time::Duration::from_millis(10)).await;
                    continue;
                };
                let builder = hyper::server::conn::http1::Builder::new();
                tokio::spawn(builder.serve_connection(TokioIo::new(stream), service.clone()));
            }
        });
        Ok(Self { address, _runtime: runtime })
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }
}
