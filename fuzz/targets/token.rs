//! No input is a valid `Authorization` header, and claims decode safely even without the MAC check.
#![no_main]
#![allow(
    dead_code,
    unused_imports,
    reason = "the included private modules have other callers in their crate"
)]

#[path = "../../crates/server/src/token/mod.rs"]
mod token;

/// Replaces the server's error type, which depends on the whole node.
mod error {
    use std::fmt::Display;

    pub type Result<T, E = Error> = std::result::Result<T, E>;
    pub struct Error;

    impl Error {
        pub fn new(_status: http::StatusCode, _code: &str, _message: impl Display) -> Self {
            Self
        }

        pub fn from_forbidden(_message: impl Display) -> Self {
            Self
        }

        pub fn from_invalid(_message: impl Display) -> Self {
            Self
        }
    }
}

use std::sync::LazyLock;

use refquorum_config::TokenKeys;
use token::{Claims, RefPattern, TokenAuthority};

static KEYS: LazyLock<TokenKeys> = LazyLock::new(TokenKeys::generate_new);
static AUTHORITY: LazyLock<TokenAuthority> = LazyLock::new(|| TokenAuthority::new(KEYS.clone()));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for prefix in [String::new(), format!("Bearer rq1.{}.", KEYS.get_signing_key().id)] {
        if let Ok(header) = http::HeaderValue::from_bytes(&[prefix.as_bytes(), input].concat()) {
            assert!(AUTHORITY.verify_header(Some(&header)).is_err());
        }
    }
    if let Ok((claims, _)) = postcard::take_from_bytes::<Claims>(input) {
        _ = (claims.build_credential(), claims.get_write_scope().has_match("refs/heads/main"));
    }
    _ = str::from_utf8(input).map(RefPattern::parse_str);
});
