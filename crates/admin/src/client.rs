//! Calls the JSON API, and repeats a request on the next URL when that is safe.

mod idempotency;
mod liveness;
pub(crate) mod streaming;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use refquorum_config::{SIGNATURE_HEADER, TokenKeys};
use refquorum_types::{ObjectFormat, RepositoryName, TransferState};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use ureq::http::request::Builder;
use ureq::http::{Method, Request};
use ureq::{Agent, AsSendBody};

pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_RESPONSE_SIZE: u64 = 1 << 30;
/// Retries after every URL has failed once. The delay before each is twice that before the previous one.
const DELAYED_RETRY_COUNT: usize = 5;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_ERROR_TEXT_LENGTH: usize = 200;
const PAGE_SIZE: usize = 1000;

/// Full ref names and their hexadecimal oids.
pub(crate) type RefMap = BTreeMap<String, String>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RepositorySettings {
    /// Without `refs/heads/`.
    pub default_branch: String,
    pub object_format: ObjectFormat,
}

/// The settings that restrict the writes without an admin token.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WriteRules {
    pub protected_refs: Vec<String>,
    pub read_only: bool,
}

impl WriteRules {
    /// Returns the rules that are set, each after a comma.
    pub fn format_summary(&self) -> String {
        let mut text = String::from(if self.read_only { ", read-only" } else { "" });
        if !self.protected_refs.is_empty() {
            text += &format!(", protects {}", self.protected_refs.join(" "));
        }
        text
    }
}

#[derive(Deserialize)]
pub(crate) struct RepositoryDescription {
    pub id: String,
    /// Nodes of releases up to 0.7.0 send none.
    pub origin_id: Option<String>,
    #[serde(default)]
    pub added_origin_ids: Vec<String>,
    #[serde(flatten)]
    pub settings: RepositorySettings,
    pub max_stored_size: Option<u64>,
    /// Nodes of releases up to 0.5.0 send none.
    pub settings_version: Option<String>,
    /// Nodes of releases up to 0.6.0 send none.
    pub erasure_version: Option<String>,
    pub transfer_state: Option<TransferState>,
    /// Nodes of releases up to 0.6.0 send none.
    #[serde(default)]
    pub allow_fsck_errors: bool,
    /// Nodes of releases up to 0.6.0 send none.
    #[serde(flatten)]
    pub write_rules: Option<WriteRules>,
    /// Absent below cluster version 8.
    pub import_checkpoint: Option<ImportCheckpoint>,
}

#[derive(Deserialize)]
pub(crate) struct ImportCheckpoint {
    /// `None` if no import has recorded one.
    pub refs_checksum: Option<String>,
    /// Absent without the parameter `write_versions`.
    #[serde(default)]
    pub is_within_retention: bool,
}

impl RepositoryDescription {
    pub fn list_warnings(&self) -> Vec<String> {
        Vec::from_iter(
            self.allow_fsck_errors
                .then(|| "allow_fsck_errors is set, so the history may fail `git fsck`".into()),
        )
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum RequestError {
    #[error("{message} (HTTP {status}, {code})")]
    Status { status: u16, code: String, message: String },
    #[error("request to {url} failed: {cause}")]
    Transport { url: String, cause: ureq::Error },
    #[error("{url} does not answer /healthz, so the request was not sent")]
    Unresponsive { url: String },
}

impl RequestError {
    fn from_response(status: u16, body: &[u8]) -> Self {
        let error = &serde_json::from_slice::<Value>(body).unwrap_or_default()["error"];
        // Git routes and load balancers answer with text.
        let format_text =
            || body[..body.len().min(MAX_ERROR_TEXT_LENGTH)].trim_ascii().escape_ascii().to_string();
        let message = error["message"].as_str().map_or_else(format_text, String::from);
        Self::Status { status, code: error["code"].as_str().unwrap_or("no code").into(), message }
    }

    /// Returns whether a node that is starting, paused or behind a load balancer may answer a read later.
    pub fn is_unavailable(&self) -> bool {
        self.is_refusal()
            || matches!(
                self,
                Self::Status { status: 502 | 504, .. }
                    | Self::Transport { cause: ureq::Error::Timeout(_), .. }
            )
    }

    /// Returns whether the request certainly had no effect, and may succeed if it is repeated.
    fn is_refusal(&self) -> bool {
        match self {
            Self::Status { status, .. } => matches!(status, 429 | 503),
            Self::Transport { cause, .. } => refquorum_client::is_connect_error(cause),
            Self::Unresponsive { .. } => true,
        }
    }
}

pub(crate) fn is_missing_repository(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(RequestError::Status { code, .. }) if code == "repository_not_found")
}

/// Converts the error `repository_not_found` to `None`.
pub(crate) fn allow_missing_repository<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_missing_repository(&error) => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) struct Client {
    agent: Agent,
    pub urls: Vec<String>,
    pub token: String,
    /// Signs the API requests. Only the destructive commands that work without a majority need that.
    pub token_keys: Option<TokenKeys>,
    /// Indexes `urls`. It stays on a URL until a request to it fails.
    current_url_index: Arc<AtomicUsize>,
    /// See [`Self::call_api_once`].
    accepts_idempotency_keys: OnceLock<bool>,
}

