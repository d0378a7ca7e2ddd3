//! The jobs that pack, collect and audit the objects of the local replicas.

pub(crate) mod audit;
pub(crate) mod damaged_garbage;
pub(crate) mod packing;
pub(crate) mod scheduler;

use std::sync::Arc;

use crate::Repositories;
use crate::collector::Collector;

pub(crate) fn start_jobs(repositories: &Arc<Repositories>) {
    let context = &repositories.context;
    context.spawn_job(audit::AUDIT_JOB, repositories, Repositories::run_audit_round);
    context.spawn_job(packing::PACKING_JOB, &repositories.collector, Collector::run_due_packings);
    context.spawn_job(
        damaged_garbage::DAMAGE_COLLECTION_JOB,
        &repositories.collector,
        Collector::collect_damaged_repositories,
    );
    context.spawn_job(
        scheduler::SMALL_COLLECTION_JOB,
        repositories,
        Repositories::collect_small_repositories,
    );
    context.spawn_job(
        scheduler::LARGE_COLLECTION_JOB,
        repositories,
        Repositories::collect_large_repositories,
    );
}
