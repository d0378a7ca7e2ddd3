//! HTTP requests between peers.

use std::io::{Read, Write};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use refquorum_transport::Frame;
use refquorum_transport::body::{
    BodyReader, BodyWriter, create_channel_body, create_empty_body, create_full_body,
};
use tokio::task::spawn_blocking;

use crate::credentials::Authority;
use crate::fixture::{Node, create_options, start_pair, wait_until};

#[tokio::test]
async fn streams_both_bodies_and_reuses_connections() {
    let (east, west, _proxy) = start_pair(&Authority::new("ca")).await;
    let expected: Vec<u8> = (0..20_000_000).map(|index| (index % 251) as u8).collect();
    let (mut writer, body) = create_channel_body();
    let content = expected.clone();
    let upload = spawn_blocking(move || writer.write_all(&content).and_then(|()| writer.finish()));
    let mut reader = BodyReader::new(east.post_body(&west, "/echo", body).await.unwrap().into_body());
    let download = spawn_blocking(move || {
        let mut content = Vec::new();
        reader.read_to_end(&mut content).map(|_| content)
    });
    assert!(download.await.unwrap().unwrap() == expected);
    upload.await.unwrap().unwrap();
    for _ in 0..50 {
        east.assert_echo(&west).await;
    }
    assert!(east.transport.get_statistics().opened_connections <= 4);
}

#[tokio::test]
async fn fails_a_body_whose_writer_is_dropped() {
    let (east, west, _proxy) = start_pair(&Authority::new("ca")).await;
    let (writer, body) = create_channel_body();
    let response = east.post_body(&west, "/echo", body).await.unwrap();
    drop(writer);
    assert!(response.into_body().collect().await.is_err());
}

#[tokio::test]
async fn fails_requests_and_bodies_when_the_peer_is_unresponsive() {
    let (east, west, proxy) = start_pair(&Authority::new("ca")).await;
    let (_echo_writer, body) = create_channel_body();
    let response = east.post_body(&west, "/echo", body).await.unwrap();
    let (_held_writer, body) = create_channel_body();
    let pause = async {
        wait_until("the request arrives", || west.handler.held_body.lock().is_some()).await;
        proxy.is_paused.send_replace(true);
    };
    let (result, ()) = tokio::join!(east.post_body(&west, "/hold", body), pause);
    assert!(result.unwrap_err().may_have_been_sent());
    assert!(response.into_body().collect().await.is_err());
    let held_body = west.handler.held_body.lock().take().unwrap();
    assert!(held_body.collect().await.is_err());
    assert!(!east.post_body(&west, "/echo", create_empty_body()).await.unwrap_err().may_have_been_sent());

    proxy.is_paused.send_replace(false);
    wait_until("the peer is responsive", || east.can_reach(&west)).await;
    east.assert_echo(&west).await;
}

#[tokio::test]
async fn reports_a_request_to_an_unknown_or_stopped_node_as_not_sent() {
    let authority = Authority::new("ca");
    let (east, west, _proxy) = start_pair(&authority).await;
    let far = Node::start_node(create_options(&authority, "far-1")).await;
    assert!(!east.post_body(&far, "/echo", create_empty_body()).await.unwrap_err().may_have_been_sent());
    west.transport.shutdown().await;
    let task = tokio::spawn(async move { east.post_body(&west, "/echo", create_empty_body()).await });
    assert!(!task.await.unwrap().unwrap_err().may_have_been_sent());
}

#[tokio::test]
async fn accepts_requests_but_no_frames_from_a_joining_node() {
    let authority = Authority::new("ca");
    let member = Node::start_node(create_options(&authority, "east-1")).await;
    let joining = Node::start_node(create_options(&authority, "east-2")).await;
    joining.transport.set_peers(vec![member.peer.clone()]);
    joining.assert_echo(&member).await;
    wait_until("a frame is queued", || joining.send_frame(member.id, Frame::default())).await;

    // The request takes longer than the silence timeout.
    let (writer, body) = create_channel_body();
    let response = joining.post_body(&member, "/echo", body).await.unwrap();
    tokio::time::sleep(Duration::from_millis(1500)).await;
    spawn_blocking(|| writer.finish()).await.unwrap().unwrap();
    assert!(response.into_body().collect().await.is_ok());
    assert!(member.handler.frames.lock().is_empty() && member.handler.heartbeat.lock().is_none());
    assert!(!joining.can_reach(&member));

    member.transport.set_peers(vec![joining.peer.clone()]);
    joining.deliver_frame(&member, "after joining").await;
}

#[tokio::test]
async fn probes_a_peer_without_opening_connections() {
    let (east, west, proxy) = start_pair(&Authority::new("ca")).await;
    let connection_count = east.transport.get_statistics().opened_connections;
    let probes = (0..1000).map(|_| east.transport.probe_peer(west.id, Duration::from_secs(1)));
    assert_eq!(futures_util::future::join_all(probes).await, [true; 1000]);
    assert_eq!(east.transport.get_statistics().opened_connections, connection_count);

    proxy.is_paused.send_replace(true);
    wait_until("the peer is unresponsive", || !east.can_reach(&west)).await;
    assert!(!east.transport.probe_peer(west.id, Duration::from_millis(100)).await);
}

#[tokio::test]
async fn completes_the_handshake_of_a_cancelled_request() {
    let (east, west, _proxy) = start_pair(&Authority::new("ca")).await;
    let get_connection_count = || east.transport.get_statistics().opened_connections;
    let initial_count = get_connection_count();
    assert!(
        futures_util::FutureExt::now_or_never(east.post_body(&west, "/echo", create_empty_body())).is_none()
    );
    wait_until("the connection is open", || get_connection_count() > initial_count).await;
}

