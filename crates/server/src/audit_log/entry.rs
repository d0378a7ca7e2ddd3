//! The fields of an audit line.

use std::num::NonZeroU64;
use std::time::{Instant, SystemTime};

use http::StatusCode;
use http::request::Parts;
use refquorum_cluster::RefUpdate;
use refquorum_git::receive_pack::Command;
use refquorum_types::{ObjectId, RefName, Subject};
use serde::{Serialize, Serializer};
use serde_json::Value;

use super::json::encode_json_line;
use super::rate_limit::{SIGNED_LIMIT, UNSIGNED_LIMIT};
use crate::call::{INVALID_JSON_PREFIX, RequestId, decode_component};
use crate::error::{Error, Result};
use crate::log_output::Priority;
use crate::response::Response;
use crate::route::{AdminRoute, RepositoryRoute, Route};
use crate::token::Claims;

/// These limits keep a line below the 48 KiB at which journald splits it.
const MAX_UPDATE_COUNT: usize = 16;
const MAX_TEXT_LENGTH: usize = 256;
const MAX_REASON_LENGTH: usize = 160;
const MAX_BODY_SIZE: usize = 6 << 10;

/// The outcomes of `docs/api.md`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Acknowledged,
    /// A push has updated some of its refs.
    PartlyAcknowledged,
    Rejected,
    Refused,
    #[default]
    Unknown,
}

/// Why a request has written nothing, even if it is acknowledged.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum NoEffect {
    /// The response is from the receipt of an earlier request.
    Repetition,
    DryRun,
    /// The branch had the change, because of an earlier request or by its content.
    AlreadyLanded,
}

struct TokenId(u128);

impl Serialize for TokenId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&format!("{:032x}", self.0))
    }
}

#[derive(Serialize)]
struct UpdateEntry {
    name: String,
    old_oid: Option<String>,
    new_oid: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

#[derive(Default, Serialize)]
pub(crate) struct AuditEntry {
    /// Set if the request is Git's probe, or if the peer that has answered it logs it.
    #[serde(skip)]
    pub is_omitted: bool,
    /// The status of a push precedes its outcome.
    #[serde(skip)]
    is_push: bool,
    /// Git sends no push after a failed advertisement, so that stands for it.
    #[serde(skip)]
    is_advertisement: bool,
    #[serde(skip)]
    is_administrative: bool,
    message: &'static str,
    request_id: String,
    method: String,
    path: String,
    repository: Option<String>,
    token_id: Option<TokenId>,
    token_kind: Option<&'static str>,
    subject: Option<Subject>,
    #[serde(skip_serializing_if = "Option::is_none")]
    issuer_id: Option<TokenId>,
    outcome: Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub no_effect: Option<NoEffect>,
    status: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    update_count: Option<usize>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    updates: Vec<UpdateEntry>,
    #[serde(skip_serializing_if = "Option::is_none")]
    target_token_id: Option<TokenId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    body: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    omitted_line_count: Option<NonZeroU64>,
}

/// Has the form of the other lines under `log_format = "json"`.
#[derive(Serialize)]
struct Line<'a> {
    timestamp: String,
    level: &'static str,
    target: &'static str,
    fields: &'a AuditEntry,
}

fn truncate_text(bytes: &[u8], max_length: usize) -> String {
    let text = String::from_utf8_lossy(&bytes[..bytes.len().min(max_length)]).into_owned();
    if bytes.len() > max_length { text + "..." } else { text }
}

fn decode_text(component: &str) -> String {
    truncate_text(&decode_component(component), MAX_TEXT_LENGTH)
}

fn find_repository_name(route: Route<'_>) -> Option<&str> {
    use AdminRoute::*;
    match route {
        Route::Admin(
            CreateRepository(name)
            | UpdateRepository(name)
            | RenameRepository(name)
            | DeleteRepository(name)
            | UndeleteRepository(name)
            | CollectGarbage(name)
            | ListUnclonableRefs(name)
            | CreateDedication(name)
            | DeleteDedication(name),
        ) => Some(name),
        _ => route.get_repository_name(),
    }
}

pub(super) fn is_push_advertisement(route: Route<'_>) -> bool {
    matches!(route, Route::Repository(_, RepositoryRoute::PushDiscovery))
}

impl AuditEntry {
    pub(super) fn new(route: Route<'_>, head: &Parts, request_id: RequestId) -> Self {
        Self {
            is_push: matches!(route, Route::Push(_)),
            is_advertisement: is_push_advertisement(route),
            is_administrative: matches!(route, Route::Admin(_)),
            message: "audit",
            request_id: request_id.as_str().into(),
            method: head.method.as_str().into(),
            path: decode_text(head.uri.path_and_query().map_or("", |target| target.as_str())),
            repository: find_repository_name(route).map(decode_text),
            ..Self::default()
        }
    }

    pub fn set_claims(&mut self, claims: &Claims) {
        (self.token_id, self.token_kind) = (Some(TokenId(claims.get_id())), Some(claims.get_kind()));
        (self.subject, self.issuer_id) = (claims.extension.subject, claims.extension.issuer_id.map(TokenId));
    }

    pub fn set_repository(&mut self, name: &str) {
        self.repository = Some(name.into());
    }

    /// `id` is that of the token that the request issues or revokes.
    pub fn set_target_token(&mut self, id: u128) {
        self.target_token_id = Some(TokenId(id));
    }

