//! Runs `refquorum dev up` as a child process, for tests and benchmarks.

use std::ops::Deref;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

use crate::DevCluster;
use crate::layout::Layout;
use crate::ports::PortReservations;
use crate::process::spawn_dependent_process;
use crate::readiness::POLL_INTERVAL;
use crate::state::ClusterState;

/// The nodes of a killed `dev up` listen until the kernel has ended them too.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// A running `dev up`, which stops when this value is dropped or this process exits.
#[derive(Debug)]
pub struct ClusterProcess {
    cluster: DevCluster,
    child: Child,
    /// Keeps the thread that spawned `child` alive, because its exit sends the parent-death signal.
    _spawner_guard: mpsc::Sender<()>,
    /// The ports of the ended cluster, so that no new cluster takes one before it is reopened.
    ports: PortReservations,
}

impl ClusterProcess {
    /// Runs `executable dev up --dir DIRECTORY --base-port 0 ARGUMENTS` and waits until every node is ready.
    pub fn start_cluster(
        executable: &Path,
        directory: &Path,
        arguments: &[&str],
        timeout: Duration,
    ) -> Result<Self> {
        let mut command = Command::new(executable);
        command.args(["dev", "up", "--base-port", "0", "--dir"]).arg(directory).args(arguments);
        command.stdin(Stdio::null()).stdout(Stdio::null());
        let (child_sender, child_receiver) = mpsc::channel();
        let (spawner_guard, guard_receiver) = mpsc::channel();
        thread::spawn(move || {
            let _ = child_sender.send(spawn_dependent_process(&mut command, Signal::TERM));
            let _ = guard_receiver.recv();
        });
        let child = child_receiver.recv()?.with_context(|| format!("cannot run {}", executable.display()))?;
        let mut process = Self {
            cluster: DevCluster::new(directory),
            child,
            _spawner_guard: spawner_guard,
            ports: PortReservations::default(),
        };
        let start_time = Instant::now();
        // `dev up` removes a stale `cluster.json` before it creates the control socket.
        while crate::control::connect_socket(directory).is_err() || process.read_description().is_err() {
            if let Some(status) = process.child.try_wait()? {
                bail!("`dev up` in {} ended with {status}", directory.display());
            }
            ensure!(
                start_time.elapsed() < timeout,
                "cluster in {} is not ready after timeout={timeout:?}",
                directory.display()
            );
            thread::sleep(POLL_INTERVAL);
        }
        Ok(process)
    }

    /// Sends SIGTERM and waits until `dev up` has stopped every node.
    pub fn stop_cluster(&mut self) -> Result<ExitStatus> {
        self.end_process(Signal::TERM)
    }

    /// Sends SIGKILL to `dev up`. The kernel then kills its nodes.
    pub fn kill_cluster(&mut self) -> Result<ExitStatus> {
        self.end_process(Signal::KILL)
    }

    fn end_process(&mut self, signal: Signal) -> Result<ExitStatus> {
        let mut release_timeout = Duration::ZERO;
        if self.child.try_wait()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
            release_timeout = PORT_RELEASE_TIMEOUT;
        }
        let status = self.child.wait()?;
        let deadline = Instant::now() + release_timeout;
        let layout = Layout { directory: self.get_directory().into() };
        for node in ClusterState::read_file(&layout).ok().flatten().into_iter().flat_map(|state| state.nodes)
        {
            for port in [node.http_port, node.peer_port, node.proxy_port] {
                while self.ports.reserve_port(port).is_err() && Instant::now() < deadline {
                    thread::sleep(Duration::from_millis(1));
                }
            }
        }
        Ok(status)
    }
}

impl Deref for ClusterProcess {
    type Target = DevCluster;

    fn deref(&self) -> &DevCluster {
        &self.cluster
    }
}

impl Drop for ClusterProcess {
    fn drop(&mut self) {
        let _ = self.stop_cluster();
    }
}
