//! Receives a response of any size and duration.

use std::io::Read;
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::Duration;

use anyhow::{Result, anyhow};
use ureq::http::request::Builder;

use super::{Client, RequestError};

/// A transfer fails after this time without a byte. A node sends keepalives while it works.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_mins(5);
const MAX_CHUNK_SIZE: usize = 128 << 10;
const MAX_QUEUED_CHUNK_COUNT: usize = 64;

impl Client {
    /// Returns the chunks of the response body. A thread reads them, because `ureq` has no timeout for one read.
    pub fn stream_response(
        &self,
        url: &str,
        request: Builder,
        body: Vec<u8>,
    ) -> Result<impl Iterator<Item = Result<Vec<u8>>>> {
        let request = request.header("Authorization", format!("Bearer {}", self.token)).body(body)?;
        let (sender, receiver) = sync_channel(MAX_QUEUED_CHUNK_COUNT);
        let (agent, owned_url) = (self.agent.clone(), url.to_owned());
        std::thread::spawn(move || {
            let convert_error = |cause| RequestError::Transport { url: owned_url.clone(), cause };
            let forward_chunks = || {
                let (head, mut body) = agent.run(request).map_err(convert_error)?.into_parts();
                if !head.status.is_success() {
                    let body = body.read_to_vec().map_err(convert_error)?;
                    return Err(RequestError::from_response(head.status.as_u16(), &body));
                }
                let (mut reader, mut buffer) = (body.into_reader(), vec![0; MAX_CHUNK_SIZE]);
                loop {
                    let length = reader.read(&mut buffer).map_err(|error| convert_error(error.into()))?;
                    if length == 0 || sender.send(Ok(buffer[..length].to_vec())).is_err() {
                        return Ok(());
                    }
                }
            };
            if let Err(error) = forward_chunks() {
                _ = sender.send(Err(error.into()));
            }
        });
        Ok(std::iter::from_fn(move || match receiver.recv_timeout(STALL_TIMEOUT) {
            Ok(chunk) => Some(chunk),
            Err(RecvTimeoutError::Disconnected) => None,
            Err(RecvTimeoutError::Timeout) => {
                Some(Err(anyhow!("{url} has sent nothing for {STALL_TIMEOUT:?}")))
            }
        }))
    }
}
