//! The client side of Git's smart HTTP protocol: request bodies and response parsers.

use refquorum_git::pkt_line::{self, Packet, encode_delimiter, encode_flush, encode_line, trim_line};
use refquorum_types::ObjectId;

use crate::failure::{Failure, format_excerpt};
use crate::history::{Outcome, RefValue};
use crate::ref_table::ListedRef;

const OID_HEX_LENGTH: usize = 40;
const ZERO_OID: ObjectId = ObjectId::Sha1([0; 20]);

#[derive(Clone, Copy)]
pub struct RefUpdate<'a> {
    pub name: &'a str,
    pub old: RefValue,
    pub new: RefValue,
}

/// Encodes a `git-receive-pack` request. Several updates are atomic. Deletions need no `pack`.
pub fn encode_push(updates: &[RefUpdate<'_>], pack: &[u8]) -> Vec<u8> {
    let mut body = Vec::with_capacity(200 * updates.len() + pack.len());
    for (index, update) in updates.iter().enumerate() {
        let capabilities = match (index, updates.len()) {
            (0, 1) => "\0 report-status side-band-64k quiet object-format=sha1",
            (0, _) => "\0 report-status side-band-64k quiet atomic object-format=sha1",
            _ => "",
        };
        let (old, new) = (update.old.unwrap_or(ZERO_OID), update.new.unwrap_or(ZERO_OID));
        encode_line(&mut body, format_args!("{old} {new} {}{capabilities}", update.name));
    }
    encode_flush(&mut body);
    body.extend_from_slice(pack);
    body
}

pub fn encode_list_refs(prefix: &str) -> Vec<u8> {
    let mut body = Vec::with_capacity(128);
    body.extend_from_slice(b"0014command=ls-refs\n0017object-format=sha1\n00010009peel\n000csymrefs\n");
    encode_line(&mut body, format_args!("ref-prefix {prefix}"));
    encode_flush(&mut body);
    body
}

#[derive(Clone, Copy, Default)]
pub struct FetchRequest<'a> {
    pub wants: &'a [ObjectId],
    pub haves: &'a [ObjectId],
    pub depth: Option<u32>,
    pub filter: Option<&'a str>,
    pub is_thin: bool,
}

pub fn encode_fetch(request: &FetchRequest<'_>) -> Vec<u8> {
    let mut body = Vec::new();
    encode_line(&mut body, "command=fetch");
    encode_line(&mut body, "object-format=sha1");
    encode_delimiter(&mut body);
    for argument in ["ofs-delta", "no-progress"].into_iter().chain(request.is_thin.then_some("thin-pack")) {
        encode_line(&mut body, argument);
    }
    request.depth.inspect(|depth| encode_line(&mut body, format_args!("deepen {depth}")));
    request.filter.inspect(|filter| encode_line(&mut body, format_args!("filter {filter}")));
    request.wants.iter().for_each(|oid| encode_line(&mut body, format_args!("want {oid}")));
    request.haves.iter().for_each(|oid| encode_line(&mut body, format_args!("have {oid}")));
    encode_line(&mut body, "done");
    encode_flush(&mut body);
    body
}

/// Returns the next payload, or `None` at a flush. Delimiters are skipped.
fn read_payload<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Failure> {
    loop {
        match pkt_line::decode_packet(input) {
            Ok(Some(Packet::Data(data))) if data.starts_with(b"ERR ") => {
                return Err(parse_fatal_message(data));
            }
            Ok(Some(Packet::Data(data))) => return Ok(Some(data)),
            Ok(Some(Packet::Flush)) => return Ok(None),
            Ok(Some(Packet::Delimiter)) => {}
            Ok(None) => return Err(Failure::Failed("the response ended before its flush packet".into())),
            Err(_) => return Err(Failure::from_malformed("pkt-line", input)),
        }
    }
}

fn parse_fatal_message(message: &[u8]) -> Failure {
    Failure::Failed(format_excerpt(message))
}

