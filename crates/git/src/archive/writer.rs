//! Encodes an archive as tar, with the modes, owners and times of `git archive`.

use std::cell::Cell;
use std::ffi::OsStr;
use std::io::{self, BufWriter, Write};
use std::os::unix::ffi::OsStrExt;

use flate2::Compression;
use flate2::write::GzEncoder;
use refquorum_types::ObjectId;
use tar::{Builder, EntryType, Header};

use super::conversion::{Conversion, ConversionInput};
use super::placeholders::Placeholders;
use super::{Archive, ArchiveEntry, ArchiveFormat};
use crate::memory::PeakSize;
use crate::object::FileMode;
use crate::zlib::CHUNK_SIZE;
use crate::{ObjectKind, ObjectReader, Result};

const BLOCK_SIZE: u64 = 512;
const MAX_INLINE_LINK_LENGTH: usize = 100;
/// The name in the ustar header of an entry whose path is in a pax header.
const PLACEHOLDER_PATH: &str = "long-path";
/// Some readers skip a header without a name, or take it for the end of the archive.
const PAX_HEADER_PATH: &str = "pax_header";
/// Git's `core.bigFileThreshold`, above which it does not convert a file either.
const MAX_CONVERTED_FILE_SIZE: u64 = 512 << 20;
/// The memory of the state and the buffers of the gzip encoder.
const ENCODER_SIZE: usize = 512 << 10;
/// Git's level 6 almost doubles the time of a large archive. See `journal/review-reads.md`.
const COMPRESSION_LEVEL: Compression = Compression::new(2);

pub(super) fn write_archive(
    archive: &Archive,
    reader: ObjectReader<'_>,
    format: ArchiveFormat,
    output: &mut dyn Write,
) -> Result<()> {
    let is_aborted = &Cell::new(false);
    let describe_commit = |oid| {
        reader.load_commit(oid, |commit| {
            (commit.get_commit_time().unsigned_abs(), Some(Placeholders::from_commit(oid, &commit)))
        })
    };
    let (unix_seconds, placeholders) = archive.commit.as_ref().map_or(Ok((0, None)), describe_commit)?;
    let (placeholders, peak_size) = (placeholders.as_ref(), &PeakSize::default());
    let write_tar = |output: &mut dyn Write| {
        let mut writer =
            TarWriter { reader, builder: Builder::new(output), unix_seconds, placeholders, peak_size };
        writer.write_entries(archive).inspect_err(|_| is_aborted.set(true))
    };
    let mut output = AbortableWriter { output, is_aborted };
    if format == ArchiveFormat::Tar {
        return write_tar(&mut output);
    }
    reader.charge_bytes(ENCODER_SIZE)?;
    let mut encoder = BufWriter::with_capacity(CHUNK_SIZE, GzEncoder::new(output, COMPRESSION_LEVEL));
    write_tar(&mut encoder)?;
    Ok(encoder.into_inner().map_err(io::Error::from)?.try_finish()?)
}

/// Rejects the trailers that the encoders write when they are dropped after a failure.
struct AbortableWriter<'a> {
    output: &'a mut dyn Write,
    is_aborted: &'a Cell<bool>,
}

impl Write for AbortableWriter<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        if self.is_aborted.get() { Err(io::ErrorKind::BrokenPipe.into()) } else { self.output.write(data) }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

struct TarWriter<'a, W: Write> {
    reader: ObjectReader<'a>,
    builder: Builder<W>,
    unix_seconds: u64,
    placeholders: Option<&'a Placeholders>,
    peak_size: &'a PeakSize,
}

