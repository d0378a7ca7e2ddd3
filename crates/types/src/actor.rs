//! Who has requested a write.

use arrayvec::ArrayString;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ObjectId;

const MAX_SUBJECT_LENGTH: usize = 128;

/// The token of a write. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actor {
    pub token_id: [u8; 16],
    pub subject: Option<Box<str>>,
    /// A digest of the commands, if the write is a push that Git may resend.
    #[serde(with = "crate::added_field")]
    pub push_digest: Option<[u8; 8]>,
    /// For a batch of landings by several tokens, the tip after each change and its token, oldest first. The other
    /// fields are then empty. Requires cluster version 8.
    #[serde(with = "crate::added_field")]
    pub landings: Vec<LandingActor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LandingActor {
    pub oid: ObjectId,
    pub token_id: [u8; 16],
    pub subject: Option<Box<str>>,
}

impl Actor {
    pub fn from_token(token_id: [u8; 16], subject: Option<Box<str>>) -> Self {
        Self { token_id, subject, push_digest: None, landings: Vec::new() }
    }

    pub fn from_landings(landings: Vec<LandingActor>) -> Self {
        Self { token_id: [0; 16], subject: None, push_digest: None, landings }
    }

    /// Returns `None` for a batch of several tokens.
    pub fn format_token_id(&self) -> Option<String> {
        self.landings.is_empty().then(|| format!("{:032x}", u128::from_be_bytes(self.token_id)))
    }
}

impl LandingActor {
    pub fn format_token_id(&self) -> String {
        format!("{:032x}", u128::from_be_bytes(self.token_id))
    }
}

/// The name that the issuer of a token has given to its holder. It is stored inline, so a credential is `Copy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subject(ArrayString<MAX_SUBJECT_LENGTH>);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidSubject {
    #[error("subject has {0} bytes, expected 1 to {MAX_SUBJECT_LENGTH}")]
    Length(usize),
    #[error("subject has the control character {0:?}")]
    ControlCharacter(char),
}

impl Subject {
    pub fn parse_str(text: &str) -> Result<Self, InvalidSubject> {
        match (ArrayString::from(text), text.chars().find(|character| character.is_control())) {
            (Ok(_), Some(character)) => Err(InvalidSubject::ControlCharacter(character)),
            (Ok(subject), None) if !text.is_empty() => Ok(Self(subject)),
            _ => Err(InvalidSubject::Length(text.len())),
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl Serialize for Subject {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Subject {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ArrayString::from(&String::deserialize(deserializer)?).map(Self).map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_a_subject_by_bytes_and_rejects_control_characters() {
        for (text, expected) in [
            ("é".repeat(64), Ok(())),
            ("é".repeat(64) + "a", Err(InvalidSubject::Length(129))),
            (String::new(), Err(InvalidSubject::Length(0))),
            ("a\nb".into(), Err(InvalidSubject::ControlCharacter('\n'))),
        ] {
            assert_eq!(Subject::parse_str(&text).map(drop), expected, "text={text:?}");
        }
    }
}
