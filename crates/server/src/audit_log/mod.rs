//! One line for each write and each administrative request. See `docs/audit-log.md`.
//!
//! The record is an extension of the request's head, and is logged when its last owner drops it. A request that ends
//! early, or whose client leaves, therefore has a line too.

mod entry;
mod json;
mod rate_limit;

use std::sync::Arc;

use http::request::Parts;
use parking_lot::Mutex;
use refquorum_types::ClusterVersion;

pub(crate) use self::entry::NoEffect;
use self::entry::{AuditEntry, is_push_advertisement};
use crate::call::RequestId;
use crate::log_output::STANDARD_ERROR;
use crate::route::Route;
use crate::state::Server;

pub(crate) struct AuditRecord {
    server: Arc<Server>,
    entry: Mutex<AuditEntry>,
}

impl Drop for AuditRecord {
    fn drop(&mut self) {
        let entry = self.entry.get_mut();
        // A prepared node may serve requests of version 7 before it learns of the activation.
        if entry.needs_line()
            && self.server.cluster.context.has_prepared_version(ClusterVersion::V7)
            && entry.apply_rate_limit()
        {
            STANDARD_ERROR.enqueue_line(&entry.encode_line(), entry.get_priority());
        }
    }
}

/// Returns the extension for `head`, if `route` is audited.
pub(crate) fn start_audit_record(
    server: &Arc<Server>,
    route: Route<'_>,
    head: &Parts,
    request_id: RequestId,
) -> Option<Arc<AuditRecord>> {
    (matches!(route, Route::Admin(route) if route != crate::route::AdminRoute::ReadEvents)
        || route.is_write()
        || is_push_advertisement(route))
    .then(|| {
        Arc::new(AuditRecord {
            server: server.clone(),
            entry: Mutex::new(AuditEntry::new(route, head, request_id)),
        })
    })
}

/// Calls `edit_entry` if the request with `head` is audited.
pub(crate) fn annotate_request(head: &Parts, edit_entry: impl FnOnce(&mut AuditEntry)) {
    if let Some(record) = head.extensions.get::<Arc<AuditRecord>>() {
        edit_entry(&mut record.entry.lock());
    }
}
