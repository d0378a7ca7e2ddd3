//! The values that refs had within the retention period. They keep their objects, so that a forced update or a
//! deletion can be undone. Three seats hold each of them; see `docs/history.md`.

pub(crate) mod entries;
mod failed_votes;
pub(crate) mod fallback_values;
mod listing;
mod majority_read;
mod objects;
mod purge;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use refquorum_replication::{Record, ReplacedValue, ReplacementCause};
use refquorum_storage::StateBatch;
use refquorum_types::{GroupId, NodeId, RefName};

use self::entries::{HistoryEntry, build_key, encode_entry};
pub(crate) use self::entries::{is_expired, prune_history, visit_history_oids};
pub(crate) use self::failed_votes::FindAbsentEntries;
pub(crate) use self::listing::ListEntries;
pub use self::listing::{HistoryCursor, HistoryPage, RefChange};
pub(crate) use self::majority_read::ReadDurably;
pub(crate) use self::objects::{FindObjects, SearchScope};
pub(crate) use self::purge::{HORIZON_NAME, Horizon, KnownPurgeCount};
use super::Repositories;
use crate::NodeContext;
use crate::rpc::{Rpc, Service};

const RESPONSIVENESS_INTERVAL: Duration = Duration::from_millis(100);

/// Internal registers have no history.
pub(crate) fn has_history(name: &RefName) -> bool {
    name.as_str().strip_prefix("refs/").is_some_and(|rest| !rest.starts_with('.'))
}

/// Adds the entries for the `records` of one step to their `batch`. `purge_count` is that of the replica.
pub(crate) fn record_history(
    batch: &mut StateBatch,
    records: &[Record],
    purge_count: u128,
    context: &NodeContext,
) {
    let (retention, mut has_new_horizon) = (context.config.retention, false);
    for record in records {
        match record {
            Record::Register { name, .. } if name.as_str() == HORIZON_NAME => {
                has_new_horizon = true;
                batch.schedule_collection(context.get_system_time());
            }
            Record::Replaced(ReplacedValue { name, version, oid, cause }) if has_history(name) => {
                let needs_entry = match cause {
                    ReplacementCause::Missed => false,
                    // A value that is merged together with a purge may be one that the purge has removed.
                    ReplacementCause::Resolved => !has_new_horizon,
                    ReplacementCause::Applied { .. } | ReplacementCause::Voted { .. } => true,
                };
                if needs_entry && !retention.is_zero() {
                    let mut entry =
                        HistoryEntry::new(*version, *oid, *cause, context.estimate_cluster_time());
                    if *cause == ReplacementCause::Resolved {
                        entry.purge_count = purge_count;
                    }
                    batch.put_key(&build_key(name, *version), &encode_entry(&entry));
                }
                if oid.is_some() {
                    batch.schedule_collection(context.get_system_time() + retention);
                }
            }
            _ => {}
        }
    }
}

impl Repositories {
    /// Returns the responses of the other voters of `group` as they arrive. It omits a voter that fails or becomes
    /// unresponsive.
    pub(crate) fn call_voters<R: Rpc<Service = Self> + Clone + Sync>(
        self: &Arc<Self>,
        group: GroupId,
        request: R,
    ) -> impl Stream<Item = (NodeId, R::Response)> {
        let call_voter = |peer| {
            let call = self.call_node(peer, request.clone());
            let wait_until_unresponsive = async move {
                while self.context.is_node_responsive(peer) {
                    tokio::time::sleep(RESPONSIVENESS_INTERVAL).await;
                }
            };
            async move {
                tokio::select! {
                    biased;
                    response = call => Some((peer, response.ok()?)),
                    () = wait_until_unresponsive => None,
                }
            }
        };
        let calls: FuturesUnordered<_> =
            self.context.list_responsive_replicas(group).into_iter().map(call_voter).collect();
        calls.filter_map(std::future::ready)
    }
}
