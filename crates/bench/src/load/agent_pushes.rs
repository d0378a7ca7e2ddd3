//! Builds the next push of an agent, either on demand or before the load starts.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::pushes::PreparedPush;
use super::{Branch, LoadOptions, Workload};
use crate::history::RefValue;
use crate::monorepo::{Change, Commit, draw_push_size};
use crate::protocol::RefUpdate;
use crate::random::{create_random, draw_zipf_rank};
use crate::run::{PhaseKind, count_threads};

const DELETION_PERCENT: u32 = 2;
const FORCED_UPDATE_PERCENT: u32 = 5;
/// The expected push count of an agent is the mean of this many simulated runs.
const SIMULATED_RUN_COUNT: usize = 16;
const MAX_AGENT_DRAW_COUNT: usize = 256;
pub(super) const PUSHES_PER_BUILDER_SECOND: f64 = 1500.0;

/// Draws agents by Zipf's law until `try_claim` accepts one.
pub(super) fn draw_agent(
    random: &mut SmallRng,
    agent_count: usize,
    try_claim: impl FnMut(&usize) -> bool,
) -> Option<usize> {
    std::iter::repeat_with(|| draw_zipf_rank(random, agent_count)).take(MAX_AGENT_DRAW_COUNT).find(try_claim)
}

/// Estimates each agent's share of `push_count` pushes, if an agent is busy for `busy_count` pushes.
/// Each estimate is one standard deviation above the mean, so that few agents exceed theirs.
fn estimate_push_counts(
    random: &mut SmallRng,
    agent_count: usize,
    push_count: usize,
    busy_count: usize,
) -> Vec<usize> {
    let (mut push_counts, mut idle_indexes) = (vec![0usize; agent_count], vec![0; agent_count]);
    for push_index in 0..push_count * SIMULATED_RUN_COUNT {
        if let Some(agent) = draw_agent(random, agent_count, |agent| idle_indexes[*agent] <= push_index) {
            push_counts[agent] += 1;
            idle_indexes[agent] = push_index + busy_count;
        }
    }
    let means = push_counts.into_iter().map(|count| count as f64 / SIMULATED_RUN_COUNT as f64);
    means.map(|mean| (mean + mean.sqrt()).round() as usize).collect()
}

/// A push, and its commit unless it is a deletion.
type AgentPush = (PreparedPush, Option<Arc<Commit>>);

pub(super) struct PushBuilder<'a> {
    workload: &'a Workload<'a>,
    options: &'a LoadOptions,
    /// The prebuilt pushes of each agent. The old value of each is the new value of the previous one.
    prebuilt_pushes: Vec<Mutex<VecDeque<AgentPush>>>,
}

impl<'a> PushBuilder<'a> {
    pub fn new(workload: &'a Workload<'a>, options: &'a LoadOptions) -> Self {
        Self {
            workload,
            options,
            prebuilt_pushes: workload.agents.iter().map(|_| Mutex::default()).collect(),
        }
    }

    /// Builds the pushes of `--prebuild`. About `busy_count` agents have a queued push at any time.
    pub fn prebuild_pushes(&self, busy_count: usize) -> Result<()> {
        let Workload { run, agents, shard, .. } = self.workload;
        let push_count = (self.options.push_rate * self.options.prebuild_duration.as_secs_f64()) as usize;
        if push_count == 0 {
            return Ok(());
        }
        run.begin_phase(PhaseKind::Unmeasured, "prebuild");
        let mut random = create_random(run.seed, "prebuilt counts", shard.index as u64);
        let push_counts = estimate_push_counts(&mut random, agents.len(), push_count, busy_count);
        let thread_count = count_threads(push_count as f64, PUSHES_PER_BUILDER_SECOND);
        std::thread::scope(|scope| {
            for first_index in 0..thread_count {
                let counts = push_counts.iter().enumerate().skip(first_index).step_by(thread_count);
                scope.spawn(|| {
                    counts
                        .take_while(|_| run.check_interrupt().is_ok())
                        .for_each(|(agent_index, count)| self.prebuild_agent(agent_index, *count))
                });
            }
        });
        run.check_interrupt()
    }

    fn prebuild_agent(&self, agent_index: usize, push_count: usize) {
        let agent = &self.workload.agents[agent_index];
        let mut random = create_random(self.workload.run.seed, "prebuilt", agent.ref_index as u64);
        let mut old = self.workload.get_ref(agent).get_history().get_current();
        let mut tip = self.workload.find_tip(agent);
        let build_next = |_| {
            let (push, commit) = self.build_push(agent, old, tip.take(), &mut random);
            (old, tip) = (push.new, commit.clone());
            (push, commit)
        };
        *self.prebuilt_pushes[agent_index].lock() = (0..push_count).map(build_next).collect();
    }

    /// Returns a push from the current value of the agent's branch.
    pub fn take_next_push(&self, agent_index: usize, random: &mut SmallRng) -> PreparedPush {
        let agent = &self.workload.agents[agent_index];
        let old = self.workload.get_ref(agent).get_history().get_current();
        // After a failed push, the prebuilt ones that follow it are never sent.
        let prebuilt = self.prebuilt_pushes[agent_index].lock().pop_front_if(|(push, _)| push.old == old);
        let (push, commit) = prebuilt.unwrap_or_else(|| {
            self.build_push(agent, old, old.and_then(|oid| agent.find_commit(oid)), random)
        });
        commit.into_iter().for_each(|commit| agent.add_commit(commit));
        push
    }

    /// `tip` is the commit of `old`, if it is in memory.
    fn build_push(
        &self,
        agent: &Branch,
        old: RefValue,
        tip: Option<Arc<Commit>>,
        random: &mut SmallRng,
    ) -> AgentPush {
        let (workload, name) = (self.workload, &self.workload.get_ref(agent).name);
        let percentile = random.random_range(0..100);
        if old.is_some() && percentile < DELETION_PERCENT {
            return (PreparedPush::new(RefUpdate { name, old, new: None }, &[]), None);
        }
        // A forced update and a creation start from main.
        let is_forced = percentile < DELETION_PERCENT + FORCED_UPDATE_PERCENT;
        let parent = tip.filter(|_| !is_forced).unwrap_or_else(|| workload.get_main_tip());
        // An agent works in two directories.
        let directory_seed = agent.ref_index as u64 + random.random_range(0..2) * 7919;
        let change = Change { directory_seed, size: draw_push_size(random).min(self.options.max_push_size) };
        let (commit, pack) = workload.monorepo.build_pack(&parent, change, random);
        (PreparedPush::new(RefUpdate { name, old, new: Some(commit.oid) }, &pack), Some(commit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_the_estimate_of_an_agent_by_its_busy_time() {
        let push_counts = estimate_push_counts(&mut create_random(3, "counts", 0), 1000, 10_000, 100);
        assert!((12_000..14_000).contains(&push_counts.iter().sum::<usize>()), "{push_counts:?}");
        assert!((100..=110).contains(&push_counts[0]) && push_counts[999] < 20, "{push_counts:?}");
    }
}
