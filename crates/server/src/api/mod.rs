//! The JSON API. Each handler carries its part of the OpenAPI document.
//!
//! A new route needs a variant in `route/mod.rs`, an arm in `route/spec.rs` and in `dispatch.rs`, and an entry in
//! `openapi.rs`.

pub(crate) mod archive;
pub(crate) mod audit;
pub(crate) mod cluster;
pub(crate) mod commits;
pub(crate) mod comparison;
pub(crate) mod contents;
mod cursor;
pub(crate) mod divergences;
pub(crate) mod events;
pub(crate) mod files;
mod forks;
mod json_object;
pub(crate) mod keyed_writes;
pub(crate) mod load;
pub(crate) mod log;
pub(crate) mod merges;
pub(crate) mod openapi;
pub(crate) mod ref_lookups;
pub(crate) mod refs;
pub(crate) mod repositories;
mod revisions;
pub(crate) mod tokens;
pub(crate) mod trees;

use refquorum_git::object::parse_oid;
use refquorum_types::{ObjectFormat, ObjectId, RefName};

use crate::error::{Error, Result};
use crate::token::redact_tokens;

/// Quotes and truncates a value of the request for an error message.
fn quote_input(value: &[u8]) -> String {
    format!("{:?}", format!("{:.200}", redact_tokens(&String::from_utf8_lossy(value))))
}

fn parse_ref_name(name: &str) -> Result<RefName> {
    RefName::parse_bytes(name.as_bytes()).map_err(Error::from_invalid)
}

/// Accepts `main` for `refs/heads/main`.
fn parse_branch_name(name: &str) -> Result<RefName> {
    let name = parse_ref_name(&format!("refs/heads/{}", name.strip_prefix("refs/heads/").unwrap_or(name)))?;
    name.check_clonable().map(|()| name).map_err(Error::from_invalid)
}

/// Parses the value of the request field `field`, where `None` means an absent ref.
fn parse_oid_field(format: ObjectFormat, field: &str, value: Option<&str>) -> Result<Option<ObjectId>> {
    let parse_value = |value: &str| {
        parse_oid(format, value.as_bytes()).filter(|oid| !oid.is_null()).ok_or_else(|| {
            let value: String = value.chars().take(100).collect();
            Error::from_invalid(format_args!(
                "{field}={value:?}, expected a full {} oid or null",
                format.as_str()
            ))
        })
    };
    value.map(parse_value).transpose()
}
