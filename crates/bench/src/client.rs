//! One thread's connections to the nodes, with a bounded keep-alive pool for each node.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::TryFutureExt;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use crate::failure::Failure;
use crate::http::{Connection, Request, Response, TlsOptions};

/// The TLS handshakes that a pool makes at once. After a stall, most waiting requests then get a connection that
/// another one returns, and the server is not flooded with handshakes that clients with keep-alive would not make.
const MAX_HANDSHAKE_COUNT: usize = 8;

/// The client address of a node.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub name: String,
    pub site: String,
    /// The value of the `Host` header.
    pub host: String,
    pub address: SocketAddr,
    /// `None` for plain HTTP.
    pub tls: Option<TlsOptions>,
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
    handshake_permits: Semaphore,
    idle_notification: Notify,
}

impl Pool {
    pub fn new(endpoint: Endpoint, max_connection_count: usize, max_permit_wait: Duration) -> Self {
        let permits = Semaphore::new(max_connection_count.max(1));
        let (handshake_permits, idle_notification) = (Semaphore::new(MAX_HANDSHAKE_COUNT), Notify::new());
        Self {
            endpoint,
            idle: RefCell::default(),
            permits,
            max_permit_wait,
            handshake_permits,
            idle_notification,
        }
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
            let (mut connection, was_idle) = match self.take_idle_connection() {
                Some(connection) => (connection, true),
                // Boxing the rare path keeps the future of every read small.
                None => Box::pin(self.wait_for_connection()).await?,
            };
            let may_resend = is_idempotent && was_idle;
            let error = match connection.exchange_request(&self.endpoint.host, request).await {
                Ok(response) => {
                    let result = handle_response(response);
                    self.idle.borrow_mut().extend(connection.into_idle());
                    self.idle_notification.notify_one();
                    return result;
                }
                Err(error) => error,
            };
            if !may_resend || connection.has_response_bytes() {
                return Err(error.into());
            }
        }
    }

    fn take_idle_connection(&self) -> Option<Connection> {
        std::iter::from_fn(|| self.idle.borrow_mut().pop()).find_map(Connection::into_open)
    }

    /// Returns a new connection or one that became idle first, and whether it was idle.
    async fn wait_for_connection(&self) -> Result<(Connection, bool), Failure> {
        let Some(tls) = &self.endpoint.tls else {
            return Ok((self.endpoint.open_connection().await?, false));
        };
        let mut handshake_permit = std::pin::pin!(self.handshake_permits.acquire());
        let _permit = loop {
            tokio::select! {
                biased;
                () = self.idle_notification.notified() => {
                    if let Some(connection) = self.take_idle_connection() {
                        return Ok((connection, true));
                    }
                }
                permit = &mut handshake_permit => break permit,
            }
        };
        Ok((Connection::connect_in_background(self.endpoint.address, tls.clone()).await?, false))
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
pub async fn retry_step<T>(run_step: impl AsyncFnMut() -> Result<T, Failure>) -> Result<T, Failure> {
    retry_upload(0, run_step).await
}

/// Like [`retry_step`], with more time for a step that uploads `size` bytes.
pub async fn retry_upload<T>(
    size: usize,
    mut run_step: impl AsyncFnMut() -> Result<T, Failure>,
) -> Result<T, Failure> {
    const MIN_BYTES_PER_SECOND: usize = 50_000;
    let timeout = Duration::from_secs((60 + size / MIN_BYTES_PER_SECOND) as u64);
    let deadline = tokio::time::Instant::now() + timeout;
    loop {
        match limit_duration(timeout, run_step()).await {
            Err(Failure::Refused(_) | Failure::Failed(_)) if tokio::time::Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            result => return result,
        }
    }
}
