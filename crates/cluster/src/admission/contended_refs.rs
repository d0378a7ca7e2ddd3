//! Estimates which refs the clients of a write scope want, if they keep ending their pushes at the advertisement.

use std::cmp::Reverse;
use std::collections::VecDeque;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_types::RefName;

/// This many advertisements of a scope may belong to pushes that are still in progress.
const MAX_OPEN_COUNT: u32 = 16;
const MAX_SCOPE_COUNT: usize = 1024;
/// A ref is contended if it has `MIN_UPDATE_COUNT` of the latest `RECENT_UPDATE_COUNT` updates.
const RECENT_UPDATE_COUNT: usize = 256;
const MIN_UPDATE_COUNT: usize = 4;
const MAX_CONTENDED_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct ContendedRefs {
    /// The refs that this replica has updated, through any coordinator, oldest first.
    recent_names: Mutex<VecDeque<RefName>>,
    /// The advertisements less the pushes that have followed, by the hash of their scope.
    open_counts: Mutex<HashMap<u64, u32>>,
}

impl ContendedRefs {
    pub fn record_update(&self, name: &RefName) {
        let mut names = self.recent_names.lock();
        if names.len() == RECENT_UPDATE_COUNT {
            names.pop_front();
        }
        names.push_back(name.clone());
    }

    /// Returns the most contended refs that satisfy `is_candidate`, if an advertisement of the scope has been abandoned.
    pub fn record_advertisement(
        &self,
        scope_hash: u64,
        is_candidate: impl Fn(&RefName) -> bool,
    ) -> Vec<RefName> {
        if self.try_open_advertisement(scope_hash) {
            return Vec::new();
        }
        let mut names = Vec::from(self.recent_names.lock().clone());
        names.sort_unstable();
        let is_contended =
            |updates: &&[RefName]| updates.len() >= MIN_UPDATE_COUNT && is_candidate(&updates[0]);
        let mut updates_by_ref: Vec<_> = names.chunk_by(RefName::eq).filter(is_contended).collect();
        updates_by_ref.sort_by_key(|updates| Reverse(updates.len()));
        updates_by_ref.iter().take(MAX_CONTENDED_COUNT).map(|updates| updates[0].clone()).collect()
    }

    fn try_open_advertisement(&self, scope_hash: u64) -> bool {
        let mut counts = self.open_counts.lock();
        if counts.len() >= MAX_SCOPE_COUNT {
            counts.retain(|_, count| {
                *count /= 2;
                *count > 0
            });
        }
        let count = counts.entry(scope_hash).or_default();
        let is_opened = *count < MAX_OPEN_COUNT;
        *count += u32::from(is_opened);
        is_opened
    }

    pub fn record_push(&self, scope_hash: u64) {
        let mut counts = self.open_counts.lock();
        if let Some(count @ 2..) = counts.remove(&scope_hash) {
            counts.insert(scope_hash, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RefUpdate;
    use crate::test_node::{TestNode, push_blob_to_ref, wait_until};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn names_a_ref_that_another_coordinator_keeps_updating() {
        let nodes = TestNode::start_cluster().await;
        let (replicas, name) =
            (TestNode::create_repository(&nodes).await, RefName::from_trusted("refs/tags/latest"));
        for _ in 0..MIN_UPDATE_COUNT {
            let oid = push_blob_to_ref(&replicas[0], name.clone(), 16).await.unwrap();
            replicas[1].read_all_refs().await.unwrap();
            let deletion = RefUpdate { name: name.clone(), old_oid: Some(oid), new_oid: None };
            assert_eq!(replicas[0].update_refs(&[deletion], true, None).await.unwrap(), [Ok(())]);
        }
        wait_until("the ref is contended", || {
            replicas[1].record_scope_advertisement(1, |_| true) == [name.clone()]
        })
        .await;
    }

    #[test]
    fn names_the_contended_refs_of_a_scope_only_for_abandoned_advertisements() {
        let refs = ContendedRefs::default();
        for index in 0..1000 {
            for name in ["refs/heads/release", "refs/tags/latest", &format!("refs/heads/agent-{index}")] {
                refs.record_update(&RefName::from_trusted(name));
            }
        }
        let advertise = |scope_hash| {
            refs.record_advertisement(scope_hash, |name| name.as_str().starts_with("refs/heads/"))
        };
        for _ in 0..10 {
            assert!((0..MAX_OPEN_COUNT).all(|_| advertise(1).is_empty()));
            (0..MAX_OPEN_COUNT).for_each(|_| refs.record_push(1));
        }
        assert!((0..MAX_OPEN_COUNT).all(|_| advertise(1).is_empty()));
        assert_eq!(advertise(2), []);
        refs.record_push(2);
        assert_eq!(advertise(1), [RefName::from_trusted("refs/heads/release")]);
    }
}
