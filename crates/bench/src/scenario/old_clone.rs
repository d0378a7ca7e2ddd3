//! Real `git push` from a full clone that is far behind main, and the objects that it sends needlessly.

use std::io::Write;

use anyhow::{Context, Result};
use serde_json::json;

use super::clones::measure_cost;
use crate::client::retry_step;
use crate::load::Workload;
use crate::monorepo::CachedRepository;
use crate::stock::{run_git, run_git_for_messages, run_git_with_input};
use crate::worker::run_on_worker;

/// A commit, its root tree and one file.
const NEW_OBJECT_COUNT: u64 = 3;

/// Returns N of the last line `Total N (delta ...` in Git's progress messages.
fn parse_object_count(messages: &str) -> Option<u64> {
    messages.rsplit_once("Total ")?.1.split(' ').next()?.parse().ok()
}

/// Pushes one commit with a token that has no ref yet, and one with a token whose only ref is a recent commit.
pub(super) fn push_from_old_clone(
    workload: &Workload<'_>,
    cached: &CachedRepository,
    distance: usize,
) -> Result<()> {
    let (run, directory) = (workload.run, tempfile::tempdir()?);
    let (history_path, base, distance) = cached.prepare_old_clone(distance)?;
    let clone = directory.path();
    run_git(
        clone,
        None,
        &["clone", "--bare", "--shared", &history_path.canonicalize()?.to_string_lossy(), "."],
    )?;
    let run_with_text = |arguments: &[&str], text: String| {
        run_git_with_input(clone, arguments, |input| Ok(input.write_all(text.as_bytes())?))
    };
    let url = format!("{}{}", run.target.endpoints[0].get_url(), workload.repository.git_path);
    let new_prefix = format!("refs/heads/old-clones/{}/", run.seed);
    for (name, prefix) in
        [("old_push", new_prefix.as_str()), ("old_push_beside_recent_ref", "refs/heads/agents/0/")]
    {
        let blob =
            run_with_text(&["hash-object", "-w", "--stdin"], format!("{name} {}\n", rand::random::<u64>()))?;
        let entries = run_git(clone, None, &["ls-tree", &base.to_string()])?;
        let tree = run_with_text(&["mktree"], format!("{entries}\n100644 blob {blob}\tnew-file\n"))?;
        let identity = ["-c", "user.name=Agent", "-c", "user.email=agent@example.com"];
        let arguments = ["commit-tree", "-m", "Add a file", "-p", &base.to_string(), &tree];
        let commit = run_git(clone, None, &[&identity[..], &arguments].concat())?;
        let token = match run.target.is_cluster() {
            true => Some(run_on_worker(run, async |worker| {
                let remote = worker.get_remote(0, &workload.repository);
                Ok(retry_step(async || remote.create_token(&format!("{prefix}*")).await).await?)
            })?),
            false => run.target.token.clone(),
        };
        let push_value = |value: &str| {
            let arguments = ["push", "--progress", &url, &format!("{value}:{prefix}old-clone")];
            run_git_for_messages(clone, run.target.get_git_access(token.as_deref()), &arguments)
        };
        let mut messages = String::new();
        measure_cost(run, name, 1, || push_value(&commit).map(|output| messages = output).map(|()| None))?;
        let object_count = parse_object_count(&messages)
            .with_context(|| format!("git push printed no total: {messages}"))?;
        let objects = json!({"commits_behind": distance, "extra_object_count": object_count.saturating_sub(NEW_OBJECT_COUNT)});
        run.report_value(&format!("{name}_objects"), objects);
        push_value("")?;
    }
    Ok(())
}
