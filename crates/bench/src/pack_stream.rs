//! Checks a fetch response while it arrives, for packs that are too large or too many to keep.

use aws_lc_rs::digest::{Context, SHA1_FOR_LEGACY_USE_ONLY};
use refquorum_git::pack::{PACK_HEADER_LENGTH, read_pack_header};
use refquorum_git::pkt_line::{Packet, decode_packet, trim_line};

use crate::failure::{Failure, format_excerpt};

const TRAILER_LENGTH: usize = 20;

/// A pack with a valid trailer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackSummary {
    pub object_count: u32,
    pub size: u64,
}

impl PackSummary {
    pub fn check_object_count(self, expected: std::ops::RangeInclusive<u32>) -> Result<Self, Failure> {
        let describe = || {
            Failure::Wrong(format!(
                "the fetched pack has {} objects, expected {expected:?}",
                self.object_count
            ))
        };
        expected.contains(&self.object_count).then_some(self).ok_or_else(describe)
    }
}

pub struct PackStream {
    /// The start of a packet.
    pending: Vec<u8>,
    is_in_packfile: bool,
    has_ended: bool,
    header: Vec<u8>,
    /// The bytes that are not yet hashed, because they can be the trailer.
    tail: Vec<u8>,
    hasher: Context,
    size: u64,
}

impl Default for PackStream {
    fn default() -> Self {
        let (pending, header, tail, hasher) =
            (Vec::new(), Vec::new(), Vec::new(), Context::new(&SHA1_FOR_LEGACY_USE_ONLY));
        Self { pending, is_in_packfile: false, has_ended: false, header, tail, hasher, size: 0 }
    }
}

impl PackStream {
    /// Adds the next bytes of the response body.
    pub fn add_bytes(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        let mut pending = std::mem::take(&mut self.pending);
        pending.extend_from_slice(bytes);
        let mut input = &pending[..];
        while let Some(packet) =
            decode_packet(&mut input).map_err(|_| Failure::from_malformed("pkt-line", bytes))?
        {
            match (packet, self.is_in_packfile) {
                (Packet::Data(message), _) if message.starts_with(b"ERR ") => {
                    return Err(Failure::Failed(format_excerpt(message)));
                }
                (Packet::Data(line), false) => self.is_in_packfile = trim_line(line) == b"packfile",
                (Packet::Data([1, data @ ..]), true) => self.add_pack_bytes(data),
                (Packet::Data([3, message @ ..]), true) => {
                    return Err(Failure::Failed(format_excerpt(message)));
                }
                (Packet::Data([2, ..]) | Packet::Delimiter, _) => {}
                (Packet::Data(payload), true) => {
                    return Err(Failure::from_malformed("side-band packet", payload));
                }
                (Packet::Flush, _) => self.has_ended = true,
            }
        }
        let consumed_length = pending.len() - input.len();
        pending.drain(..consumed_length);
        self.pending = pending;
        Ok(())
    }

    fn add_pack_bytes(&mut self, data: &[u8]) {
        self.header.extend(data.iter().take(PACK_HEADER_LENGTH - self.header.len()));
        self.size += data.len() as u64;
        self.tail.extend_from_slice(data);
        let hashed_length = self.tail.len().saturating_sub(TRAILER_LENGTH);
        self.hasher.update(&self.tail[..hashed_length]);
        self.tail.drain(..hashed_length);
    }

    pub fn finish_stream(self) -> Result<PackSummary, Failure> {
        if !self.has_ended {
            return Err(Failure::Failed("the response ended before its flush packet".into()));
        }
        match read_pack_header(&mut &self.header[..]) {
            Ok(object_count) if self.hasher.finish().as_ref() == self.tail => {
                Ok(PackSummary { object_count, size: self.size })
            }
            _ => Err(Failure::Wrong("the fetched pack is corrupt".into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use refquorum_git::ObjectKind;
    use refquorum_git::pkt_line::{Band, encode_band};

    use super::*;
    use crate::monorepo::{create_pack_writer, finish_pack};

    fn check_body(body: &[u8], piece_length: usize) -> Result<PackSummary, Failure> {
        let mut stream = PackStream::default();
        body.chunks(piece_length).try_for_each(|piece| stream.add_bytes(piece))?;
        stream.finish_stream()
    }

    #[test]
    fn accepts_a_pack_in_any_pieces_and_rejects_a_changed_or_truncated_one() {
        let mut writer = create_pack_writer();
        writer.add_object(ObjectKind::Blob, b"content");
        let (pack, mut body) = (finish_pack(writer), b"0011shallow-info\n0001000dpackfile\n".to_vec());
        let pack_start = body.len();
        pack.chunks(7).for_each(|chunk| encode_band(&mut body, Band::Data, chunk));
        body.extend_from_slice(b"0000");
        for piece_length in [1, 5, 1000] {
            assert_eq!(
                check_body(&body, piece_length),
                Ok(PackSummary { object_count: 1, size: pack.len() as u64 })
            );
        }
        for index in pack_start..body.len() {
            let mut changed = body.clone();
            changed[index] ^= 0x40;
            assert!(
                check_body(&changed, 9).is_err() && check_body(&body[..index], 9).is_err(),
                "index={index}"
            );
        }
    }
}
