//! The operations on the earlier values of a ref.

use serde::Deserialize;

use super::{Remote, parse_json};
use crate::history::{Request, Response, Update};
use crate::http::HttpRequest;

#[derive(Deserialize)]
struct Change {
    new_oid: Option<String>,
}

#[derive(Deserialize)]
struct Page {
    changes: Vec<Change>,
    next_cursor: Option<String>,
}

impl Remote<'_> {
    /// Reads every page, as one operation.
    pub fn read_history(&self, ref_name: &str, page_size: usize) -> Response {
        let path = self.get_api_path(&format!("/history/{ref_name}?limit={page_size}"));
        self.record_operation("history", Request::ReadHistory { ref_name: ref_name.into() }, || {
            let (mut values, mut page_path) = (Vec::new(), path.clone());
            loop {
                let page: Page =
                    parse_json(&self.send_request(&HttpRequest::from_path("GET", page_path.clone()))?)?;
                values.extend(page.changes.into_iter().filter_map(|change| change.new_oid));
                let Some(cursor) = page.next_cursor else { return Ok(Response::Values(values)) };
                let next_path = format!("{path}&cursor={cursor}");
                if next_path == page_path {
                    return Err(Response::Invalid(format!("the page at {page_path} is its own successor")));
                }
                page_path = next_path;
            }
        })
    }

    pub fn restore_values(&self, ref_name: &str, oids: &[String]) -> Response {
        let prefix = format!("refs/restored/{:016x}", rand::random::<u64>());
        let create_update = |oid: &String| Update {
            name: format!("{prefix}/{oid}"),
            old_oid: None,
            new_oid: Some(oid.clone()),
        };
        let http_request = self.create_transaction_request(&Vec::from_iter(oids.iter().map(create_update)));
        let request = Request::RestoreValues { ref_name: ref_name.into(), oids: oids.into() };
        self.record_write("restore values", request, &http_request)
    }

    /// Collects with the cluster's `retention`. That removes no retained value, so the request is not recorded.
    pub fn collect_expired_garbage(&self) {
        self.send_request(&HttpRequest::from_path("POST", self.get_api_path("/gc"))).ok();
    }
}
