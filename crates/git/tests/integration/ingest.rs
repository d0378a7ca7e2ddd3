//! Validation of packs.

use std::io::Write;

use refquorum_git::ObjectKind::{Blob, Commit, Tag, Tree};
use refquorum_git::delta::{DeltaEncoder, create_delta};
use refquorum_git::object::FileMode;
use refquorum_git::*;
use refquorum_types::ObjectId;

use crate::support::*;

fn compute_oid(kind: ObjectKind, data: &[u8]) -> ObjectId {
    hash_object(SHA1, kind, data).unwrap()
}

fn create_file_pack(pack: &[u8]) -> PackData {
    let mut file = SpoolFile::create_named(&std::env::temp_dir()).unwrap();
    file.write_all(pack).unwrap();
    PackData::File(file)
}

fn assert_objects_match_oids(repository: &Repository) {
    let cache = ObjectCache::new(1 << 20);
    for oid in repository.source.list_objects() {
        let object = ObjectReader::new(repository, &cache, CacheKey(0)).read_object(&oid).unwrap();
        assert_eq!(compute_oid(object.kind, &object.data), oid);
    }
}

#[test]
fn accepts_packs_from_git() {
    let origin = GitDirectory::generate_history(SHA1, 4, 120);
    for options in ["", "--delta-base-offset --no-reuse-delta --depth=200", "--window=0 --no-reuse-delta"] {
        let pack = origin.pipe_git(&format!("pack-objects -q --all --stdout {options}"), b"");
        let repository = Repository::new(SHA1);
        let limits = Limits { max_delta_depth: 4, ..Limits::default() };
        let indexed = index_pack(create_file_pack(&pack), &repository.get_reader(), &limits).unwrap();
        assert_eq!(indexed.manifest.entries.len(), origin.list_objects().len());
        assert!(indexed.manifest.prerequisites.is_empty());
        let mut depths = std::collections::HashMap::new();
        for entry in &indexed.manifest.entries {
            let depth = entry.header.delta.map_or(0, |delta| depths[&delta.base] + 1);
            assert!(depth <= 4 && depth == entry.header.delta.map_or(0, |delta| delta.depth));
            depths.insert(entry.oid, depth);
        }
        repository.source.insert_pack(&indexed).unwrap();
        assert_objects_match_oids(&repository);
    }
}

#[test]
fn reads_a_copy_size_of_zero_as_65536() {
    let (repository, base) = (Repository::new(SHA1), [b'a'; 0x10001]);
    let base_oid = repository.source.insert_object(Blob, &base).unwrap();
    let mut writer = PackWriter::new(SHA1);
    writer.add_ref_delta(
        &base_oid,
        &[DeltaEncoder::new(base.len(), 0x10000).into_bytes(), vec![0x80]].concat(),
    );
    let manifest = repository.store_pack(writer.finish_pack().unwrap()).unwrap();
    assert_eq!(manifest.entries[0].oid, compute_oid(Blob, &base[1..]));
}

#[test]
fn resolves_many_deltas_on_several_threads() {
    let mut writer = PackWriter::new(SHA1);
    for index in 0..6000 {
        let [base, target] =
            [0, 1].map(|version| format!("object {} version {version}", index % 5000).into_bytes());
        writer.add_ref_delta(&compute_oid(Blob, &base), &create_delta(&base, &target));
        writer.add_object(Blob, &base);
    }
    let repository = Repository::new(SHA1);
    assert_eq!(repository.store_pack(writer.finish_pack().unwrap()).unwrap().entries.len(), 10_000);
    assert_objects_match_oids(&repository);
}

#[test]
fn needs_only_the_parent_commit_for_a_typical_push() {
    let origin = GitDirectory::generate_history(SHA1, 5, 10);
    for options in ["--thin", "--window=0 --no-reuse-delta"] {
        let repository = Repository::new(SHA1);
        repository.store_pack(origin.pipe_git("pack-objects -q --revs --stdout", b"main~1\n")).unwrap();
        repository.take_lookup_count();
        let manifest = repository
            .store_pack(
                origin.pipe_git(&format!("pack-objects -q --revs --stdout {options}"), b"main\n^main~1\n"),
            )
            .unwrap();
        assert_eq!(manifest.prerequisites, [origin.resolve_name("main~1")], "options={options}");
        assert!(repository.take_lookup_count() <= manifest.entries.len(), "options={options}");
    }
}

