//! Proves that the sender of a request has the token key file, which the holder of a token cannot.

use std::time::{Duration, SystemTime};

use aws_lc_rs::hmac;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;

use crate::{TokenKey, TokenKeys};

/// Its value is `EXPIRES_AT.MAC`: Unix seconds, and the HMAC-SHA-256 of [`build_message`] in base64.
pub const SIGNATURE_HEADER: &str = "refquorum-signature";
const SIGNATURE_LIFETIME: Duration = Duration::from_mins(10);

/// The signed part of a token starts with a letter, so no message is one.
fn build_message(expires_at: u64, path: &str, body: &[u8]) -> Vec<u8> {
    [format!("{expires_at}\n{path}\n").as_bytes(), body].concat()
}

fn get_unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl TokenKey {
    pub fn create_mac_key(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &self.secret)
    }
}

impl TokenKeys {
    /// Returns the value of [`SIGNATURE_HEADER`] for a request. `path` starts with `/api/v1/`.
    pub fn sign_request(&self, path: &str, body: &[u8]) -> String {
        self.sign_with_expiry(get_unix_time() + SIGNATURE_LIFETIME.as_secs(), path, body)
    }

    fn sign_with_expiry(&self, expires_at: u64, path: &str, body: &[u8]) -> String {
        let mac =
            hmac::sign(&self.get_signing_key().create_mac_key(), &build_message(expires_at, path, body));
        format!("{expires_at}.{}", BASE64.encode(mac))
    }

    /// Checks a result of [`Self::sign_request`]. The error is the reason.
    pub fn verify_request(&self, signature: &str, path: &str, body: &[u8]) -> Result<(), String> {
        let parts =
            signature.split_once('.').and_then(|(time, mac)| time.parse().ok().zip(BASE64.decode(mac).ok()));
        let (expires_at, mac) = parts.ok_or("expected EXPIRES_AT.MAC, with the MAC in base64")?;
        let (message, now) = (build_message(expires_at, path, body), get_unix_time());
        if !self.get_keys().iter().any(|key| hmac::verify(&key.create_mac_key(), &message, &mac).is_ok()) {
            Err("no token key of this node has signed this path and body".into())
        } else if expires_at <= now {
            Err(format!("the signature has expired: expires_at={expires_at}, this node's time is {now}"))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_a_signature_only_for_its_request_key_and_lifetime() {
        let keys = TokenKeys::generate_new();
        let signature = keys.sign_request("/a", b"body");
        keys.verify_request(&signature, "/a", b"body").unwrap();
        keys.verify_request(&signature, "/b", b"body").unwrap_err();
        keys.verify_request(&signature, "/a", b"other").unwrap_err();
        keys.verify_request(&format!("1{signature}"), "/a", b"body").unwrap_err();
        keys.verify_request(&keys.sign_with_expiry(1, "/a", b"body"), "/a", b"body").unwrap_err();
        TokenKeys::generate_new().verify_request(&signature, "/a", b"body").unwrap_err();
    }
}
