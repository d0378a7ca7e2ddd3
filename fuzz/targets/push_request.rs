//! The result of parsing push commands does not depend on where the body is split.
#![no_main]

use std::sync::LazyLock;

use refquorum_fuzz::{FORMAT, Repository};
use refquorum_git::receive_pack::{PushParser, encode_report};
use refquorum_types::RefName;

static REPOSITORY: LazyLock<Repository> = LazyLock::new(Repository::create_sample);

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [split_index, input @ ..] = input else { return };
    for body in [input, &REPOSITORY.encode_packets(input)] {
        let expected = PushParser::new(FORMAT).parse_body(body);
        let mut parser = PushParser::new(FORMAT);
        let actual = match parser.parse_body(&body[..body.len().min(usize::from(*split_index))]) {
            Ok(None) => parser.parse_body(body),
            result => result,
        };
        assert_eq!(format!("{actual:?}"), format!("{expected:?}"));
        if let Ok(Some(request)) = actual {
            let results = request.commands.iter().map(|command| {
                (&command.name[..], RefName::parse_bytes(&command.name).map(drop).or(Err("invalid name")))
            });
            encode_report(&mut Vec::new(), &request.capabilities, Ok(()), results);
        }
    }
});
