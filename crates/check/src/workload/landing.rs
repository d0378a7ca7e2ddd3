//! Lands changes on one branch through both routes, repeats the requests, and pushes to the branch directly.

use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use rand::RngExt;
use rand::rngs::StdRng;
use ureq::Agent;

use super::{MAIN_BRANCH, Workload, create_transaction};
use crate::client::Remote;
use crate::history::{Change, Response, Transaction};
use crate::http::create_agent;
use crate::landing::{create_change, create_direct_push};

const MAX_REPETITION_COUNT: usize = 3;

pub struct LandingClient<'a> {
    workload: &'a Workload<'a>,
    agent: Agent,
    random: StdRng,
    index: usize,
    /// May land on the branch, and write `source_branch`.
    token: String,
    source_branch: String,
}

impl<'a> LandingClient<'a> {
    pub fn new(workload: &'a Workload<'a>, index: usize) -> Result<Self> {
        let (agent, source_branch) = (create_agent(), format!("refs/heads/sources/{index}"));
        let token = workload
            .create_remote(&agent, &workload.get_node(index), &workload.landing_repository)
            .issue_landing_token(&source_branch, MAIN_BRANCH)
            .map_err(|response| anyhow!("cannot issue a token: {response:?}"))?;
        Ok(Self {
            workload,
            agent,
            random: workload.create_random("landing", index),
            index,
            token,
            source_branch,
        })
    }

    /// Returns the delay before the next action.
    pub fn run_action(&mut self) -> Duration {
        let base_oid = self.workload.landing_base.lock().clone();
        let result = match base_oid.filter(|_| self.random.random_ratio(3, 4)) {
            Some(base_oid) => self.land_change(&base_oid),
            None => self.push_directly(),
        };
        Duration::from_millis(self.random.random_range(if result.is_some() { 0..100 } else { 100..200 }))
    }

    /// Returns `None` if a request has failed.
    fn push_directly(&mut self) -> Option<()> {
        let (workload, node) = (self.workload, self.workload.get_node(self.index));
        let remote = workload.create_remote(&self.agent, &node, &workload.landing_repository);
        let old_oid = remote.look_up_ref(MAIN_BRANCH).find_ref_value(MAIN_BRANCH)?;
        let (transaction, pack) = create_direct_push(&mut self.random, MAIN_BRANCH, old_oid);
        let new_oid = transaction.updates[0].new_oid.clone();
        remote.push_refs(transaction, &pack).is_success().then(|| *workload.landing_base.lock() = new_oid)
    }

    /// Returns `None` if a request has failed.
    fn land_change(&mut self, base_oid: &str) -> Option<()> {
        let Self { workload, agent, random, index, token, source_branch } = self;
        let (workload, agent, token, node) = (*workload, &*agent, &**token, workload.get_node(*index));
        let remote = Remote { token, ..workload.create_remote(agent, &node, &workload.landing_repository) };
        let size_range = if random.random_ratio(1, 64) { 130_000..700_000 } else { 0..3000 };
        let content_size = random.random_range(size_range);
        let (change, pack) = create_change(random, MAIN_BRANCH, base_oid, content_size);
        let is_stored = random.random_ratio(1, 3);
        if is_stored {
            let old_oid = remote.look_up_ref(source_branch).find_ref_value(source_branch)?;
            let transaction = create_transaction(source_branch, old_oid, Some(change.source_oid.clone()));
            remote
                .push_refs(Transaction { reuses_objects: true, ..transaction }, &pack)
                .is_success()
                .then_some(())?;
        }
        let change = Change { key: (is_stored && random.random()).then(|| change.message.clone()), ..change };
        let send_attempt = |node, is_push: bool| {
            let remote = Remote { node: &node, ..remote };
            match !is_stored || is_push && change.key.is_none() {
                true => remote.push_change(&change, &pack),
                false => remote.post_change(&change),
            }
        };

        let duplicate = random.random_ratio(1, 4).then(|| (workload.choose_node(random), random.random()));
        let mut response = thread::scope(|scope| {
            duplicate.map(|(node, is_push)| scope.spawn(move || send_attempt(node, is_push)));
            send_attempt(node.clone(), random.random())
        });
        // Some failures are final, because a later success would hide an effect of theirs.
        for _ in 0..MAX_REPETITION_COUNT {
            if !random.random_ratio(if response.is_indefinite() { 3 } else { 1 }, 4) {
                break;
            }
            thread::sleep(Duration::from_millis(random.random_range(0..100)));
            response = send_attempt(workload.choose_node(random), random.random());
        }
        let Response::Landed(oid) = response else { return None };
        let node = workload.choose_node(random);
        let remote = Remote { node: &node, ..remote };
        match random.random_range(0..16) {
            0 => remote.collect_garbage(),
            1..3 => remote.fetch_closure(MAIN_BRANCH, &oid, true),
            _ => remote.look_up_ref(MAIN_BRANCH),
        };
        Some(())
    }
}
