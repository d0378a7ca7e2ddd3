//! HTTP requests to a node.

use refquorum_config::{SIGNATURE_HEADER, TokenKeys};
use serde_json::Value;
use ureq::http::{HeaderMap, Request};

use super::{TIMEOUT, TestCluster, wait_until};

#[derive(Debug)]
pub struct Response {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
}

impl Response {
    #[track_caller]
    pub fn expect_status(self, expected_status: u16) -> Self {
        assert_eq!(self.status, expected_status, "{}", self.text);
        self
    }

    #[track_caller]
    pub fn expect_json(self, expected_status: u16) -> Value {
        let text = self.expect_status(expected_status).text;
        serde_json::from_str(&text).unwrap_or_else(|error| panic!("{error} in {text:?}"))
    }

    /// Checks the form of a JSON API error and returns its code.
    #[track_caller]
    pub fn expect_error(self, expected_status: u16) -> String {
        let error = &self.expect_json(expected_status)["error"];
        assert!(error["message"].as_str().is_some_and(|message| !message.is_empty()), "{error}");
        error["code"].as_str().unwrap().to_owned()
    }

    /// Returns whether the request had no effect and may be retried.
    pub fn is_refused(&self) -> bool {
        matches!(self.status, 429 | 503)
    }
}

impl TestCluster {
    pub fn send_request(
        &self,
        node_name: &str,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<Response, ureq::Error> {
        let config = ureq::Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false);
        let agent = ureq::Agent::from(config.timeout_global(Some(TIMEOUT)).build());
        let request =
            Request::builder().method(method).uri(format!("{}{path}", self.get_node(node_name).url));
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let (parts, mut body) = if body.is_empty() && method == "GET" {
            agent.run(request.body(())?)?.into_parts()
        } else {
            agent.run(request.body(body)?)?.into_parts()
        };
        let text = String::from_utf8_lossy(&body.read_to_vec()?).into_owned();
        Ok(Response { status: parts.status.as_u16(), headers: parts.headers, text })
    }

    /// Calls `/api/v1/{path}`. A `body` of `Value::Null` sends no body.
    pub fn call_api_with_token(
        &self,
        token: &str,
        node_name: &str,
        method: &str,
        path: &str,
        body: &Value,
    ) -> Response {
        self.send_api_request(token, None, node_name, method, path, body)
    }

    /// Calls the API as an operator, who has the admin token and signs the requests under `cluster/`.
    pub fn call_api(&self, node_name: &str, method: &str, path: &str, body: &Value) -> Response {
        let keys =
            path.starts_with("cluster/").then(|| TokenKeys::load_file(&self.get_token_key_file()).unwrap());
        self.send_api_request(&self.description.admin_token, keys, node_name, method, path, body)
    }

    fn send_api_request(
        &self,
        token: &str,
        keys: Option<TokenKeys>,
        node_name: &str,
        method: &str,
        path: &str,
        body: &Value,
    ) -> Response {
        let (path, authorization) = (format!("/api/v1/{path}"), format!("Bearer {token}"));
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let signature = keys.map(|keys| keys.sign_request(&path, body.as_bytes()));
        let mut headers = vec![("Authorization", &*authorization), ("Content-Type", "application/json")];
        headers.extend(signature.as_deref().map(|signature| (SIGNATURE_HEADER, signature)));
        self.send_request(node_name, method, &path, &headers, body.as_bytes()).unwrap()
    }

    /// Returns the cluster status of `node_name`, or `Value::Null` if that node is still starting.
    fn read_cluster_status(&self, node_name: &str) -> Value {
        let headers = [("Authorization", &*format!("Bearer {}", self.description.admin_token))];
        let response = self.send_request(node_name, "GET", "/api/v1/cluster", &headers, &[]).ok();
        response
            .filter(|response| !response.is_refused())
            .map_or(Value::Null, |response| response.expect_json(200))
    }

    /// Returns what `node_name` knows of the node `subject_name`, or `Value::Null`.
    pub fn read_node_status(&self, node_name: &str, subject_name: &str) -> Value {
        let status = self.read_cluster_status(node_name);
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.find(|node| node["name"] == subject_name).cloned().unwrap_or_default()
    }

    /// Waits until no seat moves or is being copied, and returns the cluster status.
    #[track_caller]
    pub fn wait_until_settled(&self, node_name: &str) -> Value {
        let mut status = Value::Null;
        wait_until("the cluster is settled", || {
            status = self.read_cluster_status(node_name);
            status["is_settled"] == true
        });
        status
    }
}
