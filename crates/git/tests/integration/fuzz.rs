//! Seeded mutations of valid input. No parser may panic, and whatever is accepted must be valid.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_git::delta::{apply_delta, create_delta};
use refquorum_git::object::{FileMode, TreeIterator, visit_links};
use refquorum_git::receive_pack::PushParser;
use refquorum_git::upload_pack::ProtocolVersion;
use refquorum_git::*;
use refquorum_types::RefTarget;

use crate::fetch::encode_request;
use crate::server::answer_upload_pack;
use crate::support::*;

pub fn mutate_bytes(original: &[u8], seed: u64) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut data = original.to_vec();
    for _ in 0..random.random_range(1..4) {
        let start = random.random_range(0..=data.len());
        let end = data.len().min(start + random.random_range(1..48usize));
        match random.random_range(0..6) {
            0 => _ = data.drain(start..end),
            1 => _ = data.splice(start..start, data[start..end].to_vec()),
            2 => data[start..end].fill(0xff),
            _ => data[start..end].iter_mut().take(1).for_each(|byte| *byte ^= 1 << random.random_range(0..8)),
        }
    }
    data
}

#[test]
fn deltas_round_trip() {
    let base: Vec<u8> = (0..3000u32).flat_map(|index| (index * index % 1999).to_le_bytes()).collect();
    for seed in 0..2000 {
        let base = &base[..seed as usize * 6];
        let target = mutate_bytes(&mutate_bytes(base, seed), !seed);
        let delta = create_delta(base, &target);
        assert!(apply_delta(base, &delta).unwrap() == target && delta.len() < 600, "seed={seed}");
        if let Err(error) = apply_delta(base, &mutate_bytes(&delta, seed)) {
            assert!(matches!(error, Error::InvalidPack(_)), "seed={seed}: {error}");
        }
    }
}

#[test]
fn mutated_packs_are_rejected_or_readable() {
    let repository = Repository::new(SHA1);
    let (first, _) = repository.commit_files(None, &[("a", "1"), ("d/b", "2")]);
    let pack = build_commit(&repository.get_reader(), &create_commit_request(Some(first), &[("d/b", "3")]))
        .unwrap()
        .pack;
    let content = &pack[..pack.len() - 20];
    assert!(repository.validate_pack([content, &[0; 20]].concat()).is_err());
    for seed in 0..5000 {
        let mut pack = mutate_bytes(content, seed);
        let mut hasher = gix_hash::hasher(gix_hash::Kind::Sha1);
        hasher.update(&pack);
        pack.extend_from_slice(hasher.try_finalize().unwrap().as_slice());
        match repository.store_pack(pack) {
            Ok(manifest) => {
                _ = repository
                    .generate_pack(&manifest.entries.iter().map(|entry| entry.oid).collect::<Vec<_>>(), &[])
            }
            Err(error) => assert!(error.is_client_error(), "seed={seed}: {error}"),
        }
    }
}

#[test]
fn mutated_objects_get_the_same_result_whole_and_as_deltas() {
    let repository = Repository::new(SHA1);
    let files = [("a", "1"), ("a.b", "2"), ("a.c/d", "3"), ("b/d", "4"), ("c", "5"), ("c0", "6")];
    let (commit, _) = repository.commit_files(None, &files);
    let reader = repository.get_reader();
    let (_, tree) = reader.find_path(&commit, b"").unwrap().unwrap();
    let tag = repository
        .source
        .insert_object(ObjectKind::Tag, format!("object {commit}\ntype commit\ntag v1\n\n").as_bytes())
        .unwrap();
    for oid in [commit, tree, tag] {
        let Object { kind, data: base } = reader.read_object(&oid).unwrap();
        for seed in 0..5000 {
            let data = mutate_bytes(&base, seed);
            let mut writer = PackWriter::new(SHA1);
            writer.add_ref_delta(&oid, &create_delta(&base, &data));
            let is_accepted = repository.validate_pack(writer.finish_pack().unwrap()).is_ok();
            assert_eq!(
                is_accepted,
                repository.validate_pack(create_pack(&[(kind, &data)])).is_ok(),
                "kind={kind}, seed={seed}"
            );
            if is_accepted {
                visit_links(SHA1, kind, &data, |link, link_kind| {
                    assert_eq!(reader.read_object(&link).unwrap().kind, link_kind)
                })
                .unwrap();
                assert!(
                    kind != ObjectKind::Tree
                        || TreeIterator::new(SHA1, &data)
                            .flatten()
                            .is_sorted_by(|left, right| left.compare_order(right).is_lt())
                );
            }
        }
    }
}

#[test]
fn mutated_gitmodules_are_rejected_whenever_git_rejects_them() {
    let original =
        b"[submodule \"a\"]\n\tpath = \"a\\\"b\" ; c\n\turl = ../a\\\n.git\n[submodule.b]\n\turl=-u\n";
    let repository = Repository::new(SHA1);
    let stock = GitDirectory::init_repository(SHA1);
    for seed in 0..400 {
        let content = mutate_bytes(original, seed);
        let tree = create_tree(&[(
            FileMode::FILE,
            ".gitmodules",
            hash_object(SHA1, ObjectKind::Blob, &content).unwrap(),
        )]);
        let pack = create_pack(&[(ObjectKind::Blob, &content), (ObjectKind::Tree, &tree)]);
        if repository.validate_pack(pack.clone()).is_ok() {
            let errors = String::from_utf8_lossy(&stock.try_git("index-pack --stdin --strict", &pack).stderr)
                .into_owned();
            assert!(
                !errors.contains("disallowed"),
                "seed={seed}, content={}: {errors}",
                content.escape_ascii()
            );
        }
    }
}

#[test]
fn mutated_requests_get_a_response_or_an_error() {
    let repository = Repository::new(SHA1);
    let (old, _) = repository.commit_files(None, &[("a", "1")]);
    let (tip, _) = repository.commit_files(Some(old), &[("a", "2")]);
    repository.refs.write().insert("refs/heads/main".into(), RefTarget { oid: tip, peeled: None });
    let encode_text = |text: String| encode_request(&text.split('|').collect::<Vec<_>>());
    let fetches = [
        (
            ProtocolVersion::V0,
            encode_text(format!(
                "want {tip} multi_ack_detailed no-done|shallow {old}|deepen 2|0000|have {old}|done"
            )),
        ),
        (
            ProtocolVersion::V2,
            encode_text(format!(
                "command=fetch|0001|want {tip}|filter combine:tree%3A2+blob:limit=1k|deepen-not main|done|0000"
            )),
        ),
        (
            ProtocolVersion::V2,
            encode_text("command=ls-refs|0001|peel|ref-prefix refs/heads/caf\u{e9}|0000".into()),
        ),
    ];
    let push = encode_text(format!(
        "shallow {old}|{old} {tip} refs/heads/main\0 report-status push-options|0000|option|0000"
    ));
    for seed in 0..10_000 {
        for (version, body) in &fetches {
            let response = answer_upload_pack(&repository, *version, &mutate_bytes(body, seed));
            assert!(
                response.is_empty() || matches!(pkt_line::decode_packet(&mut &response[..]), Ok(Some(_))),
                "seed={seed}"
            );
        }
        let body = mutate_bytes(&push, seed);
        match PushParser::new(SHA1).parse_body(&body) {
            Ok(request) => {
                assert!(request.is_none_or(|request| request.pack_offset <= body.len()), "seed={seed}")
            }
            Err(error) => assert!(error.is_client_error(), "seed={seed}"),
        }
    }
}
