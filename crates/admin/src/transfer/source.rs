//! The sources of an import, and the file that lists them.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use percent_encoding::percent_decode_str;
use refquorum_types::RepositoryName;

/// Anything that `git clone` accepts.
pub(super) struct Source {
    /// An absolute path, or a URL without HTTP credentials.
    pub location: String,
    /// The `Authorization` header for the credentials that the URL had.
    pub authorization: Option<String>,
    /// The user name of a URL that had no password.
    pub user_name: Option<String>,
    /// The source is a file of an export or a temporary clone, and not one that the operator has named.
    pub is_internal: bool,
}

impl Source {
    pub fn from_path(path: &Path) -> Result<Self> {
        let location = std::path::absolute(path)?.into_os_string().into_string();
        let location = location.ok().with_context(|| format!("path {} is not UTF-8", path.display()))?;
        Ok(Self { location, authorization: None, user_name: None, is_internal: true })
    }

    /// Returns `None` for a source on a server. Git ignores the host of a `file` URL.
    pub fn get_local_path(&self) -> Option<PathBuf> {
        let Some(rest) = self.location.strip_prefix("file://") else {
            return self.location.starts_with('/').then(|| self.location.clone().into());
        };
        Some(OsString::from_vec(percent_decode_str(&rest[rest.find('/')?..]).collect()).into())
    }

    /// Git fails for a path that cannot be examined.
    pub fn is_bundle(&self) -> bool {
        fs::metadata(&self.location).is_ok_and(|metadata| metadata.is_file())
    }

    /// Resolves a relative path against `base_directory`. As for Git, a colon before any slash marks a URL.
    pub fn parse_str(text: &str, base_directory: &Path) -> Result<Self> {
        if !text.split('/').next().is_some_and(|start| start.contains(':')) {
            return Ok(Self { is_internal: false, ..Self::from_path(&base_directory.join(text))? });
        }
        let is_http = |scheme: &str| ["http", "https"].iter().any(|name| scheme.eq_ignore_ascii_case(name));
        let Some((scheme, rest)) = text.split_once("://").filter(|(scheme, _)| is_http(scheme)) else {
            return Ok(Self {
                location: text.into(),
                authorization: None,
                user_name: None,
                is_internal: false,
            });
        };
        let scheme = scheme.to_ascii_lowercase();
        let authority = &rest[..rest.find('/').unwrap_or(rest.len())];
        let Some((credentials, _)) = authority.rsplit_once('@') else {
            // A slash in a password ends the authority early, and Git would print the rest.
            ensure!(
                !rest.contains('@'),
                "a URL has '@' in its path: write '/' in a password as %2F, or '@' as %40"
            );
            return Ok(Self {
                location: format!("{scheme}://{rest}"),
                authorization: None,
                user_name: None,
                is_internal: false,
            });
        };
        let location = format!("{scheme}://{}", &rest[credentials.len() + 1..]);
        let Some((user, password)) = credentials.split_once(':') else {
            let user_name = percent_decode_str(credentials).decode_utf8_lossy();
            ensure!(!user_name.contains(char::is_control), "a URL has a control character in its user name");
            return Ok(Self {
                location,
                authorization: None,
                user_name: Some(user_name.into()),
                is_internal: false,
            });
        };
        let pair: Vec<u8> =
            percent_decode_str(user).chain([b':']).chain(percent_decode_str(password)).collect();
        Ok(Self {
            location,
            authorization: Some(format!("Basic {}", BASE64.encode(pair))),
            user_name: None,
            is_internal: false,
        })
    }
}

/// A path that cannot be examined must fail its import, instead of being replaced by a shorter one.
fn may_path_exist(path: &Path) -> bool {
    let absence_kinds = [ErrorKind::NotFound, ErrorKind::NotADirectory, ErrorKind::InvalidFilename];
    !fs::symlink_metadata(path).is_err_and(|error| absence_kinds.contains(&error.kind()))
}

/// A comment starts with `#` after white space, unless that is a part of an existing path.
fn strip_comment<'a>(text: &'a str, base_directory: &Path) -> &'a str {
    let prefixes = text.match_indices('#').map(|(index, _)| &text[..index]);
    let mut candidates =
        prefixes.filter(|prefix| prefix.ends_with(char::is_whitespace)).map(str::trim_end).peekable();
    let Some(&shortest) = candidates.peek() else { return text };
    candidates.chain([text]).rfind(|path| may_path_exist(&base_directory.join(path))).unwrap_or(shortest)
}

/// Removes the quotes that a shell or a file manager puts around a path, unless they are a part of an existing one.
fn strip_quotes<'a>(text: &'a str, base_directory: &Path) -> &'a str {
    let inner = ['"', '\''].into_iter().find_map(|quote| text.strip_prefix(quote)?.strip_suffix(quote));
    inner.filter(|inner| !inner.is_empty() && !may_path_exist(&base_directory.join(text))).unwrap_or(text)
}

