//! The clients: pushes, reads, fetches, restorations, collections and catalog changes through any node.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use refquorum_check::commits::CommitStore;
use refquorum_check::history::{Request, Response, Transaction, Update, matches_pattern};
use tokio::time::{sleep, timeout};

use crate::executor::add_to_trace;
use crate::frontend::{Call, INTERNAL_ERROR_PREFIX, Origin, serve_call};
use crate::machine::Machine;
use crate::random::{choose_item, sample_bool, sample_duration, sample_number, sample_range, shuffle_items};
use crate::scenario::LONG_RETENTION;
use crate::simulation::Simulation;
use crate::statistics::get_variant_name;

/// Only the second is collected with retention 0.
pub const REPOSITORY_NAMES: [&str; 2] = ["simulation/retained", "simulation/collected"];
pub const REF_NAMES: [&str; 4] = ["refs/heads/a", "refs/heads/b", "refs/heads/c", "refs/heads/c/nested"];
const CATALOG_SET_SIZE: usize = 2;
/// The time of the catalog's check is exponential in the unknown outcomes of one set of names.
const MAX_UNKNOWN_COUNT_PER_SET: usize = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// A repository name and a ref name.
type RefKey = (String, String);

#[derive(Default)]
pub struct Workload {
    pub is_running: Cell<bool>,
    commits: CommitStore,
    /// What any client has last seen.
    known_oids: RefCell<BTreeMap<RefKey, String>>,
    /// Those of the current period.
    pub acknowledged_oids: RefCell<BTreeMap<RefKey, Vec<String>>>,
    /// The latest repository for landings whose creation is acknowledged.
    pub landing_repository: RefCell<String>,
    catalog_unknown_count: Cell<usize>,
    creation_count: Cell<usize>,
}

impl Workload {
    fn get_known_oid(&self, repository: &str, name: &str) -> Option<String> {
        self.known_oids.borrow().get(&(repository.into(), name.into())).cloned()
    }

    fn choose_acknowledged_oid(&self, repository: &str, name: &str) -> Option<String> {
        self.acknowledged_oids.borrow().get(&(repository.into(), name.into())).map(|oids| choose_item(oids))
    }

    fn learn_values(&self, call: &Call, response: &Response) {
        let mut known_oids = self.known_oids.borrow_mut();
        let build_key = |name: &String| (call.repository.clone(), name.clone());
        match (&call.request, response) {
            (Request::ReadRefs(patterns), Response::Refs(refs)) => {
                known_oids.retain(|key, _| key.0 != call.repository || !matches_pattern(patterns, &key.1));
                known_oids.extend(refs.iter().map(|(name, oid)| (build_key(name), oid.clone())));
            }
            (Request::UpdateRefs(transaction), Response::Success) => {
                for Update { name, new_oid, .. } in &transaction.updates {
                    known_oids.remove(&build_key(name));
                    if let Some(oid) = new_oid {
                        known_oids.insert(build_key(name), oid.clone());
                        self.acknowledged_oids
                            .borrow_mut()
                            .entry(build_key(name))
                            .or_default()
                            .push(oid.clone());
                    }
                }
            }
            _ => {}
        }
    }

    pub fn build_transaction(
        &self,
        repository: &str,
        names: &[&str],
        new_oid: Option<String>,
    ) -> Transaction {
        let build_update = |name: &&str| Update {
            name: name.to_string(),
            old_oid: self.get_known_oid(repository, name),
            new_oid: new_oid.clone(),
        };
        Transaction { updates: names.iter().map(build_update).collect(), ..Transaction::default() }
    }

    /// Moves all `names` to one new commit, which is a thin pack on the first unless the push is forced.
    pub fn build_push(&self, repository: &str, names: &[&str], is_forced: bool) -> Call {
        let parent = self.get_known_oid(repository, names[0]).filter(|_| !is_forced);
        let random = &mut StdRng::seed_from_u64(sample_number());
        let commit = self.commits.create_commit(random, parent.as_deref(), sample_range(1..200));
        let request = Request::UpdateRefs(self.build_transaction(repository, names, Some(commit.oid)));
        Call {
            pack: Some(commit.pack.into()),
            is_spooled: sample_bool(0.15),
            ..Call::new(repository, request)
        }
    }
}

