//! Combines the ref reads that one reader thread has ready for a repository into one read of the replica.
//!
//! The requests of a batch share the opened repository, the event for the replica, the wakeup and the snapshot,
//! so each touches almost no memory that another core writes. The read starts after the last one has joined,
//! and selects the refs of all, so it is linearizable for each.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::Deref;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_cluster::{Error as ClusterError, RefSnapshot, Repository, Selector};
use refquorum_types::RepositoryName;
use tokio::sync::SetOnce;

use crate::call::Call;
use crate::connection::get_executor_kind;
use crate::error::Result;

/// A batch waits for every undecided update of its refs. This bounds the reads that one such update delays.
const MAX_SELECTOR_COUNT: usize = 32;

thread_local! {
    /// The batch of each repository that requests may still join.
    static OPEN_BATCHES: RefCell<HashMap<RepositoryName, Arc<ReadBatch>>> = RefCell::default();
}

pub(crate) struct ReadBatch {
    repository: Repository,
    /// `None` once the read has started.
    selectors: Mutex<Option<Vec<Selector>>>,
    result: SetOnce<Result<RefSnapshot, ClusterError>>,
}

impl Deref for ReadBatch {
    type Target = Repository;

    fn deref(&self) -> &Repository {
        &self.repository
    }
}

impl ReadBatch {
    /// Opens a repository for a request whose reads are its own.
    pub async fn open_alone(call: &Call<'_>, name: &RepositoryName) -> Result<Arc<Self>> {
        let repository = Box::pin(call.open_cached_repository(name)).await?;
        Ok(Arc::new(Self { repository, selectors: Mutex::new(None), result: SetOnce::new() }))
    }

    /// Joins this thread's batch for the repository, or starts one if this is a reader thread.
    pub async fn open_shared(call: &Call<'_>, name: &RepositoryName) -> Result<Arc<Self>> {
        let is_joinable = |batch: &Arc<Self>| {
            call.claims.check_key(&batch.get_token_key()).is_ok()
                && !batch.has_started_read()
                && batch.get_hop_count() == call.hop_count
                && batch
                    .selectors
                    .lock()
                    .as_ref()
                    .is_some_and(|selectors| selectors.len() < MAX_SELECTOR_COUNT)
        };
        if let Some(batch) =
            OPEN_BATCHES.with_borrow(|batches| batches.get(name).cloned()).filter(is_joinable)
        {
            return Ok(batch);
        }
        let batch = Self::open_alone(call, name).await?;
        if get_executor_kind().is_reader {
            *batch.selectors.lock() = Some(Vec::with_capacity(MAX_SELECTOR_COUNT / 2));
            OPEN_BATCHES.with_borrow_mut(|batches| batches.insert(name.clone(), batch.clone()));
            // The new task runs after those that are ready now.
            tokio::task::spawn_local(batch.clone().run_read());
        }
        Ok(batch)
    }

    async fn run_read(self: Arc<Self>) {
        OPEN_BATCHES.with_borrow_mut(|batches| {
            if batches.get(self.get_name()).is_some_and(|batch| Arc::ptr_eq(batch, &self)) {
                batches.remove(self.get_name());
            }
        });
        let selectors = self.selectors.lock().take().unwrap_or_default();
        if !selectors.is_empty() {
            self.result.set(self.repository.read_refs(selectors).await).ok();
        }
    }

    /// Like [`Repository::read_refs`], as a part of the batch if that has not started.
    pub async fn read_shared_refs(&self, selectors: &[Selector]) -> Result<Cow<'_, RefSnapshot>> {
        // The listing of a directory would make the batch wait for the updates of many more refs.
        let is_directory = |selector: &Selector| matches!(selector, Selector::Prefix(prefix) if prefix.is_empty() || prefix.ends_with('/'));
        let has_joined = matches!(selectors.len(), 1..=MAX_SELECTOR_COUNT)
            && !selectors.iter().any(is_directory)
            && self.selectors.lock().as_mut().map(|batch| batch.extend_from_slice(selectors)).is_some();
        if !has_joined {
            return Ok(Cow::Owned(Box::pin(self.repository.read_refs(selectors.iter().cloned())).await?));
        }
        let error = match self.result.wait().await {
            Ok(snapshot) => return Ok(Cow::Borrowed(snapshot)),
            Err(ClusterError::Moved) => ClusterError::Moved,
            Err(ClusterError::Elsewhere(nodes)) => ClusterError::Elsewhere(nodes.clone()),
            Err(ClusterError::NoQuorum(cause)) => ClusterError::NoQuorum(cause.clone()),
            Err(ClusterError::Overloaded(cause)) => ClusterError::Overloaded(cause.clone()),
            Err(error) => ClusterError::Overloaded(error.to_string()),
        };
        Err(error.into())
    }
}
