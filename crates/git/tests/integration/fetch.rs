//! Fetches from this crate and from stock Git, and compares the results.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_git::object::encode_commit;
use refquorum_git::upload_pack::{ProtocolVersion, Request, parse_request};
use refquorum_git::{Error, ObjectKind, PackOptions, pkt_line, write_pack};
use refquorum_types::{ObjectFormat, ObjectId};

use crate::server::{Server, Snapshot, answer_upload_pack};
use crate::support::*;

fn start_mirror(format: ObjectFormat) -> (GitDirectory, Arc<Server>) {
    let origin = GitDirectory::generate_history(format, 1, 64);
    let server = Server::start_server(format);
    origin.run_git(&format!("push -q --mirror {}", server.url));
    (origin, server)
}

/// Runs each scenario's `;`-separated commands against both servers, and compares the clones after each.
fn compare_scenarios(format: ObjectFormat, versions: &[u8], scenarios: &[&str]) {
    let (origin, server) = start_mirror(format);
    let urls = [server.url.clone(), format!("file://{}", origin.get_path().display())];
    for (scenario, version) in
        scenarios.iter().flat_map(|scenario| versions.iter().map(move |version| (scenario, version)))
    {
        let clones = [GitDirectory::new(), GitDirectory::new()];
        for command in scenario.split(';') {
            let [actual, expected] = [0, 1].map(|index| {
                let clone = &clones[index];
                clone.run_git(&format!(
                    "-c protocol.version={version} {}",
                    command.replace("URL", &urls[index])
                ));
                let shallow = std::fs::read_to_string(clone.join_path(".git/shallow")).unwrap_or_default();
                let objects = clone.list_objects();
                let shallow: BTreeSet<_> =
                    shallow.lines().map(String::from).filter(|oid| objects.contains(oid)).collect();
                (clone.run_git("for-each-ref"), shallow, objects)
            });
            let context = format!("version={version}, scenario={scenario}, command={command}");
            assert_eq!((&actual.0, &actual.1), (&expected.0, &expected.1), "{context}");
            assert_eq!(
                actual.2.symmetric_difference(&expected.2).count(),
                0,
                "{} and {} objects, {context}",
                actual.2.len(),
                expected.2.len()
            );
        }
        clones[0].run_git("fsck --connectivity-only");
    }
}

#[test]
fn matches_git_in_full_fetches() {
    let scenarios = [
        "clone -q URL .; fetch -q",
        "clone -q --single-branch -b side URL .; fetch -q origin main:main; fetch -q --tags",
        "clone -q --no-tags --single-branch -b v24 URL .; fetch -q origin main:other",
    ];
    compare_scenarios(SHA1, &[0, 2], &scenarios);
    compare_scenarios(
        ObjectFormat::Sha256,
        &[0, 2],
        &[scenarios[0], "clone -q --depth 2 URL .; fetch -q --unshallow"],
    );
}

#[test]
fn matches_git_in_shallow_fetches() {
    let since = |commit_number: u64| FIRST_COMMIT_TIME + 100 * commit_number;
    let scenarios = [
        "clone -q --depth 1 URL .; fetch -q --depth 7; fetch -q --deepen 5; fetch -q --depth 2; fetch -q --unshallow",
        "clone -q --depth 3 --no-single-branch URL .; fetch -q --deepen 2",
        "clone -q --depth 1 -b v24 URL .; fetch -q origin main:other",
        "clone -q --depth 1 -b v24 URL .; fetch -q --depth 1 origin main:other",
        "clone -q --depth 1000 URL .",
        &format!("clone -q --shallow-since={} URL .; fetch -q --shallow-since={}", since(61), since(50)),
        "clone -q --shallow-exclude=v54 URL .; fetch -q --shallow-exclude=refs/tags/v34",
    ];
    compare_scenarios(SHA1, &[0, 2], &scenarios);
}

