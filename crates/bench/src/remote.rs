//! The requests that a client makes to one repository, over Git's protocol and the JSON API.

use std::time::Instant;

use refquorum_types::ObjectId;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::arguments::BULK_TIMEOUT;
use crate::client::{STEP_TIMEOUT, limit_duration, retry_step_with_timeout};
use crate::failure::Failure;
use crate::fetched_pack::FetchedPack;
use crate::history::{Outcome, RefValue};
use crate::http::{Request, Response};
use crate::pool::Pool;
use crate::protocol::{self, FetchRequest, RefUpdate};
use crate::ref_table::ListedRef;

const UPLOAD_PACK_HEADERS: &str =
    "Git-Protocol: version=2\r\nContent-Type: application/x-git-upload-pack-request\r\n";
const RECEIVE_PACK_HEADERS: &str = "Content-Type: application/x-git-receive-pack-request\r\n";
const JSON_HEADERS: &str = "Content-Type: application/json\r\n";
const TOKEN_TTL_SECONDS: u64 = 24 * 3600;
/// A push of the setup gets another `STEP_TIMEOUT` for this many bytes.
const PACK_SIZE_PER_STEP_TIMEOUT: usize = 16 << 20;

#[derive(Clone, Debug)]
pub struct Repository {
    /// `owner/name`, or the URL path on a server without the JSON API.
    pub name: String,
    pub git_path: String,
}

impl Repository {
    pub fn from_name(name: String) -> Self {
        Self { git_path: format!("/{name}.git"), name }
    }
}

/// One repository, through one node, with one token.
#[derive(Clone, Copy)]
pub struct Remote<'a> {
    pub pool: &'a Pool,
    pub repository: &'a Repository,
    pub token: Option<&'a str>,
}

#[derive(Deserialize)]
struct RefBody<'a> {
    name: &'a str,
    oid: &'a str,
}

impl<'a> RefBody<'a> {
    fn parse_ref(&self) -> ListedRef<'a> {
        let oid = ObjectId::from_hex(self.oid.as_bytes())
            .map_err(|_| Failure::from_malformed("oid", self.oid.as_bytes()))?;
        Ok((self.name.as_bytes(), oid))
    }
}

/// Returns the body of a response with `expected_status`.
pub fn get_body(response: Response<'_>, expected_status: u16) -> Result<&[u8], Failure> {
    if response.status != expected_status {
        return Err(Failure::from_status(response.status, response.body));
    }
    Ok(response.body)
}

pub fn parse_json<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Failure> {
    serde_json::from_slice(body).map_err(|_| Failure::from_malformed("JSON response", body))
}

/// Returns the outcome of a write, given the result of its exchange, and any protocol violation.
pub fn resolve_outcome(result: Result<Outcome, Failure>) -> (Outcome, Result<(), Failure>) {
    match result {
        Ok(outcome) => (outcome, Ok(())),
        Err(Failure::Wrong(message)) => (Outcome::Unknown(message.clone()), Err(Failure::Wrong(message))),
        Err(Failure::Failed(message) | Failure::Refused(message)) => (Outcome::Unknown(message), Ok(())),
    }
}

impl<'a> Remote<'a> {
    pub fn replace_token(self, token: Option<&'a str>) -> Self {
        Self { token, ..self }
    }

    pub fn get_url(&self) -> String {
        format!("{}{}", self.pool.endpoint.get_url(), self.repository.git_path)
    }