/// Parses lines of `OWNER/NAME SOURCE`. Errors never quote a line, because it may hold a password.
pub(super) fn parse_source_list(text: &str, base_directory: &Path) -> Result<Vec<(RepositoryName, Source)>> {
    let (mut entries, mut line_numbers) = (Vec::new(), HashMap::new());
    for (line_number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r')).map(str::trim)) {
        if line.is_empty() || line.starts_with('#') {
            continue;
        }
        let fields = line.split_once(char::is_whitespace);
        let Some((Ok(name), source)) = fields.map(|(name, source)| (RepositoryName::parse_str(name), source))
        else {
            bail!("line {line_number}: expected a valid OWNER/NAME, a space or a tab, and a path or URL");
        };
        ensure!(
            !source.trim_start().starts_with("# "),
            "line {line_number}: expected a path or URL before the comment"
        );
        if let Some(earlier_number) = line_numbers.insert(name.clone(), line_number) {
            bail!("line {line_number}: {name} is also on line {earlier_number}");
        }
        let source = strip_quotes(strip_comment(source.trim_start(), base_directory), base_directory);
        let source = Source::parse_str(source, base_directory);
        entries.push((name, source.with_context(|| format!("line {line_number}"))?));
    }
    ensure!(!entries.is_empty(), "expected at least one line of OWNER/NAME SOURCE");
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const LIST: &str = "# Sources\r\na/disk  old repositories/disk.git \r\n\r\n\
        a/https\tHTTPS://user:se%2Fcret@example.com/a.git\r\na/ssh \"git@example.com:a.git\" # quoted";

    #[test]
    fn parses_paths_and_urls_and_extracts_credentials() {
        let entries = parse_source_list(LIST, Path::new("/lists")).unwrap();
        let actual: Vec<_> = entries
            .iter()
            .map(|(name, source)| (name.as_str(), source.location.as_str(), source.authorization.clone()))
            .collect();
        let expected = [
            ("a/disk", "/lists/old repositories/disk.git", None),
            (
                "a/https",
                "https://example.com/a.git",
                Some(format!("Basic {}", BASE64.encode("user:se/cret"))),
            ),
            ("a/ssh", "git@example.com:a.git", None),
        ];
        assert_eq!(actual, expected);
    }

    #[test]
    fn strips_comments_but_keeps_an_existing_path() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join("copy #2")).unwrap();
        let list = "a/a old  # moved # twice\na/b copy #2\na/c copy #2\t# new\na/d c#\na/e https://host/a # ask @team";
        let entries = parse_source_list(list, directory.path()).unwrap();
        let actual: Vec<_> =
            entries.iter().map(|(_, source)| source.location.rsplit('/').next().unwrap()).collect();
        assert_eq!(actual, ["old", "copy #2", "copy #2", "c#", "a"]);
    }

    #[test]
    fn names_the_invalid_line_without_quoting_it() {
        let cases = [
            ("a/b x\nhttps://user:secret@example.com/a.git a/c", "line 2: expected a valid OWNER/NAME"),
            ("a/b https://user:secret/1@example.com/a.git", "line 1: a URL has '@' in its path"),
            ("a/b # no source", "line 1: expected a path or URL"),
            ("a/b", "line 1: expected a valid OWNER/NAME"),
            ("a/b x\ra/c", "line 2: expected a valid OWNER/NAME"),
            ("a/b x\n\na/b y", "line 3: a/b is also on line 1"),
            ("# Nothing\n", "expected at least one line"),
        ];
        for (text, expected) in cases {
            let actual = format!("{:#}", parse_source_list(text, Path::new("/")).err().unwrap());
            assert!(actual.starts_with(expected) && !actual.contains("secret"), "{actual}");
        }
    }

    #[test]
    fn keeps_credentials_out_of_http_locations_in_mutated_lists() {
        let mut random = StdRng::seed_from_u64(1);
        let replacements: Vec<char> = "@:/% \n#\u{e9}\u{a0}a".chars().collect();
        for _ in 0..5000 {
            let mut characters: Vec<char> = LIST.chars().collect();
            for _ in 0..random.random_range(1..4) {
                let index = random.random_range(0..characters.len());
                characters[index] = replacements[random.random_range(0..replacements.len())];
            }
            let text = String::from_iter(characters);
            for (_, source) in parse_source_list(&text, Path::new("/")).unwrap_or_default() {
                let host = source.location.strip_prefix("https://").and_then(|rest| rest.split('/').next());
                assert!(host.is_none_or(|host| !host.contains('@')), "text={text:?}");
            }
        }
    }
}
