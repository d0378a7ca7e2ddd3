//! Names and finds the bundles of excluded data.
//!
//! Their paths are the only record of them. That record survives a rebuild of the index, covers the bundles of all
//! releases, and ends when an operator deletes the file.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use futures_util::future::join_all;
use refquorum_types::{ClusterVersion, NodeId, RepositoryId, RepositoryName};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::Collector;
use crate::encoding::encode_value;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Result};

const DIRECTORY_NAME: &str = "excluded";

pub(crate) type RepositoryHash = [u8; 16];

pub(crate) fn hash_repository(repository: &RepositoryId) -> RepositoryHash {
    xxh3_128(&encode_value(repository)).to_be_bytes()
}

fn build_hash_directory(data_directory: &Path, hash: RepositoryHash) -> PathBuf {
    data_directory.join(DIRECTORY_NAME).join(format!("{:032x}", u128::from_be_bytes(hash)))
}

/// Returns the directory for the bundles of `repository`, which may not exist.
pub(crate) fn build_bundle_directory(data_directory: &Path, repository: &RepositoryId) -> PathBuf {
    build_hash_directory(data_directory, hash_repository(repository))
}

fn encode_name(name: Option<&RepositoryName>) -> String {
    name.map_or("unnamed".into(), |name| name.as_str().replace('/', "+"))
}

pub(crate) fn build_file_name(name: Option<&RepositoryName>, refs_hash: u64) -> String {
    format!("{}.{refs_hash:016x}.bundle", encode_name(name))
}

/// Returns the sorted entries of `directory`, which may be absent.
pub(crate) fn list_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths: Vec<_> = match fs::read_dir(directory) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Vec::new()
        }
        result => result?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
    };
    paths.sort();
    Ok(paths)
}

pub(crate) fn list_bundles(data_directory: &Path) -> io::Result<Vec<PathBuf>> {
    let directories = list_paths(&data_directory.join(DIRECTORY_NAME))?;
    Ok(directories.iter().map(|directory| list_paths(directory)).collect::<io::Result<Vec<_>>>()?.concat())
}

/// Asks for the paths of the bundles that were saved under `name` or belong to `purged_ids`. Release 0.6.0 lacks it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindBundles {
    name: RepositoryName,
    purged_ids: Vec<RepositoryHash>,
    ignored_repository: Option<RepositoryId>,
}

impl Rpc for FindBundles {
    const PATH: &'static str = "/find-bundles";
    type Service = Collector;
    type Response = Vec<String>;

    async fn execute(self, collector: &Arc<Collector>, _caller: NodeId) -> RpcResult<Vec<String>> {
        let (map, view) = (collector.context.require_map()?, collector.context.membership.get_view());
        // The bundles of a group precede the removal of its data, so this check precedes the listing.
        if let Some((group, _)) =
            view.state.occupancies.iter().find(|(group, own)| own.is_obsolete(&map, **group))
        {
            return Err(format!("it has yet to save the excluded data of group {}", group.0).into());
        }
        let data_directory = collector.context.config.data_directory.clone();
        let find_bundles = move || {
            let ignored_directory =
                self.ignored_repository.map(|id| build_bundle_directory(&data_directory, &id));
            let name = encode_name(Some(&self.name));
            let has_name = |path: &PathBuf| {
                path.parent() != ignored_directory.as_deref()
                    && path.file_name().and_then(|file_name| file_name.to_str()?.rsplitn(3, '.').nth(2))
                        == Some(&name)
            };
            let purged_directories: BTreeSet<_> =
                self.purged_ids.iter().map(|hash| build_hash_directory(&data_directory, *hash)).collect();
            let is_purged =
                |path: &PathBuf| path.parent().is_some_and(|parent| purged_directories.contains(parent));
            let paths =
                list_bundles(&data_directory)?.into_iter().filter(|path| has_name(path) || is_purged(path));
            Ok(paths.map(|path| path.display().to_string()).collect())
        };
        collector.context.run_blocking(find_bundles).await
    }
}

impl Collector {
    /// Fails if a node cannot list its bundles, has one of `purged_ids`, or has one under `name` other than of
    /// `live_repository`. A node can save one after a purge has removed the catalog entry.
    pub(crate) async fn check_bundles_of_name(
        self: &Arc<Self>,
        name: &RepositoryName,
        purged_ids: Vec<RepositoryHash>,
        live_repository: Option<RepositoryId>,
    ) -> Result<()> {
        let map = self.context.require_map()?;
        let request = FindBundles { name: name.clone(), purged_ids, ignored_repository: live_repository };
        let mut nodes = Vec::from_iter(&map.nodes);
        // Only a recovery causes bundles, so until then an unresponsive node has none.
        nodes.retain(|node| {
            (self.context.is_node_responsive(node.id) || !map.recoveries.is_empty())
                && !self.context.lacks_peer_support(node.id, ClusterVersion::V7)
        });
        let calls: Vec<_> = nodes.iter().map(|node| self.call_node(node.id, request.clone())).collect();
        let mut failures = Vec::new();
        for (node, result) in nodes.iter().zip(join_all(calls).await) {
            match result {
                Ok(paths) => {
                    failures.extend(paths.iter().map(|path| format!("delete {path} on {}", node.name)))
                }
                Err(error) => failures
                    .push(format!("repeat the purge once {} can list its bundles ({error})", node.name)),
            }
        }
        if failures.is_empty() {
            return Ok(());
        }
        Err(Error::OutcomeUnknown(format!(
            "{name} has nothing left to purge, except for bundles that a recovery may have saved under that name: {}",
            failures.join("; ")
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::{TestNode, wait_until};
    use crate::{Credential, PurgeScope};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn repeated_purge_reports_a_bundle_under_an_earlier_name() {
        let nodes = TestNode::start_cluster().await;
        let id = TestNode::create_repository(&nodes).await[0].get_id().clone();
        let (cluster, credential) = (&nodes[0].cluster, Credential::for_node());
        let count_peers = || cluster.context.list_responsive_replicas(id.group).len();
        wait_until("the coordinator knows of four voting peers", || count_peers() == 4).await;
        let [old_name, new_name, other_name] = ["owner/name", "owner/renamed", "owner/other"]
            .map(|name| RepositoryName::parse_str(name).unwrap());
        cluster.repositories.rename_repository(credential, &old_name, &new_name).await.unwrap();
        let purge_name = |name| cluster.repositories.purge_repositories(credential, name, PurgeScope::All);
        purge_name(&new_name).await.unwrap();

        let directory = build_bundle_directory(&nodes[1].cluster.context.config.data_directory, &id);
        let file_name = build_file_name(Some(&old_name), 0);
        fs::create_dir_all(&directory).unwrap();
        fs::write(directory.join(&file_name), "").unwrap();
        let message = purge_name(&new_name).await.unwrap_err().to_string();
        assert!(message.contains(&file_name), "message={message}");
        assert!(matches!(purge_name(&other_name).await, Err(Error::RepositoryNotFound(_))));
        fs::remove_dir_all(directory).unwrap();
        assert!(matches!(purge_name(&new_name).await, Err(Error::RepositoryNotFound(_))));
    }
}
