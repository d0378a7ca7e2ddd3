//! Compression and decompression of zlib streams.

use std::cell::RefCell;
use std::io::{BufRead, Write};

use flate2::{Decompress, FlushDecompress};
use gix_zlib::stream::deflate;
use gix_zlib::{Compression, Inflate, Status};

use crate::{Error, Result};

/// Size of the buffers that stream large data.
pub(crate) const CHUNK_SIZE: usize = 128 << 10;
/// Upper bound of the compression ratio of DEFLATE.
const MAX_RATIO: u64 = 1032;

thread_local! {
    static INFLATER: RefCell<Inflate> = RefCell::default();
}

/// Compresses `data` into one zlib stream.
pub(crate) fn deflate_bytes(data: &[u8], level: Compression) -> Vec<u8> {
    let mut deflater = deflate::Write::new(Vec::with_capacity(data.len() / 2 + 64), level);
    deflater.write_all(data).and_then(|()| deflater.flush()).expect("compressing into memory cannot fail");
    deflater.into_inner()
}

/// Inflates the zlib stream at the start of `input`, and returns the data and the stream's length.
/// Returns `None` if the stream is invalid or incomplete, or does not inflate to exactly `size` bytes.
pub fn inflate_bytes(input: &[u8], size: u64) -> Option<(Vec<u8>, usize)> {
    if size > input.len() as u64 * MAX_RATIO {
        return None;
    }
    // The extra byte distinguishes a stream of `size` bytes from a longer one.
    let mut data = vec![0; size as usize + 1];
    let result = INFLATER.with_borrow_mut(|inflater| {
        inflater.reset();
        inflater.once(input, &mut data)
    });
    let (status, stream_length, data_length) = result.ok()?;
    data.pop();
    (status == Status::StreamEnd && data_length == data.len()).then_some((data, stream_length))
}

/// Inflates one zlib stream of `size` bytes in chunks, and leaves `input` at the end of the stream.
pub(crate) fn inflate_stream(
    input: &mut dyn BufRead,
    size: u64,
    mut consume_chunk: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let mut inflater = Decompress::new(true);
    let mut chunk = vec![0; CHUNK_SIZE];
    loop {
        let (previous_in, previous_out) = (inflater.total_in(), inflater.total_out());
        let status = inflater
            .decompress(input.fill_buf()?, &mut chunk, FlushDecompress::None)
            .map_err(|error| Error::InvalidPack(format!("corrupt zlib stream: {error}")))?;
        let (total_in, total_out) = (inflater.total_in(), inflater.total_out());
        input.consume((total_in - previous_in) as usize);
        let is_finished = status == flate2::Status::StreamEnd;
        if total_out > size || (is_finished && total_out < size) {
            return Err(Error::InvalidPack(format!(
                "zlib stream does not inflate to the declared size {size}"
            )));
        }
        consume_chunk(&chunk[..(total_out - previous_out) as usize])?;
        if is_finished {
            return Ok(());
        }
        if (total_in, total_out) == (previous_in, previous_out) {
            return Err(Error::InvalidPack("truncated zlib stream".into()));
        }
    }
}
