//! Finds the commands of a push that Git has sent only because the advertisement omits their refs.
//!
//! With `--follow-tags`, `--tags` or `--all`, Git sends a creation for each unadvertised ref. It would have sent no
//! command for a ref that already has the value, so such a command is a read of that ref and not an update.

use refquorum_cluster::{Repository, Selector};
use refquorum_git::receive_pack::Command;
use refquorum_types::RefName;

use super::fetch::MAX_SELECTOR_COUNT;
use crate::call::Call;
use crate::error::Result;

/// Returns the indexes of the `rejected_commands` that create an unadvertised ref with its current value.
/// It reads nothing unless one of them creates an unadvertised ref.
pub(super) async fn find_unchanged_refs<'a>(
    call: &Call<'_>,
    repository: &Repository,
    rejected_commands: Vec<(usize, &'a Command)>,
) -> Result<Vec<usize>> {
    let parse_creation = |(index, command): (usize, &'a Command)| {
        let new_oid = command.new_oid.filter(|_| command.old_oid.is_none())?;
        let name = RefName::parse_bytes(&command.name).ok()?;
        let is_advertised = call.claims.get_write_scope().has_match(name.as_str())
            || name == *repository.get_default_branch();
        (!is_advertised).then_some((index, name, new_oid))
    };
    let mut creations: Vec<_> = rejected_commands.into_iter().filter_map(parse_creation).collect();
    let selectors: Vec<_> = match creations.len() {
        0 => return Ok(Vec::new()),
        1..=MAX_SELECTOR_COUNT => creations.iter().map(|(_, name, _)| Selector::Name(name.clone())).collect(),
        _ => vec![Selector::Prefix("".into())],
    };
    let snapshot = Box::pin(repository.read_refs(selectors)).await?;
    call.check_token()?;
    creations
        .retain(|(_, name, oid)| snapshot.get_ref(name.as_str()).is_some_and(|target| target.oid == *oid));
    Ok(creations.into_iter().map(|(index, ..)| index).collect())
}
