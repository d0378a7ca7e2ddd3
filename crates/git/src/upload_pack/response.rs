//! Writes the answer to one round of a fetch.

use std::io::Write;

use super::ListRecord;
use crate::generate::{PackSpecification, find_shared_pack, write_shared_pack};
use crate::pkt_line::SideBandWriter;
use crate::{ObjectReader, Result};

/// A larger cached pack is streamed like a generated one.
const MAX_COPIED_PACK_SIZE: usize = 64 << 10;

pub struct FetchResponse {
    /// See [`super::FetchRequest::needs_list_record`].
    pub list_record: Option<ListRecord>,
    /// The packets before the pack, or the whole response if there is no pack.
    pub(super) preamble: Vec<u8>,
    pub(super) pack: Option<PackSpecification>,
    pub(super) uses_side_band: bool,
}

impl FetchResponse {
    pub fn has_pack(&self) -> bool {
        self.pack.is_some()
    }

    /// Streams the response. A failure is sent on side-band 3 if possible, and returned for logging.
    /// `output` is flushed only for keepalives.
    pub fn write_response(&self, reader: &ObjectReader<'_>, output: &mut dyn Write) -> Result<()> {
        output.write_all(&self.preamble)?;
        let Some(specification) = &self.pack else { return Ok(()) };
        self.frame_pack(output, |output| write_shared_pack(reader, specification, output))
    }

    /// Returns the whole response if its pack is small and cached.
    pub(super) fn encode_from_cache(&self, reader: &ObjectReader<'_>) -> Option<Vec<u8>> {
        let pack =
            find_shared_pack(reader, self.pack.as_ref()?).filter(|pack| pack.size <= MAX_COPIED_PACK_SIZE)?;
        let mut output = Vec::with_capacity(self.preamble.len() + pack.size + 32);
        output.extend_from_slice(&self.preamble);
        self.frame_pack(&mut output, |output| Ok(pack.write_chunks(output)?)).ok()?;
        Some(output)
    }

    fn frame_pack(
        &self,
        output: &mut dyn Write,
        write_pack: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Result<()> {
        if !self.uses_side_band {
            return write_pack(output);
        }
        let mut side_band = SideBandWriter::new(output);
        match write_pack(&mut side_band) {
            Ok(()) => Ok(side_band.finish_stream()?),
            Err(error) => {
                // The first error is the cause; a failure to report it adds nothing.
                _ = side_band.abort_stream(&error);
                Err(error)
            }
        }
    }
}
