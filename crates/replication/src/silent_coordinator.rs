//! Repeats votes to all replicas while their coordinator is silent, so that reads need not wait for its Commit.
//!
//! To a learner, that is a delayed vote for an Accept with `broadcast`. It needs no timer, because the barriers of
//! the reads that would wait cause steps on every replica. See `journal/replica-selection.md`.

use std::collections::VecDeque;

use refquorum_types::NodeId;

use crate::pending::PendingTable;
use crate::{Ballot, Host, Message, Replica, Timestamp, TransactionId};

/// The durable votes of the current epoch that only one peer has been sent.
#[derive(Debug, Default)]
pub(crate) struct SentVotes {
    votes: VecDeque<(Ballot, TransactionId)>,
    /// The time of the peer's last message, or of the last of `votes` if that is later.
    pub silent_since: Timestamp,
}

fn is_undecided(table: &PendingTable, id: TransactionId) -> bool {
    table.by_id.get(&id).is_some_and(|pending| !pending.is_committed)
}

impl SentVotes {
    fn remove_decided(&mut self, table: &PendingTable) {
        while self.votes.pop_front_if(|(_, id)| !is_undecided(table, *id)).is_some() {}
    }
}

impl<H: Host> Replica<H> {
    pub(crate) fn record_sent_vote(&mut self, nodes: &[NodeId], message: &Message) {
        if let ([coordinator], Message::Accepted { ballot, transaction }) = (nodes, message)
            && let Some(seat) = self.group.find_seat(*coordinator).filter(|seat| Some(*seat) != self.own_seat)
        {
            let sent = &mut self.sent_votes[seat];
            sent.remove_decided(&self.pending);
            sent.votes.push_back((*ballot, *transaction));
            sent.silent_since = self.now;
        }
    }

    pub(crate) fn broadcast_overdue_votes(&mut self) {
        for seat in self.iterate_peer_seats() {
            let sent = &mut self.sent_votes[seat];
            let silence = self.now.saturating_sub(sent.silent_since);
            if silence < self.settings.catch_up_delay {
                continue;
            }
            sent.remove_decided(&self.pending);
            if sent.votes.is_empty() || silence < self.add_round_trips(self.settings.catch_up_delay, 1) {
                continue;
            }
            for (ballot, transaction) in std::mem::take(&mut self.sent_votes[seat].votes) {
                if is_undecided(&self.pending, transaction) {
                    self.send_message(&self.list_nodes(), Message::Accepted { ballot, transaction });
                }
            }
        }
    }
}
