//! A repository on a cluster.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use serde_json::{Value, json};

use super::{EAST_1, NODES, Response, TestCluster, wait_until};

/// A ref name with its old and new oid. `None` means absent.
pub type RefUpdate<'a> = (&'a str, Option<&'a str>, Option<&'a str>);

pub struct Remote<'a> {
    pub cluster: &'a TestCluster,
    pub name: String,
    pub token: String,
}

impl TestCluster {
    /// Creates an empty repository with a unique name.
    pub fn create_remote(&self) -> Remote<'_> {
        static REPOSITORY_COUNT: AtomicUsize = AtomicUsize::new(0);
        let remote = self
            .open_remote(&format!("tests/repository-{}", REPOSITORY_COUNT.fetch_add(1, Ordering::Relaxed)));
        remote.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
        remote
    }

    pub fn open_remote(&self, name: &str) -> Remote<'_> {
        Remote { cluster: self, name: name.into(), token: self.description.admin_token.clone() }
    }
}

fn format_packet_line(text: &str) -> String {
    format!("{:04x}{text}", text.len() + 4)
}

impl Remote<'_> {
    /// Returns the Git URL on a node, with the token as its password.
    pub fn get_url(&self, node_name: &str) -> String {
        let address = self.cluster.get_node(node_name).url.trim_start_matches("http://");
        format!("http://git:{}@{address}/{}.git", self.token, self.name)
    }

    /// Returns this repository as seen with a new token that may write the refs matching `write_patterns`.
    pub fn issue_token(&self, write_patterns: &[&str], ttl_seconds: u64) -> Self {
        let request = json!({"repository": self.name, "write": write_patterns, "ttl_seconds": ttl_seconds});
        let response = self.cluster.call_api(EAST_1, "POST", "tokens", &request).expect_json(201);
        Self {
            cluster: self.cluster,
            name: self.name.clone(),
            token: response["token"].as_str().unwrap().into(),
        }
    }

    /// Sends a request with the token to a Git route, which is `suffix` below this repository's URL.
    pub fn send_git_request(
        &self,
        node_name: &str,
        suffix: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<Response, ureq::Error> {
        let (method, authorization) =
            (if body.is_empty() { "GET" } else { "POST" }, self.get_authorization());
        let headers = [&[("Authorization", &*authorization)], headers].concat();
        self.cluster.send_request(node_name, method, &format!("/{}.git/{suffix}", self.name), &headers, body)
    }

    /// Like [`Self::send_get`], but returns `None` if the node is unreachable or refuses the request.
    pub fn try_get(&self, node_name: &str, suffix: &str) -> Option<Response> {
        let path = format!("/api/v1/repos/{}{suffix}", self.name);
        let headers = [("Authorization", &*self.get_authorization())];
        let response = self.cluster.send_request(node_name, "GET", &path, &headers, &[]);
        response.ok().filter(|response| !response.is_refused())
    }

    fn get_authorization(&self) -> String {
        format!("Bearer {}", self.token)
    }

    /// Calls the JSON API at this repository's path followed by `suffix`.
    pub fn call_api(&self, node_name: &str, method: &str, suffix: &str, body: &Value) -> Response {
        self.cluster.call_api_with_token(
            &self.token,
            node_name,
            method,
            &format!("repos/{}{suffix}", self.name),
            body,
        )
    }

    pub fn send_get(&self, node_name: &str, suffix: &str) -> Response {
        self.call_api(node_name, "GET", suffix, &Value::Null)
    }

    #[track_caller]
    pub fn read_ref(&self, node_name: &str, ref_name: &str) -> Option<String> {
        let response = self.send_get(node_name, &format!("/{ref_name}"));
        if response.status == 404 {
            assert_eq!(response.expect_error(404), "ref_not_found");
            return None;
        }
        Some(response.expect_json(200)["oid"].as_str().unwrap().into())
    }

    /// Returns the first answer of a node that may be starting or refusing reads.
    #[track_caller]
    pub fn wait_for_refs(&self, node_name: &str) -> BTreeMap<String, String> {
        let mut answer = None;
        wait_until(&format!("{node_name} answers a read"), || {
            answer = self.try_get(node_name, "/refs");
            answer.is_some()
        });
        parse_refs(answer.unwrap())
    }

    #[track_caller]
    pub fn list_refs(&self, node_name: &str) -> BTreeMap<String, String> {
        parse_refs(self.send_get(node_name, "/refs"))
    }

    /// Checks that every node lists exactly the `expected` names and oids.
    #[track_caller]
    pub fn assert_refs(&self, expected: &[(&str, &str)]) {
        let expected: BTreeMap<_, _> =
            expected.iter().map(|&(name, oid)| (name.to_owned(), oid.to_owned())).collect();
        for node_name in NODES {
            assert_eq!(self.list_refs(node_name), expected, "node_name={node_name}");
        }
    }

    /// Waits until all five replicas vote and have the same refs, and returns their digest.
    #[track_caller]
    pub fn wait_until_converged(&self, node_name: &str) -> Value {
        let mut digest = Value::Null;
        wait_until("all replicas vote and have one ref_digest", || {
            let listing = self.send_get(node_name, "/replicas").expect_json(200);
            let replicas = listing["replicas"].as_array().unwrap();
            assert_eq!(replicas.len(), 5, "{listing}");
            digest = replicas[0]["ref_digest"].clone();
            replicas.iter().all(|replica| replica["state"] == "voting" && replica["ref_digest"] == digest)
        });
        digest
    }

    pub fn update_refs(&self, node_name: &str, updates: &[RefUpdate]) -> Response {
        let format_update = |(name, old_oid, new_oid): &RefUpdate| json!({"name": name, "old_oid": old_oid, "new_oid": new_oid});
        let body = json!({"updates": updates.iter().map(format_update).collect::<Vec<_>>()});
        self.call_api(node_name, "POST", "/ref-transactions", &body)
    }

    pub fn read_push_advertisement(&self, node_name: &str) -> String {
        let response = self.send_git_request(node_name, "info/refs?service=git-receive-pack", &[], &[]);
        response.unwrap().expect_status(200).text
    }

    /// Sends a push that `git` would not send, and returns the report.
    #[track_caller]
    pub fn send_raw_push(
        &self,
        node_name: &str,
        capabilities: &str,
        updates: &[RefUpdate],
        pack: &[u8],
    ) -> String {
        self.try_raw_push(node_name, capabilities, updates, pack).unwrap().expect_status(200).text
    }

    pub fn try_raw_push(
        &self,
        node_name: &str,
        capabilities: &str,
        updates: &[RefUpdate],
        pack: &[u8],
    ) -> Result<Response, ureq::Error> {
        let zero_oid = "0".repeat(40);
        let mut commands = String::new();
        for (name, old_oid, new_oid) in updates {
            let suffix =
                if commands.is_empty() { format!("\0report-status {capabilities}") } else { String::new() };
            let (old_oid, new_oid) = (old_oid.unwrap_or(&zero_oid), new_oid.unwrap_or(&zero_oid));
            commands += &format_packet_line(&format!("{old_oid} {new_oid} {name}{suffix}"));
        }
        let headers = [("Content-Type", "application/x-git-receive-pack-request")];
        self.send_git_request(
            node_name,
            "git-receive-pack",
            &headers,
            &[commands.as_bytes(), b"0000", pack].concat(),
        )
    }
}

impl Drop for Remote<'_> {
    fn drop(&mut self) {
        self.cluster.print_logs_on_panic();
    }
}

#[track_caller]
fn parse_refs(response: Response) -> BTreeMap<String, String> {
    let get_text = |value: &Value| value.as_str().unwrap().to_owned();
    let listing = response.expect_json(200);
    let entries = listing["refs"].as_array().unwrap().iter();
    let refs: Vec<_> = entries.map(|entry| (get_text(&entry["name"]), get_text(&entry["oid"]))).collect();
    assert!(refs.is_sorted_by(|left, right| left.0 < right.0), "{listing}");
    refs.into_iter().collect()
}
