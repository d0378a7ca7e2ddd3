//! Decides whether the operations on one object are linearizable.
//!
//! The search visits invocations and responses in time order, and keeps every configuration that the
//! prefix allows: a state, and the pending operations that have taken effect. A response discards the
//! configurations in which its operation has not.

use std::collections::{BTreeSet, HashSet};
use std::hash::Hash;

use crate::history::Time;

/// A larger search is reported as a failure, never as a pass.
const MAX_CONFIGURATION_COUNT: usize = 200_000;

/// One operation with its result, as a partial function of the state.
pub trait Step: PartialEq {
    type State: Clone + Default + Eq + Hash + std::fmt::Debug;

    /// Returns the next state, or `None` if the result is impossible in `state`.
    fn apply_step(&self, state: &Self::State) -> Option<Self::State>;

    fn is_read(&self) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obligation {
    /// Takes effect once between `start` and `end`.
    Required,
    /// Takes effect at most once, at any time after `start`.
    Optional,
    /// A read that constrains nothing. The search reports whether it was possible.
    Query,
}

pub struct Entry<S> {
    /// Identifies the operation to the caller.
    pub operation_index: usize,
    pub start: Time,
    pub end: Time,
    pub step: S,
    pub obligation: Obligation,
}

#[derive(Debug)]
pub struct SearchFailure {
    pub operation_index: usize,
    pub reason: String,
}

/// A state and the indexes of the pending entries that have taken effect.
type Configuration<S> = (<S as Step>::State, BTreeSet<usize>);

struct Search<'a, S: Step> {
    entries: &'a [Entry<S>],
    /// In the order of invocation.
    pending_indexes: Vec<usize>,
    configurations: HashSet<Configuration<S>>,
    possible_queries: HashSet<usize>,
}

/// Returns the `operation_index` of every query that was possible.
pub fn check_entries<S: Step>(entries: &[Entry<S>]) -> Result<HashSet<usize>, SearchFailure> {
    let mut events = Vec::new();
    for (index, entry) in entries.iter().enumerate() {
        events.push((entry.start, false, index));
        if entry.obligation != Obligation::Optional {
            events.push((entry.end, true, index));
        }
    }
    events.sort_unstable();
    let mut search = Search {
        entries,
        pending_indexes: Vec::new(),
        configurations: HashSet::from([Default::default()]),
        possible_queries: HashSet::new(),
    };
    for (_, is_response, index) in events {
        if is_response {
            let operation_index = entries[index].operation_index;
            search.finish_entry(index).map_err(|reason| SearchFailure { operation_index, reason })?;
        } else {
            search.pending_indexes.push(index);
        }
    }
    Ok(search.possible_queries)
}

impl<S: Step> Search<'_, S> {
    fn finish_entry(&mut self, index: usize) -> Result<(), String> {
        let configurations = self.expand_configurations(index)?;
        self.pending_indexes.retain(|pending_index| *pending_index != index);
        if self.entries[index].obligation == Obligation::Query {
            return Ok(());
        }
        let remove_entry = |(state, applied): &Configuration<S>| {
            let mut applied = applied.clone();
            applied.remove(&index).then(|| (state.clone(), applied))
        };
        self.configurations = configurations.iter().filter_map(remove_entry).collect();
        if self.configurations.is_empty() {
            let states: BTreeSet<_> = configurations.iter().map(|(state, _)| format!("{state:?}")).collect();
            return Err(format!("the only possible states were {}", Vec::from_iter(states).join(", ")));
        }
        self.retire_optional_entries();
        Ok(())
    }

    /// Applies pending entries in every order, until `target_index` has taken effect. The remaining entries
    /// stay pending, so their orders are tried at a later response.
    fn expand_configurations(&mut self, target_index: usize) -> Result<HashSet<Configuration<S>>, String> {
        let mut visited = HashSet::new();
        let mut stack: Vec<_> = self.configurations.iter().cloned().collect();
        while let Some(mut configuration) = stack.pop() {
            self.apply_reads(&mut configuration);
            if !visited.insert(configuration.clone()) || configuration.1.contains(&target_index) {
                continue;
            }
            if visited.len() > MAX_CONFIGURATION_COUNT {
                return Err(format!("the search exceeded {MAX_CONFIGURATION_COUNT} configurations"));
            }
            let (state, applied) = &configuration;
            // Equal optional steps are interchangeable, so only the earliest is tried.
            let mut optional_steps = Vec::new();
            for index in self.pending_indexes.iter().filter(|index| !applied.contains(index)) {
                let Entry { step, obligation, .. } = &self.entries[*index];
                let Some(next_state) = step.apply_step(state).filter(|_| !step.is_read()) else { continue };
                if *obligation == Obligation::Optional {
                    if optional_steps.contains(&step) {
                        continue;
                    }
                    optional_steps.push(step);
                }
                stack.push((next_state, applied.iter().chain([index]).copied().collect()));
            }
        }
        Ok(visited)
    }

    /// A read changes nothing, so applying it as early as possible excludes no order.
    fn apply_reads(&mut self, (state, applied): &mut Configuration<S>) {
        for index in &self.pending_indexes {
            let entry = &self.entries[*index];
            if entry.step.is_read() && entry.step.apply_step(state).is_some() {
                match entry.obligation {
                    Obligation::Query => self.possible_queries.insert(entry.operation_index),
                    _ => applied.insert(*index),
                };
            }
        }
    }

    /// Forgets the optional entries that have taken effect in every configuration.
    fn retire_optional_entries(&mut self) {
        let retired_indexes: Vec<_> = self
            .pending_indexes
            .extract_if(.., |index| {
                self.entries[*index].obligation == Obligation::Optional
                    && self.configurations.iter().all(|(_, applied)| applied.contains(index))
            })
            .collect();
        for index in retired_indexes {
            let remove_entry = |(state, mut applied): Configuration<S>| {
                applied.remove(&index);
                (state, applied)
            };
            self.configurations = self.configurations.drain().map(remove_entry).collect();
        }
    }
}
