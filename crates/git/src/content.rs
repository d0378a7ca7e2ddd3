//! Bytes that are in memory if they are small and in a file otherwise.

use std::io::{self, BufRead, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;

use crate::zlib::CHUNK_SIZE;
use crate::{Limits, PackData, Result, SpoolContent, SpoolFile};

const MAX_MEMORY_APPENDIX_SIZE: usize = 4 << 20;

pub enum Content {
    Memory(Bytes),
    File(SpoolContent),
    /// A range of the file of a stack of contents.
    Section(SpoolContent, Range<u64>),
}

impl Content {
    pub fn open_pack(data: &PackData) -> Self {
        match data {
            PackData::Memory(bytes) => Self::Memory(bytes.clone()),
            PackData::File(file) => Self::File(file.get_content().clone()),
        }
    }

    /// Collects the output of `write_content` in an unnamed file in `directory`.
    pub(crate) fn spool_to_file(
        directory: &Path,
        write_content: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Result<Self> {
        let mut output = io::BufWriter::with_capacity(CHUNK_SIZE, SpoolFile::create_unnamed(directory)?);
        write_content(&mut output)?;
        Ok(Self::File(output.into_inner().map_err(io::Error::from)?.get_content().clone()))
    }

    pub fn get_size(&self) -> u64 {
        match self {
            Self::Memory(bytes) => bytes.len() as u64,
            Self::File(content) => content.get_size(),
            Self::Section(_, section) => section.end - section.start,
        }
    }

    pub(crate) fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        match self {
            Self::Memory(bytes) => Ok(bytes.slice(range.start as usize..range.end as usize)),
            Self::File(content) => content.read_range(range),
            Self::Section(content, section) => {
                content.read_range(section.start + range.start..section.start + range.end)
            }
        }
    }

    pub(crate) fn read_all(&self) -> io::Result<Bytes> {
        self.read_range(0..self.get_size())
    }

    pub fn open_range(&self, range: Range<u64>) -> Box<dyn BufRead + '_> {
        match self {
            Self::Memory(bytes) => Box::new(&bytes[range.start as usize..range.end as usize]),
            Self::File(content) => Box::new(content.open_range(range)),
            Self::Section(content, section) => {
                Box::new(content.open_range(section.start + range.start..section.start + range.end))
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

/// Bytes for the end of a pack, which move to a file once they exceed `MAX_MEMORY_APPENDIX_SIZE`.
pub(crate) struct Appendix {
    directory: PathBuf,
    memory: Vec<u8>,
    file: Option<SpoolFile>,
}

impl Appendix {
    pub(crate) fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), memory: Vec::new(), file: None }
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.file.as_ref().map_or(self.memory.len() as u64, |file| file.get_content().get_size())
    }
}

impl Write for Appendix {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        if self.file.is_none() && self.memory.len() + data.len() > MAX_MEMORY_APPENDIX_SIZE {
            let mut file = SpoolFile::create_unnamed(&self.directory)?;
            file.write_all(&self.memory)?;
            (self.file, self.memory) = (Some(file), Vec::new());
        }
        match &mut self.file {
            Some(file) => file.write(data),
            None => self.memory.write(data),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns `data` followed by `appendix`. A memory pack becomes a file if `appendix` is on disk.
pub(crate) fn append_to_pack(data: PackData, appendix: Appendix, limits: &Limits) -> io::Result<PackData> {
    if appendix.get_size() == 0 {
        return Ok(data);
    }
    let appendix = match appendix.file {
        Some(file) => Content::File(file.get_content().clone()),
        None => Content::Memory(appendix.memory.into()),
    };
    let mut file = match (data, &appendix) {
        (PackData::Memory(bytes), Content::Memory(appendix)) => {
            return Ok(PackData::Memory([&bytes[..], appendix].concat().into()));
        }
        (PackData::Memory(bytes), _) => {
            let mut file = SpoolFile::create_named(&limits.temporary_directory)?;
            file.write_all(&bytes)?;
            file
        }
        (PackData::File(file), _) => file,
    };
    let mut output = limits.space_check.wrap_writer(&mut file);
    appendix.visit_chunks(0..appendix.get_size(), |chunk| output.write_all(chunk))?;
    Ok(PackData::File(file))
}
