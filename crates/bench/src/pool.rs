//! One thread's bounded pool of keep-alive connections to one node.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::future::try_join_all;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::client::Endpoint;
use crate::failure::Failure;
use crate::http::{Connection, Request, Response};
use crate::recorder::Latencies;
use crate::run::Counters;

/// Without this limit, each request of a backlog starts a handshake, and the handshakes increase the backlog.
const MAX_CONCURRENT_HANDSHAKE_COUNT: usize = 4;
/// One in this many requests takes the least recently used connection, so that the server closes none as idle.
/// The others take the most recently used one, whose state is in the CPU caches.
const ROTATION_INTERVAL: usize = 32;

pub struct Pool {
    pub endpoint: Endpoint,
    /// By phase index, the waits of the requests that found no idle connection.
    pub waits: RefCell<HashMap<usize, Latencies>>,
    /// Least recently used first.
    idle: RefCell<VecDeque<Connection>>,
    /// One permit per entry of `idle`, so that waiting requests get connections in order.
    idle_permits: Semaphore,
    /// One permit per connection in use, so that a paused node cannot use up the descriptors.
    request_permits: Semaphore,
    /// One permit per connection that is being opened.
    connect_permits: Semaphore,
    /// A request that waits longer for a connection is not sent. It would time out in flight and
    /// close its connection, and an overloaded server would then do nothing but accept new ones.
    max_wait: Duration,
    reuse_count: Cell<usize>,
    counters: Arc<Counters>,
}

/// A connection in use.
struct Lease<'a> {
    connection: Connection,
    was_idle: bool,
    _permit: SemaphorePermit<'a>,
}

async fn acquire_permit(semaphore: &Semaphore) -> SemaphorePermit<'_> {
    semaphore.acquire().await.expect("the semaphore is never closed")
}

impl Pool {
    pub fn new(
        endpoint: Endpoint,
        max_connection_count: usize,
        max_wait: Duration,
        counters: Arc<Counters>,
    ) -> Self {
        let connect_limit =
            if endpoint.tls.is_some() { MAX_CONCURRENT_HANDSHAKE_COUNT } else { Semaphore::MAX_PERMITS };
        Self {
            endpoint,
            waits: RefCell::default(),
            idle: RefCell::default(),
            idle_permits: Semaphore::new(0),
            request_permits: Semaphore::new(max_connection_count.max(1)),
            connect_permits: Semaphore::new(connect_limit),
            max_wait,
            reuse_count: Cell::new(0),
            counters,
        }
    }

    /// Opens a connection that does not return to the pool.
    pub async fn open_connection(&self) -> Result<(Connection, SemaphorePermit<'_>), Failure> {
        let permit = self.limit_wait(Instant::now(), acquire_permit(&self.request_permits)).await?;
        // Idle connections count toward the descriptor limit too.
        if self.idle.borrow().len() > self.request_permits.available_permits() {
            drop(self.try_take_idle());
        }
        Ok((self.endpoint.open_connection().await?, permit))
    }

    /// Opens idle connections until there are `count`, so that no measured request has to.
    pub async fn open_idle_connections(&self, count: usize) -> Result<(), Failure> {
        let indexes = self.idle.borrow().len()..count.min(self.request_permits.available_permits());
        let indexes = RefCell::new(indexes);
        let open_connections = async |_| {
            while indexes.borrow_mut().next().is_some() {
                self.add_idle(self.endpoint.open_connection_in_background().await?);
            }
            Ok(())
        };
        try_join_all((0..MAX_CONCURRENT_HANDSHAKE_COUNT).map(open_connections)).await.map(drop)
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
        loop {
            let Lease { mut connection, was_idle, _permit } = match self.try_lease_connection() {
                Some(lease) => lease,
                // Boxing the rare path keeps the future of every read small.
                None => Box::pin(self.wait_for_connection()).await?,
            };
            let error = match connection.exchange_request(&self.endpoint.host, request).await {
                Ok(response) => {
                    let result = handle_response(response);
                    connection.into_idle().into_iter().for_each(|connection| self.add_idle(connection));
                    return result;
                }
                Err(error) => error,
            };
            if !is_idempotent || !was_idle || connection.has_response_bytes() {
                return Err(error.into());
            }
        }
    }

