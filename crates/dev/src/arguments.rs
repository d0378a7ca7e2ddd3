//! The command line of `refquorum dev`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;

use crate::DevCluster;
use crate::node_config::Setting;
use crate::state::Sites;

#[derive(clap::Args, Debug)]
pub struct DevArguments {
    /// Directory of the cluster's keys, configuration, data and logs
    #[arg(long = "dir", value_name = "DIR", global = true, default_value = ".refquorum")]
    directory: PathBuf,
    #[command(subcommand)]
    command: DevCommand,
}

#[derive(clap::Subcommand, Debug)]
enum DevCommand {
    /// Create or reopen a cluster, and run it until SIGINT or SIGTERM
    Up(UpArguments),
    /// Send SIGKILL to a node, which stays stopped
    Kill { node: String },
    /// Stop a node as an orderly shutdown of its machine does. `start --reboot` follows it
    Shutdown { node: String },
    /// Start a stopped node with whatever its data directory holds
    Start {
        node: String,
        /// Start it as after a reboot of its machine: without its volatile witness
        #[arg(long)]
        reboot: bool,
        /// Start it from this executable, also at its later starts in this run [default: that of its last start]
        #[arg(long, value_name = "PATH", value_parser = parse_executable)]
        binary: Option<PathBuf>,
    },
    /// Send SIGSTOP to a node
    Pause { node: String },
    /// Send SIGCONT to a node
    Resume { node: String },
    /// Stop peer traffic between these nodes and all others, replacing any earlier partition
    Partition {
        #[arg(value_name = "NODE,NODE...", value_delimiter = ',', required = true)]
        nodes: Vec<String>,
        /// Nodes that still reach both sides
        #[arg(long, value_name = "NODE,NODE...", value_delimiter = ',')]
        except: Vec<String>,
    },
    /// End the partition
    Heal,
    /// Start an additional node that is not yet a member, and print its name
    AddNode { site: String },
    /// Run one shard of the delay proxy for `dev up`
    #[command(hide = true)]
    Proxy {
        #[arg(value_parser = parse_round_trip)]
        near_rtt: Duration,
        #[arg(value_parser = parse_round_trip)]
        far_rtt: Duration,
    },
}

/// An omitted option keeps the value that an existing directory has stored.
#[derive(clap::Args, Debug)]
pub(crate) struct UpArguments {
    /// Node counts per site [default: east=2,west=2,far=1]
    #[arg(long, value_name = "SITE=COUNT,...")]
    pub sites: Option<Sites>,
    /// Round trip between two sites other than `far` [default: 1ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_round_trip)]
    pub near_rtt: Option<Duration>,
    /// Round trip between `far` and the other sites [default: 25ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_round_trip)]
    pub far_rtt: Option<Duration>,
    /// HTTP port of the first node of a new cluster; 0 picks free ports
    #[arg(long, value_name = "PORT", default_value_t = 7101)]
    pub base_port: u16,
    /// Serve HTTPS, with certificates that the `ca_file` in cluster.json signs
    #[arg(long = "tls")]
    pub serves_https: bool,
    /// Set a key in every node's configuration, such as limits.max_pack_size=1GiB
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<Setting>,
    /// Start the nodes from this executable in this run, such as the last release [default: this executable]
    #[arg(long, value_name = "PATH", value_parser = parse_executable)]
    pub binary: Option<PathBuf>,
    /// Processes that share the delay proxy in this run [default: as many as the descriptor limit requires]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    pub proxy_processes: Option<u8>,
    /// Restrict each node to this many cores of its own in this run [default: all nodes share all cores]
    // It saves a tenth of the CPU time at 14,000 pushes/s (journal/push-capacity.md), so use it to measure a
    // capacity. It is off by default, because a node could no longer use the cores that the others leave idle.
    #[arg(long, value_name = "COUNT")]
    pub cores_per_node: Option<NonZeroUsize>,
}

fn parse_round_trip(text: &str) -> Result<Duration> {
    let round_trip = humantime::parse_duration(text)?;
    anyhow::ensure!(round_trip <= Duration::from_secs(60), "a round trip must be at most 60s");
    Ok(round_trip)
}

/// Returns an absolute path, because `dev up` may have another working directory.
fn parse_executable(text: &str) -> Result<PathBuf> {
    anyhow::ensure!(std::fs::metadata(text)?.is_file(), "expected an executable file");
    Ok(std::path::absolute(text)?)
}

/// Runs a `dev` command.
pub fn run_dev(arguments: DevArguments) -> Result<()> {
    let cluster = DevCluster::new(&arguments.directory);
    match arguments.command {
        DevCommand::Up(up_arguments) => crate::up::run_cluster(&arguments.directory, &up_arguments),
        DevCommand::Kill { node } => cluster.kill_node(&node),
        DevCommand::Shutdown { node } => cluster.shut_down_node(&node),
        DevCommand::Start { node, reboot, binary } => cluster.request_start(&node, reboot, binary),
        DevCommand::Pause { node } => cluster.pause_node(&node),
        DevCommand::Resume { node } => cluster.resume_node(&node),
        DevCommand::Partition { nodes, except } => {
            cluster.set_partition(crate::Partition::new(&nodes, &except))
        }
        DevCommand::Proxy { near_rtt, far_rtt } => crate::proxy::shards::run_shard(near_rtt, far_rtt),
        DevCommand::Heal => cluster.heal_partition(),
        DevCommand::AddNode { site } => cluster.add_node(&site).map(|node| println!("{}", node.name)),
    }
}
