//! Discovery: `GET info/refs`.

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

/// Selects the branches that `git push --all` must find in the advertisement, or it would try to create them. It omits the
/// large directories under `refs/heads/`, such as that of all agents, so the result has a bounded size.
fn select_shared_branches(refs: &RefSnapshot) -> Vec<RefPattern> {
    let count_refs = |prefix: &str| refs.iterate_prefix(prefix).take(MAX_DIRECTORY_REF_COUNT + 1).count();
    if count_refs(BRANCH_PREFIX) <= MAX_DIRECTORY_REF_COUNT {
        return vec![RefPattern::Prefix(BRANCH_PREFIX.into())];
    }
    let (mut patterns, mut start, mut visited_count) = (Vec::new(), BRANCH_PREFIX.to_owned(), 0);
    while let Some((name, _)) = refs.iterate_from(&start).next()
        && let Some(short_name) = name.as_str().strip_prefix(BRANCH_PREFIX)
    {
        if let Some((directory, _)) = short_name.split_once('/') {
            let prefix = format!("{BRANCH_PREFIX}{directory}/");
            let ref_count = count_refs(&prefix);
            patterns
                .extend((ref_count <= MAX_DIRECTORY_REF_COUNT).then(|| RefPattern::Prefix(prefix.into())));
            // `0` is the byte after `/`.
            (start, visited_count) = (format!("{BRANCH_PREFIX}{directory}0"), visited_count + ref_count);
        } else {
            patterns.push(RefPattern::Name(name.clone()));
            (start, visited_count) = (format!("{name}\0"), visited_count + 1);
        }
        if visited_count > MAX_VISITED_BRANCH_COUNT {
            return Vec::new();
        }
    }
    patterns
}

/// Lists the refs that the token may write, the tags, the default branch and other shared branches, and `.have` lines for
/// the history of the default branch.
pub(crate) async fn advertise_push(call: &Call<'_>, repository: &Repository) -> Result<Response> {
    call.claims.check_push()?;
    let (write_scope, default_branch) = (call.claims.get_write_scope(), repository.get_default_branch());
    let mut patterns = select_shared_branches(&repository.get_local_refs());
    // With `--follow-tags` or `--tags`, Git tries to create each local tag that is not advertised.
    patterns.extend([RefPattern::Prefix("refs/tags/".into()), RefPattern::Name(default_branch.clone())]);
    patterns.extend_from_slice(write_scope.get_patterns());
    let listed_scope = WriteScope::new(patterns);
    let selectors = listed_scope.get_patterns().iter().map(|pattern| match pattern {
        RefPattern::Name(name) => Selector::Name(name.clone()),
        RefPattern::Prefix(prefix) => Selector::Prefix(prefix.clone()),
    });
    let selectors: Vec<_> = selectors.collect();
    let ballot_scopes = write_scope.list_ballot_scopes();
    let (snapshot, ()) = tokio::join!(
        repository.read_refs_for_push(selectors, &ballot_scopes),
        copy_missing_tips(call.claims, repository)
    );
    let snapshot = &snapshot?;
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
            false => encode_advertisement_start(output, format, Some((get_push_name(name), &target.oid))),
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