impl Client {
    pub fn new(agent: Agent, urls: Vec<String>, token: String) -> Self {
        Self {
            agent,
            urls,
            token,
            token_keys: None,
            current_url_index: Arc::default(),
            accepts_idempotency_keys: OnceLock::new(),
        }
    }

    /// Returns a client that can only read the repository which has `name` now, and only while it keeps the name.
    pub fn create_repository_reader(&self, name: &RepositoryName, ttl: Duration) -> Result<Self> {
        #[derive(Deserialize)]
        struct IssuedToken {
            token: String,
        }
        let request = serde_json::json!({"repository": name, "ttl_seconds": ttl.as_secs()});
        let IssuedToken { token } = self.call_api(Method::POST, "tokens", &request)?;
        let reader = Self::new(self.agent.clone(), self.urls.clone(), token);
        Ok(Self { current_url_index: self.current_url_index.clone(), ..reader })
    }

    /// Calls `attempt` with successive URLs until it succeeds, fails with an error that is not
    /// `is_retryable`, or has used all retries.
    pub fn run_with_failover<T>(
        &self,
        is_retryable: impl Fn(&anyhow::Error) -> bool,
        mut attempt: impl FnMut(&str) -> Result<T>,
    ) -> Result<T> {
        let (first_index, mut attempt_count) = (self.current_url_index.load(Ordering::Relaxed), 0);
        loop {
            let index = (first_index + attempt_count) % self.urls.len();
            attempt_count += 1;
            match attempt(&self.urls[index]) {
                Err(error)
                    if is_retryable(&error) && attempt_count < self.urls.len() + DELAYED_RETRY_COUNT =>
                {
                    self.current_url_index.store((index + 1) % self.urls.len(), Ordering::Relaxed);
                    if let Some(exponent) = attempt_count.checked_sub(self.urls.len()) {
                        std::thread::sleep(FIRST_RETRY_DELAY * (1 << exponent));
                    }
                }
                result => return result,
            }
        }
    }

    /// Sends one authenticated request to the node at `url`, and returns the body of a successful response.
    pub fn exchange_bytes(
        &self,
        url: &str,
        request: Builder,
        body: impl AsSendBody,
        timeout: Option<Duration>,
    ) -> Result<Vec<u8>> {
        let request = request.header("Authorization", format!("Bearer {}", self.token)).body(body)?;
        let request = self.agent.configure_request(request).timeout_global(timeout).build();
        let convert_error = |cause| RequestError::Transport { url: url.into(), cause };
        let (head, body) = self.agent.run(request).map_err(convert_error)?.into_parts();
        let body = body.into_with_config().limit(MAX_RESPONSE_SIZE).read_to_vec().map_err(convert_error)?;
        match head.status.is_success() {
            true => Ok(body),
            false if head.headers.get("Refquorum-Attempt").is_some_and(|value| value == "refused") => {
                Err(RequestError::from_refused_attempt(&body).into())
            }
            false => Err(RequestError::from_response(head.status.as_u16(), &body).into()),
        }
    }

    /// Sends one request to `{url}/api/v1/{path}`. `Value::Null` stands for an empty body in both directions.
    /// Without a `timeout`, it waits as long as the node answers `/healthz`.
    pub fn send_request<T: DeserializeOwned>(
        &self,
        url: &str,
        method: &Method,
        path: &str,
        body: &Value,
        timeout: Option<Duration>,
    ) -> Result<T> {
        self.send_built_request(Request::builder(), url, method, path, body, timeout)
    }

