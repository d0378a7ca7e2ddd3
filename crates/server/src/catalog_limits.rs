//! Admission of the requests that change or list the catalog.

use std::time::Duration;

use refquorum_cluster::RequestLimit;

use crate::route::AdminRoute;

/// A third of the timeout of one update of a replica.
const TARGET_LATENCY: Duration = Duration::from_millis(500);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// A listing asks every group and is much slower than a write, so it has its own limit.
pub(crate) struct CatalogLimits {
    writes: RequestLimit,
    listings: RequestLimit,
}

impl Default for CatalogLimits {
    fn default() -> Self {
        Self {
            writes: RequestLimit::new("changes of repositories", TARGET_LATENCY, QUEUE_TIMEOUT),
            listings: RequestLimit::new("listings of repositories", TARGET_LATENCY, QUEUE_TIMEOUT),
        }
    }
}

impl CatalogLimits {
    pub fn select_limit(&self, route: AdminRoute<'_>) -> Option<&RequestLimit> {
        use AdminRoute::*;
        match route {
            CreateRepository(_)
            | UpdateRepository(_)
            | DeleteRepository(_)
            | UndeleteRepository(_)
            | RenameRepository(_) => Some(&self.writes),
            ListAllRepositories | ListRepositories { .. } => Some(&self.listings),
            _ => None,
        }
    }
}
