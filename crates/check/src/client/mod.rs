//! The operations of the history, on each route that carries them.

mod catalog;
mod idempotency;
mod landing;
mod ref_history;
mod tokens;

use refquorum_bench::protocol::{self, FetchRequest, RefUpdate};
use refquorum_bench::{Failure, FetchedPack, Outcome};
use refquorum_dev::NodeDescription;
use refquorum_types::ObjectId;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use ureq::Agent;

use crate::history::{
    Operation, Record, Recorder, Refs, Request, Response, SECOND, Time, Transaction, Update, WATCH_TIMEOUT,
    matches_pattern,
};
use crate::http::{HttpRequest, classify_rejection, format_message, send_request};

const UPLOAD_PACK_HEADERS: &[(&str, &str)] =
    &[("Content-Type", "application/x-git-upload-pack-request"), ("Git-Protocol", "version=2")];
const RECEIVE_PACK_HEADERS: &[(&str, &str)] = &[("Content-Type", "application/x-git-receive-pack-request")];

/// One repository, through one node, with one token. Every method appends one operation to the history.
#[derive(Clone, Copy)]
pub struct Remote<'a> {
    pub agent: &'a Agent,
    pub recorder: &'a Recorder,
    pub node: &'a NodeDescription,
    pub repository: &'a str,
    pub token: &'a str,
    /// The header `Idempotency-Key` of the JSON writes.
    pub idempotency_key: Option<&'a str>,
}

#[derive(Deserialize)]
struct JsonRef {
    name: String,
    oid: String,
}

/// A ref, or a commit, which has no name.
#[derive(Deserialize)]
struct JsonObject {
    name: Option<String>,
    oid: String,
}

pub fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, Response> {
    serde_json::from_slice(body)
        .map_err(|error| Response::Invalid(format!("{error} in {}", format_message(body))))
}

pub fn parse_oid(hex: &str) -> ObjectId {
    ObjectId::from_hex(hex.as_bytes()).expect("every oid is validated when it is received")
}

fn classify_failure(failure: Failure) -> Response {
    match failure {
        Failure::Failed(message) if message.contains("no quorum") || message.contains("overloaded") => {
            Response::Refused(message)
        }
        Failure::Refused(message) => Response::Refused(message),
        Failure::Failed(message) => classify_rejection(message),
        Failure::Wrong(message) => Response::Invalid(message),
    }
}

fn classify_outcome(outcome: Result<Outcome, Failure>, body: &[u8]) -> Response {
    match outcome {
        Ok(Outcome::Acknowledged) => Response::Success,
        // The cause of an atomic failure can be on any line of the report.
        Ok(Outcome::Stale | Outcome::Rejected(_)) => classify_rejection(format_message(body)),
        Ok(Outcome::Refused(message)) => Response::Refused(message),
        Ok(Outcome::Unknown(message)) => Response::Unknown(message),
        Err(failure) => Response::Invalid(failure.to_string()),
    }
}

fn collect_refs(
    patterns: &[String],
    refs: impl IntoIterator<Item = (String, String)>,
) -> Result<Response, Response> {
    let mut collected = Refs::new();
    for (name, oid) in refs {
        let is_sorted = collected.last_key_value().is_none_or(|(last_name, _)| *last_name < name);
        if !is_sorted || !matches_pattern(patterns, &name) || ObjectId::from_hex(oid.as_bytes()).is_err() {
            return Err(Response::Invalid(format!(
                "{name} {oid} is malformed, out of order or not requested"
            )));
        }
        collected.insert(name, oid);
    }
    Ok(Response::Refs(collected))
}

fn collect_git_refs<'a>(
    patterns: &[String],
    lines: impl Iterator<Item = Result<(&'a [u8], ObjectId), Failure>>,
) -> Result<Response, Response> {
    let refs = lines.map(|line| line.map(|(name, oid)| (format_message(name), oid.to_string())));
    collect_refs(patterns, refs.collect::<Result<Vec<_>, _>>().map_err(classify_failure)?)
}

