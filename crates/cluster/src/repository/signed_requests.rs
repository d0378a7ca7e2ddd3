//! Executes a signed request at most once.
//!
//! Such a request must work without a majority of voters, so no register can hold its receipt. Every reachable node
//! stores it instead, before the execution. A declaration needs three members of group 0, and a recovery every node
//! that it does not discard, so two executions would have a node in common. Three members of group 0 therefore
//! suffice if another node fails to store it. Only an operator's repairs leave receipts, so they are never deleted.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use refquorum_types::{ClusterVersion, NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_value, encode_value};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Repositories, RequestDigest, Result};

/// Starts the keys of the receipts in the node's metadata.
const KEY_PREFIX: &[u8] = b"signed_request/";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum SignedReceipt {
    /// The attempt with this id may take effect, or may have done so.
    Started(u64),
    /// The body of the response.
    Finished(Bytes),
}

/// A durable compare-and-swap of the receiver's receipt. The response is the previous value.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SwapSignedReceipt {
    digest: RequestDigest,
    expected_attempt_id: Option<u64>,
    new: Option<SignedReceipt>,
}

impl Rpc for SwapSignedReceipt {
    const PATH: &'static str = "/swap-signed-receipt";
    const TIMEOUT: Duration = Duration::from_secs(5);
    type Service = Repositories;
    type Response = Option<SignedReceipt>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (storage, key) =
            (&repositories.context.storage, [KEY_PREFIX, &encode_value(&self.digest)].concat());
        let _lock = repositories.signed_receipt_lock.lock().await;
        // A cancelled call releases the lock before its write is indexed.
        storage.wait_until_indexed(storage.get_last_position()).await;
        let previous = storage.get_metadata(&key)?.map(|bytes| decode_value(&bytes)).transpose()?;
        let is_expected = match previous {
            None => self.expected_attempt_id.is_none(),
            Some(SignedReceipt::Started(id)) => self.expected_attempt_id == Some(id),
            Some(SignedReceipt::Finished(_)) => false,
        };
        if is_expected {
            storage.put_metadata(&key, self.new.as_ref().map(encode_value).as_deref());
            storage.wait_until_durable(storage.get_last_position()).await;
        }
        Ok(previous)
    }
}

impl Repositories {
    /// Runs `operation`, which returns the body of its response, unless a request with `digest` has started before.
    /// `has_no_effect` selects the errors after which the same request may run again.
    pub async fn run_signed_request<E: From<Error>>(
        self: &Arc<Self>,
        digest: RequestDigest,
        operation: impl Future<Output = Result<Bytes, E>>,
        has_no_effect: fn(&E) -> bool,
    ) -> Result<Bytes, E> {
        let context = &self.context;
        if !context.has_version(ClusterVersion::V7) {
            return operation.await;
        }
        let (map, view) = (context.require_map()?, context.membership.get_view());
        let nodes: Vec<_> = map
            .nodes
            .iter()
            .map(|node| node.id)
            .filter(|node| view.is_reachable(&**context, *node))
            .collect();
        let swap_receipts = |expected_attempt_id, new| {
            let request = SwapSignedReceipt { digest, expected_attempt_id, new };
            join_all(nodes.iter().map(move |node| self.call_node(*node, request.clone())))
        };
        let attempt_id = context.environment.generate_random();
        let responses = swap_receipts(None, Some(SignedReceipt::Started(attempt_id))).await;
        let receipts = responses.iter().flatten().flatten();
        let earlier = receipts.max_by_key(|receipt| matches!(receipt, SignedReceipt::Finished(_))).cloned();
        let members = map.list_members(RepositoryId::SYSTEM.group);
        let holders = nodes
            .iter()
            .zip(&responses)
            .filter(|(node, response)| response.is_ok() && members.contains(node));
        let is_stored = holders.count() >= QUORUM_SIZE || responses.iter().all(Result::is_ok);
        let result = match earlier {
            Some(SignedReceipt::Finished(body)) => {
                crate::repetition::record_repetition();
                Ok(body)
            }
            Some(SignedReceipt::Started(_)) => {
                let message =
                    "an earlier request with this signature has no result; see `refquorum cluster status`";
                Err(Error::OutcomeUnknown(message.into()).into())
            }
            None if !is_stored => Err(Error::NoQuorum(
                "a reachable node did not store the receipt of the signed request".into(),
            )
            .into()),
            None => match operation.await {
                Err(error) if !has_no_effect(&error) => return Err(error),
                result => result,
            },
        };
        let receipt = result.as_ref().ok().cloned().map(SignedReceipt::Finished);
        swap_receipts(Some(attempt_id), receipt).await;
        result
    }
}