/// Concatenates side-band 1 up to the flush.
fn read_side_band(input: &mut &[u8], output: &mut Vec<u8>) -> Result<(), Failure> {
    while let Some(payload) = read_payload(input)? {
        match payload.split_first() {
            Some((1, data)) => output.extend_from_slice(data),
            Some((2, _)) => {}
            Some((3, message)) => return Err(parse_fatal_message(message)),
            _ => return Err(Failure::from_malformed("side-band packet", payload)),
        }
    }
    Ok(())
}

/// Iterates over the refs of an `ls-refs` response. Names outside `refs/` are skipped.
pub fn iterate_listed_refs(mut body: &[u8]) -> impl Iterator<Item = ListedRef<'_>> {
    let mut has_ended = false;
    let lines = std::iter::from_fn(move || {
        let line = if has_ended { None } else { read_payload(&mut body).transpose() };
        has_ended = !matches!(line, Some(Ok(_)));
        line
    });
    lines
        .map(|line| parse_ref_line(line?))
        .filter(|listed| !matches!(listed, Ok((name, _)) if !name.starts_with(b"refs/")))
}

/// Iterates over the refs of a `git-receive-pack` advertisement, without its `.have` lines.
pub fn iterate_advertised_refs(mut body: &[u8]) -> Result<impl Iterator<Item = ListedRef<'_>>, Failure> {
    let has_service_line = read_payload(&mut body)?.is_some_and(|line| line.starts_with(b"# service="));
    if !has_service_line || read_payload(&mut body)?.is_some() {
        return Err(Failure::from_malformed("advertisement", body));
    }
    Ok(iterate_listed_refs(body))
}

fn parse_ref_line(line: &[u8]) -> ListedRef<'_> {
    let parse_line = || {
        let (hex, rest) = trim_line(line).split_at_checked(OID_HEX_LENGTH)?;
        let rest = rest.strip_prefix(b" ")?;
        Some((&rest[..memchr::memchr2(b' ', 0, rest).unwrap_or(rest.len())], ObjectId::from_hex(hex).ok()?))
    };
    parse_line().ok_or_else(|| Failure::from_malformed("ref line", line))
}

/// Returns the value of `name` in `listing`, which is sorted.
pub fn find_listed_ref<'a>(
    listing: impl Iterator<Item = ListedRef<'a>>,
    name: &str,
) -> Result<RefValue, Failure> {
    for listed in listing {
        let (listed_name, oid) = listed?;
        if listed_name >= name.as_bytes() {
            return Ok((listed_name == name.as_bytes()).then_some(oid));
        }
    }
    Ok(None)
}

/// Returns the pack of a `fetch` response.
pub fn parse_fetch_response(mut body: &[u8]) -> Result<Vec<u8>, Failure> {
    while let Some(line) = read_payload(&mut body)? {
        if trim_line(line) == b"packfile" {
            let mut pack = Vec::with_capacity(body.len());
            return read_side_band(&mut body, &mut pack).map(|()| pack);
        }
    }
    Err(Failure::Wrong("the fetch response has no packfile section".into()))
}

/// Returns the outcome of a push of `ref_count` refs. A mixed report of an atomic push is wrong.
pub fn parse_push_response(status: u16, mut body: &[u8], ref_count: usize) -> Result<Outcome, Failure> {
    if status != 200 {
        return Ok(classify_write_status(status, body));
    }
    let mut report = Vec::new();
    let side_band_result = read_side_band(&mut body, &mut report);
    let (mut input, mut acknowledged_count, mut rejection) = (report.as_slice(), 0, None);
    while let Ok(Some(line)) = read_payload(&mut input) {
        if line.starts_with(b"ok ") {
            acknowledged_count += 1;
        } else if let Some(rest) = line.strip_prefix(b"ng ") {
            let reason = format_excerpt(rest.splitn(2, |byte| *byte == b' ').nth(1).unwrap_or_default());
            rejection.get_or_insert(classify_reason(reason));
        }
    }
    match (rejection, side_band_result) {
        (Some(outcome), _) if acknowledged_count == 0 => Ok(outcome),
        (None, _) if acknowledged_count == ref_count => Ok(Outcome::Acknowledged),
        (None, Err(Failure::Failed(message))) => Ok(Outcome::Unknown(message)),
        _ => Err(Failure::from_malformed("push report, which may be partly applied", &report)),
    }
}

