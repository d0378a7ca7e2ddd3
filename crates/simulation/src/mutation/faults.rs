//! Faults that are known to break per-ref Paxos with overlapping names.

use super::Expectation::{Harmless, Unsafe, UnsafeInScript};
use super::Mutation;

pub(super) const MUTATIONS: &[Mutation] = &[
    Mutation {
        name: "recovery-does-not-widen",
        expectation: Unsafe,
        substitutions: &[[
            "replication/attempt",
            "is_covered(&proposal.names, name))",
            "true)",
        ]],
    },
    Mutation {
        name: "recovery-widens-by-overlap",
        expectation: Unsafe,
        substitutions: &[[
            "replication/attempt",
            "is_covered(&proposal.names, name))",
            "proposal.names.iter().any(|other| other.overlaps_name(name)))",
        ]],
    },
    Mutation {
        name: "accept-skips-ready-check",
        expectation: Unsafe,
        substitutions: &[[
            "replication/learner",
            "match transaction.get_status(&self.committed.registers) {",
            "let status = transaction.get_status(&self.committed.registers);
                 match if status == Status::Ahead && !pending.is_committed { Status::Ready } else { status } {",
        ]],
    },
    Mutation {
        name: "commit-skips-ready-check",
        expectation: Unsafe,
        substitutions: &[[
            "replication/learner",
            "match transaction.get_status(&self.committed.registers) {",
            "let status = transaction.get_status(&self.committed.registers);
                 match if status == Status::Ahead && pending.is_committed { Status::Ready } else { status } {",
        ]],
    },
    Mutation {
        name: "accept-skips-objects",
        expectation: Unsafe,
        substitutions: &[[
            "replication/learner",
            "if has_space &&",
            "if pending.is_committed && has_space &&",
        ]],
    },
    Mutation {
        name: "relayed-accept-skips-verification",
        expectation: Unsafe,
        substitutions: &[[
            "replication/acceptor",
            "pending.has_original_accept |= !is_relayed;",
            "pending.has_original_accept |= !is_relayed || true;",
        ]],
    },
    Mutation {
        name: "attachment-skips-prerequisites",
        expectation: Unsafe,
        substitutions: &[[
            "simulation/network",
            "if prerequisites & !machine.disk.current.objects == 0 {",
            "if true {",
        ]],
    },
    Mutation {
        name: "accept-checks-ballot-before-fetch",
        expectation: Unsafe,
        substitutions: &[
            [
                "replication/acceptor",
                "if !self.promises.allows_ballot(vote.transaction.iterate_names(), ballot) {",
                "if false {",
            ],
            [
                "replication/acceptor",
                "if pending.open_accept.is_none_or(",
                "if self.promises.allows_ballot(transaction.iterate_names(), ballot) && pending.open_accept.is_none_or(",
            ],
        ],
    },
    Mutation {
        name: "repeated-vote-keeps-old-ballot",
        expectation: Unsafe,
        substitutions: &[[
            "replication/pending",
            "pending.vote = Some((vote.ballot, sequence));",
            "pending.vote.get_or_insert((vote.ballot, sequence));",
        ]],
    },
    Mutation {
        name: "ballot-reused-after-timeout",
        expectation: Unsafe,
        substitutions: &[[
            "replication/proposer",
            "self.proposals.remove_proposal(&mut proposal);",
            "self.proposals.remove_proposal(&mut proposal);
                 if let Phase::Accepting { prepared } = &proposal.phase { self.held_ballots.insert_ballot(prepared.clone()); }",
        ]],
    },
    Mutation {
        name: "ballot-held-before-recovery-ends",
        expectation: Unsafe,
        substitutions: &[[
            "replication/attempt",
            "self.start_phase(proposal, Phase::Recovering {",
            "self.held_ballots.insert_ballot(prepared.clone());
                 self.start_phase(proposal, Phase::Recovering {",
        ]],
    },
    Mutation {
        name: "locks-ignore-overlap",
        expectation: Harmless,
        substitutions: &[[
            "replication/proposal",
            ".any(is_ahead);",
            ".any(|other| other.names == proposal.names && is_ahead(other));",
        ]],
    },
    Mutation {
        name: "promise-precedes-ceiling-sync",
        expectation: Unsafe,
        substitutions: &[[
            "replication/acceptor",
            "self.send_when_durable(ceiling_position,",
            "self.send_when_durable(LogPosition::default(),",
        ]],
    },
    Mutation {
        name: "vote-precedes-sync",
        expectation: Unsafe,
        substitutions: &[[
            "replication/replica",
            "|(position, _)| *position <= durable_position",
            "|_| true",
        ]],
    },
    Mutation {
        name: "vote-does-not-sync-earlier-changes",
        expectation: Unsafe,
        substitutions: &[
            [
                "simulation/disk",
                "self.durable.apply_entry(&entry);",
                "match &entry {
                 Entry::Records { digest: Some(_), is_import: false, .. } if !self.current.votes.is_empty() => self.durable.position.0 += 1,
                 _ => self.durable.apply_entry(&entry), }",
            ],
            [
                "simulation/node",
                "self.checker.check_objects(node, &machine.disk.current, &self.graph);\n        self.start_count",
                "self.start_count",
            ],
        ],
    },
    Mutation {
        name: "reader-ignores-votes",
        expectation: Unsafe,
        substitutions: &[[
            "replication/reader",
            "if self.pending.by_id.is_empty() {",
            "if true {",
        ]],
    },
    Mutation {
        name: "reader-ignores-own-votes",
        expectation: Unsafe,
        substitutions: &[[
            "replication/reader",
            "if is_own { pending.get_vote_sequence() }",
            "if is_own { None }",
        ]],
    },
    Mutation {
        name: "promise-reads-registers-before-votes",
        expectation: Unsafe,
        substitutions: &[[
            "replication/acceptor",
            "let promise = Promise {",
            "let versions = versions.filter(|(name, ..)| self.committed.registers.0[name].sequence < self.latest_sequence);
                 let promise = Promise {",
        ]],
    },
    Mutation {
        name: "barrier-reads-registers-before-votes",
        expectation: Unsafe,
        substitutions: &[[
            "replication/catch_up",
            "let reply = BarrierReply {",
            "let is_last_change = registers.iter().any(|(name, _)| self.committed.registers.0[name].sequence == end);
                 let (registers, end) = if is_last_change { (Vec::new(), start) } else { (registers, end) };
                 let reply = BarrierReply {",
        ]],
    },
    Mutation {
        name: "rejection-skips-barrier",
        expectation: Unsafe,
        substitutions: &[[
            "replication/proposer",
            "has_barrier: false",
            "has_barrier: true",
        ]],
    },
    Mutation {
        name: "rejection-barrier-ignores-descendants",
        expectation: Unsafe,
        substitutions: &[[
            "replication/proposer",
            "Selector::Name(command.name.clone())",
            "Selector::Prefix(format!(\"{}/~\", command.name).into())",
        ]],
    },
    Mutation {
        name: "superseded-reported-as-refused",
        expectation: Unsafe,
        substitutions: &[[
            "replication/proposer",
            "Some(if proposal.transaction.is_some() {",
            "Some(if proposal.transaction.is_some() && proposal.resolution.is_none() {",
        ]],
    },
    Mutation {
        name: "other-id-means-not-applied",
        expectation: Unsafe,
        substitutions: &[[
            "replication/transaction",
            "} else if applied_id.is_some()",
            "} else if true",
        ]],
    },
    Mutation {
        name: "merge-copies-single-refs",
        expectation: Unsafe,
        substitutions: &[[
            "replication/catch_up",
            "let mut registers = snapshot.collect_registers();",
            "let mut registers = snapshot.collect_registers();
                 registers.truncate(1);",
        ]],
    },
    Mutation {
        name: "cursor-advances-before-merge",
        expectation: Unsafe,
        substitutions: &[[
            "replication/catch_up",
            "if self.missing_registers.is_empty() {",
            "self.merged_cursor.sequence = self.received_sequence;
                 if self.missing_registers.is_empty() {",
        ]],
    },
    Mutation {
        name: "reply-from-before-restart-is-merged",
        expectation: Unsafe,
        substitutions: &[[
            "replication/catch_up",
            "if reply.id < self.catch_up.first_barrier_id {",
            "if false {",
        ]],
    },
    Mutation {
        name: "collector-deletes-before-sync",
        expectation: Unsafe,
        substitutions: &[[
            "simulation/objects",
            "machine.disk.append_entry(Entry::DeleteObjects(garbage));",
            "machine.disk.append_entry(Entry::DeleteObjects(garbage));
                 machine.disk.durable.objects &= !garbage;",
        ]],
    },
    Mutation {
        name: "merge-does-not-pin",
        expectation: Unsafe,
        substitutions: &[
            [
                "replication/catch_up",
                "self.host.touch_objects(&oids);",
                "self.host.touch_objects(&[oids.clone(), vec![ObjectId::from([255; 20])]].concat());",
            ],
            [
                "simulation/host",
                "let objects = build_object_set(oids.iter().copied());",
                "let is_merge = oids.last() == Some(&ObjectId::from([255; 20]));
                 let objects = build_object_set(oids[..oids.len() - usize::from(is_merge)].iter().copied());",
            ],
            [
                "simulation/host",
                "machine.record_touch(present_objects);",
                "machine.record_touch(if is_merge { 0 } else { present_objects });",
            ],
        ],
    },
    Mutation {
        name: "occupant-copies-two-seats",
        expectation: Unsafe,
        substitutions: &[[
            "replication/seat_copy",
            "for copy in copies {",
            "for copy in &copies[..2] {",
        ]],
    },
    Mutation {
        name: "occupant-resolves-conflicts-before-merge",
        expectation: Unsafe,
        substitutions: &[[
            "replication/seat_copy",
            "select_votes(collect_undecided_votes(votes, &merged))",
            "collect_undecided_votes(select_votes(collect_undecided_votes(votes, &crate::Registers::default())), &merged)",
        ]],
    },
    Mutation {
        name: "occupant-reuses-epoch",
        expectation: Unsafe,
        substitutions: &[[
            "simulation/membership",
            "self.group.epoch.0 += 1;",
            "self.group.epoch.0 += u64::from(occupancies.iter().any(|(seat, node)| self.group.seats[*seat].node.0 != *node as u64));",
        ]],
    },
    Mutation {
        name: "older-epoch-accepted",
        expectation: Unsafe,
        substitutions: &[[
            "replication/replica",
            "&& epoch == replica.group.epoch\n",
            "&& epoch <= replica.group.epoch\n",
        ]],
    },
    Mutation {
        name: "own-update-precedes-recovery",
        expectation: UnsafeInScript("update-during-recovery"),
        substitutions: &[
            [
                "replication/attempt",
                ".any(|recovered| recovered.get_status(&self.committed.registers) != Status::Superseded)",
                ".any(|_| false)",
            ],
            [
                "replication/attempt",
                ".all(is_committed)",
                ".all(|_| true)",
            ],
        ],
    },
    Mutation {
        name: "ballot-kept-after-supersession",
        expectation: UnsafeInScript("update-after-supersession"),
        substitutions: &[[
            "replication/proposer",
            "        match resolution {",
            "if let Phase::Accepting { prepared } = &proposal.phase { self.held_ballots.insert_ballot(prepared.clone()); }
                 match resolution {",
        ]],
    },
    Mutation {
        name: "delayed-delta-after-restart",
        expectation: UnsafeInScript("reply-after-restart"),
        substitutions: &[[
            "replication/catch_up",
            "if reply.id < self.catch_up.first_barrier_id {",
            "if false {",
        ]],
    },
];
