//! Owns the node processes, executes control requests and keeps `cluster.json` current.

use std::collections::HashMap;
use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use refquorum_config::{FileAccess, replace_file};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process_group, waitid};

use crate::control::Request;
use crate::layout::Layout;
use crate::ports::{PortReservations, get_loopback_address};
use crate::process::{run_on_cores, spawn_dependent_process};
use crate::proxy::shards::ShardedProxy;
use crate::state::{ClusterState, NodeState};
use crate::{ClusterDescription, NodeDescription, setup};

const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long nodes may take to exit after SIGTERM before they receive SIGKILL.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

struct NodeProcess {
    child: Child,
    is_exit_requested: bool,
}

/// Nodes receive SIGKILL when the thread that started them exits, so use this from the main thread only.
pub(crate) struct Supervisor {
    layout: Layout,
    /// The executable of the nodes that are not in `node_executables`.
    executable: PathBuf,
    node_executables: HashMap<String, PathBuf>,
    lock_file: File,
    state: ClusterState,
    ports: PortReservations,
    proxy: ShardedProxy,
    cores_per_node: Option<NonZeroUsize>,
    processes: HashMap<String, NodeProcess>,
    /// Whether `cluster.json` exists.
    is_published: bool,
}

impl Supervisor {
    pub fn new(
        layout: Layout,
        executable: PathBuf,
        lock_file: File,
        state: ClusterState,
        ports: PortReservations,
        proxy_process_count: usize,
        cores_per_node: Option<NonZeroUsize>,
    ) -> Result<Self> {
        let mut proxy = ShardedProxy::start_shards(
            &std::env::current_exe()?,
            proxy_process_count,
            state.near_rtt,
            state.far_rtt,
        )?;
        state.nodes.iter().try_for_each(|node| add_proxy_listener(&mut proxy, node))?;
        Ok(Self {
            layout,
            executable,
            node_executables: HashMap::new(),
            lock_file,
            state,
            ports,
            proxy,
            cores_per_node,
            processes: HashMap::new(),
            is_published: false,
        })
    }

    pub fn get_state(&self) -> &ClusterState {
        &self.state
    }

    pub fn get_pid(&self, node_name: &str) -> Option<u32> {
        self.processes.get(node_name).map(|process| process.child.id())
    }

    fn describe_node(&self, node: &NodeState) -> NodeDescription {
        NodeDescription {
            name: node.name.clone(),
            site: node.site.clone(),
            url: self.state.get_url(node),
            pid: self.get_pid(&node.name),
            data_directory: self.layout.get_data_directory(&node.name),
            peer_address: get_loopback_address(node.proxy_port).to_string(),
            log_file: self.layout.get_log_file(&node.name),
        }
    }

    /// Writes `cluster.json`, now and after every later change.
    pub fn publish_description(&mut self) -> Result<()> {
        self.is_published = true;
        self.update_description()
    }

    fn update_description(&self) -> Result<()> {
        if self.is_published {
            let nodes = self.state.nodes.iter().map(|node| self.describe_node(node)).collect();
            let description = ClusterDescription {
                admin_token: self.state.admin_token.clone(),
                ca_file: self.state.get_ca_file(&self.layout),
                nodes,
            };
            let text = serde_json::to_string_pretty(&description)? + "\n";
            replace_file(&self.layout.get_description_file(), &text, FileAccess::Secret)?;
        }
        Ok(())
    }

    pub fn start_node(&mut self, node_name: &str) -> Result<()> {
        if self.processes.contains_key(node_name) {
            return Ok(());
        }
        let executable = self.node_executables.get(node_name).unwrap_or(&self.executable);
        self.start_node_from(node_name, executable.clone())
    }

    fn check_stopped(&self, node_name: &str, option: &str) -> Result<()> {
        self.state.get_node(node_name)?;
        ensure!(
            !self.processes.contains_key(node_name),
            "{node_name} is running: stop it with `dev kill {node_name}` before {option}"
        );
        Ok(())
    }

