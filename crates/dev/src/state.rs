//! What a cluster keeps between runs, in `state.json`.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use refquorum_config::{FileAccess, replace_file, validate_name};
use refquorum_types::SEAT_COUNT;
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::node_config::Setting;
use crate::ports::{PortReservations, get_loopback_address};

const MAX_NODE_COUNT: usize = 1000;

/// The number of founding nodes in each site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sites(pub Vec<(String, usize)>);

impl Default for Sites {
    fn default() -> Self {
        Self(vec![("east".into(), 2), ("west".into(), 2), ("far".into(), 1)])
    }
}

impl FromStr for Sites {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut sites: Vec<(String, usize)> = Vec::new();
        for entry in text.split(',') {
            let (site, count) =
                entry.split_once('=').with_context(|| format!("expected SITE=COUNT, actual {entry:?}"))?;
            let site = site.trim();
            validate_name(site).map_err(|reason| anyhow!("invalid site {site:?}: {reason}"))?;
            ensure!(sites.iter().all(|(other_site, _)| other_site != site), "site {site:?} is listed twice");
            let count = count.trim().parse().ok().filter(|count| (1..=MAX_NODE_COUNT).contains(count));
            let count =
                count.with_context(|| format!("{entry:?}: expected a count from 1 to {MAX_NODE_COUNT}"))?;
            sites.push((site.into(), count));
        }
        let node_count: usize = sites.iter().map(|(_, count)| count).sum();
        ensure!(
            (SEAT_COUNT..=MAX_NODE_COUNT).contains(&node_count),
            "expected {SEAT_COUNT} to {MAX_NODE_COUNT} nodes in total, actual {node_count}"
        );
        Ok(Self(sites))
    }
}

impl fmt::Display for Sites {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let entries: Vec<_> = self.0.iter().map(|(site, count)| format!("{site}={count}")).collect();
        formatter.write_str(&entries.join(","))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeState {
    pub name: String,
    pub site: String,
    pub is_founder: bool,
    pub http_port: u16,
    /// The port on which the node listens for peers.
    pub peer_port: u16,
    /// The advertised port, on which the delay proxy listens.
    pub proxy_port: u16,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ClusterState {
    pub sites: Sites,
    pub near_rtt: Duration,
    pub far_rtt: Duration,
    pub base_port: u16,
    #[serde(default)]
    pub serves_https: bool,
    pub settings: Vec<Setting>,
    /// Empty until every founding node is initialized. No node has run before that.
    pub admin_token: String,
    pub nodes: Vec<NodeState>,
}

impl ClusterState {
    pub fn get_url(&self, node: &NodeState) -> String {
        format!(
            "{}://{}",
            if self.serves_https { "https" } else { "http" },
            get_loopback_address(node.http_port)
        )
    }

    pub fn get_ca_file(&self, layout: &Layout) -> Option<std::path::PathBuf> {
        self.serves_https.then(|| layout.get_ca_certificate_file())
    }

    /// Creates the state of a cluster that has no nodes yet.
    pub fn new(sites: Sites, base_port: u16) -> Self {
        Self {
            sites,
            serves_https: false,
            near_rtt: Duration::from_millis(1),
            far_rtt: Duration::from_millis(25),
            base_port,
            settings: Vec::new(),
            admin_token: String::new(),
            nodes: Vec::new(),
        }
    }

    pub fn read_file(layout: &Layout) -> Result<Option<Self>> {
        let path = layout.get_state_file();
        if !path.try_exists()? {
            return Ok(None);
        }
        let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("invalid file {}", path.display()))
    }

    pub fn write_file(&self, layout: &Layout) -> Result<()> {
        Ok(replace_file(&layout.get_state_file(), &serde_json::to_string_pretty(self)?, FileAccess::Secret)?)
    }

    pub fn get_node(&self, node_name: &str) -> Result<&NodeState> {
        self.nodes.iter().find(|node| node.name == node_name).with_context(|| {
            let names: Vec<_> = self.nodes.iter().map(|node| node.name.as_str()).collect();
            format!("unknown node {node_name:?}; the nodes are {}", names.join(", "))
        })
    }

    /// Adds the next node of `site` and reserves its ports.
    pub fn add_node(
        &mut self,
        site: &str,
        is_founder: bool,
        ports: &mut PortReservations,
    ) -> Result<&NodeState> {
        let name = format!("{site}-{}", 1 + self.nodes.iter().filter(|node| node.site == site).count());
        validate_name(site)
            .and(validate_name(&name))
            .map_err(|reason| anyhow!("invalid site {site:?}: {reason}"))?;
        let http_port = if self.base_port == 0 {
            ports.reserve_free_port()?
        } else {
            let port = u16::try_from(usize::from(self.base_port) + self.nodes.len())
                .with_context(|| format!("--base-port {} leaves no port for {name}", self.base_port))?;
            ports.reserve_port(port).context("choose another --base-port, or 0 for free ports")?
        };
        let (peer_port, proxy_port) = (ports.reserve_free_port()?, ports.reserve_free_port()?);
        Ok(self.nodes.push_mut(NodeState {
            name,
            site: site.into(),
            is_founder,
            http_port,
            peer_port,
            proxy_port,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_sites() {
        assert_eq!("east=2, west=2,far=1".parse::<Sites>().unwrap(), Sites::default());
        assert_eq!(Sites::default().to_string(), "east=2,west=2,far=1");
        let cases = [
            ("east", "expected SITE=COUNT"),
            ("east=4", "expected 5 to 1000 nodes in total, actual 4"),
            ("east=5,west=0", "expected a count from 1 to 1000"),
            ("east=3,east=2", "listed twice"),
            ("../east=5", "invalid site"),
        ];
        for (text, expected) in cases {
            let message = text.parse::<Sites>().unwrap_err().to_string();
            assert!(message.contains(expected), "text={text}, message={message}");
        }
    }
}
