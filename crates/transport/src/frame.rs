//! Frames and their wire format.

use bytes::Bytes;

/// Limit on the header and attachment of one frame together. A longer frame is dropped by the sender.
pub const MAX_FRAME_LENGTH: usize = 256 << 20;
/// Limit on the result of `PeerHandler::build_heartbeat`. A longer payload is replaced by an empty one.
pub const MAX_HEARTBEAT_PAYLOAD_LENGTH: usize = 64 << 10;

/// One protocol message. Both parts are opaque, and may be shared between the frames for several peers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frame {
    pub header: Bytes,
    /// Empty if the message has no attachment.
    pub attachment: Bytes,
}

impl Frame {
    /// Returns a frame without an attachment.
    pub fn from_header(header: impl Into<Bytes>) -> Self {
        Self { header: header.into(), attachment: Bytes::new() }
    }
}
