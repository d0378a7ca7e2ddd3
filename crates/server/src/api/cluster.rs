//! Describes the cluster and changes its membership. `docs/membership.md` lists the fields of the status.

use http::StatusCode;
use refquorum_cluster::{NodeCommand, StopCheck};
use refquorum_types::GroupId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::call::{Call, parse_repository_name};
use crate::error::{Error, Result};
use crate::response::{Response, build_json_response};

#[derive(Serialize, ToSchema)]
struct MapChange {
    /// The version of the cluster map that contains the change.
    map_version: u64,
}

#[derive(Serialize, ToSchema)]
struct RoutingTable {
    map_version: u64,
    /// The node names of each group. A repository's index is the XXH3-64 of `OWNER/NAME` modulo the length.
    groups: Vec<Vec<String>>,
}

#[derive(Serialize, ToSchema)]
struct ClusterUpgrade {
    /// The active version.
    cluster_version: u16,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Dedication {
    /// Five node names, in the sites of the repository's current replicas.
    nodes: Vec<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RecoveryRequest {
    /// Unreachable nodes whose data is discarded. They are marked dead.
    #[serde(default)]
    lost_nodes: Vec<String>,
    /// Confirms that acknowledged updates may be lost. Without it, nothing changes.
    #[serde(default)]
    accept_data_loss: bool,
    /// `keep` or `revert`. Required with `accept_data_loss` if the report has `related_refs`.
    #[schema(value_type = Option<String>)]
    related_refs: Option<refquorum_cluster::RelatedRefsAction>,
    /// Lets `revert` keep the `related_refs` without `is_revertible`, which can leave a part of an atomic push.
    #[serde(default)]
    keep_unrevertible_refs: bool,
    /// Verifies only the repositories with known damage. Any other damage then needs a second recovery.
    #[serde(default)]
    skip_verification: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LossDeclaration {
    /// Permits the declaration although another member of one of the node's groups is already declared lost.
    #[serde(default)]
    accept_data_loss: bool,
}

#[derive(Serialize, ToSchema)]
struct StopReport {
    /// Whether every group keeps a majority.
    can_stop: bool,
    /// The groups that would have no majority.
    groups: Vec<u32>,
    /// Their other occupants that are unhealthy or do not vote.
    nonvoting_nodes: Vec<String>,
    /// Describes each of those nodes, and each failed link between the remaining voters of `groups`.
    causes: Vec<String>,
}

fn build_change_response(map_version: u64) -> Response {
    build_json_response(StatusCode::OK, &MapChange { map_version })
}

/// Describe the nodes, their seats and the progress of copies. Needs an admin token.
#[utoipa::path(get, path = "/cluster", responses(
    (status = 200, description = "The status by the called node's map", body = Object),
))]
pub(crate) async fn describe_cluster(call: &Call<'_>) -> Result<Response> {
    Ok(build_json_response(StatusCode::OK, &call.server.cluster.membership.describe_cluster().await?))
}

/// List the nodes of each placement group, for a load balancer. Needs an admin token.
#[utoipa::path(get, path = "/cluster/routes", responses(
    (status = 200, description = "The table by the called node's map", body = RoutingTable),
))]
pub(crate) async fn list_routes(call: &Call<'_>) -> Result<Response> {
    let (map_version, groups) = call.server.cluster.membership.list_routes()?;
    call.confirm_token_unless_signed().await?;
    Ok(build_json_response(StatusCode::OK, &RoutingTable { map_version, groups }))
}

/// Keep each placement group within a cell of about 20 nodes, as a new cluster does. Needs an admin token.
#[utoipa::path(post, path = "/cluster/cells", responses(
    (status = 200, description = "The change is committed, and the seats move in the background", body = MapChange),
))]
pub(crate) async fn form_cells(call: &Call<'_>) -> Result<Response> {
    Ok(build_change_response(call.server.cluster.membership.form_cells(call.credential).await?))
}

