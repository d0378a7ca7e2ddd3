//! The server under test: a cluster, any smart HTTP repository, or stock Git.

use std::collections::BTreeMap;
use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use refquorum_dev::{ClusterDescription, DevCluster};

use crate::arguments::BULK_TIMEOUT;
use crate::client::Endpoint;
use crate::remote::Repository;
use crate::stock::{GitAccess, StockGit};
use crate::usage::{ProcessUsage, measure_disk_bytes};

#[derive(clap::Args, Debug)]
pub struct TargetOptions {
    /// Target the local cluster that `dev up` runs in this directory
    #[arg(long = "dir", global = true, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Target the cluster that this cluster.json describes
    #[arg(long, global = true, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Target this smart HTTP repository, with Git's protocol only. It must be empty, except for `fetch`
    #[arg(long, global = true)]
    url: Option<String>,
    /// Target `git http-backend` on a temporary repository under this directory
    #[arg(long, global = true, value_name = "DIR")]
    stock_git: Option<PathBuf>,
    /// Call only the nodes of this site
    #[arg(long, global = true)]
    site: Option<String>,
    /// Bearer token for --url
    #[arg(long, global = true, env = "REFQUORUM_BENCH_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

enum TargetKind {
    Dev(DevCluster),
    Cluster,
    Url(Repository),
    StockGit(StockGit),
}

pub struct Target {
    kind: TargetKind,
    pub description: String,
    pub endpoints: Vec<Endpoint>,
    /// The admin token of a cluster, or the value of `--token`.
    pub token: Option<String>,
    ca_file: Option<PathBuf>,
}

/// Returns the endpoint and the path of a URL. HTTPS trusts `ca_file`, or else the system's certificates.
fn parse_url(name: &str, site: &str, url: &str, ca_file: Option<&Path>) -> Result<(Endpoint, String)> {
    let uri: http::Uri = url.parse().with_context(|| format!("invalid URL of {name}"))?;
    let (Some(scheme @ ("http" | "https")), Some(authority)) = (uri.scheme_str(), uri.authority()) else {
        bail!("the URL of {name} must start with http:// or https://");
    };
    ensure!(!authority.as_str().contains('@'), "the URL of {name} has credentials; pass --token instead");
    let (default_port, tls) = match scheme {
        "https" => {
            let server_name = authority.host().trim_matches(['[', ']']).to_owned().try_into()?;
            (443, Some((refquorum_client::create_tls_config(ca_file)?, server_name)))
        }
        _ => (80, None),
    };
    let host_and_port = format!("{}:{}", authority.host(), authority.port_u16().unwrap_or(default_port));
    let address = host_and_port.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    let address = address.with_context(|| format!("cannot resolve {host_and_port}"))?;
    let endpoint =
        Endpoint { name: name.into(), site: site.into(), host: authority.to_string(), address, tls };
    Ok((endpoint, uri.path().trim_end_matches('/').to_owned()))
}

impl Target {
    pub fn open_target(options: &TargetOptions) -> Result<Self> {
        let mut target = match (&options.directory, &options.cluster, &options.url, &options.stock_git) {
            (Some(directory), None, None, None) => {
                let cluster = DevCluster::new(directory);
                Self::from_description(cluster.read_description()?, directory, TargetKind::Dev(cluster))?
            }
            (None, Some(path), None, None) => {
                Self::from_description(ClusterDescription::read_file(path)?, path, TargetKind::Cluster)?
            }
            (None, None, Some(url), None) => {
                let (endpoint, git_path) = parse_url("server", "server", url, None)?;
                let kind = TargetKind::Url(Repository { name: git_path.clone(), git_path });
                Self {
                    kind,
                    description: url.clone(),
                    endpoints: vec![endpoint],
                    ca_file: None,
                    token: options.token.clone(),
                }
            }
            (None, None, None, Some(directory)) => {
                let server = StockGit::start_server(directory)?;
                let (endpoint, _) = parse_url("stock-git", "stock-git", &server.get_url(), None)?;
                let description = server.version.clone();
                Self {
                    kind: TargetKind::StockGit(server),
                    description,
                    endpoints: vec![endpoint],
                    ca_file: None,
                    token: None,
                }
            }
            _ => bail!("pass exactly one of --dir, --cluster, --url and --stock-git"),
        };
        if let Some(site) = &options.site {
            target.endpoints.retain(|endpoint| endpoint.site == *site);
            ensure!(!target.endpoints.is_empty(), "{} has no node in site {site:?}", target.description);
        }
        Ok(target)
    }