    /// Keeps only the body of an administrative request, because any other can have the contents of files.
    pub fn set_body(&mut self, body: &[u8]) {
        if self.is_administrative && body.len() <= MAX_BODY_SIZE {
            self.body = serde_json::from_slice(body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body)).ok();
        }
    }

    pub fn set_ref_updates(&mut self, updates: &[RefUpdate]) {
        self.set_updates(
            updates.iter().map(|update| (update.name.as_str().as_bytes(), [update.old_oid, update.new_oid])),
        );
    }

    /// `old_oid` is the tip that the landing has replaced, or `None` if `target` had the change as `new_oid`.
    pub fn set_landing_result(&mut self, target: &RefName, old_oid: Option<ObjectId>, new_oid: ObjectId) {
        if old_oid.is_none() {
            self.no_effect.get_or_insert(NoEffect::AlreadyLanded);
        }
        self.set_update(target, old_oid.or(Some(new_oid)), new_oid);
    }

    pub fn set_update(&mut self, name: &RefName, old_oid: Option<ObjectId>, new_oid: ObjectId) {
        self.set_updates(std::iter::once((name.as_str().as_bytes(), [old_oid, Some(new_oid)])));
    }

    pub fn set_push_commands(&mut self, commands: &[Command]) {
        self.is_omitted = commands.is_empty();
        self.set_updates(
            commands.iter().map(|command| (&command.name[..], [command.old_oid, command.new_oid])),
        );
    }

    fn set_updates<'a>(&mut self, updates: impl ExactSizeIterator<Item = (&'a [u8], [Option<ObjectId>; 2])>) {
        let build_entry = |(name, oids): (_, [Option<ObjectId>; 2])| {
            let [old_oid, new_oid] = oids.map(|oid| oid.map(|oid| oid.to_string()));
            UpdateEntry { name: truncate_text(name, MAX_TEXT_LENGTH), old_oid, new_oid, error: None }
        };
        self.update_count = Some(updates.len());
        self.updates = updates.take(MAX_UPDATE_COUNT).map(build_entry).collect();
    }

    /// `results` has `Ok` or the `ng` reason for each command of the push.
    pub fn set_push_results(&mut self, results: &[Result<(), impl AsRef<[u8]>>]) {
        for (update, result) in self.updates.iter_mut().zip(results) {
            update.error =
                result.as_ref().err().map(|reason| truncate_text(reason.as_ref(), MAX_REASON_LENGTH));
        }
        self.outcome = match results.iter().filter(|result| result.is_ok()).count() {
            0 => Outcome::Rejected,
            count if count < results.len() => Outcome::PartlyAcknowledged,
            _ => Outcome::Acknowledged,
        };
    }

    pub fn set_result(&mut self, result: &Result<Response>) {
        let status = result.as_ref().map_or_else(|error| error.classify_error().0, Response::status);
        self.status = Some(status.as_u16());
        match result {
            Ok(_) if self.is_push => {}
            Ok(_) => self.set_outcome(status),
            Err(error) => self.set_error(error),
        }
    }

    pub fn set_error(&mut self, error: &Error) {
        let message = error.to_string();
        let message = if message.starts_with(INVALID_JSON_PREFIX) { INVALID_JSON_PREFIX } else { &message };
        self.error = Some(truncate_text(message.as_bytes(), MAX_TEXT_LENGTH));
        self.set_outcome(error.classify_error().0);
    }

    fn set_outcome(&mut self, status: StatusCode) {
        self.outcome = match status.as_u16() {
            ..400 => Outcome::Acknowledged,
            400..500 => Outcome::Rejected,
            503 => Outcome::Refused,
            _ => Outcome::Unknown,
        };
        // An invalid body may be one for another service, with its secrets.
        if !self.may_have_effect() {
            self.body = None;
        }
    }

    /// Git requests each advertisement without a token first.
    pub(super) fn needs_line(&self) -> bool {
        !self.is_omitted && (!self.is_advertisement || (self.token_id.is_some() && self.status >= Some(400)))
    }

    fn may_have_effect(&self) -> bool {
        matches!(self.outcome, Outcome::Acknowledged | Outcome::Unknown)
    }

    /// Such a request has had no effect.
    fn is_unauthenticated(&self) -> bool {
        self.token_id.is_none() || self.status == Some(StatusCode::UNAUTHORIZED.as_u16())
    }

    /// Returns false if the line exceeds the limit of the requests without a valid token.
    pub(super) fn apply_rate_limit(&mut self) -> bool {
        if !self.is_unauthenticated() {
            return true;
        }
        let limit = if self.token_id.is_some() { &SIGNED_LIMIT } else { &UNSIGNED_LIMIT };
        let omitted_count = limit.admit_line(Instant::now());
        self.omitted_line_count = omitted_count.and_then(NonZeroU64::new);
        omitted_count.is_some()
    }

    /// Requests without a valid token can displace no other line, and pushes not that of an administrative change.
    pub(super) fn get_priority(&self) -> Priority {
        match self.is_administrative && self.may_have_effect() && self.method != "GET" {
            _ if self.is_unauthenticated() => Priority::Unauthenticated,
            true => Priority::High,
            false => Priority::Low,
        }
    }

    pub(super) fn encode_line(&self) -> Vec<u8> {
        let timestamp =
            humantime::format_rfc3339_micros(SystemTime::now().max(SystemTime::UNIX_EPOCH)).to_string();
        encode_json_line(&Line { timestamp, level: "INFO", target: "audit", fields: self })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_the_line_of_any_push() {
        let (mut entry, text) = (AuditEntry::default(), "\u{1}".repeat(10_000));
        let oid = Some(ObjectId::from_hex(&[b'a'; 64]).unwrap());
        (entry.path, entry.repository) = (decode_text(&text), Some(decode_text(&text)));
        entry.set_updates(std::iter::repeat_n((text.as_bytes(), [oid, oid]), 100));
        entry.set_push_results(&vec![Err(text.clone()); 100]);
        assert_eq!((entry.update_count, entry.updates.len()), (Some(100), MAX_UPDATE_COUNT));
        assert!(entry.encode_line().len() < 48 << 10);
    }
}
