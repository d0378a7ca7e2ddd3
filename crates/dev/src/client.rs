//! Controls a running `dev up` process.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::Partition;
use crate::control::{Request, send_request};
use crate::layout::Layout;
use crate::readiness::{POLL_INTERVAL, probe_endpoint};
use crate::{ClusterDescription, NodeDescription};

/// A handle to the cluster in a directory. Each method blocks until it has taken effect.
#[derive(Clone, Debug)]
pub struct DevCluster {
    layout: Layout,
}

impl DevCluster {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { layout: Layout { directory: directory.into() } }
    }

    pub fn get_directory(&self) -> &Path {
        &self.layout.directory
    }

    pub fn get_token_key_file(&self) -> PathBuf {
        self.layout.get_token_key_file()
    }

    /// Reads the current `cluster.json`.
    pub fn read_description(&self) -> Result<ClusterDescription> {
        ClusterDescription::read_file(&self.layout.get_description_file())
    }

    /// Does nothing if the node is stopped.
    pub fn kill_node(&self, node_name: &str) -> Result<()> {
        self.execute_request(&Request::Kill(node_name.into()))
    }

    /// Stops the node with a shutdown ticket. Fails if the node is stopped.
    pub fn shut_down_node(&self, node_name: &str) -> Result<()> {
        self.execute_request(&Request::Shutdown(node_name.into()))
    }

    /// Does nothing if the node is running, and does not wait for `/readyz`.
    pub fn start_node(&self, node_name: &str) -> Result<()> {
        self.request_start(node_name, false, None)
    }

    /// Starts a stopped node from the absolute path `executable`, as do its later starts. Fails if the node is running.
    pub fn start_node_from(&self, node_name: &str, executable: &Path) -> Result<()> {
        self.request_start(node_name, false, Some(executable.into()))
    }

    /// Starts a stopped node without its volatile witness. Fails if the node is running.
    pub fn reboot_node(&self, node_name: &str) -> Result<()> {
        self.request_start(node_name, true, None)
    }

    pub(crate) fn request_start(
        &self,
        node_name: &str,
        is_reboot: bool,
        executable: Option<PathBuf>,
    ) -> Result<()> {
        self.execute_request(&Request::Start { node_name: node_name.into(), is_reboot, executable })
    }

    pub fn pause_node(&self, node_name: &str) -> Result<()> {
        self.execute_request(&Request::Pause(node_name.into()))
    }

    pub fn resume_node(&self, node_name: &str) -> Result<()> {
        self.execute_request(&Request::Resume(node_name.into()))
    }

    /// Stops peer traffic between `node_names` and all other nodes. Replaces any earlier partition.
    pub fn partition_nodes(&self, node_names: &[impl AsRef<str>]) -> Result<()> {
        self.set_partition(Partition::new(node_names, &[]))
    }

    pub fn set_partition(&self, partition: Partition) -> Result<()> {
        self.execute_request(&Request::Partition(partition))
    }

    pub fn heal_partition(&self) -> Result<()> {
        self.set_partition(Partition::default())
    }

    /// Starts an additional node in `site` with an empty data directory. It is not yet a member.
    pub fn add_node(&self, site: &str) -> Result<NodeDescription> {
        send_request(self.get_directory(), &Request::AddNode { site: site.into() })?
            .context("the response has no node")
    }

    /// Waits until the node's `/readyz` answers 200.
    pub fn wait_until_ready(&self, node_name: &str, timeout: Duration) -> Result<()> {
        let description = self.read_description()?;
        let agent = refquorum_client::create_agent(description.ca_file.as_deref())?;
        let url = format!("{}/readyz", description.get_node(node_name)?.url);
        let start_time = Instant::now();
        while let Err(error) = probe_endpoint(&agent, &url) {
            ensure!(
                start_time.elapsed() < timeout,
                "{node_name} is not ready after timeout={timeout:?}: {error:#}"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    fn execute_request(&self, request: &Request) -> Result<()> {
        send_request(self.get_directory(), request).map(drop)
    }
}