impl Simulation {
    /// Sends `call` to `machine`, and records the operation.
    pub async fn send_call(&self, machine: &Machine, call: Call) -> Response {
        let sent_call = call.clone();
        let serve =
            async move |cluster: std::sync::Arc<_>| serve_call(&cluster, &sent_call, Origin::default()).await;
        let Some(response) = machine.call_node(serve) else { return Response::NotSent };
        let id =
            self.recorder.borrow_mut().start_operation(machine.name, &call.repository, call.request.clone());
        tracing::info!(?id, node = machine.name, "{} {:?}", call.repository, call.request);
        let response = timeout(REQUEST_TIMEOUT, response).await.ok().flatten();
        let response = match response {
            Some(Response::Invalid(message))
                if message.starts_with(INTERNAL_ERROR_PREFIX)
                    && self.faults.borrow().damaged_node.is_some() =>
            {
                Response::Refused(message)
            }
            Some(response) => response,
            None => Response::Unknown("no response".into()),
        };
        tracing::info!(?id, "{response:?}");
        self.recorder.borrow_mut().finish_operation(id, response.clone());
        self.workload.learn_values(&call, &response);
        let outcome = format!("{} {}", get_variant_name(&call.request), get_variant_name(&response));
        add_to_trace(&outcome);
        self.count_event(outcome);
        response
    }

    pub async fn run_client(self: Rc<Self>) {
        let mut machine = self.choose_machine();
        loop {
            sleep(Duration::from_millis(10) + sample_duration(self.scenario.max_request_interval)).await;
            if sample_bool(0.5) {
                machine = self.choose_machine();
            }
            if !self.workload.is_running.get() {
                continue;
            } else if sample_bool(0.8) {
                self.send_call(&machine, self.generate_ref_call()).await;
            } else if self.send_call(&machine, self.generate_catalog_call()).await.is_indefinite() {
                self.workload.catalog_unknown_count.update(|count| count + 1);
            }
        }
    }

    /// Returns once no client waits for a response.
    pub async fn stop_clients(&self) {
        if self.workload.is_running.replace(false) {
            sleep(REQUEST_TIMEOUT).await;
        }
    }

    /// The history of a later period has values of earlier ones, which its check does not know.
    pub fn can_check_history(&self) -> bool {
        self.recorder.borrow().count_periods() == 1
    }

    fn generate_ref_call(&self) -> Call {
        let (workload, repository) = (&self.workload, choose_item(&REPOSITORY_NAMES));
        let name = if sample_bool(0.5) { REF_NAMES[0] } else { choose_item(&REF_NAMES) };
        let known_oid = workload.get_known_oid(repository, name);
        let request = match (sample_range(0..100), workload.choose_acknowledged_oid(repository, name)) {
            (0..30, _) => return workload.build_push(repository, &[name], sample_bool(0.4)),
            (30..40, _) => {
                let names = &shuffle_items(REF_NAMES[..3].iter().copied())[..sample_range(2..=3)];
                return workload.build_push(repository, names, sample_bool(0.4));
            }
            (40..45, _) if known_oid.is_some() => {
                Request::UpdateRefs(workload.build_transaction(repository, &[name], None))
            }
            (45..51, oid @ Some(_)) if oid != known_oid => Request::UpdateRefs(Transaction {
                reuses_objects: true,
                ..workload.build_transaction(repository, &[name], oid)
            }),
            (51..60, Some(oid)) => Request::Fetch {
                ref_name: name.into(),
                oid: known_oid.filter(|_| sample_bool(0.5)).unwrap_or(oid),
            },
            (60..65, _) if self.can_check_history() => Request::ReadHistory { ref_name: name.into() },
            (65..69, _) => {
                return Call {
                    erases_bytes: sample_bool(0.2),
                    ..Call::new(REPOSITORY_NAMES[1], Request::CollectGarbage)
                };
            }
            (69..80, _) => Request::ReadRefs(vec![name.into()]),
            _ => Request::ReadRefs(vec!["refs/*".into()]),
        };
        Call::new(repository, request)
    }

    pub fn list_catalog_names(&self) -> [String; CATALOG_SET_SIZE] {
        let set_index = self.workload.catalog_unknown_count.get() / MAX_UNKNOWN_COUNT_PER_SET;
        let period_count = self.recorder.borrow().count_periods();
        std::array::from_fn(|index| format!("simulation/catalog-{period_count}-{set_index}-{index}"))
    }

    fn generate_catalog_call(&self) -> Call {
        let has_long_retention = self.scenario.retention == LONG_RETENTION;
        let names = shuffle_items(self.list_catalog_names());
        let request = match sample_range(0..100) {
            0..25 => {
                self.workload.creation_count.update(|count| count + 1);
                let default_branch = format!("refs/heads/default-{}", self.workload.creation_count.get());
                Request::CreateRepository { default_branch }
            }
            25..40 => Request::DeleteRepository,
            40..55 => Request::RenameRepository { new_name: names[1].clone() },
            55..65 => return self.workload.build_push(&names[0], &REF_NAMES[..1], true),
            65..70 => Request::ListRepository,
            70..77 => Request::ReadRefs(vec!["refs/*".into()]),
            // The check of the catalog does not let a deleted repository expire.
            77..86 if has_long_retention => Request::UndeleteRepository,
            86..89 if has_long_retention => Request::PurgeRepository,
            _ => Request::DescribeRepository,
        };
        Call::new(&names[0], request)
    }
}
