//! The `repo history` command.

use std::num::NonZeroUsize;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use refquorum_types::{RefName, RepositoryName};
use serde::{Deserialize, Serialize};

use crate::client::Client;
use crate::output::Output;
use crate::repository::NameArgument;

const PAGE_SIZE: usize = 250;

#[derive(clap::Args)]
pub struct HistoryArguments {
    #[command(flatten)]
    repository: NameArgument,
    /// A full name, such as refs/heads/main
    #[arg(value_name = "REF", value_parser = |text: &str| RefName::parse_bytes(text.as_bytes()))]
    ref_name: RefName,
    /// Print at most this many changes [default: all]
    #[arg(long, value_name = "COUNT")]
    limit: Option<NonZeroUsize>,
    /// Append the id and the subject of the token to each line, and list those of a batch of landings below it. The JSON output always has them
    #[arg(long)]
    show_tokens: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Change {
    pub old_oid: Option<String>,
    new_oid: Option<String>,
    unix_milliseconds: u64,
    token_id: Option<String>,
    subject: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    landings: Vec<BatchLanding>,
}

#[derive(Serialize, Deserialize)]
struct BatchLanding {
    oid: String,
    token_id: String,
    subject: Option<String>,
}

#[derive(Deserialize)]
struct Page {
    changes: Vec<Change>,
    next_cursor: Option<String>,
}

/// Passes up to `limit` changes of a ref to `visit_change`, newest first.
pub(crate) fn read_history(
    client: &Client,
    name: &RepositoryName,
    ref_name: &str,
    limit: usize,
    mut visit_change: impl FnMut(&Change) -> Result<()>,
) -> Result<()> {
    let path = format!("repos/{name}/history/{}", utf8_percent_encode(ref_name, NON_ALPHANUMERIC));
    let (mut remaining_count, mut cursor_parameter) = (limit, Some(String::new()));
    while let Some(parameter) = cursor_parameter.filter(|_| remaining_count > 0) {
        let page: Page =
            client.get_json(&format!("{path}?limit={}{parameter}", remaining_count.min(PAGE_SIZE)))?;
        page.changes.iter().try_for_each(&mut visit_change)?;
        remaining_count = remaining_count.saturating_sub(page.changes.len());
        cursor_parameter = page.next_cursor.map(|cursor| format!("&cursor={cursor}"));
    }
    Ok(())
}

pub(crate) fn print_history(client: &Client, output: Output, arguments: &HistoryArguments) -> Result<()> {
    let limit = arguments.limit.map_or(usize::MAX, NonZeroUsize::get);
    read_history(client, &arguments.repository.name, arguments.ref_name.as_str(), limit, |change| {
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(change.unix_milliseconds);
        let time = humantime::format_rfc3339_millis(time);
        let [old_oid, new_oid, token_id, subject] =
            [&change.old_oid, &change.new_oid, &change.token_id, &change.subject]
                .map(|text| text.as_deref().unwrap_or("-"));
        let mut suffix = String::new();
        if arguments.show_tokens {
            suffix = format!(" {token_id} {subject}");
            for BatchLanding { oid, token_id, subject } in &change.landings {
                suffix += &format!("\n  {oid} {token_id} {}", subject.as_deref().unwrap_or("-"));
            }
        }
        output.print_result(change, format_args!("{time} {old_oid} {new_oid}{suffix}"))
    })
}
