//! Changes the default branch and the protected refs through one node, and tests them through others.

use std::slice;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use ureq::Agent;

use super::{Workload, create_transaction};
use crate::client::Remote;
use crate::commits::create_flat_commit;
use crate::history::Transaction;
use crate::http::create_agent;

const PROTECTED_BRANCH: &str = "refs/heads/release";

pub struct SettingsClient<'a> {
    workload: &'a Workload<'a>,
    agent: Agent,
    random: StdRng,
    /// A repository in which every change of the settings has a known outcome, and a token for it.
    repository: Option<(String, String)>,
    /// The value of `PROTECTED_BRANCH`, as far as the client knows it.
    known_oid: Option<String>,
}

impl<'a> SettingsClient<'a> {
    pub fn new(workload: &'a Workload<'a>, index: usize) -> Self {
        let random = workload.create_random("settings", index);
        Self { workload, agent: create_agent(), random, repository: None, known_oid: None }
    }

    /// Returns the delay before the next action.
    pub fn run_action(&mut self) -> Duration {
        self.repository = match self.repository.take() {
            Some((name, token)) => self.test_settings(&name, &token).then_some((name, token)),
            None => self.create_repository(),
        };
        Duration::from_millis(self.random.random_range(20..150))
    }

    fn create_repository(&mut self) -> Option<(String, String)> {
        let name = format!("{}/settings-{:08x}", self.workload.owner, self.random.random::<u32>());
        let node = self.workload.choose_node(&mut self.random);
        let remote = self.workload.create_remote(&self.agent, &node, &name);
        remote.create_repository("main").is_success().then(|| self.known_oid = None)?;
        let token = remote.issue_token(slice::from_ref(&PROTECTED_BRANCH.into())).ok()?;
        Some((name, token))
    }

    /// Returns false if the change of the settings has an unknown outcome.
    fn test_settings(&mut self, repository: &str, token: &str) -> bool {
        let Self { workload, agent, random, known_oid, .. } = self;
        let nodes = [(); 3].map(|()| workload.choose_node(random));
        let [admin, writer, reader] =
            nodes.each_ref().map(|node| workload.create_remote(agent, node, repository));
        let default_branch = format!("default-{:08x}", random.random::<u32>());
        let protected_ref = random.random::<bool>().then_some(PROTECTED_BRANCH);
        if admin.update_settings(&default_branch, protected_ref).is_indefinite() {
            return false;
        }
        // No read precedes the push, because it would make a lagging replica catch up.
        let parent = known_oid.as_deref().filter(|_| random.random_ratio(1, 3));
        let commit = create_flat_commit(parent, &default_branch, None);
        let transaction = Transaction {
            is_rewrite: known_oid.is_some() && parent.is_none(),
            ..create_transaction(PROTECTED_BRANCH, known_oid.clone(), Some(commit.oid))
        };
        Remote { token, ..writer }.push_refs(transaction, &commit.pack);
        reader.describe_repository();
        if let Some(oid) = admin.look_up_ref(PROTECTED_BRANCH).find_ref_value(PROTECTED_BRANCH) {
            *known_oid = oid;
        }
        true
    }
}
