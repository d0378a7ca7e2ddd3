//! Sends an atomic push of an exported pack, or of one that `git pack-objects` writes.
//!
//! `git push` over HTTP takes time quadratic in the number of refs; see `journal/import.md`.

use std::fs::File;
use std::io::{Read, Seek};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use refquorum_git::PackWriter;
use refquorum_git::pkt_line::{Packet, decode_packet, encode_flush, encode_line, trim_line};
use refquorum_types::{ObjectFormat, RepositoryName};
use ureq::SendBody;
use ureq::http::Request;

use super::chain_objects::ExportedPack;
use super::git::{GitCommand, format_revisions};
use crate::client::{Client, RequestError};

/// A push may take this long, plus one second for each `MIN_BYTES_PER_SECOND` of its pack.
const BASE_TIMEOUT: Duration = Duration::from_mins(5);
const MIN_BYTES_PER_SECOND: u64 = 256 << 10;

/// The limits on a whole push, which two smaller pushes may satisfy.
const PUSH_SIZE_LIMITS: [&str; 9] = [
    "max_pack_size",
    "max_object_count",
    "max_expanded_size",
    "max_external_link_count",
    "max_refs_per_push",
    "max_transaction_size",
    "max_request_size",
    "max_command_section_size",
    "memory_budget",
];

/// The rejections that the setting `allow_fsck_errors` may prevent.
const FSCK_REJECTIONS: [&str; 6] = [
    ": invalid blob ",
    ": invalid tree ",
    ": invalid commit ",
    ": invalid tag ",
    " max_gitmodules_size=",
    " max_gitattributes_size=",
];

#[derive(Clone, Copy)]
pub(super) struct RefUpdate<'a> {
    pub name: &'a str,
    pub old_oid: Option<&'a str>,
    pub new_oid: &'a str,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
enum PushError {
    #[error("the push was rejected: {0}")]
    Rejected(String),
    /// The push was refused, or its outcome is unknown.
    #[error("the push failed: {0}")]
    Transient(String),
}

/// Every update states its old oid, so it is safe to repeat a push whose outcome is unknown.
pub(super) fn is_push_retryable(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(PushError::Transient(_)))
        || matches!(
            error.downcast_ref(),
            Some(RequestError::Transport { .. } | RequestError::Status { status: 429 | 500.., .. })
        )
}

pub(super) fn is_rejected_with(error: &anyhow::Error, text: &str) -> bool {
    let is_rejection = matches!(error.downcast_ref(), Some(PushError::Rejected(_)))
        || matches!(error.downcast_ref(), Some(RequestError::Status { status: 400..500, .. }));
    is_rejection && error.to_string().contains(text)
}

pub(super) fn is_push_too_large(error: &anyhow::Error) -> bool {
    PUSH_SIZE_LIMITS.iter().any(|name| is_rejected_with(error, &format!(" {name}=")))
}

pub(super) fn is_fsck_rejection(error: &anyhow::Error) -> bool {
    FSCK_REJECTIONS.iter().any(|text| is_rejected_with(error, text))
}

/// The objects of an import or a restore.
#[derive(Clone, Copy)]
pub(super) enum ObjectSource<'a> {
    Clone(&'a Path),
    Pack(&'a ExportedPack<'a>),
}

impl<'a> ObjectSource<'a> {
    pub fn prepare_clone(self, bar: &ProgressBar) -> Result<&'a Path> {
        match self {
            Self::Clone(clone) => Ok(clone),
            Self::Pack(pack) => pack.extract_objects(bar),
        }
    }
}

pub(super) struct Push<'a> {
    pub client: &'a Client,
    pub url: &'a str,
    pub name: &'a RepositoryName,
    pub object_format: ObjectFormat,
    pub source: ObjectSource<'a>,
    pub bar: &'a ProgressBar,
}

