//! Removes the expired rows and unreachable objects of the local replicas, and erases their bytes.

pub(crate) mod bundle_files;
pub(crate) mod collection;
pub(crate) mod erasure;
pub(crate) mod expiry;
pub(crate) mod fallback_values;
pub(crate) mod history;
mod interrupted_forks;
pub(crate) mod receipts;
pub(crate) mod register_ages;
pub(crate) mod version_6;

use std::sync::Arc;

use self::bundle_files::FindBundles;
use self::erasure::EraseGarbage;
use self::fallback_values::FindRetainedValues;
use self::version_6::FindAbsentEntries;
use crate::NodeContext;
use crate::replica_host::ReplicaHost;
use crate::rpc::{Router, Service};

pub(crate) struct Collector {
    pub context: Arc<NodeContext>,
    pub replicas: Arc<ReplicaHost>,
}

impl Collector {
    pub fn new(replicas: Arc<ReplicaHost>) -> Self {
        Self { context: replicas.context.clone(), replicas }
    }
}

impl Service for Collector {
    fn get_context(&self) -> &NodeContext {
        &self.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_rpc::<EraseGarbage>(self);
        router.add_rpc::<expiry::ObserveRows>(self);
        router.add_rpc::<FindBundles>(self);
        router.add_rpc::<FindAbsentEntries>(self);
        router.add_rpc::<FindRetainedValues>(self);
    }
}
