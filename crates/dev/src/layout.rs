//! The paths inside a cluster's directory.

use std::path::PathBuf;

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
}
