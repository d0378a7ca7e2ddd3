//! The lines that the v0 advertisements of both services share, and the `object-format` capability.

use std::fmt::Display;

use refquorum_types::{ObjectFormat, ObjectId};

use crate::error::quote_bytes;
use crate::pkt_line::{encode_flush, encode_line, encode_packet};
use crate::{Error, Result};

/// Value of the `agent` capability.
pub(crate) const AGENT: &str = concat!("refquorum/", env!("CARGO_PKG_VERSION"));

pub(crate) fn encode_service_line(output: &mut Vec<u8>, service: &str) {
    encode_line(output, format_args!("# service={service}"));
    encode_flush(output);
}

pub(crate) fn encode_first_ref_line(
    output: &mut Vec<u8>,
    format: ObjectFormat,
    first_ref: Option<(&str, &ObjectId)>,
    capabilities: impl Display,
) {
    let null_oid = format.to_hash_kind().null();
    let (name, oid) = first_ref.unwrap_or(("capabilities^{}", &null_oid));
    encode_line(
        output,
        format_args!("{oid} {name}\0{capabilities} object-format={} agent={AGENT}", format.as_str()),
    );
}

pub(crate) fn append_oid(output: &mut Vec<u8>, oid: &ObjectId) {
    oid.write_hex_to(output).expect("writing to a Vec cannot fail");
}

/// Appends the packet `OID NAME`.
pub fn encode_ref_line(output: &mut Vec<u8>, name: &str, oid: &ObjectId) {
    encode_packet(output, |payload| {
        append_oid(payload, oid);
        payload.push(b' ');
        payload.extend_from_slice(name.as_bytes());
        payload.push(b'\n');
    });
}

/// Rejects an `object-format` capability that differs from `format`, and ignores other capabilities.
pub(crate) fn check_format_capability(format: ObjectFormat, capability: &[u8]) -> Result<()> {
    match capability.strip_prefix(b"object-format=") {
        Some(name) if name != format.as_str().as_bytes() => Err(Error::InvalidRequest(format!(
            "the client uses object format {}, and the repository uses {}",
            quote_bytes(name),
            format.as_str()
        ))),
        _ => Ok(()),
    }
}
