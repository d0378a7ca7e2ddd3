//! Resolves and pins the revisions of a request, and reads their objects on a blocking thread.

use refquorum_cluster::{Pin, Repository, Selector};
use refquorum_git::ObjectReader;
use refquorum_git::object::parse_oid;
use refquorum_git::upload_pack::expand_ref_name;
use refquorum_types::{ObjectId, RefName};
use serde::Serialize;

use super::quote_input;
use crate::call::{Call, decode_component};
use crate::error::{Error, Result};
use crate::response::{JSON_TYPE, Response, build_ok_response};
use crate::route::find_parameter;

/// The name of a field of the request, and its percent-encoded value.
#[derive(Clone, Copy)]
pub(super) struct Revision<'a> {
    pub field: &'static str,
    pub value: &'a str,
}

enum Target {
    Oid(ObjectId),
    /// The first of these refs that exists.
    Refs(Vec<RefName>),
    /// The oid of no stored object, and the refs that it abbreviates as a name.
    AbsentOid(ObjectId, Vec<RefName>),
}

/// The field of a route that accepts only an oid.
pub(super) const OID_FIELD: &str = "oid";

fn expand_short_name(name: &str) -> Vec<RefName> {
    expand_ref_name(name).filter_map(|name| RefName::parse_bytes(name.as_bytes()).ok()).collect()
}

fn build_missing_object_error(revision: &Revision<'_>, oid: &ObjectId) -> Error {
    Error::from_not_found("object_not_found", format_args!("{}: object {oid} not found", revision.field))
}

impl<'a> Revision<'a> {
    /// Returns the query parameter `field`, which is `HEAD` by default.
    pub fn from_parameter(call: &Call<'a>, field: &'static str) -> Self {
        Self { field, value: find_parameter(call.head.uri.query(), field).unwrap_or("HEAD") }
    }

    pub fn format_field(self) -> String {
        format!("{}={}", self.field, quote_input(&decode_component(self.value)))
    }

    fn parse_target(self, repository: &Repository) -> Result<Target> {
        let value = decode_component(self.value);
        if let Some(oid) = parse_oid(repository.get_object_format(), &value) {
            return Ok(Target::Oid(oid));
        }
        let names = match (RefName::parse_bytes(&value), str::from_utf8(&value)) {
            (Ok(name), _) => vec![name],
            (_, Ok("HEAD")) => vec![repository.get_default_branch().clone()],
            (_, Ok(name)) => expand_short_name(name),
            _ => Vec::new(),
        };
        if names.is_empty() {
            return Err(Error::from_invalid(format_args!(
                "{}, expected HEAD, a ref name or a full oid",
                self.format_field()
            )));
        }
        Ok(Target::Refs(names))
    }
}

/// Pins `oid`, or returns `None` if no replica retains it.
pub(super) async fn pin_object(repository: &Repository, oid: ObjectId) -> Result<Option<Pin>> {
    pin_all_objects(repository, &[oid]).await
}

/// Pins `oids`, or returns `None` if no replica retains one of them.
pub(super) async fn pin_all_objects(repository: &Repository, oids: &[ObjectId]) -> Result<Option<Pin>> {
    let pin = repository.pin_objects(oids.to_vec()).await?;
    if pin.is_complete() {
        return Ok(Some(pin));
    }
    repository.read_all_refs().await?;
    Ok(Some(Box::pin(repository.pin_retained_objects(oids)).await?).filter(Pin::is_complete))
}

/// Returns the oid of each revision in one atomic view of the refs, and pins on them.
pub(super) async fn resolve_revisions(
    repository: &Repository,
    revisions: &[Revision<'_>],
) -> Result<(Vec<ObjectId>, Vec<Pin>)> {
    let mut targets =
        revisions.iter().map(|revision| revision.parse_target(repository)).collect::<Result<Vec<_>>>()?;
    loop {
        if let Some(resolution) = resolve_targets(repository, revisions, &mut targets).await? {
            return Ok(resolution);
        }
    }
}

/// Returns `None` once it has replaced an oid by a [`Target::AbsentOid`], which needs another view of the refs.
async fn resolve_targets(
    repository: &Repository,
    revisions: &[Revision<'_>],
    targets: &mut [Target],
) -> Result<Option<(Vec<ObjectId>, Vec<Pin>)>> {
    let mut selectors = Vec::new();
    for target in &*targets {
        if let Target::Refs(names) | Target::AbsentOid(_, names) = target {
            selectors.extend(names.iter().cloned().map(Selector::Name));
        }
    }
    // Even without a ref, this node may have missed the deletion of the repository.
    let snapshot = repository.read_refs(selectors).await?;
    let find_ref =
        |names: &[RefName]| names.iter().find_map(|name| Some(snapshot.get_ref(name.as_str())?.oid));
    let (mut oids, mut pins) = (Vec::new(), Vec::new());
    for (revision, target) in revisions.iter().zip(targets) {
        let oid = match &*target {
            Target::Oid(oid) => {
                if !oid.is_empty_tree() {
                    let Some(pin) = pin_object(repository, *oid).await? else {
                        if revision.field == OID_FIELD {
                            return Err(build_missing_object_error(revision, oid));
                        }
                        let name = String::from_utf8_lossy(&decode_component(revision.value)).into_owned();
                        *target = Target::AbsentOid(*oid, expand_short_name(&name));
                        return Ok(None);
                    };
                    pins.push(pin);
                }
                oids.push(*oid);
                continue;
            }
            Target::AbsentOid(oid, names) => {
                find_ref(names).ok_or_else(|| build_missing_object_error(revision, oid))?
            }
            Target::Refs(names) => find_ref(names).ok_or_else(|| {
                let reason = match &names[..] {
                    [name] if name == repository.get_default_branch() => format!("ref {name} not found"),
                    _ => "ref not found".into(),
                };
                Error::from_not_found("ref_not_found", format_args!("{}: {reason}", revision.format_field()))
            })?,
        };
        let pin = repository.pin_objects(vec![oid]).await?;
        if !pin.is_complete() {
            return Err(Error::from_overload(format_args!(
                "{} was rewritten and collected during the request",
                revision.format_field()
            )));
        }
        oids.push(oid);
        pins.push(pin);
    }
    Ok(Some((oids, pins)))
}

/// Runs `task` on a blocking thread, which holds `pins` even if the request is dropped.
pub(super) async fn read_objects<T: Send + 'static>(
    call: &Call<'_>,
    repository: &Repository,
    pins: Vec<Pin>,
    task: impl FnOnce(ObjectReader<'_>) -> Result<T> + Send + 'static,
) -> Result<(T, Vec<Pin>)> {
    let (id, repository) = (repository.get_id(), repository.clone());
    let tasks = &call.server.blocking_tasks;
    tasks
        .run_query_task(id, move |reservation| {
            Ok((task(repository.get_reader().with_empty_tree().with_reservation(reservation))?, pins))
        })
        .await
}

/// Like [`read_objects`], and answers with the JSON of the result.
pub(super) async fn describe_objects<T: Serialize>(
    call: &Call<'_>,
    repository: &Repository,
    pins: Vec<Pin>,
    task: impl FnOnce(ObjectReader<'_>) -> Result<T> + Send + 'static,
) -> Result<Response> {
    let encode_json = move |reader: ObjectReader<'_>| {
        Ok(serde_json::to_vec(&task(reader)?).expect("a description is serializable"))
    };
    let (content, _pins) = read_objects(call, repository, pins, encode_json).await?;
    Ok(build_ok_response(JSON_TYPE, call.server.budgets.request_memory.reserve_response(content.into())?))
}
