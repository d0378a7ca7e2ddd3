//! Reads of one repository.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use refquorum_git::ObjectReader;
use refquorum_replication::{Priority, ReadError, Registers, Selector, Value};
use refquorum_storage::Pin;
use refquorum_types::{NodeId, ObjectFormat, ObjectId, RefName, RefTarget, RepositoryId, RepositoryName};
use smallvec::{SmallVec, smallvec};

use super::Repositories;
use crate::context::push_stages::PushStage;
use crate::proxy::MAX_HOP_COUNT;
use crate::replica_host::register::select_register;
use crate::replica_host::{Event, ReadOptions, ReplicaHandle};
use crate::tables::registers::catalog::{CatalogEntry, ROOT_NAME};
use crate::{Error, MutableSettings, RefSnapshot, Result};

/// A push advertisement prepares ballots for at most this many scopes.
const MAX_PREPARED_SCOPE_COUNT: usize = 2;
/// A scope with more registers is probably shared by many writers, whose ballots a Prepare would void.
const MAX_PREPARED_REGISTER_COUNT: usize = 64;
/// With a slower disk, `stored_bytes` omits the newest packs.
const INDEX_TIMEOUT: Duration = Duration::from_secs(1);

/// The reads through one opened [`Repository`] and its clones. Each read checks the root.
#[derive(Default)]
pub(crate) struct RootCheck {
    has_started: AtomicBool,
    has_passed: AtomicBool,
    /// Set by [`Repository::require_read_admission`].
    needs_admission: AtomicBool,
}
const CONNECTIVITY_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The local replica of a repository, opened for one request. Cloning it is cheap.
#[derive(Clone)]
pub struct Repository {
    pub(crate) repositories: Arc<Repositories>,
    pub(crate) handle: Arc<ReplicaHandle>,
    pub(crate) entry: Arc<CatalogEntry>,
    pub(crate) hop_count: u8,
    pub(crate) root_check: Arc<RootCheck>,
    /// Set by [`Self::confirm_all_refs`].
    pub(crate) has_full_barrier: bool,
}

impl Repository {
    /// Returns the number of other nodes that the request has passed.
    pub fn get_hop_count(&self) -> u8 {
        self.hop_count
    }

    pub fn get_name(&self) -> &RepositoryName {
        &self.entry.name
    }

    pub fn get_id(&self) -> &RepositoryId {
        &self.entry.repository
    }

    pub fn get_default_branch(&self) -> &RefName {
        &self.entry.default_branch
    }

    pub fn get_object_format(&self) -> ObjectFormat {
        self.entry.repository.get_object_format()
    }

