//! Signed access tokens: `rq1.KEY_ID.CLAIMS.MAC`, with postcard claims and HMAC-SHA-256 in base64url.

mod claims;
#[cfg(test)]
mod golden_tests;
mod payload;
mod scope;
mod service;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use aws_lc_rs::{digest, hmac};
use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
pub(crate) use claims::{Claims, Grant, get_unix_milliseconds};
use http::{HeaderValue, StatusCode};
use parking_lot::RwLock;
use payload::{decode_claims, encode_claims};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use refquorum_config::TokenKeys;
pub(crate) use refquorum_types::RefPattern;
pub(crate) use scope::{WriteScope, check_pattern_limits, parse_patterns};
pub(crate) use service::{ALL_OWNERS, Operation, ServiceScope};

use crate::error::{Error, Result};

pub(crate) const TOKEN_PREFIX: &str = "rq1.";
const CACHE_SIZE: u64 = 32 << 20;
/// Approximate memory of a cache entry without its patterns.
const CACHE_ENTRY_SIZE: u64 = 448;

/// Returns an admin token that is valid for `ttl` on every node that has the signing key of `keys`.
pub fn sign_admin_token(keys: &TokenKeys, ttl: Duration) -> String {
    sign_claims(keys, &Claims::new(Grant::Admin, ttl, SystemTime::now(), None))
}

fn sign_claims(keys: &TokenKeys, claims: &Claims) -> String {
    let key = keys.get_signing_key();
    let message = format!("{TOKEN_PREFIX}{}.{}", key.id, URL_SAFE_NO_PAD.encode(encode_claims(claims)));
    format!("{message}.{}", URL_SAFE_NO_PAD.encode(hmac::sign(&key.create_mac_key(), message.as_bytes())))
}

/// Checks the MAC in constant time, before the claims are parsed.
fn verify_token(keys: &TokenKeys, token: &str) -> Option<Claims> {
    let (message, mac) = token.rsplit_once('.')?;
    let (key_id, payload) = message.strip_prefix(TOKEN_PREFIX)?.split_once('.')?;
    let key = keys.find_key(key_id)?;
    hmac::verify(&key.create_mac_key(), message.as_bytes(), &URL_SAFE_NO_PAD.decode(mac).ok()?).ok()?;
    let mut claims = decode_claims(&URL_SAFE_NO_PAD.decode(payload).ok()?)?;
    claims.verifying_key = key.compute_fingerprint();
    Some(claims)
}

/// Returns `text` without the tokens in it, for a message that quotes a client's input.
pub(crate) fn redact_tokens(text: &str) -> String {
    let is_token_character = |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
    let (mut output, mut rest) = (String::new(), text);
    while let Some((start, tail)) = rest.split_once(TOKEN_PREFIX) {
        rest = tail.trim_start_matches(is_token_character);
        let word = &tail[..tail.len() - rest.len()];
        // A name such as `irq1.c` has the prefix too, but not the two further dots that precede a MAC.
        match word.matches('.').count() {
            ..2 => output.extend([start, TOKEN_PREFIX, word]),
            _ => output.extend([start, "[token]"]),
        }
    }
    output + rest
}

/// Returns the bearer token, or the password of HTTP Basic.
fn extract_token(header: &HeaderValue) -> Option<String> {
    let (scheme, credentials) = header.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        return Some(credentials.trim().into());
    }
    let pair = STANDARD.decode(credentials.trim()).ok().filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    Some(String::from_utf8_lossy(&pair).split_once(':')?.1.trim().into())
}

fn build_unauthorized_error(message: &str) -> Error {
    Error::new(StatusCode::UNAUTHORIZED, "unauthorized", message)
}

/// SHA-256 of an `Authorization` header. The time of a comparison of digests reveals nothing about a token.
type HeaderDigest = [u8; digest::SHA256_OUTPUT_LEN];

#[derive(Clone)]
struct ClaimsWeighter;

impl Weighter<HeaderDigest, Arc<Claims>> for ClaimsWeighter {
    fn weight(&self, _digest: &HeaderDigest, claims: &Arc<Claims>) -> u64 {
        CACHE_ENTRY_SIZE + claims.estimate_scope_size() as u64
    }
}

/// Signs and verifies tokens with the current keys.
pub(crate) struct TokenAuthority(RwLock<KeyState>);

struct KeyState {
    keys: TokenKeys,
    verified_headers: Cache<HeaderDigest, Arc<Claims>, ClaimsWeighter>,
}

impl KeyState {
    fn new(keys: TokenKeys) -> Self {
        let entry_count = (CACHE_SIZE / CACHE_ENTRY_SIZE) as usize;
        Self { keys, verified_headers: Cache::with_weighter(entry_count, CACHE_SIZE, ClaimsWeighter) }
    }
}

impl TokenAuthority {
    pub fn new(keys: TokenKeys) -> Self {
        Self(RwLock::new(KeyState::new(keys)))
    }

