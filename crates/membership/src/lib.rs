//! Decides when a node may vote, and what it must merge first. `docs/membership.md` states the rules.
//!
//! The crate has no I/O, clock or random generator. Its host passes each event to a method of [`State`], makes the
//! result durable, and only then publishes it as a [`View`] or answers the request that caused it.

mod declaration;
mod error;
mod founding;
mod group_set;
mod marks;
mod recovery;
mod registration;
mod report;
mod restart;
mod revocation;
mod seats;
mod sources;
mod state;
#[cfg(test)]
mod tests;
mod tickets;
pub mod token_id;
mod update;
mod versions;
mod view;

pub use declaration::Declaration;
pub use error::MembershipError;
pub use founding::{Founding, create_first_map};
pub use group_set::GroupSet;
pub use marks::{Continuity, Mark, RunHistory, RunPosition};
pub use recovery::{ClusterInventory, Inventory, RecoveredGroup, RecoveryPlan};
pub use registration::Registration;
pub use report::{PeerObserver, Report, ReportClass};
pub use restart::{RestartPlan, RestartPromise, RestartState};
pub use revocation::{
    AgeObservation, BatchPosition, PruningBounds, RevocationBatch, RevocationEntry, RevocationLog,
    RevocationPage, RevocationSummary, Revocations, RevokedToken,
};
pub use seats::{CopyKind, CopyTask, SeatTask};
pub use sources::{SourceAssumption, SourceRole, Sources};
pub use state::{Identity, Occupancy, Phase, State};
pub use tickets::{
    Grant, GrantRequest, GrantResponses, PeerContact, RedemptionStep, ShutdownTicket, TicketState,
};
pub use update::StateUpdate;
pub use versions::{UpgradeBlocker, Versions};
pub use view::View;

/// The group whose registers hold the map and the latest revocations.
pub const SYSTEM_GROUP: refquorum_types::GroupId = refquorum_types::RepositoryId::SYSTEM.group;

type Result<T> = std::result::Result<T, MembershipError>;
