//! Compression and decompression of zlib streams.

use std::io::Write;

use gix_zlib::Compression;
use gix_zlib::stream::deflate;

/// Compresses `data` into one zlib stream.
pub(crate) fn deflate_bytes(data: &[u8], level: Compression) -> Vec<u8> {
    let mut deflater = deflate::Write::new(Vec::with_capacity(data.len() / 2 + 64), level);
    deflater.write_all(data).and_then(|()| deflater.flush()).expect("compressing into memory cannot fail");
    deflater.into_inner()
}
