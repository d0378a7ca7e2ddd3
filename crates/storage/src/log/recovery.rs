//! Finds the frames of the log, tells a torn tail from damage, and replays the unindexed records.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use refquorum_types::LogPosition;
use rustix::fs::Advice;

use super::frame::{AlignedBuffer, BLOCK_BYTES, FrameHeader, HEADER_BYTES};
use super::ring::{Ring, Segment};
use super::writer::Tail;
use crate::error::{create_corruption_error, is_device_error, read_or_prove_damage};
use crate::record::split_record;

const SCAN_CHUNK_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
struct Frame {
    header: FrameHeader,
    segment_index: usize,
    offset: u64,
}

struct Reader {
    seed: u64,
    files: Vec<File>,
}

/// Starts the log of a new directory.
pub fn create_log(ring: &Ring) -> io::Result<Tail> {
    let segment = ring.create_first_segment()?;
    ring.restore_segments(Vec::new(), Vec::new(), &segment);
    Ok(Tail { segment, offset: 0, sequence: 0, position: 0 })
}

/// Passes the position, header and data of each record after `indexed_position` to `apply_record`.
/// With `is_disk_full`, the unused segments are deleted first, which makes room for that replay.
pub fn recover_log(
    ring: &Ring,
    mut segments: Vec<Segment>,
    seed: u64,
    indexed_position: u64,
    is_disk_full: bool,
    apply_record: impl FnMut(LogPosition, &[u8], &[u8]) -> io::Result<()>,
) -> io::Result<Tail> {
    // A killed process may have written a frame without syncing it.
    segments.iter().try_for_each(|segment| segment.file.sync_data())?;
    let files = segments.iter().map(|segment| File::open(&segment.path)).collect::<io::Result<_>>()?;
    let reader = Reader { seed, files };
    // After a failed sync, the page cache may hold clean pages that the disk does not have.
    reader.drop_cached_pages()?;
    let mut frames = reader.find_frames(&segments)?;

    let torn_frame = match frames.last() {
        Some(frame) if !reader.read_payload(frame, &mut Vec::new())? => frames.pop(),
        _ => None,
    };
    let first_index =
        frames.iter().rposition(|frame| frame.header.start <= indexed_position).ok_or_else(|| {
            create_corruption_error(format!(
                "the log has no frame at the indexed position {indexed_position}"
            ))
        })?;
    let frames = &frames[first_index..];
    for (frame, expected) in frames.iter().chain(&torn_frame).zip(frames[0].header.sequence..) {
        let actual = frame.header.sequence;
        if actual != expected {
            return Err(create_corruption_error(format!("found log frame {actual}, expected {expected}")));
        }
    }
    if is_disk_full {
        let is_used = |index| frames.iter().chain(&torn_frame).any(|frame| frame.segment_index == index);
        let indexed_segments = segments.iter_mut().enumerate();
        ring.delete_segments(
            indexed_segments.filter(|(index, _)| !is_used(*index)).map(|(_, segment)| segment),
        )?;
    }
    let position = reader.replay_frames(frames, indexed_position, apply_record)?;

    if let Some(frame) = torn_frame {
        let file = &segments[frame.segment_index].file;
        file.write_all_at(AlignedBuffer::new(BLOCK_BYTES).as_mut_slice(), frame.offset)?;
        file.sync_data()?;
    }
    reader.drop_cached_pages()?;
    let mut used_indexes = Vec::new();
    for frame in frames {
        let segment = &mut segments[frame.segment_index];
        segment.end_position = segment.end_position.max(frame.header.get_end().min(position));
        used_indexes.push(frame.segment_index);
    }
    used_indexes.dedup();
    let mut segments: Vec<_> = segments.into_iter().map(Some).collect();
    let mut full: Vec<_> = used_indexes.into_iter().filter_map(|index| segments[index].take()).collect();
    let segment = full.pop().expect("the last frame is in a segment");
    ring.restore_segments(
        segments.into_iter().flatten().filter(|segment| segment.size > 0).collect(),
        full,
        &segment,
    );
    let last = frames[frames.len() - 1];
    let offset = last.offset + last.header.get_padded_length() as u64;
    Ok(Tail { segment, offset, sequence: last.header.sequence + 1, position })
}