impl Remote<'_> {
    pub fn record_operation(
        &self,
        interface: &str,
        request: Request,
        execute_request: impl FnOnce() -> Result<Response, Response>,
    ) -> Response {
        let start = self.recorder.get_time();
        self.append_operation(
            interface,
            start,
            request,
            execute_request().unwrap_or_else(|response| response),
        )
    }

    fn append_operation(
        &self,
        interface: &str,
        start: Time,
        request: Request,
        response: Response,
    ) -> Response {
        self.recorder.append_record(&Record::Operation(Operation {
            start,
            end: self.recorder.get_time(),
            node: self.node.name.clone(),
            second_node: None,
            interface: interface.into(),
            repository: self.repository.into(),
            request,
            response: response.clone(),
        }));
        response
    }

    /// Sends a request that is not recorded by itself.
    pub fn send_request(&self, request: &HttpRequest<'_>) -> Result<Vec<u8>, Response> {
        send_request(self.agent, &self.node.url, self.token, request).map(|(_, body)| body)
    }

    pub fn get_api_path(&self, suffix: &str) -> String {
        format!("/api/v1/repos/{}{suffix}", self.repository)
    }

    fn post_service(
        &self,
        service: &str,
        headers: &[(&str, &str)],
        body: Vec<u8>,
    ) -> Result<Vec<u8>, Response> {
        self.send_request(&HttpRequest {
            method: "POST",
            path: format!("/{}.git/{service}", self.repository),
            headers,
            body,
        })
    }

    /// Reads the ref `name` through a route whose answer has the field `oid`.
    fn read_json_ref(&self, interface: &str, request: Request, name: &str, suffix: &str) -> Response {
        self.record_operation(interface, request, || {
            match self.send_request(&HttpRequest::from_path("GET", self.get_api_path(suffix))) {
                Err(Response::Rejected(_, message)) if message.contains("\"ref_not_found\"") => {
                    Ok(Response::Refs(Refs::new()))
                }
                result => {
                    let JsonObject { name: actual_name, oid } = parse_json(&result?)?;
                    collect_refs(&[name.into()], [(actual_name.unwrap_or_else(|| name.into()), oid)])
                }
            }
        })
    }

    pub fn look_up_ref(&self, name: &str) -> Response {
        self.read_json_ref("lookup", Request::ReadRefs(vec![name.into()]), name, &format!("/{name}"))
    }

    pub fn read_commit(&self, name: &str) -> Response {
        let request = Request::ReadRefs(vec![name.into()]);
        self.read_json_ref("read commit", request, name, &format!("/commits/{name}"))
    }

    pub fn watch_ref(&self, name: &str, known_oid: &str) -> Response {
        let request = Request::WatchRef { name: name.into(), known_oid: known_oid.into() };
        let suffix = format!("/{name}?known_oid={known_oid}&wait_seconds={}", WATCH_TIMEOUT / SECOND);
        self.read_json_ref("long poll", request, name, &suffix)
    }

    pub fn list_json_refs(&self, prefix: &str) -> Response {
        #[derive(Deserialize)]
        struct Listing {
            refs: Vec<JsonRef>,
        }
        let patterns = vec![format!("{prefix}*")];
        self.record_operation("listing", Request::ReadRefs(patterns.clone()), || {
            let request = HttpRequest::from_path("GET", self.get_api_path(&format!("/refs?prefix={prefix}")));
            let listing: Listing = parse_json(&self.send_request(&request)?)?;
            collect_refs(&patterns, listing.refs.into_iter().map(|JsonRef { name, oid }| (name, oid)))
        })
    }

    pub fn list_git_refs(&self, prefix: &str) -> Response {
        let patterns = vec![format!("{prefix}*")];
        self.record_operation("ls-refs", Request::ReadRefs(patterns.clone()), || {
            let body = self.post_service(
                "git-upload-pack",
                UPLOAD_PACK_HEADERS,
                protocol::encode_list_refs(prefix),
            )?;
            collect_git_refs(&patterns, protocol::iterate_listed_refs(&body))
        })
    }

    /// `patterns` are the refs that the token's advertisement of `service` covers.
    pub fn read_advertisement(&self, service: &str, patterns: &[String]) -> Response {
        let (start, mut patterns) = (self.recorder.get_time(), patterns.to_vec());
        let mut execute_request = || {
            let path = format!("/{}.git/info/refs?service={service}", self.repository);
            let body = self.send_request(&HttpRequest::from_path("GET", path))?;
            let lines = Vec::from_iter(protocol::iterate_advertised_refs(&body).map_err(classify_failure)?);
            // A push advertisement may also have tags and branches of others, whose values are checked too.
            for name in lines.iter().flatten().map(|(name, _)| format_message(name)) {
                let is_shared = name.starts_with("refs/heads/") || name.starts_with("refs/tags/");
                if is_shared && !matches_pattern(&patterns, &name) {
                    patterns.push(name);
                }
            }
            collect_git_refs(&patterns, lines.into_iter())
        };
        let response = execute_request().unwrap_or_else(|response| response);
        self.append_operation("advertisement", start, Request::ReadRefs(patterns), response)
    }

    pub fn push_refs(&self, transaction: Transaction, pack: &[u8]) -> Response {
        let updates: Vec<_> = transaction
            .updates
            .iter()
            .map(|update| RefUpdate {
                name: &update.name,
                old: update.old_oid.as_deref().map(parse_oid),
                new: update.new_oid.as_deref().map(parse_oid),
            })
            .collect();
        let (body, ref_count) = (protocol::encode_push(&updates, pack), updates.len());
        let interface = if ref_count > 1 { "atomic push" } else { "push" };
        self.record_operation(
            interface,
            Request::UpdateRefs(Transaction { pack_size: pack.len(), ..transaction }),
            || {
                let body = self.post_service("git-receive-pack", RECEIVE_PACK_HEADERS, body)?;
                Ok(classify_outcome(protocol::parse_push_response(200, &body, ref_count), &body))
            },
        )
    }

    fn create_transaction_request(&self, updates: &[Update]) -> HttpRequest<'static> {
        HttpRequest::from_json("POST", self.get_api_path("/ref-transactions"), &json!({"updates": updates}))
    }

    pub fn post_transaction(&self, transaction: Transaction) -> Response {
        let http_request = self.create_transaction_request(&transaction.updates);
        self.record_write("ref transaction", Request::UpdateRefs(transaction), &http_request)
    }

    fn fetch_pack(&self, tip: ObjectId, is_shallow: bool) -> Result<FetchedPack, Response> {
        let request = protocol::encode_fetch(&FetchRequest {
            wants: &[tip],
            depth: is_shallow.then_some(1),
            ..FetchRequest::default()
        });
        let body = self.post_service("git-upload-pack", UPLOAD_PACK_HEADERS, request)?;
        let pack = protocol::parse_fetch_response(&body).map_err(classify_failure)?;
        FetchedPack::decode_pack(&pack).map_err(classify_failure)
    }

    pub fn fetch_closure(&self, ref_name: &str, oid: &str, is_shallow: bool) -> Response {
        let (tip, interface) = (parse_oid(oid), if is_shallow { "shallow fetch" } else { "fetch" });
        self.record_operation(
            interface,
            Request::Fetch { ref_name: ref_name.into(), oid: oid.into() },
            || {
                self.fetch_pack(tip, is_shallow)?.check_closure(tip, is_shallow).map_err(classify_failure)?;
                Ok(Response::Success)
            },
        )
    }

    /// Deletes refs that never exist. That changes no value, so the request is not recorded.
    pub fn create_tombstones(&self, names: impl Iterator<Item = String>) {
        let updates: Vec<_> = names.map(|name| Update { name, old_oid: None, new_oid: None }).collect();
        self.send_request(&self.create_transaction_request(&updates)).ok();
    }

    pub fn collect_garbage(&self) -> Response {
        let http_request =
            HttpRequest::from_json("POST", self.get_api_path("/gc"), &json!({"retention_seconds": 0}));
        self.record_write("gc", Request::CollectGarbage, &http_request)
    }

    pub fn create_commit(&self, ref_name: &str, old_oid: Option<&str>, key: &str) -> Response {
        let field = self.idempotency_key.is_none().then_some(key);
        let body = json!({
            "ref": ref_name, "old_oid": old_oid, "idempotency_key": field, "message": "Change",
            "author": {"name": "refquorum check", "email": "check@example.com"},
            "changes": [{"path": "file", "content": key}],
        });
        let request = Request::CreateCommit {
            ref_name: ref_name.into(),
            old_oid: old_oid.map(Into::into),
            key: key.into(),
        };
        self.record_operation("create commit", request, || {
            let request = HttpRequest::from_json("POST", self.get_api_path("/commits"), &body);
            let (status, body) = self.send_write(&request)?;
            Ok(Response::Commit { oid: parse_json::<JsonObject>(&body)?.oid, is_new: status == 201 })
        })
    }
}

impl Response {
    pub fn into_refs(self) -> Option<Refs> {
        match self {
            Self::Refs(refs) => Some(refs),
            _ => None,
        }
    }

    /// Returns the value of `name` if this is the answer of a read that covers it.
    pub fn find_ref_value(&self, name: &str) -> Option<Option<String>> {
        match self {
            Self::Refs(refs) => Some(refs.get(name).cloned()),
            _ => None,
        }
    }
}
