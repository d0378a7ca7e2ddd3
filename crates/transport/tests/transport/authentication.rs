//! Certificate checks and rotation.

use http_body_util::BodyExt;
use refquorum_transport::body::{create_channel_body, create_empty_body};
use refquorum_transport::{
    ConnectionKind, Credentials, PROTOCOL_VERSIONS, Peer, Preamble, Transport, TransportOptions,
};
use refquorum_types::NodeId;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;

use crate::credentials::Authority;
use crate::fixture::{Node, create_options, start_pair, wait_until};

#[tokio::test]
async fn rejects_invalid_credentials() {
    let (authority, other_authority) = (Authority::new("ca"), Authority::new("other"));
    let options = create_options(&authority, "east-1");
    let other = authority.issue_credentials("west-1", &[&authority]);
    let cases = [
        (Credentials { ca_bundle_pem: String::new(), ..options.credentials.clone() }, "invalid CA bundle"),
        (
            Credentials { private_key_pem: other.private_key_pem.clone(), ..options.credentials.clone() },
            "invalid private key",
        ),
        (other, "no DNS name equals node_name=\"east-1\""),
        (other_authority.issue_credentials("east-1", &[&authority]), "invalid node certificate"),
    ];
    for (credentials, expected) in cases {
        let error = Transport::bind_listener(TransportOptions { credentials, ..options.clone() })
            .await
            .err()
            .unwrap();
        assert!(error.to_string().contains(expected), "expected={expected}, actual={error}");
    }
}

#[tokio::test]
async fn rejects_a_client_of_another_authority() {
    let (authority, other_authority) = (Authority::new("ca"), Authority::new("other"));
    let server = Node::start_node(create_options(&authority, "east-1")).await;
    let credentials = other_authority.issue_credentials("west-1", &[&authority, &other_authority]);
    let client =
        Node::start_node(TransportOptions { credentials, ..create_options(&authority, "west-1") }).await;
    client.transport.set_peers(vec![server.peer.clone()]);
    assert!(client.post_body(&server, "/echo", create_empty_body()).await.is_err());
}

#[tokio::test]
async fn rejects_a_source_that_differs_from_the_certificate() {
    let (east, west, proxy) = start_pair(&Authority::new("ca")).await;
    *proxy.source_override.lock() = Some(NodeId::from_name("far-1"));
    assert!(east.post_body(&west, "/echo", create_empty_body()).await.is_err());
    *proxy.source_override.lock() = None;
    east.assert_echo(&west).await;
}

#[tokio::test]
async fn rejects_a_server_with_another_name() {
    let (east, west, _proxy) = start_pair(&Authority::new("ca")).await;
    east.transport.set_peers(vec![Peer { name: "far-1".into(), ..west.peer.clone() }]);
    let request = http::Request::new(create_empty_body());
    let error = east.transport.send_request(NodeId::from_name("far-1"), request).await.unwrap_err();
    assert!(!error.may_have_been_sent() && error.to_string().contains("certificate"), "{error}");
}

#[tokio::test]
async fn rotates_the_authority_without_losing_reachability() {
    let (old, new) = (Authority::new("old"), Authority::new("new"));
    let (east, west, _proxy) = start_pair(&old).await;
    for (issuer, trusted) in [(&old, &[&old, &new][..]), (&new, &[&old, &new]), (&new, &[&new])] {
        let get_connection_counts =
            || [&east, &west].map(|node| node.transport.get_statistics().opened_connections);
        for (index, node) in [&east, &west].into_iter().enumerate() {
            let previous_count = get_connection_counts()[index];
            node.transport.reload_credentials(&issuer.issue_credentials(&node.peer.name, trusted)).unwrap();
            wait_until("the frame connection is replaced", || {
                assert!(east.can_reach(&west) && west.can_reach(&east));
                get_connection_counts()[index] > previous_count
            })
            .await;
            east.assert_echo(&west).await;
        }
    }
    east.deliver_frame(&west, "after the rotation").await;
}

#[tokio::test]
async fn closes_connections_of_a_removed_authority() {
    let (old, new) = (Authority::new("old"), Authority::new("new"));
    let (east, west, _proxy) = start_pair(&old).await;
    let (_writer, body) = create_channel_body();
    let response = east.post_body(&west, "/echo", body).await.unwrap();
    west.transport.reload_credentials(&new.issue_credentials("west-1", &[&new])).unwrap();
    assert!(response.into_body().collect().await.is_err());
    wait_until("both nodes are disconnected", || !east.can_reach(&west) && !west.can_reach(&east)).await;
}

#[tokio::test]
async fn keeps_a_transfer_of_renewed_nodes_after_the_removal_of_its_authority() {
    let (old, new) = (Authority::new("old"), Authority::new("new"));
    let (east, west, _proxy) = start_pair(&old).await;
    let (writer, body) = create_channel_body();
    let mut body = east.post_body(&west, "/echo", body).await.unwrap().into_body();
    for (issuer, trusted) in [(&old, &[&old, &new][..]), (&new, &[&old, &new]), (&new, &[&new])] {
        for node in [&east, &west] {
            node.transport.reload_credentials(&issuer.issue_credentials(&node.peer.name, trusted)).unwrap();
        }
    }
    tokio::time::timeout(std::time::Duration::from_secs(2), body.frame())
        .await
        .expect_err("the body is still open");
    tokio::task::spawn_blocking(|| writer.finish()).await.unwrap().unwrap();
    body.collect().await.unwrap();
}

#[tokio::test]
async fn closes_the_connection_of_an_old_key_that_the_renewed_node_does_not_list() {
    let (old, new) = (Authority::new("old"), Authority::new("new"));
    let (east, west, _proxy) = start_pair(&old).await;
    // A second holder of the name opens only an HTTP connection, so that it does not displace `east`.
    let mut socket = tokio::net::TcpStream::connect(west.transport.get_local_address()).await.unwrap();
    socket.write_all(&Preamble { kind: ConnectionKind::Http, source: east.id }.encode_bytes()).await.unwrap();
    let connector = build_connector(&old.issue_credentials("east-1", &[&old]));
    let mut stream = connector.connect("west-1".try_into().unwrap(), socket).await.unwrap();
    stream.write_all(b"POST /hold HTTP/1.1\r\nContent-Length: 1\r\n\r\n").await.unwrap();
    wait_until("the request has arrived", || west.handler.held_body.lock().is_some()).await;
    for trusted in [&[&old, &new][..], &[&new]] {
        for node in [&east, &west] {
            node.transport.reload_credentials(&new.issue_credentials(&node.peer.name, trusted)).unwrap();
        }
    }
    let end = tokio::time::timeout(std::time::Duration::from_secs(20), stream.read_u8()).await;
    assert!(matches!(end, Ok(Err(_))), "end={end:?}");
}

fn build_connector(credentials: &Credentials) -> TlsConnector {
    let parse_certificate = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(parse_certificate(&credentials.ca_bundle_pem)).unwrap();
    let key = PrivateKeyDer::from_pem_slice(credentials.private_key_pem.as_bytes()).unwrap();
    let mut config =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![parse_certificate(&credentials.certificate_chain_pem)], key)
            .unwrap();
    config.alpn_protocols = vec![format!("refquorum/{}", PROTOCOL_VERSIONS.end()).into()];
    std::sync::Arc::new(config).into()
}
