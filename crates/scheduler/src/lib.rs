//! Divides a node among flows: the reads of a repository, or its writes. See `journal/scheduler.md`.
//!
//! A [`FairExecutor`] divides the time of one thread, and a [`FairSemaphore`] anything that a request holds.
//! Each flow waits in its own queue at both, and only that queue's delay refuses its requests.

mod executor;
mod flow;
mod phases;
mod refusal;
mod semaphore;

pub use executor::{
    FairExecutor, FlowGuard, enter_flow, get_current_flow, hold_flow, is_flow_held, poll_time_slice,
    switch_flow,
};
pub use flow::{Flow, RequestClass};
pub use phases::{Phase, PhaseTimer, PhaseTimes, start_phase};
pub use refusal::Refusal;
pub use semaphore::{FairSemaphore, Permit};
