//! The clients. Each is a thread that sends one request at a time through one node.

mod catalog;
mod commits;
mod events;
mod git;
mod idempotency;
mod landing;
mod ref_history;
mod refs;
mod revocation;

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, Scope};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clap::ValueEnum;
use parking_lot::{Mutex, RwLock};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_dev::{ClusterDescription, NodeDescription};
use ureq::Agent;

use self::catalog::CatalogClient;
pub use self::catalog::get_catalog_set;
use self::commits::CommitClient;
use self::git::{ATOMIC_PAIRS, GitClient};
use self::idempotency::IdempotencyClient;
use self::landing::LandingClient;
use self::ref_history::HistoryClient;
pub use self::refs::CONTENDED_REFS;
use self::refs::RefClient;
use crate::client::Remote;
use crate::commits::CommitStore;
use crate::history::{Recorder, Transaction, Update};
use crate::http::create_agent;

/// Only moves forward, so every value that it has had stays reachable.
pub const MAIN_BRANCH: &str = "refs/heads/main";
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const COLLECTION_INTERVAL: Duration = Duration::from_millis(400);
/// At this rate, a purge is due every few seconds.
const TOMBSTONE_INTERVAL: Duration = Duration::from_millis(200);
const TOMBSTONE_BATCH_SIZE: usize = 250;
const CATALOG_CLIENT_COUNT: usize = 3;
const HISTORY_CLIENT_COUNT: usize = 2;

/// The clients that a run can omit.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum ClientKind {
    Git,
    History,
    Landing,
    /// Undeletes and purges repositories.
    Undelete,
    Revocation,
    Events,
}

pub struct Workload<'a> {
    pub recorder: &'a Recorder,
    pub admin_token: String,
    /// Changes when a fault adds or removes a node.
    pub nodes: RwLock<Vec<NodeDescription>>,
    /// Holds the contended refs and one branch per client.
    pub shared_repository: String,
    /// Holds refs that are written once, so that a lost write is never overwritten.
    pub probe_repository: String,
    /// Used by stock Git. It is never collected with retention 0.
    pub git_repository: String,
    /// Holds refs whose earlier values only the history retains. It is never collected with retention 0.
    pub history_repository: String,
    pub landing_repository: String,
    /// The acknowledged values of each ref of `history_repository`.
    pub retained_values: Mutex<BTreeMap<String, Vec<String>>>,
    pub commits: CommitStore,
    skipped_clients: &'a [ClientKind],
    accepts_idempotency_keys: bool,
    owner: String,
    seed: u64,
    is_stopped: AtomicBool,
    /// The index of the set of repository names that the catalog clients use now.
    catalog_set_index: AtomicUsize,
    /// Values that a client has just deleted or overwritten by force.
    discarded_oids: Mutex<VecDeque<String>>,
    /// The pairs of ref name and oid that a client has tried to write, so that each value keeps one writer.
    used_values: Mutex<HashSet<(String, String)>>,
    /// The values among which one ref moves back and forth.
    reverted_values: Mutex<Vec<String>>,
    /// The last acknowledged direct push to `MAIN_BRANCH` of `landing_repository`.
    landing_base: Mutex<Option<String>>,
}

pub fn create_transaction(name: &str, old_oid: Option<String>, new_oid: Option<String>) -> Transaction {
    Transaction { updates: vec![Update { name: name.into(), old_oid, new_oid }], ..Transaction::default() }
}