#[test]
fn needs_only_the_parent_commit_for_a_few_links_or_a_delta_base() {
    let repository = Repository::new(SHA1);
    let (parent, _) = repository.commit_files(None, &[("a", "first"), ("b", "second")]);
    let [first, second, third] = ["first", "second", "third"].map(|text| compute_oid(Blob, text.as_bytes()));
    for entries in
        [&[(FileMode::FILE, "b", third)][..], &[(FileMode::FILE, "a", first), (FileMode::FILE, "b", third)]]
    {
        let (mut writer, tree) = (PackWriter::new(SHA1), create_tree(entries));
        let header = format!("tree {}\nparent {parent}\n", compute_oid(Tree, &tree));
        writer.add_object(
            Commit,
            format!("{header}author a <a> 0 +0000\ncommitter a <a> 0 +0000\n\nb\n").as_bytes(),
        );
        writer.add_object(Tree, &tree);
        writer.add_ref_delta(&second, &create_delta(b"second", b"third"));
        assert_eq!(repository.store_pack(writer.finish_pack().unwrap()).unwrap().prerequisites, [parent]);
    }
}

#[test]
fn bounds_delta_chains_across_pushes() {
    let repository = Repository::new(SHA1);
    let mut parent = None;
    let mut max_depth = 0;
    for index in 0..30 {
        let (commit, manifest) = repository.commit_files(parent, &[(&format!("d/f{index}"), "content")]);
        max_depth = manifest
            .entries
            .iter()
            .filter_map(|entry| Some(entry.header.delta?.depth))
            .fold(max_depth, u16::max);
        parent = Some(commit);
    }
    assert_eq!(max_depth, Limits::default().max_small_pack_delta_depth);
    assert_objects_match_oids(&repository);
}

#[test]
fn never_takes_a_cached_object_as_stored() {
    let repository = Repository::new(SHA1);
    let blob = repository.source.insert_object(Blob, b"").unwrap();
    let trees = ["a", "b", "c"].map(|name| create_tree(&[(FileMode::FILE, name, blob)]));
    let oids = trees.each_ref().map(|tree| compute_oid(Tree, tree));
    // Validation caches the tree, but it is not stored.
    repository.validate_pack(create_pack(&[(Tree, &trees[1])])).unwrap();
    assert!(matches!(repository.get_reader().read_object(&oids[1]), Err(Error::MissingObject { .. })));
    let mut writer = PackWriter::new(SHA1);
    writer.add_ref_delta(&oids[1], &create_delta(&trees[1], &trees[2]));
    assert!(
        matches!(repository.validate_pack(writer.finish_pack().unwrap()), Err(Error::MissingObject { oid }) if oid == oids[1])
    );

    // The cached base comes later in the pack, as a delta against a stored tree.
    repository.store_pack(create_pack(&[(Tree, &trees[0])])).unwrap();
    let mut writer = PackWriter::new(SHA1);
    writer.add_ref_delta(&oids[1], &create_delta(&trees[1], &trees[2]));
    writer.add_ref_delta(&oids[0], &create_delta(&trees[0], &trees[1]));
    let manifest = repository.store_pack(writer.finish_pack().unwrap()).unwrap();
    assert_eq!(manifest.entries.iter().map(|entry| entry.oid).collect::<Vec<_>>(), oids[1..]);
}

#[test]
fn breaks_delta_cycles_at_the_stored_object() {
    let repository = Repository::new(SHA1);
    let mut writer = PackWriter::new(SHA1);
    writer.add_ref_delta(&compute_oid(Blob, b"x"), &create_delta(b"x", b"y"));
    writer.add_ref_delta(&compute_oid(Blob, b"y"), &create_delta(b"y", b"x"));
    let pack = writer.finish_pack().unwrap();
    assert!(matches!(repository.validate_pack(pack.clone()), Err(Error::MissingObject { .. })));
    let stored = repository.source.insert_object(Blob, b"x").unwrap();
    let manifest = repository.store_pack(pack).unwrap();
    assert_eq!((manifest.entries.len(), manifest.prerequisites), (1, vec![stored]));
}

