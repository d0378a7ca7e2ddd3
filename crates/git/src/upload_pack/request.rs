//! Parses upload-pack requests. Memory is proportional to the body, whose size the caller limits.

use std::str::FromStr;

use refquorum_types::ObjectFormat;

use super::fetch::AckMode;
use super::{FetchRequest, ListRefsRequest, ProtocolVersion};
use crate::advertisement::check_format_capability;
use crate::error::{check_limit, quote_bytes};
use crate::object::parse_request_oid;
use crate::pkt_line::{Packet, decode_packet, trim_line};
use crate::{Error, Filter, Result};

/// Each `deepen-not` name expands to several candidate refs.
const MAX_EXCLUDED_REF_COUNT: u64 = 1024;

#[derive(Debug)]
pub enum Request {
    /// A body of `0000`. The response is empty.
    Probe,
    ListRefs(ListRefsRequest),
    Fetch(FetchRequest),
}

fn reject_request(reason: &str) -> Error {
    Error::InvalidRequest(reason.into())
}

fn reject_line(line: &[u8]) -> Error {
    Error::InvalidRequest(format!("unexpected line {}", quote_bytes(line)))
}

fn split_word(line: &[u8]) -> (&[u8], &[u8]) {
    memchr::memchr(b' ', line).map_or((line, &[]), |index| (&line[..index], &line[index + 1..]))
}

/// Parses the value of an argument `line` as a number or a name.
fn parse_value<T: FromStr>(line: &[u8]) -> Result<T> {
    str::from_utf8(split_word(line).1)
        .ok()
        .and_then(|value| value.parse().ok())
        .ok_or_else(|| reject_line(line))
}

fn read_packet<'a>(input: &mut &'a [u8]) -> Result<Packet<'a>> {
    decode_packet(input)?.ok_or_else(|| reject_request("the body ends before the final flush packet"))
}

/// Reads the next line, or `None` at a flush packet.
fn read_line<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>> {
    match read_packet(input)? {
        Packet::Flush => Ok(None),
        Packet::Delimiter => Err(reject_request("unexpected delimiter packet")),
        Packet::Data(data) => Ok(Some(trim_line(data))),
    }
}

/// Measures the `want` lines of a body while it arrives.
#[derive(Default)]
pub struct WantMeter {
    offset: usize,
    want_size: u64,
}

impl WantMeter {
    /// Returns the total size of the `want` packets in `body`, which extends that of the previous call.
    pub fn measure_wants(&mut self, body: &[u8]) -> u64 {
        let mut input = &body[self.offset..];
        while let Ok(Some(packet)) = decode_packet(&mut input) {
            let end = body.len() - input.len();
            if matches!(packet, Packet::Data(data) if data.starts_with(b"want ")) {
                self.want_size += (end - self.offset) as u64;
            }
            self.offset = end;
        }
        self.want_size
    }
}

/// Parses a complete, decompressed request body.
pub fn parse_request(version: ProtocolVersion, format: ObjectFormat, body: &[u8]) -> Result<Request> {
    match version {
        _ if body.starts_with(b"0000") => Ok(Request::Probe),
        ProtocolVersion::V0 => parse_v0_fetch(format, body).map(Request::Fetch),
        ProtocolVersion::V2 => parse_v2_command(format, body),
    }
}

fn parse_v0_fetch(format: ObjectFormat, mut input: &[u8]) -> Result<FetchRequest> {
    let mut request = FetchRequest::default();
    while let Some(line) = read_line(&mut input)? {
        let (b"want", argument) = split_word(line) else {
            parse_shared_argument(&mut request, format, line)?;
            continue;
        };
        let (hex, capabilities) = split_word(argument);
        request.wants.push(parse_request_oid(format, hex)?);
        for capability in capabilities.split(|byte| *byte == b' ') {
            match capability {
                b"multi_ack_detailed" => request.ack_mode = AckMode::Detailed,
                b"no-done" => request.allows_pack_without_done = true,
                b"side-band-64k" => request.uses_side_band = true,
                _ if parse_shared_flag(&mut request, capability) => {}
                _ => check_format_capability(format, capability)?,
            }
        }
    }
    request.has_negotiation = !input.is_empty();
    while !input.is_empty() && !request.is_done {
        match read_line(&mut input)?.map(|line| (line, split_word(line))) {
            None => {}
            Some((_, (b"have", hex))) => request.haves.push(parse_request_oid(format, hex)?),
            Some((b"done", _)) => request.is_done = true,
            Some((line, _)) => return Err(reject_line(line)),
        }
    }
    request.allows_pack_without_done &= request.ack_mode == AckMode::Detailed;
    check_fetch(request)
}

