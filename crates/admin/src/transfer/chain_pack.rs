//! Reads the packs of a chain as one pack. The offsets of deltas are relative, so entries need no change, and the
//! bases that a thin pack omits precede it.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Cursor, Read, Seek, Take};

use anyhow::{Context, Result};
use aws_lc_rs::digest;
use refquorum_git::pack::{PACK_HEADER_LENGTH, encode_pack_header, read_pack_header};
use refquorum_types::ObjectFormat;

use super::bundle::read_bundle_header;
use super::pack_checksum::create_pack_hasher;

pub(super) struct ChainPack<'a> {
    pub size: u64,
    /// The header at first, and the trailer at the end.
    buffer: Cursor<Vec<u8>>,
    /// The unread entries of each bundle.
    entries: VecDeque<Take<&'a File>>,
    /// `None` once `buffer` has the trailer.
    hasher: Option<digest::Context>,
}

impl<'a> ChainPack<'a> {
    pub fn from_bundles(bundles: &'a [File], object_format: ObjectFormat) -> Result<Self> {
        let mut hasher = create_pack_hasher(object_format);
        let trailer_size = hasher.algorithm().output_len() as u64;
        let (mut entries, mut object_count) = (VecDeque::new(), 0_u32);
        for mut bundle in bundles {
            read_bundle_header(bundle)?;
            object_count = (object_count.checked_add(read_pack_header(&mut bundle)?))
                .context("the chain has more than 2^32 objects")?;
            let size = bundle.metadata()?.len().checked_sub(bundle.stream_position()? + trailer_size);
            entries.push_back(bundle.take(size.context("a bundle ends before the checksum of its pack")?));
        }
        let header = encode_pack_header(object_count);
        hasher.update(&header);
        let size = PACK_HEADER_LENGTH as u64 + entries.iter().map(Take::limit).sum::<u64>() + trailer_size;
        Ok(Self { size, buffer: Cursor::new(header.into()), entries, hasher: Some(hasher) })
    }
}

impl Read for ChainPack<'_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let length = self.buffer.read(output)?;
        let Some(hasher) = self.hasher.as_mut().filter(|_| length == 0 && !output.is_empty()) else {
            return Ok(length);
        };
        while let Some(entries) = self.entries.front_mut() {
            if let length @ 1.. = entries.read(output)? {
                hasher.update(&output[..length]);
                return Ok(length);
            }
            self.entries.pop_front();
        }
        let trailer = self.hasher.take().expect("checked above").finish();
        self.buffer = Cursor::new(trailer.as_ref().into());
        self.buffer.read(output)
    }
}