    fn try_lease_connection(&self) -> Option<Lease<'_>> {
        let _permit = self.request_permits.try_acquire().ok()?;
        Some(Lease { connection: self.try_take_idle()?, was_idle: true, _permit })
    }

    /// Takes the next connection that becomes idle, or opens one if a handshake may start before that.
    async fn wait_for_connection(&self) -> Result<Lease<'_>, Failure> {
        let (start, phase_index) = (Instant::now(), self.counters.get_phase_id().get_index());
        let acquire_either = async || {
            tokio::select! {
                biased;
                permit = acquire_permit(&self.idle_permits) => (permit, true),
                permit = acquire_permit(&self.connect_permits) => (permit, false),
            }
        };
        let lease = async {
            let _permit = self.limit_wait(start, acquire_permit(&self.request_permits)).await?;
            loop {
                let (permit, was_idle) = self.limit_wait(start, acquire_either()).await?;
                let connection = match was_idle {
                    true => self.take_idle(permit),
                    false => Some(self.endpoint.open_connection_in_background().await?),
                };
                if let Some(connection) = connection {
                    return Ok(Lease { connection, was_idle, _permit });
                }
            }
        };
        let result = lease.await;
        self.waits.borrow_mut().entry(phase_index).or_default().add_result(start.elapsed(), Ok(()));
        result
    }

    async fn limit_wait<T>(&self, start: Instant, wait: impl Future<Output = T>) -> Result<T, Failure> {
        let result = tokio::time::timeout_at((start + self.max_wait).into(), wait).await;
        result.map_err(|_| Failure::Failed("every connection that the generator may open was busy".into()))
    }

    fn add_idle(&self, connection: Connection) {
        self.idle.borrow_mut().push_back(connection);
        self.idle_permits.add_permits(1);
    }

    fn try_take_idle(&self) -> Option<Connection> {
        std::iter::from_fn(|| self.idle_permits.try_acquire().ok()).find_map(|permit| self.take_idle(permit))
    }

    /// Returns `None` if the server has closed the connection.
    fn take_idle(&self, idle_permit: SemaphorePermit<'_>) -> Option<Connection> {
        idle_permit.forget();
        self.reuse_count.update(|count| count + 1);
        let connection = match self.reuse_count.get().is_multiple_of(ROTATION_INTERVAL) {
            true => self.idle.borrow_mut().pop_front(),
            false => self.idle.borrow_mut().pop_back(),
        };
        connection.expect("each idle permit has a connection").into_open()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures_util::StreamExt;
    use futures_util::stream::FuturesUnordered;

    use super::*;
    use crate::stock::local_server::LocalServer;

    #[test]
    fn sends_a_backlog_on_the_open_connection_while_handshakes_are_pending() {
        const REQUEST_COUNT: usize = 50;
        const TIMEOUT: Duration = Duration::from_secs(60);
        // This listener completes no handshake.
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = Endpoint {
            name: "node".into(),
            site: "east".into(),
            host: "localhost".into(),
            address: listener.local_addr().unwrap(),
            tls: Some((refquorum_client::create_tls_config(None).unwrap(), "localhost".try_into().unwrap())),
        };
        let pool = Pool::new(endpoint, REQUEST_COUNT, TIMEOUT, Arc::default());
        let server =
            LocalServer::start_server(1, |_| async { Ok(http::Response::new(Bytes::new())) }).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let _context = runtime.enter();
        let address = server.get_url().trim_start_matches("http://").parse().unwrap();
        pool.add_idle(runtime.block_on(Connection::connect_to_address(address)).unwrap());

        let request = Request { method: "GET", path: ["/", "", "", ""], token: None, headers: "", body: &[] };
        let requests: FuturesUnordered<_> =
            (0..REQUEST_COUNT).map(|_| pool.send_read(&request, |response| Ok(response.status))).collect();
        let expected_count = REQUEST_COUNT - MAX_CONCURRENT_HANDSHAKE_COUNT;
        let statuses = runtime
            .block_on(tokio::time::timeout(TIMEOUT, requests.take(expected_count).collect::<Vec<_>>()));
        assert_eq!(statuses.unwrap(), vec![Ok(200); expected_count]);
        assert_eq!(pool.waits.borrow()[&0].get_request_count(), expected_count as u64 - 1);
    }
}
