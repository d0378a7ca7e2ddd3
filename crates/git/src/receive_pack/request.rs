//! Parses the part of a push request that precedes the pack.

use refquorum_types::{ObjectFormat, ObjectId};

use crate::advertisement::check_format_capability;
use crate::error::{check_limit, quote_bytes};
use crate::object::parse_request_oid;
use crate::pkt_line::{Packet, decode_packet, trim_line};
use crate::{Error, Result};

/// Maximum size of the shallow lines, commands and push options, enough for about 500,000 refs.
pub const MAX_COMMAND_SECTION_SIZE: u64 = 64 << 20;
const MAX_PUSH_OPTION_COUNT: u64 = 1024;

/// One ref update. `None` stands for the zero oid. `name` is not validated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    pub old_oid: Option<ObjectId>,
    pub new_oid: Option<ObjectId>,
    pub name: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capabilities {
    pub report_status: bool,
    /// Implies `report_status`.
    pub report_status_v2: bool,
    pub side_band: bool,
    pub atomic: bool,
    pub push_options: bool,
    /// The client has named itself, which it does only after an advertisement.
    pub agent: bool,
}

/// Everything before the pack. `commands` is empty for Git's probe request, `0000`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PushRequest {
    pub commands: Vec<Command>,
    pub capabilities: Capabilities,
    pub push_options: Vec<Vec<u8>>,
    /// Offset of the pack in the request body.
    pub pack_offset: usize,
}

impl PushRequest {
    pub fn expects_pack(&self) -> bool {
        self.commands.iter().any(|command| command.new_oid.is_some())
    }
}

pub struct PushParser {
    format: ObjectFormat,
    request: PushRequest,
    is_in_push_options: bool,
}

impl PushParser {
    pub fn new(format: ObjectFormat) -> Self {
        Self { format, request: PushRequest::default(), is_in_push_options: false }
    }

    /// Call with the whole body received so far; parsing resumes where it stopped. `None` means incomplete.
    pub fn parse_body(&mut self, body: &[u8]) -> Result<Option<PushRequest>> {
        let mut input = &body[self.request.pack_offset..];
        while let Some(packet) = decode_packet(&mut input)? {
            self.request.pack_offset = body.len() - input.len();
            check_limit(
                "max_command_section_size",
                MAX_COMMAND_SECTION_SIZE,
                self.request.pack_offset as u64,
            )?;
            match packet {
                Packet::Delimiter => {
                    return Err(Error::InvalidRequest("unexpected delimiter packet in a push".into()));
                }
                Packet::Flush if self.request.capabilities.push_options && !self.is_in_push_options => {
                    self.is_in_push_options = true
                }
                Packet::Flush => return Ok(Some(std::mem::take(&mut self.request))),
                Packet::Data(data) if self.is_in_push_options => {
                    self.request.push_options.push(trim_line(data).to_vec());
                    check_limit(
                        "max_push_option_count",
                        MAX_PUSH_OPTION_COUNT,
                        self.request.push_options.len() as u64,
                    )?;
                }
                Packet::Data(data) => self.parse_line(trim_line(data))?,
            }
        }
        Ok(None)
    }

    /// Returns the capabilities parsed so far, which select the encoding of a parse error.
    pub fn get_capabilities(&self) -> Capabilities {
        self.request.capabilities
    }

    fn parse_line(&mut self, line: &[u8]) -> Result<()> {
        if let Some(hex) = line.strip_prefix(b"shallow ") {
            // Validation requires every parent of a pushed commit, so the oid is not needed.
            return parse_request_oid(self.format, hex).map(drop);
        }
        let (command, capability_list) = line.split_at(memchr::memchr(0, line).unwrap_or(line.len()));
        let capabilities = &mut self.request.capabilities;
        for capability in capability_list.split(|byte| matches!(byte, 0 | b' ')) {
            match capability {
                b"report-status" => capabilities.report_status = true,
                b"report-status-v2" => {
                    (capabilities.report_status, capabilities.report_status_v2) = (true, true)
                }
                b"side-band-64k" => capabilities.side_band = true,
                b"atomic" => capabilities.atomic = true,
                b"push-options" => capabilities.push_options = true,
                _ if capability.starts_with(b"agent=") => capabilities.agent = true,
                _ => check_format_capability(self.format, capability)?,
            }
        }
        let mut fields = command.splitn(3, |byte| *byte == b' ');
        let (Some(old_hex), Some(new_hex), Some(name)) = (fields.next(), fields.next(), fields.next()) else {
            return Err(Error::InvalidRequest(format!(
                "expected OLD_OID NEW_OID REF, got {}",
                quote_bytes(command)
            )));
        };
        let parse_value =
            |hex| parse_request_oid(self.format, hex).map(|oid| (!oid.is_null()).then_some(oid));
        self.request.commands.push(Command {
            old_oid: parse_value(old_hex)?,
            new_oid: parse_value(new_hex)?,
            name: name.to_vec(),
        });
        Ok(())
    }
}
