//! Loads configuration and key files from disk.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use refquorum_config::units::MIB;
use refquorum_config::{CertificateAuthority, NodeConfig, TokenKeys};

const CONFIG_PATH: &str = "/refquorum-example/node.toml";

/// Returns the example in the documentation.
fn get_example() -> &'static str {
    let page = include_str!("../../../docs/configuration.md");
    page.split_once("```toml\n").unwrap().1.split_once("```").unwrap().0
}

fn parse_modified_example(old_text: &str, new_text: &str) -> Result<NodeConfig, String> {
    assert!(get_example().contains(old_text), "old_text={old_text}");
    let text = get_example().replacen(old_text, new_text, 1);
    NodeConfig::parse_toml(&text, Path::new(CONFIG_PATH)).map_err(|error| error.to_string())
}

fn get_mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn applies_defaults_and_resolves_paths_with_crlf_and_byte_order_mark() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    fs::write(&path, format!("\u{feff}{}", get_example().replace('\n', "\r\n"))).unwrap();
    let config = NodeConfig::load_file(&path).unwrap();
    assert_eq!(config, NodeConfig::parse_toml(get_example(), &path).unwrap());
    assert_eq!(config.data_directory, Path::new("/var/lib/refquorum"));
    assert_eq!(config.mark_file, directory.path().join("east-1.mark"));
    assert_eq!(config.http.tls.unwrap().key_file, directory.path().join("https.key"));
    assert_eq!(config.peer_network.advertised_address, "east-1.example.com:7200");
    assert_eq!((config.group_count, config.retention), (4096, Duration::from_hours(14 * 24)));
}

#[test]
fn parses_units() {
    let tables =
        "[cache]\nindex_size = 1000\nobject_size = '512MiB'\n[limits]\nslow_client_timeout = '25ms'\n[http]";
    let config = parse_modified_example("[http]", tables).unwrap();
    assert_eq!((config.cache.index_size, config.cache.object_size), (1000, 512 * MIB));
    assert_eq!(config.limits.slow_client_timeout, Duration::from_millis(25));
}

#[test]
fn allows_plain_http_only_on_loopback_or_by_option() {
    let tls_line = get_example().lines().find(|line| line.starts_with("tls =")).unwrap();
    assert!(parse_modified_example(tls_line, "").unwrap_err().contains("http.allow_plain_http"));
    parse_modified_example(tls_line, "allow_plain_http = true").unwrap();
    parse_modified_example(&format!("0.0.0.0:443\"\n{tls_line}"), "[::1]:80\"").unwrap();
}

#[test]
fn errors_name_the_file_key_and_value() {
    let cases = [
        ("[http]", "retension = '1d'\n[http]", "unknown field `retension`"),
        ("[http]", "retention = 14\n[http]", "retention = 14"),
        ("[http]", "[limits]\nmax_pack_size = '1 lot'\n[http]", "max_pack_size = '1 lot'"),
        ("[http]", "[limits]\nmax_object_count = 0\n[http]", "limits.max_object_count = \"0\""),
        ("[http]", "group_count = 70000\n[http]", "group_count = \"70000\": must be at most 65536"),
        ("[http]", "mark_file = '/var/x/../lib/refquorum/mark'\n[http]", "must be outside data_directory"),
        ("name = \"east-1\"", "", "missing field `name`"),
        ("name = \"east-1\"", "name = \"East-1\"", "name = \"East-1\""),
        ("name = \"east-1\"", "name = \"east-3\"", "advertised_address = \"0.0.0.0:7200\""),
        ("site = \"east\"", "site = \"west\"", "differs from site \"east\""),
        ("name = \"east-2\"", "name = \"west-1\"", "peers.name = \"west-1\": is listed twice"),
        ("far-1.example.com:7200", "far-1.example.com", "peers.address = \"far-1.example.com\""),
    ];
    for (old_text, new_text, expected) in cases {
        let message = parse_modified_example(old_text, new_text).unwrap_err();
        assert!(message.contains(CONFIG_PATH) && message.contains(expected), "{new_text}: {message}");
    }
}

#[test]
fn rotates_token_keys() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("token-keys.toml");
    let mut keys = TokenKeys::generate_new();
    keys.create_file(&path).unwrap();
    assert!(TokenKeys::generate_new().create_file(&path).is_err());
    assert_eq!(TokenKeys::load_file(&path).unwrap(), keys);

    let (old_key, new_key) = (keys.get_signing_key().clone(), keys.add_key().clone());
    assert_ne!(old_key.secret, new_key.secret);
    assert_eq!(keys.get_signing_key(), &old_key);
    assert!(keys.remove_key(&old_key.id).is_err());
    keys.promote_key(&new_key.id).unwrap();
    assert_eq!(keys.get_keys(), [new_key.clone(), old_key.clone()]);
    keys.remove_key(&old_key.id).unwrap();
    keys.replace_file(&path).unwrap();
    assert_eq!(TokenKeys::load_file(&path).unwrap().get_keys(), [new_key]);
    assert_eq!(get_mode(&path), 0o600);
}

#[test]
fn token_key_errors_and_debug_output_omit_secrets() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("token-keys.toml");
    let cases = [
        ("[[keys]]\nid = 'a'\nsecret = 'c2VjcmV0", "line 3"),
        ("[[keys]]\nid = 'a'\nsecret = 'c2VjcmV0'", "expected 32 bytes"),
        ("keys = []", "at least one key"),
    ];
    for (text, expected) in cases {
        fs::write(&path, text).unwrap();
        let message = TokenKeys::load_file(&path).unwrap_err().to_string();
        assert!(message.contains(expected) && !message.contains("c2VjcmV0"), "{text}: {message}");
    }
    let key = TokenKeys::generate_new().get_signing_key().clone();
    assert_eq!(format!("{key:?}"), format!("TokenKey {{ id: {:?}, .. }}", key.id));
}

#[test]
fn stores_certificate_authority_without_overwriting() {
    let directory = tempfile::tempdir().unwrap();
    let (certificate_file, key_file) = (directory.path().join("ca.pem"), directory.path().join("ca.key"));
    let create_authority = || {
        CertificateAuthority::generate_new()?
            .get_key_and_certificate()
            .create_files(&certificate_file, &key_file)
    };
    create_authority().unwrap();
    assert!(create_authority().is_err());
    assert_eq!(get_mode(&key_file), 0o600);
    let authority = CertificateAuthority::load_files(&certificate_file, &key_file).unwrap();
    let pair = authority.issue_node_certificate("east-1").unwrap();
    assert!(
        pair.key_pem.contains("PRIVATE KEY") && !format!("{authority:?} {pair:?}").contains("PRIVATE KEY")
    );
    assert!(authority.issue_node_certificate("../east-1").is_err());
}
