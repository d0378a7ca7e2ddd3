//! The `dev up` command.

use std::fmt::Write as _;
use std::fs;
use std::io::Write as _;
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tokio::net::UnixListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{JoinSet, LocalSet, spawn_blocking};

use crate::arguments::UpArguments;
use crate::control::{SocketPath, serve_request};
use crate::layout::Layout;
use crate::ports::PortReservations;
use crate::proxy::shards::calculate_shard_count;
use crate::readiness::{POLL_INTERVAL, check_membership, create_repository, probe_endpoint};
use crate::setup::{self, ignore_not_found};
use crate::state::ClusterState;
use crate::supervisor::{Supervisor, execute_request, stop_all_nodes};

const EXAMPLE_REPOSITORY: &str = "demo/hello";
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const LOG_TAIL_LINE_COUNT: usize = 10;

/// Prints to standard error. Unlike `eprintln!`, a closed pipe does not stop the cluster.
pub(crate) fn report_event(message: std::fmt::Arguments<'_>) {
    let _ = writeln!(std::io::stderr(), "{message}");
}

pub(crate) fn run_cluster(directory: &Path, arguments: &UpArguments) -> Result<()> {
    let descriptor_limit = crate::raise_descriptor_limit()?;
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let layout = Layout { directory: std::path::absolute(directory)? };
    let lock_file = setup::lock_directory(&layout)?;
    ignore_not_found(fs::remove_file(layout.get_description_file()))?;
    let executable = arguments.binary.clone().map_or_else(std::env::current_exe, Ok)?;
    let mut ports = PortReservations::default();
    let state = setup::prepare_cluster(&layout, &executable, arguments, &mut ports)?;
    let proxy_process_count = arguments
        .proxy_processes
        .map_or_else(|| calculate_shard_count(state.nodes.len(), descriptor_limit), usize::from);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = LocalSet::new().block_on(&runtime, async {
        let supervisor = Rc::new(Mutex::new(Supervisor::new(
            layout.clone(),
            executable,
            lock_file,
            state,
            ports,
            proxy_process_count,
            arguments.cores_per_node,
        )?));
        let socket_path = SocketPath::open_directory(&layout.directory)?;
        ignore_not_found(fs::remove_file(socket_path.get_path()))?;
        let listener =
            UnixListener::bind(socket_path.get_path()).context("cannot create the control socket")?;
        let result = supervise_nodes(&layout, &supervisor, listener).await;
        stop_all_nodes(&supervisor).await?;
        ignore_not_found(fs::remove_file(socket_path.get_path()))?;
        result
    });
    runtime.shutdown_background();
    result
}

