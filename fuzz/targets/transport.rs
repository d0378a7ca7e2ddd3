//! Decodes a peer connection: the preamble, and frames in chunks of any size.
#![no_main]
#![allow(dead_code, reason = "the included private modules have other callers in their crate")]

#[path = "../../crates/transport/src/frame.rs"]
mod frame;
#[path = "../../crates/transport/src/preamble.rs"]
mod preamble;

fn decode_messages(stream: &[u8], chunk_size: usize) -> Vec<frame::Message> {
    let (mut decoder, mut messages) = (frame::Decoder::default(), Vec::new());
    for mut chunk in stream.chunks(chunk_size) {
        while !chunk.is_empty() {
            let Ok(message) = decoder.decode_message(&mut chunk) else { return messages };
            messages.extend(message);
        }
    }
    messages
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(bytes) = input.first_chunk()
        && let Ok(preamble) = preamble::Preamble::parse_bytes(bytes)
    {
        assert_eq!(&preamble.encode_bytes(), bytes);
    }
    let [chunk_size, stream @ ..] = input else { return };
    assert_eq!(decode_messages(stream, usize::from(*chunk_size) + 1), decode_messages(stream, usize::MAX));
});
