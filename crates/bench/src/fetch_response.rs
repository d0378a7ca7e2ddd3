//! The response to a clone, in a reused buffer.
//!
//! A new buffer for 200 MB would add its page faults and its growth to the latency of the clone, and its release
//! would interrupt every thread of the generator.

use std::ops::Range;

use parking_lot::Mutex;

use crate::failure::Failure;
use crate::protocol::extract_pack;

const MAX_SPARE_COUNT: usize = 8;
static SPARE_BUFFERS: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

pub struct FetchResponse {
    pub buffer: Vec<u8>,
    pub body_range: Range<usize>,
}

impl FetchResponse {
    /// Returns a response with an empty body.
    pub fn take_spare() -> Self {
        let mut buffer = SPARE_BUFFERS.lock().pop().unwrap_or_default();
        buffer.clear();
        Self { buffer, body_range: 0..0 }
    }

    /// Calls `handle_pack` with the pack. It blocks for as long as a copy of the pack takes.
    pub fn read_pack<T>(&self, handle_pack: impl FnOnce(&[u8]) -> Result<T, Failure>) -> Result<T, Failure> {
        let mut pack = Self::take_spare();
        extract_pack(&self.buffer[self.body_range.clone()], &mut pack.buffer)?;
        handle_pack(&pack.buffer)
    }
}

impl Drop for FetchResponse {
    fn drop(&mut self) {
        let mut buffers = SPARE_BUFFERS.lock();
        if buffers.len() < MAX_SPARE_COUNT {
            buffers.push(std::mem::take(&mut self.buffer));
        }
    }
}
