//! Rejects `.gitmodules` content that makes a recursive clone run a command or write outside its directory.

use crate::error::quote_bytes;

pub(super) const MAX_GITMODULES_SIZE: u64 = 4 << 20;

/// Checks every setting up to the first syntax error, at which Git also stops reading.
pub(super) fn check_gitmodules(data: &[u8]) -> Result<(), String> {
    let mut parser =
        ConfigParser { input: data.strip_prefix(b"\xef\xbb\xbf").unwrap_or(data), section: Vec::new() };
    while let Some((key, value)) = parser.parse_setting() {
        let Some(name) = parser.section.strip_prefix(b"submodule.") else { continue };
        // Git would end the setting's name at a NUL, and so read another key.
        if name.is_empty()
            || name.contains(&0)
            || name.split(is_separator).any(|component| component == b"..")
        {
            return Err(format!("disallowed submodule name {} in .gitmodules", quote_bytes(name)));
        }
        let is_disallowed = match &key[..] {
            b"url" => is_disallowed_url(&value),
            b"path" => value.starts_with(b"-"),
            b"update" => value.starts_with(b"!"),
            _ => false,
        };
        if is_disallowed {
            return Err(format!(
                "disallowed submodule {} {} in .gitmodules",
                key.escape_ascii(),
                quote_bytes(&value)
            ));
        }
    }
    Ok(())
}

fn is_separator(byte: &u8) -> bool {
    matches!(byte, b'/' | b'\\')
}

fn is_disallowed_url(url: &[u8]) -> bool {
    let has_newline =
        url.contains(&b'\n') || url.windows(3).any(|escape| escape.eq_ignore_ascii_case(b"%0a"));
    let mut remainder = url;
    let mut is_outside_base = false;
    while let [b'.', b'/' | b'\\', suffix @ ..] | [b'.', b'.', b'/' | b'\\', suffix @ ..] = remainder {
        is_outside_base |= remainder[1] == b'.';
        remainder = suffix;
    }
    if remainder.len() < url.len() || url.starts_with(b"git://") {
        // After `../`, a leading colon or slash would replace the host of the base URL.
        return has_newline || (is_outside_base && matches!(remainder, [b':' | b'/', ..]));
    }
    for scheme in ["http", "https", "ftp", "ftps"] {
        let address = match url.strip_prefix(scheme.as_bytes()) {
            Some([b':', b'/', b'/', address @ ..]) => address,
            Some([b':', b':', inner_url @ ..]) => match memchr::memmem::find(inner_url, b"://") {
                Some(index @ 1..) => &inner_url[index + 3..],
                _ => return true,
            },
            _ => continue,
        };
        let authority = address.split(|byte| b"/?#".contains(byte)).next().unwrap_or_default();
        return has_newline || authority.is_empty() || authority.ends_with(b"@");
    }
    url.starts_with(b"-")
}

/// Parses Git's configuration syntax.
struct ConfigParser<'a> {
    input: &'a [u8],
    /// The lowercase section name, then a dot and the subsection if there is one.
    section: Vec<u8>,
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
        let mut is_quoted = false;
        loop {
            match self.take_byte() {
                None | Some(b'\n') => return Some(value),
                Some(b'"') => is_quoted = !is_quoted,
                Some(b'#' | b';') if !is_quoted => _ = self.take_while(|byte| byte != b'\n'),
                Some(byte) if byte.is_ascii_whitespace() && !is_quoted && value.is_empty() => {}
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
