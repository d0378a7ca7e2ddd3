//! Frames and their wire format.
//!
//! Both nodes of a frame connection write records. A record is two little-endian `u32` lengths followed by two parts:
//! the header and attachment of a frame, or the timestamp and payload of a heartbeat or an echo. The top three bits
//! of the first length hold its type.

use std::io;

use bytes::{Buf, Bytes};

/// Limit on the header and attachment of one frame together. A longer frame is dropped by the sender.
pub const MAX_FRAME_LENGTH: usize = 256 << 20;
/// Limit on the result of `PeerHandler::build_heartbeat`. A longer payload is replaced by an empty one.
pub const MAX_HEARTBEAT_PAYLOAD_LENGTH: usize = 64 << 10;

const PREFIX_LENGTH: usize = 8;
const TYPE_SHIFT: u32 = 29;
const HEARTBEAT_TYPE: u32 = 4;
const ECHO_TYPE: u32 = 2;
const TIMESTAMP_LENGTH: usize = 8;
/// The decoder allocates at most this much for a part before its bytes arrive.
const MAX_INITIAL_CAPACITY: usize = 512 << 10;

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

    pub(crate) fn get_length(&self) -> usize {
        self.header.len() + self.attachment.len()
    }
}

/// The values are record types.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    /// For `PeerHandler::handle_frame`.
    Protocol = 0,
    Request = 1,
    Response = 3,
}

impl FrameKind {
    const ALL: [Self; 3] = [Self::Protocol, Self::Request, Self::Response];
}

/// An encoded message. It shares the buffers of its input.
pub(crate) struct Record {
    prefix: [u8; PREFIX_LENGTH],
    parts: [Bytes; 2],
}

impl Record {
    /// The length of `frame` must be at most `MAX_FRAME_LENGTH`.
    pub fn from_frame(kind: FrameKind, frame: Frame) -> Self {
        Self::from_parts(kind as u32, [frame.header, frame.attachment])
    }

    pub fn from_heartbeat(timestamp: u64, payload: Bytes) -> Self {
        Self::from_parts(HEARTBEAT_TYPE, [Bytes::copy_from_slice(&timestamp.to_le_bytes()), payload])
    }

    pub fn from_echo(echo: Echo) -> Self {
        let timestamp = Bytes::copy_from_slice(&echo.timestamp.unwrap_or(u64::MAX).to_le_bytes());
        Self::from_parts(ECHO_TYPE, [timestamp, Bytes::from_static(if echo.is_listed { &[1] } else { &[0] })])
    }

    fn from_parts(record_type: u32, parts: [Bytes; 2]) -> Self {
        let prefix =
            u64::from(record_type << TYPE_SHIFT) | parts[0].len() as u64 | (parts[1].len() as u64) << 32;
        Self { prefix: prefix.to_le_bytes(), parts }
    }

    pub fn get_slices(&self) -> [&[u8]; 3] {
        [&self.prefix, &self.parts[0], &self.parts[1]]
    }

