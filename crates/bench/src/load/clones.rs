//! The clones of the standard load.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;
use refquorum_types::ObjectId;

use super::Workload;
use super::reads::FULL_CHECK_INTERVAL;
use crate::arguments::BULK_TIMEOUT;
use crate::client::limit_duration;
use crate::failure::Failure;
use crate::fetch_response::FetchResponse;
use crate::fetched_pack::FetchedPack;
use crate::protocol::FetchRequest;
use crate::recorder::Operation;
use crate::remote::Remote;
use crate::worker::{Worker, WorkerGroup};

/// Decoding a depth-1 clone of the large repository takes seconds and a gigabyte. This many are kept and decoded
/// after the load; only a longer run decodes during it.
const MAX_DEFERRED_COUNT: usize = 6;

fn check_shallow_clone(tip: ObjectId, response: &FetchResponse) -> Result<(), Failure> {
    response.read_pack(|pack| FetchedPack::decode_pack(pack)?.check_closure(tip, true))
}

impl Workload<'_> {
    /// Lists main and calls `fetch_tip` with its value. Returns that value and the result.
    async fn clone_main<T>(
        &self,
        remote: Remote<'_>,
        fetch_tip: impl AsyncFnOnce(FetchRequest<'_>) -> Result<T, Failure>,
    ) -> Result<(ObjectId, T), Failure> {
        let clone = async {
            let value = self.read_ref(remote, self.get_ref(&self.main)).await?;
            let tip = value.expect("the history allows main no absence after the setup");
            let result = fetch_tip(FetchRequest { wants: &[tip], ..FetchRequest::default() }).await;
            Ok((tip, self.check_fetch_result(remote, &self.main, value, result).await?))
        };
        limit_duration(BULK_TIMEOUT, clone).await
    }

    pub(super) fn send_blobless_clones(
        &self,
        group: WorkerGroup,
        rate: f64,
        is_stopping: &AtomicBool,
    ) -> Result<()> {
        group.run_open_loop(self.run, rate, is_stopping, async |worker, scheduled_at| {
            let attempt = worker.begin_attempt_now().replace_start(scheduled_at);
            let remote = self.draw_reader(worker, attempt.node_index);
            let fetch_tip = async |request: FetchRequest<'_>| {
                remote.stream_pack(&FetchRequest { filter: Some("blob:none"), ..request }).await
            };
            let result = self.clone_main(remote, fetch_tip).await.and_then(|(tip, pack)| {
                let describe_absence =
                    || Failure::Failed(format!("main has moved too far from {tip} to check its clone"));
                let count = self.main.find_commit(tip).ok_or_else(describe_absence)?.commit_and_tree_count;
                pack.check_object_count(count..=count).map(drop)
            });
            worker.record_result(attempt, Operation::BloblessClone, result);
        })
    }

    pub(super) fn send_clones(&self, group: WorkerGroup, rate: f64, is_stopping: &AtomicBool) -> Result<()> {
        let (is_first_clone, deferred_clones) = (AtomicBool::new(true), Mutex::new(Vec::new()));
        let send_clone = async |worker: &Worker<'_>, scheduled_at| {
            let attempt = worker.begin_attempt_now().replace_start(scheduled_at);
            let remote = self.draw_reader(worker, attempt.node_index);
            let fetch_tip = async |request: FetchRequest<'_>| {
                remote.fetch_large_pack(&FetchRequest { depth: Some(1), ..request }).await
            };
            let result = self.clone_main(remote, fetch_tip).await;
            let end = Instant::now();
            let is_fully_checked =
                is_first_clone.swap(false, Ordering::Relaxed) || worker.draw_index(FULL_CHECK_INTERVAL) == 0;
            let is_deferred = is_fully_checked && deferred_clones.lock().len() < MAX_DEFERRED_COUNT;
            let check_pack = move || {
                let (tip, response) = result?;
                match is_fully_checked && !is_deferred {
                    true => check_shallow_clone(tip, &response)?,
                    false => response.read_pack(|pack| FetchedPack::check_commit_presence(pack, tip))?,
                }
                Ok(is_deferred.then_some((attempt.node_index, tip, response)))
            };
            let result =
                tokio::task::spawn_blocking(check_pack).await.expect("checking a pack does not panic");
            let result = result.map(|clone| deferred_clones.lock().extend(clone));
            worker.record_result_at(attempt, Operation::ShallowClone, end, result);
        };
        group.run_open_loop(self.run, rate, is_stopping, send_clone)?;
        std::thread::scope(|scope| {
            for (node_index, tip, response) in deferred_clones.into_inner() {
                scope.spawn(move || {
                    if let Err(failure) = check_shallow_clone(tip, &response) {
                        self.run.report_violation(&self.run.target.endpoints[node_index].name, failure);
                    }
                });
            }
        });
        Ok(())
    }
}
