//! A JSON object whose last field is the checksum of all bytes before that field.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use refquorum_config::read_text;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_128;

const CHECKSUM_FIELD_PREFIX: &str = r#","file_xxh3_128":"#;

fn append_checksum(fields: &str) -> String {
    format!("{fields}{CHECKSUM_FIELD_PREFIX}\"{:032x}\"}}\n", xxh3_128(fields.as_bytes()))
}

/// `value` is a struct with at least one field.
pub(super) fn format_checked_json(value: &impl Serialize) -> Result<String> {
    Ok(append_checksum(serde_json::to_string(value)?.strip_suffix('}').context("expected a JSON object")?))
}

pub(super) struct CheckedJson<T> {
    pub value: T,
    /// Releases up to 0.7.0 wrote none.
    pub has_checksum: bool,
    /// Of the whole text.
    pub text_xxh3_128: String,
}

impl<T: Serialize + DeserializeOwned> CheckedJson<T> {
    /// A text without a checksum must have exactly the fields of `T`, because a damaged key would become a default.
    /// So `T` must not serialize the default of a field that is newer than release 0.7.0.
    pub fn parse_text(text: &str) -> Result<Self> {
        let value = serde_json::from_str(text)?;
        let fields = text.rsplit_once(CHECKSUM_FIELD_PREFIX).map(|(fields, _)| fields);
        match fields {
            Some(fields) => {
                ensure!(append_checksum(fields) == text, "its content differs from file_xxh3_128")
            }
            None => ensure!(
                serde_json::to_value(&value)? == serde_json::from_str::<Value>(text)?,
                "it has no file_xxh3_128, and a field is missing or unknown"
            ),
        }
        let text_xxh3_128 = format!("{:032x}", xxh3_128(text.as_bytes()));
        Ok(Self { value, has_checksum: fields.is_some(), text_xxh3_128 })
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        Self::parse_text(&read_text(path)?).with_context(|| format!("invalid file {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Record {
        parent: Option<u64>,
        name: String,
    }

    #[test]
    fn detects_every_flipped_bit() {
        let record = Record { parent: Some(3), name: CHECKSUM_FIELD_PREFIX.into() };
        let text = format_checked_json(&record).unwrap();
        assert_eq!(CheckedJson::<Record>::parse_text(&text).unwrap().value, record);
        for bit_index in 0..text.len() * 8 {
            let mut bytes = text.clone().into_bytes();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            let damaged_text = String::from_utf8_lossy(&bytes);
            assert!(CheckedJson::<Record>::parse_text(&damaged_text).is_err(), "text={damaged_text}");
        }
    }
}
