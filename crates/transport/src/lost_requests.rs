//! Detects that a connection has lost a request or its response without closing, as behind a firewall that has
//! forgotten it. A response may take hours, so the sender asks the peer whether it is still preparing one.

use std::sync::Arc;

use foldhash::HashSet;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::link::Link;
use crate::ownership::{BUSY_CONNECTION_IDS_PATH, ConnectionId, fetch_connection_ids};
use crate::shared::Shared;

/// The interval of the checks, in silence timeouts.
const CHECK_INTERVAL_FACTOR: u32 = 4;
/// A request or a response may be in transit at fewer consecutive checks.
const MAX_MISS_COUNT: u32 = 3;

/// The latest answer of one peer, which all waiting requests share, with the time of its arrival.
#[derive(Default)]
pub(crate) struct BusyConnections(Mutex<Option<(Instant, Option<HashSet<ConnectionId>>)>>);

/// Returns once the peer has repeatedly answered that it prepares no response on the connection `id`.
pub(crate) async fn wait_for_lost_request(shared: &Arc<Shared>, link: &Link, id: ConnectionId) {
    let (interval, mut miss_count) = (shared.silence_timeout * CHECK_INTERVAL_FACTOR, 0);
    while miss_count < MAX_MISS_COUNT {
        sleep(interval).await;
        let mut answer = link.pool.busy_connections.0.lock().await;
        if answer.as_ref().is_none_or(|(received_at, _)| received_at.elapsed() >= interval) {
            let ids = Box::pin(fetch_connection_ids(shared, link.node, BUSY_CONNECTION_IDS_PATH)).await;
            *answer = Some((Instant::now(), ids));
        }
        if let Some((_, Some(ids))) = &*answer {
            miss_count = if ids.contains(&id) { 0 } else { miss_count + 1 };
        }
    }
}
