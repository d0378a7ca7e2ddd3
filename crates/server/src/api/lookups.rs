//! Reads many refs in one request. A ref then costs a search, instead of a request's system calls and barrier.

use std::io::Write;

use refquorum_cluster::{Repository, Selector};
use refquorum_types::RefName;
use serde::Deserialize;
use utoipa::ToSchema;

use super::{confirm_error, parse_ref_name};
use crate::call::Call;
use crate::error::{Error, Result};
use crate::response::{JSON_TYPE, Response, build_ok_response};

const MAX_NAME_COUNT: usize = 1000;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LookupRequest {
    /// At most 1,000 full ref names.
    names: Vec<String>,
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "only the schema is used")]
struct LookupResult {
    /// In the order of `names`. Null means absent.
    oids: Vec<Option<String>>,
}

fn parse_names(names: &[String]) -> Result<Vec<RefName>> {
    if names.len() > MAX_NAME_COUNT {
        return Err(Error::from_invalid(format_args!(
            "{} names exceed max_name_count={MAX_NAME_COUNT}",
            names.len()
        )));
    }
    names.iter().map(|name| parse_ref_name(name)).collect()
}

/// Read several refs, as one atomic view.
#[utoipa::path(post, path = "/repos/{owner}/{name}/ref-lookups", request_body = LookupRequest, responses(
    (status = 200, description = "The current values", body = LookupResult),
))]
pub(crate) async fn look_up_refs(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let names = match parse_names(&call.parse_json::<LookupRequest>().await?.names) {
        Ok(names) => names,
        Err(error) => return Err(confirm_error(repository, error).await),
    };
    let snapshot = repository.read_refs(names.iter().cloned().map(Selector::Name)).await?;
    let mut output = Vec::with_capacity(16 + 44 * names.len());
    output.write_all(b"{\"oids\":[")?;
    for (index, name) in names.iter().enumerate() {
        output.extend((index > 0).then_some(b','));
        match snapshot.get_ref(name.as_str()) {
            Some(target) => {
                output.push(b'"');
                target.oid.write_hex_to(&mut output)?;
                output.push(b'"');
            }
            None => output.write_all(b"null")?,
        }
    }
    output.write_all(b"]}")?;
    Ok(build_ok_response(JSON_TYPE, call.server.budgets.request_memory.reserve_response(output.into())?))
}
