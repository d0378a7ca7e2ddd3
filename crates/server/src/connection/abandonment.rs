//! Detects requests whose client has gone.
//!
//! A client that only shuts down its sending side looks the same, so it gets every answer that starts in time.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::io::Interest;

use super::ConnectionState;

/// A request is abandoned once its client has closed the connection and its last byte has this age.
const MIN_ABANDONED_AGE: Duration = Duration::from_secs(1);

impl ConnectionState {
    async fn wait_for_closing(&self) {
        let Some(socket) = self.socket.lock().upgrade() else { return };
        // The socket is not registered for priority data, so only the end of its input makes it ready.
        socket.ready(Interest::PRIORITY).await.ok();
    }

    /// Returns the time until the request is abandoned, if the client has closed the connection. The kernel's age of
    /// a request includes its wait in the listen backlog, and a pause of this process.
    fn read_remaining_time(&self) -> Option<Duration> {
        let status = self.read_socket_status().ok().filter(|status| !status.is_established)?;
        Some(MIN_ABANDONED_AGE.saturating_sub(status.time_since_receiving))
    }

    pub fn is_abandoned(&self) -> bool {
        // The first request is read before the event loop reports the state of the socket.
        (self.request_count.load(Relaxed) == 1 || self.wait_for_closing().now_or_never().is_some())
            && self.read_remaining_time() == Some(Duration::ZERO)
    }

    pub async fn wait_for_abandonment(&self) {
        self.wait_for_closing().await;
        Box::pin(tokio::time::sleep(self.read_remaining_time().unwrap_or_default())).await;
    }
}