#[test]
fn matches_git_in_partial_clones() {
    let filters = [
        "blob:none",
        "blob:limit=1k",
        "tree:0",
        "tree:1",
        "tree:3",
        "object:type=tree",
        "object:type=commit",
        "combine:blob:limit=900+tree:4",
    ];
    let scenarios = filters.map(|filter| format!("clone -q --no-checkout --filter={filter} URL ."));
    compare_scenarios(SHA1, &[2], &scenarios.each_ref().map(String::as_str));
    let lazy_scenarios = [
        "clone -q --filter=blob:none URL .; checkout -q v14",
        "clone -q --filter=tree:0 --depth 2 URL .; checkout -q HEAD~1",
    ];
    compare_scenarios(SHA1, &[0, 2], &lazy_scenarios);
}

#[test]
fn negotiates_over_several_rounds() {
    let (origin, server) = start_mirror(SHA1);
    for version in [0, 2] {
        let clone = GitDirectory::new();
        clone.run_git(&format!("clone -q --no-tags --single-branch -b side {} .", server.url));
        let local_commits =
            "commit refs/heads/local\ncommitter T <t@example.com> 1900000000 +0000\ndata 0\n\n".repeat(100);
        clone.pipe_git("fast-import --quiet", local_commits.as_bytes());
        let common =
            clone.run_git("fetch --negotiate-only --negotiation-tip=side --negotiation-tip=local origin");
        assert!(common.contains(&origin.run_git("rev-parse side")));
        let old_count = clone.list_objects().len();
        clone.run_git(&format!("-c protocol.version={version} fetch -q origin main:other"));
        let expected_count = origin.run_git("rev-list --objects main --not side").lines().count();
        assert!(clone.list_objects().len() - old_count <= expected_count);
        clone.run_git("fsck --connectivity-only");
    }
}

#[test]
fn clones_empty_repository_with_unborn_head() {
    let server = Server::start_server(SHA1);
    for version in [0, 2] {
        let clone = GitDirectory::new();
        clone.run_git(&format!(
            "-c protocol.version={version} -c init.defaultBranch=other clone -q {} .",
            server.url
        ));
        assert_eq!(clone.run_git("symbolic-ref --short HEAD"), if version == 2 { "main" } else { "other" });
    }
}

#[test]
fn generates_packs_that_git_accepts_at_a_similar_size() {
    let origin = GitDirectory::generate_history(SHA1, 2, 100);
    let repository = Repository::new(SHA1);
    let pack_range = |range: &str| {
        origin.pipe_git("pack-objects -q --revs --thin --delta-base-offset --stdout", range.as_bytes())
    };
    repository.store_pack(pack_range("main~70\n")).unwrap();
    for distance in (0..70).rev() {
        repository.store_pack(pack_range(&format!("main~{distance}\n^main~{}\n", distance + 1))).unwrap();
    }
    let tip = origin.resolve_name("main");
    for distance in [None, Some(1), Some(5), Some(30)] {
        let clone = GitDirectory::init_repository(SHA1);
        let have = distance.map(|distance| origin.resolve_name(&format!("main~{distance}")));
        if let Some(have) = have {
            clone.pipe_git("index-pack --stdin --strict", &repository.generate_pack(&[have], &[]));
        }
        let pack = repository.generate_pack(&[tip], have.as_slice());
        clone.pipe_git("index-pack --stdin --strict --fix-thin", &pack);
        clone.run_git(&format!("rev-list --objects {tip}"));
        let git_size = pack_range(&have.map_or("main\n".into(), |have| format!("main\n^{have}\n"))).len();
        assert!(
            pack.len() * 10 <= git_size * 12,
            "distance={distance:?}, size={}, git_size={git_size}",
            pack.len()
        );
    }
    let mut pack = Vec::new();
    write_pack(
        &repository.get_reader(),
        &[tip],
        &[origin.resolve_name("main~3")],
        &PackOptions::default(),
        &mut pack,
    )
    .unwrap();
    // Without --fix-thin, an external base is an error.
    GitDirectory::init_repository(SHA1).pipe_git("index-pack --stdin", &pack);
}

