//! Node processes that are set up as docs/operations.md describes: from `deploy/node.toml`, with HTTPS.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;

use super::cluster::Permit;
use super::{create_command, create_directory, expect_success, send_signal, wait_until};

const EXAMPLE_CONFIG: &str = include_str!("../../../deploy/node.toml");

pub struct DeployedNode {
    pub name: &'static str,
    pub url: String,
    /// Stands for `/etc/refquorum`.
    pub directory: PathBuf,
    /// A client holds the read lock during each request, as a load balancer tracks its connections.
    pub in_service: RwLock<()>,
    address: String,
    process: Mutex<Option<Child>>,
}

pub struct Deployment {
    pub nodes: Vec<DeployedNode>,
    /// The operator's directory, with `keys`, `admin.token` and `https-ca.pem`.
    pub directory: TempDir,
    _permit: Arc<Permit>,
}

impl DeployedNode {
    fn create_command(&self, subcommand: &str) -> Command {
        let mut command = create_command(&[subcommand, "--config", "node.toml"]);
        command.current_dir(&self.directory);
        command
    }

    pub fn start_process(&self) {
        let log = File::options().create(true).append(true).open(self.directory.join("log")).unwrap();
        *self.process.lock() = Some(self.create_command("node").stderr(log).spawn().unwrap());
    }

    /// Sends SIGTERM and expects a successful exit.
    pub fn stop_process(&self) {
        let mut process = self.process.lock().take().unwrap();
        send_signal(process.id(), "TERM");
        assert!(process.wait().unwrap().success(), "{}", self.read_log());
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.directory.join("log")).unwrap_or_default()
    }

    /// Sends SIGHUP and waits until the node has loaded all its files.
    pub fn reload_files(&self) {
        let count_reloads = || self.read_log().matches("reloaded the").count();
        let expected_count = count_reloads() + 3;
        send_signal(self.process.lock().as_ref().unwrap().id(), "HUP");
        wait_until("the node has reloaded its files", || count_reloads() == expected_count);
    }

    fn write_config(&self, peers: &[Self]) {
        let get_site = |node: &Self| node.name.split_once('-').unwrap().0;
        let describe_peer = |peer: &Self| {
            toml::toml! {
                name = (peer.name)
                site = (get_site(peer))
                address = (format!("{}:7200", peer.address))
            }
        };
        let text = EXAMPLE_CONFIG.replace("0.0.0.0", &self.address).replace(":443", ":7443");
        let mut config: toml::Table =
            text.replace("/var/lib/", "").replace("/run/refquorum/", "").parse().unwrap();
        config.extend(toml::toml! {
            name = (self.name)
            site = (get_site(self))
            peers = (peers.iter().map(describe_peer).collect::<Vec<_>>())
            worker_threads = 2
        });
        fs::create_dir_all(self.directory.join("refquorum-mark")).unwrap();
        fs::write(self.directory.join("node.toml"), config.to_string()).unwrap();
    }
}

impl Drop for DeployedNode {
    fn drop(&mut self) {
        if let Some(mut process) = self.process.lock().take() {
            process.kill().and_then(|()| process.wait()).unwrap();
        }
        if std::thread::panicking() {
            eprintln!("--- log of {}\n{}", self.name, self.read_log());
        }
    }
}

impl Deployment {
    /// Each node gets its own address in a random loopback subnet. Its name starts with its site.
    pub fn start_nodes(node_names: &[&'static str]) -> Self {
        let (permit, directory) = (Permit::acquire_permit(), create_directory());
        let subnet = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
        let create_node = |(&name, number): (&&'static str, usize)| DeployedNode {
            name,
            url: format!("https://{subnet}.{number}:7443"),
            directory: directory.path().join(name),
            in_service: RwLock::default(),
            address: format!("{subnet}.{number}"),
            process: Mutex::default(),
        };
        let nodes = node_names.iter().zip(1..).map(create_node).collect();
        let deployment = Self { nodes, directory, _permit: permit };
        deployment.create_peer_certificates("keys");
        deployment.run_command("keys create-token-key --file keys/token-keys.toml");
        deployment.renew_admin_token();
        deployment.write_file("https-ca.pem", &deployment.create_https_certificate());
        for node in &deployment.nodes {
            node.write_config(&deployment.nodes);
            for name in ["keys/ca.pem", "keys/token-keys.toml", "https.pem", "https.key"] {
                deployment.install_file(node, name);
            }
            deployment.install_peer_certificate(node, "keys");
            expect_success(&mut node.create_command("init"));
        }
        deployment.nodes.iter().for_each(DeployedNode::start_process);
        let first_node = deployment.nodes.iter().min_by_key(|node| node.name).unwrap();
        expect_success(&mut first_node.create_command("create-cluster"));
        deployment.wait_until_settled();
        deployment
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    /// Replaces the file atomically, because clients read it concurrently.
    pub fn write_file(&self, name: &str, text: &str) {
        refquorum_config::replace_file(&self.get_path(name), text, refquorum_config::FileAccess::Secret)
            .unwrap();
    }

    /// Creates a command from space-separated arguments, with the operator's directory and environment.
    pub fn create_command(&self, line: &str) -> Command {
        let urls: Vec<_> = self.nodes.iter().map(|node| node.url.as_str()).collect();
        let mut command = create_command(&line.split(' ').collect::<Vec<_>>());
        command.current_dir(&self.directory).env("REFQUORUM_URL", urls.join(","));
        command.envs([("REFQUORUM_TOKEN_FILE", "admin.token"), ("REFQUORUM_CA_FILE", "https-ca.pem")]);
        command
    }

    #[track_caller]
    pub fn run_command(&self, line: &str) -> String {
        expect_success(&mut self.create_command(line))
    }

    /// Waits until every node answers clients and reaches every other node.
    pub fn wait_until_settled(&self) {
        for node in &self.nodes {
            let mut command = self.create_command(&format!("cluster wait --timeout 5s --url {}", node.url));
            wait_until("the cluster has settled", || command.output().unwrap().status.success());
        }
    }

    pub fn renew_admin_token(&self) {
        self.write_file("admin.token", &self.run_command("keys admin-token --file keys/token-keys.toml"));
    }

    pub fn create_peer_certificates(&self, key_directory: &str) {
        let node_names: Vec<_> = self.nodes.iter().map(|node| node.name).collect();
        self.run_command(&format!("keys create-ca --dir {key_directory}"));
        self.run_command(&format!("keys create-node {} --dir {key_directory}", node_names.join(" ")));
    }

    /// Writes `https.pem` and `https.key` for all nodes, and returns the certificate of their new authority.
    pub fn create_https_certificate(&self) -> String {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(DnType::CommonName, format!("CA {}", rand::random::<u32>()));
        let authority = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        let addresses: Vec<_> = self.nodes.iter().map(|node| node.address.clone()).collect();
        let key = KeyPair::generate().unwrap();
        let certificate = CertificateParams::new(addresses).unwrap().signed_by(&key, &authority).unwrap();
        self.write_file("https.pem", &certificate.pem());
        self.write_file("https.key", &key.serialize_pem());
        authority.pem()
    }

    pub fn install_file(&self, node: &DeployedNode, name: &str) {
        let path = self.get_path(name);
        fs::copy(&path, node.directory.join(path.file_name().unwrap())).unwrap();
    }

    pub fn install_peer_certificate(&self, node: &DeployedNode, key_directory: &str) {
        for extension in ["pem", "key"] {
            let path = self.get_path(&format!("{key_directory}/{}.{extension}", node.name));
            fs::copy(path, node.directory.join("node").with_extension(extension)).unwrap();
        }
    }
}
