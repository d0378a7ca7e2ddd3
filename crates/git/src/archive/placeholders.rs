//! The placeholders of `git log --format` that `export-subst` supports. Each depends only on the commit.

use refquorum_types::ObjectId;
use time::{OffsetDateTime, UtcOffset};

use crate::object::Commit;

/// Each placeholder, with its `%`, and its value.
pub(super) struct Placeholders(Vec<(String, Vec<u8>)>);

impl Placeholders {
    pub(super) fn from_commit(oid: &ObjectId, commit: &Commit<'_>) -> Self {
        let parents = commit.parents.iter().map(ToString::to_string).collect::<Vec<_>>().join(" ");
        let values = [
            ("%%", "%".into()),
            ("%n", "\n".into()),
            ("%H", oid.to_string()),
            ("%T", commit.tree.to_string()),
            ("%P", parents),
        ];
        let mut values = Vec::from(values.map(|(name, value)| (name.to_owned(), value.into_bytes())));
        for (role, identity) in [('a', commit.author), ('c', commit.committer)] {
            let fields = format_identity(identity).into_iter().flatten();
            values.extend(fields.map(|(field, value)| (format!("%{role}{field}"), value.into_bytes())));
        }
        Self(values)
    }

    /// Returns the parts of the expansion, or `None` if `format` has an unsupported placeholder.
    pub(super) fn expand_format<'a>(
        &'a self,
        mut format: &'a [u8],
    ) -> Option<impl Iterator<Item = &'a [u8]>> {
        let parts = std::iter::from_fn(move || {
            let literal_length = memchr::memchr(b'%', format).unwrap_or(format.len());
            if literal_length > 0 || format.is_empty() {
                return format.split_off(..literal_length).filter(|literal| !literal.is_empty()).map(Some);
            }
            let placeholder = self.0.iter().find(|(name, _)| format.starts_with(name.as_bytes()));
            format = &format[placeholder.map_or(1, |(name, _)| name.len())..];
            Some(placeholder.map(|(_, value)| &value[..]))
        });
        parts.clone().all(|part| part.is_some()).then(|| parts.flatten())
    }
}

/// Returns the fields of a well-formed `author` or `committer` header by the letters of their placeholders.
fn format_identity(identity: &[u8]) -> Option<[(char, String); 6]> {
    let (name, remainder) = str::from_utf8(identity).ok()?.split_once('<')?;
    let (email, remainder) = remainder.split_once("> ")?;
    let (unix_seconds, zone) = remainder.split_once(' ')?;
    let (zone_hours, zone_minutes) = zone.split_at_checked(3)?;
    let zone_number = i32::from(zone.parse::<i16>().ok()?);
    let offset = UtcOffset::from_whole_seconds(zone_number / 100 * 3600 + zone_number % 100 * 60).ok()?;
    let local_time =
        OffsetDateTime::from_unix_timestamp(unix_seconds.parse().ok()?).ok()?.checked_to_offset(offset)?;
    let (date, (hour, minute, second)) = (local_time.date(), local_time.to_hms());
    let time = format!("{hour:02}:{minute:02}:{second:02}");
    let strict_zone = if offset.is_utc() { "Z".into() } else { format!("{zone_hours}:{zone_minutes}") };
    Some([
        ('n', name.trim_end().into()),
        ('e', email.into()),
        ('t', unix_seconds.into()),
        ('s', date.to_string()),
        ('i', format!("{date} {time} {zone}")),
        ('I', format!("{date}T{time}{strict_zone}")),
    ])
}
