//! Git smart HTTP: discovery, `git-upload-pack` and `git-receive-pack`.

pub(crate) mod advertisement;
pub(crate) mod fetch;
mod haves;
mod keepalive;
mod landing;
pub(crate) mod push;
pub(crate) mod push_connection;
mod unchanged_refs;
mod upload;

use refquorum_cluster::{RefSnapshot, Repository};
use refquorum_git::upload_pack::{self};
use refquorum_types::RefTarget;

/// A snapshot with the `HEAD` of its repository.
struct FetchRefs<'a> {
    repository: &'a Repository,
    snapshot: &'a RefSnapshot,
}

impl upload_pack::RefSnapshot for FetchRefs<'_> {
    fn get_head_name(&self) -> &str {
        self.repository.get_default_branch().as_str()
    }

    fn find_ref(&self, name: &str) -> Option<RefTarget> {
        self.snapshot.get_ref(name)
    }

    fn visit_refs(&self, prefix: &str, visit_ref: &mut dyn FnMut(&str, &RefTarget)) {
        self.snapshot.iterate_prefix(prefix).for_each(|(name, target)| visit_ref(name.as_str(), &target));
    }
}
