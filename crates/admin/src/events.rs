//! The `events` command.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use refquorum_config::{FileAccess, replace_file};
use refquorum_types::RepositoryName;
use serde::Deserialize;
use serde_json::Value;

use crate::client::{Client, RequestError};
use crate::connection::ConnectionArguments;
use crate::output::Output;

const WAIT_SECONDS: u64 = 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Without `--follow`, the command fails after this time with neither an event nor the end of the feed.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct EventsArguments {
    /// [default: all repositories that the token may read]
    #[arg(value_name = "OWNER/NAME", value_parser = RepositoryName::parse_str)]
    repository: Option<RepositoryName>,
    /// Wait for further events, also through outages
    #[arg(short, long)]
    follow: bool,
    /// Print the events after this cursor [default: the present position]
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    /// Resume from the cursor in this file if it exists, and store the next one there after each printed page
    #[arg(long, value_name = "FILE", conflicts_with = "cursor")]
    cursor_file: Option<PathBuf>,
    /// Print each event as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Deserialize)]
struct Page {
    events: Vec<Value>,
    next_cursor: String,
    /// Absent in the response of a node of release 0.7.0.
    is_end: Option<bool>,
}

fn read_cursor_file(path: &Path) -> Result<Option<String>> {
    match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            // The file may be on an unmounted volume, and a start at the present position would skip events.
            std::fs::metadata(std::path::absolute(path)?.parent().unwrap_or(path))
                .with_context(|| format!("cannot access the directory of {}", path.display()))?;
            Ok(None)
        }
        result => Ok(Some(result.with_context(|| format!("cannot read {}", path.display()))?.trim().into())),
    }
}

fn write_cursor_file(path: &Path, cursor: &str) -> Result<()> {
    Ok(replace_file(path, &format!("{cursor}\n"), FileAccess::Secret)?)
}

fn format_event(event: &Value) -> String {
    let names = ["type", "repository", "ref", "oid", "subject"];
    names.map(|name| event[name].as_str().unwrap_or("-")).join(" ")
}

fn read_page(
    client: &Client,
    repository: Option<&RepositoryName>,
    cursor: Option<&str>,
    wait_seconds: u64,
) -> Result<Page> {
    let mut path = repository.map_or("events".into(), |name| format!("repos/{name}/events"));
    if let Some(cursor) = cursor {
        path +=
            &format!("?cursor={}&wait_seconds={wait_seconds}", utf8_percent_encode(cursor, NON_ALPHANUMERIC));
    }
    client.get_json(&path)
}

fn is_outage(error: &anyhow::Error) -> bool {
    let error = error.downcast_ref::<RequestError>();
    error.is_some_and(|error| error.is_unavailable() || matches!(error, RequestError::Transport { .. }))
}

pub(crate) fn print_events(arguments: EventsArguments) -> Result<()> {
    let (client, output) = (arguments.connection.create_client()?, Output { is_json: arguments.json });
    let mut cursor =
        arguments.cursor_file.as_deref().map_or(Ok(arguments.cursor.clone()), read_cursor_file)?;
    // A wrong URL must fail the command, so the first request is not retried. It therefore does not wait either.
    let (mut retries_outages, mut last_event_at) = (false, Instant::now());
    loop {
        let wait_seconds = if retries_outages { WAIT_SECONDS } else { 0 };
        let Page { events, next_cursor, is_end } =
            match read_page(&client, arguments.repository.as_ref(), cursor.as_deref(), wait_seconds) {
                Err(error) if retries_outages && is_outage(&error) => {
                    eprintln!("warning: {error:#}; retrying");
                    std::thread::sleep(RETRY_DELAY);
                    continue;
                }
                result => result?,
            };
        events.iter().try_for_each(|event| output.print_result(event, format_event(event)))?;
        let is_last = is_end.unwrap_or(events.is_empty()) && !arguments.follow;
        if let Some(path) = &arguments.cursor_file {
            write_cursor_file(path, &next_cursor)
                .with_context(|| format!("cannot write {}", path.display()))?;
        } else if is_last {
            eprintln!("continue with --cursor {next_cursor}");
        }
        if is_last {
            return Ok(());
        }
        if !events.is_empty() {
            last_event_at = Instant::now();
        }
        ensure!(
            arguments.follow || last_event_at.elapsed() < PROGRESS_TIMEOUT,
            "the feed has had neither an event nor its end for {PROGRESS_TIMEOUT:?}; continue with --cursor {next_cursor}"
        );
        (cursor, retries_outages) = (Some(next_cursor), arguments.follow);
    }
}
