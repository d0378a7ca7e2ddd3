//! Reads many refs in one request. A ref then costs a search, instead of a request's system calls and barrier.

use refquorum_cluster::{Repository, Selector};
use refquorum_types::RefName;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::call::Call;
use crate::error::{Error, Result};
use crate::response::{JSON_TYPE, Response, build_ok_response};
use crate::token::redact_tokens;

const MAX_NAME_COUNT: usize = 1000;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LookupRequest {
    /// At most 1,000 full ref names.
    names: Vec<String>,
}

#[derive(Serialize, ToSchema)]
struct LookupResult {
    /// In the order of `names`. Null means absent.
    oids: Vec<Option<String>>,
}

fn parse_names(names: &[String]) -> Result<Vec<RefName>> {
    if names.len() > MAX_NAME_COUNT {
        return Err(Error::from_invalid(format_args!(
            "names has {} elements, expected at most {MAX_NAME_COUNT}",
            names.len()
        )));
    }
    let parse_name = |(index, name): (usize, &String)| {
        RefName::parse_bytes(name.as_bytes())
            .map_err(|error| Error::from_invalid(redact_tokens(&format!("names[{index}]: {error}"))))
    };
    names.iter().enumerate().map(parse_name).collect()
}

/// Read several refs, as one atomic view.
#[utoipa::path(post, path = "/repos/{owner}/{name}/ref-lookups", request_body = LookupRequest, responses(
    (status = 200, description = "The current values", body = LookupResult),
))]
pub(crate) async fn look_up_refs(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let request: LookupRequest = call.parse_json().await?;
    let names = call
        .server
        .blocking_tasks
        .run_sized_task(call.body.len(), move || parse_names(&request.names))
        .await?;
    let snapshot = repository.read_refs(names.iter().cloned().map(Selector::Name)).await?;
    let oids = names
        .iter()
        .map(|name| snapshot.get_ref(name.as_str()).map(|target| target.oid.to_string()))
        .collect();
    let content = serde_json::to_vec(&LookupResult { oids }).expect("the result has only strings");
    Ok(build_ok_response(JSON_TYPE, call.server.budgets.request_memory.reserve_response(content.into())?))
}