#[test]
fn catches_up_in_proportion_to_new_objects() {
    let mut source = Repository::new(SHA1);
    let paths: Vec<_> = (0..1000).map(|index| format!("d{}/f{index}", index % 50)).collect();
    let (root, _) =
        source.commit_files(None, &paths.iter().map(|path| (&path[..], &path[..])).collect::<Vec<_>>());
    let advance_branches = |parents: &[ObjectId], content: &str| -> Vec<_> {
        parents
            .iter()
            .zip(&paths)
            .map(|(parent, path)| {
                source.commit_files(Some(*parent), &[(path, &format!("{path}{content}"))]).0
            })
            .collect()
    };
    let haves = advance_branches(&[root; 300], "first");
    let wants = advance_branches(&haves, "second");
    let replica = Repository::new(SHA1);
    replica.store_pack(source.generate_pack(&haves, &[])).unwrap();
    source.cache = refquorum_git::ObjectCache::new(64 << 20);
    source.take_lookup_count();
    let pack = source.generate_pack(&wants, &haves);
    assert_eq!(count_pack_objects(&pack), 4 * 300);
    assert!(source.take_lookup_count() < 15 * 300);
    assert_eq!(replica.store_pack(pack).unwrap().prerequisites.len(), 300);
    assert_eq!(replica.source.list_objects().len(), source.source.list_objects().len());
}

#[test]
fn sends_complete_packs_for_arbitrary_commit_times() {
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let source = Repository::new(SHA1);
        let mut commits: Vec<ObjectId> = Vec::new();
        for index in 0..60usize {
            let parents: BTreeSet<_> = (0..random.random_range(1..3usize).min(index))
                .map(|_| commits[random.random_range(index.saturating_sub(6)..index)])
                .collect();
            let parents: Vec<_> = parents.into_iter().collect();
            // Few distinct paths and contents, so that objects recur.
            let path = format!("d{}/f{}", random.random_range(0..3), random.random_range(0..2));
            let request = create_commit_request(
                parents.first().copied(),
                &[(&path, ["a", "b"][random.random_range(0..2usize)])],
            );
            let built = refquorum_git::build_commit(&source.get_reader(), &request).unwrap();
            source.store_pack(built.pack.into()).unwrap();
            let signature = refquorum_git::object::Signature {
                unix_seconds: random.random_range(0..=seed as i64),
                ..create_signature()
            };
            commits.push(
                source
                    .source
                    .insert_object(
                        ObjectKind::Commit,
                        &encode_commit(&built.tree, &parents, &signature, &signature, &[b'0' + index as u8]),
                    )
                    .unwrap(),
            );
        }
        let [wants, haves] =
            [(); 2].map(|()| [(); 3].map(|()| commits[random.random_range(0..commits.len())]));
        let replica = Repository::new(SHA1);
        for pack in [source.generate_pack(&haves, &[]), source.generate_pack(&wants, &haves)] {
            replica.store_pack(pack).unwrap_or_else(|error| panic!("seed={seed}: {error}"));
        }
        assert!(wants.iter().all(|want| replica.get_reader().read_object(want).is_ok()), "seed={seed}");
    }
}

/// Encodes lines as packets. `0000` and `0001` stand for themselves.
pub fn encode_request(lines: &[&str]) -> Vec<u8> {
    let mut body = Vec::new();
    for line in lines {
        match *line {
            "0000" | "0001" => body.extend_from_slice(line.as_bytes()),
            line => pkt_line::encode_line(&mut body, line),
        }
    }
    body
}