    pub fn build_advertisement_request(&self) -> Request<'a> {
        let path = [&self.repository.git_path, "/info/refs?service=git-receive-pack", "", ""];
        Request { method: "GET", path, token: self.token, headers: "Accept-Encoding: gzip\r\n", body: &[] }
    }

    /// `body` is a result of [`protocol::encode_push`].
    pub fn build_push_request(&self, body: &'a [u8]) -> Request<'a> {
        let path = [&self.repository.git_path, "/git-receive-pack", "", ""];
        Request { method: "POST", path, token: self.token, headers: RECEIVE_PACK_HEADERS, body }
    }

    /// Sends the POST of a push of `ref_count` refs on a keep-alive connection.
    pub async fn post_push(&self, body: &[u8], ref_count: usize) -> Result<Outcome, Failure> {
        let parse_response =
            |response: Response<'_>| protocol::parse_push_response(response.status, response.body, ref_count);
        self.pool.send_write(&self.build_push_request(body), parse_response).await
    }

    /// Calls `handle_body` with the `ls-refs` response for `prefix`.
    pub async fn list_refs<T>(
        &self,
        prefix: &str,
        handle_body: impl FnOnce(&[u8]) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.post_upload_pack(&protocol::encode_list_refs(prefix), handle_body).await
    }

    /// Reads one ref with `ls-refs`, as a fetch with nothing to transfer does.
    pub async fn list_ref(&self, name: &str) -> Result<RefValue, Failure> {
        self.list_refs(name, |body| protocol::find_listed_ref(protocol::iterate_listed_refs(body), name))
            .await
    }

    pub async fn fetch_pack(&self, request: &FetchRequest<'_>) -> Result<Vec<u8>, Failure> {
        self.fetch_timed_pack(request).await.map(|(_, pack)| pack)
    }

    /// Also returns the time at which the last byte arrived, before the pack is copied out of the response.
    pub async fn fetch_timed_pack(&self, request: &FetchRequest<'_>) -> Result<(Instant, Vec<u8>), Failure> {
        let parse_body = |body: &[u8]| Ok((Instant::now(), protocol::parse_fetch_response(body)?));
        self.post_upload_pack(&protocol::encode_fetch(request), parse_body).await
    }

    /// Checks that `pack`, the answer to `request`, has the first requested commit.
    pub async fn check_commit_presence(
        &self,
        request: &FetchRequest<'_>,
        pack: &[u8],
    ) -> Result<(), Failure> {
        let result = FetchedPack::check_commit_presence(pack, request.wants[0]);
        if result.is_ok() || !request.is_thin || FetchedPack::decode_pack(pack).is_ok() {
            return result;
        }
        // In a repacked repository, the commit can be a delta against one that the client has.
        let whole_request = FetchRequest { is_thin: false, ..*request };
        let pack = limit_duration(BULK_TIMEOUT, self.fetch_pack(&whole_request)).await?;
        FetchedPack::check_commit_presence(&pack, request.wants[0])
    }

    async fn post_upload_pack<T>(
        &self,
        body: &[u8],
        handle_body: impl FnOnce(&[u8]) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let path = [&self.repository.git_path, "/git-upload-pack", "", ""];
        let request = Request { method: "POST", path, token: self.token, headers: UPLOAD_PACK_HEADERS, body };
        self.pool.send_read(&request, |response| handle_body(get_body(response, 200)?)).await
    }

    /// Reads one ref with the JSON API. `name` needs no percent-encoding.
    pub async fn look_up_ref(&self, name: &str) -> Result<RefValue, Failure> {
        let parse_response = |response: Response<'_>| {
            if response.status == 404 && memchr::memmem::find(response.body, b"\"ref_not_found\"").is_some() {
                return Ok(None);
            }
            match parse_json::<RefBody<'_>>(get_body(response, 200)?)?.parse_ref()? {
                (listed_name, oid) if listed_name == name.as_bytes() => Ok(Some(oid)),
                _ => Err(Failure::from_malformed("ref lookup", response.body)),
            }
        };
        let path = ["/api/v1/repos/", &self.repository.name, "/", name];
        let request = Request { method: "GET", path, token: self.token, headers: "", body: &[] };
        self.pool.send_read(&request, parse_response).await
    }

    /// Calls `handle_refs` with the JSON listing of `prefix`, which needs no percent-encoding.
    pub async fn look_up_refs(
        &self,
        prefix: &str,
        handle_refs: impl FnOnce(&mut dyn Iterator<Item = ListedRef<'_>>) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        #[derive(Deserialize)]
        struct ListingBody<'a> {
            #[serde(borrow)]
            refs: Vec<RefBody<'a>>,
        }
        let parse_response = |response: Response<'_>| {
            let body: ListingBody<'_> = parse_json(get_body(response, 200)?)?;
            handle_refs(&mut body.refs.iter().map(RefBody::parse_ref))
        };
        let path = ["/api/v1/repos/", &self.repository.name, "/refs?prefix=", prefix];
        let request = Request { method: "GET", path, token: self.token, headers: "", body: &[] };
        self.pool.send_read(&request, parse_response).await
    }

    /// Succeeds also if the repository exists, because an earlier attempt can have created it.
    pub async fn create_repository(&self) -> Result<(), Failure> {
        let path = ["/api/v1/repos/", &self.repository.name, "", ""];
        let request = Request { method: "PUT", path, token: self.token, headers: "", body: &[] };
        let parse_response = |response: Response<'_>| match response.status {
            409 => Ok(()),
            _ => get_body(response, 201).map(drop),
        };
        self.pool.send_write(&request, parse_response).await
    }

    /// Issues a token that writes only the refs that match `pattern`.
    pub async fn create_token(&self, pattern: &str) -> Result<String, Failure> {
        self.issue_token(json!({"write": [pattern]})).await
    }

    /// `body` has the rights of the token.
    pub async fn issue_token(&self, mut body: Value) -> Result<String, Failure> {
        #[derive(Deserialize)]
        struct TokenBody {
            token: String,
        }
        (body["repository"], body["ttl_seconds"]) = (json!(self.repository.name), json!(TOKEN_TTL_SECONDS));
        self.post_json::<TokenBody>(["/api/v1/tokens", "", "", ""], &body, 201).await.map(|body| body.token)
    }

    pub async fn revoke_tokens(&self, body: &serde_json::Value) -> Result<(), Failure> {
        let (path, body) = (["/api/v1/tokens/revoke", "", "", ""], body.to_string());
        let request =
            Request { method: "POST", path, token: self.token, headers: JSON_HEADERS, body: body.as_bytes() };
        self.pool.send_write(&request, |response| get_body(response, 204).map(drop)).await
    }

    /// Runs one collection with retention 0 and returns the number of removed objects.
    pub async fn collect_garbage(&self) -> Result<u64, Failure> {
        #[derive(Deserialize)]
        struct CollectionBody {
            removed_object_count: u64,
        }
        let path = ["/api/v1/repos/", &self.repository.name, "/gc", ""];
        let body = self.post_json::<CollectionBody>(path, &json!({"retention_seconds": 0}), 200).await?;
        Ok(body.removed_object_count)
    }

    /// Returns the body of the response to `route`, which follows the repository's path in the JSON API.
    pub async fn call_route(
        self,
        method: &str,
        route: &str,
        body: &[u8],
        expected_status: u16,
    ) -> Result<Vec<u8>, Failure> {
        let path = ["/api/v1/repos/", &self.repository.name, route, ""];
        let headers = if body.is_empty() { "" } else { JSON_HEADERS };
        let request = Request { method, path, token: self.token, headers, body };
        let copy_body = |response: Response<'_>| get_body(response, expected_status).map(<[u8]>::to_vec);
        match method {
            "GET" => self.pool.send_read(&request, copy_body).await,
            _ => self.pool.send_write(&request, copy_body).await,
        }
    }

    pub async fn post_ref_transaction(&self, updates: &[RefUpdate<'_>]) -> Result<Outcome, Failure> {
        let encode_update = |update: &RefUpdate<'_>| {
            let [old, new] = [update.old, update.new].map(|value| value.map(|oid| oid.to_string()));
            json!({"name": update.name, "old_oid": old, "new_oid": new})
        };
        let body = json!({"updates": updates.iter().map(encode_update).collect::<Vec<_>>()}).to_string();
        let path = ["/api/v1/repos/", &self.repository.name, "/ref-transactions", ""];
        let request =
            Request { method: "POST", path, token: self.token, headers: JSON_HEADERS, body: body.as_bytes() };
        let parse_response = |response: Response<'_>| match response.status {
            200 => Ok(Outcome::Acknowledged),
            status => Ok(protocol::classify_write_status(status, response.body)),
        };
        self.pool.send_write(&request, parse_response).await
    }

    pub async fn check_readiness(&self) -> Result<(), Failure> {
        let request =
            Request { method: "GET", path: ["/readyz", "", "", ""], token: None, headers: "", body: &[] };
        self.pool.send_read(&request, |response| get_body(response, 200).map(drop)).await
    }

    async fn post_json<T: DeserializeOwned>(
        &self,
        path: [&str; 4],
        body: &Value,
        expected_status: u16,
    ) -> Result<T, Failure> {
        let body = body.to_string();
        let request =
            Request { method: "POST", path, token: self.token, headers: JSON_HEADERS, body: body.as_bytes() };
        self.pool.send_write(&request, |response| parse_json(get_body(response, expected_status)?)).await
    }

    /// Applies unmeasured atomic `updates`, and repeats the push until it is known to be applied.
    pub async fn apply_updates(&self, updates: &[RefUpdate<'_>], pack: &[u8]) -> Result<(), Failure> {
        let body = protocol::encode_push(updates, pack);
        let mut has_unknown_attempt = false;
        let attempt_push = async || {
            if has_unknown_attempt && self.list_ref(updates[0].name).await? == updates[0].new {
                return Ok(());
            }
            let is_retry = std::mem::replace(&mut has_unknown_attempt, true);
            match self.post_push(&body, updates.len()).await? {
                Outcome::Acknowledged => Ok(()),
                Outcome::Refused(message) => Err(Failure::Refused(message)),
                Outcome::Unknown(message) => Err(Failure::Failed(message)),
                Outcome::Stale if is_retry => Err(Failure::Failed(format!("{} is stale", updates[0].name))),
                outcome => {
                    Err(Failure::Wrong(format!("a valid push of {} got {outcome:?}", updates[0].name)))
                }
            }
        };
        retry_step_with_timeout(
            STEP_TIMEOUT * (1 + pack.len() / PACK_SIZE_PER_STEP_TIMEOUT) as u32,
            attempt_push,
        )
        .await
    }
}
