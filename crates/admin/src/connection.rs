//! Finds the cluster's URLs, the admin token and the trusted certificates.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use refquorum_client::create_agent;
use refquorum_config::{TokenKeys, read_text};
use refquorum_dev::DevCluster;
use ureq::http::Uri;

use crate::client::Client;

const DEFAULT_DEV_DIRECTORY: &str = ".refquorum";

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub(crate) struct ConnectionArguments {
    /// Base URLs of nodes or load balancers; a refused request goes to the next [env: REFQUORUM_URL]
    #[arg(long = "url", value_name = "URL,URL...", global = true)]
    urls: Option<String>,
    /// File that holds an admin token; without it, the token is $REFQUORUM_TOKEN
    #[arg(long, value_name = "FILE", global = true, env = "REFQUORUM_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// The nodes' token key file, which `cluster declare-lost`, `cluster recover --accept-data-loss` and
    /// `cluster divergence resolve system` need
    #[arg(long, value_name = "FILE", global = true)]
    token_key_file: Option<PathBuf>,
    /// Certificates that HTTPS trusts instead of the system's
    #[arg(long, value_name = "FILE", global = true, env = "REFQUORUM_CA_FILE")]
    ca_file: Option<PathBuf>,
    /// Permit http:// on an address other than loopback, which sends the token unencrypted
    #[arg(long, global = true)]
    allow_plain_http: bool,
    /// Use the URLs and the token of this `dev up` cluster [default without a URL: .refquorum]
    #[arg(long = "dir", value_name = "DIR", global = true, conflicts_with = "urls")]
    directory: Option<PathBuf>,
}

impl ConnectionArguments {
    pub fn create_client(self) -> Result<Client> {
        let urls = self.urls.or_else(|| std::env::var("REFQUORUM_URL").ok());
        let (urls, token, dev_keys, dev_ca_file) = match (self.directory, urls) {
            (Some(directory), _) => describe_dev_cluster(&directory)?,
            (None, Some(urls)) => {
                let parse_url = |url| parse_base_url(url, self.allow_plain_http);
                (
                    urls.split(',').map(parse_url).collect::<Result<_>>()?,
                    read_token(self.token_file.as_deref())?,
                    None,
                    None,
                )
            }
            (None, None) => describe_dev_cluster(Path::new(DEFAULT_DEV_DIRECTORY))
                .context("no cluster is selected: pass --url or --dir, or set REFQUORUM_URL")?,
        };
        let ca_file = self.ca_file.or(dev_ca_file);
        let mut client = Client::new(create_agent(ca_file.as_deref())?, urls, token);
        client.token_keys =
            self.token_key_file.map(|path| TokenKeys::load_file(&path)).transpose()?.or(dev_keys);
        Ok(client)
    }
}

/// The URLs, the admin token, the token keys and the CA file of a local cluster.
type DevConnection = (Vec<String>, String, Option<TokenKeys>, Option<PathBuf>);

fn describe_dev_cluster(directory: &Path) -> Result<DevConnection> {
    let cluster = DevCluster::new(directory);
    let description = cluster.read_description()?;
    let running_nodes = description.nodes.into_iter().filter(|node| node.pid.is_some());
    let urls: Vec<_> = running_nodes.map(|node| node.url).collect();
    ensure!(!urls.is_empty(), "no node of the cluster in {} is running", directory.display());
    let token_keys = TokenKeys::load_file(&cluster.get_token_key_file()).ok();
    Ok((urls, description.admin_token, token_keys, description.ca_file))
}

fn read_token(token_file: Option<&Path>) -> Result<String> {
    let text = match token_file {
        Some(path) => read_text(path)?,
        None => std::env::var("REFQUORUM_TOKEN")
            .ok()
            .context("no token: pass --token-file or set REFQUORUM_TOKEN")?,
    };
    let token = text.trim();
    ensure!(
        !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "invalid token: expected one line of ASCII characters without spaces"
    );
    Ok(token.into())
}

fn parse_base_url(text: &str, allows_plain_http: bool) -> Result<String> {
    ensure!(!text.contains('@'), "a URL must not contain credentials: pass --token-file instead");
    let url = text.trim().trim_end_matches('/');
    let uri = url.parse::<Uri>().ok().filter(|uri| matches!(uri.scheme_str(), Some("http" | "https")));
    let uri =
        uri.with_context(|| format!("invalid URL {url:?}: expected https://HOST or https://HOST:PORT"))?;
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback =
        host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback());
    ensure!(
        uri.scheme_str() == Some("https") || is_loopback || allows_plain_http,
        "{url} would receive the token unencrypted: use https://, or pass --allow-plain-http"
    );
    Ok(url.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_plain_http_only_on_loopback() {
        let cases = [
            (" https://git.example.com/ ", false, Ok("https://git.example.com")),
            ("http://127.0.0.2:7101", false, Ok("http://127.0.0.2:7101")),
            ("http://[::1]:7101", false, Ok("http://[::1]:7101")),
            ("http://git.example.com", true, Ok("http://git.example.com")),
            ("http://git.example.com", false, Err("unencrypted")),
            ("git.example.com:443", false, Err("expected https://HOST")),
            ("https://user:secret@git.example.com", false, Err("must not contain credentials")),
        ];
        for (text, allows_plain_http, expected) in cases {
            match (parse_base_url(text, allows_plain_http).map_err(|error| error.to_string()), expected) {
                (Ok(actual), Ok(expected)) => assert_eq!(actual, expected),
                (Err(actual), Err(expected)) => {
                    assert!(actual.contains(expected) && !actual.contains("secret"), "{actual}")
                }
                (actual, _) => panic!("text={text:?}, actual={actual:?}"),
            }
        }
    }
}
