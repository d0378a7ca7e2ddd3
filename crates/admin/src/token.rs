//! The `token` commands.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use refquorum_types::RepositoryName;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use ureq::http::Method;

use crate::client::Client;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Print a new token for one repository; its id and expiry go to standard error
    Issue {
        #[arg(value_name = "OWNER/NAME", value_parser = RepositoryName::parse_str)]
        repository: RepositoryName,
        /// A full ref name, or a prefix that ends in `*`. Repeatable. Without it, the token writes no ref
        #[arg(long = "write", value_name = "PATTERN")]
        write_patterns: Vec<String>,
        /// A pattern of the branches on which the token may land changes without writing them. Repeatable
        #[arg(long = "land", value_name = "PATTERN")]
        land_patterns: Vec<String>,
        /// Push on one connection instead of two. Only for direct connections and TCP load balancers
        #[arg(long)]
        single_connection: bool,
        #[command(flatten)]
        options: IssueOptions,
        /// The full oid of a commit that the client has. Pushes then omit all that it reaches
        #[arg(long, value_name = "OID")]
        base_oid: Option<String>,
    },
    /// Print a new token for all repositories of some owners; its id and expiry go to standard error
    IssueService {
        /// An owner, or `*` for all. Repeatable
        #[arg(long = "owner", value_name = "OWNER", required = true)]
        owners: Vec<String>,
        /// Any of read, write, issue_tokens, create, rename, configure and delete
        #[arg(long, value_name = "OPERATION,...", value_delimiter = ',', required = true)]
        operations: Vec<String>,
        #[command(flatten)]
        options: IssueOptions,
    },
    /// Revoke the tokens on standard input, one per line, or the token with the given id
    Revoke {
        /// The id that `token issue` printed
        #[arg(long)]
        id: Option<String>,
    },
}

#[derive(clap::Args)]
pub struct IssueOptions {
    /// How long the token is valid
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = humantime::parse_duration)]
    ttl: Duration,
    /// Names the holder in the ref history, in events and in the audit log
    #[arg(long, value_name = "TEXT")]
    subject: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct IssuedToken {
    token: String,
    id: String,
    /// Unix seconds.
    expires_at: u32,
}

pub(crate) fn run_token_command(client: &Client, output: Output, command: TokenCommand) -> Result<()> {
    match command {
        TokenCommand::Issue {
            repository,
            write_patterns,
            land_patterns,
            single_connection,
            options,
            base_oid,
        } => {
            let mut request =
                json!({"repository": repository, "write": write_patterns, "base_oid": base_oid});
            // Release 0.6.0 rejects the fields that it does not know.
            if !land_patterns.is_empty() {
                request["land"] = land_patterns.into();
            }
            if single_connection {
                request["single_connection"] = true.into();
            }
            issue_token(client, output, "tokens", request, options)
        }
        TokenCommand::IssueService { owners, operations, options } => issue_token(
            client,
            output,
            "tokens/service",
            json!({"owners": owners, "operations": operations}),
            options,
        ),
        TokenCommand::Revoke { id: Some(id) } => {
            client.call_api::<Value>(Method::POST, "tokens/revoke", &json!({"id": id}))?;
            output.print_result(&json!({"is_revoked": true}), "revoked the token")
        }
        TokenCommand::Revoke { id: None } => revoke_input_tokens(client, output),
    }
}

fn issue_token(
    client: &Client,
    output: Output,
    path: &str,
    mut request: Value,
    options: IssueOptions,
) -> Result<()> {
    request["ttl_seconds"] = options.ttl.as_secs().into();
    if let Some(subject) = options.subject {
        request["subject"] = subject.into();
    }
    let issued: IssuedToken = client.call_api(Method::POST, path, &request)?;
    if !output.is_json {
        let expiry = UNIX_EPOCH + Duration::from_secs(issued.expires_at.into());
        eprintln!("id {}, expires {}", issued.id, humantime::format_rfc3339(expiry));
    }
    output.print_result(&issued, &issued.token)
}

/// A failure does not keep the later tokens from being revoked.
fn revoke_input_tokens(client: &Client, output: Output) -> Result<()> {
    let input = std::io::read_to_string(std::io::stdin())?;
    let lines = input.trim_start_matches('\u{feff}').lines().map(str::trim);
    let tokens: Vec<(usize, &str)> = (1..).zip(lines).filter(|(_, token)| !token.is_empty()).collect();
    ensure!(!tokens.is_empty(), "expected --id, or a token on standard input");
    let revoke_token = |(line_number, token): &(usize, &str)| {
        let result = client.call_api::<Value>(Method::POST, "tokens/revoke", &json!({"token": token}));
        result.err().map(|error| format!("line {line_number}: {error:#}"))
    };
    let failures: Vec<_> = tokens.iter().filter_map(revoke_token).collect();
    ensure!(
        failures.is_empty(),
        "{} of {} revocations failed: {}",
        failures.len(),
        tokens.len(),
        failures.join("; ")
    );
    let subject = if tokens.len() == 1 { "the token".into() } else { format!("{} tokens", tokens.len()) };
    output.print_result(&json!({"is_revoked": true}), format_args!("revoked {subject}"))
}
