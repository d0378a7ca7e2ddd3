//! Shows an operator the repositories that load this node most.

use http::StatusCode;
use serde::Serialize;
use utoipa::ToSchema;

use crate::call::Call;
use crate::request_rates::RepositoryLoad;
use crate::response::{Response, build_json_response};

#[derive(Serialize, ToSchema)]
struct NodeLoad {
    node: String,
    /// At most 20, by descending estimated CPU time.
    repositories: Vec<RepositoryLoad>,
}

/// List the busiest repositories of the called node, by sampled requests of about the last 10 s. Needs an admin token.
#[utoipa::path(get, path = "/cluster/load", responses(
    (status = 200, description = "The node and its busiest repositories", body = NodeLoad),
))]
pub(crate) fn describe_load(call: &Call<'_>) -> Response {
    let node = call.server.cluster.context.config.name.clone();
    build_json_response(
        StatusCode::OK,
        &NodeLoad { node, repositories: call.server.hot_repositories.list_busiest() },
    )
}
