//! The event feeds of the cluster and of one repository.

use std::time::Duration;

use http::StatusCode;
use refquorum_cluster::{EventKind, EventPage, Repository};
use serde::Serialize;
use utoipa::ToSchema;

use super::{confirm_error, parse_wait_time};
use crate::call::Call;
use crate::error::Result;
use crate::response::{Response, build_json_response};
use crate::route::AdminRoute;

#[derive(Serialize, ToSchema)]
struct EventList {
    events: Vec<Event>,
    /// Valid on every node, for `event_retention`. It has at most 4 KiB.
    next_cursor: String,
}

#[derive(Serialize, ToSchema)]
struct Event {
    /// `ref`, `repository_created`, `repository_renamed`, `repository_deleted` or `repository_undeleted`.
    r#type: &'static str,
    /// The name after the change.
    repository: String,
    /// The name before a rename.
    #[serde(skip_serializing_if = "Option::is_none")]
    previous_repository: Option<String>,
    #[schema(required)]
    r#ref: Option<String>,
    /// Null after a deletion.
    #[schema(required)]
    oid: Option<String>,
    /// Rises with each change of the ref, or for the other types, of the repository's name or state.
    version: u64,
    /// Versions compare only within one incarnation. It changes when a repository is created again or recovered.
    incarnation: String,
    /// That of the token that made the change.
    #[schema(required)]
    subject: Option<String>,
}

fn convert_event(event: &refquorum_cluster::Event) -> Event {
    let previous_repository = match &event.kind {
        EventKind::RepositoryRenamed { previous_name } => Some(previous_name.to_string()),
        _ => None,
    };
    Event {
        r#type: event.kind.get_name(),
        repository: event.repository_name.to_string(),
        previous_repository,
        r#ref: event.ref_name.as_ref().map(ToString::to_string),
        oid: event.oid.map(|oid| oid.to_string()),
        version: event.version,
        incarnation: event.format_incarnation(),
        subject: event.subject.as_deref().map(String::from),
    }
}

fn build_list_response(page: &EventPage) -> Response {
    let events = page.events.iter().map(convert_event).collect();
    build_json_response(StatusCode::OK, &EventList { events, next_cursor: page.next_cursor.to_string() })
}

/// A shutdown ends the wait.
async fn read_events(call: &Call<'_>, repository: Option<&Repository>) -> Result<EventPage> {
    let (cursor, timeout) = (call.parse_parameter("cursor")?, parse_wait_time(call)?.unwrap_or_default());
    let (feed, repository) = (&call.server.cluster.events, repository.map(Repository::get_id));
    if let Some(mut guard) = call.server.shutdown.create_guard() {
        tokio::select! {
            page = feed.read_events(repository, Option::clone(&cursor), timeout) => return Ok(page?),
            () = guard.wait_for_shutdown() => {}
        }
    }
    Ok(feed.read_events(repository, cursor, Duration::ZERO).await?)
}

/// Read the events of all repositories. Needs the operation `read` for all owners.
#[utoipa::path(get, path = "/events", params(
    ("cursor" = Option<String>, Query, description = "The previous `next_cursor`. Without it, the response has no events and the present position"),
    ("wait_seconds" = Option<u32>, Query, description = "Wait up to this long, at most 300, for the first event"),
), responses(
    (status = 200, description = "One page", body = EventList),
    (status = 410, description = "The cursor has expired"),
))]
pub(crate) async fn read_cluster_events(call: &Call<'_>) -> Result<Response> {
    let page = read_events(call, None).await?;
    call.confirm_admin_token(AdminRoute::ReadEvents).await?;
    Ok(build_list_response(&page))
}

/// Read the events of one repository.
#[utoipa::path(get, path = "/repos/{owner}/{name}/events", params(
    ("cursor" = Option<String>, Query, description = "The previous `next_cursor`. Without it, the response has no events and the present position"),
    ("wait_seconds" = Option<u32>, Query, description = "Wait up to this long, at most 300, for the first event"),
), responses(
    (status = 200, description = "One page", body = EventList),
    (status = 410, description = "The cursor has expired, or belongs to an earlier repository with this name"),
))]
pub(crate) async fn read_repository_events(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    // The reads prove that the repository has this name before the wait and after it, and reveal revocations.
    repository.read_refs([]).await?;
    call.check_token()?;
    match read_events(call, Some(repository)).await {
        Ok(page) => Ok(repository.confirm_name().await.map(|()| build_list_response(&page))?),
        Err(error) => Err(confirm_error(repository, error).await),
    }
}
