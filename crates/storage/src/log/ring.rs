//! The segment files of the log. They are written with zeros once and then recycled, so that a sync
//! never updates file system metadata.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::OFlags;
use rustix::io::Errno;

use super::frame::{AlignedBuffer, BLOCK_BYTES};
use crate::StorageOptions;
use crate::directory::sync_directory;
use crate::error::{create_corruption_error, create_stopped_error};
use crate::scheduler::Condvar;

const FIRST_SEGMENT_BYTES: u64 = 1 << 20;
const FILL_CHUNK_BYTES: u64 = 256 << 10;
/// The pause before each chunk of zeros lasts up to `MAX_FILL_PAUSE_STEP_COUNT` of these steps.
const FILL_PAUSE_STEP: Duration = Duration::from_millis(2);
const MAX_FILL_PAUSE_STEP_COUNT: usize = 16;
const OPEN_RETRY_DELAY: Duration = Duration::from_millis(10);
const PARTIAL_SEGMENT_NAME: &str = "partial";

/// A file named `<number>-<size>`. The size in the name exposes a truncated file.
pub struct Segment {
    pub file: File,
    pub path: PathBuf,
    pub size: u64,
    /// The greatest stream offset of the frames written since the segment was last recycled.
    pub end_position: u64,
    /// The file has no byte of the stream before this offset, not even from before it was recycled.
    oldest_position: u64,
}

impl Segment {
    fn open_path(path: PathBuf, size: u64) -> io::Result<Self> {
        Ok(Self { file: open_direct(&path)?, path, size, end_position: 0, oldest_position: 0 })
    }
}

/// Opens `path` for direct writes, or for buffered writes where the file system has no direct I/O.
fn open_direct(path: &Path) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    match rustix::fs::fcntl_setfl(&file, OFlags::DIRECT) {
        Ok(()) | Err(Errno::INVAL) => Ok(file),
        Err(error) => Err(error.into()),
    }
}

pub struct Ring {
    directory: PathBuf,
    max_segment_bytes: u64,
    max_free_bytes: u64,
    next_number: AtomicU64,
    total_bytes: AtomicU64,
    /// Bytes written to the current segment.
    pub current_offset: AtomicU64,
    /// If this is not 0, the writer resets it and leaves its segment if that has bytes before this stream offset.
    pub erasure_position: AtomicU64,
    /// Held while a segment has left `state` and its file still exists.
    recycling_lock: Mutex<()>,
    state: Mutex<RingState>,
    changed: Condvar,
}

#[derive(Default)]
struct RingState {
    free: VecDeque<Segment>,
    /// Segments that recovery may need, oldest first.
    full: VecDeque<Segment>,
    current_size: u64,
    current_oldest_position: u64,
    /// The size of the free segment that is being erased.
    erasing_size: u64,
    is_writer_waiting: bool,
    is_closed: bool,
}

impl RingState {
    fn get_free_bytes(&self) -> u64 {
        self.erasing_size + self.free.iter().map(|segment| segment.size).sum::<u64>()
    }
}

