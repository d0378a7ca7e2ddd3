//! Copies the event logs of all sources with a seat, so that three seats keep holding each event.

use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::{SourceClaim, Sources};
use refquorum_types::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use super::MembershipDriver;
use crate::event_feed::maintenance::{EntryKey, ExportedEvents};
use crate::rpc::{Rpc, RpcResult, Service};

#[derive(Serialize, Deserialize)]
pub(crate) struct ExportEvents {
    claim: SourceClaim,
    start: EntryKey,
}

impl Rpc for ExportEvents {
    const PATH: &'static str = "/export-events";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = ExportedEvents;

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<ExportedEvents> {
        let (Self { claim, start }, storage) = (self, &driver.context.storage);
        storage.wait_until_indexed(storage.get_last_position()).await;
        let export = move |driver: &MembershipDriver| driver.context.export_events(claim.group, start);
        Ok(driver.export_data(claim, caller, export).await?.value)
    }
}

impl MembershipDriver {
    /// Must follow the import of the snapshots, so that it includes the events of every change that they skip.
    pub(super) async fn copy_events(
        self: &Arc<Self>,
        group: GroupId,
        sources: &Sources,
        is_incremental: bool,
    ) -> RpcResult<()> {
        let (started_at, first_start) =
            (self.context.get_stamp(), self.context.find_event_copy_start(group, is_incremental)?);
        let mut has_entries = false;
        for &(source, claim) in &sources.claims {
            let mut next_start = Some(first_start);
            while let Some(start) = next_start {
                let (page, driver) =
                    (self.call_node(source, ExportEvents { claim, start }).await?, self.clone());
                (has_entries, next_start) = (has_entries || !page.is_empty(), page.get_next_start());
                let import_page = move || {
                    driver
                        .context
                        .import_events(group, page)
                        .map(|size| driver.transfer.wait_for_copy_capacity(size))
                };
                self.context.run_blocking(import_page).await?;
            }
        }
        if has_entries {
            self.context.mark_events_complete(group, started_at);
        }
        Ok(())
    }
}
