//! The checks that follow a load: every node lists the expected refs and serves their objects.

use std::sync::Arc;

use anyhow::Result;
use futures_util::future::join_all;
use refquorum_types::ObjectId;

use super::{RECENT_AGENT_COUNT, Workload};
use crate::client::retry_step;
use crate::failure::Failure;
use crate::fetched_pack::FetchedPack;
use crate::monorepo::Commit;
use crate::protocol::FetchRequest;
use crate::remote::Remote;
use crate::worker::run_on_worker;

const COMMITS_PER_FETCH: usize = 256;

impl Workload<'_> {
    /// Runs `check` through every node at once. A check that still fails after retries is a violation.
    pub fn check_every_node(
        &self,
        check: impl AsyncFn(Remote<'_>) -> Result<(), Failure> + Sync,
    ) -> Result<()> {
        run_on_worker(self.run, async |worker| {
            let check_node = async |node_index| {
                let remote = worker.get_remote(node_index, &self.repository);
                if let Err(failure) = retry_step(async || check(remote).await).await {
                    self.run.report_violation(&remote.pool.endpoint.name, failure);
                }
            };
            join_all((0..worker.pools.len()).map(check_node)).await;
            Ok(())
        })
    }

    /// Checks every node's listing, twice: the first pass resolves the unknown outcomes.
    pub fn check_listings(&self) -> Result<()> {
        (0..2).try_for_each(|_| {
            self.check_every_node(async |remote| self.read_listing(remote, "refs/").await.map(drop))
        })
    }

    pub(super) fn check_final_state(&self) -> Result<()> {
        self.check_listings()?;
        let mut tips: Vec<_> =
            (0..RECENT_AGENT_COUNT).filter_map(|age| self.find_tip(self.get_recent_agent(age))).collect();
        tips.sort_unstable_by_key(|commit| commit.oid);
        tips.dedup_by_key(|commit| commit.oid);
        let chains: Vec<_> = tips.into_iter().map(|tip| vec![tip]).collect();
        self.check_commits(&chains)
    }

    /// Fetches each chain of commits, oldest first, from every node as a client that has the parent
    /// of the first one, and checks that all of their new objects arrive.
    pub fn check_commits(&self, chains: &[Vec<Arc<Commit>>]) -> Result<()> {
        chains.chunks(COMMITS_PER_FETCH).try_for_each(|batch| {
            let wants: Vec<ObjectId> = batch.iter().filter_map(|chain| Some(chain.last()?.oid)).collect();
            let haves: Vec<ObjectId> = batch.iter().filter_map(|chain| chain.first()?.parent).collect();
            self.check_every_node(async |remote| {
                let request = FetchRequest { wants: &wants, haves: &haves, ..FetchRequest::default() };
                let pack = remote.fetch_pack(&request).await.map_err(|failure| {
                    match failure.get_error_packet() {
                        Some(message) => {
                            Failure::Wrong(format!("cannot fetch an acknowledged commit: {message}"))
                        }
                        None => failure,
                    }
                })?;
                let pack = FetchedPack::decode_pack(&pack)?;
                batch.iter().flatten().try_for_each(|commit| pack.check_objects(&commit.new_oids))
            })
        })
    }
}
