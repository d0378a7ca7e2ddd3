//! Reads, lists, watches and updates refs.

use std::time::{Duration, SystemTime};

use http::StatusCode;
use refquorum_cluster::{KeyedWrite, RefError, RefUpdate, Repository, Selector};
use refquorum_git::{BuiltCommit, PackData, Reservation};
use refquorum_types::{ObjectId, RefName, RefTarget};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::json_object::JsonObject;
use super::keyed_writes::{KeyedResult, build_write, run_keyed_write};
use super::{parse_oid_field, parse_ref_name};
use crate::audit_log::annotate_request;
use crate::call::{Call, decode_component};
use crate::error::{Error, Result};
use crate::listing::{LineFormat, ListingWriter, encode_json_ref};
use crate::read_batch::ReadBatch;
use crate::response::{JSON_TYPE, Response, build_json_response, build_ok_response};
use crate::route::find_parameter;

pub(crate) const MAX_WAIT_SECONDS: u64 = 300;
const DEFAULT_REF_COUNT: usize = 1000;
const MAX_REF_COUNT: usize = 10_000;
const DEFAULT_HISTORY_LENGTH: usize = 50;
const MAX_HISTORY_LENGTH: usize = 250;

/// Describes the output of [`encode_json_ref`].
#[derive(ToSchema)]
#[expect(dead_code, reason = "only the schema is used")]
struct Ref {
    name: String,
    oid: String,
    /// The final target of an annotated tag. Absent for any other object.
    peeled_oid: Option<String>,
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "only the schema is used")]
struct RefList {
    refs: Vec<Ref>,
    /// Present with `limit` or `start_after`: the `start_after` of the next page, or null after the last ref.
    next_start_after: Option<String>,
}

fn build_missing_ref_error(name: &RefName) -> Error {
    Error::from_not_found("ref_not_found", format_args!("ref {name} not found"))
}

fn parse_ref_path(component: &str) -> Result<RefName> {
    RefName::parse_bytes(&decode_component(component))
        .map_err(|error| Error::from_not_found("ref_not_found", error))
}

/// Read a ref, or wait until it changes.
#[utoipa::path(get, path = "/repos/{owner}/{name}/{ref}", params(
    ("wait_seconds" = Option<u32>, Query, description = "Wait up to this long, at most 300, while the ref equals `known_oid`"),
    ("known_oid" = Option<String>, Query, description = "Without it, `wait_seconds` waits while the ref is absent"),
), responses((status = 200, description = "The current value", body = Ref)))]
pub(crate) async fn read_ref(call: &Call<'_>, repository: &ReadBatch, name: &str) -> Result<Response> {
    let name = parse_ref_path(name)?;
    let target = match call.parse_parameter("wait_seconds")? {
        None if call.parse_parameter::<String>("known_oid")?.is_some() => {
            return Err(Error::from_invalid("query parameter known_oid needs wait_seconds"));
        }
        None => repository.read_shared_refs(&[Selector::Name(name.clone())]).await?.get_ref(name.as_str()),
        Some(wait_seconds) => Box::pin(wait_for_ref(call, repository, &name, wait_seconds)).await?,
    };
    let mut output = Vec::with_capacity(name.as_str().len() + 96);
    encode_json_ref(&mut output, name.as_str(), &target.ok_or_else(|| build_missing_ref_error(&name))?);
    Ok(build_ok_response(JSON_TYPE, output))
}

/// Returns whether the `wait_seconds` of `call` have not elapsed yet.
pub(crate) fn is_waiting(call: &Call<'_>) -> bool {
    let wait_seconds = call.parse_parameter::<u64>("wait_seconds").ok().flatten().unwrap_or(0);
    call.get_waited_time() < Duration::from_secs(wait_seconds.min(MAX_WAIT_SECONDS))
}

/// At a shutdown, only the called node may end a wait early. After a refusal, it continues the wait on another node.
pub(crate) fn refuse_proxied_wait(call: &Call<'_>) -> Result<()> {
    match call.hop_count > 0 && is_waiting(call) {
        true => Err(Error::from_overload("the replica is shutting down")),
        false => Ok(()),
    }
}

