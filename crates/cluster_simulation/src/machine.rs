//! The files and the process of one node. The files are real, in a temporary directory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::{Arc, Weak};

use refquorum_cluster::{Cluster, initialize_node};
use refquorum_config::NodeConfig;
use refquorum_simulation::mutation::copy_directory;
use refquorum_types::NodeId;

use crate::coroutine::{allow_blocking, run_coroutine};
use crate::environment::{SimulatedEnvironment, is_process_exiting};
use crate::executor::{ProcessId, create_process, kill_process, run_in_process, spawn_task};
use crate::frontend::Frontend;
use crate::network::{Endpoint, EndpointHandle, Network};
use crate::random::{choose_item, sample_bool, sample_range, shuffle_items};
use crate::scenario::{FOUNDER_NAMES, Scenario};

/// Holds everything that survives a reboot.
const DISKS: &str = "disks";
const DATA_DISK: &str = "disks/data";
/// Stands for a tmpfs.
const MEMORY: &str = "memory";
const LOG_BLOCK_SIZE: usize = 4096;
/// The rest of a block is padding.
const USUAL_FRAME_SIZE: usize = 128;

/// What an erasure or a restoration affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    DataDirectory,
    /// Includes the mark file and a reboot.
    WholeMachine,
}

pub struct Machine {
    pub name: &'static str,
    pub node: NodeId,
    /// Whether the operator makes the request of `create-cluster` with each `init`, which is the worst case.
    pub requests_founding: Cell<bool>,
    directory: PathBuf,
    config: NodeConfig,
    network: Arc<Network>,
    state: RefCell<MachineState>,
}

#[derive(Default)]
struct MachineState {
    process: Option<ProcessId>,
    /// A task of the process owns the node.
    cluster: Weak<Cluster>,
    image_count: usize,
}

fn get_site(name: &str) -> &str {
    name.split_once('-').expect("a node name starts with its site").0
}

fn clear_directory(path: &Path) {
    if path.exists() {
        fs::remove_dir_all(path).expect("cannot remove a temporary directory");
    }
    fs::create_dir_all(path).expect("cannot create a temporary directory");
}

fn build_config(name: &str, directory: &Path, scenario: &Scenario) -> NodeConfig {
    let describe_peer =
        |name| format!("{{ name = '{name}', site = '{}', address = '{name}:1' }}", get_site(name));
    let text = format!(
        "name = '{name}'\nsite = '{}'\npeers = [{}]\ndata_directory = '{DATA_DISK}'\n\
         mark_file = '{DISKS}/mark'\nwitness_file = '{MEMORY}/witness'\n\
         founding_delay = '0s'\ntoken_key_file = 'unused'\nworker_threads = 1\nscrub_interval = '20s'\n\
         [http]\nlisten_address = '127.0.0.1:0'\n\
         [peer_network]\nlisten_address = '127.0.0.1:0'\nadvertised_address = '{name}:1'\n\
         ca_file = 'unused'\ncertificate_file = 'unused'\nkey_file = 'unused'\n\
         [cache]\nindex_size = '1MiB'\nobject_size = '4MiB'",
        get_site(name),
        FOUNDER_NAMES.map(describe_peer).join(", "),
    );
    let Scenario { group_count, retention, replacement_timeout, copy_rate, .. } = *scenario;
    let config =
        NodeConfig::parse_toml(&text, &directory.join("node.toml")).expect("the configuration is valid");
    NodeConfig { group_count, retention, replacement_timeout, copy_rate, ..config }
}

impl Machine {
    pub fn new(
        name: &'static str,
        root_directory: &Path,
        scenario: &Scenario,
        network: Arc<Network>,
    ) -> Self {
        let directory = root_directory.join(name);
        let (config, node) = (build_config(name, &directory, scenario), NodeId::from_name(name));
        let machine = Self {
            name,
            node,
            requests_founding: Cell::new(true),
            directory,
            config,
            network,
            state: RefCell::default(),
        };
        machine.erase_files(Scope::WholeMachine);
        machine
    }

    pub fn get_process(&self) -> Option<ProcessId> {
        self.state.borrow().process
    }

    /// Has no effect while the process runs. With `runs_init`, `refquorum init` precedes the start.
    pub fn start_process(self: &Rc<Self>, runs_init: bool) {
        if self.get_process().is_some() {
            return;
        }
        tracing::info!(node = self.name, runs_init, "starting");
        let (machine, process) = (self.clone(), create_process(self.name));
        self.state.borrow_mut().process = Some(process);
        spawn_task(process, async move {
            let config = machine.build_current_config();
            if runs_init && machine.requests_founding.get() {
                fs::write(config.get_founding_request_file(), "").expect("cannot write a temporary file");
            }
            if runs_init && let Err(error) = run_coroutine(move || initialize_node(&config)).await {
                tracing::info!(%error, "init is refused");
            }
            let (config, environment) = (machine.build_current_config(), Arc::new(SimulatedEnvironment));
            let endpoint = Endpoint::new(machine.network.clone(), process, &config);
            let start =
                Cluster::start_in_environment(config, environment, Arc::new(EndpointHandle(endpoint.into())));
            let cluster = match allow_blocking(start).await {
                Ok(cluster) => cluster,
                Err(error) => return assert!(is_process_exiting(process), "cannot start a node: {error}"),
            };
            cluster.proxy.set_handler(Box::new(Frontend(Arc::downgrade(&cluster))));
            machine.state.borrow_mut().cluster = Arc::downgrade(&cluster);
            std::future::pending().await
        });
    }

