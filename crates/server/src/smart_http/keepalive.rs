//! Keeps the connection of a fetch active while the server walks the history.
//!
//! The protocol has no empty packet before the pack. The first bytes of the response follow from the request, though,
//! so they are sent one at a time.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use refquorum_git::upload_pack::FetchRequest;
use refquorum_transport::Body;
use refquorum_transport::body::{box_body, create_full_body};
use tokio::time::timeout;

use crate::error::Result;

pub(super) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// Returns `body`, the response to `request`. If that takes longer than [`KEEPALIVE_INTERVAL`], the result starts
/// early, and reports an error in a packet.
pub(super) async fn wait_with_keepalives(
    mut body: BoxFuture<'static, Result<Body>>,
    request: Arc<FetchRequest>,
    request_id: &str,
) -> Result<Body> {
    if let Ok(result) = timeout(KEEPALIVE_INTERVAL, &mut body).await {
        return result;
    }
    let (prefix, request_id) = (request.get_response_prefix(), request_id.to_owned());
    let body: BoxFuture<'static, Body> = Box::pin(async move {
        body.await.unwrap_or_else(|error| {
            error.log_error(&request_id);
            create_full_body(request.encode_late_error(&error.format_report_reason()))
        })
    });
    let parts = stream::unfold(Some((body, 0)), move |state| async move {
        let (mut body, sent_length) = state?;
        let ready_body = match sent_length {
            _ if sent_length == prefix.len() => Some((&mut body).await),
            0 => None,
            _ => timeout(KEEPALIVE_INTERVAL, &mut body).await.ok(),
        };
        Some(match ready_body {
            Some(body) => (skip_bytes(body, sent_length), None),
            None => (create_full_body(&prefix[sent_length..=sent_length]), Some((body, sent_length + 1))),
        })
    });
    Ok(box_body(StreamBody::new(parts.flat_map(BodyExt::into_data_stream).map_ok(Frame::data))))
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
    use refquorum_git::upload_pack::{ProtocolVersion, Request, parse_request};
    use refquorum_types::ObjectFormat;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::error::Error;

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
        for (version, request, delay_seconds, response, expected) in cases {
            let Ok(Request::Fetch(request)) = parse_request(version, ObjectFormat::Sha1, request.as_bytes())
            else {
                panic!("request={request} is no fetch");
            };
            let body = Box::pin(async move {
                sleep(Duration::from_secs(delay_seconds)).await;
                response.map(create_full_body).ok_or_else(|| Error::from_overload("a"))
            });
            let (mut received_at, mut actual) = (Instant::now(), Vec::new());
            let mut body = wait_with_keepalives(body, Arc::new(request), "id").await.unwrap();
            while let Some(frame) = body.frame().await {
                assert!(
                    received_at.elapsed() <= KEEPALIVE_INTERVAL,
                    "version={version:?}, actual={actual:?}"
                );
                actual.extend(frame.unwrap().into_data().unwrap());
                received_at = Instant::now();
            }
            assert_eq!(String::from_utf8(actual).unwrap(), expected);
        }
    }
}
