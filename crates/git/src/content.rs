//! Bytes that are in memory if they are small and in a file otherwise.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use tempfile::{NamedTempFile, SpooledData, SpooledTempFile};

use crate::zlib::CHUNK_SIZE;
use crate::{Limits, PackData, Result};

const MAX_READ_BUFFER_SIZE: u64 = 1 << 20;

pub(crate) enum Content {
    Memory(Bytes),
    File { file: File, size: u64 },
}

impl Content {
    pub(crate) fn open_pack(data: &PackData) -> io::Result<Self> {
        match data {
            PackData::Memory(bytes) => Ok(Self::Memory(bytes.clone())),
            PackData::File(file) => Self::from_file(file.as_file().try_clone()?),
        }
    }

    fn from_file(file: File) -> io::Result<Self> {
        Ok(Self::File { size: file.metadata()?.len(), file })
    }

    /// Collects the output of `write_content` in an unnamed file in `directory`.
    pub(crate) fn spool_to_file(
        directory: &Path,
        write_content: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Result<Self> {
        let mut output = io::BufWriter::with_capacity(CHUNK_SIZE, tempfile::tempfile_in(directory)?);
        write_content(&mut output)?;
        Ok(Self::from_file(output.into_inner().map_err(io::Error::from)?)?)
    }

    pub(crate) fn get_size(&self) -> u64 {
        match self {
            Self::Memory(bytes) => bytes.len() as u64,
            Self::File { size, .. } => *size,
        }
    }

    pub(crate) fn get_memory_size(&self) -> usize {
        if let Self::Memory(bytes) = self { bytes.len() } else { 0 }
    }

    pub(crate) fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        match self {
            Self::Memory(bytes) => Ok(bytes.slice(range.start as usize..range.end as usize)),
            Self::File { file, .. } => {
                let mut data = vec![0; (range.end - range.start) as usize];
                file.read_exact_at(&mut data, range.start)?;
                Ok(data.into())
            }
        }
    }

    pub(crate) fn read_all(&self) -> io::Result<Bytes> {
        self.read_range(0..self.get_size())
    }

    pub(crate) fn open_range(&self, range: Range<u64>) -> Box<dyn BufRead + '_> {
        match self {
            Self::Memory(bytes) => Box::new(&bytes[range.start as usize..range.end as usize]),
            Self::File { file, .. } => {
                let capacity = (range.end - range.start).min(MAX_READ_BUFFER_SIZE) as usize;
                Box::new(BufReader::with_capacity(capacity, FileRange { file, range }))
            }
        }
    }

    pub(crate) fn visit_chunks(
        &self,
        range: Range<u64>,
        mut visit_chunk: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut input = self.open_range(range);
        while let chunk @ [_, ..] = input.fill_buf()? {
            let length = chunk.len();
            visit_chunk(chunk)?;
            input.consume(length);
        }
        Ok(())
    }
}

struct FileRange<'a> {
    file: &'a File,
    range: Range<u64>,
}

impl Read for FileRange<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.range.end - self.range.start).min(buffer.len() as u64) as usize;
        self.file.read_exact_at(&mut buffer[..length], self.range.start)?;
        self.range.start += length as u64;
        Ok(length)
    }
}

/// Returns `data` followed by `appendix`. A memory pack becomes a file if `appendix` is on disk.
pub(crate) fn append_to_pack(
    data: PackData,
    mut appendix: SpooledTempFile,
    limits: &Limits,
) -> io::Result<PackData> {
    if appendix.stream_position()? == 0 {
        return Ok(data);
    }
    appendix.rewind()?;
    let (mut file, mut appendix): (_, Box<dyn Read>) = match (data, appendix.into_inner()) {
        (PackData::Memory(bytes), SpooledData::InMemory(appendix)) => {
            return Ok(PackData::Memory([&bytes[..], appendix.get_ref()].concat().into()));
        }
        (PackData::Memory(bytes), SpooledData::OnDisk(appendix)) => {
            let mut file = NamedTempFile::new_in(&limits.temporary_directory)?;
            file.write_all(&bytes)?;
            (file, Box::new(appendix))
        }
        (PackData::File(file), SpooledData::InMemory(appendix)) => (file, Box::new(appendix)),
        (PackData::File(file), SpooledData::OnDisk(appendix)) => (file, Box::new(appendix)),
    };
    file.seek(io::SeekFrom::End(0))?;
    io::copy(
        &mut io::BufReader::with_capacity(CHUNK_SIZE, &mut appendix),
        &mut limits.space_check.wrap_writer(file.as_file_mut()),
    )?;
    Ok(PackData::File(file))
}
