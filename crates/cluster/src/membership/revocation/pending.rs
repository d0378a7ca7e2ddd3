//! Commits what no client waits for: requests with an unknown outcome, entries that a recovery has lost, and the age.

use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::RevokedToken;
use refquorum_types::ClusterVersion;

use super::MAX_MESSAGE_TOKEN_COUNT;
use super::sequencer::RevocationRequest;
use crate::context::write_metadata;
use crate::encoding::decode_value;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::membership::MembershipDriver;
use crate::{Credential, Error};

/// A random number follows.
const REQUEST_KEY_PREFIX: &[u8] = b"pending_revocation/";
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// After this long without an increase of the age, the sequencer commits a batch without tokens.
const IDLE_BATCH_INTERVAL: Duration = Duration::from_mins(5);
pub(super) const REVOCATION_COMMIT_JOB: JobSpec = JobSpec::new("revocation_commit")
    .with_retry(RETRY_INTERVAL, "cannot commit the merged revocations")
    .allow_transient_failures();
pub(super) const REVOCATION_RETRY_JOB: JobSpec = JobSpec::new("revocation_retry")
    .with_retry(RETRY_INTERVAL, "cannot commit a revocation with an unknown outcome")
    .allow_transient_failures();

impl MembershipDriver {
    /// Stores a revocation with an unknown outcome. This node commits it once a majority is reachable, unless
    /// `credential` has been revoked or its key removed by then.
    pub async fn keep_revocation(self: &Arc<Self>, credential: Credential, tokens: &[RevokedToken]) {
        let (context, credential) = (&self.context, credential.skip_expiry_checks());
        if context.check_credential(credential).is_err() {
            return;
        }
        if !context.has_version(ClusterVersion::V7) {
            return self.add_to_own_list(tokens).await;
        }
        let key = [REQUEST_KEY_PREFIX, &context.environment.generate_random().to_be_bytes()].concat();
        let (driver, request) = (self.clone(), RevocationRequest::new(credential, tokens));
        let write = async move {
            write_metadata(&driver.context.storage, &key, &request).await;
            driver.revocations.stored_requests.notify_one();
        };
        context.spawn_task(write).await;
    }

    pub(super) async fn retry_stored_revocations(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let (storage, store) = (&self.context.storage, &self.context.membership.revocations);
        for (key, value) in storage.scan_metadata(REQUEST_KEY_PREFIX)? {
            let mut request: RevocationRequest = decode_value(&value)?;
            // This node passes on what its log has.
            let log = store.get_log();
            request.tokens.retain(|(id, expires_at)| !log.contains_token(*id, *expires_at));
            store.wait_until_durable(log.get_position()).await;
            let result = match self.context.check_credential(request.credential) {
                Ok(()) if !request.tokens.is_empty() => self.submit_revocation(request).await,
                result => result,
            };
            match result {
                Ok(()) => {}
                Err(error @ (Error::RevokedToken | Error::InvalidToken(_))) => {
                    tracing::warn!(%error, "dropping a revocation with an unknown outcome");
                }
                Err(error) => return Err(error.into()),
            }
            storage.wait_until_indexed(storage.put_metadata(&key, None)).await;
        }
        self.revocations.stored_requests.notified().await;
        Ok(NextStep::Immediately)
    }

    /// Commits the entries of this node that the register may lack, and the age of an idle log.
    pub(super) async fn commit_merged_revocations(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let store = &self.context.membership.revocations;
        self.commit_own_list().await?;
        let log = store.get_log();
        let is_age_outdated = store.has_batch()
            && store.observe_age().elapsed >= IDLE_BATCH_INTERVAL
            && self.select_sequencer() == self.context.node_id;
        if let Some(tokens) = log.list_uncommitted(MAX_MESSAGE_TOKEN_COUNT).or(is_age_outdated.then(Vec::new))
        {
            let request =
                RevocationRequest { credential: Credential::for_node(), tokens, bounds: log.get_bounds() };
            self.submit_revocation(request).await?;
        }
        Ok(NextStep::After(RETRY_INTERVAL))
    }
}
