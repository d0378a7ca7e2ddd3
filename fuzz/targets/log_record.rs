//! Decodes the records of a log frame whose checksum is taken to be correct.
#![no_main]
#![allow(dead_code, reason = "the included private modules have other callers in their crate")]

#[path = "../../crates/storage/src/batch.rs"]
mod batch;
#[path = "../../crates/storage/src/error.rs"]
mod error;
#[path = "../../crates/storage/src/log/frame.rs"]
mod frame;
#[path = "../../crates/storage/src/packs"]
mod packs {
    mod manifest;

    pub use manifest::Manifest;
}
#[path = "../../crates/storage/src/record.rs"]
mod record;

use record::{Header, decode_value, encode_value, split_record};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    _ = frame::FrameHeader::decode_block(0, input);
    let mut stream = input;
    while let Some((header, data, remainder)) = split_record(stream) {
        if let Ok(header) = decode_value::<Header>(header) {
            assert_eq!(decode_value::<Header>(&encode_value(&header)).unwrap(), header);
        }
        batch::iterate_operations(data).for_each(drop);
        stream = remainder;
    }
});