fn parse_v2_command(format: ObjectFormat, mut input: &[u8]) -> Result<Request> {
    let mut command = None;
    let has_arguments = loop {
        match read_packet(&mut input)? {
            Packet::Data(data) => match trim_line(data).strip_prefix(b"command=") {
                Some(name) => command = Some(name),
                None => check_v2_capability(format, trim_line(data))?,
            },
            packet => break packet == Packet::Delimiter,
        }
    };
    let arguments = if has_arguments { input } else { b"0000" };
    match command.ok_or_else(|| reject_request("missing command"))? {
        b"ls-refs" => parse_list_refs(arguments).map(Request::ListRefs),
        b"fetch" => parse_v2_fetch(format, arguments).map(Request::Fetch),
        name => Err(Error::InvalidRequest(format!("unknown command {}", quote_bytes(name)))),
    }
}

/// As in Git, a client may send only the capabilities that the server has advertised.
fn check_v2_capability(format: ObjectFormat, line: &[u8]) -> Result<()> {
    match line.split(|byte| *byte == b'=').next() {
        Some(b"agent" | b"object-format" | b"server-option") => check_format_capability(format, line),
        _ => Err(Error::InvalidRequest(format!("unknown capability {}", quote_bytes(line)))),
    }
}

fn parse_list_refs(mut input: &[u8]) -> Result<ListRefsRequest> {
    let mut request = ListRefsRequest::default();
    let mut prefixes = Vec::new();
    while let Some(line) = read_line(&mut input)? {
        match line {
            b"peel" => request.includes_peeled = true,
            b"symrefs" => request.includes_symrefs = true,
            b"unborn" => request.includes_unborn = true,
            _ => prefixes.push(line.strip_prefix(b"ref-prefix ").ok_or_else(|| reject_line(line))?),
        }
    }
    request.set_prefixes(prefixes);
    Ok(request)
}

fn parse_v2_fetch(format: ObjectFormat, mut input: &[u8]) -> Result<FetchRequest> {
    let mut request = FetchRequest {
        version: ProtocolVersion::V2,
        uses_side_band: true,
        allows_pack_without_done: true,
        ..FetchRequest::default()
    };
    while let Some(line) = read_line(&mut input)? {
        match split_word(line) {
            (b"want", argument) => request.wants.push(parse_request_oid(format, split_word(argument).0)?),
            (b"have", hex) => request.haves.push(parse_request_oid(format, hex)?),
            (b"done", b"") => request.is_done = true,
            (b"wait-for-done", b"") => request.allows_pack_without_done = false,
            _ if parse_shared_flag(&mut request, line) => {}
            _ => parse_shared_argument(&mut request, format, line)?,
        }
    }
    // As in Git, a request with nothing to negotiate gets its pack at once.
    request.is_done |= request.haves.is_empty() && request.allows_pack_without_done;
    request.has_negotiation = true;
    check_fetch(request)
}

/// Parses a word that is a capability in v0 and an argument in v2. Returns whether it is one.
fn parse_shared_flag(request: &mut FetchRequest, word: &[u8]) -> bool {
    match word {
        b"thin-pack" => request.options.use_thin_pack = true,
        b"ofs-delta" => request.options.use_offset_deltas = true,
        b"include-tag" => request.includes_tags = true,
        b"deepen-relative" => request.deepen.is_relative = true,
        // No progress is ever sent.
        b"no-progress" => {}
        _ => return false,
    }
    true
}

fn parse_shared_argument(request: &mut FetchRequest, format: ObjectFormat, line: &[u8]) -> Result<()> {
    match split_word(line) {
        (b"shallow", hex) => request.shallow_oids.push(parse_request_oid(format, hex)?),
        (b"deepen", _) => request.deepen.depth = Some(parse_value(line)?).filter(|depth| *depth > 0),
        (b"deepen-since", _) => request.deepen.min_time = Some(parse_value(line)?),
        (b"deepen-not", _) => {
            let names = &mut request.deepen.excluded_names;
            names.push(parse_value(line)?);
            check_limit("max_excluded_ref_count", MAX_EXCLUDED_REF_COUNT, names.len() as u64)?;
        }
        (b"filter", specification) => request.options.filter = Filter::parse_bytes(specification)?,
        _ => return Err(reject_line(line)),
    }
    Ok(())
}

fn check_fetch(request: FetchRequest) -> Result<FetchRequest> {
    let deepen = &request.deepen;
    if deepen.depth.is_some() && (deepen.min_time.is_some() || !deepen.excluded_names.is_empty()) {
        return Err(reject_request("deepen cannot be combined with deepen-since or deepen-not"));
    }
    Ok(request)
}
