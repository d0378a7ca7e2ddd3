//! Discovery: `GET info/refs`.

use std::ops::Range;

use http::HeaderValue;
use refquorum_cluster::{RefSnapshot, Repository, Selector};
use refquorum_git::pkt_line::encode_flush;
use refquorum_git::receive_pack::{encode_advertisement_start, encode_have_line};
use refquorum_git::upload_pack::{encode_v0_advertisement_start, encode_v2_advertisement};
use refquorum_types::RefTarget;

use super::FetchRefs;
use super::haves::{
    append_history_lines, copy_missing_tips, has_base_commit, has_writable_ref, list_received_commits,
};
use crate::call::Call;
use crate::error::Result;
use crate::listing::{LineFormat, ListingWriter, get_push_name};
use crate::response::{Response, build_ok_response};
use crate::token::{RefPattern, WriteScope};

const FETCH_TYPE: HeaderValue = HeaderValue::from_static("application/x-git-upload-pack-advertisement");
const PUSH_TYPE: HeaderValue = HeaderValue::from_static("application/x-git-receive-pack-advertisement");
const BRANCH_PREFIX: &str = "refs/heads/";
/// A push advertisement omits a directory with more branches, unless the token may write them.
const MAX_DIRECTORY_REF_COUNT: usize = 64;
/// Bounds the search for the smaller directories.
const MAX_VISITED_BRANCH_COUNT: usize = 256;

/// Answers the discovery of protocol version 2.
pub(crate) fn advertise_capabilities(repository: &Repository) -> Response {
    let mut output = Vec::with_capacity(256);
    encode_v2_advertisement(&mut output, repository.get_object_format());
    build_ok_response(FETCH_TYPE, output)
}

/// Answers the discovery of protocol version 0.
pub(crate) async fn advertise_fetch(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    let format = repository.get_object_format();
    let snapshot = &repository.read_all_refs().await?;
    let encode_start = |output: &mut Vec<u8>, first_ref: Option<(&str, &RefTarget)>| {
        encode_v0_advertisement_start(output, format, &FetchRefs { repository, snapshot }, first_ref);
    };
    let mut writer = ListingWriter::new(call, repository, snapshot, LineFormat::PeeledV0);
    let mut has_refs = false;
    let encode_first_ref = |output: &mut Vec<u8>, name: &str, target: &RefTarget| {
        has_refs = true;
        encode_start(output, Some((name, target)));
    };
    writer.append_refs("refs/", encode_first_ref).await?;
    if !has_refs {
        encode_start(&mut writer.buffer, None);
    }
    encode_flush(&mut writer.buffer);
    Ok(writer.finish_response(FETCH_TYPE))
}

/// Returns the first name after all in the directory `prefix`. `0` is the byte after `/`.
fn build_directory_end(prefix: &str) -> String {
    format!("{}0", prefix.trim_end_matches('/'))
}

/// Iterates over the branches and the directories in `range` that are directly under `refs/heads/`.
fn iterate_branch_patterns(refs: &RefSnapshot, range: Range<String>) -> impl Iterator<Item = RefPattern> {
    let Range { mut start, end } = range;
    std::iter::from_fn(move || {
        let (name, _) = refs.iterate_from(&start).next().filter(|(name, _)| name.as_str() < end.as_str())?;
        let Some((directory, _)) = name.as_str()[BRANCH_PREFIX.len()..].split_once('/') else {
            start = format!("{name}\0");
            return Some(RefPattern::Name(name.clone()));
        };
        let prefix = format!("{BRANCH_PREFIX}{directory}/");
        start = build_directory_end(&prefix);
        Some(RefPattern::Prefix(prefix.into()))
    })
}

/// Selects the ranges of the branches that `git push --all` must find in the advertisement, or it would try to create them.
/// They omit the large directories under `refs/heads/`, such as that of all agents. `refs` may be outdated, so only a read
/// of the ranges has their names.
fn select_shared_ranges(refs: &RefSnapshot) -> Vec<Range<String>> {
    let count_refs = |prefix: &str| refs.iterate_prefix(prefix).take(MAX_DIRECTORY_REF_COUNT + 1).count();
    let mut last_range = BRANCH_PREFIX.to_owned()..build_directory_end(BRANCH_PREFIX);
    let (mut ranges, mut visited_count) = (Vec::new(), 0);
    for pattern in iterate_branch_patterns(refs, last_range.clone()) {
        if let RefPattern::Prefix(prefix) = pattern {
            let ref_count = count_refs(&prefix);
            if ref_count > MAX_DIRECTORY_REF_COUNT {
                ranges.push(
                    std::mem::replace(&mut last_range.start, build_directory_end(&prefix))
                        ..prefix.to_string(),
                );
            }
            visited_count += ref_count;
        } else {
            visited_count += 1;
        }
        if visited_count > MAX_VISITED_BRANCH_COUNT {
            return Vec::new();
        }
    }
    ranges.push(last_range);
    ranges
}

