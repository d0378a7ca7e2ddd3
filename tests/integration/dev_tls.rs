//! Runs the commands that read `cluster.json` against a local cluster with HTTPS.

use std::net::TcpStream;

use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::crypto::aws_lc_rs::kx_group::{SECP256R1, SECP384R1, X25519, X25519MLKEM768};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{CipherSuite, ClientConfig, ClientConnection, HandshakeKind, RootCertStore};

use crate::harness::*;

#[test]
fn accepts_the_first_key_share_unless_the_client_supports_the_post_quantum_group() {
    let cluster = TestCluster::start_private(&["--tls", "--set=group_count=8"]);
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.description.ca_file.as_ref().unwrap()).unwrap()).unwrap();
    let address = cluster.get_node(EAST_1).url.strip_prefix("https://").unwrap();
    for (kx_groups, expected_group) in [
        (vec![SECP256R1, SECP384R1, X25519], SECP256R1),
        (vec![X25519, SECP384R1], X25519),
        (vec![SECP384R1], SECP384R1),
        (vec![X25519MLKEM768], X25519MLKEM768),
        (vec![X25519, X25519MLKEM768], X25519MLKEM768),
    ] {
        let builder =
            ClientConfig::builder_with_provider(CryptoProvider { kx_groups, ..default_provider() }.into());
        let config =
            builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots.clone());
        let host = address.rsplit_once(':').unwrap().0.to_owned().try_into().unwrap();
        let mut connection = ClientConnection::new(config.with_no_client_auth().into(), host).unwrap();
        connection.complete_io(&mut TcpStream::connect(address).unwrap()).unwrap();
        assert_eq!(connection.negotiated_key_exchange_group().unwrap().name(), expected_group.name());
        assert_eq!(connection.handshake_kind(), Some(HandshakeKind::Full));
        let cipher_suite = connection.negotiated_cipher_suite().unwrap().suite();
        assert_eq!(cipher_suite, CipherSuite::TLS13_AES_128_GCM_SHA256);
    }
}

#[test]
fn trusts_the_authority_of_a_local_cluster_and_names_the_scheme_that_the_check_needs() {
    let cluster = TestCluster::start_private(&["--tls", "--set=group_count=8"]);
    cluster.run_admin("repo create acme/app");
    assert_eq!(cluster.run_admin("repo list acme"), "acme/app");

    let mut command = create_command(&["check", "--duration=1s", "--cluster"]);
    command.arg(cluster.get_directory().join("cluster.json"));
    let output = expect_failure(command.arg("--dir").arg(cluster.get_directory().join("check")));
    assert_contains(&output, "the check needs http:// URLs");
}
