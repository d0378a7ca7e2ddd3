//! An authenticated request, as the handlers see it.

use std::borrow::Cow;
use std::fmt::Display;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderName, HeaderValue};
use percent_encoding::percent_decode_str;
use refquorum_cluster::{Credential, LostNodes, Repository, Writer};
use refquorum_git::upload_pack::ProtocolVersion;
use refquorum_types::RepositoryName;
use serde::de::DeserializeOwned;

use crate::connection::ConnectionState;
use crate::error::{Error, Result};
use crate::error_message::format_message;
use crate::route::find_parameter;
use crate::state::Server;
use crate::token::{Claims, redact_tokens};

pub(crate) const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("x-request-id");
pub(crate) const GIT_PROTOCOL_HEADER: HeaderName = HeaderName::from_static("git-protocol");
/// Starts the message of a parser error, which can quote any value of the body.
pub(crate) const INVALID_JSON_PREFIX: &str = "invalid JSON body";
/// Bounds the attempts of a request whose repository keeps being renamed or deleted.
pub(crate) const MAX_ATTEMPT_COUNT: usize = 3;
/// The milliseconds for which a proxied long poll has already waited.
pub(crate) const WAITED_TIME_HEADER: HeaderName = HeaderName::from_static("refquorum-waited-milliseconds");

#[derive(Clone, Copy)]
pub(crate) enum Origin<'a> {
    Client(&'a ConnectionState),
    Peer { hop_count: u8 },
}

/// Identifies a request in the response headers and in the logs of every node that it passes.
#[derive(Clone, Copy)]
pub(crate) struct RequestId([u8; 16]);

impl RequestId {
    pub fn generate_new() -> Self {
        let value: u64 = rand::random();
        Self(std::array::from_fn(|index| b"0123456789abcdef"[(value >> (4 * index)) as usize & 15]))
    }

    pub fn parse_bytes(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().filter(|_| bytes.iter().all(u8::is_ascii_hexdigit)).map(Self)
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a request id is hexadecimal")
    }

    pub fn to_header_value(self) -> HeaderValue {
        HeaderValue::from_bytes(&self.0).expect("a request id is hexadecimal")
    }
}

/// What decides whether a request continues on another node. The response to a peer reports it.
#[derive(Default)]
pub(crate) struct Failover {
    pub lost_nodes: LostNodes,
    /// The request has had no effect, and another replica may be able to serve it.
    pub is_refused: AtomicBool,
    /// A write with a receipt has succeeded. The status of a push does not tell that.
    pub has_succeeded: AtomicBool,
}

pub(crate) struct Call<'a> {
    pub server: &'a Arc<Server>,
    pub head: &'a Parts,
    pub claims: &'a Arc<Claims>,
    pub request_id: RequestId,
    /// The number of other nodes that the request has passed.
    pub hop_count: u8,
    pub failover: &'a Failover,
    /// Skips the expiry checks on a node that a peer has called, and once the commands of a push have arrived.
    pub credential: Credential,
    pub received_at: Instant,
    /// The decompressed body. It is empty for a push, which reads its body itself.
    pub body: Bytes,
}

/// Decodes a part of a path or a query exactly once. `+` stays `+`, because no ref name has a space.
pub(crate) fn decode_component(component: &str) -> Cow<'_, [u8]> {
    percent_decode_str(component).into()
}

pub(crate) fn parse_repository_name(component: &str) -> Result<RepositoryName> {
    RepositoryName::parse_str(&percent_decode_str(component).decode_utf8_lossy())
        .map_err(|error| Error::from_not_found("repository_not_found", error))
}

/// Returns a success or a rejection only if `repository` has its name. A cached name may belong to an earlier
/// repository, with other settings and tokens, in which case this fails with `Moved`.
pub(crate) async fn confirm_answer<T>(repository: &Repository, result: Result<T>) -> Result<T> {
    if result.as_ref().err().is_none_or(Error::is_rejection) {
        repository.confirm_root().await?;
    }
    result
}

/// See [`Repository::redirect_after_damage`].
pub(crate) fn redirect_after_damage<T>(repository: &Repository, result: Result<T>) -> Result<T> {
    result.map_err(|error| match error {
        Error::Cluster(error) => repository.redirect_after_damage(error).into(),
        error => error,
    })
}