fn classify_reason(reason: String) -> Outcome {
    if reason.starts_with("overloaded") || reason.starts_with("no quorum") {
        Outcome::Refused(reason)
    } else if reason.contains("stale") {
        Outcome::Stale
    } else {
        Outcome::Rejected(reason)
    }
}

/// Classifies an HTTP status other than 200 of a push or a ref transaction.
pub fn classify_write_status(status: u16, body: &[u8]) -> Outcome {
    let message = format!("HTTP {status}: {}", format_excerpt(body));
    match status {
        408 | 429 | 503 => Outcome::Refused(message),
        409 if message.contains("stale_ref") => Outcome::Stale,
        400..500 => Outcome::Rejected(message),
        _ => Outcome::Unknown(message),
    }
}

/// Fails if the advertisement for a token that writes one branch has more than that, `main` and the shared branches.
pub(crate) fn check_scoped_ref_count(ref_count: usize) -> Result<(), Failure> {
    const MAX_REF_COUNT: usize = 2 + 256;
    match ref_count {
        ..=MAX_REF_COUNT => Ok(()),
        _ => Err(Failure::Wrong(format!(
            "the advertisement has ref_count={ref_count}, expected at most {MAX_REF_COUNT}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_oid, iterate_mutations};

    fn encode_report(lines: &[&str]) -> Vec<u8> {
        let (mut report, mut body) = (Vec::new(), pkt_line::KEEPALIVE_PACKET.to_vec());
        lines.iter().for_each(|line| encode_line(&mut report, line));
        encode_flush(&mut report);
        report.chunks(7).for_each(|chunk| pkt_line::encode_band(&mut body, pkt_line::Band::Data, chunk));
        encode_flush(&mut body);
        body
    }

    #[test]
    fn classifies_push_reports() {
        let cases = [
            (["ok refs/a", "ok refs/b"], Some(Outcome::Acknowledged)),
            (["ng refs/a stale ref", "ng refs/b atomic push failed"], Some(Outcome::Stale)),
            (["ng refs/stale no quorum", "ng refs/b no quorum"], Some(Outcome::Refused("no quorum".into()))),
            (["ng refs/a denied", "ng refs/b denied"], Some(Outcome::Rejected("denied".into()))),
            (["ok refs/a", "ng refs/b stale ref"], None),
            (["unpack ok", "ok refs/a"], None),
        ];
        for (lines, expected) in cases {
            assert_eq!(parse_push_response(200, &encode_report(&lines), 2).ok(), expected, "{lines:?}");
        }
        for (status, body) in [(200, &b"000c\x03timeout"[..]), (200, b""), (504, b"")] {
            assert!(matches!(parse_push_response(status, body, 1), Ok(Outcome::Unknown(_))), "{body:?}");
        }
    }

    #[test]
    fn parses_an_advertisement_and_survives_mutated_responses() {
        let mut body = b"001f# service=git-receive-pack\n0000".to_vec();
        encode_line(&mut body, format_args!("{} refs/heads/a\0atomic quiet", create_oid(1)));
        encode_line(&mut body, format_args!("{} .have", create_oid(2)));
        encode_flush(&mut body);
        let refs: Vec<_> = iterate_advertised_refs(&body).unwrap().collect();
        assert_eq!(refs, [Ok((&b"refs/heads/a"[..], create_oid(1)))]);
        assert!(iterate_advertised_refs(&body[..body.len() - 4]).unwrap().last().unwrap().is_err());

        let report = encode_report(&["unpack ok", "ng refs/a stale"]);
        for original in [&body[..], &report, b"000dpackfile\n0009\x01PACK0000"] {
            for bytes in iterate_mutations(original, 2000) {
                assert!(iterate_advertised_refs(&bytes).map_or(0, Iterator::count) <= bytes.len());
                assert!(parse_fetch_response(&bytes).map_or(0, |pack| pack.len()) <= bytes.len());
                assert_ne!(parse_push_response(200, &bytes, 2), Ok(Outcome::Acknowledged));
            }
        }
    }
}
