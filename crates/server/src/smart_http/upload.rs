//! Receives the body of a push. An upload holds no lock and no thread, so a stalled one delays nobody.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use refquorum_cluster::{MAX_INLINE_PACK_SIZE, PackStreams};
use refquorum_git::receive_pack::{Capabilities, PushParser, PushRequest};
use refquorum_git::{PackData, SpoolContent, SpoolFile};
use refquorum_transport::Body;
use refquorum_transport::body::{create_channel_body, create_full_body};
use refquorum_types::ObjectFormat;
use rustix::process::{Resource, getrlimit};

use crate::body::{Buffer, RequestBody};
use crate::budget::Reservation;
use crate::error::{Error, Result};
use crate::state::Server;

/// The length prefix, `shallow ` and a SHA-256 oid. Every command is longer.
const FORMAT_DETECTION_LENGTH: usize = 76;
/// The files of uploads may take this fraction of the descriptor limit. The connections take up to 9/16.
const DESCRIPTOR_DIVISOR: u64 = 8;
/// During a write to its spool file, an upload reads further chunks until it has this many bytes.
const MAX_READAHEAD_SIZE: usize = 256 << 10;

/// The part of a push that precedes the pack.
pub(super) struct CommandSection {
    pub request: PushRequest,
    pub format: ObjectFormat,
    /// The command section, and whatever arrived of the pack with it.
    buffer: Buffer,
}

/// A complete request body.
#[derive(Default)]
pub(super) struct Upload {
    /// The command section, followed by the pack unless that is in `spool_content`.
    bytes: Bytes,
    pack_offset: usize,
    spool_file: Option<SpoolFile>,
    /// The content of `spool_file`. It outlasts an attempt with `streams`, which takes the file before its barrier.
    spool_content: Option<SpoolContent>,
    streams: Option<PackStreams>,
    /// The shares of `Budgets::spool_files` and `Budgets::spooled_uploads`.
    _spool_reservation: Option<(Reservation, Arc<()>)>,
}

/// A node that proxies the push does not know the repository, so the first oid tells the format.
fn detect_format(body: &[u8]) -> ObjectFormat {
    let line = body.get(4..).unwrap_or_default();
    let digits = line.strip_prefix(b"shallow ").unwrap_or(line).iter().take(64);
    // Without an LF, the digits of the next packet follow the SHA-1 oid of a `shallow` line directly.
    let packet_length = str::from_utf8(&body[..body.len().min(4)]).ok();
    let packet_length = packet_length.and_then(|prefix| usize::from_str_radix(prefix, 16).ok());
    match digits.take_while(|byte| byte.is_ascii_hexdigit()).count() {
        64 if packet_length >= Some(FORMAT_DETECTION_LENGTH) => ObjectFormat::Sha256,
        _ => ObjectFormat::Sha1,
    }
}

fn reserve_descriptor(server: &Server) -> Result<Arc<()>> {
    let max_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / DESCRIPTOR_DIVISOR;
    let share = server.budgets.spooled_uploads.clone();
    // One reference is that of `Budgets`.
    if Arc::strong_count(&share) as u64 - 1 > max_count {
        return Err(Error::from_overload(format_args!(
            "{max_count} uploads are in files, an eighth of the descriptor limit"
        )));
    }
    Ok(share)
}

impl CommandSection {
    /// Updates `capabilities` as they arrive, because they select the encoding of an error.
    pub async fn read_section(
        server: &Server,
        body: &mut RequestBody,
        capabilities: &mut Capabilities,
    ) -> Result<Self> {
        let (mut buffer, mut parser) = (Buffer::new(&server.budgets.request_memory), None);
        let max_size = server.get_limits().max_request_size;
        loop {
            let chunk = body.read_chunk().await?;
            buffer.append_bytes(chunk.as_deref().unwrap_or_default())?;
            if chunk.is_some() && buffer.as_ref().len() < FORMAT_DETECTION_LENGTH {
                continue;
            }
            let format = detect_format(buffer.as_ref());
            let parser = parser.get_or_insert_with(|| PushParser::new(format));
            let result = parser.parse_body(buffer.as_ref());
            *capabilities = match &result {
                Ok(Some(request)) => request.capabilities,
                _ => parser.get_capabilities(),
            };
            let request = result?;
            let size = request.as_ref().map_or(buffer.as_ref().len(), |request| request.pack_offset);
            match request {
                _ if size as u64 > max_size => {
                    return Err(Error::from_size_limit("max_request_size", max_size));
                }
                Some(request) => return Ok(Self { request, format, buffer }),
                None if chunk.is_none() => {
                    return Err(Error::from_invalid("the body ends before the end of the commands"));
                }
                None => {}
            }
        }
    }