impl<'a> Workload<'a> {
    /// Creates the repositories under a new owner name, so that runs on one cluster do not interfere.
    pub fn create_repositories(
        recorder: &'a Recorder,
        cluster: ClusterDescription,
        seed: u64,
        skipped_clients: &'a [ClientKind],
    ) -> Result<Self> {
        ensure!(!cluster.nodes.is_empty(), "the cluster has no nodes");
        let owner = format!("check-{:08x}", rand::random::<u32>());
        let mut workload = Self {
            recorder,
            admin_token: cluster.admin_token,
            nodes: RwLock::new(cluster.nodes),
            shared_repository: format!("{owner}/shared"),
            probe_repository: format!("{owner}/probes"),
            git_repository: format!("{owner}/git"),
            history_repository: format!("{owner}/history"),
            landing_repository: format!("{owner}{}", crate::landing::REPOSITORY_SUFFIX),
            retained_values: Mutex::default(),
            commits: CommitStore::default(),
            skipped_clients,
            accepts_idempotency_keys: false,
            owner,
            seed,
            is_stopped: AtomicBool::new(false),
            catalog_set_index: AtomicUsize::new(0),
            discarded_oids: Mutex::default(),
            used_values: Mutex::default(),
            reverted_values: Mutex::default(),
            landing_base: Mutex::default(),
        };
        let (agent, node) = (create_agent(), workload.get_node(0));
        for repository in workload.list_repositories() {
            let response = workload.create_remote(&agent, &node, repository).create_repository("main");
            ensure!(response.is_success(), "cannot create {repository} through {}: {response:?}", node.name);
        }
        let result = workload.create_remote(&agent, &node, "").accepts_idempotency_keys();
        workload.accepts_idempotency_keys = result
            .map_err(|response| anyhow!("cannot read cluster_version through {}: {response:?}", node.name))?;
        Ok(workload)
    }

    pub fn list_repositories(&self) -> [&String; 5] {
        [
            &self.shared_repository,
            &self.probe_repository,
            &self.git_repository,
            &self.history_repository,
            &self.landing_repository,
        ]
    }

    pub fn has_client(&self, kind: ClientKind) -> bool {
        !self.skipped_clients.contains(&kind)
    }

    pub fn get_node(&self, index: usize) -> NodeDescription {
        let nodes = self.nodes.read();
        nodes[index % nodes.len()].clone()
    }

    fn choose_node(&self, random: &mut StdRng) -> NodeDescription {
        self.get_node(random.random_range(..usize::MAX))
    }