    fn start_node_from(&mut self, node_name: &str, executable: PathBuf) -> Result<()> {
        self.check_stopped(node_name, "--binary")?;
        fs::create_dir_all(self.layout.get_data_directory(node_name))?;
        fs::create_dir_all(self.layout.get_runtime_directory(node_name)?)?;
        let log_file = File::options().create(true).append(true).open(self.layout.get_log_file(node_name))?;
        let mut command = Command::new(&executable);
        command.args(["node", "--config"]).arg(self.layout.get_config_file(node_name));
        command.env(refquorum_config::DEV_NODE_VARIABLE, "1");
        // Through its standard input, an empty file, the node holds the directory's lock until it exits.
        command.stdin(self.lock_file.try_clone()?).stdout(log_file.try_clone()?).stderr(log_file);
        let index = self.state.nodes.iter().take_while(|node| node.name != node_name).count();
        let core_count = self.cores_per_node.map_or(usize::MAX, usize::from);
        let child = run_on_cores(index, core_count, || spawn_dependent_process(&mut command, Signal::KILL))
            .with_context(|| format!("cannot run {}", executable.display()))?;
        self.node_executables.insert(node_name.into(), executable);
        self.processes.insert(node_name.into(), NodeProcess { child, is_exit_requested: false });
        self.update_description()
    }

    fn remove_runtime_directory(&self, node_name: &str) -> Result<()> {
        self.check_stopped(node_name, "--reboot")?;
        let directory = self.layout.get_runtime_directory(node_name)?;
        setup::ignore_not_found(fs::remove_dir_all(&directory))
            .with_context(|| format!("cannot remove {}", directory.display()))
    }

    fn add_node(&mut self, site: &str) -> Result<NodeDescription> {
        let mut state = self.state.clone();
        let node = state.add_node(site, false, &mut self.ports)?.clone();
        setup::write_certificate(&self.layout, &node.name)?;
        setup::write_config(&self.layout, &state, &node)?;
        add_proxy_listener(&mut self.proxy, &node)?;
        state.write_file(&self.layout)?;
        self.state = state;
        self.start_node(&node.name)?;
        Ok(self.describe_node(&node))
    }

    /// Signals the node and its subprocesses. Returns its pid, or `None` if it is stopped.
    fn signal_node(&mut self, node_name: &str, signal: Signal) -> Result<Option<u32>> {
        self.state.get_node(node_name)?;
        let Some(process) = self.processes.get_mut(node_name) else { return Ok(None) };
        process.is_exit_requested |= signal == Signal::KILL || signal == Signal::TERM;
        kill_process_group(Pid::from_child(&process.child), signal)?;
        Ok(Some(process.child.id()))
    }

    fn signal_all_nodes(&mut self, signal: Signal) -> Result<()> {
        let node_names: Vec<_> = self.processes.keys().cloned().collect();
        node_names.iter().try_for_each(|node_name| self.signal_node(node_name, signal).map(drop))
    }

    /// Returns whether the process `pid` of this node has exited or all its threads have stopped.
    fn has_stopped_or_exited(&self, node_name: &str, pid: u32) -> Result<bool> {
        let Some(process) = self.processes.get(node_name).filter(|process| process.child.id() == pid) else {
            return Ok(true);
        };
        // A concurrent resume also ends the wait.
        let events = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::CONTINUED;
        let options = events | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        Ok(waitid(WaitId::Pid(Pid::from_child(&process.child)), options)?.is_some())
    }

    /// Sends SIGSTOP and discards the event of any earlier SIGCONT.
    fn suspend_node(&mut self, node_name: &str) -> Result<Option<u32>> {
        let pid = self.signal_node(node_name, Signal::STOP)?;
        if let Some(process) = self.processes.get(node_name) {
            let options = WaitIdOptions::CONTINUED | WaitIdOptions::NOHANG;
            // This fails only for a process that has exited.
            let _ = waitid(WaitId::Pid(Pid::from_child(&process.child)), options);
        }
        Ok(pid)
    }

    /// Collects the nodes that have exited, and returns those whose exit was not requested.
    pub fn reap_nodes(&mut self) -> Result<Vec<(String, ExitStatus)>> {
        let previous_count = self.processes.len();
        let mut failures = Vec::new();
        self.processes.retain(|node_name, process| {
            let Ok(Some(status)) = process.child.try_wait() else { return true };
            if !process.is_exit_requested {
                failures.push((node_name.clone(), status));
            }
            false
        });
        if self.processes.len() != previous_count {
            self.update_description()?;
        }
        Ok(failures)
    }
}

