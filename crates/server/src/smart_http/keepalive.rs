//! Keeps the connection of a fetch active while its task waits or works without any output.
//!
//! The protocol has no empty packet before the pack. A client that accepts gzip, as Git does, gets empty deflate
//! blocks instead. Any other gets the first bytes of the response, which follow from the request, one at a time.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::header::CONTENT_ENCODING;
use http::{HeaderMap, HeaderValue, StatusCode};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Body as _, Frame};
use refquorum_git::pkt_line::{Band, KEEPALIVE_INTERVAL, KEEPALIVE_PACKET};
use refquorum_git::upload_pack::FetchRequest;
use refquorum_transport::Body;
use refquorum_transport::body::{box_body, create_full_body};
use tokio::time::timeout;

use super::fetch::RESULT_TYPE;
use crate::call::RequestId;
use crate::error::Result;
use crate::listing::{EMPTY_BLOCK, GZIP_HEADER, accepts_gzip, store_body};
use crate::response::{Response, build_response};

/// Until the response starts, a refusal is a 503 that a load balancer can retry.
const RESPONSE_START_TIMEOUT: Duration = Duration::from_secs(5);
/// The prefix of a response has few bytes, which a shorter interval would exhaust earlier.
const PREFIX_BYTE_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the response to `request` that has `body`. If that takes longer than [`RESPONSE_START_TIMEOUT`], the response
/// starts early, and reports an error in a packet.
pub(super) async fn wait_with_keepalives(
    mut body: BoxFuture<'static, Result<Body>>,
    request: Arc<FetchRequest>,
    headers: &HeaderMap,
    request_id: RequestId,
) -> Result<Response> {
    if let Ok(result) = timeout(RESPONSE_START_TIMEOUT, &mut body).await {
        return Ok(build_response(StatusCode::OK, RESULT_TYPE, result?));
    }
    let (prefix, uses_gzip) = (request.get_response_prefix(), accepts_gzip(headers));
    let interval = if uses_gzip { KEEPALIVE_INTERVAL } else { PREFIX_BYTE_INTERVAL };
    let get_keepalive = move |index| match index {
        _ if !uses_gzip => prefix.get(index..=index),
        0 => Some(GZIP_HEADER),
        _ => Some(EMPTY_BLOCK),
    };
    let body: BoxFuture<'static, Body> = Box::pin(async move {
        body.await.unwrap_or_else(|error| {
            error.log_error(request_id.as_str());
            create_full_body(request.encode_late_error(&error.format_report_reason()))
        })
    });
    let parts = stream::unfold(Some((body, 0)), move |state| async move {
        let (mut body, sent_count) = state?;
        let ready_body = match get_keepalive(sent_count) {
            None => Ok((&mut body).await),
            Some(keepalive) if sent_count == 0 => Err(keepalive),
            Some(keepalive) => timeout(interval, &mut body).await.map_err(|_| keepalive),
        };
        Some(match ready_body {
            Ok(body) if uses_gzip => (store_body(body), None),
            Ok(body) => (skip_bytes(body, sent_count), None),
            Err(keepalive) => (create_full_body(keepalive), Some((body, sent_count + 1))),
        })
    });
    let body = box_body(StreamBody::new(parts.flat_map(BodyExt::into_data_stream).map_ok(Frame::data)));
    let mut response = build_response(StatusCode::OK, RESULT_TYPE, body);
    if uses_gzip {
        response.headers_mut().insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    }
    Ok(response)
}

/// Holds back the incomplete last packet of each chunk, so that a keepalive can follow whatever has been sent.
#[derive(Default)]
struct PacketSplitter {
    incomplete_packet: Bytes,
    /// Whether the last complete packet has data of the pack.
    is_in_pack: bool,
}

impl PacketSplitter {
    /// Returns the packets that `chunk` completes, in two parts.
    fn split_chunk(&mut self, mut chunk: Bytes) -> [Bytes; 2] {
        let (start, mut offset) = (std::mem::take(&mut self.incomplete_packet), 0);
        let get_byte = |index: usize| start.get(index).or_else(|| chunk.get(index - start.len())).copied();
        let add_digit =
            |length, index| Some(16 * length + char::from(get_byte(index)?).to_digit(16)? as usize);
        while let Some(length) = (offset..offset + 4).try_fold(0, add_digit)
            && offset + length <= start.len() + chunk.len()
        {
            self.is_in_pack = length > 4 && get_byte(offset + 4) == Some(Band::Data as u8);
            offset += length.max(4);
        }
        if offset == 0 {
            self.incomplete_packet = [start, chunk].concat().into();
            return Default::default();
        }
        self.incomplete_packet = chunk.split_off(offset - start.len());
        [start, chunk]
    }
}

/// Adds a keepalive to the side-band pack in `body` whenever that is silent for [`KEEPALIVE_INTERVAL`], as during a wait
/// for a lock or for memory.
pub(super) fn insert_keepalives(body: Body) -> Body {
    if body.size_hint().exact().is_some() {
        return body;
    }
    let initial_state = Some((body.into_data_stream(), PacketSplitter::default()));
    let parts = stream::unfold(initial_state, async |state| {
        let (mut chunks, mut splitter) = state?;
        let parts = match timeout(KEEPALIVE_INTERVAL, chunks.next()).await {
            Ok(Some(Ok(chunk))) => splitter.split_chunk(chunk),
            Ok(end) => {
                let last_part = end.unwrap_or(Ok(Bytes::new()));
                return Some(([Ok(splitter.incomplete_packet), last_part], None));
            }
            Err(_) if splitter.is_in_pack => [Bytes::from_static(KEEPALIVE_PACKET), Bytes::new()],
            Err(_) => Default::default(),
        };
        Some((parts.map(Ok), Some((chunks, splitter))))
    });
    let parts = parts.flat_map(stream::iter).try_filter(|part| std::future::ready(!part.is_empty()));
    box_body(StreamBody::new(parts.map_ok(Frame::data)))
}

