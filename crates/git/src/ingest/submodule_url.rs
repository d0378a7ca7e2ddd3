//! The submodule URLs that Git's fsck rejects.

pub(super) fn is_disallowed_url(url: &[u8]) -> bool {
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
        match url.strip_prefix(scheme.as_bytes()) {
            Some([b':', b'/', b'/', ..]) => return has_newline || !is_valid_url(url),
            Some([b':', b':', inner_url @ ..]) => return has_newline || !is_valid_url(inner_url),
            _ => {}
        }
    }
    url.starts_with(b"-")
}

/// Returns whether Git can normalize a URL that it would pass to libcurl.
fn is_valid_url(url: &[u8]) -> bool {
    let Some(scheme_length @ 1..) = memchr::memmem::find(url, b"://") else { return false };
    let (authority, suffix) = split_before(&url[scheme_length + 3..], b"/?#");
    let host_start = memchr::memchr(b'@', authority).map_or(0, |index| index + 1);
    let is_escape =
        |text: &[u8]| text.get(..2).is_some_and(|digits| digits.iter().all(u8::is_ascii_hexdigit));
    url[0].is_ascii_alphabetic()
        && is_alphanumeric_or(&url[..scheme_length], b"+.-")
        && url.split(|byte| *byte == b'%').skip(1).all(is_escape)
        && is_valid_address(&authority[host_start..])
        && is_inside_root(split_before(suffix, b"?#").0)
}

fn split_before<'a>(text: &'a [u8], delimiters: &[u8]) -> (&'a [u8], &'a [u8]) {
    text.split_at(text.iter().take_while(|byte| !delimiters.contains(byte)).count())
}

fn is_alphanumeric_or(text: &[u8], other_bytes: &[u8]) -> bool {
    text.iter().all(|byte| byte.is_ascii_alphanumeric() || other_bytes.contains(byte))
}

/// Checks a host with an optional port.
fn is_valid_address(address: &[u8]) -> bool {
    let last_delimiter = address.iter().rposition(|byte| matches!(byte, b':' | b']'));
    let port = last_delimiter.and_then(|index| address[index..].strip_prefix(b":")).unwrap_or_default();
    !matches!(address, [] | [b':', ..])
        && is_alphanumeric_or(address, b".-_[:]")
        && (port.is_empty() || matches!(String::from_utf8_lossy(port).parse::<u16>(), Ok(1..)))
}

fn is_inside_root(path: &[u8]) -> bool {
    let path = String::from_utf8_lossy(path).to_ascii_lowercase().replace("%2e", ".");
    let follow_segment = |depth: usize, segment| match segment {
        "." => Some(depth),
        ".." => depth.checked_sub(1),
        _ => Some(depth + 1),
    };
    path.split('/').skip(1).try_fold(0, follow_segment).is_some()
}
