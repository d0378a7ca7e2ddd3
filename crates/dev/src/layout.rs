//! The paths inside a cluster's directory.

use std::path::PathBuf;

use anyhow::{Context, Result};

const BOOT_ID_FILE: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Clone, Debug)]
pub(crate) struct Layout {
    pub directory: PathBuf,
}

impl Layout {
    pub fn get_description_file(&self) -> PathBuf {
        self.directory.join("cluster.json")
    }

    pub fn get_state_file(&self) -> PathBuf {
        self.directory.join("state.json")
    }

    pub fn get_lock_file(&self) -> PathBuf {
        self.directory.join("cluster.lock")
    }

    pub fn get_key_directory(&self) -> PathBuf {
        self.directory.join("keys")
    }

    pub fn get_ca_certificate_file(&self) -> PathBuf {
        self.get_key_directory().join("ca.pem")
    }

    pub fn get_ca_key_file(&self) -> PathBuf {
        self.get_key_directory().join("ca.key")
    }

    /// Returns the files of the certificate and the key that all nodes use for HTTPS.
    pub fn get_https_files(&self) -> [PathBuf; 2] {
        ["https.crt", "https.key"].map(|name| self.get_key_directory().join(name))
    }

    pub fn get_token_key_file(&self) -> PathBuf {
        self.get_key_directory().join("token-keys.toml")
    }

    pub fn get_certificate_file(&self, node_name: &str) -> PathBuf {
        self.get_key_directory().join(format!("{node_name}.pem"))
    }

    pub fn get_key_file(&self, node_name: &str) -> PathBuf {
        self.get_key_directory().join(format!("{node_name}.key"))
    }

    /// The parent of every node's configuration, mark file, log and data directory.
    pub fn get_nodes_directory(&self) -> PathBuf {
        self.directory.join("nodes")
    }

    pub fn get_config_file(&self, node_name: &str) -> PathBuf {
        self.get_nodes_directory().join(node_name).join("node.toml")
    }

    pub fn get_log_file(&self, node_name: &str) -> PathBuf {
        self.get_nodes_directory().join(node_name).join("node.log")
    }

    pub fn get_data_directory(&self, node_name: &str) -> PathBuf {
        self.get_nodes_directory().join(node_name).join("data")
    }

    /// Stands for the node's `/run`. The path has the boot id, so no file outlasts a reboot of this machine.
    pub fn get_runtime_directory(&self, node_name: &str) -> Result<PathBuf> {
        let boot_id =
            std::fs::read_to_string(BOOT_ID_FILE).with_context(|| format!("cannot read {BOOT_ID_FILE}"))?;
        Ok(self.directory.join("run").join(boot_id.trim()).join(node_name))
    }
}