fn skip_bytes(body: Body, mut byte_count: usize) -> Body {
    box_body(body.map_frame(move |frame| {
        frame.map_data(|mut data: Bytes| {
            let skipped_count = byte_count.min(data.len());
            data.advance(skipped_count);
            byte_count -= skipped_count;
            data
        })
    }))
}

#[cfg(test)]
mod tests {
    use std::io::read_to_string;

    use flate2::read::GzDecoder;
    use http::header::ACCEPT_ENCODING;
    use refquorum_git::upload_pack::{ProtocolVersion, Request, parse_request};
    use refquorum_types::ObjectFormat;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::error::Error;

    #[tokio::test(start_paused = true)]
    async fn inserts_keepalives_only_between_the_packets_of_the_pack() {
        let packets = ["000dpackfile\n", "0009\x01PACK", "0009\x01data", "0000"];
        let response = Bytes::from(packets.concat());
        for split_index in 0..=response.len() {
            let chunks = [response.slice(..split_index), Bytes::new(), response.slice(split_index..)];
            let frames = stream::iter(chunks).enumerate().then(async |(index, chunk)| {
                sleep(KEEPALIVE_INTERVAL * 3 / 2 * u32::from(index == 1)).await;
                Ok::<_, refquorum_transport::body::BodyError>(Frame::data(chunk))
            });
            let actual = insert_keepalives(box_body(StreamBody::new(frames))).collect().await.unwrap();
            let mut expected = packets.to_vec();
            match split_index {
                22..31 => expected.insert(2, "0005\x01"),
                31..35 => expected.insert(3, "0005\x01"),
                _ => {}
            }
            assert_eq!(actual.to_bytes(), expected.concat(), "split_index={split_index}");
        }
    }

    /// Shows the open bug B941.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a late refusal has status=200")]
    async fn reports_a_late_refusal_with_its_status() {
        let request = format!("0011command=fetch00010031want {}000cdeepen 10008done0000", "1".repeat(40));
        let Ok(Request::Fetch(request)) =
            parse_request(ProtocolVersion::V2, ObjectFormat::Sha1, request.as_bytes())
        else {
            panic!("request={request} is no fetch");
        };
        let body = Box::pin(async {
            sleep(Duration::from_secs(30)).await;
            Err(Error::from_overload("no memory"))
        });
        let result =
            wait_with_keepalives(body, Arc::new(request), &HeaderMap::new(), RequestId::generate_new()).await;
        let status = result.map_or_else(|error| error.classify_error().0, |response| response.status());
        assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE, "a late refusal has status={status}");
    }

    #[tokio::test(start_paused = true)]
    async fn sends_a_byte_in_each_interval_of_a_slow_response() {
        let want = format!("0031want {}", "1".repeat(40));
        let (v0_request, v2_request) = (
            format!("{want}000cdeepen 10000"),
            format!("0011command=fetch0001{want}000cdeepen 10008done0000"),
        );
        let cases = [
            (ProtocolVersion::V2, &v2_request, 88, Some("0011shallow-info\n0001"), "0011shallow-info\n0001"),
            (ProtocolVersion::V2, &v2_request, 12, None, "0011shallow-info\n0016ERR overloaded: a\n"),
            (ProtocolVersion::V0, &v0_request, 12, Some("0000"), "0000"),
            (ProtocolVersion::V0, &v0_request, 12, None, "0016ERR overloaded: a\n"),
        ];
        let cases = cases.into_iter().flat_map(|case| [(case, "identity"), (case, "gzip")]);
        for ((version, request, max_plain_seconds, response, expected), encoding) in cases {
            let delay_seconds = if encoding == "gzip" { 1000 } else { max_plain_seconds };
            let Ok(Request::Fetch(request)) = parse_request(version, ObjectFormat::Sha1, request.as_bytes())
            else {
                panic!("request={request} is no fetch");
            };
            let body = Box::pin(async move {
                sleep(Duration::from_secs(delay_seconds)).await;
                response.map(create_full_body).ok_or_else(|| Error::from_overload("a"))
            });
            let (mut received_at, mut actual) = (Instant::now(), Vec::new());
            let headers = HeaderMap::from_iter([(ACCEPT_ENCODING, HeaderValue::from_static(encoding))]);
            let response = wait_with_keepalives(body, Arc::new(request), &headers, RequestId::generate_new());
            let (head, mut body) = response.await.unwrap().into_parts();
            while let Some(frame) = body.frame().await {
                let max_seconds = if encoding == "gzip" && !actual.is_empty() { 2 } else { 5 };
                assert!(
                    received_at.elapsed() <= Duration::from_secs(max_seconds),
                    "version={version:?}, actual={actual:?}"
                );
                actual.extend(frame.unwrap().into_data().unwrap());
                received_at = Instant::now();
            }
            let actual = match head.headers.contains_key(CONTENT_ENCODING) {
                true => read_to_string(GzDecoder::new(&actual[..])),
                false => read_to_string(&actual[..]),
            };
            assert_eq!(actual.unwrap(), expected, "encoding={encoding}");
        }
    }
}
