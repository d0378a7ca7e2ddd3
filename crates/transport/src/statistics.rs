//! Traffic counters.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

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
    /// The current time between two writes to a peer. Zero unless the network is congested.
    pub write_cycle: Duration,
}

/// A number of frames and their total length. The alignment keeps each counter in its own cache line.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct FrameCounter {
    frame_count: AtomicU64,
    byte_count: AtomicU64,
}

impl FrameCounter {
    pub fn add_frames(&self, frame_count: usize, byte_count: usize) {
        self.frame_count.fetch_add(frame_count as u64, Relaxed);
        self.byte_count.fetch_add(byte_count as u64, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub sent: FrameCounter,
    pub dropped: FrameCounter,
    pub received: FrameCounter,
    pub opened_connections: AtomicU64,
}

impl Counters {
    pub fn get_statistics(&self, write_cycle: Duration) -> Statistics {
        Statistics {
            sent_frames: self.sent.frame_count.load(Relaxed),
            sent_bytes: self.sent.byte_count.load(Relaxed),
            dropped_frames: self.dropped.frame_count.load(Relaxed),
            dropped_bytes: self.dropped.byte_count.load(Relaxed),
            received_frames: self.received.frame_count.load(Relaxed),
            received_bytes: self.received.byte_count.load(Relaxed),
            opened_connections: self.opened_connections.load(Relaxed),
            write_cycle,
        }
    }
}
