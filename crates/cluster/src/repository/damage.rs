//! Passes a request to another replica if this one has found damage.

use refquorum_git::Error as GitError;

use crate::{Error, Repository};

impl Repository {
    /// Returns [`Error::Elsewhere`] in place of an `error` that damage of this replica may have caused, if the request
    /// has a hop left. The request must have had no effect, and have sent no byte.
    pub fn redirect_after_damage(&self, error: Error) -> Error {
        let is_damage = match &error {
            Error::Git(GitError::CorruptEntry { .. }) => true,
            Error::Git(GitError::Io(_)) | Error::Io(_) => self.handle.objects.has_damage(),
            _ => false,
        };
        if !is_damage || self.waits_while_lagging() {
            return error;
        }
        match self.list_proxy_targets() {
            nodes if nodes.is_empty() => error,
            nodes => Error::Elsewhere(nodes),
        }
    }
}
