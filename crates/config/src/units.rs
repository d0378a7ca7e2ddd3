//! Deserializers for durations such as `"25ms"` and sizes such as `"512MiB"`.

use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer};

pub const KIB: u64 = 1024;
pub const MIB: u64 = 1024 * KIB;
pub const GIB: u64 = 1024 * MIB;

pub fn deserialize_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    let value = toml::Value::deserialize(deserializer)?;
    value.as_str().and_then(|text| humantime::parse_duration(text).ok()).ok_or_else(|| {
        D::Error::custom(format!(
            "invalid duration {value}, expected a string such as \"25ms\" or \"14days\""
        ))
    })
}

pub fn deserialize_optional_size<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<u64>, D::Error> {
    deserialize_size(deserializer).map(Some)
}

/// Accepts a byte count or a string with a unit.
pub fn deserialize_size<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let value = toml::Value::deserialize(deserializer)?;
    let size = match &value {
        toml::Value::Integer(byte_count) => u64::try_from(*byte_count).ok(),
        toml::Value::String(text) => text.parse::<bytesize::ByteSize>().ok().map(|size| size.as_u64()),
        _ => None,
    };
    size.ok_or_else(|| {
        D::Error::custom(format!(
            "invalid size {value}, expected a byte count or a string such as \"512MiB\""
        ))
    })
}
