//! The server side of `git push`: the advertisement, the command list and the report.

mod haves;
mod request;

pub use haves::{HaveList, PackedHaveList, encode_have_line};
use refquorum_types::{ObjectFormat, ObjectId};
pub use request::{Capabilities, Command, MAX_COMMAND_SECTION_SIZE, PushParser, PushRequest};

pub use crate::advertisement::encode_ref_line;
use crate::advertisement::{encode_first_ref_line, encode_service_line};
use crate::pkt_line::{Band, encode_band, encode_error, encode_flush, encode_packet};

const CAPABILITIES: &str =
    "report-status report-status-v2 delete-refs side-band-64k quiet atomic ofs-delta push-options";

/// Appends the service line, a flush and the first ref line with the capabilities. `first_ref` is `None` only
/// without refs. Continue with [`encode_ref_line`] and [`HaveList`] lines, and end with [`encode_flush`].
pub fn encode_advertisement_start(
    output: &mut Vec<u8>,
    format: ObjectFormat,
    first_ref: Option<(&str, &ObjectId)>,
) {
    encode_service_line(output, "git-receive-pack");
    encode_first_ref_line(output, format, first_ref, CAPABILITIES);
}

/// Appends the complete response. `results` has each command's name and `Ok` or its `ng` reason.
/// The encoding serves both `report-status` and `report-status-v2`.
pub fn encode_report<'a>(
    output: &mut Vec<u8>,
    capabilities: &Capabilities,
    unpack_result: Result<(), &str>,
    results: impl IntoIterator<Item = (&'a [u8], Result<(), &'a str>)>,
) {
    let mut report = Vec::new();
    if capabilities.report_status {
        encode_report_line(&mut report, &[b"unpack", unpack_result.err().unwrap_or("ok").as_bytes()]);
        for (name, result) in results {
            match result {
                Ok(()) => encode_report_line(&mut report, &[b"ok", name]),
                Err(reason) => encode_report_line(&mut report, &[b"ng", name, reason.as_bytes()]),
            }
        }
        encode_flush(&mut report);
    }
    frame_report(output, capabilities, &report);
}

/// Appends the complete response to a push of the one ref `name`, for which the server has moved another ref from
/// `old_oid` to `new_oid`. It does not name that ref, or Git would move its tracking ref to a commit that it lacks.
pub fn encode_rewritten_report(
    output: &mut Vec<u8>,
    capabilities: &Capabilities,
    name: &[u8],
    old_oid: &ObjectId,
    new_oid: &ObjectId,
) {
    if !capabilities.report_status_v2 {
        return encode_report(output, capabilities, Ok(()), [(name, Ok(()))]);
    }
    let mut report = Vec::new();
    encode_report_line(&mut report, &[b"unpack ok"]);
    encode_report_line(&mut report, &[b"ok", name]);
    encode_report_line(&mut report, &[b"option old-oid", old_oid.to_string().as_bytes()]);
    encode_report_line(&mut report, &[b"option new-oid", new_oid.to_string().as_bytes()]);
    encode_flush(&mut report);
    frame_report(output, capabilities, &report);
}

fn frame_report(output: &mut Vec<u8>, capabilities: &Capabilities, report: &[u8]) {
    if capabilities.side_band {
        encode_band(output, Band::Data, report);
        encode_flush(output);
    } else {
        output.extend_from_slice(report);
    }
}

/// Joins `fields` with spaces into one line.
fn encode_report_line(report: &mut Vec<u8>, fields: &[&[u8]]) {
    encode_packet(report, |payload| {
        for field in fields {
            payload.extend(field.iter().map(|byte| if matches!(byte, b'\n' | 0) { b' ' } else { *byte }));
            payload.push(b' ');
        }
        payload.pop();
        payload.push(b'\n');
    });
}

/// Appends a fatal message that ends the response without any `ok` or `ng` line.
pub fn encode_fatal_message(output: &mut Vec<u8>, capabilities: &Capabilities, message: &str) {
    if capabilities.side_band {
        encode_band(output, Band::Fatal, format!("{message}\n").as_bytes());
    } else {
        encode_error(output, message);
    }
}