impl Reader {
    fn drop_cached_pages(&self) -> io::Result<()> {
        Ok(self.files.iter().try_for_each(|file| rustix::fs::fadvise(file, 0, None, Advice::DontNeed))?)
    }

    /// An unreadable block may hold the newest frames, so none is skipped.
    fn read_bytes(&self, segment_index: usize, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        read_or_prove_damage("the log", is_device_error, || {
            self.files[segment_index].read_exact_at(buffer, offset)
        })
    }

    /// Checks every block, so that a frame is found even if the frames before it are damaged.
    fn find_frames(&self, segments: &[Segment]) -> io::Result<Vec<Frame>> {
        let mut frames = Vec::new();
        let mut buffer = vec![0; SCAN_CHUNK_BYTES];
        for (segment_index, segment) in segments.iter().enumerate() {
            for chunk_offset in (0..segment.size).step_by(SCAN_CHUNK_BYTES) {
                let chunk = &mut buffer[..SCAN_CHUNK_BYTES.min((segment.size - chunk_offset) as usize)];
                self.read_bytes(segment_index, chunk_offset, chunk)?;
                for (block, offset) in chunk.chunks(BLOCK_BYTES).zip((chunk_offset..).step_by(BLOCK_BYTES)) {
                    let header = FrameHeader::decode_block(self.seed, block).filter(|header| {
                        header.payload_length.saturating_add(offset + HEADER_BYTES as u64) <= segment.size
                    });
                    frames.extend(header.map(|header| Frame { header, segment_index, offset }));
                }
            }
        }
        frames.sort_unstable_by_key(|frame| frame.header.sequence);
        Ok(frames)
    }

    /// Appends the payload of `frame` to `output` and returns whether its checksum matches.
    fn read_payload(&self, frame: &Frame, output: &mut Vec<u8>) -> io::Result<bool> {
        let start = output.len();
        output.resize(start + frame.header.payload_length as usize, 0);
        self.read_bytes(frame.segment_index, frame.offset + HEADER_BYTES as u64, &mut output[start..])?;
        Ok(frame.header.matches_payload(self.seed, &output[start..]))
    }

    /// Returns the end of the last complete record.
    fn replay_frames(
        &self,
        frames: &[Frame],
        mut position: u64,
        mut apply_record: impl FnMut(LogPosition, &[u8], &[u8]) -> io::Result<()>,
    ) -> io::Result<u64> {
        // The bytes of the stream from `position` on.
        let mut stream = Vec::new();
        for (index, frame) in frames.iter().enumerate() {
            let FrameHeader { sequence, start, .. } = frame.header;
            let is_contiguous = match index {
                0 => frame.header.get_end() >= position,
                _ => (position..=position + stream.len() as u64).contains(&start),
            };
            if !is_contiguous {
                let detail = format!("log frame {sequence} at {start} does not continue position {position}");
                return Err(create_corruption_error(detail));
            }
            // The first frame after a restart overwrites the fragments of an incomplete record.
            stream.truncate(start.saturating_sub(position) as usize);
            if !self.read_payload(frame, &mut stream)? {
                return Err(create_corruption_error(format!("log frame {sequence} failed its checksum")));
            }
            let mut remainder = &stream[position.saturating_sub(start) as usize..];
            while let Some((header, data, next)) = split_record(remainder) {
                position += (remainder.len() - next.len()) as u64;
                apply_record(LogPosition(position), header, data)?;
                remainder = next;
            }
            stream.drain(..stream.len() - remainder.len());
        }
        Ok(position)
    }
}
