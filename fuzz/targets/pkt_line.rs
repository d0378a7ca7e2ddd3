//! A decoded packet encodes to the bytes that were consumed.
#![no_main]

use refquorum_git::pkt_line::{Packet, decode_packet, encode_delimiter, encode_flush, encode_packet};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut remainder, mut output) = (input, Vec::new());
    while let Ok(Some(packet)) = decode_packet(&mut remainder) {
        match packet {
            Packet::Flush => encode_flush(&mut output),
            Packet::Delimiter => encode_delimiter(&mut output),
            Packet::Data(data) => encode_packet(&mut output, |payload| payload.extend_from_slice(data)),
        }
    }
    assert!(output.eq_ignore_ascii_case(&input[..output.len()]));
});