async fn wait_for_ref(
    call: &Call<'_>,
    repository: &Repository,
    name: &RefName,
    wait_seconds: u64,
) -> Result<Option<RefTarget>> {
    if wait_seconds > MAX_WAIT_SECONDS {
        return Err(Error::from_invalid(format_args!(
            "wait_seconds={wait_seconds} exceeds {MAX_WAIT_SECONDS}"
        )));
    }
    let known_oid = call.parse_parameter::<String>("known_oid")?;
    let known_oid = parse_oid_field(repository.get_object_format(), "known_oid", known_oid.as_deref())?;
    let timeout = Duration::from_secs(wait_seconds).saturating_sub(call.get_waited_time());
    if let Some(mut guard) = call.server.shutdown.create_guard() {
        tokio::select! {
            target = repository.wait_for_change(name, known_oid, timeout) => {
                return Ok(target?);
            }
            () = guard.wait_for_shutdown() => {}
        }
    }
    refuse_proxied_wait(call)?;
    Ok(repository.wait_for_change(name, known_oid, Duration::ZERO).await?)
}

/// List refs in byte order. Each response is one atomic view.
#[utoipa::path(get, path = "/repos/{owner}/{name}/refs", params(
    ("prefix" = Option<String>, Query, description = "A byte prefix of the full names"),
    ("start_after" = Option<String>, Query, description = "Only the names after this one, which need not exist"),
    ("limit" = Option<u32>, Query, description = "1 to 10,000. The default is 1,000 with `start_after`, and otherwise all refs"),
), responses((status = 200, description = "The refs", body = RefList)))]
pub(crate) async fn list_refs(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let prefix = call.parse_parameter::<String>("prefix")?.unwrap_or_default();
    let prefix = if "refs/".starts_with(&prefix) { "refs/" } else { &prefix };
    if ["limit", "start_after"].iter().any(|name| find_parameter(call.head.uri.query(), name).is_some()) {
        return list_ref_page(call, repository, prefix.into()).await;
    }
    let snapshot = &repository.read_refs([Selector::Prefix(prefix.into())]).await?;
    let mut writer = ListingWriter::new(call, repository, snapshot, LineFormat::Json);
    writer.buffer.extend_from_slice(b"{\"refs\":[");
    writer.append_refs(prefix, encode_json_ref).await?;
    writer.buffer.extend_from_slice(b"]}");
    Ok(writer.finish_response(JSON_TYPE))
}

