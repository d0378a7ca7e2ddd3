//! The `token` commands.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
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
        /// A full ref name, or a prefix that ends in `*`. Repeatable. Without it, the token is read-only
        #[arg(long = "write", value_name = "PATTERN")]
        write_patterns: Vec<String>,
        /// How long the token is valid
        #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = humantime::parse_duration)]
        ttl: Duration,
        /// The full oid of a commit that the client has. Pushes then omit all that it reaches
        #[arg(long, value_name = "OID")]
        base_oid: Option<String>,
    },
    /// Revoke the token on standard input, or the token with the given id
    Revoke {
        /// The id that `token issue` printed
        #[arg(long)]
        id: Option<String>,
    },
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
        TokenCommand::Issue { repository, write_patterns, ttl, base_oid } => {
            let request = json!({
                "repository": repository,
                "write": write_patterns,
                "ttl_seconds": ttl.as_secs(),
                "base_oid": base_oid,
            });
            let issued: IssuedToken = client.call_api(Method::POST, "tokens", &request)?;
            if !output.is_json {
                let expiry = UNIX_EPOCH + Duration::from_secs(issued.expires_at.into());
                eprintln!("id {}, expires {}", issued.id, humantime::format_rfc3339(expiry));
            }
            output.print_result(&issued, &issued.token)
        }
        TokenCommand::Revoke { id } => {
            let request = match id {
                Some(id) => json!({"id": id}),
                None => {
                    let line = std::io::stdin().lines().next();
                    json!({"token": line.context("expected --id, or a token on standard input")??.trim()})
                }
            };
            client.call_api::<Value>(Method::POST, "tokens/revoke", &request)?;
            output.print_result(&json!({"is_revoked": true}), "revoked the token")
        }
    }
}
