//! pkt-line framing and side-band multiplexing.

use std::fmt;
use std::io::{self, Write};

use crate::error::quote_bytes;
use crate::{Error, Result};

const PREFIX_LENGTH: usize = 4;
const MAX_PACKET_LENGTH: usize = 65520;
/// Maximum payload of one packet.
pub const MAX_DATA_LENGTH: usize = MAX_PACKET_LENGTH - PREFIX_LENGTH;
/// Side-band data of at least this length is framed without a copy.
const MIN_UNBUFFERED_LENGTH: usize = 16 << 10;
/// An empty side-band 1 packet, which clients ignore.
pub const KEEPALIVE_PACKET: &[u8] = b"0005\x01";
/// libcurl compares `http.lowSpeedLimit` with the mean rate of about 5 s. At this interval, the rate of
/// [`KEEPALIVE_PACKET`] stays above the minimum limit of 1 byte/s.
pub const KEEPALIVE_INTERVAL: std::time::Duration = std::time::Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packet<'a> {
    Flush,
    Delimiter,
    /// The payload, including any trailing LF.
    Data(&'a [u8]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Band {
    Data = 1,
    Progress = 2,
    Fatal = 3,
}

/// Decodes the first packet and advances `input` past it. Returns `None` if it is incomplete.
pub fn decode_packet<'a>(input: &mut &'a [u8]) -> Result<Option<Packet<'a>>> {
    let Some(prefix) = input.get(..PREFIX_LENGTH) else { return Ok(None) };
    let length = prefix
        .iter()
        .try_fold(0, |length, digit| Some(length * 16 + char::from(*digit).to_digit(16)? as usize));
    let (packet, length) = match length {
        Some(0) => (Packet::Flush, PREFIX_LENGTH),
        Some(1) => (Packet::Delimiter, PREFIX_LENGTH),
        Some(length @ PREFIX_LENGTH..=MAX_PACKET_LENGTH) => match input.get(PREFIX_LENGTH..length) {
            Some(data) => (Packet::Data(data), length),
            None => return Ok(None),
        },
        _ => return Err(Error::InvalidRequest(format!("invalid pkt-line length {}", quote_bytes(prefix)))),
    };
    *input = &input[length..];
    Ok(Some(packet))
}

/// Removes the optional trailing LF of a text payload.
pub fn trim_line(data: &[u8]) -> &[u8] {
    data.strip_suffix(b"\n").unwrap_or(data)
}

fn encode_prefix(packet_length: usize) -> [u8; PREFIX_LENGTH] {
    [12, 8, 4, 0].map(|shift| b"0123456789abcdef"[(packet_length >> shift) & 15])
}

/// Appends one packet whose payload `append_payload` appends, truncated to [`MAX_DATA_LENGTH`].
pub fn encode_packet(output: &mut Vec<u8>, append_payload: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    encode_flush(output);
    append_payload(output);
    output.truncate(start + MAX_PACKET_LENGTH);
    let prefix = encode_prefix(output.len() - start);
    output[start..start + PREFIX_LENGTH].copy_from_slice(&prefix);
}

/// Appends one packet that holds `line` and an LF. Pass `format_args!` to avoid an allocation.
pub fn encode_line(output: &mut Vec<u8>, line: impl fmt::Display) {
    encode_packet(output, |payload| writeln!(payload, "{line}").expect("writing to a Vec cannot fail"));
}

pub fn encode_flush(output: &mut Vec<u8>) {
    output.extend_from_slice(b"0000");
}

pub fn encode_delimiter(output: &mut Vec<u8>) {
    output.extend_from_slice(b"0001");
}

/// Appends an `ERR` packet, which a client accepts wherever side-band has not started.
pub fn encode_error(output: &mut Vec<u8>, message: impl fmt::Display) {
    encode_line(output, format_args!("ERR {message}"));
}

/// Appends `data` as side-band packets.
pub fn encode_band(output: &mut Vec<u8>, band: Band, data: &[u8]) {
    for chunk in data.chunks(MAX_DATA_LENGTH - 1) {
        encode_packet(output, |payload| {
            payload.push(band as u8);
            payload.extend_from_slice(chunk);
        });
    }
}

/// Frames a byte stream as side-band 1 packets. `flush` with no buffered data sends a keepalive.
pub struct SideBandWriter<W> {
    output: W,
    /// The next packet, starting with room for its length and band.
    packet: Vec<u8>,
}

impl<W: Write> SideBandWriter<W> {
    pub fn new(output: W) -> Self {
        Self { output, packet: KEEPALIVE_PACKET.to_vec() }
    }

    /// Writes the buffered data and the flush packet that ends the stream.
    pub fn finish_stream(mut self) -> io::Result<()> {
        if self.packet.len() > KEEPALIVE_PACKET.len() {
            self.write_packet()?;
        }
        self.output.write_all(b"0000")
    }

    /// Discards the buffered data and ends the stream with a fatal message.
    pub fn abort_stream(mut self, message: impl fmt::Display) -> io::Result<()> {
        self.packet.clear();
        encode_band(&mut self.packet, Band::Fatal, format!("{message}\n").as_bytes());
        self.output.write_all(&self.packet)
    }

    fn write_packet(&mut self) -> io::Result<()> {
        self.write_packet_with(&[])
    }

    /// Writes the buffered data and `suffix` as one packet.
    fn write_packet_with(&mut self, suffix: &[u8]) -> io::Result<()> {
        let prefix = encode_prefix(self.packet.len() + suffix.len());
        self.packet[..PREFIX_LENGTH].copy_from_slice(&prefix);
        self.output.write_all(&self.packet)?;
        self.packet.truncate(KEEPALIVE_PACKET.len());
        self.output.write_all(suffix)
    }
}

impl<W: Write> Write for SideBandWriter<W> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let is_unbuffered = data.len() >= MIN_UNBUFFERED_LENGTH;
        if self.packet.len() == MAX_PACKET_LENGTH
            || is_unbuffered && self.packet.len() > KEEPALIVE_PACKET.len()
        {
            self.write_packet()?;
        }
        let length = data.len().min(MAX_PACKET_LENGTH - self.packet.len());
        if is_unbuffered {
            self.write_packet_with(&data[..length])?;
        } else {
            self.packet.extend_from_slice(&data[..length]);
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.write_packet()?;
        self.output.flush()
    }
}
