//! Creates or reopens a cluster's directory.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use refquorum_config::{CertificateAuthority, FileAccess, KeyAndCertificate, TokenKeys, replace_file};
use rustix::process::Signal;

use crate::arguments::UpArguments;
use crate::layout::Layout;
use crate::node_config::{format_config, get_core_count};
use crate::ports::PortReservations;
use crate::process::spawn_dependent_process;
use crate::readiness::POLL_INTERVAL;
use crate::state::{ClusterState, NodeState};

const LOCK_TIMEOUT: Duration = Duration::from_secs(30);

/// Locks the directory. Nodes inherit the lock, so this waits for the nodes of a killed `dev up` to exit.
pub(crate) fn lock_directory(layout: &Layout) -> Result<File> {
    let path = layout.get_lock_file();
    let file = File::options().create(true).read(true).append(true).open(&path);
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    let start_time = Instant::now();
    while let Err(error) = file.try_lock() {
        let is_running = crate::control::connect_socket(&layout.directory).is_ok();
        ensure!(!is_running, "`refquorum dev up` is already running in {}", layout.directory.display());
        ensure!(start_time.elapsed() < LOCK_TIMEOUT, "cannot lock {}: {error}", path.display());
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(file)
}

pub(crate) fn ignore_not_found(result: std::io::Result<()>) -> std::io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Returns the state of an initialized cluster whose configuration files are current and ports are reserved.
pub(crate) fn prepare_cluster(
    layout: &Layout,
    executable: &Path,
    arguments: &UpArguments,
    ports: &mut PortReservations,
) -> Result<ClusterState> {
    let mut state = match ClusterState::read_file(layout)? {
        Some(state) if !state.admin_token.is_empty() => reopen_state(layout, state, arguments, ports)?,
        interrupted_state => {
            for directory in [layout.get_key_directory(), layout.get_nodes_directory()] {
                if interrupted_state.is_some() {
                    ignore_not_found(fs::remove_dir_all(&directory))?;
                }
                ensure!(
                    !directory.exists(),
                    "{} exists but is not part of a dev cluster",
                    directory.display()
                );
            }
            create_state(arguments, ports)?
        }
    };
    state.near_rtt = arguments.near_rtt.unwrap_or(state.near_rtt);
    state.far_rtt = arguments.far_rtt.unwrap_or(state.far_rtt);
    state.serves_https |= arguments.serves_https;
    for setting in &arguments.settings {
        state.settings.retain(|stored_setting| stored_setting.key != setting.key);
        state.settings.push(setting.clone());
    }
    // Invalid settings are rejected before they are stored.
    format_config(layout, &state, &state.nodes[0])?;
    state.write_file(layout)?;
    for node in &state.nodes {
        write_config(layout, &state, node)?;
    }
    if state.admin_token.is_empty() {
        state.admin_token = initialize_cluster(layout, executable, &state)?;
        state.write_file(layout)?;
    }
    if state.serves_https {
        write_key_pair(
            &load_authority(layout)?.issue_https_certificate("127.0.0.1")?,
            layout.get_https_files(),
        )?;
    }
    Ok(state)
}

fn create_state(arguments: &UpArguments, ports: &mut PortReservations) -> Result<ClusterState> {
    let sites = arguments.sites.clone().unwrap_or_default();
    let mut state = ClusterState::new(sites.clone(), arguments.base_port);
    for (site, node_count) in &sites.0 {
        for _ in 0..*node_count {
            state.add_node(site, true, ports)?;
        }
    }
    Ok(state)
}

fn reopen_state(
    layout: &Layout,
    state: ClusterState,
    arguments: &UpArguments,
    ports: &mut PortReservations,
) -> Result<ClusterState> {
    if let Some(sites) = &arguments.sites {
        let directory = layout.directory.display();
        ensure!(
            *sites == state.sites,
            "--sites {sites} differs from {}, with which {directory} was created",
            state.sites
        );
    }
    for node in &state.nodes {
        for port in [node.http_port, node.peer_port, node.proxy_port] {
            ports.reserve_port(port).with_context(|| format!("cannot reopen {}", node.name))?;
        }
    }
    Ok(state)
}

pub(crate) fn write_config(layout: &Layout, state: &ClusterState, node: &NodeState) -> Result<()> {
    Ok(replace_file(
        &layout.get_config_file(&node.name),
        &format_config(layout, state, node)?,
        FileAccess::Public,
    )?)
}

fn load_authority(layout: &Layout) -> Result<CertificateAuthority> {
    Ok(CertificateAuthority::load_files(&layout.get_ca_certificate_file(), &layout.get_ca_key_file())?)
}

fn write_key_pair(pair: &KeyAndCertificate, [certificate_file, key_file]: [PathBuf; 2]) -> Result<()> {
    replace_file(&key_file, &pair.key_pem, FileAccess::Secret)?;
    Ok(replace_file(&certificate_file, &pair.certificate_pem, FileAccess::Public)?)
}

pub(crate) fn write_certificate(layout: &Layout, node_name: &str) -> Result<()> {
    let pair = load_authority(layout)?.issue_node_certificate(node_name)?;
    write_key_pair(&pair, [layout.get_certificate_file(node_name), layout.get_key_file(node_name)])
}

/// Creates the keys, runs `refquorum init` for every node, requests the founding, and returns an admin token.
fn initialize_cluster(layout: &Layout, executable: &Path, state: &ClusterState) -> Result<String> {
    let authority = CertificateAuthority::generate_new()?;
    authority
        .get_key_and_certificate()
        .create_files(&layout.get_ca_certificate_file(), &layout.get_ca_key_file())?;
    TokenKeys::generate_new().create_file(&layout.get_token_key_file())?;
    let initialize_node = |node: &NodeState| {
        write_certificate(layout, &node.name)?;
        run_command(
            Command::new(executable).args(["init", "--config"]).arg(layout.get_config_file(&node.name)),
        )
    };
    std::thread::scope(|scope| {
        let batches = state.nodes.chunks(state.nodes.len().div_ceil(get_core_count()));
        let threads: Vec<_> = batches
            .map(|batch| {
                scope.spawn(move || batch.iter().try_for_each(|node| initialize_node(node).map(drop)))
            })
            .collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("an initialization thread panicked"))
    })?;
    if let Some(name) = state.nodes.iter().map(|node| &node.name).min() {
        // The executable may be of a release without `create-cluster`.
        std::fs::write(
            refquorum_config::NodeConfig::load_file(&layout.get_config_file(name))?
                .get_founding_request_file(),
            "",
        )?;
    }
    let mut command = Command::new(executable);
    run_command(
        command.args(["keys", "admin-token", "--ttl", "10years", "--file"]).arg(layout.get_token_key_file()),
    )
}

/// Returns the trimmed standard output of `command`.
fn run_command(command: &mut Command) -> Result<String> {
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let output = spawn_dependent_process(command, Signal::KILL)?.wait_with_output()?;
    let error_text = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} ended with {}: {}", output.status, error_text.trim());
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
