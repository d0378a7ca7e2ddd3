//! The one-time jobs for the data of earlier releases. Each records its completion in the node's metadata, so it runs
//! once per storage.

mod first_audit;
mod history_comparison;
mod purged_repositories;
mod removed_groups;

use std::sync::Arc;

use crate::collector::Collector;
use crate::{Divergences, MembershipDriver, Repositories};

pub(crate) fn start_jobs(
    driver: &Arc<MembershipDriver>,
    repositories: &Arc<Repositories>,
    divergences: &Arc<Divergences>,
) {
    let context = &driver.context;
    context.spawn_job(
        removed_groups::REMOVAL_MIGRATION_JOB,
        driver,
        MembershipDriver::record_earlier_removals,
    );
    context.spawn_job(
        purged_repositories::PURGE_MIGRATION_JOB,
        &repositories.collector,
        Collector::repeat_earlier_purges,
    );
    context.spawn_job(history_comparison::HISTORY_MIGRATION_JOB, divergences, Divergences::compare_histories);
    context.spawn_job(first_audit::AUDIT_MIGRATION_JOB, repositories, Repositories::audit_next_page);
}
