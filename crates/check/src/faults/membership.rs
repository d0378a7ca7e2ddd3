//! Moves every seat of one node to other nodes.

use anyhow::{Result, ensure};
use rand::RngExt;
use refquorum_config::{SIGNATURE_HEADER, TokenKeys};
use refquorum_dev::NodeDescription;
use serde_json::Value;

use super::{FaultKind, Injector, STEP_TIME};
use crate::client::parse_json;
use crate::final_state::{RECOVERY_TIMEOUT, wait_until};
use crate::history::Response;
use crate::http::{HttpRequest, create_agent};

impl Injector<'_> {
    /// Adds a node to the site of a random node, and removes that node. In half of the cases, rapid faults
    /// run while the seats move.
    pub(super) fn exchange_node(&mut self, kind: FaultKind) -> Result<()> {
        let kills_node = kind == FaultKind::Replace;
        let old_name = self.fault.nodes[0].clone();
        let new_node = self.cluster.add_node(&self.cluster.read_description()?.get_node(&old_name)?.site)?;
        let (new_name, has_rapid_faults) = (new_node.name.clone(), self.random.random());
        self.fault.description += &format!(" {old_name} by {new_name} has_rapid_faults={has_rapid_faults}");
        let admin_node = self.cluster.read_description()?.get_node(&self.fault.nodes[1])?.clone();
        self.fault.unstable_nodes = vec![old_name.clone()];
        let has_joined = |status: &Value| {
            status["nodes"].as_array().is_some_and(|nodes| nodes.iter().any(|node| node["name"] == *new_name))
        };
        self.wait_for_answer(&admin_node, "GET", "", |result| result.as_ref().is_ok_and(has_joined))?;
        if kills_node {
            self.cluster.kill_node(&old_name)?;
            self.fault.nodes.remove(0);
        }
        let command = if kills_node { "replace" } else { "drain" };
        self.wait_for_answer(&admin_node, "POST", &format!("/nodes/{old_name}/{command}"), Result::is_ok)?;
        self.fault.nodes.push(new_name.clone());
        if kind == FaultKind::RebootDrain {
            self.sleep_randomly(STEP_TIME);
            self.interrupt_merges()?;
        }
        if has_rapid_faults {
            self.inject_rapid_faults()?;
        }
        if !self.fault.unstable_nodes.contains(&old_name) {
            self.fault.unstable_nodes.push(old_name.clone());
        }
        let is_settled = |status: &Value| {
            let has_seats = |node: &Value| node["name"] == *old_name && node["seat_count"] != 0;
            status["is_settled"] == true
                && status["nodes"].as_array().is_some_and(|nodes| !nodes.iter().any(has_seats))
        };
        self.wait_for_answer(&admin_node, "GET", "", |result| result.as_ref().is_ok_and(is_settled))?;
        self.wait_for_answer(&admin_node, "DELETE", &format!("/nodes/{old_name}"), Result::is_ok)?;
        if let Some(node) = self.workload.nodes.write().iter_mut().find(|node| node.name == old_name) {
            *node = new_node;
        }
        self.cluster.kill_node(&old_name)
    }

    /// Repeats a request below `/api/v1/cluster` until its answer is as expected.
    pub(super) fn wait_for_answer(
        &self,
        node: &NodeDescription,
        method: &str,
        path: &str,
        is_expected: impl Fn(&Result<Value, Response>) -> bool,
    ) -> Result<()> {
        let path = format!("/api/v1/cluster{path}");
        let signature = TokenKeys::load_file(&self.cluster.get_token_key_file())?.sign_request(&path, &[]);
        let headers = &[(SIGNATURE_HEADER, &*signature)];
        let (agent, request) =
            (create_agent(), HttpRequest { headers, ..HttpRequest::from_path(method, path) });
        let mut result = Err(Response::NotSent);
        let is_answered = wait_until(|| {
            result = self
                .workload
                .create_remote(&agent, node, "")
                .send_request(&request)
                .and_then(|body| parse_json(&body));
            is_expected(&result)
        });
        ensure!(
            is_answered,
            "{method} {} answers {result:?} after timeout={RECOVERY_TIMEOUT:?}",
            request.path
        );
        Ok(())
    }
}
