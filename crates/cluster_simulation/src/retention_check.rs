//! A client that checks that no replaced value, deleted repository or receipt disappears within its retention in true
//! time.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use refquorum_check::history::{Rejection, Request, Response};
use refquorum_cluster::{Credential, RefUpdate, RequestDigest, Writer};
use refquorum_git::BuiltCommit;
use refquorum_types::{ObjectId, RefName, RepositoryName};
use tokio::time::sleep;

use crate::clocks::get_true_time;
use crate::frontend::{Call, Origin, serve_call};
use crate::operator::run_command;
use crate::random::{choose_item, sample_duration, sample_number, sample_range};
use crate::simulation::Simulation;
use crate::statistics::get_variant_name;

const RECEIPT_RETENTION: Duration = Duration::from_hours(24);
/// The second exceeds the capacity of a register of receipts, so that the first receipt is archived.
const KEYED_COMMIT_COUNTS: [usize; 4] = [1, 34, 1, 2];
const KEYED_REF_NAME: &str = "refs/heads/keyed";
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
enum Item {
    ReplacedValue { ref_name: String, oid: String },
    DeletedRepository,
    Receipt(RequestDigest),
}

#[derive(Clone, Debug)]
struct RetainedItem {
    repository: String,
    item: Item,
    /// The retention after the start of the request that has replaced, deleted or committed the item.
    min_expiry_time: SystemTime,
    period_index: usize,
}

#[derive(Default)]
pub struct RetentionCheck {
    items: RefCell<Vec<RetainedItem>>,
    name_count: Cell<usize>,
}

pub(crate) fn get_new_oid(push: &Call) -> String {
    let Request::UpdateRefs(transaction) = &push.request else { unreachable!("a push updates refs") };
    transaction.updates[0].new_oid.clone().expect("a push has a new value")
}

impl Simulation {
    pub async fn run_retention_client(self: Rc<Self>) {
        loop {
            sleep(Duration::from_millis(10) + sample_duration(MAX_REQUEST_INTERVAL)).await;
            let item_count = self.retention_check.items.borrow().len();
            if !self.workload.is_running.get() {
                continue;
            } else if item_count > 0 && sample_range(0..3) == 0 {
                let item = self.retention_check.items.borrow_mut().swap_remove(sample_range(0..item_count));
                self.check_item(item).await;
            } else if let Some(item) = self.create_item().await {
                self.retention_check.items.borrow_mut().push(item);
            }
        }
    }

    pub async fn check_retained_items(&self) {
        for item in self.retention_check.items.take() {
            self.check_item(item).await;
        }
    }

    /// Sends `call` to a random node, without a record in the history of the other clients.
    async fn send_unrecorded_call(&self, call: Call) -> Response {
        let serve =
            async move |cluster: std::sync::Arc<_>| Ok(serve_call(&cluster, &call, Origin::default()).await);
        run_command(&self.choose_machine(), serve).await.unwrap_or(Response::NotSent)
    }

    async fn try_call(&self, call: Call) -> Option<()> {
        self.send_unrecorded_call(call).await.is_success().then_some(())
    }

    /// Returns `None` unless every request for the item is acknowledged.
    async fn create_item(&self) -> Option<RetainedItem> {
        let period_index = self.recorder.borrow().get_period_index()?;
        self.retention_check.name_count.update(|count| count + 1);
        let (name_index, kind_index) = (self.retention_check.name_count.get(), sample_range(0..3));
        let repository = match kind_index {
            0 => format!("retention/deleted-{name_index}"),
            _ => format!("retention/period-{period_index}"),
        };
        let creation = Request::CreateRepository { default_branch: KEYED_REF_NAME.into() };
        self.send_unrecorded_call(Call::new(&repository, creation)).await;
        let (item, min_expiry_time) = match kind_index {
            0 => {
                let start_time = get_true_time();
                self.try_call(Call::new(&repository, Request::DeleteRepository)).await?;
                (Item::DeletedRepository, start_time + self.scenario.retention)
            }
            1 => self.replace_value(&repository, format!("refs/heads/value-{name_index}")).await?,
            _ => {
                let (start_time, digest) = (get_true_time(), self.commit_with_key(&repository).await?);
                for _ in 1..choose_item(&KEYED_COMMIT_COUNTS) {
                    if self.commit_with_key(&repository).await.is_none() {
                        break;
                    }
                }
                (Item::Receipt(digest), start_time + RECEIPT_RETENTION)
            }
        };
        tracing::info!(repository, ?item, "retained");
        Some(RetainedItem { repository, item, min_expiry_time, period_index })
    }

