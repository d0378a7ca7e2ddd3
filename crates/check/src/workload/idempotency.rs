//! Repeats writes with the header `Idempotency-Key`: concurrently, after an unknown outcome, and after later writes.

use std::collections::VecDeque;
use std::thread;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use ureq::Agent;

use super::catalog::MARKER_REF;
use super::{ClientKind, Workload, create_transaction};
use crate::client::Remote;
use crate::history::{Response, Transaction};
use crate::http::create_agent;

const REPEATED_WRITE_COUNT: usize = 8;

#[derive(Clone)]
enum Action {
    Create,
    Delete,
    Undelete,
    Purge,
    Rename(String),
    UpdateRefs(Transaction),
}

#[derive(Clone)]
struct KeyedWrite {
    key: String,
    repository: String,
    action: Action,
}

/// Uses the names of the catalog clients, whose writes and reads reveal a second effect.
pub struct IdempotencyClient<'a> {
    workload: &'a Workload<'a>,
    agent: Agent,
    random: StdRng,
    /// The latest writes that have or may have taken effect, newest first.
    earlier_writes: VecDeque<KeyedWrite>,
}

impl<'a> IdempotencyClient<'a> {
    pub fn new(workload: &'a Workload<'a>) -> Self {
        let random = workload.create_random("idempotency", 0);
        Self { workload, agent: create_agent(), random, earlier_writes: VecDeque::new() }
    }

    /// Returns the delay before the next action.
    pub fn run_action(&mut self) -> Duration {
        let index = self.random.random_range(0..2 * REPEATED_WRITE_COUNT);
        if let Some(write) = self.earlier_writes.get(index).cloned() {
            self.send_attempts(&write);
        } else {
            let write = self.generate_write();
            let responses = self.send_attempts(&write);
            if responses.iter().any(Response::is_indefinite) {
                self.send_attempts(&write);
            }
            if responses.iter().any(|response| response.is_success() || response.is_indefinite()) {
                self.earlier_writes.push_front(write);
                self.earlier_writes.truncate(REPEATED_WRITE_COUNT);
            }
        }
        Duration::from_millis(self.random.random_range(10..50))
    }

    fn generate_write(&mut self) -> KeyedWrite {
        let Self { workload, agent, random, .. } = self;
        let mut names = workload.get_current_catalog_names();
        names.rotate_left(random.random_range(0..2));
        let [repository, other_name] = names;
        let action = match random
            .random_range(0..if workload.has_client(ClientKind::Undelete) { 8 } else { 6 })
        {
            0..2 => Action::Create,
            2..4 => Action::Rename(other_name),
            4 => Action::Delete,
            5 => {
                // Before version 8, a receipt is lost with its name, so this repository must keep that.
                let (repository, node) = (workload.shared_repository.clone(), workload.choose_node(random));
                let key = format!("{:016x}", random.random::<u64>());
                let (name, commit) =
                    (format!("{MARKER_REF}-{key}"), workload.commits.create_commit(random, None, 100));
                let remote = workload.create_remote(agent, &node, &repository);
                remote.push_refs(create_transaction(&name, None, Some(commit.oid.clone())), &commit.pack);
                let action = Action::UpdateRefs(create_transaction(&name, Some(commit.oid), None));
                return KeyedWrite { key, repository, action };
            }
            6 => Action::Undelete,
            _ => Action::Purge,
        };
        KeyedWrite { key: format!("{:016x}", random.random::<u64>()), repository, action }
    }

    /// Sends one attempt, or two concurrent ones.
    fn send_attempts(&mut self, KeyedWrite { key, repository, action }: &KeyedWrite) -> Vec<Response> {
        let Self { workload, agent, random, .. } = self;
        let nodes: Vec<_> = (0..random.random_range(1..=2)).map(|_| workload.choose_node(random)).collect();
        let send_attempt = |node| {
            let remote =
                Remote { idempotency_key: Some(key), ..workload.create_remote(agent, &node, repository) };
            match action {
                Action::Create => remote.create_repository(&format!("default-{key}")),
                Action::Delete => remote.delete_repository(),
                Action::Undelete => remote.undelete_repository(),
                Action::Purge => remote.purge_repository(),
                Action::Rename(new_name) => remote.rename_repository(new_name),
                Action::UpdateRefs(transaction) => remote.post_transaction(transaction.clone()),
            }
        };
        thread::scope(|scope| {
            let threads: Vec<_> = nodes.into_iter().map(|node| scope.spawn(|| send_attempt(node))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a request does not panic")).collect()
        })
    }
}