    /// Returns the configuration with the current addresses.
    fn build_current_config(&self) -> NodeConfig {
        let mut config = self.config.clone();
        config.peer_network.advertised_address = self.network.get_address(self.name);
        config.peers.iter_mut().for_each(|peer| peer.address = self.network.get_address(&peer.name));
        config
    }

    #[cfg(test)]
    pub fn get_data_directory(&self) -> &Path {
        &self.config.data_directory
    }

    /// The log records that are not yet written are lost, and so is the index since its last checkpoint.
    pub fn kill_process(&self) {
        let Some(process) = self.state.borrow_mut().process.take() else { return };
        tracing::info!(node = self.name, "killing");
        let context = self.state.borrow().cluster.upgrade().map(|cluster| Arc::downgrade(&cluster.context));
        kill_process(process);
        assert!(
            context.is_none_or(|context| context.strong_count() == 0),
            "a reference cycle retains the node"
        );
    }

    /// Runs `call` in the process. Returns `None` if that does not serve, and the future does if it is killed first.
    pub fn call_node<T: 'static, F: AsyncFnOnce(Arc<Cluster>) -> T + 'static>(
        &self,
        call: F,
    ) -> Option<impl Future<Output = Option<T>> + use<T, F>> {
        let cluster = self.state.borrow().cluster.upgrade()?;
        Some(run_in_process(self.get_process()?, call(cluster)))
    }

    /// Stops the node with a shutdown ticket, and clears the memory.
    pub async fn shut_down_machine(&self) {
        let shutdown = self.call_node(async |cluster| {
            cluster.stop_node().await;
            cluster.write_shutdown_ticket().await;
        });
        if let Some(shutdown) = shutdown {
            shutdown.await;
        }
        self.cut_power();
    }

    pub fn cut_power(&self) {
        self.kill_process();
        tracing::info!(node = self.name, "clearing the memory");
        clear_directory(&self.directory.join(MEMORY));
    }

    /// Returns the path of the emptied directory, relative to that of the machine.
    pub fn erase_files(&self, scope: Scope) -> &'static str {
        self.kill_process();
        if scope == Scope::WholeMachine {
            self.cut_power();
        }
        tracing::info!(node = self.name, ?scope, "erasing");
        let path = if scope == Scope::WholeMachine { DISKS } else { DATA_DISK };
        clear_directory(&self.directory.join(path));
        clear_directory(&self.directory.join(DATA_DISK));
        path
    }

    /// Copies the disks at one instant, also while the process runs.
    pub fn create_image(&self) {
        let image_count = &mut self.state.borrow_mut().image_count;
        tracing::info!(node = self.name, index = *image_count, "creating an image");
        let image_directory = self.directory.join(format!("image-{image_count}"));
        copy_directory(&self.directory.join(DISKS), &image_directory.join(DISKS))
            .expect("cannot create an image");
        *image_count += 1;
    }

    pub fn restore_random_image(&self, scope: Scope) {
        let image_count = self.state.borrow().image_count;
        let index = if sample_bool(0.5) { image_count - 1 } else { sample_range(0..image_count) };
        self.restore_image(index, scope);
    }

    pub fn restore_latest_image(&self) {
        let image_count = self.state.borrow().image_count;
        self.restore_image(image_count - 1, Scope::WholeMachine);
    }

    fn restore_image(&self, index: usize, scope: Scope) {
        let (path, image_directory) =
            (self.erase_files(scope), self.directory.join(format!("image-{index}")));
        tracing::info!(node = self.name, index, "restoring an image");
        copy_directory(&image_directory.join(path), &self.directory.join(path))
            .expect("cannot restore an image");
    }

    /// Inverts one byte in a file of the log, the index or the objects. The node may notice that much later.
    pub fn damage_random_byte(&self) {
        self.kill_process();
        let directory = self.config.data_directory.join(choose_item(&["log", "index/tables", "data"]));
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        let paths = shuffle_items(BTreeSet::from_iter(entries.map(|entry| entry.path())));
        if let Some(path) = paths.first()
            && let mut content = fs::read(path).expect("cannot read a temporary file")
            && !content.is_empty()
        {
            let mut offset = sample_range(0..content.len());
            if directory.ends_with("log") {
                offset = offset - offset % LOG_BLOCK_SIZE + offset % USUAL_FRAME_SIZE;
            }
            tracing::info!(?path, offset, "damaging a byte");
            content[offset] = !content[offset];
            fs::write(path, content).expect("cannot write a temporary file");
        }
    }

    pub fn damage_index(&self) {
        self.kill_process();
        tracing::info!(node = self.name, "damaging the index");
        let path = self.config.data_directory.join("index/current");
        if path.exists() {
            fs::write(path, "damaged").expect("cannot write a temporary file");
        }
    }
}