fn add_proxy_listener(proxy: &mut ShardedProxy, node: &NodeState) -> Result<()> {
    proxy.add_node(
        &node.name,
        &node.site,
        get_loopback_address(node.proxy_port),
        get_loopback_address(node.peer_port),
    )
}

async fn wait_until(
    supervisor: &Mutex<Supervisor>,
    condition: impl Fn(&Supervisor) -> Result<bool>,
) -> Result<()> {
    while !condition(&supervisor.lock())? {
        tokio::time::sleep(SIGNAL_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns when `request` has taken effect. Another task must call [`Supervisor::reap_nodes`] on SIGCHLD.
pub(crate) async fn execute_request(
    supervisor: &Mutex<Supervisor>,
    request: Request,
) -> Result<Option<NodeDescription>> {
    match request {
        Request::Kill(node_name) => {
            let pid = supervisor.lock().signal_node(&node_name, Signal::KILL)?;
            wait_until(supervisor, |supervisor| Ok(pid.is_none() || supervisor.get_pid(&node_name) != pid))
                .await?;
        }
        Request::Shutdown(node_name) => {
            let pid = supervisor.lock().signal_node(&node_name, Signal::USR1)?;
            ensure!(pid.is_some(), "{node_name} is not running");
            for signal in [Signal::TERM, Signal::CONT] {
                supervisor.lock().signal_node(&node_name, signal)?;
            }
            wait_until(supervisor, |supervisor| Ok(supervisor.get_pid(&node_name) != pid)).await?;
        }
        Request::Start { node_name, is_reboot, executable } => {
            let is_exiting = |supervisor: &Supervisor| {
                supervisor.processes.get(&node_name).is_some_and(|process| process.is_exit_requested)
            };
            wait_until(supervisor, |supervisor| Ok(!is_exiting(supervisor))).await?;
            let mut supervisor = supervisor.lock();
            if is_reboot {
                supervisor.remove_runtime_directory(&node_name)?;
            }
            match executable {
                Some(executable) => supervisor.start_node_from(&node_name, executable)?,
                None => supervisor.start_node(&node_name)?,
            }
        }
        Request::Pause(node_name) => {
            let pid = supervisor.lock().suspend_node(&node_name)?;
            let pid = pid.with_context(|| format!("{node_name} is not running"))?;
            wait_until(supervisor, |supervisor| supervisor.has_stopped_or_exited(&node_name, pid)).await?;
        }
        Request::Resume(node_name) => drop(supervisor.lock().signal_node(&node_name, Signal::CONT)?),
        Request::Partition(partition) => {
            let mut supervisor = supervisor.lock();
            partition
                .iterate_names()
                .try_for_each(|node_name| supervisor.state.get_node(node_name).map(drop))?;
            supervisor.proxy.set_partition(partition)?;
        }
        Request::AddNode { site } => return supervisor.lock().add_node(&site).map(Some),
    }
    Ok(None)
}

/// Removes `cluster.json` and stops every node, including paused ones.
pub(crate) async fn stop_all_nodes(supervisor: &Mutex<Supervisor>) -> Result<()> {
    {
        let mut supervisor = supervisor.lock();
        supervisor.is_published = false;
        setup::ignore_not_found(fs::remove_file(supervisor.layout.get_description_file()))?;
        supervisor.signal_all_nodes(Signal::TERM)?;
        supervisor.signal_all_nodes(Signal::CONT)?;
    }
    let deadline = std::time::Instant::now() + SHUTDOWN_TIMEOUT;
    loop {
        tokio::time::sleep(SIGNAL_POLL_INTERVAL).await;
        let mut supervisor = supervisor.lock();
        supervisor.reap_nodes()?;
        if supervisor.processes.is_empty() {
            return Ok(());
        }
        if std::time::Instant::now() >= deadline {
            supervisor.signal_all_nodes(Signal::KILL)?;
        }
    }
}