    /// Reads the rest of the body. Call it once. `start_streams` is called once the pack exceeds an attachment.
    pub async fn read_pack<'body>(
        &mut self,
        server: &Server,
        body: &'body mut RequestBody,
        start_streams: impl FnOnce(&Self) -> Option<PackStreams>,
    ) -> Result<Upload> {
        let memory_budget = &server.budgets.request_memory;
        let mut buffer = std::mem::replace(&mut self.buffer, Buffer::new(memory_budget));
        let (pack_offset, max_size) = (self.request.pack_offset, server.get_limits().max_pack_size);
        let check_size = |size: usize| match size as u64 > max_size {
            true => Err(Error::from_size_limit("max_pack_size", max_size)),
            false => Ok(()),
        };
        // Stalled uploads can hold half of the memory for small tasks. Beyond that, even small packs wait in files.
        let fits_memory = |buffer: &Buffer| buffer.as_ref().len() - pack_offset <= MAX_INLINE_PACK_SIZE;
        while fits_memory(&buffer) && (body.is_finished() || !memory_budget.has_many_small_tasks()) {
            check_size(buffer.as_ref().len() - pack_offset)?;
            let Some(chunk) = body.read_chunk().await? else {
                let bytes = Bytes::from_owner(buffer);
                return Ok(Upload { bytes, pack_offset, ..Upload::default() });
            };
            buffer.append_bytes(&chunk)?;
        }

        let descriptor_share = reserve_descriptor(server)?;
        let (mut reservation, mut size) = (server.budgets.spool_files.create_reservation(), 0);
        let cluster = server.cluster.clone();
        let mut file =
            server.cluster.context.run_blocking(move || cluster.context.create_spool_file()).await?;
        let read_chunk = async |body: &'body mut RequestBody| {
            Ok::<_, Error>(body.read_chunk().await?.map(|chunk| (chunk, body)))
        };
        let mut chunks = std::pin::pin!(stream::try_unfold(body, read_chunk).fuse());
        let mut unwritten_bytes = buffer.split_off(memory_budget, pack_offset)?;
        let (mut start_streams, mut streams) = (Some(start_streams), None);
        loop {
            if unwritten_bytes.is_empty() {
                let Some(chunk) = chunks.next().await else { break };
                unwritten_bytes = chunk?.to_vec();
            }
            let bytes = std::mem::take(&mut unwritten_bytes);
            size += bytes.len();
            check_size(size)?;
            reservation.set_size(size)?;
            server.cluster.context.check_spool_space(bytes.len())?;
            if let Some(start_streams) = start_streams.take_if(|_| size > MAX_INLINE_PACK_SIZE) {
                streams = start_streams(self);
            }
            let mut write =
                server.cluster.context.run_blocking(move || file.write_all(&bytes).map(|()| file));
            file = loop {
                tokio::select! {
                    biased;
                    result = &mut write => break result?,
                    Some(chunk) = chunks.next(), if unwritten_bytes.len() < MAX_READAHEAD_SIZE => {
                        unwritten_bytes.extend_from_slice(&chunk?);
                    }
                }
            };
            streams.iter().for_each(|streams| streams.record_upload(file.get_content()));
        }
        let spool_file = if size <= MAX_INLINE_PACK_SIZE {
            buffer.append_bytes(
                &server.cluster.context.run_blocking(move || file.get_content().read_all()).await?,
            )?;
            None
        } else {
            Some(file)
        };
        Ok(Upload {
            bytes: Bytes::from_owner(buffer),
            pack_offset,
            spool_content: spool_file.as_ref().map(|file| file.get_content().clone()),
            spool_file,
            streams,
            _spool_reservation: Some((reservation, descriptor_share)),
        })
    }
}

impl Upload {
    /// Becomes false once the pack cannot be used again.
    pub fn is_spooled(&self) -> bool {
        self.spool_content.is_some()
    }

    /// Returns whether the next [`Self::take_pack`] is the last.
    pub fn is_single_use(&self) -> bool {
        self.is_spooled() && self.streams.is_none()
    }

    /// Returns the pack, and its streams to the other replicas.
    pub async fn take_pack(&mut self, server: &Server) -> Result<(PackData, Option<PackStreams>)> {
        let Some(content) = self.spool_content.take() else {
            return Ok((PackData::Memory(self.bytes.slice(self.pack_offset..)), None));
        };
        self.spool_content = self.streams.is_some().then(|| content.clone());
        let cluster = server.cluster.clone();
        let copy_content = move || {
            cluster.context.check_spool_space(content.get_size() as usize)?;
            let mut file = cluster.context.create_spool_file()?;
            io::copy(&mut content.open_range(0..content.get_size()), &mut file).map(|_| file)
        };
        let file = match self.spool_file.take() {
            Some(file) => file,
            None => server.cluster.context.run_blocking(copy_content).await?,
        };
        Ok((PackData::File(file), self.streams.take()))
    }

    /// Returns the whole request body again, for a peer.
    pub fn create_body(&self, server: &Arc<Server>) -> Result<Body> {
        let Some(content) = &self.spool_content else { return Ok(create_full_body(self.bytes.clone())) };
        let (commands, mut file) = (self.bytes.clone(), content.open_range(0..content.get_size()));
        let (mut writer, body) = create_channel_body();
        // A failure leaves the body unfinished, which fails the request.
        drop(server.cluster.context.run_blocking(move || {
            writer.write_all(&commands)?;
            io::copy(&mut file, &mut writer)?;
            writer.finish()
        }));
        Ok(body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_the_object_format() {
        let (sha1, sha256) = ("a".repeat(40), "a".repeat(64));
        let cases = [
            (format!("0064{sha1} {sha1} refs/heads/abc"), ObjectFormat::Sha1),
            (format!("0094{sha256} {sha256} refs/heads/abc"), ObjectFormat::Sha256),
            (format!("0034shallow {sha1}0064{sha1} "), ObjectFormat::Sha1),
            (format!("004cshallow {sha256}0094"), ObjectFormat::Sha256),
            ("0000".into(), ObjectFormat::Sha1),
            (String::new(), ObjectFormat::Sha1),
        ];
        for (body, expected) in cases {
            assert_eq!(detect_format(body.as_bytes()), expected, "body={body}");
        }
    }
}
