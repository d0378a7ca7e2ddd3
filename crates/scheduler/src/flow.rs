//! The unit of fairness.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RequestClass {
    Read,
    /// Includes the advertisement of a push.
    Write,
    /// Reads that wait for a change.
    Watch,
    /// The bodies of large responses.
    Stream,
}

/// The requests of one class to one repository. It is a hash, so an idle repository has no state.
/// The default is for requests without a repository.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Flow(u64);

impl Flow {
    /// `repository` is any value that identifies the repository to the queue that gets this flow.
    pub fn new(repository: impl Hash, class: RequestClass) -> Self {
        Self(
            FixedState::default().hash_one((repository, class)) << 1 | u64::from(class == RequestClass::Read),
        )
    }

    pub(crate) fn is_read(self) -> bool {
        self.0 & 1 == 1
    }
}