    /// Returns a reader of the local objects. Pin what it reads, with [`Self::pin_objects`].
    pub fn get_reader(&self) -> ObjectReader<'_> {
        self.repositories.transfer.build_reader(&self.handle.transfer)
    }

    /// Returns the caller's cache for this repository, which is dropped when the repository is idle.
    /// Every call must use the same `T`.
    pub fn get_cache<T: Any + Default + Send + Sync>(&self) -> &T {
        let cache = self.handle.caller_cache.get_or_init(|| Box::new(T::default()));
        cache.downcast_ref().expect("every call of get_cache uses the same type")
    }

    /// Keeps those of `oids` that are present, and all that they reach, until the pin is dropped.
    /// An object may be reported as unknown only if it is still absent after [`Self::read_all_refs`].
    pub async fn pin_objects(&self, oids: Vec<ObjectId>) -> Result<Pin> {
        self.wait_for_erasure_pass(&oids).await;
        Ok(self.repositories.transfer.pin_objects(&self.handle.transfer, oids).await?)
    }

    /// Returns the compressed size of the objects in this replica, including the unreachable ones.
    pub async fn read_stored_bytes(&self) -> Result<u64> {
        let storage = &self.repositories.context.storage;
        tokio::time::timeout(INDEX_TIMEOUT, storage.wait_until_indexed(storage.get_last_position()))
            .await
            .ok();
        Ok(storage.get_object_usage(&self.handle.id)?.stored_bytes)
    }

    /// Returns the local refs without a barrier. They may be outdated, so they serve only as a hint.
    pub fn get_local_refs(&self) -> RefSnapshot {
        RefSnapshot(self.handle.get_registers())
    }

    /// Fails with [`Error::Elsewhere`] if another replica would serve a write sooner.
    pub fn check_current(&self) -> Result<()> {
        let is_leaving =
            self.hop_count == 0 && self.repositories.context.membership.is_leaving_seat(self.handle.id.group);
        let is_behind = || self.handle.is_far_behind() || !self.repositories.context.has_space_for_updates();
        if is_leaving || (!self.waits_while_lagging() && is_behind()) {
            let nodes = self.list_proxy_targets();
            if !nodes.is_empty() {
                return Err(Error::Elsewhere(nodes));
            }
        }
        Ok(())
    }

    /// Returns whether this replica is so far behind a peer that it proxies requests.
    pub fn is_lagging(&self) -> bool {
        self.handle.is_lagging()
    }

    /// Returns the responsive replicas, fastest first, except that those known to be ahead precede the others.
    pub fn list_proxy_targets(&self) -> Vec<NodeId> {
        let ahead_peers = self.handle.list_ahead_peers();
        let mut nodes = self.repositories.context.list_proxy_targets(self.handle.id.group);
        nodes.sort_by_key(|node| !ahead_peers.contains(node));
        nodes
    }

    /// The earlier nodes may have had no seat, and thus not known which replica is current, so each hop may be needed.
    pub(crate) fn waits_while_lagging(&self) -> bool {
        self.hop_count >= MAX_HOP_COUNT
    }

    pub(crate) fn has_valid_root(&self) -> bool {
        self.check_root(&self.handle.get_registers()).is_ok()
    }

    /// Returns the settings in `registers`. Fails if the repository does not have its name in them.
    pub(crate) fn check_name(&self, registers: &Registers) -> Result<MutableSettings> {
        let root = registers.get_value(ROOT_NAME.as_str()).and_then(Value::get_data);
        self.entry.find_settings(root).ok_or(Error::Moved)
    }

    /// Like [`Self::check_name`], for a reader, which may have selected the default branch of the opening.
    fn check_root(&self, registers: &Registers) -> Result<()> {
        let is_unchanged =
            self.check_name(registers)?.default_branch.is_none_or(|name| name == self.entry.default_branch);
        if is_unchanged { Ok(()) } else { Err(Error::Moved) }
    }

    /// Returns once a read that began after the opening has shown that the name, which may have come from a cache,
    /// leads to this repository. That read has also made the revocation list current. After an endorsed commit of
    /// the same request, it returns without a read.
    pub async fn confirm_root(&self) -> Result<()> {
        self.confirm_root_with(self.get_read_options()).await
    }

    /// Like [`Self::confirm_root`], for a request about this replica, which waits for it if it is behind.
    /// A proxied request is about any replica.
    pub async fn confirm_local_root(&self) -> Result<()> {
        let options = if self.hop_count == 0 { ReadOptions::WAITING } else { self.get_read_options() };
        self.confirm_root_with(options).await
    }

    async fn confirm_root_with(&self, options: ReadOptions) -> Result<()> {
        if !self.has_confirmed_root() {
            Box::pin(self.read_for_write(SmallVec::new(), options)).await?;
        }
        Ok(())
    }

    pub(super) fn has_confirmed_root(&self) -> bool {
        self.root_check.has_passed.load(Ordering::Acquire)
    }

    /// The endorsements of a commit have confirmed the name and the request's credential, so its answer needs no read.
    /// The same holds after a landing replica has confirmed them.
    pub(crate) fn record_endorsed_commit(&self) {
        self.root_check.has_started.store(true, Ordering::Release);
        self.root_check.has_passed.store(true, Ordering::Release);
    }

    /// Lets the reads fail with [`Error::Overloaded`] until one has succeeded. Call it for a request that only reads.
    pub fn require_read_admission(&self) {
        self.root_check.needs_admission.store(true, Ordering::Relaxed);
    }

    /// Once this is true, [`Self::confirm_root`] proves nothing to a request that arrives later.
    pub fn has_started_read(&self) -> bool {
        self.root_check.has_started.load(Ordering::Acquire)
    }

    /// Returns a snapshot in which the selected refs are at least as new as every update that was
    /// acknowledged before the call. With no selector, it only proves that the repository exists.
    pub async fn read_refs(&self, selectors: impl IntoIterator<Item = Selector>) -> Result<RefSnapshot> {
        self.run_read(selectors.into_iter().collect(), &[], self.get_read_options()).await
    }

    /// Like [`Self::read_refs`], but may take 2 ms longer, so that concurrent fetches share a barrier.
    pub async fn read_refs_for_fetch(&self, selectors: SmallVec<[Selector; 2]>) -> Result<RefSnapshot> {
        self.run_read(selectors, &[], ReadOptions { is_deferrable: true, ..self.get_read_options() }).await
    }

    pub async fn read_all_refs(&self) -> Result<RefSnapshot> {
        self.read_refs([Selector::Prefix("".into())]).await
    }

    /// Reads all refs after a write's request has arrived, so that the write needs no barrier of its own,
    /// and does not fail with [`Error::Elsewhere`].
    pub async fn confirm_all_refs(&mut self) -> Result<()> {
        self.read_for_write(smallvec![Selector::Prefix("".into())], self.get_read_options()).await?;
        self.has_full_barrier = true;
        Ok(())
    }

    /// Like [`Self::read_refs`], and meanwhile prepares a ballot for each of `scopes`, so that the push that
    /// follows needs one round trip. A scope is a ref name or a directory, such as `refs/heads/agents/42`.
    pub async fn read_refs_for_push(
        &self,
        selectors: impl IntoIterator<Item = Selector>,
        scopes: &[RefName],
    ) -> Result<RefSnapshot> {
        let scopes = if scopes.len() <= MAX_PREPARED_SCOPE_COUNT { scopes } else { &[] };
        let started_at = tokio::time::Instant::now();
        let snapshot =
            self.run_read(selectors.into_iter().collect(), scopes, self.get_read_options()).await?;
        self.repositories.context.counters.stage_durations.record_stage(PushStage::Advertisement, started_at);
        Ok(snapshot)
    }

    pub(crate) fn get_read_options(&self) -> ReadOptions {
        ReadOptions { waits_while_lagging: self.waits_while_lagging(), is_deferrable: false }
    }

    fn run_read(
        &self,
        selectors: SmallVec<[Selector; 2]>,
        scopes: &[RefName],
        options: ReadOptions,
    ) -> impl Future<Output = Result<RefSnapshot>> {
        self.run_checked_read(selectors, scopes, options, Self::check_root)
    }

    /// Unlike other reads, this succeeds after a change of the default branch, which a write takes from its snapshot.
    pub(super) fn read_for_write(
        &self,
        selectors: SmallVec<[Selector; 2]>,
        options: ReadOptions,
    ) -> impl Future<Output = Result<RefSnapshot>> {
        self.run_checked_read(selectors, &[], options, |repository, registers| {
            repository.check_name(registers).map(drop)
        })
    }

    async fn run_checked_read(
        &self,
        mut selectors: SmallVec<[Selector; 2]>,
        scopes: &[RefName],
        options: ReadOptions,
        check_registers: fn(&Self, &Registers) -> Result<()>,
    ) -> Result<RefSnapshot> {
        // Each remaining selector covers the root register.
        selectors.retain(|selector| match selector {
            Selector::Name(name) => ROOT_NAME.covers_name(name.as_str()),
            Selector::Range(range) => range.start.starts_with("refs/"),
            Selector::Prefix(prefix) => prefix.starts_with("refs/") || "refs".starts_with(&**prefix),
        });
        if selectors.is_empty() {
            selectors.push(select_register(&ROOT_NAME));
        }
        let hold_ballot = |scope: &RefName| Event::HoldBallot(scope.clone(), Priority::Speculative);
        let holds = scopes.iter().filter(|scope| self.is_private_scope(scope)).map(hold_ballot).collect();
        self.root_check.has_started.store(true, Ordering::Release);
        let replicas = &self.repositories.replicas;
        let read = std::pin::pin!(replicas.read_registers(&self.handle, selectors.clone(), options, holds));
        let result = if self.root_check.needs_admission.load(Ordering::Relaxed) && !self.has_confirmed_root()
        {
            replicas.run_client_read(&self.handle, read).await?
        } else {
            read.await
        };
        match result {
            Ok(registers) => {
                check_registers(self, &registers)?;
                if self.repositories.context.incomplete_replicas.contains_replica(&self.handle.id) {
                    Box::pin(self.check_selected_objects(&registers, &selectors, options)).await?;
                }
                self.root_check.has_passed.store(true, Ordering::Release);
                Ok(RefSnapshot(registers))
            }
            Err(ReadError::Lagging | ReadError::NotVoter) if !options.waits_while_lagging => {
                Err(Error::Elsewhere(self.list_proxy_targets()))
            }
            Err(error) => Err(self.repositories.context.build_no_quorum_error(error)),
        }
    }

    fn is_private_scope(&self, scope: &RefName) -> bool {
        let (default_branch, registers) = (self.get_default_branch(), self.handle.get_registers());
        scope == default_branch
            || (!scope.covers_name(default_branch.as_str())
                && registers.iterate_prefix(&format!("{scope}/")).nth(MAX_PREPARED_REGISTER_COUNT).is_none())
    }

    async fn watch_register(&self, name: &RefName) -> Arc<tokio::sync::Notify> {
        let name = name.clone();
        self.repositories
            .replicas
            .call_replica(&self.handle, 0, move |replica| replica.get_host_mut().watch_register(&name))
            .await
    }

    /// Waits until this node misses changes that another node can see. For a proxied request, that is the sender, to
    /// which the next read returns a refusal. Otherwise it is a relay, which [`Error::Elsewhere`] names.
    /// A node without space for updates learns of them only from the next read.
    pub(crate) async fn wait_for_isolation(&self) -> Result<()> {
        let (context, group) = (&self.repositories.context, self.handle.id.group);
        loop {
            tokio::time::sleep(CONNECTIVITY_POLL_INTERVAL).await;
            context.check_connectivity(group, self.hop_count)?;
            if (self.hop_count > 0 && !context.reaches_majority(group)) || !context.has_space_for_updates() {
                return Ok(());
            }
        }
    }

    /// Waits until the ref differs from `known_oid` or `timeout` has passed, and returns its current value.
    pub async fn wait_for_change(
        &self,
        name: &RefName,
        known_oid: Option<ObjectId>,
        timeout: Duration,
    ) -> Result<Option<RefTarget>> {
        let deadline = tokio::time::Instant::now() + timeout;
        loop {
            let signal = self.watch_register(name).await;
            let change = signal.notified();
            // An unchanged value is returned only from a read that began after the deadline.
            let is_last = tokio::time::Instant::now() >= deadline;
            let snapshot = self.read_refs([Selector::Name(name.clone())]).await?;
            let (target, version) = (snapshot.get_ref(name.as_str()), snapshot.0.get_version(name.as_str()));
            // A waiter must not retain the registers that later updates replace.
            drop(snapshot);
            if target.map(|target| target.oid) != known_oid || is_last {
                return Ok(target);
            }
            // The signal has already notified its waiters if the register changed before `change` was created.
            if Arc::ptr_eq(&signal, &self.watch_register(name).await)
                && self.get_local_refs().get_ref(name.as_str()) == target
            {
                tokio::select! {
                    biased;
                    _ = tokio::time::timeout_at(deadline, change) => {}
                    result = self.wait_for_isolation() => result?,
                }
            }
            // Local registers hold only committed values. One that is newer than the result of the read
            // was therefore current at some time during this call.
            let local = self.get_local_refs();
            let target = local.get_ref(name.as_str());
            if local.0.get_version(name.as_str()) > version
                && target.map(|target| target.oid) != known_oid
                && self.check_root(&local.0).is_ok()
            {
                drop(local);
                // The barrier reveals the revocations that were acknowledged during the wait.
                return self.read_refs([]).await.map(|_| target);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::test_node::{TestNode, push_blob_to_ref};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn proxies_a_long_poll_while_the_objects_of_the_change_are_missing() {
        let nodes = TestNode::start_cluster().await;
        let (replicas, name) =
            (TestNode::create_repository(&nodes).await, RefName::from_trusted("refs/tags/a"));
        crate::retention::tests::wait_for_all_voters(&replicas).await;
        // The last node cannot fetch objects while the test holds its permits.
        let mut permits = Vec::new();
        for node in &nodes[..4] {
            let take_permit = || {
                let permit =
                    replicas[4].repositories.transfer.wait_for_fetch_permit(node.cluster.context.node_id);
                tokio::task::unconstrained(permit).now_or_never()
            };
            permits.extend(std::iter::from_fn(take_permit));
        }
        let mut poll = std::pin::pin!(replicas[4].wait_for_change(&name, None, Duration::from_secs(300)));
        tokio::time::timeout(Duration::from_millis(300), &mut poll).await.expect_err("the ref is absent");
        push_blob_to_ref(&replicas[0], name.clone(), 2 * crate::MAX_INLINE_PACK_SIZE).await.unwrap();
        let result = tokio::time::timeout(Duration::from_secs(10), poll).await;
        assert!(matches!(result, Ok(Err(Error::Elsewhere(_)))), "result={result:?}");
    }
}
