//! Downloads a pack from the cluster without unpacking it.

use std::collections::BTreeSet;
use std::io::Write;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use refquorum_git::pkt_line::{
    Packet, decode_packet, encode_delimiter, encode_flush, encode_line, trim_line,
};
use refquorum_types::{ObjectFormat, RepositoryName};
use ureq::http::Request;

use crate::client::Client;

/// The objects that `wants` reach, except the history of those `haves` that the repository stores.
pub(super) struct Fetch<'a> {
    pub client: &'a Client,
    pub url: &'a str,
    pub name: &'a RepositoryName,
    pub object_format: ObjectFormat,
    pub haves: &'a BTreeSet<String>,
    pub bar: &'a ProgressBar,
}

impl Fetch<'_> {
    /// Writes a thin pack, which the caller verifies.
    pub fn write_pack(&self, wants: &BTreeSet<&String>, output: &mut dyn Write) -> Result<()> {
        let mut body = Vec::new();
        encode_line(&mut body, "command=fetch");
        encode_line(&mut body, format_args!("object-format={}", self.object_format.as_str()));
        encode_delimiter(&mut body);
        ["thin-pack", "ofs-delta", "no-progress"].iter().for_each(|option| encode_line(&mut body, option));
        wants.iter().for_each(|oid| encode_line(&mut body, format_args!("want {oid}")));
        self.haves.iter().for_each(|oid| encode_line(&mut body, format_args!("have {oid}")));
        encode_line(&mut body, "done");
        encode_flush(&mut body);
        let request = Request::post(format!("{}/{}.git/git-upload-pack", self.url, self.name))
            .header("Content-Type", "application/x-git-upload-pack-request")
            .header("Git-Protocol", "version=2");
        let mut received_size = 0;
        let chunks = self.client.stream_response(self.url, request, body)?.inspect(|chunk| {
            received_size += chunk.as_ref().map_or(0, Vec::len) as u64;
            self.bar.set_message(format!("Received {}", ByteSize(received_size)));
        });
        extract_pack(chunks, output)
    }
}

fn extract_pack(mut chunks: impl Iterator<Item = Result<Vec<u8>>>, output: &mut dyn Write) -> Result<()> {
    let mut buffer = Vec::new();
    loop {
        buffer.extend(chunks.next().context("the response to the fetch ends before its flush packet")??);
        let mut input = buffer.as_slice();
        while let Some(packet) = decode_packet(&mut input)? {
            match packet {
                Packet::Data([1, data @ ..]) => output.write_all(data)?,
                Packet::Data(b"packfile\n" | [2, ..]) => {}
                Packet::Data([3, message @ ..] | message) => {
                    bail!("the fetch failed: {}", trim_line(message).escape_ascii())
                }
                _ => return Ok(()),
            }
        }
        buffer.drain(..buffer.len() - input.len());
    }
}

#[cfg(test)]
mod tests {
    use refquorum_git::pkt_line::{Band, KEEPALIVE_PACKET, encode_band};

    use super::*;

    #[test]
    fn extracts_the_pack_and_accepts_no_truncation_or_error() {
        let (pack, mut response) = ((0..50).collect::<Vec<u8>>(), b"000dpackfile\n".to_vec());
        response.extend(KEEPALIVE_PACKET);
        pack.chunks(7).for_each(|chunk| encode_band(&mut response, Band::Data, chunk));
        let mut failed_response = response.clone();
        encode_band(&mut failed_response, Band::Fatal, b"no quorum\n");
        [&mut response, &mut failed_response].into_iter().for_each(encode_flush);
        let extract_bytes = |response: &[u8]| {
            let (chunks, mut output) = (response.chunks(5).map(|chunk| Ok(chunk.to_vec())), Vec::new());
            extract_pack(chunks, &mut output).map(|()| output)
        };
        assert_eq!(extract_bytes(&response).unwrap(), pack);
        assert_eq!(extract_bytes(&failed_response).unwrap_err().to_string(), "the fetch failed: no quorum");
        for length in 0..response.len() {
            assert!(extract_bytes(&response[..length]).is_err(), "length={length}");
        }
    }
}
