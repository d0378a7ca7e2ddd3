//! Overwrites refs by force, and lists, fetches and restores their earlier values through random nodes.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use ureq::Agent;

use super::{Workload, create_transaction};
use crate::history::Transaction;
use crate::http::create_agent;

/// After this many values, a client moves to a new ref, so that only the history retains the earlier ones.
const VALUES_PER_REF: usize = 24;

pub struct HistoryClient<'a> {
    workload: &'a Workload<'a>,
    agent: Agent,
    random: StdRng,
    index: usize,
    ref_index: usize,
}

impl<'a> HistoryClient<'a> {
    pub fn new(workload: &'a Workload<'a>, index: usize) -> Self {
        Self {
            workload,
            agent: create_agent(),
            random: workload.create_random("history", index),
            index,
            ref_index: 0,
        }
    }

    /// Returns the delay before the next action.
    pub fn run_action(&mut self) -> Duration {
        self.send_requests();
        Duration::from_millis(self.random.random_range(10..50))
    }

    /// Returns `None` if the chosen action lacks a value or an answer.
    fn send_requests(&mut self) -> Option<()> {
        let Self { workload, agent, random, index, ref_index } = self;
        let choice = random.random_range(0..40);
        let uses_earlier_ref = choice >= 22 && random.random();
        let chosen_index = if uses_earlier_ref { random.random_range(..=*ref_index) } else { *ref_index };
        let name = format!("refs/heads/history/{index}/{chosen_index}");
        let values = workload.retained_values.lock().get(&name).cloned().unwrap_or_default();
        let node = workload.choose_node(random);
        let remote = workload.create_remote(agent, &node, &workload.history_repository);
        let read_value = || remote.look_up_ref(&name).find_ref_value(&name);
        match choice {
            0..20 => {
                let commit = workload.commits.create_commit(random, None, 100);
                let transaction = create_transaction(&name, read_value()?, Some(commit.oid.clone()));
                if remote.push_refs(transaction, &commit.pack).is_success() {
                    workload.retained_values.lock().entry(name).or_default().push(commit.oid);
                    *ref_index += usize::from(values.len() + 1 == VALUES_PER_REF);
                }
            }
            20..22 => _ = remote.push_refs(create_transaction(&name, Some(read_value()??), None), &[]),
            22..29 => {
                let old_oid = read_value()?;
                let new_oid = values.choose(random).filter(|oid| Some(*oid) != old_oid.as_ref())?;
                let transaction = create_transaction(&name, old_oid, Some(new_oid.clone()));
                remote.post_transaction(Transaction { reuses_objects: true, ..transaction });
            }
            29..33 => _ = remote.fetch_closure(&name, values.choose(random)?, false),
            33..39 => _ = remote.read_history(&name, random.random_range(3..=VALUES_PER_REF)),
            _ => remote.collect_expired_garbage(),
        }
        Some(())
    }
}
