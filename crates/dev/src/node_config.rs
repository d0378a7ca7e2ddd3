//! Generates the configuration file of each node.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result};
use refquorum_config::units::MIB;
use refquorum_config::{CacheConfig, NodeConfig};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::layout::Layout;
use crate::ports::get_loopback_address;
use crate::state::{ClusterState, NodeState};

/// The caches of all nodes together use at most one part in this many of the machine's memory.
const CACHE_MEMORY_DIVISOR: u64 = 4;
const CACHE_COUNT: u64 = 3;

/// A `KEY=VALUE` override. `KEY` is a dotted path, and `VALUE` is a TOML value or else a string.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Setting {
    pub key: String,
    value: String,
}

impl FromStr for Setting {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
        Ok(Self { key: key.trim().into(), value: value.trim().into() })
    }
}

impl Setting {
    fn apply_to_table(&self, mut table: &mut Table) -> Result<()> {
        let mut components = self.key.split('.');
        let last_component = components.next_back().unwrap_or_default();
        for component in components {
            let entry = table.entry(component).or_insert_with(|| Table::new().into());
            table = entry
                .as_table_mut()
                .with_context(|| format!("--set {}: {component} is not a table", self.key))?;
        }
        table
            .insert(last_component.into(), self.value.parse().unwrap_or_else(|_| self.value.as_str().into()));
        Ok(())
    }
}

pub(crate) fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// Returns the validated text of `node`'s configuration file, sized for its share of this machine.
pub(crate) fn format_config(layout: &Layout, state: &ClusterState, node: &NodeState) -> Result<String> {
    let worker_threads = (get_core_count() / state.nodes.len()).max(2) as i64;
    let system = rustix::system::sysinfo();
    let memory_size = system.totalram * u64::from(system.mem_unit);
    let max_cache_size = memory_size / CACHE_MEMORY_DIVISOR / CACHE_COUNT / state.nodes.len() as u64;
    let format_cache_size =
        |default_size: u64| format!("{}MiB", default_size.min(max_cache_size).div_ceil(MIB));
    let default_cache = CacheConfig::default();
    // Paths are relative to the configuration file, so that the directory can be moved.
    let format_path = |path: PathBuf| -> Result<String> {
        Ok(Path::new("../..").join(path.strip_prefix(&layout.directory)?).display().to_string())
    };
    let format_address = |port| get_loopback_address(port).to_string();
    let founders = state.nodes.iter().filter(|peer| peer.is_founder);
    let peers = founders.map(|peer| {
        Value::Table(toml::toml! {
            name = (peer.name.as_str())
            site = (peer.site.as_str())
            address = (format_address(peer.proxy_port))
        })
    });
    let mut table = toml::toml! {
        name = (node.name.as_str())
        site = (node.site.as_str())
        data_directory = (format_path(layout.get_data_directory(&node.name))?)
        witness_file = (format_path(layout.get_runtime_directory(&node.name)?.join("witness"))?)
        token_key_file = (format_path(layout.get_token_key_file())?)
        worker_threads = worker_threads
        founding_delay = "0s"
        group_count = 256
        peers = (peers.collect::<Vec<_>>())

        [http]
        listen_address = (format_address(node.http_port))

        [peer_network]
        listen_address = (format_address(node.peer_port))
        advertised_address = (format_address(node.proxy_port))
        ca_file = (format_path(layout.get_ca_certificate_file())?)
        certificate_file = (format_path(layout.get_certificate_file(&node.name))?)
        key_file = (format_path(layout.get_key_file(&node.name))?)

        [cache]
        index_size = (format_cache_size(default_cache.index_size))
        object_size = (format_cache_size(default_cache.object_size))
        response_size = (format_cache_size(default_cache.response_size))
    };
    if state.serves_https {
        let [certificate_file, key_file] = layout.get_https_files().map(format_path);
        let files = toml::toml! {
            certificate_file = (certificate_file?)
            key_file = (key_file?)
        };
        table["http"].as_table_mut().expect("http is a table").insert("tls".into(), files.into());
    }
    for setting in &state.settings {
        setting.apply_to_table(&mut table)?;
    }
    let text =
        format!("# `refquorum dev up` rewrites this file. Change values with its --set option.\n{table}");
    NodeConfig::parse_toml(&text, &layout.get_config_file(&node.name))?;
    Ok(text)
}