async fn list_ref_page(call: &Call<'_>, repository: &Repository, prefix: String) -> Result<Response> {
    let limit = call.parse_limit(DEFAULT_REF_COUNT, MAX_REF_COUNT)?;
    let start_after = call.parse_parameter::<String>("start_after")?.unwrap_or_default();
    let snapshot = repository.read_refs([Selector::Prefix(prefix.as_str().into())]).await?;
    let encode_page = move |reservation: &Reservation| {
        let refs = snapshot.iterate_from(start_after.as_str().max(&prefix));
        let mut refs = refs
            .skip_while(|(name, _)| name.as_str() == start_after)
            .take_while(|(name, _)| name.as_str().starts_with(&prefix));
        let (mut output, mut last_name) = (b"{\"refs\":[".to_vec(), None);
        for (name, target) in refs.by_ref().take(limit) {
            let old_capacity = output.capacity();
            output.extend(last_name.replace(name.as_str()).map(|_| b','));
            encode_json_ref(&mut output, name.as_str(), &target);
            reservation.charge_bytes(output.capacity() - old_capacity)?;
        }
        let next_start_after = serde_json::Value::from(refs.next().and(last_name));
        output.extend(format!("],\"next_start_after\":{next_start_after}}}").bytes());
        Ok(output)
    };
    let content = call.server.blocking_tasks.run_query_task(repository.get_id(), encode_page).await?;
    Ok(build_ok_response(JSON_TYPE, call.server.budgets.request_memory.reserve_response(content.into())?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TransactionRequest {
    #[schema(value_type = Vec<UpdateRequest>)]
    updates: Vec<JsonObject<UpdateRequest>>,
}

/// Both oids are required, so that a misspelled field cannot delete a ref. Null means absent.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct UpdateRequest {
    name: String,
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    old_oid: Option<String>,
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    new_oid: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct TransactionResult {
    updated_ref_count: usize,
}

/// Compare and swap refs atomically.
#[utoipa::path(post, path = "/repos/{owner}/{name}/ref-transactions", request_body = TransactionRequest, responses(
    (status = 200, description = "Durable on a majority", body = TransactionResult),
))]
pub(crate) async fn update_refs(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let request: TransactionRequest = call.parse_json().await?;
    let (format, claims) = (repository.get_object_format(), call.claims.clone());
    let parse_update = move |JsonObject(update): &JsonObject<UpdateRequest>| {
        let name = parse_ref_name(&update.name)?;
        claims.check_write(&name)?;
        let old_oid = parse_oid_field(format, "old_oid", update.old_oid.as_deref())?;
        Ok(RefUpdate {
            name,
            old_oid,
            new_oid: parse_oid_field(format, "new_oid", update.new_oid.as_deref())?,
        })
    };
    let parse_updates = move || request.updates.iter().map(parse_update).collect::<Result<Vec<_>>>();
    let updates = match call.server.blocking_tasks.run_sized_task(call.body.len(), parse_updates).await {
        Err(error) if error.is_rejection() => {
            return Box::pin(reject_transaction(call, repository, error)).await;
        }
        result => result?,
    };
    if updates.is_empty() {
        return Err(Error::from_invalid("updates is empty"));
    }
    repository.check_current()?;
    call.confirm_header_version(repository).await?;
    match call.compute_digest().await? {
        None => apply_transaction(call, repository, &updates, None).await?,
        Some(digest) => {
            let write = build_write(call, digest, &updates[0].name);
            let attempt = apply_transaction_once(call, repository, &updates, None, &write);
            run_keyed_write(call, repository, &write, &updates, attempt).await?;
        }
    }
    Ok(build_transaction_response(updates.len()))
}

/// Answers a transaction that `repository` cannot parse. An earlier one with another object format may have committed it.
async fn reject_transaction(call: &Call<'_>, repository: &Repository, error: Error) -> Result<Response> {
    call.confirm_header_version(repository).await?;
    let (write, ref_count) = match identify_transaction(call).await {
        Ok(Some(identity)) => identity,
        Err(refusal) if !refusal.is_rejection() => return Err(refusal),
        // The request has no key, or it is malformed or forbidden in every repository.
        _ => return Err(error),
    };
    repository.check_current()?;
    run_keyed_write::<()>(call, repository, &write, &[], async { Err(error) }).await?;
    Ok(build_transaction_response(ref_count))
}

/// Returns the identity and the number of refs of a keyed transaction, if the token permits it.
pub(super) async fn identify_transaction(call: &Call<'_>) -> Result<Option<(KeyedWrite, usize)>> {
    let Some(digest) = call.compute_digest().await? else { return Ok(None) };
    let (request, claims) = (call.parse_json::<TransactionRequest>().await?, call.claims.clone());
    let parse_name = move |JsonObject(update): &JsonObject<UpdateRequest>| {
        let name = parse_ref_name(&update.name)?;
        claims.check_write(&name).map(|()| name)
    };
    let parse_names = move || request.updates.iter().map(parse_name).collect::<Result<Vec<_>>>();
    let names = call.server.blocking_tasks.run_sized_task(call.body.len(), parse_names).await?;
    Ok(names.first().map(|name| (build_write(call, digest, name), names.len())))
}

pub(crate) fn build_transaction_response(updated_ref_count: usize) -> Response {
    build_json_response(StatusCode::OK, &TransactionResult { updated_ref_count })
}

