//! Runs founders of a cluster with one group inside a test process.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use refquorum_config::{CertificateAuthority, NodeConfig, TokenKeys};
use refquorum_git::{ObjectKind, PackData, PackWriter, hash_object};
use refquorum_types::{ObjectFormat, ObjectId, RefName, RepositoryName, SEAT_COUNT};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};

use crate::{
    Cluster, Credential, RefUpdate, Repository, RepositorySettings, Writer, initialize_node, request_founding,
};

pub(crate) const CONDITION_TIMEOUT: Duration = Duration::from_secs(30);

/// The advertised addresses of the founders "a" to "e".
struct Founders {
    authority: CertificateAuthority,
    listeners: Vec<TcpListener>,
}

pub(crate) struct TestNode {
    pub cluster: Arc<Cluster>,
    _founders: Arc<Founders>,
    _directory: TempDir,
}

impl Founders {
    async fn bind_listeners() -> Arc<Self> {
        let listeners = (0..SEAT_COUNT).map(|_| TcpListener::bind("127.0.0.1:0"));
        let listeners = futures_util::future::try_join_all(listeners).await.unwrap();
        Arc::new(Self { authority: CertificateAuthority::generate_new().unwrap(), listeners })
    }

    async fn forward_connections(self: Arc<Self>, index: usize, address: SocketAddr) {
        while let Ok((mut inbound, _)) = self.listeners[index].accept().await {
            tokio::spawn(async move {
                let mut outbound = TcpStream::connect(address).await?;
                inbound.set_nodelay(true).and(outbound.set_nodelay(true))?;
                tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
            });
        }
    }
}

async fn start_default_node(config: NodeConfig) -> Arc<Cluster> {
    Cluster::start_node(config).await.unwrap()
}

impl TestNode {
    /// Starts "a", whose peers never answer.
    pub async fn start_node() -> Self {
        let node = Self::start_founder(Founders::bind_listeners().await, 'a', start_default_node).await;
        node.cluster.membership.create_cluster_alone().await;
        node
    }

    /// Starts all founders, and waits until they vote.
    pub async fn start_cluster() -> Vec<Self> {
        Self::start_cluster_with(start_default_node).await
    }

    pub async fn start_cluster_with(start_node: impl AsyncFn(NodeConfig) -> Arc<Cluster>) -> Vec<Self> {
        let (founders, mut nodes) = (Founders::bind_listeners().await, Vec::new());
        for (index, name) in (0..SEAT_COUNT).zip('a'..) {
            let node = Self::start_founder(founders.clone(), name, &start_node).await;
            let address = node.cluster.context.transport.get_local_address();
            tokio::spawn(founders.clone().forward_connections(index, address));
            nodes.push(node);
        }
        wait_until("all nodes are ready", || nodes.iter().all(|node| node.cluster.context.is_ready())).await;
        nodes
    }

    /// Creates `owner/name` with the default branch `main`, and opens it on each of `nodes`.
    pub async fn create_repository(nodes: &[Self]) -> Vec<Repository> {
        let name = RepositoryName::parse_str("owner/name").unwrap();
        let default_branch = RefName::from_trusted("refs/heads/main");
        let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
        nodes[0]
            .cluster
            .repositories
            .create_repository(Credential::for_node(), &name, settings)
            .await
            .unwrap();
        let replicas = nodes.iter().map(|node| node.cluster.repositories.open_repository(&name, 0));
        futures_util::future::try_join_all(replicas).await.unwrap()
    }

    /// Returns the credential of a token that never expires, and makes its key the only one of `nodes`.
    pub fn issue_credential(nodes: &[Self]) -> Credential {
        let keys = TokenKeys::generate_new();
        nodes.iter().for_each(|node| node.cluster.context.set_token_keys(&keys));
        Credential::from_token(1, u64::MAX, keys.get_signing_key().compute_fingerprint())
    }

    pub async fn revoke_credential(&self, credential: Credential) {
        let tokens = Vec::from_iter(credential.get_revocation_key().map(|key| (key.id, key.expires_at)));
        self.cluster.membership.revoke_tokens(Credential::for_node(), &tokens, false).await.unwrap();
    }

    pub fn build_writer() -> Writer {
        Writer::new(Credential::for_node(), None)
    }

    pub async fn collect_garbage(repository: &Repository, retention: Option<Duration>) -> crate::Result<u64> {
        repository.confirm_local_write(Credential::for_node()).await?.collect_garbage(retention).await
    }

    async fn start_founder(
        founders: Arc<Founders>,
        name: char,
        start_node: impl AsyncFn(NodeConfig) -> Arc<Cluster>,
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (path, authority) = (directory.path(), &founders.authority);
        let authority_files = authority.get_key_and_certificate();
        authority_files.create_files(&path.join("ca.crt"), &path.join("ca.key")).unwrap();
        let node_files = authority.issue_node_certificate(&name.to_string()).unwrap();
        node_files.create_files(&path.join("node.crt"), &path.join("node.key")).unwrap();
        let peers = ('a'..).zip(&founders.listeners).map(|(name, listener)| {
            format!("{{ name = '{name}', site = 'east', address = '{}' }}", listener.local_addr().unwrap())
        });
        let text = format!(
            "name = '{name}'\nsite = 'east'\ndata_directory = 'data'\ntoken_key_file = 'token.key'\n\
             witness_file = 'witness'\ngroup_count = 1\nworker_threads = 1\npeers = [{}]\n\
             [http]\nlisten_address = '127.0.0.1:0'\n\
             [peer_network]\nlisten_address = '127.0.0.1:0'\n\
             ca_file = 'ca.crt'\ncertificate_file = 'node.crt'\nkey_file = 'node.key'",
            peers.collect::<Vec<_>>().join(", ")
        );
        let config = NodeConfig::parse_toml(&text, &path.join("node.toml")).unwrap();
        initialize_node(&config).unwrap();
        if name == 'a' {
            request_founding(&config).unwrap();
        }
        Self { cluster: start_node(config).await, _founders: founders, _directory: directory }
    }
}

impl Drop for TestNode {
    /// The storage would end the process if its directory were deleted first.
    fn drop(&mut self) {
        self.cluster.context.storage.close_storage();
    }
}

pub(crate) async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + CONDITION_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "not true after {CONDITION_TIMEOUT:?}: {description}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Creates `name` with a blob of `size` random bytes, and returns its oid.
pub(crate) async fn push_blob_to_ref(
    repository: &Repository,
    name: RefName,
    size: usize,
) -> crate::Result<ObjectId> {
    let content: Vec<u8> = (0..size).map(|_| rand::random()).collect();
    let oid = hash_object(ObjectFormat::Sha1, ObjectKind::Blob, &content).unwrap();
    let mut writer = PackWriter::new(ObjectFormat::Sha1);
    writer.add_object(ObjectKind::Blob, &content);
    let pack = PackData::Memory(writer.finish_pack().unwrap().into());
    let updates = [RefUpdate { name, old_oid: None, new_oid: Some(oid) }];
    assert_eq!(
        repository.update_refs(&TestNode::build_writer(), &updates, true, Some(pack)).await?,
        [Ok(())]
    );
    Ok(oid)
}
