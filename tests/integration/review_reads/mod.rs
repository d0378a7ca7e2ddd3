//! Logs, merge bases, comparisons, trees, blobs, archives and pages of refs, most of them against stock Git.

mod archives;
mod differential;
mod requests;
mod resources;

pub use resources::{MAX_CANCELLATION_DELAY, push_slow_tree};
use serde_json::Value;

use crate::harness::*;

/// Returns the elements of `field` on all pages of `route`, which has a query. Each page is from another node.
#[track_caller]
fn list_all_pages(remote: &Remote, route: &str, field: &str) -> Vec<Value> {
    let (mut elements, mut suffix) = (Vec::new(), String::new());
    for node_name in [EAST_1, WEST_1, EAST_2].into_iter().cycle() {
        let page = remote.send_get(node_name, &format!("{route}{suffix}")).expect_json(200);
        elements.extend_from_slice(page[field].as_array().unwrap());
        let Some(cursor) = page.get("next_cursor").unwrap().as_str() else { break };
        suffix = format!("&cursor={cursor}");
    }
    elements
}

fn get_text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn write_files(local: &GitRepository, files: &[(&str, &[u8])]) {
    for (path, content) in files {
        let path = local.get_path().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
    }
}
