//! Finds the commands of a push that would leave a ref outside the token's scope as it is.
//!
//! An advertisement omits such refs, so `git push --follow-tags`, `--tags` and `--all` ask to create them.

use std::collections::HashSet;

use refquorum_cluster::{Repository, Selector};
use refquorum_git::receive_pack::Command;
use refquorum_types::RefName;

use crate::call::Call;
use crate::error::Result;

/// A push with more candidates reads all refs.
const MAX_SELECTOR_COUNT: usize = 64;

/// Returns the indexes in `commands` of those that are already in effect, and need no permission to write.
pub(super) async fn find_unchanged_refs(
    call: &Call<'_>,
    repository: &Repository,
    commands: &[Command],
) -> Result<HashSet<usize>> {
    let write_scope = call.claims.get_write_scope();
    let select_candidate = |(index, command): (usize, &Command)| {
        let new_oid = command.new_oid.filter(|oid| command.old_oid.is_none_or(|old_oid| old_oid == *oid))?;
        let name = str::from_utf8(&command.name).ok().filter(|name| !write_scope.has_match(name))?;
        Some((index, RefName::parse_bytes(name.as_bytes()).ok()?, new_oid))
    };
    let mut candidates: Vec<_> = commands.iter().enumerate().filter_map(select_candidate).collect();
    let snapshot = match candidates.len() {
        0 => return Ok(HashSet::new()),
        1..=MAX_SELECTOR_COUNT => {
            let selectors: Vec<_> =
                candidates.iter().map(|(_, name, _)| Selector::Name(name.clone())).collect();
            Box::pin(repository.read_refs(selectors)).await?
        }
        _ => Box::pin(repository.read_all_refs()).await?,
    };
    Box::pin(repository.check_token()).await?;
    candidates
        .retain(|(_, name, oid)| snapshot.get_ref(name.as_str()).is_some_and(|target| target.oid == *oid));
    Ok(candidates.into_iter().map(|(index, ..)| index).collect())
}
