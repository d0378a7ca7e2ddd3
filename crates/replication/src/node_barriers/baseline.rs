//! A baseline is one scan of a peer's repositories in a group. It covers the changes that precede the cursor.

use refquorum_types::{Epoch, GroupId, NodeId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::{NodeBarrierAction, NodeBarriers, Summary};

pub(super) struct Baseline {
    epoch: Epoch,
    is_complete: bool,
    /// The last repository of the pages so far.
    scanned_until: Option<RepositoryId>,
    /// The barriers that must still lack this baseline before its next page is requested.
    remaining_miss_count: usize,
}

impl Baseline {
    pub fn is_complete_in(&self, epoch: Epoch) -> bool {
        self.is_complete && self.epoch == epoch
    }
}

/// Asks a peer for the summaries of its next repositories in `group`. The peer fails it unless it votes for all of
/// them in `epoch`. It calls [`NodeBarriers::add_subscription`], and then reads a state that includes all changes
/// that it has recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanRequest {
    id: u64,
    pub group: GroupId,
    pub epoch: Epoch,
    pub start_after: Option<RepositoryId>,
    pub limit: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanPage {
    /// The requesting host removes those that [match](Summary::matches_digest) its local digest.
    pub summaries: Vec<(RepositoryId, Summary)>,
    /// The `start_after` of the next page, unless this one is the last.
    pub next_start: Option<RepositoryId>,
}

impl NodeBarriers {
    /// Returns whether the baseline of `peer` is complete, and otherwise works toward that. Pages are requested in
    /// proportion to the barriers that lack them, so a group that is not read is not scanned.
    pub(super) fn require_baseline(&mut self, peer: NodeId, group: GroupId, epoch: Epoch) -> bool {
        let Some(link) = self.links.get_mut(&peer).filter(|link| link.cursor.is_some()) else { return false };
        let create_baseline =
            || Baseline { epoch, is_complete: false, scanned_until: None, remaining_miss_count: 0 };
        let baseline = link.baselines.entry(group).or_insert_with(create_baseline);
        if baseline.epoch < epoch {
            *baseline = create_baseline();
        }
        if baseline.is_complete || baseline.epoch > epoch {
            return baseline.is_complete_in(epoch);
        }
        baseline.remaining_miss_count = baseline.remaining_miss_count.saturating_sub(1);
        if baseline.remaining_miss_count == 0 && link.scan_id.is_none() {
            baseline.remaining_miss_count = self.settings.misses_per_scan_page;
            self.last_id.counter += 1;
            link.scan_id = Some(self.last_id.counter);
            let request = ScanRequest {
                id: self.last_id.counter,
                group,
                epoch,
                start_after: baseline.scanned_until.clone(),
                limit: self.settings.scan_page_length,
            };
            self.actions.push(NodeBarrierAction::Scan(peer, request));
        }
        false
    }

    /// Ends a [`NodeBarrierAction::Scan`]. `page` is `None` if it has failed.
    pub fn handle_scan_end(&mut self, peer: NodeId, request: &ScanRequest, page: Option<ScanPage>) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        // A gap since the request has cleared `scan_id`.
        if link.scan_id.take_if(|id| *id == request.id).is_none() {
            return;
        }
        let baseline =
            link.baselines.get_mut(&request.group).filter(|baseline| baseline.epoch == request.epoch);
        let (Some(baseline), Some(page)) = (baseline, page) else { return };
        baseline.is_complete = page.next_start.is_none();
        baseline.scanned_until = page.next_start;
        for (repository, summary) in page.summaries {
            // A reply may have reported a later state.
            if self.marks.get_mark(&repository, peer).is_none() {
                self.record_report(peer, repository, summary);
            }
        }
        self.limit_marks();
    }
}
