//! Resolves and pins the revisions of a request, and reads objects on a blocking thread.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use refquorum_cluster::{Pin, Repository, Selector};
use refquorum_git::ObjectReader;
use refquorum_git::object::parse_oid;
use refquorum_types::{ObjectId, RefName};
use serde::Serialize;

use super::confirm_error;
use super::refs::build_missing_ref_error;
use crate::call::{Call, decode_component};
use crate::error::{Error, Result};
use crate::response::{JSON_TYPE, Response, build_ok_response};
use crate::route::find_parameter;

/// Continues a listing. Its oids replace the request's revisions, so that all pages show the same objects.
pub(super) struct Cursor<P> {
    pub oids: Vec<ObjectId>,
    pub position: P,
}

impl<P: Serialize> fmt::Display for Cursor<P> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = Vec::new();
        refquorum_types::encoding::encode_into(&(&self.oids, &self.position), &mut bytes);
        formatter.write_str(&URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl<P: serde::de::DeserializeOwned> FromStr for Cursor<P> {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = URL_SAFE_NO_PAD.decode(text).ok();
        let fields = bytes.and_then(|bytes| refquorum_types::encoding::decode_value(&bytes).ok());
        fields.map(|(oids, position)| Self { oids, position }).ok_or(CURSOR_ERROR)
    }
}

const CURSOR_ERROR: &str = "expected the next_cursor of a response to this request";

/// Returns the position of the parameter `cursor`, and replaces `revisions` with its oids.
pub(super) fn apply_cursor<P: serde::de::DeserializeOwned>(
    call: &Call<'_>,
    revisions: &mut [String],
) -> Result<Option<P>> {
    let Some(Cursor { oids, position }) = call.parse_parameter("cursor")? else { return Ok(None) };
    if oids.len() != revisions.len() {
        return Err(Error::from_invalid(format_args!("query parameter cursor: {CURSOR_ERROR}")));
    }
    revisions.iter_mut().zip(oids).for_each(|(revision, oid)| *revision = oid.to_string());
    Ok(Some(position))
}

/// Returns the encoded value of the parameter `name`, which is `HEAD` by default.
pub(super) fn get_revision_parameter(call: &Call<'_>, name: &str) -> String {
    find_parameter(call.head.uri.query(), name).unwrap_or("HEAD").into()
}

/// Pins `oid`, or returns `None` if no replica retains it.
pub(super) async fn pin_object(repository: &Repository, oid: ObjectId) -> Result<Option<Pin>> {
    let pin = repository.pin_objects(vec![oid]).await?;
    if pin.is_complete() {
        return Ok(Some(pin));
    }
    repository.read_all_refs().await?;
    Ok(Some(Box::pin(repository.pin_retained_objects(&[oid])).await?).filter(Pin::is_complete))
}

/// Returns the current value of a ref with a pin on it.
async fn pin_ref(repository: &Repository, name: &RefName) -> Result<Option<(ObjectId, Pin)>> {
    let snapshot = repository.read_refs([Selector::Name(name.clone())]).await?;
    let Some(target) = snapshot.get_ref(name.as_str()) else { return Ok(None) };
    let pin = repository.pin_objects(vec![target.oid]).await?;
    match pin.is_complete() {
        true => Ok(Some((target.oid, pin))),
        false => {
            Err(Error::from_overload(format_args!("{name} was rewritten and collected during the request")))
        }
    }
}

/// `revision` is percent-encoded, and is `HEAD`, a full ref name or a full oid.
async fn resolve_revision(repository: &Repository, revision: &str) -> Result<(ObjectId, Pin)> {
    let revision = decode_component(revision);
    if let Some(oid) = parse_oid(repository.get_object_format(), &revision) {
        // This node may have missed the deletion of the repository.
        repository.read_refs([]).await?;
        let build_error =
            || Error::from_not_found("object_not_found", format_args!("object {oid} not found"));
        return Ok((oid, pin_object(repository, oid).await?.ok_or_else(build_error)?));
    }
    let name = match RefName::parse_bytes(&revision) {
        Ok(name) => name,
        Err(_) if *revision == *b"HEAD" => repository.get_default_branch().clone(),
        Err(error) => {
            let message = format!("revision={:?}, expected HEAD, a full ref name or a full oid", error.name);
            return Err(confirm_error(repository, Error::from_invalid(message)).await);
        }
    };
    pin_ref(repository, &name).await?.ok_or_else(|| build_missing_ref_error(&name))
}

/// Runs `read_objects` on a blocking thread, with the oids that `revisions` resolve to.
pub(super) async fn read_at_revisions<T: Send + 'static>(
    call: &Call<'_>,
    repository: &Repository,
    revisions: &[String],
    read_objects: impl FnOnce(ObjectReader<'_>, &[ObjectId]) -> Result<T> + Send + 'static,
) -> Result<(T, Vec<Pin>)> {
    let resolutions = revisions.iter().map(|revision| resolve_revision(repository, revision));
    let (oids, pins): (Vec<_>, _) =
        futures_util::future::try_join_all(resolutions).await?.into_iter().unzip();
    let (id, repository) = (repository.get_id(), repository.clone());
    call.server
        .blocking_tasks
        .run_read_task(id, move |reservation| {
            Ok((read_objects(repository.get_reader().with_reservation(reservation), &oids)?, pins))
        })
        .await
}

/// Answers with the JSON of what `describe_objects` returns for the oids that `revisions` resolve to.
pub(super) async fn describe_at_revisions<T: Serialize>(
    call: &Call<'_>,
    repository: &Repository,
    revisions: &[String],
    describe_objects: impl FnOnce(ObjectReader<'_>, &[ObjectId]) -> Result<T> + Send + 'static,
) -> Result<Response> {
    let encode_json = move |reader: ObjectReader<'_>, oids: &[ObjectId]| {
        Ok(serde_json::to_vec(&describe_objects(reader, oids)?).expect("a description is serializable"))
    };
    let (content, _pins) = read_at_revisions(call, repository, revisions, encode_json).await?;
    let content = call.server.budgets.request_memory.reserve_response(content.into())?;
    Ok(build_ok_response(JSON_TYPE, content))
}
