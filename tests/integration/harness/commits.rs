//! Commits through the JSON API.

use serde_json::{Value, json};

use super::Remote;

/// Returns the body of a `POST /commits` that writes `content` to the path `file`.
pub fn build_file_commit(ref_name: &str, old_oid: Option<&str>, content: &str) -> Value {
    json!({
        "ref": ref_name,
        "old_oid": old_oid,
        "message": "Change the file",
        "author": {"name": "Agent", "email": "agent@example.com"},
        "changes": [{"path": "file", "content": content}],
    })
}

impl Remote<'_> {
    /// Returns the oid of the commit that `request` must create.
    #[track_caller]
    pub fn create_commit(&self, node_name: &str, request: &Value) -> String {
        self.call_api(node_name, "POST", "/commits", request).expect_json(201)["oid"].as_str().unwrap().into()
    }
}