    async fn replace_value(&self, repository: &str, ref_name: String) -> Option<(Item, SystemTime)> {
        let [creation, mut replacement] =
            [(); 2].map(|()| self.workload.build_push(repository, &[&ref_name], true));
        let oid = get_new_oid(&creation);
        if let Request::UpdateRefs(transaction) = &mut replacement.request {
            transaction.updates[0].old_oid = Some(oid.clone());
        }
        self.try_call(creation).await?;
        let start_time = get_true_time();
        self.try_call(replacement).await?;
        Some((Item::ReplacedValue { ref_name, oid }, start_time + self.scenario.retention))
    }

    async fn commit_with_key(&self, repository: &str) -> Option<RequestDigest> {
        let push = self.workload.build_push(repository, &[KEYED_REF_NAME], true);
        let oid = ObjectId::from_hex(get_new_oid(&push).as_ref()).expect("the workload sends valid oids");
        let commit =
            BuiltCommit { oid, tree: oid, parent_time: 0, pack: push.pack.expect("a push has a pack") };
        let name = RepositoryName::parse_str(repository).expect("the name is valid");
        let digest = RequestDigest::from_bytes(&sample_number().to_le_bytes());
        let machine = self.choose_machine();
        let result = run_command(&machine, async move |cluster| {
            let repository = cluster.repositories.open_repository(&name, 0).await?;
            let old_oid = repository.read_all_refs().await?.get_ref(KEYED_REF_NAME).map(|target| target.oid);
            let update =
                RefUpdate { name: RefName::from_trusted(KEYED_REF_NAME), old_oid, new_oid: Some(oid) };
            repository
                .update_refs_once(
                    &Writer::new(Credential::for_node(), None),
                    std::slice::from_ref(&update),
                    Some(commit),
                    digest,
                )
                .await
        });
        matches!(result.await, Ok(Ok(None))).then_some(digest)
    }

    /// Returns `None` without a definite answer.
    async fn is_item_present(&self, repository: &str, item: Item) -> Option<bool> {
        let request = match item {
            Item::ReplacedValue { ref_name, oid } => Request::Fetch { ref_name, oid },
            Item::DeletedRepository => Request::UndeleteRepository,
            Item::Receipt(digest) => {
                let name = RepositoryName::parse_str(repository).expect("the name is valid");
                let machine = self.choose_machine();
                let receipt = run_command(&machine, async move |cluster| {
                    let repository = cluster.repositories.open_repository(&name, 0).await?;
                    repository.read_all_refs().await?;
                    repository.find_any_receipt(&RefName::from_trusted(KEYED_REF_NAME), digest).await
                });
                return receipt.await.ok().map(|receipt| receipt.is_some());
            }
        };
        match self.send_unrecorded_call(Call::new(repository, request)).await {
            Response::Rejected(Rejection::MissingObject | Rejection::RepositoryNotFound, _) => Some(false),
            response => response.is_success().then_some(true),
        }
    }

    async fn check_item(&self, item: RetainedItem) {
        let is_retained = || {
            get_true_time() < item.min_expiry_time
                && self.recorder.borrow().get_period_index() == Some(item.period_index)
        };
        if !is_retained() {
            return;
        }
        match self.is_item_present(&item.repository, item.item.clone()).await {
            Some(false) if is_retained() => {
                self.report_violation(format!("retention: absent at {:?}: {item:?}", get_true_time()))
            }
            Some(true) => self.count_event(format!("retained {}", get_variant_name(&item.item))),
            _ => {}
        }
        // An undeletion may have taken effect without an answer.
        if !matches!(item.item, Item::DeletedRepository) {
            self.retention_check.items.borrow_mut().push(item);
        }
    }
}