impl Push<'_> {
    fn create_command(&self, subcommand: &'static str, options: &[&str]) -> Result<GitCommand> {
        Ok(GitCommand::new(subcommand, options).with_repository(self.source.prepare_clone(self.bar)?))
    }

    /// Returns the lines that select what `updates` reach, except the history of `remote_oids`.
    fn format_revisions<'a>(
        &self,
        updates: &[RefUpdate],
        remote_oids: impl Iterator<Item = &'a String>,
    ) -> Result<String> {
        format_revisions(
            self.source.prepare_clone(self.bar)?,
            updates.iter().map(|update| update.new_oid),
            remote_oids,
            self.bar,
        )
    }

    /// Returns one line for each commit that `updates` would send, in topological order.
    pub fn list_new_commits<'a>(
        &self,
        updates: &[RefUpdate],
        remote_oids: impl Iterator<Item = &'a String>,
    ) -> Result<String> {
        let command = self.create_command("rev-list", &["--topo-order", "--stdin"])?;
        command.with_input(self.format_revisions(updates, remote_oids)?)?.read_text(self.bar)
    }

    /// Applies `updates`. The pack omits the history of `remote_oids`, which the repository already has.
    pub fn send_updates<'a>(
        &self,
        updates: &[RefUpdate],
        remote_oids: impl Iterator<Item = &'a String>,
        allows_deltas: bool,
    ) -> Result<()> {
        let delta_options: &[_] =
            if allows_deltas { &["--delta-base-offset"] } else { &["--no-reuse-delta", "--window=0"] };
        let pack = self
            .create_command(
                "pack-objects",
                &[&["--revs", "--stdout", "--all-progress"], delta_options].concat(),
            )?
            .with_input(self.format_revisions(updates, remote_oids)?)?
            .write_output(self.bar)?;
        self.send_file(updates, pack)
    }

    /// Applies `updates` with the pack between the position of `file` and its end.
    pub fn send_file(&self, updates: &[RefUpdate], mut file: File) -> Result<()> {
        self.send_pack(updates, file.metadata()?.len() - file.stream_position()?, file)
    }

    /// Applies `updates`, whose objects the repository already has.
    pub fn send_empty_pack(&self, updates: &[RefUpdate]) -> Result<()> {
        let pack = PackWriter::new(self.object_format).finish_pack()?;
        self.send_pack(updates, pack.len() as u64, pack.as_slice())
    }

    fn send_pack(&self, updates: &[RefUpdate], pack_size: u64, pack: impl Read) -> Result<()> {
        let commands = self.encode_commands(updates);
        let request = Request::post(format!("{}/{}.git/git-receive-pack", self.url, self.name))
            .header("Content-Type", "application/x-git-receive-pack-request")
            .header("Content-Length", commands.len() as u64 + pack_size);
        let message_style = self.bar.style();
        self.bar.set_style(ProgressStyle::with_template("{prefix} Uploaded {percent}% {wide_msg}")?);
        self.bar
            .set_message(format!("of {}, which the cluster then checks and replicates", ByteSize(pack_size)));
        self.bar.set_length(pack_size);
        self.bar.set_position(0);
        let mut body = commands.as_slice().chain(self.bar.wrap_read(pack));
        let timeout = BASE_TIMEOUT + Duration::from_secs(pack_size / MIN_BYTES_PER_SECOND);
        let response =
            self.client.exchange_bytes(self.url, request, SendBody::from_reader(&mut body), Some(timeout));
        self.bar.set_style(message_style);
        Ok(check_report(&response?, updates.len())?)
    }

    fn encode_commands(&self, updates: &[RefUpdate]) -> Vec<u8> {
        let zero_oid = self.object_format.to_hash_kind().null().to_string();
        let format = self.object_format.as_str();
        let mut capabilities =
            format!("\0report-status side-band-64k atomic push-options object-format={format}");
        let mut output = Vec::new();
        for RefUpdate { name, old_oid, new_oid } in updates {
            let (old_oid, suffix) = (old_oid.unwrap_or(&zero_oid), std::mem::take(&mut capabilities));
            encode_line(&mut output, format_args!("{old_oid} {new_oid} {name}{suffix}"));
        }
        encode_flush(&mut output);
        // With this push option, the cluster accepts the unordered trees of old history.
        encode_line(&mut output, "import");
        encode_flush(&mut output);
        output
    }
}

/// Returns the payloads before the first flush, or before the first packet that is invalid or incomplete.
fn iterate_payloads(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || match decode_packet(&mut input) {
        Ok(Some(Packet::Data(payload))) => Some(payload),
        _ => None,
    })
}

