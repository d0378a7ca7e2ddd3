//! Creates commits through the JSON API, and repeats each request with its idempotency key.

use std::thread;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use ureq::Agent;

use super::{Workload, create_transaction};
use crate::client::Remote;
use crate::final_state::wait_until;
use crate::history::Response;
use crate::http::create_agent;

const COMMITS_PER_BRANCH: usize = 32;

pub struct CommitClient<'a> {
    workload: &'a Workload<'a>,
    repository: &'a str,
    agent: Agent,
    random: StdRng,
    index: usize,
    commit_count: usize,
}

impl<'a> CommitClient<'a> {
    pub fn new(workload: &'a Workload<'a>, index: usize, repository: &'a str) -> Self {
        Self {
            workload,
            repository,
            agent: create_agent(),
            random: workload.create_random("commits", index),
            index,
            commit_count: 0,
        }
    }

    /// Returns the delay before the next action.
    pub fn run_action(&mut self) -> Duration {
        self.create_commit();
        Duration::from_millis(self.random.random_range(10..50))
    }

    /// Returns `None` if a request has no definite answer.
    fn create_commit(&mut self) -> Option<()> {
        let Self { workload, repository, agent, random, index, commit_count } = self;
        let (workload, agent) = (*workload, &*agent);
        let ref_name = format!("refs/heads/commits/{index}/{}", *commit_count / COMMITS_PER_BRANCH);
        let key = format!("{index}-{commit_count}");
        let node = workload.choose_node(random);
        let remote = workload.create_remote(agent, &node, repository);
        let old_oid = remote.look_up_ref(&ref_name).find_ref_value(&ref_name)?;
        *commit_count += 1;
        // The other commits have the key in their body.
        let idempotency_key = (workload.accepts_idempotency_keys && *commit_count % 2 == 0).then_some(&*key);
        let send_attempt = |node| {
            Remote { idempotency_key, ..workload.create_remote(agent, &node, remote.repository) }
                .create_commit(&ref_name, old_oid.as_deref(), &key)
        };

        // Only an answer names the commit, so the attempts continue after the clients have been stopped.
        let mut responses = Vec::new();
        wait_until(|| {
            let nodes: Vec<_> =
                (0..random.random_range(1..=2)).map(|_| workload.choose_node(random)).collect();
            responses = thread::scope(|scope| {
                let threads: Vec<_> =
                    nodes.into_iter().map(|node| scope.spawn(|| send_attempt(node))).collect();
                threads.into_iter().map(|thread| thread.join().expect("a request does not panic")).collect()
            });
            responses
                .iter()
                .any(|response| matches!(response, Response::Commit { .. } | Response::Rejected(..)))
        });
        let Response::Commit { oid, .. } = responses.into_iter().find(Response::is_success)? else {
            return None;
        };
        // The compare-and-swap of a retry would succeed again after this reset.
        if random.random_ratio(1, 3) {
            remote.post_transaction(create_transaction(&ref_name, Some(oid), old_oid.clone()));
        }
        send_attempt(workload.choose_node(random));
        Some(())
    }
}
