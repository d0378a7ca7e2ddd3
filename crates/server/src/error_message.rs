//! Formats the message of an error, which can quote any amount of a client's input.

use std::fmt::{self, Display, Write};

const MAX_MESSAGE_SIZE: usize = 8 << 10;

/// Fails at `MAX_MESSAGE_SIZE`, which ends the formatting.
struct BoundedWriter(String);

impl Write for BoundedWriter {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let length = text.floor_char_boundary(MAX_MESSAGE_SIZE - self.0.len());
        self.0.push_str(&text[..length]);
        if length == text.len() { Ok(()) } else { Err(fmt::Error) }
    }
}

/// Returns the first `MAX_MESSAGE_SIZE` bytes of `message`, without formatting the rest.
pub(crate) fn format_message(message: impl Display) -> String {
    let mut writer = BoundedWriter(String::new());
    if write!(writer, "{message}").is_err() {
        writer.0.push_str(" [truncated]");
    }
    writer.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncates_at_a_character_boundary() {
        let text = "ä".repeat(MAX_MESSAGE_SIZE / 2);
        assert_eq!(format_message(&text), text);
        assert_eq!(format_message(format_args!("a{text}")), format!("a{} [truncated]", &text[2..]));
    }
}
