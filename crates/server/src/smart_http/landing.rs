//! A push to `refs/land/BRANCH`, which lands its commits on `refs/heads/BRANCH`.

use bytes::Bytes;
use refquorum_cluster::Repository;
use refquorum_git::landing::{Change, ChangeResult, LandingMethod};
use refquorum_git::pkt_line::{Band, encode_band};
use refquorum_git::receive_pack::{PushRequest, encode_report};
use refquorum_types::RefName;

use super::upload::Upload;
use crate::api::merges::{check_message, describe_conflict, parse_method};
use crate::call::Call;
use crate::error::{Error, Result};
use crate::token::LAND_PREFIX;

fn find_option<'a>(request: &'a PushRequest, name: &str) -> Result<Option<&'a str>> {
    let mut values = request
        .push_options
        .iter()
        .rev()
        .filter_map(|option| option.strip_prefix(name.as_bytes())?.strip_prefix(b"="));
    let build_error = |_| Error::from_invalid(format_args!("the push option {name} is not valid UTF-8"));
    values.next().map(|value| str::from_utf8(value).map_err(build_error)).transpose()
}

/// Without the option `method`, an admin token writes an ordinary ref there.
pub(super) fn is_landing(call: &Call<'_>, request: &PushRequest) -> bool {
    request.commands.iter().any(|command| command.name.starts_with(LAND_PREFIX.as_bytes()))
        && (call.claims.check_admin().is_err() || !matches!(find_option(request, "method"), Ok(None)))
}

/// Returns whether the change has landed, and the response body.
pub(super) async fn land_push(
    call: &Call<'_>,
    repository: &Repository,
    request: &PushRequest,
    upload: &mut Upload,
) -> Result<(bool, Bytes)> {
    let [command] = &request.commands[..] else {
        return Err(Error::from_invalid(format_args!(
            "a push to {LAND_PREFIX}BRANCH cannot update other refs"
        )));
    };
    let source = command
        .new_oid
        .ok_or_else(|| Error::from_invalid(format_args!("{LAND_PREFIX} has no refs to delete")))?;
    let target = RefName::parse_bytes(&[b"refs/heads/", &command.name[LAND_PREFIX.len()..]].concat())
        .map_err(Error::from_invalid)?;
    call.claims.check_land(&target)?;
    let method = find_option(request, "method")?.map_or(Ok(LandingMethod::default()), parse_method)?;
    let message = find_option(request, "message")?.map(str::to_owned);
    check_message(method, message.as_deref())?;

    let pack = upload.take_pack(call.server).await?;
    let mut output = Vec::new();
    let result =
        match repository.land_change(&target, Change { source, method, message }, None, Some(pack)).await? {
            Some(ChangeResult::Landed(oid)) if request.capabilities.side_band => {
                encode_band(&mut output, Band::Progress, format!("Landed on {target} as {oid}\n").as_bytes());
                Ok(())
            }
            Some(ChangeResult::Landed(_)) => Ok(()),
            Some(ChangeResult::Conflict(paths)) => Err(describe_conflict(&target, &paths)),
            None => Err(format!("{target} does not exist")),
        };
    let result = result.as_ref().copied().map_err(String::as_str);
    encode_report(&mut output, &request.capabilities, Ok(()), [(&command.name[..], result)]);
    Ok((result.is_ok(), output.into()))
}
