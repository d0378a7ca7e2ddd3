//! Clients that land changes, repeat them through other nodes, and push to their branch directly.

use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use refquorum_check::history::{Change, Rejection, Request, Response};
use refquorum_check::landing::{REPOSITORY_SUFFIX, create_change, create_direct_push, read_log};
use refquorum_cluster::{
    Cluster, Credential, LandingRequest, LandingResult, LostNodes, Repository, Result, Writer,
};
use refquorum_git::PackData;
use refquorum_git::merge::{self, LandingMethod};
use refquorum_simulation::Violation;
use refquorum_types::RefName;
use tokio::time::sleep;

use crate::frontend::{Call, parse_oid};
use crate::random::{sample_bool, sample_duration, sample_number};
use crate::simulation::Simulation;

/// This seed and every third one after it have landings.
pub const FIRST_LANDING_SEED: u64 = 20_000;
const BRANCH: &str = "refs/heads/main";
const MAX_ATTEMPT_COUNT: usize = 4;
/// Bounds the length of the branch, whose whole log is read and collected many times.
const MIN_INTERVAL: Duration = Duration::from_millis(60);

pub fn count_landing_clients(seed: u64) -> usize {
    if seed.checked_sub(FIRST_LANDING_SEED).is_some_and(|offset| offset.is_multiple_of(3)) { 3 } else { 0 }
}

pub async fn land_change(
    cluster: &Cluster,
    repository: &Repository,
    change: &Change,
    pack: Option<PackData>,
    lost_nodes: &LostNodes,
) -> Result<Response> {
    let (method, message) = match &*change.method {
        "rebase" => (LandingMethod::Rebase, None),
        "squash" => (LandingMethod::Squash, None),
        _ => (LandingMethod::Merge, Some(change.message.clone())),
    };
    let request = LandingRequest {
        target: RefName::from_trusted(&change.ref_name),
        change: merge::Change { source: parse_oid(&change.source_oid), method, message, is_dry_run: false },
        old_oid: None,
        key_digest: None,
        header_digest: None,
    };
    let writer = Writer::new(Credential::for_node(), None);
    Ok(match cluster.landings.land_change(repository, writer, request, pack, lost_nodes).await? {
        LandingResult::Landed { new_oid: oid, .. }
        | LandingResult::Skipped { new_oid: oid, .. }
        | LandingResult::Unchanged(oid) => Response::Landed(oid.to_string()),
        LandingResult::Conflict(_) => Response::Rejected(Rejection::MergeConflict, String::new()),
        result => Response::Rejected(Rejection::Other, format!("{result:?}")),
    })
}

pub async fn read_branch_log(repository: &Repository, ref_name: &str) -> Result<Response> {
    let Some(tip) = repository.read_all_refs().await?.get_ref(ref_name).map(|target| target.oid) else {
        return Ok(Response::Log(Vec::new()));
    };
    let (_pin, reader, mut error) =
        (repository.pin_retained_objects(&[tip]).await?, repository.get_reader(), None);
    let log = read_log(tip, |oid| reader.read_object(oid).map_err(|cause| error = Some(cause)).ok());
    error.map_or(Ok(()), Err)?;
    Ok(log.map_or_else(|| Response::Invalid(format!("{tip} reaches a malformed object")), Response::Log))
}

fn build_call(repository: &str, request: Request, pack: Vec<u8>) -> Call {
    Call { pack: Some(pack.into()), is_spooled: sample_bool(0.15), ..Call::new(repository, request) }
}

fn build_log_call(repository: &str) -> Call {
    Call::new(repository, Request::ReadLog { ref_name: BRANCH.into() })
}

impl Simulation {
    /// Each period has its own, because the check must know the request of every commit in a log.
    fn format_landing_repository(&self) -> String {
        format!("period-{}{REPOSITORY_SUFFIX}", self.recorder.borrow().count_periods())
    }

    pub async fn run_landing_client(self: Rc<Self>) {
        // A repository, and the last direct push of this client to it.
        let mut base: Option<(String, String)> = None;
        loop {
            sleep(MIN_INTERVAL + sample_duration(self.scenario.max_request_interval)).await;
            let (repository, random) =
                (self.format_landing_repository(), &mut StdRng::seed_from_u64(sample_number()));
            match base.as_ref().filter(|(name, _)| *name == repository && sample_bool(0.7)) {
                _ if !self.workload.is_running.get() => {}
                _ if *self.workload.landing_repository.borrow() != repository => {
                    self.create_landing_repository(repository).await
                }
                _ if sample_bool(0.02) => {
                    _ = self.send_call(&self.choose_machine(), build_log_call(&repository)).await
                }
                _ if sample_bool(0.03) => {
                    let call = Call {
                        erases_bytes: sample_bool(0.2),
                        ..Call::new(&repository, Request::CollectGarbage)
                    };
                    self.send_call(&self.choose_machine(), call).await;
                }
                Some((_, base_oid)) => {
                    let (change, pack) = create_change(random, BRANCH, base_oid, 10);
                    self.repeat_landing(build_call(&repository, Request::LandChange(change), pack)).await;
                }
                None => {
                    base = self.push_directly(&repository, random).await.map(|oid| (repository, oid)).or(base)
                }
            }
        }
    }

    /// Requires the log of the current period from every node.
    pub async fn read_final_logs(&self) -> Result<(), Violation> {
        let repository = self.format_landing_repository();
        if *self.workload.landing_repository.borrow() == repository {
            for machine in &self.machines {
                self.repeat_until_answered(machine, || build_log_call(&repository)).await?;
            }
        }
        Ok(())
    }

    async fn create_landing_repository(&self, repository: String) {
        let call = Call::new(&repository, Request::CreateRepository { default_branch: BRANCH.into() });
        let response = self.send_call(&self.choose_machine(), call).await;
        if matches!(response, Response::Success | Response::Rejected(Rejection::RepositoryExists, _)) {
            self.workload.landing_repository.replace(repository);
        }
    }

    /// Returns the new value if it is acknowledged.
    async fn push_directly(&self, repository: &str, random: &mut StdRng) -> Option<String> {
        let (machine, lookup) = (self.choose_machine(), Request::ReadRefs(vec![BRANCH.into()]));
        let old_oid = self.send_call(&machine, Call::new(repository, lookup)).await.find_ref_value(BRANCH)?;
        let (transaction, pack) = create_direct_push(random, BRANCH, old_oid);
        let new_oid = transaction.updates[0].new_oid.clone();
        let response =
            self.send_call(&machine, build_call(repository, Request::UpdateRefs(transaction), pack)).await;
        new_oid.filter(|_| response == Response::Success)
    }

    /// Some failures are final, because a later success would hide an effect of theirs.
    async fn repeat_landing(&self, call: Call) {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let machines = [(); 2].map(|()| self.choose_machine());
            let send_duplicate = async {
                if sample_bool(0.25) {
                    self.send_call(&machines[1], call.clone()).await;
                }
            };
            let (response, ()) =
                tokio::join!(biased; self.send_call(&machines[0], call.clone()), send_duplicate);
            if !sample_bool(if response.is_indefinite() { 0.75 } else { 0.3 }) {
                return;
            }
            // Meanwhile, other batches evict the receipt from its register.
            sleep(sample_duration(self.scenario.max_fault_interval)).await;
            if !self.workload.is_running.get() || call.repository != self.format_landing_repository() {
                return;
            }
        }
    }
}
