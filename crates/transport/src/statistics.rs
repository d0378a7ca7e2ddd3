//! Traffic counters.

/// Totals over all peers since the transport was bound. Byte counts cover frame headers and attachments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub sent_frames: u64,
    pub sent_bytes: u64,
    pub dropped_frames: u64,
    pub dropped_bytes: u64,
    pub received_frames: u64,
    pub received_bytes: u64,
    /// Outbound connections of both kinds that completed the TLS handshake.
    pub opened_connections: u64,
}
