//! Names and finds the bundles of excluded data.
//!
//! Their paths are the only record of them. That record survives a rebuild of the index, covers the bundles of all
//! releases, and ends when an operator deletes the file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use futures_util::future::join_all;
use refquorum_types::{ClusterVersion, NodeId, RepositoryId, RepositoryName};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::encoding::encode_value;
use crate::maintenance::collection::Collector;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Result};

const DIRECTORY_NAME: &str = "excluded";

/// Returns the directory for the bundles of `repository`, which may not exist.
pub(crate) fn build_bundle_directory(data_directory: &Path, repository: &RepositoryId) -> PathBuf {
    data_directory.join(DIRECTORY_NAME).join(format!("{:032x}", xxh3_128(&encode_value(repository))))
}

fn encode_name(name: Option<&RepositoryName>) -> String {
    name.map_or("unnamed".into(), |name| name.as_str().replace('/', "+"))
}

pub(super) fn build_file_name(name: Option<&RepositoryName>, refs_hash: u64) -> String {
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

/// Asks for the paths of the bundles that were saved under `name`. Needs cluster version 7.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindBundles {
    name: RepositoryName,
    ignored_repository: Option<RepositoryId>,
}

impl Rpc for FindBundles {
    const PATH: &'static str = "/find-bundles";
    type Service = Collector;
    type Response = Vec<String>;

    async fn execute(self, collector: &Arc<Collector>, _caller: NodeId) -> RpcResult<Vec<String>> {
        let data_directory = collector.context.config.data_directory.clone();
        let find_bundles = move || {
            let ignored_directory =
                self.ignored_repository.map(|id| build_bundle_directory(&data_directory, &id));
            let name = encode_name(Some(&self.name));
            let is_match = |path: &PathBuf| {
                path.parent() != ignored_directory.as_deref()
                    && path.file_name().and_then(|file_name| file_name.to_str()?.rsplitn(3, '.').nth(2))
                        == Some(&name)
            };
            let paths = list_bundles(&data_directory)?.into_iter().filter(is_match);
            Ok(paths.map(|path| path.display().to_string()).collect())
        };
        collector.context.run_blocking(find_bundles).await
    }
}

impl Collector {
    /// Fails if a responsive node has a bundle under `name`, other than of `live_repository`. A node can save one after
    /// a purge has removed the records that lead from the name to its repository.
    pub(crate) async fn check_bundles_of_name(
        self: &Arc<Self>,
        name: &RepositoryName,
        live_repository: Option<RepositoryId>,
    ) -> Result<()> {
        let Some(map) =
            self.context.membership.get_map().filter(|_| self.context.has_version(ClusterVersion::V7))
        else {
            return Ok(());
        };
        let request = FindBundles { name: name.clone(), ignored_repository: live_repository };
        let nodes: Vec<_> =
            map.nodes.iter().filter(|node| self.context.is_node_responsive(node.id)).collect();
        let calls: Vec<_> = nodes.iter().map(|node| self.call_node(node.id, request.clone())).collect();
        let mut locations = Vec::new();
        for (node, result) in nodes.iter().zip(join_all(calls).await) {
            match result {
                Ok(paths) => locations.extend(paths.iter().map(|path| format!("{path} on {}", node.name))),
                Err(error) => tracing::warn!(node = node.name, %error, "cannot list the excluded bundles"),
            }
        }
        if locations.is_empty() {
            return Ok(());
        }
        Err(Error::OutcomeUnknown(format!(
            "{name} has nothing left to purge, except for bundles that a recovery saved under that name: {}; delete them",
            locations.join(", ")
        )))
    }
}
