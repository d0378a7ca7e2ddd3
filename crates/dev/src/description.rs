//! The contents of `cluster.json`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterDescription {
    pub admin_token: String,
    /// The certificates that clients of a cluster with HTTPS trust.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
    pub nodes: Vec<NodeDescription>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescription {
    pub name: String,
    pub site: String,
    pub url: String,
    /// `None` for a stopped node.
    pub pid: Option<u32>,
    pub data_directory: PathBuf,
    /// The advertised peer address, on which the delay proxy listens.
    #[serde(default)]
    pub peer_address: String,
    #[serde(default)]
    pub log_file: PathBuf,
}

impl ClusterDescription {
    pub fn read_file(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("invalid file {}", path.display()))
    }

    pub fn get_node(&self, node_name: &str) -> Result<&NodeDescription> {
        let node = self.nodes.iter().find(|node| node.name == node_name);
        node.with_context(|| format!("unknown node {node_name:?}"))
    }
}