/// The attempt of [`run_keyed_write`].
pub(super) async fn apply_transaction_once(
    call: &Call<'_>,
    repository: &Repository,
    updates: &[RefUpdate],
    commit: Option<BuiltCommit>,
    write: &KeyedWrite,
) -> Result<KeyedResult<()>> {
    annotate_request(call.head, |entry| entry.set_ref_updates(updates));
    let mut writer = call.build_writer();
    writer.header_digest = write.header_digest;
    match repository.update_refs_once(&writer, updates, commit, write.digest).await? {
        Ok(None) => Ok(KeyedResult::Executed(())),
        Ok(Some(receipt)) => {
            Box::pin(repository.record_repetition(write)).await?;
            Ok(KeyedResult::Repeated(receipt))
        }
        Err((index, error)) => Err(Error::from_ref_error(&updates[index].name, &error)),
    }
}

pub(super) async fn apply_transaction(
    call: &Call<'_>,
    repository: &Repository,
    updates: &[RefUpdate],
    pack: Option<PackData>,
) -> Result<()> {
    annotate_request(call.head, |entry| entry.set_ref_updates(updates));
    let results = repository.update_refs(&call.build_writer(), updates, true, pack).await?;
    let failures =
        updates.iter().zip(&results).filter_map(|(update, result)| Some((update, result.as_ref().err()?)));
    match failures.min_by_key(|(_, error)| **error == RefError::AtomicFailure) {
        Some((update, error)) => Err(Error::from_ref_error(&update.name, error)),
        None => Ok(()),
    }
}

#[derive(Serialize, ToSchema)]
struct RefHistory {
    /// Newest first.
    changes: Vec<RefChange>,
    /// The `cursor` of the next page, or null after the oldest change.
    #[schema(required)]
    next_cursor: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct RefChange {
    old_oid: Option<String>,
    new_oid: Option<String>,
    /// When a replica first applied the change.
    unix_milliseconds: u64,
    /// The `id` of the token that made the change, or null if that is unknown.
    #[schema(required)]
    token_id: Option<String>,
    /// The `subject` of that token, or null.
    #[schema(required)]
    subject: Option<String>,
    /// The changes of a batch that several tokens have landed, oldest first. `token_id` is then null.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    landings: Vec<BatchLanding>,
}

#[derive(Serialize, ToSchema)]
struct BatchLanding {
    /// The tip of the branch directly after the change.
    oid: String,
    token_id: String,
    #[schema(required)]
    subject: Option<String>,
}

/// List the changes of a ref within the retention period.
#[utoipa::path(get, path = "/repos/{owner}/{name}/history/{ref}", params(
    ("limit" = Option<u32>, Query, description = "1 to 250; the default is 50"),
    ("cursor" = Option<String>, Query, description = "The `next_cursor` of the previous page, from any node"),
), responses((status = 200, description = "The changes", body = RefHistory)))]
pub(crate) async fn list_history(call: &Call<'_>, repository: &Repository, name: &str) -> Result<Response> {
    let limit = call.parse_limit(DEFAULT_HISTORY_LENGTH, MAX_HISTORY_LENGTH)?;
    let (name, cursor) = (parse_ref_path(name)?, call.parse_parameter("cursor")?);
    let page = repository.list_history(&name, cursor, limit).await?;
    let format_oid = |oid: Option<ObjectId>| oid.map(|oid| oid.to_string());
    let convert_landing = |landing: &refquorum_types::LandingActor| BatchLanding {
        oid: landing.oid.to_string(),
        token_id: landing.format_token_id(),
        subject: landing.subject.as_deref().map(Into::into),
    };
    let convert_entry = |entry: refquorum_cluster::RefChange| RefChange {
        old_oid: format_oid(entry.old_oid),
        new_oid: format_oid(entry.new_oid),
        unix_milliseconds: entry.time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis()
            as u64,
        token_id: entry.actor.as_ref().and_then(|actor| actor.format_token_id()),
        landings: entry.actor.iter().flat_map(|actor| &actor.landings).map(convert_landing).collect(),
        subject: entry.actor.and_then(|actor| actor.subject.as_deref().map(Into::into)),
    };
    Ok(build_json_response(
        StatusCode::OK,
        &RefHistory {
            changes: page.changes.into_iter().map(convert_entry).collect(),
            next_cursor: page.next_cursor.map(|cursor| cursor.to_string()),
        },
    ))
}