/// Starts the nodes and serves control requests until a termination signal arrives.
async fn supervise_nodes(
    layout: &Layout,
    supervisor: &Rc<Mutex<Supervisor>>,
    listener: UnixListener,
) -> Result<()> {
    let mut interrupt_signal = signal(SignalKind::interrupt())?;
    let mut terminate_signal = signal(SignalKind::terminate())?;
    let mut child_signal = signal(SignalKind::child())?;
    let state = supervisor.lock().get_state().clone();
    for node in &state.nodes {
        supervisor.lock().start_node(&node.name)?;
    }
    let mut startup = std::pin::pin!(wait_until_serving(layout, supervisor, &state));
    let mut is_starting = true;
    let mut requests = JoinSet::new();
    loop {
        tokio::select! {
            _ = interrupt_signal.recv() => return Ok(()),
            _ = terminate_signal.recv() => return Ok(()),
            _ = child_signal.recv() => {
                for (node_name, status) in supervisor.lock().reap_nodes()? {
                    let message = format!("{node_name} ended with {status}; {}", read_log_tail(layout, &node_name));
                    if is_starting {
                        bail!(message);
                    }
                    report_event(format_args!("{message}"));
                }
            }
            result = &mut startup, if is_starting => {
                result?;
                is_starting = false;
                supervisor.lock().publish_description()?;
                let _ = std::io::stdout().write_all(format_instructions(layout, &state)?.as_bytes());
            }
            connection = listener.accept() => match connection {
                Ok((stream, _)) => {
                    let supervisor = Rc::clone(supervisor);
                    requests.spawn_local(serve_request(stream, async move |request| execute_request(&supervisor, request).await));
                }
                Err(error) => {
                    report_event(format_args!("cannot accept a control connection: {error}"));
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            },
            // A request task fails only if its client has disconnected.
            Some(_) = requests.join_next() => {}
        }
    }
}

/// Waits until every running node serves requests, and creates the example repository.
async fn wait_until_serving(
    layout: &Layout,
    supervisor: &Mutex<Supervisor>,
    state: &ClusterState,
) -> Result<()> {
    let agent = refquorum_client::create_agent(state.get_ca_file(layout).as_deref())?;
    let (mut report_time, mut member_url) = (Instant::now(), None);
    for node in &state.nodes {
        // An added node is not ready until it has joined.
        let url = state.get_url(node) + if node.is_founder { "/readyz" } else { "/healthz" };
        while supervisor.lock().get_pid(&node.name).is_some() {
            let (agent, url) = (agent.clone(), url.clone());
            let (node_name, admin_token) = (node.name.clone(), state.admin_token.clone());
            let node_urls: Vec<_> = state.nodes.iter().map(|node| state.get_url(node)).collect();
            // A removed node never becomes ready.
            let check_node = move || match probe_endpoint(&agent, &url) {
                Ok(()) => Ok(true),
                Err(error) => {
                    let is_removed = |url: &String| {
                        probe_endpoint(&agent, &format!("{url}/readyz")).is_ok()
                            && check_membership(&agent, url, &admin_token, &node_name)
                                .is_ok_and(|is_member| !is_member)
                    };
                    if node_urls.iter().any(is_removed) { Ok(false) } else { Err(error) }
                }
            };
            let error = match spawn_blocking(check_node).await? {
                Ok(is_member) => {
                    member_url = member_url.or(is_member.then(|| state.get_url(node)));
                    break;
                }
                Err(error) => error,
            };
            if report_time.elapsed() >= PROGRESS_INTERVAL {
                report_time = Instant::now();
                report_event(format_args!("waiting for {}: {error:#}", node.name));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    let node_url = member_url.unwrap_or_else(|| state.get_url(&state.nodes[0]));
    let admin_token = state.admin_token.clone();
    if let Err(error) =
        spawn_blocking(move || create_repository(&agent, &node_url, &admin_token, EXAMPLE_REPOSITORY)).await?
    {
        report_event(format_args!("warning: cannot create {EXAMPLE_REPOSITORY}: {error:#}"));
    }
    Ok(())
}

fn read_log_tail(layout: &Layout, node_name: &str) -> String {
    let path = layout.get_log_file(node_name);
    let bytes = fs::read(&path).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let mut lines: Vec<_> = text.lines().rev().take(LOG_TAIL_LINE_COUNT).collect();
    lines.reverse();
    format!("{} ends with:\n{}", path.display(), lines.join("\n"))
}

fn format_instructions(layout: &Layout, state: &ClusterState) -> Result<String> {
    let (node_count, near_rtt, far_rtt) = (state.nodes.len(), state.near_rtt, state.far_rtt);
    let mut text =
        format!("{node_count} nodes are running (near round trip {near_rtt:?}, far {far_rtt:?}):\n\n");
    for node in &state.nodes {
        writeln!(text, "  {:<10} {}", node.name, state.get_url(node))?;
    }
    let format_remote =
        |node| format!("{}/{EXAMPLE_REPOSITORY}.git", state.get_url(node).replace("://", "://git:$TOKEN@"));
    let quoted_ca_file = state.get_ca_file(layout).map(|path| path.to_string_lossy().replace('\'', r"'\''"));
    let trust_command =
        quoted_ca_file.map(|path| format!("export GIT_SSL_CAINFO='{path}'\n  ")).unwrap_or_default();
    let last_founder =
        state.nodes.iter().rfind(|node| node.is_founder).context("the cluster has no founding node")?;
    write!(
        text,
        "\nPush through one node and read through another:\n\n  \
         {trust_command}TOKEN={token}\n  \
         git clone {first_remote}\n  \
         git -C hello commit --allow-empty -m 'Add a commit'\n  \
         git -C hello push origin HEAD:main\n  \
         git ls-remote {last_remote}\n\n\
         {description_file} lists the nodes and their logs. Ctrl-C stops the cluster.\n",
        token = state.admin_token,
        first_remote = format_remote(&state.nodes[0]),
        last_remote = format_remote(last_founder),
        description_file = layout.get_description_file().display(),
    )?;
    Ok(text)
}