impl Ring {
    /// Returns an empty ring and the existing segments, which recovery passes to `restore_segments`.
    pub fn open_directory(directory: &Path, options: &StorageOptions) -> io::Result<(Self, Vec<Segment>)> {
        let mut segments = Vec::new();
        let mut next_number = 0;
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let Some((number, size)) = parse_segment_name(&path) else { continue };
            let actual_size = path.metadata()?.len();
            if actual_size != size {
                let detail =
                    format!("log segment {} has size {actual_size}, expected {size}", path.display());
                return Err(create_corruption_error(detail));
            }
            next_number = next_number.max(number + 1);
            segments.push(Segment::open_path(path, size)?);
        }
        let max_segment_bytes = options.segment_bytes.max(1).next_multiple_of(BLOCK_BYTES as u64);
        let ring = Self {
            directory: directory.into(),
            max_segment_bytes,
            max_free_bytes: 2 * (options.checkpoint_bytes + max_segment_bytes),
            next_number: AtomicU64::new(next_number),
            total_bytes: AtomicU64::new(segments.iter().map(|segment| segment.size).sum()),
            current_offset: AtomicU64::new(0),
            erasure_position: AtomicU64::new(0),
            recycling_lock: Mutex::default(),
            state: Mutex::default(),
            changed: Condvar::new(),
        };
        Ok((ring, segments))
    }

    pub fn restore_segments(&self, free: Vec<Segment>, full: Vec<Segment>, current: &Segment) {
        *self.state.lock() = RingState {
            free: free.into(),
            full: full.into(),
            current_size: current.size,
            ..RingState::default()
        };
    }

    /// Frees the space of `segments`, which recovery does not need, and of a partial one. Their size becomes 0.
    pub fn delete_segments<'a>(&self, segments: impl Iterator<Item = &'a mut Segment>) -> io::Result<()> {
        fs::remove_file(self.directory.join(PARTIAL_SEGMENT_NAME)).ok();
        for segment in segments {
            fs::remove_file(&segment.path)?;
            // The file is still open. If it returned truncated after a crash, the log would be corrupt.
            sync_directory(&self.directory)?;
            segment.file.set_len(0)?;
            self.total_bytes.fetch_sub(std::mem::take(&mut segment.size), Ordering::Relaxed);
        }
        Ok(())
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes.load(Ordering::Relaxed)
    }

    /// Retires `current` and replaces it with a free segment, for which it may have to wait.
    /// The next frame starts at the stream offset `position`.
    pub fn advance_segment(&self, current: &mut Segment, position: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        state.is_writer_waiting = true;
        self.changed.notify_all();
        self.changed.wait_while(&mut state, |state| state.free.is_empty() && !state.is_closed);
        state.is_writer_waiting = false;
        let next = state.free.pop_front().ok_or_else(create_stopped_error)?;
        let oldest_position = next.oldest_position.min(position);
        (state.current_size, state.current_oldest_position) = (next.size, oldest_position);
        self.current_offset.store(0, Ordering::Relaxed);
        state
            .full
            .push_back(std::mem::replace(current, Segment { end_position: 0, oldest_position, ..next }));
        self.changed.notify_all();
        Ok(())
    }

    /// Frees the segments that end before `checkpoint`. The frame that ends exactly there is kept, so that
    /// recovery can tell a log without later records from a log that has lost them.
    pub fn recycle_segments(&self, checkpoint: u64) -> io::Result<()> {
        let _guard = self.recycling_lock.lock();
        let mut state = self.state.lock();
        let mut excess_segments = Vec::new();
        while let Some(segment) = state.full.pop_front_if(|segment| segment.end_position < checkpoint) {
            if state.get_free_bytes() < self.max_free_bytes {
                state.free.push_back(segment);
            } else {
                excess_segments.push(segment);
            }
        }
        drop(state);
        self.changed.notify_all();
        excess_segments.into_iter().try_for_each(|segment| {
            self.total_bytes.fetch_sub(segment.size, Ordering::Relaxed);
            fs::remove_file(segment.path)
        })
    }

    pub fn should_leave_segment(&self, current: &Segment) -> bool {
        self.erasure_position.load(Ordering::Acquire) > 0
            && current.oldest_position < self.erasure_position.swap(0, Ordering::AcqRel)
    }

    /// Returns whether a segment may have a byte of the stream before `position`.
    pub fn has_bytes_before(&self, position: u64) -> bool {
        let (_guard, state) = (self.recycling_lock.lock(), self.state.lock());
        state.current_oldest_position < position
            || state.free.iter().chain(&state.full).any(|segment| segment.oldest_position < position)
    }

    /// Returns whether a checkpoint at `position` would free a segment.
    pub fn has_full_segment_before(&self, position: u64) -> bool {
        self.state.lock().full.front().is_some_and(|segment| segment.end_position < position)
    }

    /// Returns the size of the segments that the writer has filled since `position`, with the padding of their frames.
    pub fn sum_full_bytes_after(&self, position: u64) -> u64 {
        let state = self.state.lock();
        state
            .full
            .iter()
            .rev()
            .take_while(|segment| segment.end_position > position)
            .map(|segment| segment.size)
            .sum()
    }

    /// Writes zeros to each free segment that may have a byte of the stream before `position`.
    pub fn erase_free_segments(&self, position: u64) -> io::Result<()> {
        loop {
            let mut state = self.state.lock();
            let index = state.free.iter().rposition(|segment| segment.oldest_position < position);
            let Some(segment) = index.and_then(|index| state.free.remove(index)) else { break };
            state.erasing_size = segment.size;
            drop(state);
            write_zeros(&segment.file, segment.size, |_| true)?;
            let mut state = self.state.lock();
            state.erasing_size = 0;
            state.free.push_front(Segment { oldest_position: u64::MAX, ..segment });
            self.changed.notify_all();
        }
        // A deleted segment must not return after a crash.
        sync_directory(&self.directory)
    }

    /// Keeps at least as much free space as the current segment has, until the ring is closed.
    pub fn run_preparer(&self) -> io::Result<()> {
        loop {
            let mut state = self.state.lock();
            self.changed.wait_while(&mut state, |state| {
                state.get_free_bytes() >= state.current_size.min(self.max_segment_bytes) && !state.is_closed
            });
            let size = (2 * state.current_size).min(self.max_segment_bytes);
            drop(state);
            let Some(segment) = self.create_segment(size, |offset| self.pause_preparer(offset))? else {
                return Ok(());
            };
            self.state.lock().free.push_back(segment);
            self.changed.notify_all();
        }
    }

    pub fn create_first_segment(&self) -> io::Result<Segment> {
        let segment = self.create_segment(FIRST_SEGMENT_BYTES.min(self.max_segment_bytes), |_| true)?;
        Ok(Segment { oldest_position: 0, ..segment.ok_or_else(create_stopped_error)? })
    }

    pub fn close_ring(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_all();
    }

    /// Zeros compete with the log's syncs, so they are written only as fast as needed: four bytes per byte
    /// of log, which completes a segment of twice the size halfway through the current one.
    /// Returns whether the ring is still open.
    fn pause_preparer(&self, filled_bytes: u64) -> bool {
        let mut state = self.state.lock();
        for _ in 0..MAX_FILL_PAUSE_STEP_COUNT {
            let is_behind = filled_bytes < 4 * self.current_offset.load(Ordering::Relaxed);
            if is_behind || state.is_writer_waiting || state.is_closed {
                break;
            }
            self.changed.wait_for(&mut state, FILL_PAUSE_STEP);
        }
        !state.is_closed
    }

    /// Repeats `open_file` while no descriptor is available and the ring is in use. If the writer needs the segment meanwhile,
    /// the log stalls.
    fn open_with_retry(&self, open_file: impl Fn() -> io::Result<File>) -> io::Result<File> {
        loop {
            let result = open_file();
            let errno = result.as_ref().err().and_then(Errno::from_io_error);
            let mut state = self.state.lock();
            // The size is 0 during the recovery, which nobody could interrupt.
            if !matches!(errno, Some(Errno::MFILE | Errno::NFILE))
                || state.is_closed
                || state.current_size == 0
            {
                return result;
            }
            self.changed.wait_for(&mut state, OPEN_RETRY_DELAY);
        }
    }

    /// Returns `None` if `should_continue`, which gets the offset of each chunk, returns false.
    fn create_segment(
        &self,
        size: u64,
        should_continue: impl Fn(u64) -> bool,
    ) -> io::Result<Option<Segment>> {
        let partial_path = self.directory.join(PARTIAL_SEGMENT_NAME);
        let file = self.open_with_retry(|| open_direct(&partial_path))?;
        file.set_len(0)?;
        if !write_zeros(&file, size, should_continue)? {
            return fs::remove_file(partial_path).map(|()| None);
        }
        let path =
            self.directory.join(format!("{}-{size}", self.next_number.fetch_add(1, Ordering::Relaxed)));
        fs::rename(partial_path, &path)?;
        self.open_with_retry(|| File::open(&self.directory))?.sync_all()?;
        self.total_bytes.fetch_add(size, Ordering::Relaxed);
        Ok(Some(Segment { file, path, size, end_position: 0, oldest_position: u64::MAX }))
    }
}

/// Fills and syncs `file`. Returns false if `should_continue`, which gets the offset of each chunk, returns false.
fn write_zeros(file: &File, size: u64, should_continue: impl Fn(u64) -> bool) -> io::Result<bool> {
    let mut zeros = AlignedBuffer::new(FILL_CHUNK_BYTES as usize);
    for offset in (0..size).step_by(FILL_CHUNK_BYTES as usize) {
        if !should_continue(offset) {
            return Ok(false);
        }
        file.write_all_at(&zeros.as_mut_slice()[..FILL_CHUNK_BYTES.min(size - offset) as usize], offset)?;
    }
    file.sync_all().map(|()| true)
}

fn parse_segment_name(path: &Path) -> Option<(u64, u64)> {
    let (number, size) = path.file_name()?.to_str()?.split_once('-')?;
    Some((number.parse().ok()?, size.parse().ok()?))
}
