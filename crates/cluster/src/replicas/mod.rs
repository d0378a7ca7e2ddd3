//! The replicas that are in memory, and the host that connects each one to storage and transport.

mod driver;
mod host;
mod pacing;
mod recent_pins;
mod records;
mod table;
mod timers;

pub(crate) use driver::{Envelope, Event};
pub(crate) use recent_pins::PinnedObjects;
pub(crate) use records::{read_stored_seat_copy, read_stored_value};
pub(crate) use table::{ReplicaHandle, ReplicaTable};
pub(crate) use timers::Timers;