    /// Like [`Self::send_request`], with the headers of `builder`.
    fn send_built_request<T: DeserializeOwned>(
        &self,
        builder: Builder,
        url: &str,
        method: &Method,
        path: &str,
        body: &Value,
        timeout: Option<Duration>,
    ) -> Result<T> {
        let mut request = builder
            .method(method)
            .uri(format!("{url}/api/v1/{path}"))
            .header("Content-Type", "application/json");
        let body = if body.is_null() { String::new() } else { body.to_string() };
        if let Some(keys) = &self.token_keys {
            request = request
                .header(SIGNATURE_HEADER, keys.sign_request(&format!("/api/v1/{path}"), body.as_bytes()));
        }
        let body = match timeout {
            Some(_) => self.exchange_bytes(url, request, body, timeout)?,
            None => self.exchange_while_responsive(url, request, body, liveness::PROBE_INTERVAL)?,
        };
        serde_json::from_slice(if body.is_empty() { b"null" } else { &body })
            .with_context(|| format!("invalid response from {url} to {method} {path}"))
    }

    /// Repeats a refused request, and a `GET` whose connection failed.
    pub fn call_api<T: DeserializeOwned>(&self, method: Method, path: &str, body: &Value) -> Result<T> {
        self.call_api_with_timeout(method, path, body, Some(REQUEST_TIMEOUT))
    }

