//! Checks of a node configuration that its types do not express.

use std::collections::HashSet;
use std::fmt::Display;
use std::net::SocketAddr;
use std::path::{Component, Path, PathBuf};

use crate::node::MAX_REFS_SIZE;
use crate::units::MIB;
use crate::{ConfigError, NodeConfig};

const MAX_GROUP_COUNT: u32 = 65_536;
const MAX_WORKER_THREADS: usize = 1024;
/// Exceeds the size of the tombstones that a replica keeps without a purge.
const MIN_REFS_SIZE: u64 = 8 * MIB;

pub(crate) struct Violation {
    key: String,
    value: String,
    reason: String,
}

impl Violation {
    pub(crate) fn into_error(self, path: &Path) -> ConfigError {
        ConfigError::InvalidValue { path: path.into(), key: self.key, value: self.value, reason: self.reason }
    }
}

fn create_violation(key: &str, value: impl Display, reason: impl Display) -> Violation {
    Violation { key: key.to_owned(), value: value.to_string(), reason: reason.to_string() }
}

fn require_valid(
    is_valid: bool,
    key: &str,
    value: impl Display,
    reason: impl Display,
) -> Result<(), Violation> {
    if is_valid { Ok(()) } else { Err(create_violation(key, value, reason)) }
}

/// Checks a node or site name. A node name is a DNS label in its certificate and a part of file names.
pub fn validate_name(name: &str) -> Result<(), &'static str> {
    let is_valid = name.len() <= 63
        && name.starts_with(|character: char| character.is_ascii_lowercase())
        && !name.ends_with('-')
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'));
    is_valid.then_some(()).ok_or(
        "expected 1 to 63 lowercase letters, digits and hyphens, starting with a letter and not ending with a hyphen",
    )
}

fn check_name(key: &str, name: &str) -> Result<(), Violation> {
    validate_name(name).map_err(|reason| create_violation(key, name, reason))
}

fn check_peer_address(key: &str, address: &str) -> Result<(), Violation> {
    let is_valid = match address.parse::<SocketAddr>() {
        Ok(socket_address) => !socket_address.ip().is_unspecified() && socket_address.port() != 0,
        Err(_) => address.split_once(':').is_some_and(|(host, port)| {
            !host.is_empty()
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
                && port.parse::<u16>().is_ok_and(|port| port != 0)
        }),
    };
    require_valid(is_valid, key, address, "expected a HOST:PORT that peers can connect to")
}

/// Resolves `..` and the symbolic links in the part of `path` that exists.
fn normalize_path(path: &Path) -> PathBuf {
    let mut normalized = PathBuf::new();
    for component in path.components() {
        if component == Component::ParentDir {
            normalized.pop();
        } else {
            normalized.push(component);
            normalized = normalized.canonicalize().unwrap_or(normalized);
        }
    }
    normalized
}

pub(crate) fn validate_config(config: &NodeConfig) -> Result<(), Violation> {
    check_name("name", &config.name)?;
    check_name("site", &config.site)?;
    for (key, path) in [("mark_file", &config.mark_file), ("witness_file", &config.witness_file)] {
        require_valid(
            !normalize_path(path).starts_with(normalize_path(&config.data_directory)),
            key,
            path.display(),
            "must be outside data_directory, because it detects a restored copy of that directory",
        )?;
    }
    require_valid(
        normalize_path(&config.witness_file) != normalize_path(&config.mark_file),
        "witness_file",
        config.witness_file.display(),
        "must differ from mark_file",
    )?;
    let http = &config.http;
    require_valid(
        http.tls.is_some() || http.allow_plain_http || http.listen_address.ip().to_canonical().is_loopback(),
        "http.listen_address",
        http.listen_address,
        "plain HTTP on an address other than loopback exposes tokens; set http.tls, or http.allow_plain_http = true",
    )?;
    check_peer_address("peer_network.advertised_address", &config.peer_network.advertised_address)?;
    check_ranges(config)?;
    check_peers(config)
}

fn check_ranges(config: &NodeConfig) -> Result<(), Violation> {
    let (limits, packing) = (&config.limits, &config.packing);
    let ranges = [
        ("weight", config.weight.into(), 1..=u64::MAX),
        ("group_count", config.group_count.into(), 1..=MAX_GROUP_COUNT.into()),
        ("worker_threads", config.worker_threads as u64, 1..=MAX_WORKER_THREADS as u64),
        ("event_retention", config.event_retention.as_secs(), 1..=u32::MAX.into()),
        ("scrub_rate", config.scrub_rate.unwrap_or(1), 1..=u64::MAX),
        ("copy_rate", config.copy_rate, 1..=u64::MAX),
        ("copy_send_rate", config.get_copy_send_rate(), 1 << 20..=u64::MAX),
        ("limits.memory_budget", limits.memory_budget, crate::memory::MIN_MEMORY_BUDGET..=u64::MAX),
        ("packing.min_object_count", packing.min_object_count, 1..=u32::MAX.into()),
        ("packing.max_object_count", packing.max_object_count, packing.min_object_count..=u32::MAX.into()),
        ("packing.delay", packing.delay.as_secs(), 0..=u32::MAX.into()),
        ("limits.max_pack_size", limits.max_pack_size, 1..=u64::MAX),
        ("limits.max_object_size", limits.max_object_size, 1..=u64::MAX),
        ("limits.max_object_count", limits.max_object_count.into(), 1..=u64::MAX),
        ("limits.max_connection_count", limits.max_connection_count.into(), 1..=u64::MAX),
        ("limits.max_refs_per_push", limits.max_refs_per_push as u64, 1..=u64::MAX),
        ("limits.max_refs_size", limits.max_refs_size, MIN_REFS_SIZE..=MAX_REFS_SIZE),
        ("limits.max_scope_percent", limits.max_scope_percent, 1..=100),
        ("limits.max_request_size", limits.max_request_size, 1..=u64::MAX),
    ];
    for (key, value, range) in ranges {
        let (minimum, maximum) = range.into_inner();
        require_valid(value >= minimum, key, value, format_args!("must be at least {minimum}"))?;
        require_valid(value <= maximum, key, value, format_args!("must be at most {maximum}"))?;
    }
    let timeouts = [
        ("replacement_timeout", config.replacement_timeout),
        ("scrub_interval", config.scrub_interval),
        ("limits.slow_client_timeout", limits.slow_client_timeout),
        ("limits.command_timeout", limits.command_timeout),
    ];
    for (key, timeout) in timeouts {
        require_valid(
            !timeout.is_zero(),
            key,
            humantime::format_duration(timeout),
            "must be greater than zero",
        )?;
    }
    Ok(())
}

fn check_peers(config: &NodeConfig) -> Result<(), Violation> {
    require_valid(!config.peers.is_empty(), "peers", "[]", "must list at least one member")?;
    let mut names = HashSet::new();
    let mut addresses = HashSet::new();
    for peer in &config.peers {
        check_name("peers.name", &peer.name)?;
        check_name("peers.site", &peer.site)?;
        check_peer_address("peers.address", &peer.address)?;
        require_valid(peer.weight >= 1, "peers.weight", peer.weight, "must be at least 1")?;
        require_valid(names.insert(&peer.name), "peers.name", &peer.name, "is listed twice")?;
        require_valid(addresses.insert(&peer.address), "peers.address", &peer.address, "is listed twice")?;
    }
    let Some(entry) = config.find_own_peer_entry() else { return Ok(()) };
    let reason = format_args!("differs from site {:?} of {:?} in peers", entry.site, entry.name);
    require_valid(entry.site == config.site, "site", &config.site, reason)
}
