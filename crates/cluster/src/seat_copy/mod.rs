//! Copies the data of the seats that this node gains, and removes the data of those that it loses. A removal first saves
//! the refs that a recovery has excluded.

pub(crate) mod copier;
pub(crate) mod erased_refs;
pub(crate) mod excluded_data;
pub(crate) mod excluded_history;
pub(crate) mod export;
pub(crate) mod import;
pub(crate) mod removed_groups;
mod row_reader;
pub(crate) mod seats;
pub(crate) mod table_copy;
pub(crate) mod version_6;

use std::sync::Arc;

use crate::MembershipDriver;
use crate::rpc::Router;

pub(crate) fn add_routes(driver: &Arc<MembershipDriver>, router: &mut Router) {
    router.add_rpc::<erased_refs::FindErasedValues>(driver);
    router.add_rpc::<erased_refs::FindLaterErasure>(driver);
    router.add_rpc::<excluded_data::CompareRefs>(driver);
    router.add_rpc::<excluded_history::FindKnownEntries>(driver);
    router.add_rpc::<export::ExportPacks>(driver);
    router.add_rpc::<export::ExportSeat>(driver);
    router.add_rpc::<export::ListDigests>(driver);
    router.add_rpc::<table_copy::ExportRows>(driver);
    router.add_rpc::<version_6::ExportHistory>(driver);
    router.add_rpc::<version_6::ExportReceipts>(driver);
}

pub(crate) fn start_jobs(driver: &Arc<MembershipDriver>) {
    let context = &driver.context;
    context.spawn_job(seats::SEAT_COPY_JOB, driver, MembershipDriver::run_seat_tasks);
    context.spawn_job(
        removed_groups::REMOVED_GROUP_ERASURE_JOB,
        driver,
        MembershipDriver::poll_removed_groups,
    );
}
