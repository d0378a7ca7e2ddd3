//! Faults in the rules by which this protocol saves log writes, messages and state.

use super::Expectation::{Stuck, Unsafe, UnsafeInScript};
use super::Mutation;

pub(super) const MUTATIONS: &[Mutation] = &[
    // A transaction that may still commit has an unknown outcome.
    Mutation {
        name: "delegation-times-out-as-refusal",
        expectation: Unsafe,
        substitutions: &[[
            "replication/delegation",
            "if progress.is_none() {",
            "proposal.transaction = None; if progress.is_none() {",
        ]],
    },
    Mutation {
        name: "settlement-reports-undecided-as-superseded",
        expectation: Unsafe,
        substitutions: &[[
            "replication/proposer",
            "Some(Resolution::Unknown) | None => UpdateOutcome::Unknown,",
            "Some(Resolution::Unknown) => UpdateOutcome::Unknown, None => UpdateOutcome::Superseded,",
        ]],
    },
    // Recent commits show the outcomes that the registers no longer do.
    Mutation {
        name: "later-commit-excludes-transaction",
        expectation: Unsafe,
        substitutions: &[[
            "replication/outcome",
            "other.get_read_version(name) < transaction.version",
            "true",
        ]],
    },
    Mutation {
        name: "earlier-commit-excludes-transaction",
        expectation: Unsafe,
        substitutions: &[[
            "replication/outcome",
            "transaction.get_read_version(name) < other.version",
            "true",
        ]],
    },
    Mutation {
        name: "peer-without-evidence-reports-outcome",
        expectation: Unsafe,
        substitutions: &[[
            "replication/outcome",
            "if resolution != Resolution::Unknown {\n            let",
            "if true { let",
        ]],
    },
    Mutation {
        name: "superseded-transaction-is-remembered",
        expectation: Unsafe,
        substitutions: &[["replication/learner", "if pending.is_committed {", "if true {"]],
    },
    Mutation {
        name: "commits-are-not-remembered",
        expectation: Stuck,
        substitutions: &[["replication/learner", "self.remember_commit(transaction);", ""]],
    },
    // A barrier reply names large transactions by id.
    Mutation {
        name: "unknown-vote-reference-is-ignored",
        expectation: Unsafe,
        substitutions: &[["replication/references", "None => return false,", "None => {}"]],
    },
    Mutation {
        name: "unknown-commit-reference-is-ignored",
        expectation: Unsafe,
        substitutions: &[["replication/references", "self.recent_commits.contains_large(*id)", "true"]],
    },
    Mutation {
        name: "commit-reference-omits-later-versions",
        expectation: Unsafe,
        substitutions: &[[
            "replication/references",
            "register.version == self.version",
            "register.version >= self.version",
        ]],
    },
    // A divergence stops the repository until it is resolved.
    Mutation {
        name: "reply-is-not-compared",
        expectation: UnsafeInScript("divergence"),
        substitutions: &[[
            "replication/catch_up",
            "self.committed.registers.find_divergences(&reply.registers).next();",
            "None;",
        ]],
    },
    Mutation {
        name: "reached-register-is-not-compared",
        expectation: UnsafeInScript("divergence"),
        substitutions: &[["replication/catch_up", "&& divergence.is_none()", "&& false"]],
    },
    Mutation {
        name: "promise-is-not-compared",
        expectation: UnsafeInScript("divergence"),
        substitutions: &[["replication/proposer", "return self.record_divergence(divergence);", ""]],
    },
    Mutation {
        name: "seat-copies-are-not-compared",
        expectation: UnsafeInScript("divergence"),
        substitutions: &[["replication/divergence", "if different.peek().is_some() {", "if false {"]],
    },
    Mutation {
        name: "seat-copy-omits-divergence",
        expectation: UnsafeInScript("divergence"),
        substitutions: &[[
            "replication/seat_copy",
            "divergence: self.divergence.clone(),",
            "divergence: None,",
        ]],
    },
    Mutation {
        name: "restart-forgets-divergence",
        expectation: UnsafeInScript("divergence"),
        substitutions: &[["replication/replica", "divergence: stored.divergence,", "divergence: None,"]],
    },
    Mutation {
        name: "resolution-drops-votes",
        expectation: UnsafeInScript("divergence"),
        substitutions: &[["replication/divergence", "== Status::Ready {", "== Status::Ahead {"]],
    },
    Mutation {
        name: "resolution-keeps-discarded-write",
        expectation: UnsafeInScript("divergence"),
        substitutions: &[[
            "replication/divergence",
            "values.extend(previous_values.clone());",
            "let _ = previous_values;",
        ]],
    },
    Mutation {
        name: "resolved-divergence-is-recorded",
        expectation: UnsafeInScript("divergence"),
        substitutions: &[[
            "replication/divergence",
            "is_known || divergence.is_resolved_in(&self.committed.registers)",
            "is_known",
        ]],
    },
    // Ballots order by epoch, and a new occupant copies no promises.
    Mutation {
        name: "ballots-order-by-round",
        expectation: UnsafeInScript("low-round-in-new-epoch"),
        substitutions: &[[
            "replication/ballot",
            "    pub epoch: Epoch,\n    pub round: u64,",
            "pub round: u64, pub epoch: Epoch,",
        ]],
    },
    Mutation {
        name: "occupant-copies-from-older-epoch",
        expectation: Unsafe,
        substitutions: &[[
            "simulation/membership",
            "machine.disk.durable.group.epoch >= since_epoch;",
            "true;",
        ]],
    },
    Mutation {
        name: "occupant-skips-votes",
        expectation: Unsafe,
        substitutions: &[["replication/seat_copy", "votes.extend(copy.votes.iter().cloned());", ""]],
    },
    // Promises stay in memory under a ceiling and a floor.
    Mutation {
        name: "restart-sets-no-floor",
        expectation: Unsafe,
        substitutions: &[[
            "replication/ballot",
            "floor: AtomicU64::new(stored_ceiling),",
            "floor: AtomicU64::new(0),",
        ]],
    },
    Mutation {
        name: "unload-sets-no-floor",
        expectation: Unsafe,
        substitutions: &[["replication/replica", "self.host.get_ballot_clock().raise_floor(floor);", ""]],
    },
    Mutation {
        name: "expiry-sets-no-floor",
        expectation: Unsafe,
        substitutions: &[[
            "replication/promises",
            "self.floor = self.floor.max(promise.ballot.round);",
            "self.floor = self.floor.max(if cutoff == Timestamp::MAX { promise.ballot.round } else { 0 });",
        ]],
    },
    // A prepared name covers its directory.
    Mutation {
        name: "promise-ignores-directories",
        expectation: Unsafe,
        substitutions: &[[
            "replication/promises",
            ".all(|(_, promise)| predicate(promise))",
            ".all(|(other, promise)| !name.covers_name(other.as_str()) || predicate(promise))",
        ]],
    },
    Mutation {
        name: "promise-ignores-descendants",
        expectation: Unsafe,
        substitutions: &[[
            "replication/promises",
            ".all(|(_, promise)| predicate(promise))",
            ".all(|(other, promise)| !other.covers_name(name.as_str()) || predicate(promise))",
        ]],
    },
    Mutation {
        name: "ballot-stays-held-while-in-use",
        expectation: Unsafe,
        substitutions: &[["replication/attempt", "self.held_ballots.remove_ballot(&prepared);", ""]],
    },
    // A write covers its directory.
    Mutation {
        name: "write-does-not-lift-descendants",
        expectation: Unsafe,
        substitutions: &[["replication/transaction", "if !self.removes_descendants {", "if false {"]],
    },
    Mutation {
        name: "absent-name-has-version-zero",
        expectation: Unsafe,
        substitutions: &[[
            "replication/registers",
            "register.version > self.get_version(name.as_str())",
            "register.version > self.get_register(name.as_str()).map_or(0, |own| own.version)",
        ]],
    },
    Mutation {
        name: "write-keeps-obsolete-descendants",
        expectation: Unsafe,
        substitutions: &[[
            "replication/registers",
            "register.version < version)",
            "register.version < version && register.value.is_some())",
        ]],
    },
    // Barrier replies are incremental.
    Mutation {
        name: "reply-after-gap-is-merged",
        expectation: Unsafe,
        substitutions: &[["replication/catch_up", "if reply.start > peer.received_sequence || (", "if ("]],
    },
    Mutation {
        name: "incremental-reply-needs-no-complete-one",
        expectation: UnsafeInScript("vote-before-cursor"),
        substitutions: &[[
            "replication/catch_up",
            "(reply.is_incremental && !peer.has_complete_report)",
            "false",
        ]],
    },
    Mutation {
        name: "digest-ignores-versions",
        expectation: Unsafe,
        substitutions: &[["replication/committed", "(value_bytes, seed)", "(value_bytes, seed & 0)"]],
    },
    Mutation {
        name: "equal-digest-omits-votes",
        expectation: Unsafe,
        substitutions: &[[
            "replication/catch_up",
            "let reply = BarrierReply {",
            "let votes = if is_equal { Vec::new() } else { votes };
                 let reply = BarrierReply {",
        ]],
    },
    Mutation {
        name: "cursor-outlives-occupant",
        expectation: Unsafe,
        substitutions: &[[
            "replication/catch_up",
            "if peer.merged_cursor.since_epoch != since_epoch {",
            "if false {",
        ]],
    },
    Mutation {
        name: "merge-reported-before-it-ends",
        expectation: Unsafe,
        substitutions: &[[
            "replication/catch_up",
            ".merged_barrier_id > sequence",
            ".received_barrier_id > sequence",
        ]],
    },
    // A reported register marks its transaction as committed.
    Mutation {
        name: "reported-vote-marks-commit",
        expectation: Unsafe,
        substitutions: &[[
            "replication/proposer",
            "votes.extend(promise.votes);",
            "promise.votes.iter().for_each(|vote| replica.mark_committed(vote.transaction.id));
                 votes.extend(promise.votes);",
        ]],
    },
    // A transaction carries no pack.
    Mutation {
        name: "votes-are-not-roots",
        expectation: Unsafe,
        substitutions: &[["simulation/objects", "| build_object_set(replica.collect_vote_oids())", ""]],
    },
    Mutation {
        name: "commit-skips-objects",
        expectation: Unsafe,
        substitutions: &[[
            "replication/learner",
            "if has_space &&",
            "if !pending.is_committed && has_space &&",
        ]],
    },
    Mutation {
        name: "merge-skips-objects",
        expectation: Unsafe,
        substitutions: &[[
            "replication/catch_up",
            "self.host.touch_objects(&oids);",
            "self.host.touch_objects(&oids) || self.catch_up.failure_count > 0;",
        ]],
    },
    // Background work restores an idle state.
    Mutation {
        name: "maintenance-does-not-settle",
        expectation: Stuck,
        substitutions: &[["replication/maintenance", "self.settle_transaction(&transaction, max_age);", ""]],
    },
    Mutation {
        name: "vacuum-skips-own-directory",
        expectation: Stuck,
        substitutions: &[[
            "replication/maintenance",
            "iterate_covering_names(first.as_str())",
            "refquorum_types::iterate_ancestors(first.as_str())",
        ]],
    },
];
