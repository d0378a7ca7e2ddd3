//! The golden bytes of the transport's own messages.

use refquorum_golden::{Samples, register_type};
use refquorum_types::NodeId;

use crate::frame::{Echo, FrameKind, Record};
use crate::ownership::ConnectionId;
use crate::progress::Progress;
use crate::{ConnectionKind, Frame, Preamble};

register_type!("connection-progress", Vec<(ConnectionId, Progress)>);

#[test]
fn matches_golden_bytes() {
    let samples = Samples::from_registry(&[], &[]);
    samples.check_file(env!("CARGO_MANIFEST_DIR"));
    samples.check_sources("src", &[]);
}

#[test]
fn matches_golden_records_and_preambles() {
    let frame = || Frame { header: "h".into(), attachment: "at".into() };
    let cases: [(_, &[u8]); _] = [
        (Record::from_frame(FrameKind::Protocol, frame()), b"\x01\0\0\0\x02\0\0\0hat"),
        (Record::from_frame(FrameKind::Request, frame()), b"\x01\0\0\x20\x02\0\0\0hat"),
        (Record::from_frame(FrameKind::Response, frame()), b"\x01\0\0\x60\x02\0\0\0hat"),
        (Record::from_heartbeat(3, "p".into()), b"\x08\0\0\x80\x01\0\0\0\x03\0\0\0\0\0\0\0p"),
        (
            Record::from_echo(Echo { timestamp: Some(3), is_listed: true }),
            b"\x08\0\0\x40\x01\0\0\0\x03\0\0\0\0\0\0\0\x01",
        ),
    ];
    for (record, expected) in cases {
        assert_eq!(record.get_slices().concat(), expected);
    }
    let actual = [ConnectionKind::Frames, ConnectionKind::Http]
        .map(|kind| Preamble { kind, source: NodeId(9) }.encode_bytes());
    assert_eq!(actual, [*b"RFQRM\0\x03\x01\0\0\0\0\0\0\0\x09", *b"RFQRM\0\x03\x02\0\0\0\0\0\0\0\x09"]);
}
