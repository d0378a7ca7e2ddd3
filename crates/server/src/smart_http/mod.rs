//! Git smart HTTP: discovery, `git-upload-pack` and `git-receive-pack`.

pub(crate) mod advertisement;
pub(crate) mod clone_queue;
pub(crate) mod fetch;
mod haves;
mod keepalive;
pub(crate) mod push;
mod unchanged_refs;
mod upload;

use refquorum_cluster::{RefSnapshot, Repository};
use refquorum_git::upload_pack::{self, ProtocolVersion};
use refquorum_types::RefTarget;

use crate::call::{Call, GIT_PROTOCOL_HEADER};

pub(crate) fn get_protocol_version(call: &Call<'_>) -> ProtocolVersion {
    ProtocolVersion::from_header(call.head.headers.get(GIT_PROTOCOL_HEADER).map(|value| value.as_bytes()))
}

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