/// Raise the cluster version to the newest one of the called node. No node can return to an earlier release
/// afterwards. Needs an admin token.
#[utoipa::path(post, path = "/cluster/upgrade", responses(
    (status = 200, description = "The version is active on every reachable node", body = ClusterUpgrade),
))]
pub(crate) async fn upgrade_cluster(call: &Call<'_>) -> Result<Response> {
    let cluster_version = call.server.cluster.membership.upgrade_cluster(call.credential).await?.0;
    Ok(build_json_response(StatusCode::OK, &ClusterUpgrade { cluster_version }))
}

/// Move the seats of a live node to other nodes. Needs an admin token.
#[utoipa::path(post, path = "/cluster/nodes/{node}/drain", responses(
    (status = 200, description = "The seats move in the background", body = MapChange),
))]
pub(crate) async fn drain_node(call: &Call<'_>, node: &str) -> Result<Response> {
    Ok(build_change_response(
        call.server.cluster.membership.change_node(call.credential, node, NodeCommand::Drain).await?,
    ))
}

/// Mark a node dead, and refill its seats without it. Needs an admin token.
#[utoipa::path(post, path = "/cluster/nodes/{node}/replace", responses(
    (status = 200, description = "The seats move in the background", body = MapChange),
))]
pub(crate) async fn replace_node(call: &Call<'_>, node: &str) -> Result<Response> {
    Ok(build_change_response(
        call.server.cluster.membership.change_node(call.credential, node, NodeCommand::Replace).await?,
    ))
}

/// Let rebooted nodes merge without an unreachable node, and mark it dead. No acknowledged update is lost if at most
/// two members of each group are declared lost, empty or restored from an older image. Needs an admin token
/// and the header `Refquorum-Signature`.
#[utoipa::path(post, path = "/cluster/nodes/{node}/declare-lost", request_body = LossDeclaration, responses(
    (status = 200, description = "The merges continue in the background", body = MapChange),
))]
pub(crate) async fn declare_node_lost(call: &Call<'_>, node: &str) -> Result<Response> {
    call.run_signed_handler(async {
        let LossDeclaration { accept_data_loss } = call.parse_json().await?;
        Ok(build_change_response(
            call.server.cluster.membership.declare_node_lost(call.credential, node, accept_data_loss).await?,
        ))
    })
    .await
}

/// Declare all unreachable nodes of a site lost, under the conditions for one node. Needs an admin token and the
/// header `Refquorum-Signature`.
#[utoipa::path(post, path = "/cluster/sites/{site}/declare-lost", request_body = LossDeclaration, responses(
    (status = 200, description = "The merges continue in the background", body = MapChange),
))]
pub(crate) async fn declare_site_lost(call: &Call<'_>, site: &str) -> Result<Response> {
    call.run_signed_handler(async {
        let LossDeclaration { accept_data_loss } = call.parse_json().await?;
        Ok(build_change_response(
            call.server.cluster.membership.declare_site_lost(call.credential, site, accept_data_loss).await?,
        ))
    })
    .await
}

/// Check whether every group keeps a majority without some nodes. Needs an admin token.
#[utoipa::path(get, path = "/cluster/can-stop", params(
    ("nodes" = String, Query, description = "Node names, separated by commas"),
), responses(
    (status = 200, description = "The result by the called node's latest heartbeats", body = StopReport),
))]
pub(crate) async fn check_stop(call: &Call<'_>) -> Result<Response> {
    let names: String = call
        .parse_parameter("nodes")?
        .ok_or_else(|| refquorum_cluster::Error::InvalidRequest("the parameter nodes is required".into()))?;
    // A node outside the map says so, and the report must not be older than the confirmation.
    call.server.cluster.membership.check_stop(names.split(','))?;
    call.confirm_token_unless_signed().await?;
    let StopCheck { groups, nonvoting_nodes, causes } =
        call.server.cluster.membership.check_stop(names.split(','))?;
    let report = StopReport {
        can_stop: groups.is_empty(),
        groups,
        nonvoting_nodes: Vec::from_iter(nonvoting_nodes),
        causes: Vec::from_iter(causes),
    };
    Ok(build_json_response(StatusCode::OK, &report))
}

