//! The event feeds of the cluster and of one repository.

use std::time::Duration;

use refquorum_cluster::{EventCursor, EventPage, Repository};
use serde::Serialize;
use utoipa::ToSchema;

use super::refs::{MAX_WAIT_SECONDS, refuse_proxied_wait};
use crate::call::Call;
use crate::error::{Error, Result};
use crate::response::{JSON_TYPE, Response, build_ok_response};

#[derive(Serialize, ToSchema)]
struct EventList<'a> {
    events: Vec<Event<'a>>,
    /// Opaque, and valid on every node for at least `event_retention`.
    next_cursor: String,
    /// Whether the consumer now has every change that was acknowledged before this request. It can be false for the last
    /// page of a long poll.
    is_end: bool,
}

#[derive(Serialize, ToSchema)]
struct Event<'a> {
    /// `ref`, `repository_created`, `repository_renamed`, `repository_deleted`, `repository_undeleted` or
    /// `repository_changed`.
    r#type: &'static str,
    /// The name after the change.
    repository: &'a str,
    /// The name before a rename.
    #[serde(skip_serializing_if = "Option::is_none")]
    previous_repository: Option<&'a str>,
    #[schema(required)]
    r#ref: Option<&'a str>,
    /// Null after the deletion of the ref.
    #[schema(required)]
    oid: Option<String>,
    /// Rises with each change of the ref, within one `incarnation`.
    version: u64,
    /// Changes when a repository of this name is created again, or is recovered.
    incarnation: String,
    /// That of the token that made the change.
    #[schema(required)]
    subject: Option<&'a str>,
}

fn convert_event(event: &refquorum_cluster::Event) -> Event<'_> {
    Event {
        r#type: event.get_kind().as_str(),
        repository: event.repository_name.as_ref().expect("each event of a page has a name").as_str(),
        previous_repository: event.previous_name.as_ref().map(|name| name.as_str()),
        r#ref: event.get_ref_name().map(|name| name.as_str()),
        oid: event.oid.map(|oid| oid.to_string()),
        version: event.get_version(),
        incarnation: format!("{:032x}", event.compute_incarnation()),
        subject: event.subject.as_deref(),
    }
}

/// Calls `read_page` with the cursor and the remaining wait time of `call`. A shutdown ends the wait.
async fn wait_for_page<F: Future<Output = refquorum_cluster::Result<EventPage>>>(
    call: &Call<'_>,
    read_page: impl Fn(Option<EventCursor>, Duration) -> F,
) -> Result<EventPage> {
    let cursor: Option<EventCursor> = call.parse_parameter("cursor")?;
    let wait_seconds = call.parse_parameter("wait_seconds")?.unwrap_or(0);
    if wait_seconds > MAX_WAIT_SECONDS {
        return Err(Error::from_invalid(format_args!(
            "wait_seconds={wait_seconds} exceeds {MAX_WAIT_SECONDS}"
        )));
    }
    let timeout = Duration::from_secs(wait_seconds).saturating_sub(call.get_waited_time());
    if let Some(mut guard) = call.server.shutdown.create_guard() {
        tokio::select! {
            page = read_page(cursor.clone(), timeout) => return Ok(page?),
            () = guard.wait_for_shutdown() => {}
        }
    }
    refuse_proxied_wait(call)?;
    Ok(read_page(cursor, Duration::ZERO).await?)
}

fn build_page_response(call: &Call<'_>, page: &EventPage) -> Result<Response> {
    let list = EventList {
        events: page.events.iter().map(convert_event).collect(),
        next_cursor: page.next_cursor.to_string(),
        is_end: page.is_end(),
    };
    let body = serde_json::to_vec(&list).expect("a page is valid JSON");
    Ok(build_ok_response(JSON_TYPE, call.server.budgets.request_memory.reserve_response(body.into())?))
}

/// Read the events of all repositories that the token may read.
#[utoipa::path(get, path = "/events", params(
    ("cursor" = Option<String>, Query, description = "The previous `next_cursor`. Without it, the response has no events and the present position"),
    ("wait_seconds" = Option<u32>, Query, description = "Wait up to this long, at most 300, for the first event"),
), responses(
    (status = 200, description = "One page", body = EventList),
    (status = 410, description = "The cursor has expired"),
))]
pub(crate) async fn read_cluster_events(call: &Call<'_>) -> Result<Response> {
    let (events, owners) = (&call.server.cluster.events, call.claims.get_owners());
    let page = wait_for_page(call, |cursor, timeout| {
        events.read_cluster_events(cursor, timeout, owners.map(Vec::from))
    })
    .await?;
    // The token may have been revoked during the wait.
    call.confirm_token(None).await?;
    build_page_response(call, &page)
}

/// Read the events of one repository.
#[utoipa::path(get, path = "/repos/{owner}/{name}/events", params(
    ("cursor" = Option<String>, Query, description = "The previous `next_cursor`. Without it, the response has no events and the present position"),
    ("wait_seconds" = Option<u32>, Query, description = "Wait up to this long, at most 300, for the first event"),
), responses(
    (status = 200, description = "One page", body = EventList),
    (status = 410, description = "The cursor has expired, or belongs to an earlier repository of this name"),
))]
pub(crate) async fn read_repository_events(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let events = &call.server.cluster.events;
    let page =
        wait_for_page(call, |cursor, timeout| events.read_repository_events(repository, cursor, timeout))
            .await?;
    build_page_response(call, &page)
}