#[tokio::test]
async fn multiplexes_short_requests_and_repeats_those_with_a_long_response() {
    let (east, west, _proxy) = start_pair(&Authority::new("ca")).await;
    let connection_count = east.transport.get_statistics().opened_connections;
    let assert_echo = async |length: usize| {
        let expected = Bytes::from(vec![length as u8; length]);
        let response = east.post_short_request(&west, "/echo?query", expected.clone()).await.unwrap();
        assert_eq!(response.headers()["source"], east.id.to_string());
        assert!(response.into_body().collect().await.unwrap().to_bytes() == expected, "length={length}");
    };
    futures_util::future::join_all((0..500).map(assert_echo)).await;
    assert_eq!(east.transport.get_statistics().opened_connections, connection_count);

    assert_echo(1 << 20).await;
    let response = east.post_short_request(&west, "/long", Bytes::new()).await.unwrap();
    assert_eq!(response.into_body().collect().await.unwrap().to_bytes().len(), 1 << 20);
}

#[tokio::test]
async fn repeats_a_short_request_whose_connection_is_replaced() {
    let authority = Authority::new("ca");
    let (east, west, proxy) = start_pair(&authority).await;
    proxy.first_forwarded_index.store(proxy.connection_count.load(SeqCst), SeqCst);
    let reload = async {
        east.transport.reload_credentials(&authority.issue_credentials("east-1", &[&authority])).unwrap();
    };
    let (response, ()) = tokio::join!(east.post_short_request(&west, "/echo", "content".into()), reload);
    assert_eq!(response.unwrap().into_body().collect().await.unwrap().to_bytes(), "content");
}

#[tokio::test]
async fn fails_a_short_request_when_the_peer_is_unresponsive() {
    let (east, west, proxy) = start_pair(&Authority::new("ca")).await;
    proxy.is_paused.send_replace(true);
    assert!(east.post_short_request(&west, "/echo", Bytes::new()).await.is_err());
}

#[tokio::test]
async fn fails_bodies_on_lost_connections_and_keeps_slow_ones() {
    let (east, west, proxy) = start_pair(&Authority::new("ca")).await;
    let write_bytes = |mut writer: BodyWriter, length: usize| {
        spawn_blocking(move || {
            writer.write_all(&vec![0; length]).and_then(|()| writer.flush()).map(|()| writer)
        })
    };
    let (download_writer, body) = create_channel_body();
    let download = east.post_body(&west, "/respond", create_empty_body());
    *west.handler.held_body.lock() = Some(body);
    let download = download.await.unwrap().into_body().collect();
    let (upload_writer, body) = create_channel_body();
    let mut upload = std::pin::pin!(east.post_body(&west, "/hold", body));
    tokio::select! {
        _ = &mut upload => panic!("the upload has ended"),
        () = wait_until("the upload has arrived", || west.handler.held_body.lock().is_some()) => {}
    }
    let _receiver = tokio::spawn(west.handler.held_body.lock().take().unwrap().collect());
    proxy.first_forwarded_http_index.store(proxy.connection_count.load(SeqCst), SeqCst);

    // One body has a silent producer, and the other a consumer that does not read.
    let (silent_writer, body) = create_channel_body();
    let silent_response = east.post_body(&west, "/echo", body).await.unwrap();
    let unread_response = east.post_body(&west, "/echo", create_full_body(vec![0; 64 << 20])).await.unwrap();

    let _writers = tokio::join!(write_bytes(download_writer, 1), write_bytes(upload_writer, 1));
    let results = tokio::time::timeout(Duration::from_secs(60), async { tokio::join!(download, upload) });
    let (download, upload) = results.await.expect("the lost bodies fail");
    assert!(download.is_err() && upload.unwrap_err().may_have_been_sent());
    tokio::time::sleep(Duration::from_secs(1)).await;
    spawn_blocking(|| silent_writer.finish()).await.unwrap().unwrap();
    silent_response.into_body().collect().await.unwrap();
    assert_eq!(unread_response.into_body().collect().await.unwrap().to_bytes().len(), 64 << 20);
}

#[tokio::test]
async fn removes_the_idle_connections_after_the_timeout_of_a_request() {
    let (east, west, proxy) = start_pair(&Authority::new("ca")).await;
    // The first response occupies its connection, so that the pool gets a second one.
    let (writer, body) = create_channel_body();
    let response = east.post_body(&west, "/echo", body).await.unwrap();
    east.assert_echo(&west).await;
    spawn_blocking(|| writer.finish()).await.unwrap().unwrap();
    response.into_body().collect().await.unwrap();
    proxy.first_forwarded_http_index.store(proxy.connection_count.load(SeqCst), SeqCst);
    let request = east.post_body(&west, "/echo", create_empty_body());
    tokio::time::timeout(Duration::from_millis(500), request).await.expect_err("the connection is lost");
    east.assert_echo(&west).await;
}

#[tokio::test]
async fn fails_a_request_on_a_lost_connection_and_keeps_a_slow_one() {
    let (east, west, proxy) = start_pair(&Authority::new("ca")).await;
    east.assert_echo(&west).await;
    let mut slow_request = std::pin::pin!(west.post_body(&east, "/hold", create_empty_body()));
    proxy.first_forwarded_http_index.store(proxy.connection_count.load(SeqCst), SeqCst);
    let lose_request = async {
        wait_until("the slow request has arrived", || east.handler.held_body.lock().is_some()).await;
        tokio::time::timeout(Duration::from_secs(60), east.post_body(&west, "/echo", create_empty_body()))
            .await
    };
    tokio::select! {
        biased;
        result = &mut slow_request => panic!("the slow request has ended: {:?}", result.err()),
        result = lose_request => assert!(result.expect("the lost request fails").unwrap_err().may_have_been_sent()),
    }
}
