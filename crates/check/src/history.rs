//! The history file: one JSON record per line, in the order of completion.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, LineWriter, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Nanoseconds since the start of the run, on the monotonic clock of the recording process.
pub type Time = u64;
pub const SECOND: Time = 1_000_000_000;
pub const WATCH_TIMEOUT: Time = 3 * SECOND;
/// Maps ref names to hexadecimal oids.
pub type Refs = BTreeMap<String, String>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// The conditions of the run.
    Setup {
        /// A lower bound of the cluster's `retention`.
        retention: Time,
        /// Every fault has a record. Otherwise faults may come from outside, at unknown times.
        are_faults_recorded: bool,
    },
    Operation(Operation),
    Fault(Fault),
    /// Every fault has been undone and every client has stopped. Later operations read the final state.
    Healed(Time),
    /// The last answer of `GET /replicas` after healing.
    Replicas {
        repository: String,
        replicas: Vec<Replica>,
    },
    /// All that one consumer has received, up to the end of its feed after healing.
    Feed(crate::feed::Feed),
    /// The result of `git clone --mirror` and `git fsck`.
    Clone {
        node: String,
        repository: String,
        error: Option<String>,
    },
    /// A node exited, or the cluster did not recover without an operator.
    RecoveryFailure {
        time: Time,
        message: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// Taken before the first byte is sent.
    pub start: Time,
    /// Taken after the last byte is received.
    pub end: Time,
    pub node: String,
    /// The requests of a Git command alternated between `node` and this node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_node: Option<String>,
    /// The route that carried the request, such as `ls-refs`, or a command such as `git clone`.
    pub interface: String,
    pub repository: String,
    pub request: Request,
    pub response: Response,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Reads the refs that match one of the patterns. See [`matches_pattern`].
    ReadRefs(Vec<String>),
    /// A long poll, which waits at most `WATCH_TIMEOUT` for the ref to differ from `known_oid`.
    WatchRef {
        name: String,
        known_oid: String,
    },
    UpdateRefs(Transaction),
    /// One of several attempts with the same content and idempotency key. No other client writes the ref.
    CreateCommit {
        ref_name: String,
        old_oid: Option<String>,
        key: String,
    },
    /// One of several attempts of a write with the header `Idempotency-Key`.
    Keyed {
        key: String,
        request: Box<Request>,
    },
    /// One of several equal attempts.
    LandChange(Change),
    /// Reads the first-parent history of a branch on which changes land.
    ReadLog {
        ref_name: String,
    },
    /// Fetches the closure of `oid`, which was a value of `ref_name`.
    Fetch {
        ref_name: String,
        oid: String,
    },
    /// Reads all pages of a ref's history.
    ReadHistory {
        ref_name: String,
    },
    /// Points new refs, which no read covers, at earlier values of `ref_name`.
    RestoreValues {
        ref_name: String,
        oids: Vec<String>,
    },
    /// With retention 0.
    CollectGarbage,
    RevokeToken {
        id: String,
    },
    /// A request that succeeds with a valid token and changes no value.
    UseToken {
        id: String,
    },
    CreateRepository {
        default_branch: String,
    },
    DeleteRepository,
    UndeleteRepository,
    PurgeRepository,
    RenameRepository {
        new_name: String,
    },
    DescribeRepository,
    /// Looks for the repository in the listing of its owner. Its absence counts as a rejection.
    ListRepository,
}