impl<W: Write> TarWriter<'_, W> {
    fn write_entries(&mut self, archive: &Archive) -> Result<()> {
        archive.commit.iter().try_for_each(|oid| self.write_commit(oid))?;
        archive.visit_entries(self.reader, &mut |entry| self.write_entry(&entry))?;
        Ok(self.builder.finish()?)
    }

    /// Writes the comment that `git get-tar-commit-id` reads.
    fn write_commit(&mut self, oid: &ObjectId) -> Result<()> {
        let record = encode_pax_record("comment", oid.to_string().as_bytes());
        self.write_pax_header(EntryType::XGlobalHeader, "pax_global_header", &record)
    }

    fn write_pax_header(&mut self, entry_type: EntryType, name: &str, records: &[u8]) -> Result<()> {
        let mut header = self.build_header(entry_type, 0o666, records.len() as u64)?;
        Ok(self.builder.append_data(&mut header, name, records)?)
    }

    fn write_entry(&mut self, entry: &ArchiveEntry<'_>) -> Result<()> {
        match entry.version.mode {
            FileMode::FILE => self.write_file(entry, 0o664),
            FileMode::EXECUTABLE => self.write_file(entry, 0o775),
            FileMode::SYMLINK => self.write_link(entry),
            // A submodule is an empty directory.
            _ => self.write_header(
                self.build_header(EntryType::Directory, 0o775, 0)?,
                &[entry.path, b"/"].concat(),
                None,
            ),
        }
    }

    fn write_file(&mut self, entry: &ArchiveEntry<'_>, mode: u32) -> Result<()> {
        let stored = self.reader.get_entry(&entry.version.oid)?;
        let (reader, mut size) = (self.reader, stored.header.size);
        let (data, peak_size) = (reader.load_unstreamed_data(&stored)?, self.peak_size);
        let input = &ConversionInput {
            oid: &stored.oid,
            read_content: &|visit_chunk| reader.visit_chunks(&stored, data.as_deref(), visit_chunk),
            placeholders: self.placeholders,
            // Both kinds of keyword have a buffer, which grows by doubling.
            charge_length: &|length| reader.charge_bytes(peak_size.record_size(4 * length)),
        };
        let conversion = match size > MAX_CONVERTED_FILE_SIZE {
            true => Conversion::default(),
            false => entry.conversion.classify_content(input)?,
        };
        if conversion != Conversion::default() {
            size = 0;
            conversion.convert_content(input, &mut |chunk| {
                size += chunk.len() as u64;
                Ok(())
            })?;
        }
        self.write_header(self.build_header(EntryType::Regular, mode, size)?, entry.path, None)?;
        conversion.convert_content(input, &mut |chunk| Ok(self.builder.get_mut().write_all(chunk)?))?;
        let padding = &[0; BLOCK_SIZE as usize][..(size.next_multiple_of(BLOCK_SIZE) - size) as usize];
        Ok(self.builder.get_mut().write_all(padding)?)
    }

    fn write_link(&mut self, entry: &ArchiveEntry<'_>) -> Result<()> {
        let content = self.reader.load_data(&entry.version.oid, ObjectKind::Blob)?;
        let target = &content[..memchr::memchr(0, &content).unwrap_or(content.len())];
        let mut header = self.build_header(EntryType::Symlink, 0o777, 0)?;
        header.set_link_name_literal(&target[..target.len().min(MAX_INLINE_LINK_LENGTH)])?;
        self.write_header(header, entry.path, (target.len() > MAX_INLINE_LINK_LENGTH).then_some(target))
    }

    fn build_header(&self, entry_type: EntryType, mode: u32, size: u64) -> Result<Header> {
        let mut header = Header::new_ustar();
        header.set_entry_type(entry_type);
        header.set_mode(mode);
        header.set_size(size);
        header.set_mtime(self.unix_seconds);
        header.set_uid(0);
        header.set_gid(0);
        header.set_username("root")?;
        header.set_groupname("root")?;
        Ok(header)
    }

    /// The caller writes the content and its padding.
    ///
    /// `Builder::append_data` would truncate a long `path`, and fail if the result is empty or ends with `..`.
    fn write_header(&mut self, mut header: Header, path: &[u8], long_target: Option<&[u8]>) -> Result<()> {
        let mut records = long_target.map_or(Vec::new(), |target| encode_pax_record("linkpath", target));
        let unnamed_header = header.clone();
        if header.set_path(OsStr::from_bytes(path)).is_err() {
            header = unnamed_header;
            header.set_path(PLACEHOLDER_PATH)?;
            records.extend(encode_pax_record("path", path));
        }
        if !records.is_empty() {
            self.write_pax_header(EntryType::XHeader, PAX_HEADER_PATH, &records)?;
        }
        header.set_cksum();
        Ok(self.builder.append(&header, io::empty())?)
    }
}

fn encode_pax_record(key: &str, value: &[u8]) -> Vec<u8> {
    let field = [b" ", key.as_bytes(), b"=", value, b"\n"].concat();
    // The length of a record includes its own digits.
    let add_digits = |length: usize| field.len() + length.ilog10() as usize + 1;
    [add_digits(add_digits(field.len())).to_string().as_bytes(), &field].concat()
}