    pub fn get_length(&self) -> usize {
        PREFIX_LENGTH + self.parts[0].len() + self.parts[1].len()
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Message {
    Frame(FrameKind, Frame),
    Heartbeat { timestamp: u64, payload: Bytes },
    Echo(Echo),
}

/// Decodes records incrementally. It copies each part once, into an allocation of exactly its length.
#[derive(Default)]
pub(crate) struct Decoder {
    prefix: Vec<u8>,
    parts: [Vec<u8>; 2],
}

impl Decoder {
    /// Consumes `input` up to the end of the next record. Returns `None` if `input` ends first.
    pub fn decode_message(&mut self, input: &mut &[u8]) -> io::Result<Option<Message>> {
        fill_buffer(&mut self.prefix, PREFIX_LENGTH, input);
        let Some(prefix) = self.prefix.first_chunk().map(|bytes| u64::from_le_bytes(*bytes)) else {
            return Ok(None);
        };
        let record_type = prefix as u32 >> TYPE_SHIFT;
        let lengths = [(prefix % (1 << TYPE_SHIFT)) as usize, (prefix >> 32) as usize];
        let frame_kind = FrameKind::ALL.into_iter().find(|kind| *kind as u32 == record_type);
        let is_valid = match record_type {
            HEARTBEAT_TYPE => lengths[0] == TIMESTAMP_LENGTH && lengths[1] <= MAX_HEARTBEAT_PAYLOAD_LENGTH,
            ECHO_TYPE => lengths == [TIMESTAMP_LENGTH, 1],
            _ => frame_kind.is_some() && lengths[0].saturating_add(lengths[1]) <= MAX_FRAME_LENGTH,
        };
        if !is_valid {
            let message = format!("invalid record: type={record_type}, lengths={lengths:?}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        for (part, length) in self.parts.iter_mut().zip(lengths) {
            fill_buffer(part, length, input);
            if part.len() < length {
                return Ok(None);
            }
        }
        self.prefix.clear();
        let [mut header, attachment] = std::mem::take(&mut self.parts).map(Bytes::from);
        Ok(Some(match (frame_kind, record_type) {
            (Some(kind), _) => Message::Frame(kind, Frame { header, attachment }),
            (None, HEARTBEAT_TYPE) => {
                Message::Heartbeat { timestamp: header.get_u64_le(), payload: attachment }
            }
            (None, _) => Message::Echo(Echo {
                timestamp: Some(header.get_u64_le()).filter(|&timestamp| timestamp != u64::MAX),
                is_listed: attachment[0] != 0,
            }),
        }))
    }
}

/// Moves bytes from `input` to `buffer` until `buffer` has `length` bytes.
fn fill_buffer(buffer: &mut Vec<u8>, length: usize, input: &mut &[u8]) {
    let (consumed, remainder) = input.split_at(input.len().min(length - buffer.len()));
    let required_capacity = buffer.len() + consumed.len();
    if required_capacity > buffer.capacity() {
        buffer.reserve_exact((2 * required_capacity).max(MAX_INITIAL_CAPACITY).min(length) - buffer.len());
    }
    buffer.extend_from_slice(consumed);
    *input = remainder;
}

/// Confirms that a node is reading its frame connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Echo {
    /// The timestamp of the latest heartbeat, or `None` if that heartbeat is still behind a backlog of frames.
    pub timestamp: Option<u64>,
    /// Whether the node has the receiver of the echo in its peer list.
    pub is_listed: bool,
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn generate_bytes(random: &mut StdRng) -> Bytes {
        (0..random.random_range(0..40)).map(|_| random.random::<u8>()).collect()
    }

    fn generate_stream(random: &mut StdRng) -> (Vec<Message>, Vec<u8>) {
        let (mut messages, mut stream) = (Vec::new(), Vec::new());
        for _ in 0..10 {
            let (message, record) = if random.random_bool(0.3) {
                let (timestamp, payload) = (random.random(), generate_bytes(random));
                (
                    Message::Heartbeat { timestamp, payload: payload.clone() },
                    Record::from_heartbeat(timestamp, payload),
                )
            } else if random.random_bool(0.3) {
                let timestamp = random.random_bool(0.5).then(|| random.random());
                let echo = Echo { timestamp, is_listed: random.random() };
                (Message::Echo(echo), Record::from_echo(echo))
            } else {
                let frame = Frame { header: generate_bytes(random), attachment: generate_bytes(random) };
                let kind = FrameKind::ALL[random.random_range(0..FrameKind::ALL.len())];
                (Message::Frame(kind, frame.clone()), Record::from_frame(kind, frame))
            };
            messages.push(message);
            stream.extend(record.get_slices().concat());
        }
        (messages, stream)
    }

    fn decode_stream(decoder: &mut Decoder, stream: &[u8], chunk_length: usize) -> io::Result<Vec<Message>> {
        let mut messages = Vec::new();
        for mut chunk in stream.chunks(chunk_length) {
            while let Some(message) = decoder.decode_message(&mut chunk)? {
                messages.push(message);
            }
        }
        Ok(messages)
    }

    #[test]
    fn decodes_records_at_any_chunk_length() {
        for seed in 1..300 {
            let (expected, stream) = generate_stream(&mut StdRng::seed_from_u64(seed));
            let actual = decode_stream(&mut Decoder::default(), &stream, seed as usize).unwrap();
            assert_eq!(actual, expected, "seed={seed}");
        }
    }

    #[test]
    fn bounds_allocation_for_mutated_streams() {
        let mut error_count = 0;
        for seed in 0..5000 {
            let mut random = StdRng::seed_from_u64(seed);
            let (_, mut stream) = generate_stream(&mut random);
            let index = random.random_range(0..stream.len());
            stream[index] = random.random();
            let mut decoder = Decoder::default();
            error_count += usize::from(decode_stream(&mut decoder, &stream, 64).is_err());
            assert!(decoder.parts.iter().all(|part| part.capacity() <= MAX_INITIAL_CAPACITY), "seed={seed}");
        }
        assert!(error_count > 0);
    }
}