#[test]
fn checks_objects_and_links() {
    let repository = Repository::new(SHA1);
    let store_object = |kind, data: &[u8]| repository.source.insert_object(kind, data).unwrap();
    let (blob, tree, missing) =
        (store_object(Blob, b""), store_object(Tree, b""), compute_oid(Blob, b"missing"));
    let encode_entries = |entries: &[(&str, ObjectId)]| -> Vec<u8> {
        entries.iter().flat_map(|(text, oid)| [text.as_bytes(), b"\0", oid.as_slice()].concat()).collect()
    };
    let tree_case = |entries: &[(&str, ObjectId)], expected| (Tree, encode_entries(entries), expected);
    let gitmodules_case = |content: &str, expected| {
        tree_case(&[("100644 .gitmodules", store_object(Blob, content.as_bytes()))], expected)
    };
    let identities = "author A <a> 1 +051800\ncommitter broken\n";
    let cases = [
        tree_case(
            &[("100664 a.txt", blob), ("040000 a", tree), ("160000 b", missing), ("120000 c\\d", blob)],
            "ok",
        ),
        tree_case(&[("100644 a", missing)], "missing object"),
        tree_case(&[("100644 a", tree)], "is a tree, expected a blob"),
        tree_case(&[("100644 a", blob), ("40000 b", blob)], "expected a tree"),
        tree_case(&[("100644 b", blob), ("100644 a", blob)], "not in tree order"),
        tree_case(&[("100644 a", blob), ("100644 a", blob)], "duplicate entry"),
        tree_case(&[("100644 a", blob), ("100644 a.txt", blob), ("40000 a", tree)], "duplicate entry"),
        tree_case(&[("40000 ..", tree)], "Relative"),
        tree_case(&[("40000 .GiT", tree)], ".git name"),
        tree_case(&[("40000 git~1", tree)], ".git name"),
        tree_case(&[("40000 .g\u{200c}it", tree)], ".git name"),
        tree_case(&[("40000 a\\.git", tree)], ".git name"),
        tree_case(&[("100644 a/b", blob)], "separators"),
        tree_case(&[("100644 ", blob)], "empty"),
        tree_case(&[("644 a", blob)], "unknown mode"),
        tree_case(&[("120000 .gitmodules", blob)], "regular file"),
        gitmodules_case("[submodule \"a\"]\r\n path = a\r\n url = ../a.git # comment\r\n", "ok"),
        gitmodules_case("[submodule \"../a\"]\n path = a\n", "submodule name"),
        gitmodules_case("[Submodule \"a\"] URL = \"\"\\\n-u\n", "submodule url"),
        gitmodules_case("[submodule \"a\"]\n url = https://example.com/%0a\n", "submodule url"),
        gitmodules_case("[submodule \"a\"]\n update = !command\n", "submodule update"),
        (Commit, format!("tree {tree}\n{identities}unknown a\n b\n\nmessage").into(), "ok"),
        (Commit, format!("tree {blob}\n{identities}").into(), "expected a tree"),
        (Commit, format!("tree {tree}\nparent {missing}\n{identities}").into(), "missing object"),
        (Commit, format!("tree {tree}\nparent {tree}\n{identities}").into(), "expected a commit"),
        (Commit, format!("tree {tree}\n\nmessage").into(), "missing author"),
        (Tag, format!("object {blob}\ntype blob\ntag v1\n\nno tagger").into(), "ok"),
        (Tag, format!("object {blob}\ntype commit\ntag v1\n").into(), "expected a commit"),
    ];
    let base_tree = encode_entries(&[("100644 a", blob), ("100644 a.txt", blob), ("100644 b", blob)]);
    let base_oid = store_object(Tree, &base_tree);
    for (kind, data, expected) in cases {
        let mut packs = vec![create_pack(&[(kind, &data)])];
        if kind == Tree {
            let mut writer = PackWriter::new(SHA1);
            writer.add_ref_delta(&base_oid, &create_delta(&base_tree, &data));
            packs.push(writer.finish_pack().unwrap());
        }
        for pack in packs {
            let actual =
                repository.validate_pack(pack).map_or_else(|error| error.to_string(), |_| "ok".into());
            assert!(actual.contains(expected), "data={}, actual={actual}", data.escape_ascii());
        }
    }
}

