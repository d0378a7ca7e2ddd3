//! The HMAC keys that sign and verify access tokens.

use std::fmt;
use std::path::Path;

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::hmac;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::{Deserialize, Serialize};

use crate::ConfigError;
use crate::file::{FileAccess, create_file, read_text, replace_file};

const SECRET_LENGTH: usize = 32;
const MAX_ID_LENGTH: usize = 32;

#[derive(Clone, PartialEq, Eq)]
pub struct TokenKey {
    /// 1 to 32 letters, digits, hyphens and underscores.
    pub id: String,
    pub secret: [u8; SECRET_LENGTH],
}

/// Identifies a [`TokenKey`] without revealing its secret.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFingerprint([u8; 8]);

impl TokenKey {
    /// Covers the id and the secret, because a change of either invalidates the key's tokens.
    pub fn compute_fingerprint(&self) -> KeyFingerprint {
        let mut input = [0; SECRET_LENGTH + MAX_ID_LENGTH];
        let bytes = self.secret.iter().copied().chain(self.id.bytes());
        input.iter_mut().zip(bytes).for_each(|(target, byte)| *target = byte);
        KeyFingerprint(
            *digest(&SHA256, &input).as_ref().first_chunk().expect("a SHA-256 digest has 32 bytes"),
        )
    }

    /// The signatures of a derived key are valid neither as tokens nor as signed requests.
    fn derive_peer_key(&self) -> hmac::Key {
        hmac::Key::new(
            hmac::HMAC_SHA256,
            digest(&SHA256, &[b"peer message".as_slice(), &self.secret].concat()).as_ref(),
        )
    }
}

impl fmt::Debug for TokenKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TokenKey").field("id", &self.id).finish_non_exhaustive()
    }
}

/// One or more keys with distinct ids. The first key signs, and every key verifies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenKeys(Vec<TokenKey>);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    keys: Vec<KeyFileEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFileEntry {
    id: String,
    secret: String,
}

fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system random number generator failed");
    bytes
}

impl TokenKeys {
    /// Generates one random key.
    pub fn generate_new() -> Self {
        let mut keys = Self(Vec::new());
        keys.add_key();
        keys
    }

    pub fn load_file(path: &Path) -> Result<Self, ConfigError> {
        Self::parse_toml(&read_text(path)?)
            .map_err(|reason| ConfigError::InvalidFile { path: path.into(), reason })
    }

    /// Errors never quote the text, because it contains secrets.
    fn parse_toml(text: &str) -> Result<Self, String> {
        let file: KeyFile = toml::from_str(text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line_number = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
            format!("line {line_number}: expected [[keys]] tables with the strings id and secret")
        })?;
        let mut keys = Self(Vec::new());
        for (key_number, KeyFileEntry { id, secret }) in (1..).zip(file.keys) {
            let has_valid_characters =
                id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
            if !has_valid_characters || !(1..=MAX_ID_LENGTH).contains(&id.len()) {
                return Err(format!(
                    "id of key {key_number}: expected 1 to 32 letters, digits, hyphens and underscores"
                ));
            }
            if keys.find_key(&id).is_some() {
                return Err(format!("id {id:?} is listed twice"));
            }
            let secret = BASE64.decode(secret).ok().and_then(|bytes| bytes.try_into().ok());
            let secret = secret
                .ok_or_else(|| format!("secret of key {id:?}: expected {SECRET_LENGTH} bytes in base64"))?;
            keys.0.push(TokenKey { id, secret });
        }
        if keys.0.is_empty() { Err("expected at least one key".into()) } else { Ok(keys) }
    }

    fn format_toml(&self) -> String {
        let keys =
            self.0.iter().map(|key| KeyFileEntry { id: key.id.clone(), secret: BASE64.encode(key.secret) });
        toml::to_string(&KeyFile { keys: keys.collect() }).expect("tables of strings are valid TOML")
    }

    /// Writes a new file with mode 0600. Fails if `path` exists.
    pub fn create_file(&self, path: &Path) -> Result<(), ConfigError> {
        create_file(path, &self.format_toml(), FileAccess::Secret)
    }

    pub fn replace_file(&self, path: &Path) -> Result<(), ConfigError> {
        replace_file(path, &self.format_toml(), FileAccess::Secret)
    }

    pub fn get_signing_key(&self) -> &TokenKey {
        &self.0[0]
    }

    /// Proves to a peer that the sender of `message` has a token key.
    pub fn sign_peer_message(&self, message: &[u8]) -> Vec<u8> {
        hmac::sign(&self.get_signing_key().derive_peer_key(), message).as_ref().into()
    }

    pub fn verify_peer_message(&self, message: &[u8], signature: &[u8]) -> bool {
        self.0.iter().any(|key| hmac::verify(&key.derive_peer_key(), message, signature).is_ok())
    }

    pub fn get_keys(&self) -> &[TokenKey] {
        &self.0
    }

    pub fn find_key(&self, id: &str) -> Option<&TokenKey> {
        self.0.iter().find(|key| key.id == id)
    }

    /// Appends a random key. It only verifies until it is promoted, so that every node can learn it first.
    pub fn add_key(&mut self) -> &TokenKey {
        let id = format!("{:016x}", u64::from_le_bytes(generate_random_bytes()));
        self.0.push_mut(TokenKey { id, secret: generate_random_bytes() })
    }

    /// Makes the key `id` the signing key.
    pub fn promote_key(&mut self, id: &str) -> Result<(), ConfigError> {
        let index = self.find_index(id)?;
        self.0[..=index].rotate_right(1);
        Ok(())
    }

    /// Removes the key `id`, which invalidates the tokens that it signed.
    pub fn remove_key(&mut self, id: &str) -> Result<(), ConfigError> {
        match self.find_index(id)? {
            0 => Err(ConfigError::SigningKeyRemoval { id: id.into() }),
            index => {
                self.0.remove(index);
                Ok(())
            }
        }
    }

    fn find_index(&self, id: &str) -> Result<usize, ConfigError> {
        self.0.iter().position(|key| key.id == id).ok_or_else(|| ConfigError::UnknownTokenKey {
            id: id.into(),
            known_ids: self.0.iter().map(|key| key.id.clone()).collect(),
        })
    }
}
