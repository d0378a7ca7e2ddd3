//! Faults in the rules of endorsements, and the designs that `journal/endorsements.md` rejects.

use super::Expectation::{Stuck, Unsafe, UnsafeInScript};
use super::Mutation;

const MODULE: &str = "replication/endorsement";
const IS_CONFIRMED: &str = "let is_confirmed = proposal.confirmed_id == Some(transaction.id);";
const HAS_MAJORITY: &str = "endorsers.count_seats() >= QUORUM_SIZE";
/// Each acceptor votes if its own check passes.
const CHECK_IN_ACCEPTOR: [&str; 3] =
    [MODULE, HAS_MAJORITY, "endorsers.contains_seat(self.own_seat.unwrap())"];
/// The violation must then concern a revocation, an erasure, a rename or a purge.
const IGNORE_PREREQUISITES: [&str; 3] = ["simulation/endorsements", "(prerequisites != 0)", "false"];

pub(super) const MUTATIONS: &[Mutation] = &[
    // Only three endorsements or a vote confirm a transaction.
    Mutation {
        name: "endorsement-quorum-is-two",
        expectation: Unsafe,
        substitutions: &[[MODULE, HAS_MAJORITY, "endorsers.count_seats() >= 2"], IGNORE_PREREQUISITES],
    },
    Mutation {
        name: "endorsement-omitted-for-coordinator-vote",
        expectation: Unsafe,
        substitutions: &[
            [
                MODULE,
                "self.insert_waiting_message(own_seat,",
                "self.local_messages.push_back(message.submission.clone().into_message(true)); self.insert_waiting_message(own_seat,",
            ],
            IGNORE_PREREQUISITES,
        ],
    },
    Mutation {
        name: "endorsement-omitted-for-retry",
        expectation: Unsafe,
        substitutions: &[
            [MODULE, IS_CONFIRMED, "let is_confirmed = proposal.transaction.is_some();"],
            IGNORE_PREREQUISITES,
        ],
    },
    Mutation {
        name: "endorsement-omitted-for-delegate",
        expectation: Unsafe,
        substitutions: &[
            [
                MODULE,
                "let (id, mut is_endorsed)",
                "if let Submission::Delegate { delegate, transaction } = message.submission.clone() { \
                 self.handle_delegation(delegate, transaction); } let (id, mut is_endorsed)",
            ],
            IGNORE_PREREQUISITES,
        ],
    },
    Mutation {
        name: "endorsement-omitted-after-advertisement",
        expectation: Unsafe,
        substitutions: &[
            [MODULE, "let is_confirmed = ", "let is_confirmed = self.reads.last_barrier_at.is_some() || "],
            IGNORE_PREREQUISITES,
        ],
    },
    Mutation {
        name: "endorsement-omitted-for-attachment",
        expectation: Unsafe,
        substitutions: &[
            ["simulation/network", "!matches!(message, Message::Unconfirmed(_))", "true"],
            IGNORE_PREREQUISITES,
        ],
    },
    Mutation {
        name: "endorsement-outlasts-epoch",
        expectation: UnsafeInScript("endorsements-of-two-epochs"),
        substitutions: &[[MODULE, "self.endorsers.clear();", ""]],
    },
    // The checks of an endorser.
    Mutation {
        name: "endorsement-of-coordinator-is-unchecked",
        expectation: Unsafe,
        substitutions: &[
            [MODULE, "!self.can_endorse(&message, &mut reservation)", "false"],
            IGNORE_PREREQUISITES,
        ],
    },
    Mutation {
        name: "endorsement-ignores-vote-for-root",
        expectation: UnsafeInScript("update-after-voted-rename"),
        substitutions: &[[MODULE, " && !self.pending.has_vote_for_name(name)", ""]],
    },
    Mutation {
        name: "endorsement-ignores-newer-root",
        expectation: UnsafeInScript("update-after-applied-rename"),
        substitutions: &[[MODULE, "!is_newer && ", ""]],
    },
    Mutation {
        name: "endorsement-ignores-erasure",
        expectation: Unsafe,
        substitutions: &[["simulation/host", "machine.invalidations.erasure_count <= erasure_count", "true"]],
    },
    Mutation {
        name: "endorsement-ignores-prerequisites",
        expectation: Unsafe,
        substitutions: &[["simulation/host", "prerequisites & !machine.disk.current.objects == 0", "true"]],
    },
    Mutation {
        name: "endorsement-retry-skips-verification",
        expectation: Unsafe,
        substitutions: &[[MODULE, "into_message(!is_stored)", "into_message(request.is_none())"]],
    },
    // An objection proves nothing, and waiting messages expire.
    Mutation {
        name: "endorsement-failure-omits-settlement",
        expectation: Unsafe,
        substitutions: &[[MODULE, "proposal.withdrawn_transaction = proposal.transaction.take();", ""]],
    },
    Mutation {
        name: "endorsement-wait-never-expires",
        expectation: Stuck,
        substitutions: &[[MODULE, "self.now < waiting.received_at + self.settings.request_timeout", "true"]],
    },
    // Rejected designs.
    Mutation {
        name: "endorsement-replaced-by-acceptor-check",
        expectation: Unsafe,
        substitutions: &[CHECK_IN_ACCEPTOR, IGNORE_PREREQUISITES],
    },
    Mutation {
        name: "endorsement-replaced-by-ballot-floor",
        expectation: Unsafe,
        substitutions: &[
            CHECK_IN_ACCEPTOR,
            [
                MODULE,
                "match is_endorsed {",
                "if !is_endorsed { self.promises.forget_promises(Timestamp::MAX); } match is_endorsed {",
            ],
            IGNORE_PREREQUISITES,
        ],
    },
    Mutation {
        name: "endorsement-recovery-drops-single-vote",
        expectation: Unsafe,
        substitutions: &[[
            "replication/recovery",
            "votes.dedup_by_key(|vote| vote.transaction.id);",
            "let ids: Vec<_> = votes.iter().map(|vote| vote.transaction.id).collect(); \
             votes.retain(|vote| ids.iter().filter(|id| **id == vote.transaction.id).count() > 1); \
             votes.dedup_by_key(|vote| vote.transaction.id);",
        ]],
    },
];
