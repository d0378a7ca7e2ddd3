//! Decodes the header of a peer frame, the manifest at the start of its attachment, and a peer pack.
#![no_main]

use refquorum_git::{PackManifest, read_peer_pack};
use refquorum_replication::Message;
use refquorum_types::encoding::{decode_prefix, decode_value, encode_value};
use refquorum_types::{Epoch, RepositoryId};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok((envelope, _)) = decode_prefix::<(RepositoryId, Epoch, Message)>(input) {
        assert_eq!(decode_value(&encode_value(&envelope)).ok(), Some(envelope));
    }
    _ = decode_prefix::<PackManifest>(input);
    _ = read_peer_pack(input, usize::MAX, &std::env::temp_dir());
});
