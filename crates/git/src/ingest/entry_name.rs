//! The names of tree entries, and the aliases under which NTFS and HFS+ open Git's own files.

/// Maximum length of the name of a tree entry, as in Git's `fsck.largePathname`.
const MAX_ENTRY_NAME_LENGTH: usize = 4096;
/// The length of an NTFS short name without an extension.
const SHORT_NAME_LENGTH: usize = 8;

/// A file whose content Git's fsck checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum SpecialFile {
    Gitmodules,
    Gitattributes,
}

impl SpecialFile {
    /// Returns the name without its dot, and the prefix of the short names that NTFS derives from its hash.
    fn get_names(self) -> (&'static str, &'static str) {
        match self {
            Self::Gitmodules => ("gitmodules", "gi7eba"),
            Self::Gitattributes => ("gitattributes", "gi7d29"),
        }
    }

    pub(crate) fn matches_name(self, name: &[u8]) -> bool {
        let (stem, hash_prefix) = self.get_names();
        is_hfs_alias(name, stem)
            || iterate_ntfs_names(name)
                .any(|name| is_dot_name(name, stem) || is_short_name(name, stem, hash_prefix))
    }
}

/// Checks the name of a tree entry, and returns the reason if a checkout of it would be unsafe.
pub(crate) fn check_entry_name(name: &[u8]) -> Result<(), String> {
    let is_ntfs_alias = |name: &[u8]| is_dot_name(name, "git") || name.eq_ignore_ascii_case(b"git~1");
    Err(match name {
        b"" => "the name is empty".into(),
        b"." | b".." => "Relative path components are not allowed".into(),
        _ if name.len() > MAX_ENTRY_NAME_LENGTH => {
            format!("name length {} exceeds {MAX_ENTRY_NAME_LENGTH} bytes", name.len())
        }
        _ if name.contains(&b'/') => "path separators are not allowed".into(),
        _ if is_hfs_alias(name, "git") || iterate_ntfs_names(name).any(is_ntfs_alias) => {
            "the .git name and its aliases are not allowed".into()
        }
        _ => return Ok(()),
    })
}

/// NTFS separates components with backslashes, and ignores a stream name and trailing spaces and dots.
fn iterate_ntfs_names(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    name.split(|byte| *byte == b'\\').map(|component| {
        let mut file_name = &component[..memchr::memchr(b':', component).unwrap_or(component.len())];
        while let [prefix @ .., b' ' | b'.'] = file_name {
            file_name = prefix;
        }
        file_name
    })
}

fn is_dot_name(name: &[u8], stem: &str) -> bool {
    name.strip_prefix(b".").is_some_and(|suffix| suffix.eq_ignore_ascii_case(stem.as_bytes()))
}

/// The first four short names start like `stem`, and the later ones like `hash_prefix`.
fn is_short_name(name: &[u8], stem: &str, hash_prefix: &str) -> bool {
    if name.len() != SHORT_NAME_LENGTH {
        return false;
    }
    let Some(index) = memchr::memchr(b'~', name) else { return false };
    let (prefix, number) = (&name[..index], &name[index + 1..]);
    let is_prefix_of = |text: &str| text.as_bytes()[..prefix.len()].eq_ignore_ascii_case(prefix);
    matches!(number, [b'1'..=b'9', ..])
        && number.iter().all(u8::is_ascii_digit)
        && (is_prefix_of(hash_prefix) || matches!(number, [b'1'..=b'4']) && is_prefix_of(stem))
}

/// HFS+ ignores letter case and some invisible characters. Git ends the comparison at invalid UTF-8.
fn is_hfs_alias(name: &[u8], stem: &str) -> bool {
    if !matches!(name, [b'.' | 0x80.., ..]) {
        return false;
    }
    let is_ignored = |character: &char| matches!(u32::from(*character), 0x200c..=0x200f | 0x202a..=0x202e | 0x206a..=0x206f | 0xfeff);
    let characters = name.utf8_chunks().take(1).flat_map(|chunk| chunk.valid().chars());
    characters
        .take_while(|character| !matches!(character, '\u{fffe}' | '\u{ffff}'))
        .filter(|character| !is_ignored(character))
        .map(|character| character.to_ascii_lowercase())
        .eq(".".chars().chain(stem.chars()))
}
