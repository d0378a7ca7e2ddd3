//! Revokes tokens beside the load, as a platform does after each task.

use std::sync::atomic::AtomicBool;
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use serde_json::json;

use super::{LoadOptions, Workload};
use crate::client::{limit_duration, retry_step};
use crate::recorder::Operation;
use crate::ref_table::MAIN_REF;
use crate::worker::{WorkerGroup, run_on_worker};

const BATCH_LENGTH: usize = 1000;
const TTL_SECONDS: u64 = 24 * 3600;

impl Workload<'_> {
    /// Revokes `options.revoked_token_count` random ids.
    pub(super) fn set_up_revocations(&self, options: &LoadOptions) -> Result<()> {
        let token_count = options.revoked_token_count;
        if token_count == 0 && options.revocation_rate == 0.0 {
            return Ok(());
        }
        ensure!(
            self.run.target.is_cluster(),
            "--revocation-rate and --revoked-tokens need --dir or --cluster"
        );
        let expires_at = UNIX_EPOCH.elapsed()?.as_secs() + TTL_SECONDS;
        let build_entry =
            |_| json!({"id": format!("{:032x}", rand::random::<u128>()), "expires_at": expires_at});
        run_on_worker(self.run, async |worker| {
            let remote = worker.get_remote(0, &self.repository);
            for start in (0..token_count).step_by(BATCH_LENGTH) {
                let entries = Vec::from_iter((start..token_count).take(BATCH_LENGTH).map(build_entry));
                let body = json!({"revocations": entries});
                retry_step(async || remote.revoke_tokens(&body).await).await?;
            }
            Ok(())
        })
    }

    /// Issues a token, revokes it, and checks that a random node then rejects it.
    pub(super) fn send_revocations(
        &self,
        group: WorkerGroup,
        rate: f64,
        is_stopping: &AtomicBool,
    ) -> Result<()> {
        group.run_open_loop(self.run, rate, is_stopping, async |worker, scheduled_at| {
            let attempt = worker.begin_attempt_now().replace_start(scheduled_at);
            let remote = worker.get_remote(attempt.node_index, &self.repository);
            let token = limit_duration(self.run.timeout, remote.create_token(MAIN_REF)).await;
            worker.record_result(attempt, Operation::TokenIssue, token.clone().map(drop));
            let Ok(token) = token else { return };
            let attempt = worker.begin_attempt_on(attempt.node_index);
            let revocation = async {
                remote.revoke_tokens(&json!({"token": token})).await?;
                let acknowledged_at = std::time::Instant::now();
                let reader = worker.draw_remote(&self.repository).replace_token(Some(&token));
                reader.call_route("GET", &format!("/{MAIN_REF}"), &[], 401).await.map(|_| acknowledged_at)
            };
            let result = limit_duration(self.run.timeout, revocation).await;
            worker.record_checked_result(attempt, Operation::TokenRevocation, result);
        })
    }
}
