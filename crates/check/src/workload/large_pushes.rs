//! Uploads large packs slowly, so that faults begin while a node streams them to the other replicas, and clones
//! a tree that is large enough for a base pack.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, RngExt};

use super::{MAIN_BRANCH, Workload, create_transaction};
use crate::client::Remote;
use crate::commits::create_flat_commit;
use crate::history::Response;
use crate::http::create_agent;

/// Around the sizes from which a pack is streamed (128 KiB), and stored outside the log (512 KiB).
const SIZE_RANGES: [Range<usize>; 4] =
    [130_000..132_000, 132_000..523_000, 523_000..525_000, 525_000..3_000_000];
const MAX_UPLOAD_MILLISECONDS: u64 = 800;
/// A base pack needs 4,096 objects.
const WIDE_FILE_COUNT: usize = 4200;
const CLONE_INTERVAL: Duration = Duration::from_millis(300);

impl Workload<'_> {
    /// Advances `MAIN_BRANCH`, and fetches it at depth 1 through another node. Returns the delay before its next call.
    pub(super) fn clone_wide_tree(&self, random: &mut StdRng) -> Duration {
        let (agent, [node, other_node]) = (create_agent(), [(); 2].map(|()| self.choose_node(random)));
        let remote = self.create_remote(&agent, &node, &self.large_repository);
        if let Some(old_oid) = remote.look_up_ref(MAIN_BRANCH).find_ref_value(MAIN_BRANCH) {
            let commit = match &old_oid {
                Some(parent) => self.commits.create_commit(random, Some(parent), 100),
                None => self.commits.create_wide_commit(WIDE_FILE_COUNT),
            };
            let transaction = create_transaction(MAIN_BRANCH, old_oid, Some(commit.oid.clone()));
            if remote.push_refs(transaction, &commit.pack).is_success() {
                Remote { node: &other_node, ..remote }.fetch_closure(MAIN_BRANCH, &commit.oid, true);
            }
        }
        CLONE_INTERVAL
    }

    /// Replaces the value of a branch, and fetches it through another node. Returns the delay before its next call.
    pub(super) fn push_large_pack(&self, index: usize, random: &mut StdRng) -> Duration {
        let (agent, name) = (create_agent(), format!("refs/heads/large/{index}"));
        let [node, other_node] = [(); 2].map(|()| self.choose_node(random));
        let remote = self.create_remote(&agent, &node, &self.large_repository);
        if let Some(old_oid) = remote.look_up_ref(&name).find_ref_value(&name) {
            let size_range = SIZE_RANGES[random.random_range(0..SIZE_RANGES.len())].clone();
            let mut content = vec![0; random.random_range(size_range)];
            random.fill_bytes(&mut content);
            let commit = create_flat_commit(None, "Large file", Some(("file", &content)));
            let transaction = create_transaction(&name, old_oid, Some(commit.oid.clone()));
            let upload_time = Duration::from_millis(random.random_range(0..MAX_UPLOAD_MILLISECONDS));
            if (Remote { upload_time, ..remote }).push_refs(transaction, &commit.pack).is_success()
                && let Response::Rejected(..) =
                    (Remote { node: &other_node, ..remote }).fetch_closure(&name, &commit.oid, false)
            {
                // This proves that the value was still current.
                remote.look_up_ref(&name);
            }
        }
        Duration::from_millis(random.random_range(100..400))
    }
}
