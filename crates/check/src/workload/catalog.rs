//! Creates, deletes and renames repositories, while other clients push to them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use ureq::Agent;

use super::{Workload, create_transaction};

const MARKER_REF: &str = "refs/heads/marker";
const SUFFIXES: [&str; 2] = ["a", "b"];

/// Returns the set of names among which `repository` is renamed, if it belongs to the catalog clients.
pub fn get_catalog_set(repository: &str) -> Option<&str> {
    repository
        .rsplit_once('-')
        .map(|(set_name, _)| set_name)
        .filter(|set_name| set_name.contains("/catalog-"))
}

impl Workload<'_> {
    fn get_catalog_names(&self, set_index: usize) -> [String; 2] {
        SUFFIXES.map(|suffix| format!("{}/catalog-{set_index}-{suffix}", self.owner))
    }

    pub fn list_catalog_names(&self) -> Vec<String> {
        (0..=self.catalog_set_index.load(Ordering::Relaxed))
            .flat_map(|index| self.get_catalog_names(index))
            .collect()
    }

    pub(super) fn run_catalog_action(&self, agent: &Agent, random: &mut StdRng) -> Duration {
        let set_index = self.catalog_set_index.load(Ordering::Relaxed);
        let mut names = self.get_catalog_names(set_index);
        names.rotate_left(random.random_range(0..2));
        let node = self.get_node(random.random_range(..usize::MAX));
        let remote = self.create_remote(agent, &node, &names[0]);
        let response = match random.random_range(0..12) {
            0..2 => remote.create_repository(&format!("default-{:016x}", random.random::<u64>())),
            2 => remote.delete_repository(),
            3..5 => remote.rename_repository(&names[1]),
            5..7 => remote.describe_repository(),
            7 => remote.list_git_refs(MARKER_REF),
            _ => {
                let Some(old_oid) = remote.look_up_ref(MARKER_REF).find_ref_value(MARKER_REF) else {
                    return Duration::from_millis(10);
                };
                let commit = self.commits.create_commit(random, None, 100);
                remote.push_refs(create_transaction(MARKER_REF, old_oid, Some(commit.oid)), &commit.pack)
            }
        };
        // An unknown outcome stays possible forever, so new names bound the cost of the search.
        if response.is_indefinite() && random.random_ratio(1, 2) {
            self.catalog_set_index.fetch_max(set_index + 1, Ordering::Relaxed);
        }
        Duration::from_millis(random.random_range(0..30))
    }
}
