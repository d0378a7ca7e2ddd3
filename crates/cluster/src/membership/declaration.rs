//! Runs the operator's declaration that a node is lost.

use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::{Declaration, MembershipError, SYSTEM_GROUP, View};
use refquorum_placement::ClusterMap;
use refquorum_types::{NodeId, QUORUM_SIZE};
use serde::{Deserialize, Serialize};

use super::MembershipDriver;
use super::administration::find_node;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Credential, Error, Result};

/// Makes a pending declaration durable on the receiver, which then passes it on.
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordDeclaration(Declaration);

impl Rpc for RecordDeclaration {
    const PATH: &'static str = "/record-declaration";
    const TIMEOUT: Duration = Duration::from_secs(5);
    type Service = MembershipDriver;
    type Response = Result<(), MembershipError>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        Ok(driver.update_state(move |state| state.declare_node_lost(self.0)).await)
    }
}

impl MembershipDriver {
    /// Lets the merges after unverified starts proceed without the unreachable node `name`, and marks it dead. This
    /// needs no voter. Returns the version of the map under which the declaration holds.
    pub async fn declare_node_lost(
        self: &Arc<Self>,
        credential: Credential,
        name: &str,
        accepts_data_loss: bool,
    ) -> Result<u64> {
        let (context, map) = (&*self.context, self.context.require_map()?);
        let (node, view) = (find_node(&map, name)?, context.membership.get_view());
        if view.is_reachable(context, node) {
            return Err(Error::InvalidRequest(format!(
                "node {name:?} is reachable, so it cannot be declared lost"
            )));
        }
        self.declare_nodes_lost(credential, &map, &[node], accepts_data_loss).await
    }

    /// Like [`Self::declare_node_lost`], for all unreachable nodes of `site`.
    pub async fn declare_site_lost(
        self: &Arc<Self>,
        credential: Credential,
        site: &str,
        accepts_data_loss: bool,
    ) -> Result<u64> {
        let (map, view) = (self.context.require_map()?, self.context.membership.get_view());
        let mut nodes: Vec<_> =
            map.nodes.iter().filter(|node| node.site == site).map(|node| node.id).collect();
        if nodes.is_empty() {
            return Err(Error::InvalidRequest(format!("site {site:?} is not in the cluster map")));
        }
        nodes.retain(|node| !view.is_reachable(&*self.context, *node));
        if nodes.is_empty() {
            return Err(Error::InvalidRequest(format!(
                "every node of site {site:?} is reachable, so none can be declared lost"
            )));
        }
        self.declare_nodes_lost(credential, &map, &nodes, accepts_data_loss).await
    }

    async fn declare_nodes_lost(
        self: &Arc<Self>,
        credential: Credential,
        map: &ClusterMap,
        nodes: &[NodeId],
        accepts_data_loss: bool,
    ) -> Result<u64> {
        let context = &*self.context;
        let edit = |map: &ClusterMap| {
            let view = context.membership.get_view();
            let declare_node =
                |map, node: &NodeId| view.add_declaration(context, &map, *node, accepts_data_loss);
            Ok(Some(nodes.iter().try_fold(map.clone(), declare_node)?))
        };
        match self.update_map(credential, edit).await {
            Err(Error::NoQuorum(_)) => {}
            result => return result,
        }
        let declarations: Vec<_> = (nodes.iter().filter(|node| !map.lost_nodes.contains(node)))
            .map(|node| Declaration::new(map, *node, accepts_data_loss).expect("the map lists the node"))
            .collect();
        let view = context.membership.get_view();
        // Declarations that conflict with each other are refused before any is stored.
        let mut state = view.state.clone();
        declarations.iter().try_for_each(|declaration| state.declare_node_lost(*declaration))?;
        for (stored_count, declaration) in declarations.into_iter().enumerate() {
            self.record_declaration(&view, map, declaration).await.map_err(|error| match stored_count {
                0 => error,
                _ => Error::OutcomeUnknown(format!(
                    "only {stored_count} of the nodes are declared lost: {error}"
                )),
            })?;
        }
        Ok(map.version)
    }

    /// Stores `declaration` on three members of group 0, so that every later majority learns of it and ends it. With
    /// fewer running members it could have no effect now, and would remain unnoticed after the node's return.
    async fn record_declaration(
        self: &Arc<Self>,
        view: &View,
        map: &ClusterMap,
        declaration: Declaration,
    ) -> Result<()> {
        let mut members = map.list_members(SYSTEM_GROUP);
        members.retain(|member| view.is_reachable(&*self.context, *member));
        if members.len() < QUORUM_SIZE {
            return Err(Error::NoQuorum(format!(
                "a declaration needs {QUORUM_SIZE} running members of group 0, but this node reaches {}",
                members.len()
            )));
        }
        let (mut holders, mut may_have_effect) = (Vec::new(), false);
        // All callers use the same order, so the first member refuses the second of two concurrent declarations.
        for member in members {
            match self.call_node(member, RecordDeclaration(declaration)).await {
                Ok(Ok(())) => holders.push(member),
                Ok(Err(error)) if holders.is_empty() && !may_have_effect => return Err(error.into()),
                Ok(Err(_)) => {}
                Err(error) => may_have_effect |= error.may_have_been_sent(),
            }
        }
        if holders.len() < QUORUM_SIZE {
            return Err(Error::OutcomeUnknown(format!(
                "{} members of group 0 confirmed the declaration, expected {QUORUM_SIZE}; see `refquorum cluster status`",
                holders.len()
            )));
        }
        // After a failure, this node learns of the declaration from the next heartbeat.
        self.fetch_state(holders[0]).await.ok();
        Ok(())
    }
}
