//! Answers the readers of this node's event log.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{GroupId, NodeId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::log::hash_repository;
use super::store::{Bound, Entry, MergedScan, read_bound};
use super::{EventFeed, MAX_CLOCK_SKEW, Stamp};
use crate::NodeContext;
use crate::rpc::{Rpc, RpcResult};

/// Bounds the entries of other repositories, or of earlier pages, that one request skips.
const MAX_SKIPPED_COUNT: usize = 16_384;
const WATCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Reads the entries in `(after, until]`, of one repository or of all.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadEntries {
    pub repository: Option<RepositoryId>,
    pub after: Stamp,
    /// Replaces `after` for the entries that came with a seat.
    pub copies_after: Stamp,
    pub until: Stamp,
    /// Asks for the ids of the entries that the reader has already had from this node after this stamp.
    pub overlap_start: Stamp,
    pub limit: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct EntryPage {
    pub entries: Vec<Entry>,
    /// The page has all entries up to this stamp.
    pub end: Stamp,
    pub delivered_ids: Vec<u128>,
    /// The sorted groups in which the node votes, except those that have lost entries of the range.
    pub groups: Vec<GroupId>,
    pub has_expired_entries: bool,
}

impl ReadEntries {
    fn get_start(&self) -> Stamp {
        self.after.min(self.copies_after)
    }

    fn list_groups(&self, context: &NodeContext) -> Vec<GroupId> {
        match &self.repository {
            Some(id) => context.membership.get_voting_group(id.group).map(|_| id.group).into_iter().collect(),
            None => context.membership.list_voting_groups().into_iter().map(|(group, _)| group).collect(),
        }
    }

    /// `scan_after` iterates in the order of the stamps.
    fn build_page<I: Iterator<Item = io::Result<Entry>>>(
        &self,
        scan_after: impl Fn(Stamp) -> io::Result<I>,
    ) -> io::Result<EntryPage> {
        let repository_hash = self.repository.as_ref().map(hash_repository);
        let is_selected = |entry: &Entry| repository_hash.is_none_or(|hash| hash == entry.repository_hash);
        let mut page = EntryPage { end: self.until, ..EntryPage::default() };
        for entry in scan_after(self.overlap_start)?.take(MAX_SKIPPED_COUNT) {
            match entry? {
                entry if entry.stamp > self.after => break,
                entry => {
                    page.delivered_ids.extend((is_selected(&entry) && !entry.is_copy).then_some(entry.id))
                }
            }
        }
        let mut skipped_count = 0;
        for entry in scan_after(self.get_start())? {
            let entry = entry?;
            if entry.stamp > page.end {
                break;
            }
            let stamp = entry.stamp;
            match is_selected(&entry) && stamp > if entry.is_copy { self.copies_after } else { self.after } {
                true => page.entries.push(entry),
                false => skipped_count += 1,
            }
            // A page that ended at `after` or before would be requested again.
            if stamp > self.after && (page.entries.len() >= self.limit || skipped_count >= MAX_SKIPPED_COUNT)
            {
                page.end = stamp;
            }
        }
        Ok(page)
    }

    fn read_tail(&self, context: &NodeContext, groups: &[GroupId]) -> Option<io::Result<EntryPage>> {
        let repository_hash = self.repository.as_ref().map(hash_repository);
        let is_selected = |group, entry: &Entry| {
            repository_hash.is_none_or(|hash| hash == entry.repository_hash)
                && groups.binary_search(&group).is_ok()
        };
        let entries = &context.event_log.read_tail(
            self.get_start().min(self.overlap_start),
            self.until,
            is_selected,
        )?;
        let scan_after =
            |stamp| Ok(entries.iter().skip_while(move |entry| entry.stamp <= stamp).cloned().map(Ok));
        Some(self.build_page(scan_after).map(|page| EntryPage { groups: groups.to_vec(), ..page }))
    }

    fn read_index(&self, context: &NodeContext, groups: Vec<GroupId>) -> io::Result<EntryPage> {
        let mut page = self.build_page(|stamp| MergedScan::new(&context.storage, &groups, stamp))?;
        // A horizon rises with the deletion of its entries, so it is read after them.
        for group in groups {
            match read_bound(&context.storage, group, Bound::Horizon)? <= self.get_start() {
                true => page.groups.push(group),
                false => page.has_expired_entries = true,
            }
        }
        Ok(page)
    }
}

impl Rpc for ReadEntries {
    const PATH: &'static str = "/read-events";
    type Service = EventFeed;
    type Response = EntryPage;

    async fn execute(self, feed: &Arc<EventFeed>, _caller: NodeId) -> RpcResult<EntryPage> {
        let context = feed.context.clone();
        if self.until > context.get_stamp() + MAX_CLOCK_SKEW {
            return Err("the clock of the caller is ahead".into());
        }
        context.event_log.raise_floor(&context.storage, self.until).await;
        let groups = self.list_groups(&context);
        if let Some(page) = self.read_tail(&context, &groups) {
            return Ok(page?);
        }
        context.storage.wait_until_indexed(context.storage.get_last_position()).await;
        let read_page = move || {
            let page = self.read_index(&context, groups.clone())?;
            let current_groups = self.list_groups(&context);
            match groups.iter().all(|group| current_groups.binary_search(group).is_ok()) {
                true => Ok(page),
                false => Err("the node has lost a seat, and may have removed its entries".into()),
            }
        };
        feed.context.run_blocking(read_page).await
    }
}

/// Returns the receiver's latest stamp once it differs from this one, or after a timeout.
#[derive(Serialize, Deserialize)]
pub(super) struct WatchEntries(pub Stamp);

impl Rpc for WatchEntries {
    const PATH: &'static str = "/watch-events";
    const TIMEOUT: Duration = WATCH_TIMEOUT.saturating_mul(2);
    type Service = EventFeed;
    type Response = Stamp;

    async fn execute(self, feed: &Arc<EventFeed>, _caller: NodeId) -> RpcResult<Stamp> {
        let mut latest_stamp = feed.context.event_log.latest_stamp.subscribe();
        tokio::time::timeout(WATCH_TIMEOUT, latest_stamp.wait_for(|stamp| *stamp != self.0)).await.ok();
        Ok(*latest_stamp.borrow())
    }
}