    pub fn call_api_with_timeout<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &Value,
        timeout: Option<Duration>,
    ) -> Result<T> {
        self.call_with_timeouts(method, path, body, || timeout)
    }

    /// For a read that may take long: leaves a paused node after `first_timeout`, and doubles that for each repetition.
    pub fn get_slow_json<T: DeserializeOwned>(&self, path: &str, first_timeout: Duration) -> Result<T> {
        let mut timeouts = std::iter::successors(Some(first_timeout), |timeout| timeout.checked_mul(2));
        self.call_with_timeouts(Method::GET, path, &Value::Null, || timeouts.next())
    }

    fn call_with_timeouts<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &Value,
        mut get_timeout: impl FnMut() -> Option<Duration>,
    ) -> Result<T> {
        let is_retryable = |error: &RequestError| {
            let may_be_transient = error.is_unavailable() || matches!(error, RequestError::Transport { .. });
            error.is_refusal() || (method == Method::GET && may_be_transient)
        };
        self.run_with_failover(
            |error| error.downcast_ref().is_some_and(is_retryable),
            |url| self.send_request(url, &method, path, body, get_timeout()),
        )
    }

    pub fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call_api(Method::GET, path, &Value::Null)
    }

    pub fn create_repository(&self, name: &RepositoryName, settings: &RepositorySettings) -> Result<Value> {
        self.call_api_once(Method::PUT, &format!("repos/{name}"), &serde_json::to_value(settings)?)
    }

    pub fn set_size_limit(&self, name: &RepositoryName, max_stored_size: Option<u64>) -> Result<Value> {
        self.update_settings(name, &serde_json::json!({"max_stored_size": max_stored_size}))
    }

    /// States the current `settings_version`, so that a delayed request cannot undo a later change. An unknown outcome
    /// gives an error that is not a [`RequestError`], which no caller repeats.
    pub fn update_settings(&self, name: &RepositoryName, settings: &Value) -> Result<Value> {
        let description: RepositoryDescription = self.get_json(&format!("repos/{name}"))?;
        let mut request = settings.clone();
        if let Some(version) = description.settings_version {
            request["old_settings_version"] = version.into();
        }
        self.send_settings(name, &request)
    }

    pub fn send_settings(&self, name: &RepositoryName, settings: &Value) -> Result<Value> {
        self.call_api_once(Method::PATCH, &format!("repos/{name}"), settings).map_err(|error| match error.downcast_ref() {
            Some(cause @ (RequestError::Transport { .. } | RequestError::Status { status: 500.., .. })) if !cause.is_refusal() => {
                anyhow!("{cause}; the change {settings} may still take effect, so check the settings once that node runs again")
            }
            _ => error,
        })
    }

    pub fn find_description(&self, name: &RepositoryName) -> Result<Option<RepositoryDescription>> {
        allow_missing_repository(self.get_json(&format!("repos/{name}")))
    }

    pub fn list_refs(&self, name: &RepositoryName) -> Result<RefMap> {
        #[derive(Deserialize)]
        struct Ref {
            name: String,
            oid: String,
        }
        #[derive(Deserialize)]
        struct RefList {
            refs: Vec<Ref>,
        }
        let list: RefList = self.get_json(&format!("repos/{name}/refs"))?;
        Ok(list.refs.into_iter().map(|entry| (entry.name, entry.oid)).collect())
    }

    /// Lists the repositories of `owner`, or with `None` all of them.
    pub fn list_repositories(&self, owner: Option<&str>) -> Result<Vec<RepositoryName>> {
        let names: BTreeSet<_> =
            self.list_repository_ids(owner.as_slice())?.into_iter().map(|(name, _)| name).collect();
        Ok(names.into_iter().collect())
    }

    /// Returns the name and id of each repository of `owners`, or without any, of all. No rename hides one. The later
    /// of two entries with one name is the newer one. A diverged repository has an empty id.
    pub fn list_repository_ids(&self, owners: &[&str]) -> Result<Vec<(RepositoryName, String)>> {
        let build_path = |owner: Option<&&str>| {
            format!("repos{}?limit={PAGE_SIZE}", owner.map_or(String::new(), |owner| format!("/{owner}")))
        };
        let mut entries = Vec::new();
        for owner in owners.iter().map(Some).chain(owners.is_empty().then_some(None)) {
            let (owner_entries, is_complete) = self.read_repository_pages(&build_path(owner))?;
            if is_complete && owners.len() <= 1 {
                return Ok(owner_entries);
            }
            entries.extend(owner_entries);
        }
        // One listing covers several owners, because a rename can move a repository between them.
        let path = build_path(owners.first().filter(|_| owners.len() == 1)) + "&renamed=true";
        let is_selected = |(name, _): &(RepositoryName, String)| {
            owners.is_empty()
                || name.as_str().split_once('/').is_some_and(|(owner, _)| owners.contains(&owner))
        };
        entries.extend(self.read_repository_pages(&path)?.0.into_iter().filter(is_selected));
        let mut seen_ids = HashSet::new();
        entries.reverse();
        entries.retain(|(_, id)| id.is_empty() || seen_ids.insert(id.clone()));
        entries.reverse();
        Ok(entries)
    }

    /// Returns the entries of all pages, and the `is_complete` of the last one.
    fn read_repository_pages(&self, first_path: &str) -> Result<(Vec<(RepositoryName, String)>, bool)> {
        #[derive(Deserialize)]
        struct Page {
            repositories: Vec<String>,
            ids: Vec<Option<String>>,
            next_start_after: Option<String>,
            /// Earlier releases omit it.
            #[serde(default)]
            is_complete: bool,
        }
        let (mut ids, mut cursor) = (Vec::new(), String::new());
        loop {
            let page: Page = self.get_json(&format!("{first_path}{cursor}"))?;
            for (name, id) in page.repositories.iter().zip(page.ids) {
                ids.push((RepositoryName::parse_str(name)?, id.unwrap_or_default()));
            }
            let Some(start_after) = page.next_start_after else { return Ok((ids, page.is_complete)) };
            cursor = format!("&start_after={start_after}");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{self, BufRead, BufReader, Write};
    use std::net::TcpListener;

    use ureq::SendBody;

    use super::*;

    struct UnreachableReader;

    impl io::Read for UnreachableReader {
        fn read(&mut self, _buffer: &mut [u8]) -> io::Result<usize> {
            Err(io::ErrorKind::HostUnreachable.into())
        }
    }

    #[test]
    fn only_a_failed_connection_attempt_is_a_refusal() {
        let client = Client::new(refquorum_client::create_agent(None).unwrap(), Vec::new(), "token".into());
        let is_refusal = |url: &str| {
            let (request, body) = (Request::post(url), SendBody::from_owned_reader(UnreachableReader));
            let error = client.exchange_bytes(url, request, body, None).unwrap_err();
            error.downcast_ref::<RequestError>().unwrap().is_refusal()
        };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        assert!(!is_refusal(&url), "the headers were sent on an established connection");
        drop(listener);
        assert!(is_refusal(&url));
    }

    #[test]
    fn slow_read_leaves_a_paused_node_and_outlasts_its_first_timeout() {
        let [paused_listener, slow_listener] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let urls = [&paused_listener, &slow_listener]
            .map(|listener| format!("http://{}", listener.local_addr().unwrap()));
        let first_timeout = Duration::from_millis(200);
        std::thread::spawn(move || {
            for mut stream in slow_listener.incoming().map(Result::unwrap) {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                std::thread::sleep(first_timeout * 3 / 2);
                drop(stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n7"));
            }
        });
        let client = Client::new(refquorum_client::create_agent(None).unwrap(), urls.into(), "token".into());
        assert_eq!(client.get_slow_json::<u8>("", first_timeout).unwrap(), 7);
    }
}