fn check_report(response: &[u8], update_count: usize) -> Result<(), PushError> {
    let convert_line = |line| String::from_utf8_lossy(trim_line(line)).into_owned();
    let mut report = Vec::new();
    for payload in iterate_payloads(response) {
        match payload {
            [1, data @ ..] => report.extend_from_slice(data),
            [3, message @ ..] => return Err(PushError::Transient(convert_line(message))),
            _ => {}
        }
    }
    let lines: Vec<_> = iterate_payloads(&report).map(convert_line).collect();
    let failures = lines.iter().filter_map(|line| line.strip_prefix("ng ")?.split_once(' '));
    // One ref has the cause, and the others say only that the atomic push failed.
    match failures.min_by_key(|(_, reason)| reason.starts_with("atomic")) {
        Some((_, reason)) if reason.starts_with("overloaded") || reason.starts_with("no quorum") => {
            Err(PushError::Transient(reason.into()))
        }
        Some((name, reason)) => Err(PushError::Rejected(format!("{name}: {reason}"))),
        None if lines.iter().filter(|line| line.starts_with("ok ")).count() == update_count => Ok(()),
        None => Err(PushError::Transient("the report is incomplete".into())),
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use refquorum_git::pkt_line::{Band, KEEPALIVE_PACKET, encode_band};

    use super::*;

    fn encode_response(lines: &[&str]) -> Vec<u8> {
        let (mut report, mut response) = (Vec::new(), KEEPALIVE_PACKET.to_vec());
        lines.iter().for_each(|line| encode_line(&mut report, line));
        report.chunks(7).for_each(|chunk| encode_band(&mut response, Band::Data, chunk));
        response
    }

    #[test]
    fn distinguishes_rejections_from_transient_failures() {
        let cases: [(&[&str], _); 4] = [
            (&["unpack ok", "ok a", "ok b"], Ok(())),
            (&["unpack ok", "ok a"], Err(PushError::Transient("the report is incomplete".into()))),
            (
                &["unpack ok", "ng a no quorum", "ng b no quorum"],
                Err(PushError::Transient("no quorum".into())),
            ),
            (
                &["unpack ok", "ng a atomic push failed", "ng b stale"],
                Err(PushError::Rejected("b: stale".into())),
            ),
        ];
        for (lines, expected) in cases {
            assert_eq!(check_report(&encode_response(lines), 2), expected, "lines={lines:?}");
        }
    }

    #[test]
    fn repeats_no_change_of_settings_whose_outcome_is_unknown() {
        for cluster_version in [6, 7] {
            // The nodes of other tests keep calling the former ports of their stopped peers on 127.0.0.1.
            let listener = std::net::TcpListener::bind("127.0.0.2:0").unwrap();
            let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
            let client = Client::new(refquorum_client::create_agent(None).unwrap(), urls, "token".into());
            let server = std::thread::spawn(move || {
                use std::io::{BufRead, BufReader, Write};
                // The client reads the cluster version before its first write.
                let mut socket = listener.accept().unwrap().0;
                BufReader::new(&socket).lines().find(|line| line.as_ref().unwrap().is_empty());
                write!(
                    socket,
                    "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{{\"cluster_version\": {cluster_version}}}"
                )
                .unwrap();
                drop(socket);
                let mut method = [0; 5];
                listener.accept().unwrap().0.read_exact(&mut method).unwrap();
                method
            });
            let error = client
                .send_settings(
                    &RepositoryName::parse_str("a/b").unwrap(),
                    &serde_json::json!({"max_stored_size": null}),
                )
                .unwrap_err();
            assert!(!is_push_retryable(&error), "cluster_version={cluster_version}, error={error}");
            assert_eq!(&server.join().unwrap(), b"PATCH");
        }
    }

    #[test]
    fn accepts_no_mutation_of_a_rejection() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..5000 {
            let mut response = encode_response(&["unpack ok", "ok a", "ng b stale"]);
            let index = random.random_range(0..response.len());
            response[index] = random.random();
            assert!(check_report(&response, 2).is_err(), "{}", response.escape_ascii());
        }
    }
}
