//! Distinguishes a paused node from a busy one during a request without a timeout.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Result, bail};
use ureq::http::request::Builder;

use super::{Client, RequestError};

/// Both the timeout of a probe and the delay before the next one.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The number of consecutive probe timeouts that ends a request. They take about `REQUEST_TIMEOUT`.
const MAX_PROBE_TIMEOUT_COUNT: usize = 6;

/// A draining node refuses new connections while it finishes its requests, so that is an answer.
fn is_silence(error: &ureq::Error) -> bool {
    use io::ErrorKind::{HostUnreachable, NetworkUnreachable};
    match error {
        ureq::Error::Timeout(_) => true,
        ureq::Error::Io(error) => matches!(error.kind(), HostUnreachable | NetworkUnreachable),
        _ => false,
    }
}

impl Client {
    /// Fails only if `GET /healthz` exceeds `timeout` or reaches no host. A load balancer may answer with any status.
    pub(super) fn check_responsiveness(&self, url: &str, timeout: Duration) -> Result<()> {
        let probe = self.agent.get(format!("{url}/healthz")).config().timeout_global(Some(timeout)).build();
        match probe.call().and_then(|mut response| response.body_mut().read_to_vec()) {
            Err(error) if is_silence(&error) => Err(RequestError::Unresponsive { url: url.into() }.into()),
            _ => Ok(()),
        }
    }

    /// Like [`Self::exchange_bytes`], and waits as long as `url` answers probes. A node that is already paused gets
    /// no request, because it would execute that when it resumes.
    pub(super) fn exchange_while_responsive(
        &self,
        url: &str,
        request: Builder,
        body: String,
        probe_interval: Duration,
    ) -> Result<Vec<u8>> {
        self.check_responsiveness(url, probe_interval)?;
        let (sender, receiver) = mpsc::channel();
        let client = Self::new(self.agent.clone(), Vec::new(), self.token.clone());
        let request_url = url.to_owned();
        // A blocked read cannot be interrupted, so the thread of an abandoned request ends with the process.
        std::thread::spawn(move || {
            drop(sender.send(client.exchange_bytes(&request_url, request, body, None)))
        });
        let mut timeout_count = 0;
        loop {
            match receiver.recv_timeout(probe_interval) {
                Ok(result) => return result,
                Err(RecvTimeoutError::Disconnected) => bail!("the thread of the request to {url} panicked"),
                Err(RecvTimeoutError::Timeout) if timeout_count == MAX_PROBE_TIMEOUT_COUNT => break,
                Err(RecvTimeoutError::Timeout) => {}
            }
            let is_responsive = self.check_responsiveness(url, probe_interval).is_ok();
            timeout_count = if is_responsive { 0 } else { timeout_count + 1 };
        }
        let message =
            "the node no longer answers /healthz, and may still execute the request when it resumes";
        let cause = ureq::Error::Io(io::Error::new(io::ErrorKind::TimedOut, message));
        Err(RequestError::Transport { url: url.into(), cause }.into())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use ureq::http::Request;

    use super::*;

    const TEST_INTERVAL: Duration = Duration::from_secs(1);

    /// Sends a `POST` that takes 20 probe intervals to a server that answers `answered_probe_count` probes.
    /// Returns the result, and whether the server received the `POST`.
    fn send_slow_request(answered_probe_count: usize) -> (Result<Vec<u8>>, bool) {
        let listener = TcpListener::bind("127.0.0.2:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (post_sender, post_receiver) = mpsc::channel();
        std::thread::spawn(move || {
            let mut probe_count = 0;
            for mut stream in listener.incoming().map(Result::unwrap) {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head: String = lines.take_while(|line| !line.is_empty()).collect();
                let is_post = head.starts_with("POST");
                if is_post {
                    post_sender.send(()).unwrap();
                } else {
                    probe_count += 1;
                }
                let is_delayed = is_post || probe_count > answered_probe_count;
                std::thread::spawn(move || {
                    if is_delayed {
                        std::thread::sleep(TEST_INTERVAL * 20);
                    }
                    drop(
                        stream
                            .write_all(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 1\r\n\r\n7"),
                    );
                });
            }
        });
        let client = Client::new(refquorum_client::create_agent(None).unwrap(), Vec::new(), "token".into());
        let result =
            client.exchange_while_responsive(&url, Request::post(&url), String::new(), TEST_INTERVAL);
        (result, post_receiver.try_recv().is_ok())
    }

    /// B1080
    #[test]
    fn unreachable_host_is_silent_and_a_refused_connection_is_not() {
        use io::ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable};
        let actual = [HostUnreachable, NetworkUnreachable, ConnectionRefused]
            .map(|kind| is_silence(&ureq::Error::Io(kind.into())));
        assert_eq!(actual, [true, true, false]);
    }

    #[test]
    fn paused_node_gets_no_request() {
        let (result, is_received) = send_slow_request(0);
        assert!(result.unwrap_err().downcast_ref::<RequestError>().unwrap().is_refusal());
        assert!(!is_received);
    }

    #[test]
    fn pause_during_a_request_is_no_refusal() {
        let (result, is_received) = send_slow_request(1);
        assert!(!result.unwrap_err().downcast_ref::<RequestError>().unwrap().is_refusal());
        assert!(is_received);
    }

    #[test]
    fn request_to_a_busy_node_has_no_timeout() {
        assert_eq!(send_slow_request(usize::MAX).0.unwrap(), b"7");
    }
}
