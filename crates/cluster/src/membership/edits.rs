//! Changes the membership state: first durably, then visibly.

use std::sync::Arc;

use refquorum_membership::{State, View};

use super::MembershipDriver;
use crate::cluster_view::state::append_changes;
use crate::environment::TaskHandle;

impl MembershipDriver {
    /// Applies `edit`, and returns its result once the state and all earlier records are durable and in effect.
    /// Concurrent changes share one sync.
    pub(crate) fn update_state<T: Send + 'static>(
        self: &Arc<Self>,
        edit: impl FnOnce(&mut State) -> T + Send + 'static,
    ) -> TaskHandle<T> {
        let (sender, handle) = TaskHandle::create_channel();
        self.context.membership.queued_edits.lock().push(Box::new(|state| {
            let result = edit(state);
            Box::new(|| _ = sender.send(result))
        }));
        self.context.spawn_task(self.clone().apply_queued_edits());
        handle
    }

    async fn apply_queued_edits(self: Arc<Self>) {
        let (membership, storage) = (&self.context.membership, &self.context.storage);
        let _guard = membership.update_lock.lock().await;
        let edits = std::mem::take(&mut *membership.queued_edits.lock());
        if edits.is_empty() {
            return;
        }
        let old = membership.view.load_full();
        let mut state = old.state.clone();
        let callbacks: Vec<_> = edits.into_iter().map(|edit| edit(&mut state)).collect();
        if state.identity.storage_id != old.state.identity.storage_id {
            membership.suspend_voting(old.state.identity.storage_id);
        }
        let get_cluster_id = |state: &State| state.map.as_ref().map(|map| map.cluster_id);
        let _log_guard = match old.state.map.is_some() && get_cluster_id(&old.state) != get_cluster_id(&state)
        {
            true => Some(membership.revocations.delete_log(storage).await),
            false => None,
        };
        append_changes(storage, &old.state, &state);
        let position = storage.get_last_position();
        storage.wait_until_durable(position).await;
        if state.identity != old.state.identity {
            let (context, identity) = (self.context.clone(), state.identity);
            self.context
                .run_blocking(move || context.membership.marks.set_identity(identity, position))
                .await;
        }
        membership.marks.advance_position(position);
        self.context.transport.retire_protocol_versions(state.get_versions().prepared.0);
        membership.publish_state(state, &membership.suspended_storage_id.lock());
        self.update_peer_list();
        self.context.transport.request_heartbeats();
        self.refresh_replicas(&old);
        callbacks.into_iter().for_each(|callback| callback());
    }

    /// Lets the replicas whose seats have changed restart their requests, without waiting for a timeout.
    fn refresh_replicas(self: &Arc<Self>, old: &View) {
        let new = self.context.membership.view.load_full();
        // A suspension has already emptied the groups of `old`.
        let is_new_storage = old.state.identity.storage_id != new.state.identity.storage_id;
        let is_changed = |group| is_new_storage || old.get_voting_group(group) != new.get_voting_group(group);
        if !is_new_storage && !old.voting_groups.iterate_groups().any(is_changed) {
            return;
        }
        for handle in self.replicas.table.list_replicas(|repository| is_changed(repository.group)) {
            drop(self.replicas.call_replica(&handle, 0, |replica| {
                replica.handle_timeout();
                replica.get_host_mut().notify_all_watchers();
            }));
        }
    }
}
