//! Detects that a connection has lost bytes without closing, as behind a firewall that has forgotten it. A response or
//! a body may be silent for hours, so the sender of the request compares its byte counts with those of the peer.

use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::Response;
use refquorum_types::NodeId;
use refquorum_types::encoding::{decode_value, encode_value};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Body;
use crate::body::create_full_body;
use crate::link::Link;
use crate::ownership::{ConnectionId, fetch_content};
use crate::progress::{Progress, ProgressMeter};
use crate::shared::Shared;

/// Asks the receiver for the [`Progress`] of its HTTP connections with the sender.
pub(crate) const PROGRESS_PATH: &str = "/connection-progress";
/// The interval of the checks, in silence timeouts.
const CHECK_INTERVAL_FACTOR: u32 = 4;
/// The same bytes may be in transit at fewer consecutive checks.
const MAX_MISS_COUNT: u32 = 3;

/// The latest answer of one peer, which all waiting requests share, with the time of its arrival.
#[derive(Default)]
pub(crate) struct PeerProgress(Mutex<Option<(Instant, Option<ProgressTable>)>>);

type ProgressTable = HashMap<ConnectionId, Progress>;

pub(crate) fn serve_progress(shared: &Shared, node: NodeId) -> Response<Body> {
    Response::new(create_full_body(encode_value(&shared.connections.list_progress(node))))
}

/// Returns once one end of the connection `id` has repeatedly waited for bytes that the other has written.
/// Each request holds a clone of `request_token`, without which the connection is not checked.
///
/// Boxed, because it opens a connection that calls it.
pub(crate) fn wait_for_lost_connection<'a>(
    shared: &'a Arc<Shared>,
    link: &'a Link,
    id: ConnectionId,
    meter: &'a ProgressMeter,
    request_token: Arc<()>,
) -> BoxFuture<'a, io::Error> {
    let interval = shared.silence_timeout * CHECK_INTERVAL_FACTOR;
    let check_connection = async move {
        let (mut previous_counts, mut miss_count) = (None, 0);
        while miss_count < MAX_MISS_COUNT {
            sleep(interval).await;
            while meter.get_transfer_time().elapsed() < interval {
                sleep_until(meter.get_transfer_time() + interval).await;
            }
            if Arc::strong_count(&request_token) == 1 {
                continue;
            }
            let mut answer = link.pool.peer_progress.0.lock().await;
            if answer.as_ref().is_none_or(|(received_at, _)| received_at.elapsed() >= interval) {
                let content = Box::pin(fetch_content(shared, link.node, PROGRESS_PATH)).await;
                let entries = content.and_then(|content| decode_value::<Vec<_>>(&content).ok());
                *answer = Some((Instant::now(), entries.map(HashMap::from_iter)));
            }
            let Some((_, Some(connections))) = &*answer else { continue };
            let (local, remote) = (meter.get_progress(), connections.get(&id));
            // A peer that has closed the connection may have written bytes that the consumer has not requested yet.
            let is_missing = remote.map_or(local.is_reading, |remote| {
                local.is_waiting_for(remote) || remote.is_waiting_for(&local)
            });
            let counts =
                Some((local.read_bytes, local.written_bytes, remote.map(|remote| remote.read_bytes)));
            if std::mem::replace(&mut previous_counts, counts) != counts {
                miss_count = 0;
            }
            miss_count = if is_missing { miss_count + 1 } else { 0 };
        }
        // The other pooled connections are probably lost too.
        link.pool.remove_connections();
        io::Error::other("the connection has lost a request or its response")
    };
    check_connection.boxed()
}
