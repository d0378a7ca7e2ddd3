//! The control protocol: one line of JSON in each direction, over a Unix socket.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};

use crate::NodeDescription;
use crate::Partition;

const MAX_REQUEST_LENGTH: u64 = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Kill(String),
    Shutdown(String),
    Start { node_name: String, is_reboot: bool, executable: Option<PathBuf> },
    Pause(String),
    Resume(String),
    Partition(Partition),
    AddNode { site: String },
}

/// The added node for [`Request::AddNode`], or an error message.
type Response = Result<Option<NodeDescription>, String>;

/// Names the socket through a descriptor of its directory, because socket paths are limited to 107 bytes.
pub(crate) struct SocketPath {
    directory: File,
}

impl SocketPath {
    pub fn open_directory(directory: &Path) -> io::Result<Self> {
        Ok(Self { directory: File::open(directory)? })
    }

    pub fn get_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}/control.sock", self.directory.as_raw_fd()).into()
    }
}

pub(crate) fn connect_socket(directory: &Path) -> io::Result<UnixStream> {
    UnixStream::connect(SocketPath::open_directory(directory)?.get_path())
}

/// Returns when the request has taken effect.
pub(crate) fn send_request(directory: &Path, request: &Request) -> Result<Option<NodeDescription>> {
    let mut stream = connect_socket(directory)
        .with_context(|| format!("`refquorum dev up` is not running in {}", directory.display()))?;
    writeln!(stream, "{}", serde_json::to_string(request)?)?;
    let mut line = String::new();
    BufReader::new(stream).read_line(&mut line)?;
    let response: Response =
        serde_json::from_str(&line).context("`refquorum dev up` exited without a response")?;
    response.map_err(anyhow::Error::msg)
}

pub(crate) async fn serve_request(
    mut stream: tokio::net::UnixStream,
    handle_request: impl AsyncFnOnce(Request) -> Result<Option<NodeDescription>>,
) -> Result<()> {
    let mut line = String::new();
    tokio::io::BufReader::new((&mut stream).take(MAX_REQUEST_LENGTH)).read_line(&mut line).await?;
    let response: Response = match serde_json::from_str(&line) {
        Ok(request) => handle_request(request).await.map_err(|error| format!("{error:#}")),
        Err(error) => Err(format!("invalid request: {error}")),
    };
    Ok(stream.write_all(format!("{}\n", serde_json::to_string(&response)?).as_bytes()).await?)
}