/// Lists the refs that the token may write, the tags, the default branch and other shared branches, and `.have` lines for
/// the history of the default branch.
pub(crate) async fn advertise_push(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    call.claims.check_push()?;
    let (write_scope, default_branch) = (call.claims.get_write_scope(), repository.get_default_branch());
    let shared_ranges = select_shared_ranges(&repository.get_local_refs());
    // With `--follow-tags` or `--tags`, Git tries to create each local tag that is not advertised.
    let mut patterns =
        vec![RefPattern::Prefix("refs/tags/".into()), RefPattern::Name(default_branch.clone())];
    patterns.extend_from_slice(write_scope.get_patterns());
    let selectors = patterns.iter().map(|pattern| match pattern {
        RefPattern::Name(name) => Selector::Name(name.clone()),
        RefPattern::Prefix(prefix) => Selector::Prefix(prefix.clone()),
    });
    let range_selectors = shared_ranges.iter().map(|range| Selector::Range(range.clone().into()));
    let selectors: Vec<_> = selectors.chain(range_selectors).collect();
    let ballot_scopes = write_scope.list_ballot_scopes();
    let (snapshot, ()) = tokio::join!(
        repository.read_refs_for_push(selectors, &ballot_scopes),
        copy_missing_tips(call.claims, repository)
    );
    let snapshot = &snapshot?;
    match &shared_ranges[..] {
        [_] => patterns.push(RefPattern::Prefix(BRANCH_PREFIX.into())),
        _ => patterns
            .extend(shared_ranges.into_iter().flat_map(|range| iterate_branch_patterns(snapshot, range))),
    }
    let listed_scope = WriteScope::new(patterns);
    repository.record_advertisement_time(call.credential);
    for name in write_scope.iterate_likely_refs(default_branch) {
        if let Some(target) = snapshot.get_ref(name.as_str()) {
            repository.record_push_advertisement(name, target.oid);
        }
    }

    let format = repository.get_object_format();
    let mut writer = ListingWriter::new_for_push(call, repository, snapshot);
    let (mut has_refs, has_writable_ref) = (false, has_writable_ref(call.claims, snapshot));
    let mut encode_ref =
        |output: &mut Vec<u8>, name: &str, target: &RefTarget| match std::mem::replace(&mut has_refs, true) {
            true => LineFormat::Push.encode_ref(output, name, target),
            false => encode_advertisement_start(output, format, Some((&get_push_name(name), &target.oid))),
        };
    for pattern in listed_scope.get_patterns() {
        match pattern {
            RefPattern::Prefix(prefix) => writer.append_refs(prefix, &mut encode_ref).await?,
            RefPattern::Name(name) => {
                if let Some(target) = snapshot.get_ref(name.as_str()) {
                    encode_ref(&mut writer.buffer, name.as_str(), &target);
                }
            }
        }
    }
    let base_oid = match call.claims.base_oid {
        Some(base_oid) if has_base_commit(repository, base_oid).await => Some(base_oid),
        _ => None,
    };
    let mut have_oids = base_oid.into_iter().chain(list_received_commits(call.claims, repository));
    // Git accepts no `.have` line after the placeholder of an empty advertisement.
    if !has_refs {
        encode_advertisement_start(
            &mut writer.buffer,
            format,
            have_oids.next().as_ref().map(|oid| (".have", oid)),
        );
    }
    have_oids.for_each(|oid| writer.buffer.extend(encode_have_line(&oid)));
    if let Some(tip) = snapshot.get_ref(default_branch.as_str()) {
        append_history_lines(&mut writer.buffer, call, repository, tip.oid, has_writable_ref).await?;
    }
    encode_flush(&mut writer.buffer);
    Ok(writer.finish_response(PUSH_TYPE))
}