    fn from_description(cluster: ClusterDescription, path: &Path, kind: TargetKind) -> Result<Self> {
        ensure!(!cluster.nodes.is_empty(), "{} lists no nodes", path.display());
        let endpoints = cluster
            .nodes
            .iter()
            .map(|node| Ok(parse_url(&node.name, &node.site, &node.url, cluster.ca_file.as_deref())?.0));
        let description = format!("{} nodes in {}", cluster.nodes.len(), path.display());
        Ok(Self {
            kind,
            description,
            endpoints: endpoints.collect::<Result<_>>()?,
            token: Some(cluster.admin_token),
            ca_file: cluster.ca_file.map(std::path::absolute).transpose()?,
        })
    }

    /// Returns whether the target has refquorum's JSON API and its rules for rejections.
    pub fn is_cluster(&self) -> bool {
        matches!(self.kind, TargetKind::Dev(_) | TargetKind::Cluster)
    }

    pub fn get_git_access<'a>(&'a self, token: Option<&'a str>) -> GitAccess<'a> {
        GitAccess { token, ca_file: self.ca_file.as_deref() }
    }

    pub fn is_url(&self) -> bool {
        matches!(self.kind, TargetKind::Url(_))
    }

    pub fn is_stock_git(&self) -> bool {
        matches!(self.kind, TargetKind::StockGit(_))
    }

    /// Kills and starts all nodes, and returns the time from the start until they are ready.
    pub fn restart_nodes(&self) -> Result<Duration> {
        let (cluster, node_names) =
            (self.get_dev_cluster()?, || self.endpoints.iter().map(|node| &node.name));
        node_names().try_for_each(|name| cluster.kill_node(name))?;
        let start = Instant::now();
        node_names().try_for_each(|name| cluster.start_node(name))?;
        node_names().try_for_each(|name| cluster.wait_until_ready(name, BULK_TIMEOUT))?;
        Ok(start.elapsed())
    }

    pub fn get_dev_cluster(&self) -> Result<&DevCluster> {
        let TargetKind::Dev(cluster) = &self.kind else { bail!("faults and restarts need --dir") };
        Ok(cluster)
    }

    /// Returns the target's only repository or, in a cluster, the one called `name`.
    pub fn select_repository(&self, name: String) -> Repository {
        match &self.kind {
            TargetKind::Dev(_) | TargetKind::Cluster => Repository::from_name(name),
            TargetKind::Url(repository) => repository.clone(),
            TargetKind::StockGit(_) => Repository::from_name(StockGit::REPOSITORY_NAME.into()),
        }
    }

    /// Repacks stock Git's repository, as its operator would. Other targets maintain themselves.
    pub fn finish_setup(&self) -> Result<()> {
        if let TargetKind::StockGit(server) = &self.kind { server.repack_repository() } else { Ok(()) }
    }

    /// Samples the server processes that run on this machine.
    pub fn sample_usage(&self) -> Vec<ProcessUsage> {
        if let TargetKind::StockGit(_) = self.kind {
            return ProcessUsage::read_children("stock-git").into_iter().collect();
        }
        self.list_local_nodes().filter_map(|node| ProcessUsage::read_process(&node.name, node.pid?)).collect()
    }

    /// Returns the size of each data directory on this machine.
    pub fn measure_disk_bytes(&self) -> BTreeMap<String, u64> {
        self.list_local_nodes().map(|node| (node.name, measure_disk_bytes(&node.data_directory))).collect()
    }

    fn list_local_nodes(&self) -> impl Iterator<Item = refquorum_dev::NodeDescription> {
        let description = self.get_dev_cluster().and_then(DevCluster::read_description);
        description.into_iter().flat_map(|description| description.nodes)
    }
}
