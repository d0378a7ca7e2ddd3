//! Faults around the replication protocol that the simulation must detect.

use refquorum_simulation::mutation::Mutation;

pub const MUTATIONS: &[Mutation] = &[];
