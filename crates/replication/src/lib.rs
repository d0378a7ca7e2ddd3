//! Per-ref quorum replication as a state machine without I/O.
//!
//! A [`Replica`] holds one repository's registers on one node and plays every role for it: acceptor,
//! coordinator and reader. The node and the simulation drive the same code through [`Host`], which
//! supplies the time, the network, the log and the object store. `docs/protocol.md` states the rules.
//!
//! The caller serializes all calls on one replica, and after each call arms a timer for
//! [`Replica::get_next_deadline`].

mod acceptor;
mod attempt;
mod ballot;
mod catch_up;
mod command;
mod committed;
mod delegation;
mod disk_space;
mod divergence;
mod endorsement;
mod held_ballots;
mod host;
mod learner;
mod maintenance;
mod message;
mod name_index;
mod outcome;
mod pending;
mod promises;
mod proposal;
mod proposer;
mod reader;
mod recovery;
mod references;
mod registers;
mod replaced_values;
mod replica;
mod reversion;
mod seat_copy;
mod settings;
mod silent_coordinator;
mod size_limit;
mod transaction;
mod verification;
mod weight;

pub use ballot::{Ballot, BallotClock, Priority};
pub use command::{Authorization, Command, Guard, Rejection, UpdateOutcome, UpdateRequest};
pub use divergence::{DiscardedWrite, Divergence, KnownWrite};
pub use host::{Cursor, FetchKind, FetchRequest, Host, Record, StoredState, Timestamp};
pub use message::{AcceptTime, Message, Submission, Unconfirmed, Vote};
pub use reader::{ReadError, ReadOptions, Selector};
pub use registers::{Register, Registers, Sequence, StoredRegister, Value};
pub use replaced_values::{ReplacedValue, ReplacementCause};
pub use replica::Replica;
pub use seat_copy::SeatCopy;
pub use settings::Settings;
pub use size_limit::{compute_max_data_size, estimate_size};
pub use transaction::{Transaction, TransactionId, Write};
pub use weight::MAX_SMALL_WEIGHT;
