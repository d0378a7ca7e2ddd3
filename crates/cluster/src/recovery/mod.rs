//! Restarts groups that have permanently lost their majority.

pub(crate) mod command;
pub(crate) mod restart;
pub(crate) mod reversion_plans;
pub(crate) mod reverted_values;
pub(crate) mod unreadable_refs;

use std::sync::Arc;

use crate::MembershipDriver;
use crate::rpc::Router;

pub(crate) fn add_routes(driver: &Arc<MembershipDriver>, router: &mut Router) {
    router.add_rpc::<command::ListOccupancies>(driver);
    router.add_rpc::<restart::AcceptRestart>(driver);
    router.add_rpc::<restart::PromiseRestart>(driver);
    router.add_rpc::<reversion_plans::ReadKeptValues>(driver);
    router.add_rpc::<reversion_plans::RevertRefs>(driver);
    router.add_rpc::<unreadable_refs::CheckRefs>(driver);
    router.add_rpc::<unreadable_refs::FindReadableRoots>(driver);
    router.add_rpc::<unreadable_refs::ListDamagedRepositories>(driver);
    router.add_rpc::<unreadable_refs::VerifyGroup>(driver);
}

pub(crate) fn start_jobs(driver: &Arc<MembershipDriver>) {
    driver.context.spawn_job(
        restart::SYSTEM_GROUP_RESTART_JOB,
        driver,
        MembershipDriver::run_planned_restart,
    );
}