    pub fn replace_keys(&self, keys: TokenKeys) {
        *self.0.write() = KeyState::new(keys);
    }

    pub fn sign_claims(&self, claims: &Claims) -> String {
        sign_claims(&self.0.read().keys, claims)
    }

    /// Returns the claims of a validly signed token, which may have expired.
    pub fn decode_token(&self, token: &str) -> Option<Claims> {
        verify_token(&self.0.read().keys, token)
    }

    /// Returns the claims of the token in an `Authorization` header, which may have expired.
    pub fn verify_header(&self, header: Option<&HeaderValue>) -> Result<Arc<Claims>> {
        let header = header.ok_or_else(|| {
            build_unauthorized_error("expected a token, as a bearer token or as the password of HTTP Basic")
        })?;
        let digest = digest::digest(&digest::SHA256, header.as_bytes());
        let digest: HeaderDigest = digest.as_ref().try_into().expect("the length is that of SHA-256");
        let state = self.0.read();
        let claims = state.verified_headers.get(&digest).or_else(|| {
            let claims = Arc::new(verify_token(&state.keys, &extract_token(header)?)?);
            state.verified_headers.insert(digest, claims.clone());
            Some(claims)
        });
        claims.ok_or_else(|| build_unauthorized_error("the token is invalid"))
    }

    /// See [`TokenKeys::verify_request`].
    pub fn verify_request(&self, signature: &str, path: &str, body: &[u8]) -> Result<(), String> {
        self.0.read().keys.verify_request(signature, path, body)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const TTL: Duration = Duration::from_secs(60);

    fn verify_text(authority: &TokenAuthority, header: &str) -> Result<(), String> {
        let claims = authority.verify_header(Some(&header.parse().unwrap()));
        claims.and_then(|claims| claims.check_admin()).map_err(|error| error.to_string())
    }

    #[test]
    fn accepts_bearer_and_basic_credentials() {
        let keys = TokenKeys::generate_new();
        let (token, authority) = (sign_admin_token(&keys, TTL), TokenAuthority::new(keys));
        let cases = [
            (format!("Bearer {token}"), true),
            (format!("bearer  {token}"), true),
            (format!("Basic {}", STANDARD.encode(format!("git:{token}"))), true),
            (format!("BASIC {}", STANDARD.encode(format!(":{token}\n"))), true),
            (format!("Basic {}", STANDARD.encode(format!("{token}:"))), false),
            (format!("Digest {token}"), false),
            (token.clone(), false),
        ];
        for (header, expected) in cases {
            assert_eq!(verify_text(&authority, &header).is_ok(), expected, "header={header}");
        }
    }

    #[test]
    fn keeps_the_expiry_and_rejects_removed_keys_when_cached() {
        let mut keys = TokenKeys::generate_new();
        let authority = TokenAuthority::new(keys.clone());
        let claims = Claims::new(Grant::Admin, TTL, SystemTime::UNIX_EPOCH, None);
        let expired_header = format!("Bearer {}", authority.sign_claims(&claims)).parse().unwrap();
        let key = keys.get_signing_key().compute_fingerprint();
        for _ in 0..2 {
            let actual = authority.verify_header(Some(&expired_header)).unwrap().build_credential();
            assert_eq!(actual, refquorum_cluster::Credential::from_token(claims.get_id(), 60_000, key));
        }
        let header = format!("Bearer {}", sign_admin_token(&keys, Duration::MAX));
        let (old_id, new_id) = (keys.get_signing_key().id.clone(), keys.add_key().id.clone());
        keys.promote_key(&new_id).unwrap();
        authority.replace_keys(keys.clone());
        verify_text(&authority, &header).unwrap();
        keys.remove_key(&old_id).unwrap();
        authority.replace_keys(keys);
        assert_eq!(verify_text(&authority, &header).unwrap_err(), "the token is invalid");
    }

    #[test]
    fn redacts_tokens_and_keeps_other_names() {
        let token = sign_admin_token(&TokenKeys::generate_new(), TTL);
        let text = format!("irq1.c a/{token}/b rq1.{token} rq1.key.claimsrq1.mac");
        assert_eq!(redact_tokens(&text), "irq1.c a/[token]/b [token] [token]");
    }

    #[test]
    fn rejects_every_mutation_of_a_token() {
        let (keys, mut rng) = (TokenKeys::generate_new(), StdRng::seed_from_u64(1));
        let token = sign_admin_token(&keys, TTL);
        for _ in 0..20_000 {
            let (mut mutant, index) = (token.clone(), rng.random_range(0..token.len()));
            let character = char::from(rng.random_range(b'!'..=b'~'));
            match rng.random_range(0..4) {
                0 => mutant.truncate(index),
                1 => mutant.insert(index, character),
                2 => drop(mutant.remove(index)),
                _ => mutant.replace_range(index..=index, &character.to_string()),
            }
            assert_eq!(verify_token(&keys, &mutant).is_some(), mutant == token, "mutant={mutant}");
        }
    }
}
