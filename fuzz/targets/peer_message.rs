//! Decodes the header of a peer frame, the manifest at the start of its attachment, and a peer pack.
#![no_main]

use refquorum_git::{PackManifest, read_peer_pack};
use refquorum_replication::Message;
use refquorum_types::{Epoch, RepositoryId};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok((envelope, _)) = postcard::take_from_bytes::<(RepositoryId, Epoch, Message)>(input) {
        let mut encoded = Vec::new();
        postcard::to_extend(&envelope, &mut encoded).unwrap();
        assert_eq!(postcard::from_bytes_exact(&encoded).ok(), Some(envelope));
    }
    _ = postcard::take_from_bytes::<PackManifest>(input);
    _ = read_peer_pack(input, usize::MAX, &std::env::temp_dir());
});
