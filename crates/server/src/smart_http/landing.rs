//! A push to `refs/land/BRANCH`, which lands its commits on `refs/heads/BRANCH`.

use bytes::Bytes;
use refquorum_cluster::{LandingRequest, Repository};
use refquorum_git::pkt_line::{Band, encode_band};
use refquorum_git::receive_pack::{PushRequest, encode_rewritten_report};
use refquorum_types::RefName;

use super::upload::Upload;
use crate::api::merges::{build_change, convert_result};
use crate::audit_log::annotate_request;
use crate::call::Call;
use crate::error::{Error, Result};
use crate::listing::{LAND_PREFIX, resolve_land_alias};
use crate::token::redact_tokens;

/// Returns the last value of the push option `name`.
fn find_option<'a>(request: &'a PushRequest, name: &str) -> Result<Option<&'a str>> {
    let find_value = |option: &'a Vec<u8>| option.strip_prefix(name.as_bytes())?.strip_prefix(b"=");
    let build_error = |_| Error::from_invalid(format_args!("the push option {name} is not valid UTF-8"));
    request
        .push_options
        .iter()
        .rev()
        .find_map(find_value)
        .map(|value| str::from_utf8(value).map_err(build_error))
        .transpose()
}

/// An ignored option, such as `dry_run`, could have been meant to prevent the landing.
fn check_options(request: &PushRequest) -> Result<()> {
    let is_known = |option: &&Vec<u8>| option.starts_with(b"method=") || option.starts_with(b"message=");
    request.push_options.iter().find(|option| !is_known(option)).map_or(Ok(()), |option| {
        let option: String = redact_tokens(&String::from_utf8_lossy(option)).chars().take(100).collect();
        Err(Error::from_invalid(format_args!(
            "unknown push option {option:?} for a landing, expected method=VALUE or message=VALUE"
        )))
    })
}

/// A token without `land` patterns that may write the name itself does so, unless the push has the option `method`.
/// The deletion of an alias by a push that prunes is not a landing.
pub(super) fn is_landing(call: &Call<'_>, request: &PushRequest) -> bool {
    request.commands.iter().filter(|command| command.name.starts_with(LAND_PREFIX)).any(|command| {
        let name = String::from_utf8_lossy(&command.name);
        if command.new_oid.is_none() && resolve_land_alias(&name).is_some() {
            return false;
        }
        call.claims.has_land_patterns()
            || !call.claims.get_write_scope().has_match(&name)
            || !matches!(find_option(request, "method"), Ok(None))
    })
}

/// Appends a message for the user if an ordinary push has written a name under `refs/land/`.
pub(super) fn encode_stored_notice(
    output: &mut Vec<u8>,
    request: &PushRequest,
    successes: impl Iterator<Item = bool>,
) {
    let mut written_commands = request.commands.iter().zip(successes).filter(|(_, is_success)| *is_success);
    if request.capabilities.side_band
        && written_commands
            .any(|(command, _)| command.name.starts_with(LAND_PREFIX) && command.new_oid.is_some())
    {
        let notice = b"stored, not landed: this token writes refs/land/ like any other ref; push with -o method=rebase to land\n";
        encode_band(output, Band::Progress, notice);
    }
}

/// Returns the response body if the change has landed.
pub(super) async fn land_push(
    call: &Call<'_>,
    repository: &Repository,
    request: &PushRequest,
    upload: &mut Upload,
) -> Result<Bytes> {
    let [command] = &request.commands[..] else {
        return Err(Error::from_invalid(
            "a push to refs/land/BRANCH cannot update other refs; try --no-follow-tags",
        ));
    };
    let target = RefName::parse_bytes(&[b"refs/heads/", &command.name[LAND_PREFIX.len()..]].concat())
        .map_err(|error| Error::from_invalid(format_args!("invalid ref name: {}", error.reason)))?;
    if let Some(source) = command.new_oid {
        annotate_request(call.head, |entry| entry.set_update(&target, None, source));
    }
    call.claims.check_land(&target)?;
    let source = command
        .new_oid
        .ok_or_else(|| Error::from_invalid("a landing creates no ref that could be deleted"))?;
    check_options(request)?;
    let message = find_option(request, "message")?.map(str::to_owned);
    let change = build_change(source, find_option(request, "method")?, message)?;
    let landing = LandingRequest {
        target: target.clone(),
        change,
        old_oid: None,
        key_digest: None,
        header_digest: None,
    };
    let (landings, pack) = (&call.server.cluster.landings, Some(upload.take_pack(call.server).await?.0));
    let lost_nodes = &call.failover.lost_nodes;
    let result = landings.land_change(repository, call.build_writer(), landing, pack, lost_nodes).await?;
    let (old_oid, new_oid, skipped_oids) = convert_result(&target, result)?;
    annotate_request(call.head, |entry| entry.set_landing_result(&target, old_oid, new_oid));

    let mut output = Vec::new();
    if request.capabilities.side_band {
        let remark = if old_oid.is_some() { "" } else { "The branch already had this change.\n" };
        encode_band(
            &mut output,
            Band::Progress,
            format!("Landed on {target} as {new_oid}\n{remark}").as_bytes(),
        );
        for oid in skipped_oids {
            encode_band(
                &mut output,
                Band::Progress,
                format!("Skipped {oid}, which had landed before\n").as_bytes(),
            );
        }
    }
    encode_rewritten_report(
        &mut output,
        &request.capabilities,
        &command.name,
        &old_oid.unwrap_or(new_oid),
        &new_oid,
    );
    Ok(output.into())
}
