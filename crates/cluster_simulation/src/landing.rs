//! A client that lands changes, repeats them through other nodes, and pushes to their branch directly.

use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use refquorum_check::history::{Request, Response};
use refquorum_check::landing::{LANDING_PREFIX, create_change, create_direct_push};
use tokio::time::sleep;

use crate::frontend::Call;
use crate::random::{sample_bool, sample_duration, sample_number};
use crate::simulation::Simulation;
use crate::workload::REPOSITORY_NAMES;

const REPOSITORY: &str = REPOSITORY_NAMES[1];
const MAX_ATTEMPT_COUNT: usize = 4;
/// Bounds the length of the branch, whose whole log is read and collected many times.
const MIN_INTERVAL: Duration = Duration::from_millis(60);

fn build_call(request: Request, pack: Vec<u8>) -> Call {
    Call { pack: Some(pack.into()), is_spooled: sample_bool(0.15), ..Call::new(REPOSITORY, request) }
}

impl Simulation {
    /// Each period has its own, because the check must know the request of every commit in a log.
    fn format_landing_branch(&self) -> String {
        format!("{LANDING_PREFIX}{}", self.recorder.borrow().count_periods())
    }

    pub fn build_log_call(&self) -> Call {
        Call::new(REPOSITORY, Request::ReadLog { ref_name: self.format_landing_branch() })
    }

    pub async fn run_landing_client(self: Rc<Self>) {
        // A branch, and the last direct push of this client to it.
        let mut base: Option<(String, String)> = None;
        loop {
            sleep(MIN_INTERVAL + sample_duration(self.scenario.max_request_interval)).await;
            let (branch, random) =
                (self.format_landing_branch(), &mut StdRng::seed_from_u64(sample_number()));
            match base.as_ref().filter(|(name, _)| *name == branch && sample_bool(0.7)) {
                _ if !self.workload.is_running.get() => {}
                _ if sample_bool(0.01) => {
                    _ = self.send_call(&self.choose_machine(), self.build_log_call()).await
                }
                Some((_, base_oid)) => {
                    let (change, pack) = create_change(random, &branch, base_oid, 10);
                    self.repeat_landing(build_call(Request::LandChange(change), pack)).await;
                }
                None => base = self.push_directly(&branch, random).await.map(|oid| (branch, oid)).or(base),
            }
        }
    }

    /// Returns the new value if it is acknowledged.
    async fn push_directly(&self, branch: &str, random: &mut StdRng) -> Option<String> {
        let (machine, lookup) = (self.choose_machine(), Request::ReadRefs(vec![branch.into()]));
        let old_oid = self.send_call(&machine, Call::new(REPOSITORY, lookup)).await.find_ref_value(branch)?;
        let (transaction, pack) = create_direct_push(random, branch, old_oid);
        let new_oid = transaction.updates[0].new_oid.clone();
        let response = self.send_call(&machine, build_call(Request::UpdateRefs(transaction), pack)).await;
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
            if !self.workload.is_running.get()
                || !sample_bool(if response.is_indefinite() { 0.75 } else { 0.3 })
            {
                return;
            }
        }
    }
}