#[test]
fn rejects_a_submodule_name_that_hides_a_key() {
    let content = b"[submodule \"a.url\0\"]\n\tkey = --option\n";
    let tree = create_tree(&[(FileMode::FILE, ".gitmodules", compute_oid(Blob, content))]);
    let result = Repository::new(SHA1).validate_pack(create_pack(&[(Tree, &tree[..]), (Blob, &content[..])]));
    let actual = result.map_or_else(|error| error.to_string(), |_| "ok".into());
    assert!(actual.contains("disallowed submodule name"), "actual={actual}");
}

#[test]
fn limits_the_depth_of_nested_tags() {
    let mut objects = vec![(Blob, b"content".to_vec())];
    let mut oids = vec![compute_oid(Blob, b"content")];
    for depth in 1..=1025 {
        let (oid, kind) = (oids[depth - 1], objects[depth - 1].0);
        let data = format!("object {oid}\ntype {kind}\ntag v{depth}\n\nmessage").into_bytes();
        oids.push(compute_oid(Tag, &data));
        objects.push((Tag, data));
    }
    let objects: Vec<_> = objects.iter().map(|(kind, data)| (*kind, &data[..])).collect();
    let repository = Repository::new(SHA1);
    repository.store_pack(create_pack(&objects)).unwrap();
    let reader = repository.get_reader();
    assert_eq!(reader.peel_object(&oids[1024]).unwrap().1.peeled, Some(oids[0]));
    let result = reader.peel_object(&oids[1025]);
    assert!(matches!(result, Err(Error::LimitExceeded { name: "max_tag_depth", .. })), "result={result:?}");
}

#[test]
fn enforces_limits() {
    let mut objects = vec![Vec::new()];
    for _ in 0..5 {
        objects.push(create_tree(&[(FileMode::TREE, "d", compute_oid(Tree, objects.last().unwrap()))]));
    }
    let mut objects: Vec<_> = objects.iter().map(|data| (Tree, &data[..])).collect();
    objects.push((Blob, b"12345"));
    let pack = create_pack(&objects);
    let exact = Limits {
        max_pack_size: pack.len() as u64,
        max_object_count: 7,
        max_blob_size: 5,
        max_tree_depth: 5,
        ..Limits::default()
    };
    let repository = Repository::new(SHA1);
    let validate_pack =
        |limits: &Limits| index_pack(PackData::Memory(pack.clone().into()), &repository.get_reader(), limits);
    validate_pack(&exact).unwrap();
    let cases = [
        ("max_pack_size", Limits { max_pack_size: exact.max_pack_size - 1, ..exact.clone() }),
        ("max_object_count", Limits { max_object_count: 6, ..exact.clone() }),
        ("max_inflated_size", Limits { max_inflated_size: 100, ..exact.clone() }),
        ("max_object_size", Limits { max_blob_size: 4, ..exact.clone() }),
        ("max_tree_depth", Limits { max_tree_depth: 4, ..exact.clone() }),
    ];
    for (expected, limits) in cases {
        assert!(
            matches!(validate_pack(&limits), Err(Error::LimitExceeded { name, .. }) if name == expected),
            "limit={expected}"
        );
    }
}

#[test]
fn stores_large_deltas_whole() {
    let base: Vec<u8> =
        (0..MAX_BUFFERED_OBJECT_SIZE as u32 / 4 + 1000).flat_map(|index| (index / 8).to_le_bytes()).collect();
    let repository = Repository::new(SHA1);
    let indexed = index_pack(
        create_file_pack(&create_pack(&[(Blob, &base)])),
        &repository.get_reader(),
        &Limits::default(),
    )
    .unwrap();
    repository.source.insert_pack(&indexed).unwrap();

    let mut delta = DeltaEncoder::new(base.len(), base.len() + 3);
    delta.insert_bytes(b"new");
    delta.copy_range(0, base.len());
    let mut writer = PackWriter::new(SHA1);
    writer.add_ref_delta(&indexed.manifest.entries[0].oid, &delta.into_bytes());
    let entry = repository.store_pack(writer.finish_pack().unwrap()).unwrap().entries[0];
    assert_eq!(entry.header.delta, None);
    let mut actual = Vec::new();
    repository.get_reader().stream_object(&entry.oid, &mut actual).unwrap();
    assert!(actual == [b"new", &base[..]].concat());
    assert_eq!(
        Repository::new(SHA1).store_pack(repository.generate_pack(&[entry.oid], &[])).unwrap().entries[0].oid,
        entry.oid
    );
}