/// An atomic compare-and-swap of one or more refs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    pub updates: Vec<Update>,
    /// The new values need objects that are neither in the pack nor reachable from the old values.
    pub reuses_objects: bool,
    /// No other client writes these refs, and the pack is small.
    pub is_uncontended: bool,
    pub pack_size: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    pub name: String,
    pub old_oid: Option<String>,
    pub new_oid: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub ref_name: String,
    pub source_oid: String,
    pub key: Option<String>,
    pub method: String,
    /// Unique. It is the message of the source, and of the commit that lands.
    pub message: String,
    /// The file that the change adds.
    pub path: Option<String>,
    pub pack_size: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub oid: String,
    pub message: String,
    /// The files that the first parent lacks.
    pub added_paths: Vec<String>,
    /// Whether the commit has every file of its first parent, with the same content.
    pub keeps_files: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// An acknowledged write, or a fetch whose pack holds the whole closure.
    Success,
    Refs(Refs),
    /// The `new_oid` of each change in a history.
    Values(Vec<String>),
    DefaultBranch(String),
    /// `is_new` is false if the answer is that an earlier attempt created the commit.
    Commit {
        oid: String,
        is_new: bool,
    },
    /// The tip of the branch after a change.
    Landed(String),
    /// Oldest first.
    Log(Vec<LogEntry>),
    Rejected(Rejection, String),
    Refused(String),
    /// The connection could not be opened.
    NotSent,
    /// An explicit unknown outcome, a timeout or a closed connection.
    Unknown(String),
    /// An answer that the interface does not allow. A write may have happened.
    Invalid(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rejection {
    Stale,
    NameConflict,
    MergeConflict,
    MissingObject,
    RepositoryNotFound,
    RepositoryExists,
    Unauthorized,
    Forbidden,
    Other,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    pub description: String,
    /// All nodes of the cluster.
    pub nodes: Vec<String>,
    /// Killed or paused from `effect_time` to `undo_time`.
    pub stopped_nodes: Vec<String>,
    /// Cut off from the other nodes from `effect_time` to `undo_time`.
    pub isolated_nodes: Vec<String>,
    /// In a changing state between `start` and `end`.
    pub unstable_nodes: Vec<String>,
    pub start: Time,
    pub effect_time: Time,
    pub undo_time: Time,
    /// Every node is ready again.
    pub end: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub node: String,
    pub state: String,
    pub ref_digest: Option<String>,
}

/// A pattern is a full ref name, or a prefix followed by `*`.
pub fn matches_pattern(patterns: &[String], name: &str) -> bool {
    patterns
        .iter()
        .any(|pattern| pattern.strip_suffix('*').map_or(pattern == name, |prefix| name.starts_with(prefix)))
}

/// Returns true if one name is a directory prefix of the other.
pub fn has_name_conflict(first: &str, second: &str) -> bool {
    let is_below =
        |name: &str, parent: &str| name.strip_prefix(parent).is_some_and(|rest| rest.starts_with('/'));
    is_below(first, second) || is_below(second, first)
}

impl Operation {
    pub fn is_git_command(&self) -> bool {
        self.interface.starts_with("git ")
    }
}

impl Request {
    pub fn is_read(&self) -> bool {
        matches!(
            self,
            Self::ReadRefs(_)
                | Self::WatchRef { .. }
                | Self::Fetch { .. }
                | Self::ReadHistory { .. }
                | Self::ReadLog { .. }
                | Self::DescribeRepository
                | Self::ListRepository
        )
    }
}

impl Response {
    pub fn is_success(&self) -> bool {
        matches!(
            self,
            Self::Success
                | Self::Refs(_)
                | Self::Values(_)
                | Self::DefaultBranch(_)
                | Self::Commit { .. }
                | Self::Landed(_)
                | Self::Log(_)
        )
    }

    pub fn is_indefinite(&self) -> bool {
        matches!(self, Self::Unknown(_) | Self::Invalid(_))
    }
}

pub struct Recorder {
    start_time: Instant,
    /// Holds the first write error, because a history with a gap cannot be checked.
    output: Mutex<io::Result<LineWriter<File>>>,
}

impl Recorder {
    pub fn create_file(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { start_time: Instant::now(), output: Mutex::new(Ok(LineWriter::new(file))) })
    }

    pub fn get_time(&self) -> Time {
        self.start_time.elapsed().as_nanos() as Time
    }

    pub fn append_record(&self, record: &Record) {
        let line = serde_json::to_string(record).expect("a record has only string keys") + "\n";
        let mut output = self.output.lock();
        if let Ok(writer) = &mut *output
            && let Err(error) = writer.write_all(line.as_bytes())
        {
            *output = Err(error);
        }
    }

    pub fn record_recovery_failure(&self, message: String) {
        self.append_record(&Record::RecoveryFailure { time: self.get_time(), message });
    }

    pub fn close_file(self) -> Result<()> {
        self.output.into_inner().map(drop).context("cannot write the history file")
    }
}

pub fn read_history(path: &Path) -> Result<Vec<Record>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let parse_line = |(index, line): (usize, io::Result<String>)| {
        serde_json::from_str(&line?)
            .with_context(|| format!("invalid record at {}:{}", path.display(), index + 1))
    };
    BufReader::new(file).lines().enumerate().map(parse_line).collect()
}
