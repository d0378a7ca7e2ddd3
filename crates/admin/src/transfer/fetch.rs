//! Downloads a pack from the cluster in one request of Git's protocol version 2.

use std::collections::BTreeSet;
use std::io::{BufReader, Read, Write};

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use refquorum_git::pkt_line::{
    Packet, decode_packet, encode_delimiter, encode_flush, encode_line, trim_line,
};
use refquorum_types::{ObjectFormat, RepositoryName};
use ureq::http::Request;

use super::compute_timeout;
use crate::client::Client;

const READ_SIZE: usize = 64 << 10;

pub(super) struct Fetch<'a> {
    pub name: &'a RepositoryName,
    pub object_format: ObjectFormat,
    pub wants: BTreeSet<&'a str>,
    /// The pack may omit the history of these, but has all of its delta bases.
    pub haves: BTreeSet<&'a str>,
    /// The size of the repository, which determines the timeout.
    pub stored_bytes: u64,
}

impl Fetch<'_> {
    pub fn write_pack(
        &self,
        client: &Client,
        url: &str,
        output: impl Write,
        bar: &ProgressBar,
    ) -> Result<()> {
        let mut body = Vec::new();
        encode_line(&mut body, "command=fetch");
        encode_line(&mut body, format_args!("object-format={}", self.object_format.as_str()));
        encode_delimiter(&mut body);
        ["ofs-delta", "no-progress"].iter().for_each(|line| encode_line(&mut body, line));
        self.wants.iter().for_each(|oid| encode_line(&mut body, format_args!("want {oid}")));
        self.haves.iter().for_each(|oid| encode_line(&mut body, format_args!("have {oid}")));
        encode_line(&mut body, "done");
        encode_flush(&mut body);
        let request = Request::post(format!("{url}/{}.git/git-upload-pack", self.name))
            .header("Content-Type", "application/x-git-upload-pack-request")
            .header("Git-Protocol", "version=2");
        let response = client.open_response(url, request, body, Some(compute_timeout(self.stored_bytes)))?;
        extract_pack(response.into_reader(), output, bar)
    }
}

fn extract_pack(response: impl Read, mut output: impl Write, bar: &ProgressBar) -> Result<()> {
    let (mut response, mut buffer, mut pack_size) =
        (BufReader::with_capacity(READ_SIZE, response), Vec::new(), 0);
    loop {
        let read_size = response.by_ref().take(READ_SIZE as u64).read_to_end(&mut buffer);
        if read_size.context("cannot read the pack")? == 0 {
            bail!("the response ends after {pack_size} bytes of the pack");
        }
        let mut input = &buffer[..];
        while let Some(packet) = decode_packet(&mut input)? {
            match packet {
                Packet::Flush => return Ok(()),
                Packet::Data([1, data @ ..]) => {
                    output.write_all(data)?;
                    pack_size += data.len() as u64;
                }
                Packet::Data([2, ..] | b"packfile\n") | Packet::Delimiter => {}
                Packet::Data(line) => {
                    bail!(
                        "the fetch failed: {}",
                        trim_line(line.strip_prefix(&[3]).unwrap_or(line)).escape_ascii()
                    )
                }
            }
        }
        buffer.drain(..buffer.len() - input.len());
        bar.set_message(format!("Received {}", ByteSize(pack_size)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_a_complete_response() {
        let extract = |response: &[u8]| {
            let mut pack = Vec::new();
            extract_pack(response, &mut pack, &ProgressBar::hidden())
                .map(|()| pack)
                .map_err(|error| error.to_string())
        };
        let response = b"000dpackfile\n0005\x010007\x01ab0006\x02x0006\x01c0000";
        assert_eq!(extract(response).unwrap(), b"abc");
        (0..response.len()).for_each(|size| assert!(extract(&response[..size]).is_err(), "size={size}"));
        assert_eq!(extract(b"000dpackfile\n0009\x03full0000").unwrap_err(), "the fetch failed: full");
    }
}
