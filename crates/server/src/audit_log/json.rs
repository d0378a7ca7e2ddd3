//! Encodes a value as one line of JSON that has only printable ASCII characters, and no token.

use std::io::{self, Write};

use serde::Serialize;
use serde_json::ser::{Formatter, Serializer};

use crate::token::{TOKEN_PREFIX, redact_tokens};

/// Exceeds the line of a push of one ref.
const INITIAL_CAPACITY: usize = 768;

struct LineFormatter;

impl Formatter for LineFormatter {
    /// JSON escapes no character of a token, so a token never spans two fragments.
    fn write_string_fragment<W: ?Sized + Write>(&mut self, writer: &mut W, fragment: &str) -> io::Result<()> {
        let redacted = fragment.contains(TOKEN_PREFIX).then(|| redact_tokens(fragment));
        let fragment = redacted.as_deref().unwrap_or(fragment);
        if fragment.bytes().all(|byte| byte <= b'~') {
            return writer.write_all(fragment.as_bytes());
        }
        fragment.encode_utf16().try_for_each(|unit| match u8::try_from(unit) {
            Ok(byte @ ..=b'~') => writer.write_all(&[byte]),
            _ => write!(writer, "\\u{unit:04x}"),
        })
    }
}

pub(super) fn encode_json_line(value: &impl Serialize) -> Vec<u8> {
    let mut line = Vec::with_capacity(INITIAL_CAPACITY);
    value
        .serialize(&mut Serializer::with_formatter(&mut line, LineFormatter))
        .expect("a line has only string keys");
    line.push(b'\n');
    line
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn escapes_every_character_that_is_not_printable_ascii() {
        let text = "a\"\\\n\r\u{1b}[2J\u{7f}\u{85}\u{2028}\u{202e}é\u{1f600}";
        let line = encode_json_line(&text);
        assert!(line.strip_suffix(b"\n").unwrap().iter().all(|byte| (b' '..=b'~').contains(byte)));
        assert_eq!(serde_json::from_slice::<String>(&line).unwrap(), text);
    }

    #[test]
    fn redacts_tokens_in_keys_and_values() {
        let line = encode_json_line(&json!({"rq1.key.claims.mac": ["é\nrq1.key.claims.mac b"]}));
        assert_eq!(String::from_utf8(line).unwrap().trim_end(), r#"{"[token]":["\u00e9\n[token] b"]}"#);
    }
}
