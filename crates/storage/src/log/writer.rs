//! Cuts the record stream into frames and writes them to the segments.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::frame::{AlignedBuffer, FrameHeader, HEADER_BYTES};
use super::ring::{Ring, Segment};
use crate::scheduler::{get_virtual_scheduler, simulate_disk_latency};

const MAX_FRAME_BYTES: usize = 4 << 20;
const MAX_SIMULATED_CAPACITY: u64 = 2048;

/// Each frame is synced before the next is written, so only the last frame can be torn.
pub struct FrameWriter {
    ring: Arc<Ring>,
    seed: u64,
    tail: Tail,
    buffer: AlignedBuffer,
    payload_length: usize,
}

/// The location and identity of the next frame.
pub struct Tail {
    pub segment: Segment,
    pub offset: u64,
    pub sequence: u64,
    pub position: u64,
}

impl FrameWriter {
    pub fn new(ring: Arc<Ring>, seed: u64, tail: Tail) -> Self {
        Self { ring, seed, tail, buffer: AlignedBuffer::new(MAX_FRAME_BYTES), payload_length: 0 }
    }

    /// Returns the end of the synced stream.
    pub fn get_position(&self) -> u64 {
        self.tail.position
    }

    /// Writes and syncs `parts` in as many frames as they need, and at least one.
    pub fn write_parts<'a>(&mut self, parts: impl IntoIterator<Item = &'a [u8]>) -> io::Result<()> {
        let mut capacity = self.reserve_frame()?;
        // No coroutine is preempted between two appends, so only this lets a simulated crash separate them.
        if let Some(scheduler) = get_virtual_scheduler() {
            capacity = capacity.min(1 + (scheduler.generate_random() % MAX_SIMULATED_CAPACITY) as usize);
        }
        for mut part in parts {
            while !part.is_empty() {
                if self.payload_length == capacity {
                    self.write_frame()?;
                    capacity = self.reserve_frame()?;
                }
                let (chunk, remainder) = part.split_at(part.len().min(capacity - self.payload_length));
                self.buffer.as_mut_slice()[HEADER_BYTES + self.payload_length..][..chunk.len()]
                    .copy_from_slice(chunk);
                self.payload_length += chunk.len();
                part = remainder;
            }
        }
        self.write_frame()
    }

    /// Returns the payload capacity of the next frame.
    fn reserve_frame(&mut self) -> io::Result<usize> {
        let tail = &mut self.tail;
        if tail.offset == tail.segment.size || self.ring.should_leave_segment(&tail.segment) {
            self.ring.advance_segment(&mut tail.segment, tail.position)?;
            tail.offset = 0;
        }
        Ok(((tail.segment.size - tail.offset) as usize).min(MAX_FRAME_BYTES) - HEADER_BYTES)
    }

    fn write_frame(&mut self) -> io::Result<()> {
        let (tail, buffer) = (&mut self.tail, self.buffer.as_mut_slice());
        let payload_end = HEADER_BYTES + std::mem::take(&mut self.payload_length);
        let header =
            FrameHeader::new(self.seed, tail.sequence, tail.position, &buffer[HEADER_BYTES..payload_end]);
        let frame = &mut buffer[..header.get_padded_length()];
        header.encode_into(self.seed, frame);
        frame[payload_end..].fill(0);
        simulate_disk_latency();
        refquorum_types::trace!("log_write 0");
        tail.segment.file.write_all_at(frame, tail.offset)?;
        refquorum_types::trace!("log_flush 0");
        tail.segment.file.sync_data()?;
        refquorum_types::trace!("log_end 0");
        simulate_disk_latency();
        tail.offset += frame.len() as u64;
        self.ring.current_offset.store(tail.offset, Ordering::Relaxed);
        tail.sequence += 1;
        tail.position = header.get_end();
        tail.segment.end_position = tail.segment.end_position.max(tail.position);
        Ok(())
    }
}