#[test]
fn validates_a_history_with_lookups_in_proportion_to_its_length() {
    let origin = GitDirectory::init_repository(SHA1);
    for index in 0..100 {
        std::fs::create_dir(origin.join_path(&index.to_string())).unwrap();
        std::fs::write(origin.join_path(&format!("{index}/unchanged")), index.to_string()).unwrap();
    }
    origin.commit_file("file", "");
    let repository = Repository { cache: ObjectCache::new(100), ..Repository::new(SHA1) };
    repository.store_pack(origin.pipe_git("pack-objects -q --all --stdout", b"")).unwrap();
    (0..100).for_each(|index| origin.commit_file(&format!("{index}/new"), ""));
    repository.take_lookup_count();
    repository.store_pack(origin.pipe_git("pack-objects -q --revs --stdout", b"HEAD\n^HEAD~100\n")).unwrap();
    let lookup_count = repository.take_lookup_count();
    assert!(lookup_count < 500, "lookup_count={lookup_count}");
}

#[test]
fn reads_few_trees_of_a_long_history_for_its_external_links() {
    const COMMIT_COUNT: usize = 5000;
    let repository = Repository { cache: ObjectCache::new(100), ..Repository::new(SHA1) };
    let (root, _) = repository.commit_files(None, &[("directory/unchanged", "implied")]);
    let unrelated_blob = repository.source.insert_object(ObjectKind::Blob, b"unrelated").unwrap();
    let implied_blob = compute_oid(ObjectKind::Blob, b"implied");
    // Only the last commit links to the blob. Without a cache, each earlier one costs a lookup if it is compared.
    for (blob, expected_count, max_lookup_count) in
        [(implied_blob, 1, 20), (unrelated_blob, 2, COMMIT_COUNT / 2)]
    {
        let mut writer = PackWriter::new(SHA1);
        let mut add_object = |kind, data: &[u8]| {
            writer.add_object(kind, data);
            compute_oid(kind, data)
        };
        let empty_blob = add_object(ObjectKind::Blob, b"");
        let directory = add_object(ObjectKind::Tree, &create_tree(&[(FileMode::FILE, "moved", blob)]));
        (1..=COMMIT_COUNT).fold(root, |parent, number| {
            let tree = match number {
                COMMIT_COUNT => create_tree(&[(FileMode::TREE, "directory", directory)]),
                _ => create_tree(&[(FileMode::FILE, &number.to_string(), empty_blob)]),
            };
            let tree = add_object(ObjectKind::Tree, &tree);
            let commit =
                format!("tree {tree}\nparent {parent}\nauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n");
            add_object(ObjectKind::Commit, commit.as_bytes())
        });
        repository.take_lookup_count();
        let pack = repository.validate_pack(writer.finish_pack().unwrap()).unwrap();
        let lookup_count = repository.take_lookup_count();
        assert_eq!(pack.manifest.prerequisites.len(), expected_count);
        assert!(lookup_count < max_lookup_count, "lookup_count={lookup_count}");
    }
}

#[test]
fn reports_the_checksum_of_a_large_pack_before_its_other_defects() {
    let pack = create_pack(&[(ObjectKind::Blob, &(0..1 << 20).map(|_| rand::random()).collect::<Vec<u8>>())]);
    for index in [12, pack.len() - 1] {
        let mut damaged_pack = pack.clone();
        damaged_pack[index] ^= 1;
        let error = Repository::new(SHA1).validate_pack(damaged_pack).err().unwrap();
        assert!(error.to_string().contains("the trailer is not"), "index={index}, error={error}");
    }
}
