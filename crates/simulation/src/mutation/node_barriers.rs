//! Faults in the safety conditions of the barriers per node pair.

use super::Expectation::{Unsafe, UnsafeInScript};
use super::Mutation;

const CORE: &str = "replication/node_barriers/mod";
const BASELINE: &str = "replication/node_barriers/baseline";
const CHANGE_LOG: &str = "replication/node_barriers/change_log";

const fn build_mutation(name: &'static str, substitutions: &'static [[&'static str; 3]]) -> Mutation {
    Mutation { name, expectation: Unsafe, substitutions }
}

/// The fault needs an order of events that only the script `node-pairs` reaches often.
const fn build_rare_mutation(name: &'static str, substitutions: &'static [[&'static str; 3]]) -> Mutation {
    Mutation { name, expectation: UnsafeInScript("node-pairs"), substitutions }
}

pub(super) const MUTATIONS: &[Mutation] = &[
    // The request is sent after the read arrives.
    build_mutation(
        "read-shares-request-in-flight",
        &[[CORE, "previous_id: self.last_id.counter,", "previous_id: link.answered_id,"]],
    ),
    build_rare_mutation(
        "node-reply-from-before-restart-counts",
        &[[CORE, "reply.id.run != self.last_id.run || ", ""]],
    ),
    // Every change is recorded.
    build_mutation(
        "vote-is-not-recorded",
        &[["replication/replica", "if is_change {", "if is_change && digest.is_some() {"]],
    ),
    build_mutation(
        "merge-is-not-recorded",
        &[[
            "replication/replica",
            "!matches!(record, Record::Cursor { .. })",
            "matches!(record, Record::Vote { .. })",
        ]],
    ),
    build_mutation("summary-ignores-votes", &[["replication/replica", "!self.pending.has_votes() && ", ""]]),
    build_mutation(
        "truncated-reply-counts",
        &[[CHANGE_LOG, "is_truncated: end != self.end", "is_truncated: false"]],
    ),
    // The reply covers epochs.
    build_mutation(
        "node-reply-ignores-epoch",
        &[[CORE, "reply.epochs.binary_search(&(repository.group, epoch)).is_ok()", "true"]],
    ),
    // A repository stays marked until it is merged.
    build_mutation("own-change-removes-any-mark", &[[CORE, "|_, mark| mark == summary", "|_, _| true"]]),
    build_mutation("own-vote-removes-mark", &[[CORE, "if summary != Summary::Unsettled {", "if true {"]]),
    build_mutation("own-vote-prevents-mark", &[[CORE, "if summary != Summary::Unsettled && ", "if "]]),
    build_mutation(
        "mark-is-not-compared",
        &[[
            "replication/reader",
            "mark.matches_digest(replica.get_digest())",
            "mark != crate::Summary::Unsettled",
        ]],
    ),
    build_rare_mutation(
        "older-reply-replaces-marks",
        &[[
            CORE,
            "Some(cursor) if end.counter <= cursor.counter => {}",
            "Some(cursor) if end.counter <= cursor.counter => reply.changes.drain(..).for_each(|(id, summary)| self.record_report(peer, id, summary)),",
        ]],
    ),
    build_rare_mutation(
        "scan-replaces-marks",
        &[[BASELINE, "self.marks.get_mark(&repository, peer).is_none()", "true"]],
    ),
    build_rare_mutation(
        "mark-limit-keeps-baselines",
        &[[CORE, "self.links.values_mut().for_each(Link::discard_baselines);", ""]],
    ),
    // After a gap or a restart, a new baseline is needed.
    build_mutation(
        "eviction-is-no-gap",
        &[[CHANGE_LOG, "self.evicted_position = position;", "_ = position;"]],
    ),
    build_mutation("peer-restart-is-no-gap", &[[CORE, "cursor.run == reply.start.run && ", ""]]),
    build_mutation("gap-keeps-baselines", &[[CORE, "link.discard_baselines();", ""]]),
    build_rare_mutation(
        "gap-keeps-scan",
        &[
            [CORE, "self.scan_id = None;", ""],
            [
                BASELINE,
                "link.baselines.get_mut(&request.group)",
                "Some(link.baselines.entry(request.group).or_insert(Baseline { epoch: request.epoch, is_complete: false, scanned_until: None, remaining_miss_count: 0 }))",
            ],
        ],
    ),
    build_rare_mutation(
        "scan-precedes-cursor",
        &[
            [BASELINE, ".filter(|link| link.cursor.is_some())", ""],
            [
                CORE,
                "link.cursor = Some(end);\n                link.discard_baselines();",
                "if link.cursor.replace(end).is_some() { link.discard_baselines(); }",
            ],
        ],
    ),
    build_mutation(
        "first-page-completes-baseline",
        &[[BASELINE, "baseline.is_complete = page.next_start.is_none();", "baseline.is_complete = true;"]],
    ),
    build_rare_mutation(
        "baseline-outlives-gap-during-barrier",
        &[[CORE, ".is_some_and(|baseline| baseline.is_complete_in(epoch))", ".is_none_or(|_| true)"]],
    ),
];
