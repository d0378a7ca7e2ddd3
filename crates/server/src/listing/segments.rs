//! Parts of a response that are compressed separately and joined into one gzip member.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use flate2::{Compress, Compression, FlushCompress};
use futures_util::{TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, SizeHint};
use refquorum_git::Reservation;
use refquorum_transport::Body;
use refquorum_transport::body::{BodyError, box_body};

/// Level 1 has no dynamic Huffman codes, without which hexadecimal oids do not shrink.
const COMPRESSION_LEVEL: u32 = 2;
pub(crate) const GZIP_HEADER: &[u8] = &[0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
/// An empty stored block.
pub(crate) const EMPTY_BLOCK: &[u8] = &[0, 0, 0, 0xff, 0xff];
/// An empty stored block with the final bit set.
const FINAL_BLOCK: &[u8] = &[1, 0, 0, 0xff, 0xff];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Encoding {
    Identity,
    Gzip,
}

/// With [`Encoding::Gzip`], `data` is a run of deflate blocks that ends on a byte boundary, has no final
/// block and refers to no earlier byte, so segments can follow each other in any order.
#[derive(Clone)]
pub(super) struct Segment {
    pub data: Bytes,
    /// The CRC-32 and the length of the decoded bytes. Unused with [`Encoding::Identity`].
    checksum: crc32fast::Hasher,
    decoded_size: usize,
}

impl Segment {
    fn from_deflated(data: Vec<u8>, content: &[u8]) -> Self {
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(content);
        Self { data: data.into_boxed_slice().into(), checksum, decoded_size: content.len() }
    }

    fn from_plain(content: Vec<u8>) -> Self {
        let data = content.into_boxed_slice().into();
        Self { data, checksum: crc32fast::Hasher::new(), decoded_size: 0 }
    }

    /// Wraps `content` without compressing it.
    pub fn store_bytes(encoding: Encoding, content: Vec<u8>) -> Self {
        if encoding == Encoding::Identity {
            return Self::from_plain(content);
        }
        let mut data = Vec::with_capacity(content.len() + 5);
        for block in content.chunks(u16::MAX.into()) {
            let length = block.len() as u16;
            data.push(0);
            data.extend(length.to_le_bytes().into_iter().chain((!length).to_le_bytes()));
            data.extend_from_slice(block);
        }
        Self::from_deflated(data, &content)
    }

    pub fn compress_bytes(encoding: Encoding, content: Vec<u8>) -> Self {
        if encoding == Encoding::Identity {
            return Self::from_plain(content);
        }
        let mut compressor = Compress::new(Compression::new(COMPRESSION_LEVEL), false);
        // The capacity exceeds the worst case of deflate, so one call consumes and flushes everything.
        let mut data = Vec::with_capacity(content.len() + content.len() / 4 + 256);
        compressor.compress_vec(&content, &mut data, FlushCompress::Sync).expect("the compressor is new");
        assert!(compressor.total_in() == content.len() as u64 && data.len() < data.capacity());
        Self::from_deflated(data, &content)
    }
}

pub(super) fn join_segments(
    encoding: Encoding,
    segments: Vec<Segment>,
    reservation: Option<Reservation>,
) -> Body {
    let (mut checksum, mut decoded_size) = (crc32fast::Hasher::new(), 0);
    let mut parts = VecDeque::with_capacity(segments.len() + 2);
    for segment in segments.into_iter().filter(|segment| !segment.data.is_empty()) {
        checksum.combine(&segment.checksum);
        decoded_size += segment.decoded_size;
        parts.push_back(segment.data);
    }
    if encoding == Encoding::Gzip {
        parts.push_front(Bytes::from_static(GZIP_HEADER));
        parts.push_back(encode_trailer(checksum, decoded_size));
    }
    box_body(PartsBody { parts, _reservation: reservation })
}

fn encode_trailer(checksum: crc32fast::Hasher, decoded_size: usize) -> Bytes {
    [FINAL_BLOCK, &checksum.finalize().to_le_bytes(), &(decoded_size as u32).to_le_bytes()].concat().into()
}

/// Returns what follows [`GZIP_HEADER`] in a gzip member that has `body` without compression.
pub(crate) fn store_body(body: Body) -> Body {
    let initial_state = (body.into_data_stream(), crc32fast::Hasher::new(), 0);
    let parts = stream::try_unfold(Some(initial_state), async |state| {
        let Some((mut chunks, mut checksum, decoded_size)) = state else { return Ok::<_, BodyError>(None) };
        let Some(chunk) = chunks.try_next().await? else {
            return Ok(Some((encode_trailer(checksum, decoded_size), None)));
        };
        let segment = Segment::store_bytes(Encoding::Gzip, chunk.into());
        checksum.combine(&segment.checksum);
        Ok(Some((segment.data, Some((chunks, checksum, decoded_size + segment.decoded_size)))))
    });
    box_body(StreamBody::new(parts.map_ok(Frame::data)))
}

/// A body of known length, so that the parts are written without chunk framing and without a copy.
struct PartsBody {
    parts: VecDeque<Bytes>,
    _reservation: Option<Reservation>,
}

impl hyper::body::Body for PartsBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        Poll::Ready(self.parts.pop_front().map(|part| Ok(Frame::data(part))))
    }

    fn is_end_stream(&self) -> bool {
        self.parts.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.parts.iter().map(|part| part.len() as u64).sum())
    }
}
