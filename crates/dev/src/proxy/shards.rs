//! Divides the proxy's listeners among processes, because the descriptor limit applies per process.
//!
//! The first shard runs in `dev up`. Each further shard is a `dev proxy` child that answers one line of JSON per
//! request. Every shard knows every node's site and the partition.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::DelayProxy;
use crate::Partition;
use crate::process::spawn_dependent_process;

/// Two sockets for each of one frame connection and three HTTP connections.
const DESCRIPTORS_PER_ORDERED_PAIR: u64 = 8;

/// Returns the number of processes that keeps each within `descriptor_limit`.
pub(crate) fn calculate_shard_count(node_count: usize, descriptor_limit: u64) -> usize {
    let descriptor_count = DESCRIPTORS_PER_ORDERED_PAIR * (node_count as u64).pow(2);
    (descriptor_count.div_ceil(descriptor_limit) as usize).min(node_count)
}

#[derive(Serialize, Deserialize)]
enum Request {
    SetSite { node_name: String, site: String },
    AddListener { node_name: String, listen_address: SocketAddr, node_address: SocketAddr },
    SetPartition(Partition),
}

impl Request {
    fn apply_to_proxy(&self, proxy: &DelayProxy) -> std::io::Result<()> {
        match self {
            Self::SetSite { node_name, site } => proxy.set_site(node_name, site),
            Self::AddListener { node_name, listen_address, node_address } => {
                proxy.add_listener(node_name, *listen_address, *node_address)?;
            }
            Self::SetPartition(partition) => proxy.set_partition(partition)?,
        }
        Ok(())
    }
}

enum Shard {
    Local(DelayProxy),
    Process { child: Child, input: ChildStdin, output: BufReader<ChildStdout> },
}

impl Shard {
    fn start_process(executable: &Path, near_rtt: Duration, far_rtt: Duration) -> Result<Self> {
        let mut command = Command::new(executable);
        command.args(["dev", "proxy"]).args([near_rtt, far_rtt].map(|rtt| format!("{}ns", rtt.as_nanos())));
        let mut child =
            spawn_dependent_process(command.stdin(Stdio::piped()).stdout(Stdio::piped()), Signal::KILL)?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both streams are piped");
        Ok(Self::Process { child, input, output: BufReader::new(output) })
    }

    fn execute_request(&mut self, request: &Request) -> Result<()> {
        match self {
            Self::Local(proxy) => Ok(request.apply_to_proxy(proxy)?),
            Self::Process { input, output, .. } => {
                writeln!(input, "{}", serde_json::to_string(request)?)?;
                let mut line = String::new();
                output.read_line(&mut line)?;
                let response: Result<(), String> =
                    serde_json::from_str(&line).context("a delay proxy process has exited")?;
                response.map_err(anyhow::Error::msg)
            }
        }
    }
}

impl Drop for Shard {
    fn drop(&mut self) {
        if let Self::Process { child, .. } = self {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

pub(crate) struct ShardedProxy {
    shards: Vec<Shard>,
    listener_count: usize,
}

impl ShardedProxy {
    pub fn start_shards(
        executable: &Path,
        shard_count: usize,
        near_rtt: Duration,
        far_rtt: Duration,
    ) -> Result<Self> {
        let mut shards = vec![Shard::Local(DelayProxy::start_threads(near_rtt, far_rtt)?)];
        for _ in 1..shard_count {
            shards.push(Shard::start_process(executable, near_rtt, far_rtt)?);
        }
        Ok(Self { shards, listener_count: 0 })
    }

    pub fn add_node(
        &mut self,
        node_name: &str,
        site: &str,
        listen_address: SocketAddr,
        node_address: SocketAddr,
    ) -> Result<()> {
        self.broadcast_request(&Request::SetSite { node_name: node_name.into(), site: site.into() })?;
        let index = self.listener_count % self.shards.len();
        self.listener_count += 1;
        let request = Request::AddListener { node_name: node_name.into(), listen_address, node_address };
        self.shards[index]
            .execute_request(&request)
            .with_context(|| format!("cannot listen on {listen_address} for {node_name}"))
    }

    pub fn set_partition(&mut self, partition: Partition) -> Result<()> {
        self.broadcast_request(&Request::SetPartition(partition))
    }

    fn broadcast_request(&mut self, request: &Request) -> Result<()> {
        self.shards.iter_mut().try_for_each(|shard| shard.execute_request(request))
    }
}

/// Runs `dev proxy` until its standard input ends.
pub(crate) fn run_shard(near_rtt: Duration, far_rtt: Duration) -> Result<()> {
    crate::raise_descriptor_limit()?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _guard = runtime.enter();
    let proxy = DelayProxy::start_threads(near_rtt, far_rtt)?;
    for line in std::io::stdin().lines() {
        let response = serde_json::from_str::<Request>(&line?)?
            .apply_to_proxy(&proxy)
            .map_err(|error| error.to_string());
        writeln!(std::io::stdout(), "{}", serde_json::to_string(&response)?)?;
    }
    Ok(())
}
