//! The addresses of the nodes, and the timeouts and retries of requests.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures_util::TryFutureExt;
use refquorum_storage::{ThreadPriority, set_thread_priority};
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use crate::failure::Failure;
use crate::http::{Connection, open_socket};
use crate::run::get_core_count;

const CORES_PER_HANDSHAKE_THREAD: usize = 8;
pub const STEP_TIMEOUT: Duration = Duration::from_secs(60);

static HANDSHAKE_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(get_core_count().div_ceil(CORES_PER_HANDSHAKE_THREAD))
        .thread_name("handshake")
        .on_thread_start(|| set_thread_priority(ThreadPriority::Low))
        .build()
        .expect("a runtime without drivers needs no descriptor")
});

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

    pub async fn open_connection(&self) -> io::Result<Connection> {
        let started_at = std::time::SystemTime::now();
        let socket = open_socket(self.address).await?;
        let key = u32::from(socket.local_addr()?.port()) << 16 | u32::from(self.address.port());
        refquorum_types::trace::write_event(started_at, format_args!("c_open {key}"));
        refquorum_types::trace!("c_tcp {key}");
        let mut connection = match self.tls.clone() {
            Some(tls) => {
                let connection = Connection::start_tls(socket, tls).await?;
                refquorum_types::trace!("c_tls {key}");
                connection
            }
            None => Connection::from_stream(socket),
        };
        connection.key = key;
        Ok(connection)
    }

    /// Computes the handshake on another thread, because it takes the CPU time of about 20 reads.
    pub async fn open_connection_in_background(&self) -> io::Result<Connection> {
        let Some(tls) = self.tls.clone() else { return Connection::connect_to_address(self.address).await };
        // Dropping the set aborts the handshake, which closes the socket.
        let mut tasks = JoinSet::new();
        tasks.spawn_on(
            Connection::start_tls(open_socket(self.address).await?, tls),
            HANDSHAKE_RUNTIME.handle(),
        );
        tasks.join_next().await.expect("the set has one task")?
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

/// Repeats an unmeasured step for up to `STEP_TIMEOUT` while it is refused or fails.
pub async fn retry_step<T>(run_step: impl AsyncFnMut() -> Result<T, Failure>) -> Result<T, Failure> {
    retry_step_with_timeout(STEP_TIMEOUT, run_step).await
}

pub async fn retry_step_with_timeout<T>(
    timeout: Duration,
    mut run_step: impl AsyncFnMut() -> Result<T, Failure>,
) -> Result<T, Failure> {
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