impl Call<'_> {
    /// Opens the local replica, and confirms with a majority that it has the name and that the token is valid.
    pub async fn open_repository(&self, name: &RepositoryName) -> Result<Repository> {
        let repository = self.open_cached_repository(name).await?;
        repository.confirm_root().await?;
        self.confirm_expiry().await.map(|()| repository)
    }

    /// Like [`Self::open_repository`], but a called replica that is behind does not pass the request to another one.
    pub async fn open_called_replica(&self, name: &RepositoryName) -> Result<Repository> {
        let repository = self.open_cached_repository(name).await?;
        repository.confirm_local_root().await?;
        self.confirm_expiry().await.map(|()| repository)
    }

    /// Opens the local replica that this node last knew under `name`, if the token is for it. Reads and updates
    /// confirm the name themselves. Pass the result of the request to [`confirm_answer`].
    pub async fn open_cached_repository(&self, name: &RepositoryName) -> Result<Repository> {
        let repository = self.server.cluster.repositories.open_repository(name, self.hop_count).await?;
        match self.claims.check_key(&repository.get_token_key()) {
            Ok(()) => Ok(repository),
            Err(error) => confirm_answer(&repository, Err(error)).await,
        }
    }

    /// Like [`Self::check_token`], but proves that the token has not expired. After a barrier, it rarely waits.
    pub async fn confirm_expiry(&self) -> Result<()> {
        Ok(self.server.cluster.context.confirm_credential(self.credential).await?)
    }

    /// Returns what an update of refs needs to know of this request.
    pub fn build_writer(&self) -> Writer {
        let mut writer = Writer::new(self.credential, self.head.extensions.get().copied());
        writer.is_admin = self.claims.is_admin();
        if !writer.is_admin {
            writer.set_write_prefixes(self.claims.get_write_scope().iterate_prefixes());
        }
        writer
    }

    /// Returns the time since the first node received the request.
    pub fn get_waited_time(&self) -> Duration {
        let header = self.head.headers.get(WAITED_TIME_HEADER).filter(|_| self.hop_count > 0);
        let milliseconds = header.and_then(|value| value.to_str().ok()?.parse().ok());
        Duration::from_millis(milliseconds.unwrap_or(0)) + self.received_at.elapsed()
    }

    pub fn parse_parameter<T: FromStr<Err: Display>>(&self, name: &str) -> Result<Option<T>> {
        let parse_value = |value| {
            let reject_value = |reason: &dyn Display| {
                Error::from_invalid(format_args!(
                    "query parameter {name}={:.100}: {reason}",
                    redact_tokens(value)
                ))
            };
            let text = percent_decode_str(value).decode_utf8().map_err(|error| reject_value(&error))?;
            text.parse().map_err(|error| reject_value(&error))
        };
        find_parameter(self.head.uri.query(), name).map(parse_value).transpose()
    }

    /// Parses the parameter `limit`, which is between 1 and `max_limit`.
    pub fn parse_limit(&self, default_limit: usize, max_limit: usize) -> Result<usize> {
        let limit = self.parse_parameter("limit")?.unwrap_or(default_limit);
        match (1..=max_limit).contains(&limit) {
            true => Ok(limit),
            false => Err(Error::from_invalid(format_args!("limit={limit}, expected 1 to {max_limit}"))),
        }
    }

    /// Accepts only a body without fields.
    pub async fn check_empty_body(&self) -> Result<()> {
        #[derive(serde::Deserialize)]
        #[serde(deny_unknown_fields)]
        struct EmptyBody {}
        self.parse_json::<Option<EmptyBody>>().await.map(drop)
    }

    /// An empty body counts as `{}`.
    pub async fn parse_json<T: DeserializeOwned + Send + 'static>(&self) -> Result<T> {
        parse_json_body(self.server, self.body.clone()).await
    }
}

pub(crate) async fn parse_json_body<T: DeserializeOwned + Send + 'static>(
    server: &Server,
    body: Bytes,
) -> Result<T> {
    let size = body.len();
    let parse_body = move || {
        let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body).trim_ascii_end();
        // Serde would assign the elements of an array to the fields of a struct.
        if json.trim_ascii_start().starts_with(b"[") {
            return Err(Error::from_invalid("invalid JSON body: expected an object, not an array"));
        }
        serde_json::from_slice(if json.is_empty() { b"{}" } else { json }).map_err(|error| {
            let message = redact_tokens(&format_message(format_args!("{INVALID_JSON_PREFIX}: {error}")));
            if error.is_data() { Error::from_invalid(message) } else { Error::from_malformed(message) }
        })
    };
    server.blocking_tasks.run_sized_task(size, parse_body).await
}

pub(crate) fn get_protocol_version(call: &Call<'_>) -> ProtocolVersion {
    ProtocolVersion::from_header(call.head.headers.get(GIT_PROTOCOL_HEADER).map(|value| value.as_bytes()))
}