#[test]
fn answers_protocol_edge_cases() {
    let repository = Repository::new(SHA1);
    let (old, _) = repository.commit_files(None, &[("a", "1")]);
    let (tip, _) = repository.commit_files(Some(old), &[("a", "2")]);
    repository
        .refs
        .write()
        .insert("refs/heads/main".into(), repository.get_reader().peel_object(&tip).unwrap().1);
    let unknown = "2".repeat(40);
    let (v0, v2) = (ProtocolVersion::V0, ProtocolVersion::V2);
    let cases = [
        (
            v0,
            format!("want {unknown}|0000|done"),
            format!("ERR upload-pack: not our ref {unknown}: the repository never had this object"),
        ),
        (v0, format!("want {tip}|0000|have {unknown}|done"), "0008NAK\nPACK".into()),
        (v0, format!("want {tip}|0000|have {old}|done"), format!("ACK {old}\nPACK")),
        (
            v0,
            format!("want {tip} multi_ack_detailed|0000|have {old}|0000"),
            format!("ACK {old} ready\n0008NAK\n$"),
        ),
        (v0, format!("want {tip}|deepen 1|0000"), format!("shallow {tip}0000$")),
        (
            v0,
            format!("want {tip} object-format=sha256|0000"),
            "ERR invalid request: the client uses object format".into(),
        ),
        (
            v2,
            format!("command=fetch|0001|want {tip}|have {unknown}|0000"),
            "acknowledgments\n0008NAK\n0000$".into(),
        ),
        (
            v2,
            format!("command=fetch|0001|want {tip}|wait-for-done|have {old}|0000"),
            format!("ACK {old}\n0000$"),
        ),
        (v2, format!("command=fetch|0001|want {tip}|have {tip}|done|0000"), "packfile\n0025\x01PACK".into()),
        (v2, "command=ls-refs|other=1|0001|0000".into(), "unknown capability \"other=1\"".into()),
        (v2, format!("command=fetch|0001|want {tip}|deepen-not none|0000"), "ERR unknown ref".into()),
        (
            v2,
            format!("command=fetch|0001|want {tip}|{}0000", "deepen-not main|".repeat(1025)),
            "max_excluded_ref_count=1024".into(),
        ),
        (v2, format!("command=fetch|0001|want {tip}|filter sparse:oid=a|0000"), "unsupported filter".into()),
        (
            v2,
            format!("command=fetch|0001|want {tip}|deepen-since 1900000000|0000"),
            "no commits selected".into(),
        ),
        (
            v2,
            format!("command=fetch|0001|want {tip}|deepen 1|deepen-since 1|0000"),
            "cannot be combined".into(),
        ),
        (
            v2,
            "command=ls-refs|0001|ref-prefix refs/h|ref-prefix main|ref-prefix refs/heads/|0000".into(),
            format!("^003d{tip} refs/heads/main\n0000$"),
        ),
    ];
    for (version, request, expected) in cases {
        let response = answer_upload_pack(
            &repository,
            version,
            &encode_request(&request.split('|').collect::<Vec<_>>()),
        );
        let actual = format!("^{}$", String::from_utf8_lossy(&response));
        assert!(actual.contains(&expected), "request={request}, actual={actual:?}");
    }
    for (have, expected_is_cheap) in [(tip, true), (old, false)] {
        let body = encode_request(&[
            "command=fetch",
            "0001",
            &format!("want {tip}"),
            &format!("have {have}"),
            "0000",
        ]);
        let Ok(Request::Fetch(request)) = parse_request(v2, SHA1, &body) else { panic!("expected a fetch") };
        let refs = Snapshot(repository.refs.read().clone());
        assert_eq!(request.is_cheap(), expected_is_cheap);
        assert_eq!(request.list_pin_oids(&refs), [tip, have]);
    }
    let mut output = Vec::new();
    let result = write_pack(
        &repository.get_reader(),
        &[unknown.parse().unwrap()],
        &[],
        &PackOptions::THIN,
        &mut output,
    );
    assert!(matches!(result, Err(Error::UnknownWant { .. })) && output.is_empty());
}
