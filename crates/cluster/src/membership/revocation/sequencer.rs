//! Combines concurrent revocations into batches. All nodes prefer the same sequencer, so that their swaps of the
//! register do not conflict. No guarantee depends on that choice.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_membership::{PruningBounds, RevokedToken, SYSTEM_GROUP};
use refquorum_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

use super::MAX_MESSAGE_TOKEN_COUNT;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::membership::MembershipDriver;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Credential, Error, Result};

/// Bounds the syncs and requests that revocations cause on each node.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(10);
const MAX_QUEUE_LENGTH: usize = 16_384;
pub(super) const REVOCATION_BATCH_JOB: JobSpec = JobSpec::new("revocation_batch");

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RevocationRequest {
    pub credential: Credential,
    pub tokens: Vec<RevokedToken>,
    pub bounds: PruningBounds,
}

impl RevocationRequest {
    pub fn new(credential: Credential, tokens: &[RevokedToken]) -> Self {
        Self { credential, tokens: tokens.to_vec(), bounds: PruningBounds::default() }
    }

    pub fn add_tokens(&mut self, tokens: &[RevokedToken], bounds: PruningBounds) {
        self.tokens.extend(tokens);
        self.bounds.merge_bounds(bounds);
    }
}

/// An [`Error`] that all requests of a batch share, also those of other nodes.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum BatchError {
    RevokedToken,
    NoQuorum(String),
    Overloaded(String),
    OutcomeUnknown(String),
}

impl From<Error> for BatchError {
    fn from(error: Error) -> Self {
        match error {
            Error::RevokedToken => Self::RevokedToken,
            Error::NoQuorum(message) => Self::NoQuorum(message),
            Error::OutcomeUnknown(message) => Self::OutcomeUnknown(message),
            Error::Overloaded(message) => Self::Overloaded(message),
            error => Self::Overloaded(error.to_string()),
        }
    }
}

impl From<BatchError> for Error {
    fn from(error: BatchError) -> Self {
        match error {
            BatchError::RevokedToken => Self::RevokedToken,
            BatchError::NoQuorum(message) => Self::NoQuorum(message),
            BatchError::Overloaded(message) => Self::Overloaded(message),
            BatchError::OutcomeUnknown(message) => Self::OutcomeUnknown(message),
        }
    }
}

type BatchResult = Result<(), BatchError>;

impl Rpc for RevocationRequest {
    const PATH: &'static str = "/revoke-tokens";
    const TIMEOUT: Duration = Duration::from_secs(30);
    type Service = MembershipDriver;
    type Response = BatchResult;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<BatchResult> {
        Ok(driver.revocations.queue.submit_request(self).await)
    }
}

#[derive(Default)]
pub(super) struct RequestQueue {
    requests: Mutex<VecDeque<(RevocationRequest, oneshot::Sender<BatchResult>)>>,
    arrivals: Notify,
}

impl RequestQueue {
    async fn submit_request(&self, request: RevocationRequest) -> BatchResult {
        let (sender, receiver) = oneshot::channel();
        {
            let mut requests = self.requests.lock();
            if requests.len() >= MAX_QUEUE_LENGTH {
                return Err(BatchError::Overloaded(format!("{MAX_QUEUE_LENGTH} revocations are waiting")));
            }
            requests.push_back((request, sender));
        }
        self.arrivals.notify_one();
        receiver.await.unwrap_or_else(|_| Err(BatchError::OutcomeUnknown("the node is stopping".into())))
    }

    /// Combines the oldest request with the later ones that have its token, because a swap has one credential.
    fn take_batch(&self) -> Option<(RevocationRequest, Vec<oneshot::Sender<BatchResult>>)> {
        let mut requests = self.requests.lock();
        let (mut batch, sender) = requests.pop_front()?;
        let mut senders = vec![sender];
        for (request, sender) in std::mem::take(&mut *requests) {
            if request.credential.skip_expiry_checks() == batch.credential.skip_expiry_checks()
                && batch.tokens.len() + request.tokens.len() <= MAX_MESSAGE_TOKEN_COUNT
            {
                batch.add_tokens(&request.tokens, request.bounds);
                senders.push(sender);
            } else {
                requests.push_back((request, sender));
            }
        }
        Some((batch, senders))
    }
}

impl MembershipDriver {
    /// Returns the first reachable voter of the system group, or else this node.
    pub(super) fn select_sequencer(&self) -> NodeId {
        let view = self.context.membership.get_view();
        let mut nodes =
            view.get_group(SYSTEM_GROUP).into_iter().flat_map(|group| group.seats).map(|seat| seat.node);
        nodes
            .find(|node| view.is_confirmed_voter(&*self.context, SYSTEM_GROUP, *node))
            .unwrap_or(self.context.node_id)
    }

    /// Returns once `request` is enforced. If the sequencer fails or refuses, this node commits the request itself,
    /// because a repetition has no further effect.
    pub(super) async fn submit_revocation(self: &Arc<Self>, request: RevocationRequest) -> Result<()> {
        let (sequencer, mut unknown_outcome) = (self.select_sequencer(), None);
        if sequencer != self.context.node_id {
            tokio::select! {
                biased;
                result = self.call_node(sequencer, request.clone()) => match result {
                    Ok(Err(BatchError::NoQuorum(_) | BatchError::Overloaded(_))) => {}
                    Ok(result) => return Ok(result?),
                    Err(error) => unknown_outcome = error.may_have_been_sent().then(|| error.to_string()),
                },
                problem = self.context.wait_until_unavailable(sequencer) => {
                    unknown_outcome = Some(format!("node {sequencer} {problem}"));
                }
            }
        }
        let result = self.revocations.queue.submit_request(request).await;
        result.map_err(|error| unknown_outcome.map_or(error.into(), Error::OutcomeUnknown))
    }

    /// Commits one batch. The next one does not wait until this one is enforced.
    pub(super) async fn commit_queued_revocations(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let queue = &self.revocations.queue;
        let Some((request, mut senders)) = queue.take_batch() else {
            queue.arrivals.notified().await;
            return Ok(NextStep::Immediately);
        };
        let (driver, commit_result) = (self.clone(), self.commit_batch(&request).await);
        // Otherwise, each waiting batch would add its own timeout to those of the later ones.
        if matches!(commit_result, Err(Error::NoQuorum(_))) {
            senders.extend(queue.requests.lock().drain(..).map(|(_, sender)| sender));
        }
        self.context.spawn_task(async move {
            let result = async { driver.wait_until_enforced(commit_result?.get_version()).await };
            let result = result.await.map_err(BatchError::from);
            senders.into_iter().for_each(|sender| _ = sender.send(result.clone()));
        });
        Ok(NextStep::After(MIN_BATCH_INTERVAL))
    }
}