    pub fn create_remote<'b>(
        &'b self,
        agent: &'b Agent,
        node: &'b NodeDescription,
        repository: &'b str,
    ) -> Remote<'b> {
        Remote {
            agent,
            recorder: self.recorder,
            node,
            repository,
            token: &self.admin_token,
            idempotency_key: None,
        }
    }

    pub fn create_random(&self, purpose: &str, index: usize) -> StdRng {
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&self.seed.to_le_bytes());
        seed[8..16].copy_from_slice(&(index as u64).to_le_bytes());
        seed[16..].iter_mut().zip(purpose.bytes()).for_each(|(target, byte)| *target = byte);
        StdRng::from_seed(seed)
    }

    /// Starts the clients, which run until `stop_clients`.
    pub fn spawn_clients<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        clients_per_node: usize,
        directory: &'scope Path,
    ) -> Result<()> {
        let git_client_count = if self.has_client(ClientKind::Git) { clients_per_node + 1 } else { 0 };
        let git_clients = (0..git_client_count).map(|index| GitClient::new(self, index, directory));
        let git_clients = git_clients.collect::<Result<Vec<_>>>()?;
        let node_count = self.nodes.read().len();
        // Both need cluster version 7.
        let has_landings = self.accepts_idempotency_keys && self.has_client(ClientKind::Landing);
        let landing_clients =
            (0..node_count).filter(|_| has_landings).map(|index| LandingClient::new(self, index));
        for mut client in landing_clients.collect::<Result<Vec<_>>>()? {
            scope.spawn(move || self.repeat_action(|| client.run_action()));
        }
        if self.accepts_idempotency_keys {
            let mut client = IdempotencyClient::new(self);
            scope.spawn(move || self.repeat_action(|| client.run_action()));
        }
        let clients = (0..node_count * clients_per_node).map(|index| RefClient::new(self, index));
        for mut client in clients.collect::<Result<Vec<_>>>()? {
            scope.spawn(move || self.repeat_action(|| client.run_action()));
        }
        for mut client in git_clients {
            scope.spawn(move || self.repeat_action(|| client.run_action()));
        }
        for index in 0..ATOMIC_PAIRS.len() {
            let mut random = self.create_random("atomic pairs", index);
            scope.spawn(move || self.repeat_action(|| self.push_atomic_pair(index, &mut random)));
        }
        for index in (0..HISTORY_CLIENT_COUNT).filter(|_| self.has_client(ClientKind::History)) {
            let mut client = HistoryClient::new(self, index);
            scope.spawn(move || self.repeat_action(|| client.run_action()));
        }
        if self.has_client(ClientKind::Revocation) {
            let mut random = self.create_random("revocation", 0);
            scope.spawn(move || self.repeat_action(|| self.revoke_and_use_token(scope, &mut random)));
        }
        for index in 0..CATALOG_CLIENT_COUNT {
            let mut client = CatalogClient::new(self, index);
            scope.spawn(move || self.repeat_action(|| client.run_action()));
        }
        // One client per repository, because a commit through a node whose clock is ahead expires the keys of others.
        for (index, repository) in [&self.shared_repository, &self.probe_repository].into_iter().enumerate() {
            let mut client = CommitClient::new(self, index, repository);
            scope.spawn(move || self.repeat_action(|| client.run_action()));
        }
        // These requests are open loop, so they also queue in the sockets of a paused node.
        let mut probe_index = 0;
        scope.spawn(move || {
            self.repeat_action(|| {
                let index = probe_index;
                scope.spawn(move || self.send_write_probe(index));
                scope.spawn(move || self.send_read_probe(index));
                probe_index += 1;
                PROBE_INTERVAL / node_count as u32
            });
        });
        let mut random = self.create_random("tombstones", 0);
        scope.spawn(move || self.repeat_action(|| self.create_tombstones(&mut random)));
        let mut random = self.create_random("collection", 0);
        scope.spawn(move || {
            self.repeat_action(|| {
                let node = self.choose_node(&mut random);
                scope.spawn(move || {
                    self.create_remote(&create_agent(), &node, &self.shared_repository).collect_garbage()
                });
                COLLECTION_INTERVAL
            });
        });
        Ok(())
    }

    pub fn stop_clients(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    /// `run_action` returns the delay before its next call.
    fn repeat_action(&self, mut run_action: impl FnMut() -> Duration) {
        while !self.is_stopped.load(Ordering::Relaxed) {
            thread::sleep(run_action());
        }
    }

    fn send_write_probe(&self, index: usize) {
        let commit = self.commits.create_commit(&mut self.create_random("probe", index), None, 100);
        let transaction = create_transaction(&format!("refs/heads/probes/{index}"), None, Some(commit.oid));
        self.create_remote(&create_agent(), &self.get_node(index), &self.probe_repository)
            .push_refs(Transaction { is_uncontended: true, ..transaction }, &commit.pack);
    }

    fn send_read_probe(&self, index: usize) {
        self.create_remote(&create_agent(), &self.get_node(index), &self.shared_repository)
            .list_json_refs("refs/");
    }

    /// The purge of these tombstones writes `refs/heads`, and so conflicts with every update of the other clients.
    fn create_tombstones(&self, random: &mut StdRng) -> Duration {
        let node = self.choose_node(random);
        let names = (0..TOMBSTONE_BATCH_SIZE).map(|_| format!("refs/heads/{:016x}", random.random::<u64>()));
        self.create_remote(&create_agent(), &node, &self.shared_repository).create_tombstones(names);
        TOMBSTONE_INTERVAL
    }

    fn create_token(&self, repository: &str, patterns: &[String]) -> Result<String> {
        self.create_remote(&create_agent(), &self.get_node(0), repository)
            .issue_token(patterns)
            .map_err(|response| anyhow!("cannot issue a token: {response:?}"))
    }
}