/// Let a draining or dead node hold seats again, or a removed node join again. Needs an admin token.
#[utoipa::path(post, path = "/cluster/nodes/{node}/activate", responses(
    (status = 200, description = "The seats move in the background", body = MapChange),
))]
pub(crate) async fn activate_node(call: &Call<'_>, node: &str) -> Result<Response> {
    Ok(build_change_response(
        call.server.cluster.membership.change_node(call.credential, node, NodeCommand::Activate).await?,
    ))
}

/// Remove a node that holds no seat. Needs an admin token.
#[utoipa::path(delete, path = "/cluster/nodes/{node}", responses(
    (status = 200, description = "Removed", body = MapChange),
))]
pub(crate) async fn remove_node(call: &Call<'_>, node: &str) -> Result<Response> {
    Ok(build_change_response(
        call.server.cluster.membership.change_node(call.credential, node, NodeCommand::Remove).await?,
    ))
}

/// Restart the groups that have fewer than three intact replicas from the remaining data. Acknowledged updates
/// may be lost. Needs an admin token, and with `accept_data_loss` the header `Refquorum-Signature`.
#[utoipa::path(post, path = "/cluster/recover", request_body = RecoveryRequest, responses(
    (status = 200, description = "The affected `groups`, and the `map_version` if their recovery has started", body = Object),
))]
pub(crate) async fn recover_groups(call: &Call<'_>) -> Result<Response> {
    let request = call.parse_json::<RecoveryRequest>().await?;
    let handler = async {
        let report = call
            .server
            .cluster
            .membership
            .recover_groups(
                call.credential,
                &request.lost_nodes,
                request.accept_data_loss,
                request.skip_verification,
                refquorum_cluster::RelatedRefsChoice {
                    action: request.related_refs,
                    keeps_unrevertible_refs: request.keep_unrevertible_refs,
                },
            )
            .await?;
        Ok(build_json_response(StatusCode::OK, &report))
    };
    if request.accept_data_loss { call.run_signed_handler(handler).await } else { handler.await }
}

/// Reserve five nodes for the placement group of a repository. Needs an admin token.
#[utoipa::path(put, path = "/cluster/dedications/{owner}/{name}", request_body = Dedication, responses(
    (status = 200, description = "The seats move in the background", body = MapChange),
))]
pub(crate) async fn create_dedication(call: &Call<'_>, name: &str) -> Result<Response> {
    change_dedication(call, name, Some(&call.parse_json::<Dedication>().await?.nodes)).await
}

/// End the reservation for the placement group of a repository. Needs an admin token.
#[utoipa::path(delete, path = "/cluster/dedications/{owner}/{name}", responses(
    (status = 200, description = "The seats move in the background", body = MapChange),
))]
pub(crate) async fn delete_dedication(call: &Call<'_>, name: &str) -> Result<Response> {
    change_dedication(call, name, None).await
}

/// End the reservation for a placement group, by its number in the cluster status. Needs an admin token.
#[utoipa::path(delete, path = "/cluster/dedications/{group}", responses(
    (status = 200, description = "The seats move in the background", body = MapChange),
))]
pub(crate) async fn delete_group_dedication(call: &Call<'_>, group: &str) -> Result<Response> {
    let group = group.parse().map_err(|_| Error::from_invalid("invalid group: expected a number"))?;
    let membership = &call.server.cluster.membership;
    Ok(build_change_response(membership.dedicate_group(call.credential, GroupId(group), None).await?))
}

async fn change_dedication(call: &Call<'_>, name: &str, nodes: Option<&[String]>) -> Result<Response> {
    let cluster = &call.server.cluster;
    let group = cluster.repositories.find_repository(&parse_repository_name(name)?).await?.group;
    Ok(build_change_response(cluster.membership.dedicate_group(call.credential, group, nodes).await?))
}
