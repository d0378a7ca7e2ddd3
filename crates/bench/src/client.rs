//! One thread's connections to the nodes, with a bounded keep-alive pool for each node.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::failure::Failure;
use crate::http::{Connection, Request, Response};

/// The client address of a node.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub name: String,
    pub site: String,
    /// The value of the `Host` header.
    pub host: String,
    pub address: SocketAddr,
    /// `None` for plain HTTP.
    pub tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
}

impl Endpoint {
    pub fn get_url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.host)
    }

    pub async fn open_connection(&self) -> std::io::Result<Connection> {
        Connection::connect_to_address(self.address, self.tls.clone()).await
    }
}

pub struct Pool {
    pub endpoint: Endpoint,
    idle: RefCell<Vec<Connection>>,
    /// One permit per open connection, so that a paused node cannot use up the descriptors.
    permits: Semaphore,
    /// A request that waits longer for a permit is not sent. It would time out in flight and
    /// close its connection, and an overloaded server would then do nothing but accept new ones.
    max_permit_wait: Duration,
}

impl Pool {
    pub fn new(endpoint: Endpoint, max_connection_count: usize, max_permit_wait: Duration) -> Self {
        let permits = Semaphore::new(max_connection_count.max(1));
        Self { endpoint, idle: RefCell::default(), permits, max_permit_wait }
    }

    /// Opens a connection that does not return to the pool.
    pub async fn open_connection(&self) -> Result<(Connection, SemaphorePermit<'_>), Failure> {
        let permit = self.acquire_permit().await?;
        Ok((self.endpoint.open_connection().await?, permit))
    }

    /// Opens idle connections until there are `count`, so that no measured request has to.
    pub async fn open_idle_connections(&self, count: usize) -> Result<(), Failure> {
        while self.idle.borrow().len() < count.min(self.permits.available_permits()) {
            let connection = self.endpoint.open_connection().await?;
            self.idle.borrow_mut().push(connection);
        }
        Ok(())
    }

    /// Sends an idempotent request. It is sent again if the server had closed the idle connection.
    pub async fn send_read<T>(
        &self,
        request: &Request<'_>,
        handle_response: impl FnOnce(Response<'_>) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.send_request(request, true, handle_response).await
    }

    /// Sends a request at most once.
    pub async fn send_write<T>(
        &self,
        request: &Request<'_>,
        handle_response: impl FnOnce(Response<'_>) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.send_request(request, false, handle_response).await
    }

    async fn send_request<T>(
        &self,
        request: &Request<'_>,
        is_idempotent: bool,
        handle_response: impl FnOnce(Response<'_>) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let _permit = self.acquire_permit().await?;
        loop {
            let idle = std::iter::from_fn(|| self.idle.borrow_mut().pop()).find_map(Connection::into_open);
            let may_resend = is_idempotent && idle.is_some();
            let mut connection = match idle {
                Some(connection) => connection,
                // Boxing the rare path keeps the future of every read small.
                None => Box::pin(self.endpoint.open_connection()).await?,
            };
            let error = match connection.exchange_request(&self.endpoint.host, request).await {
                Ok(response) => {
                    let result = handle_response(response);
                    self.idle.borrow_mut().extend(connection.into_idle());
                    return result;
                }
                Err(error) => error,
            };
            if !may_resend || connection.has_response_bytes() {
                return Err(error.into());
            }
        }
    }

    async fn acquire_permit(&self) -> Result<SemaphorePermit<'_>, Failure> {
        if let Ok(permit) = self.permits.try_acquire() {
            return Ok(permit);
        }
        let result = Box::pin(tokio::time::timeout(self.max_permit_wait, self.permits.acquire())).await;
        let permit = result.ok().and_then(Result::ok);
        permit.ok_or_else(|| Failure::Failed("every connection that the generator may open was busy".into()))
    }
}

/// Not an `async fn`, whose state would hold `future` twice.
pub fn limit_duration<T>(
    timeout: Duration,
    future: impl Future<Output = Result<T, Failure>>,
) -> impl Future<Output = Result<T, Failure>> {
    let describe_timeout = move |_| Err(Failure::Failed(format!("no answer within timeout={timeout:?}")));
    tokio::time::timeout(timeout, future).unwrap_or_else(describe_timeout)
}

/// Repeats an unmeasured step for up to a minute while it is refused or fails.
pub async fn retry_step<T>(mut run_step: impl AsyncFnMut() -> Result<T, Failure>) -> Result<T, Failure> {
    const TIMEOUT: Duration = Duration::from_secs(60);
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    loop {
        match limit_duration(TIMEOUT, run_step()).await {
            Err(Failure::Refused(_) | Failure::Failed(_)) if tokio::time::Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            result => return result,
        }
    }
}
