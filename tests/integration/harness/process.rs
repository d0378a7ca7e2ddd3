//! A node process that a test starts by itself, with its own environment or with HTTPS.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};

use super::{TestCluster, create_command, wait_until};

/// Kills the process when it is dropped.
pub struct NodeProcess(Child);

impl NodeProcess {
    /// Appends the standard error of `command` to `log_file`.
    pub fn spawn_node(mut command: Command, log_file: &Path) -> Self {
        let log = std::fs::File::options().append(true).open(log_file).unwrap();
        Self(command.stderr(log).spawn().unwrap())
    }

    pub fn has_exited(&mut self) -> bool {
        self.0.try_wait().unwrap().is_some()
    }

    pub fn get_pid(&self) -> u32 {
        self.0.id()
    }

    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the node has exited", || self.has_exited());
        self.0.wait().unwrap()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

impl TestCluster {
    pub fn get_config_file(&self, node_name: &str) -> PathBuf {
        self.get_node(node_name).log_file.with_file_name("node.toml")
    }

    /// Returns the command that runs a node with HTTPS on its usual port. The node must be stopped.
    pub fn create_https_command(&self, node_name: &str, certificate_file: &Path, key_file: &Path) -> Command {
        let config_file = self.get_config_file(node_name);
        let (text, path) =
            (std::fs::read_to_string(&config_file).unwrap(), config_file.with_file_name("https.toml"));
        let tls_table =
            format!("[http.tls]\ncertificate_file = {certificate_file:?}\nkey_file = {key_file:?}");
        std::fs::write(&path, format!("{text}\n{tls_table}\n")).unwrap();
        let mut command = create_command(&["node", "--config"]);
        command.arg(path);
        command
    }
}
