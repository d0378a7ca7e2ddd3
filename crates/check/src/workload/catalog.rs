//! Creates, deletes and renames repositories, while other clients push to them and fetch from them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use ureq::Agent;

use super::{ClientKind, Workload, create_transaction};
use crate::client::Remote;
use crate::http::create_agent;

pub(super) const MARKER_REF: &str = "refs/heads/marker";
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

    pub(super) fn get_current_catalog_names(&self) -> [String; 2] {
        self.get_catalog_names(self.catalog_set_index.load(Ordering::Relaxed))
    }

    pub fn list_catalog_names(&self) -> Vec<String> {
        (0..=self.catalog_set_index.load(Ordering::Relaxed))
            .flat_map(|index| self.get_catalog_names(index))
            .collect()
    }
}

/// A token of a repository, and a value that its ref had. The repository may since have been deleted or renamed.
struct KnownValue {
    repository: String,
    token: String,
    oid: String,
}

pub struct CatalogClient<'a> {
    workload: &'a Workload<'a>,
    agent: Agent,
    random: StdRng,
    known_value: Option<KnownValue>,
}

impl<'a> CatalogClient<'a> {
    pub fn new(workload: &'a Workload<'a>, index: usize) -> Self {
        Self {
            workload,
            agent: create_agent(),
            random: workload.create_random("catalog", index),
            known_value: None,
        }
    }

    /// Returns the delay before the next action.
    pub fn run_action(&mut self) -> Duration {
        let Self { workload, agent, random, known_value } = self;
        let set_index = workload.catalog_set_index.load(Ordering::Relaxed);
        let mut names = workload.get_catalog_names(set_index);
        names.rotate_left(random.random_range(0..2));
        let node = workload.choose_node(random);
        let remote = workload.create_remote(agent, &node, &names[0]);
        let action_count = if workload.has_client(ClientKind::Undelete) { 19 } else { 15 };
        let response = match (random.random_range(0..action_count), &*known_value) {
            (0..2, _) => remote.create_repository(&format!("default-{:016x}", random.random::<u64>())),
            (2 | 15, _) => remote.delete_repository(),
            (16..18, _) => remote.undelete_repository(),
            (18, _) => remote.purge_repository(),
            (3..5, _) => remote.rename_repository(&names[1]),
            (5..7, _) => remote.describe_repository(),
            (7, _) => remote.list_git_refs(MARKER_REF),
            (8, _) => remote.list_repository(get_catalog_set(&names[0]).expect("the name is in a set")),
            (9..11, Some(KnownValue { repository, token, oid })) => {
                Remote { repository, token, ..remote }.fetch_closure(MARKER_REF, oid, false)
            }
            _ => {
                let Some(old_oid) = remote.look_up_ref(MARKER_REF).find_ref_value(MARKER_REF) else {
                    return Duration::from_millis(10);
                };
                if let Some(oid) = old_oid.clone()
                    && let Ok(token) = remote.issue_token(&[])
                {
                    *known_value = Some(KnownValue { repository: names[0].clone(), token, oid });
                }
                let commit = workload.commits.create_commit(random, None, 100);
                remote.push_refs(create_transaction(MARKER_REF, old_oid, Some(commit.oid)), &commit.pack)
            }
        };
        // An unknown outcome stays possible forever, so new names bound the cost of the search.
        if response.is_indefinite() && random.random_ratio(1, 2) {
            workload.catalog_set_index.fetch_max(set_index + 1, Ordering::Relaxed);
        }
        Duration::from_millis(random.random_range(0..30))
    }
}
