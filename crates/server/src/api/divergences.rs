//! Lists and resolves diverged replicas. `docs/operations.md` describes the procedure.

use http::StatusCode;
use refquorum_cluster::{RelatedRefsAction, ResolutionReport, SYSTEM_DIVERGENCE_ID};
use serde::Deserialize;
use serde_json::json;
use utoipa::ToSchema;

use crate::call::Call;
use crate::error::Result;
use crate::response::{Response, build_json_response};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ResolutionRequest {
    /// An `id` from the listing.
    id: String,
    /// The node whose values the diverged refs keep.
    keep: String,
    /// Proceeds with three or four replicas, and discards the updates that only the others have.
    #[serde(default)]
    skip_unreachable: bool,
    /// `keep` or `revert`. Required if a discarded push also wrote other refs; the 422 without it names them.
    #[schema(value_type = Option<String>)]
    related_refs: Option<RelatedRefsAction>,
}

/// List the repositories that are refused because their replicas have diverged. Needs an admin token.
#[utoipa::path(get, path = "/cluster/divergences", responses(
    (status = 200, description = "`divergences`, each with `id`, `repository` and `replicas`", body = Object),
))]
pub(crate) async fn list_divergences(call: &Call<'_>) -> Result<Response> {
    let divergences = call.server.cluster.divergences.list_divergences().await?;
    Ok(build_json_response(StatusCode::OK, &json!({"divergences": divergences})))
}

/// End a divergence with the values of one replica. Needs an admin token, and for the `id` `system` the header
/// `Refquorum-Signature`.
#[utoipa::path(post, path = "/cluster/divergences/resolve", request_body = ResolutionRequest, responses(
    (status = 200, description = "A majority serves the repository again. `reverted_refs` and `unreverted_refs` are \
        the result of `related_refs=revert`. The directory/file rule leaves `conflicting_refs` deleted. \
        `ambiguous_refs` keep values whose push may be discarded", body = Object),
))]
pub(crate) async fn resolve_divergence(call: &Call<'_>) -> Result<Response> {
    let ResolutionRequest { id, keep, skip_unreachable, related_refs } = call.parse_json().await?;
    let handler = async {
        let ResolutionReport { reverted_refs, unreverted_refs, conflicting_refs, ambiguous_refs } = call
            .server
            .cluster
            .divergences
            .resolve_divergence(call.credential, id.clone(), &keep, skip_unreachable, related_refs)
            .await?;
        let response = json!({
            "id": id, "reverted_refs": reverted_refs, "unreverted_refs": unreverted_refs,
            "conflicting_refs": conflicting_refs, "ambiguous_refs": ambiguous_refs,
        });
        Ok(build_json_response(StatusCode::OK, &response))
    };
    // The revocation list is one of the system registers, so no replica of a diverged one is certain to have it all.
    match id == SYSTEM_DIVERGENCE_ID {
        true => call.run_signed_handler(handler).await,
        false => {
            call.confirm_token(None).await?;
            handler.await
        }
    }
}
