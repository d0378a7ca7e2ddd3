//! Rejects `.gitmodules` content that makes a recursive clone run a command or write outside its directory.

use super::submodule_url::is_disallowed_url;
use crate::error::quote_bytes;

pub(super) const MAX_GITMODULES_SIZE: u64 = 4 << 20;

/// Checks every setting up to the first syntax error, at which Git also stops reading.
pub(super) fn check_gitmodules(data: &[u8]) -> Result<(), String> {
    // Git reads this byte as data, as the end of the file or not at all, depending on its platform and context.
    if data.iter().skip_while(|byte| **byte != b'[').any(|byte| *byte == 0xff) {
        return Err("disallowed byte 0xff in .gitmodules".into());
    }
    let mut parser = ConfigParser {
        input: data.strip_prefix(b"\xef\xbb\xbf").unwrap_or(data),
        section: Vec::new(),
        is_new_section: false,
    };
    while let Some((key, value)) = parser.parse_setting() {
        let Some(name) = parser.section.strip_prefix(b"submodule.") else { continue };
        // Git would end the setting's name at a NUL, and so read another key.
        if std::mem::take(&mut parser.is_new_section)
            && (name.is_empty()
                || name.contains(&0)
                || name.split(is_separator).any(|component| component == b".."))
        {
            return Err(format!("disallowed submodule name {} in .gitmodules", quote_bytes(name)));
        }
        let value = &value[..memchr::memchr(0, &value).unwrap_or(value.len())];
        let is_disallowed = match &key[..] {
            b"url" => is_disallowed_url(value),
            b"path" => value.starts_with(b"-"),
            b"update" => value.starts_with(b"!"),
            _ => false,
        };
        if is_disallowed {
            return Err(format!(
                "disallowed submodule {} {} in .gitmodules",
                key.escape_ascii(),
                quote_bytes(value)
            ));
        }
    }
    Ok(())
}

fn is_separator(byte: &u8) -> bool {
    matches!(byte, b'/' | b'\\')
}

/// Parses Git's configuration syntax.
struct ConfigParser<'a> {
    input: &'a [u8],
    /// The lowercase section name, then a dot and the subsection if there is one.
    section: Vec<u8>,
    /// Set at each section header, so that the name is checked once and not for each setting.
    is_new_section: bool,
}

impl ConfigParser<'_> {
    /// Returns the next byte, with CRLF as LF.
    fn take_byte(&mut self) -> Option<u8> {
        if self.input.starts_with(b"\r\n") {
            self.input = &self.input[1..];
        }
        self.input.split_off_first().copied()
    }

    fn take_while(&mut self, is_included: impl Fn(u8) -> bool) -> &[u8] {
        let (prefix, suffix) =
            self.input.split_at(self.input.iter().take_while(|byte| is_included(**byte)).count());
        self.input = suffix;
        prefix
    }

    /// Returns the next lowercase key and its value, or `None` at the end or at a syntax error.
    fn parse_setting(&mut self) -> Option<(Vec<u8>, Vec<u8>)> {
        loop {
            self.take_while(|byte| byte.is_ascii_whitespace());
            match self.input.first()? {
                b'#' | b';' => _ = self.take_while(|byte| byte != b'\n'),
                b'[' => self.parse_section()?,
                byte if byte.is_ascii_alphabetic() => break,
                _ => return None,
            }
        }
        let key = self.take_while(|byte| byte.is_ascii_alphanumeric() || byte == b'-').to_ascii_lowercase();
        self.take_while(|byte| matches!(byte, b' ' | b'\t'));
        match self.take_byte() {
            None | Some(b'\n') => Some((key, Vec::new())),
            Some(b'=') => Some((key, self.parse_value()?)),
            Some(_) => None,
        }
    }

    fn parse_section(&mut self) -> Option<()> {
        self.take_byte();
        self.is_new_section = true;
        self.section = self
            .take_while(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'.'))
            .to_ascii_lowercase();
        self.take_while(|byte| byte.is_ascii_whitespace());
        if self.input.starts_with(b"\"") {
            self.take_byte();
            self.section.push(b'.');
            loop {
                let byte = match self.take_byte()? {
                    b'"' => break,
                    b'\\' => self.take_byte()?,
                    byte => byte,
                };
                self.section.push(byte);
            }
        }
        (self.take_byte()? == b']').then_some(())
    }

    fn parse_value(&mut self) -> Option<Vec<u8>> {
        let mut value = Vec::new();
        // Unquoted whitespace belongs to the value only if more of the value follows.
        let (mut is_quoted, mut whitespace) = (false, Vec::new());
        loop {
            let byte = self.take_byte();
            if !matches!(byte, None | Some(b'\n' | b' ' | b'\t' | b'\r' | b'#' | b';')) {
                value.append(&mut whitespace);
            }
            match byte {
                None | Some(b'\n') => return Some(value),
                Some(b'"') => is_quoted = !is_quoted,
                Some(b'#' | b';') if !is_quoted => _ = self.take_while(|byte| byte != b'\n'),
                Some(b' ' | b'\t' | b'\r') if !is_quoted => {
                    whitespace.extend(byte.filter(|_| !value.is_empty()))
                }
                Some(b'\\') => match self.take_byte() {
                    None | Some(b'\n') => {}
                    Some(b'n') => value.push(b'\n'),
                    Some(b't') => value.push(b'\t'),
                    Some(b'b') => value.push(8),
                    Some(byte @ (b'\\' | b'"')) => value.push(byte),
                    Some(_) => return None,
                },
                Some(byte) => value.push(byte),
            }
        }
    }
}
