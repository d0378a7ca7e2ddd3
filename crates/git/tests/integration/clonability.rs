//! Accepted implies clonable by stock Git and copyable by a peer: differential fuzzing against the `git` binary.
//!
//! `FUZZ_SCALE` multiplies the number of seeds of each test.

use std::io::Read;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use refquorum_git::ObjectKind::{Blob, Commit, Tag, Tree};
use refquorum_git::delta::create_delta;
use refquorum_git::object::{FileMode, encode_commit};
use refquorum_git::*;
use refquorum_types::{ObjectId, RefName};

use crate::server::Server;
use crate::support::*;

/// The defects that `docs/git-compatibility.md` lists as accepted.
const ACCEPTED_DEFECTS: &str = "zeroPaddedFilemode badTimezone badDate badDateOverflow badEmail badName \
    missingEmail missingNameBeforeEmail missingSpaceBeforeDate missingSpaceBeforeEmail zeroPaddedDate \
    multipleAuthors";

fn iterate_seeds(count: u64) -> impl Iterator<Item = (u64, StdRng)> {
    let scale: u64 = std::env::var("FUZZ_SCALE").map_or(1, |scale| scale.parse().unwrap());
    (0..count * scale).map(|seed| (seed, StdRng::seed_from_u64(seed)))
}

fn compute_oid(kind: ObjectKind, data: &[u8]) -> ObjectId {
    hash_object(SHA1, kind, data).unwrap()
}

/// Returns one of the `|`-separated `alternatives`.
fn choose_token(random: &mut StdRng, alternatives: &[u8]) -> Vec<u8> {
    alternatives.split(|byte| *byte == b'|').collect::<Vec<_>>().choose(random).unwrap().to_vec()
}

/// Replaces up to two short ranges of `data` by one of `tokens`, and rarely truncates it.
fn mutate_text(random: &mut StdRng, mut data: Vec<u8>, tokens: &[u8]) -> Vec<u8> {
    for _ in 0..random.random_range(0..3) {
        let start = random.random_range(0..=data.len() * 4 / 3).min(data.len());
        let end = (start + [0, 0, 1, 2].choose(random).unwrap()).min(data.len());
        data.splice(start..end, choose_token(random, tokens));
    }
    data.truncate(random.random_range(0..=10 * data.len()));
    data
}

fn generate_special_content(random: &mut StdRng) -> Vec<u8> {
    if random.random_bool(0.2) {
        return mutate_text(random, vec![b'a'; 2047], b"a|\n|\0|\r");
    }
    let url = choose_token(
        random,
        b"https://u:p@host:443/a/../b?c#d|http::ftp://[::1]/./a|ftp://h/..x|../../a|git://h/a|h:a|x-a|x!a",
    );
    let url =
        mutate_text(random, url, b"|%|%0A|%2e|/..|/|:|@|0|99999| |\t|\x0c|\0|\xff|\"|\\n|\\\n|]|-|#|?|+|\r");
    let section = choose_token(random, b"[submodule \"a\"]\n|[submodule \"a/..x\"]|[submodule.a]\r\n");
    let prefix = [section, choose_token(random, b"url = |url=|\tURL = |path = |update = ")].concat();
    let tokens = b"|..|\\|\"| |\n|\0|\xff|\xef\xbb\xbf|\x0c|\r|.|;";
    let prefix = if random.random_bool(0.3) { mutate_text(random, prefix, tokens) } else { prefix };
    [prefix, url, choose_token(random, b"\n|| \n| ; comment\n")].concat()
}

/// Returns objects that are valid or nearly so. The last one is the root.
fn generate_objects(random: &mut StdRng) -> Vec<(ObjectKind, Vec<u8>)> {
    let content = generate_special_content(random);
    let (blob, tree) = (compute_oid(Blob, &content), compute_oid(Tree, b""));
    let (identity, tokens) = ("A <a> 1 +0000", b"|\n|\0| |<|>|0|A|\n\n|gpgsig a\n b|author B <b> 2 +0000\n");
    let root = match random.random_range(0..6) {
        0 => {
            let text = format!("tree {tree}\nauthor {identity}\ncommitter {identity}\nkey value\n\nmessage");
            (Commit, mutate_text(random, text.into(), tokens))
        }
        1 => {
            let suffix = choose_token(random, format!("\n|v\n|v\ntagger {identity}\n\nmessage").as_bytes());
            let text = [format!("object {blob}\ntype blob\ntag ").into(), suffix].concat();
            (Tag, mutate_text(random, text, tokens))
        }
        2 | 3 => (Tree, create_tree(&[(FileMode::FILE, ".gitmodules", blob)])),
        _ => {
            let mut data = Vec::new();
            for _ in 0..*[1, 1, 2, 3].choose(random).unwrap() {
                let mode =
                    choose_token(random, b"100644|100644|100664|120000|160000|40000|040000|40755|1100644");
                let name = choose_token(
                    random,
                    b"a|a|a.b|.|.git|git~1|.gitmodules|.gitattributes|GITMOD~1|gitatt~4|gi7eba~9|gi7d2~10|~1000000|.gitignore",
                );
                let name =
                    mutate_text(random, name, b"|.| |:|\\|/|a|5|\xe2\x80\x8c|\xef\xbf\xbf|\xff|\xc3\xa9");
                let oid = if mode.len() == 5 || mode[0] == b'0' { tree } else { blob };
                let oid = if random.random_bool(0.05) { ObjectId::from([0; 20]) } else { oid };
                data.extend([&mode[..], b" ", &name, b"\0", oid.as_slice()].concat());
            }
            (Tree, data)
        }
    };
    vec![(Blob, content), (Tree, Vec::new()), root]
}

#[test]
fn accepts_only_objects_that_pass_strict_fsck() {
    let options: Vec<_> = ACCEPTED_DEFECTS.split_whitespace().map(|name| format!("{name}=ignore")).collect();
    let arguments = format!("index-pack --stdin --strict={}", options.join(","));
    for (seed, mut random) in iterate_seeds(4) {
        let (repository, mut roots) = (Repository::new(SHA1), Vec::new());
        for _ in 0..5000 {
            let objects = generate_objects(&mut random);
            let objects: Vec<_> = objects.iter().map(|(kind, data)| (*kind, &data[..])).collect();
            if repository.store_pack(create_pack(&objects)).is_ok() {
                roots.push(compute_oid(objects[2].0, objects[2].1));
            }
        }
        assert!((1500..4000).contains(&roots.len()), "seed={seed}, accepted_count={}", roots.len());
        let pack = repository.generate_pack(&roots, &[]);
        let output = GitDirectory::init_repository(SHA1).try_git(&arguments, &pack);
        let stderr = String::from_utf8_lossy(&output.stderr);
        let errors: Vec<_> = stderr.lines().filter(|line| !line.starts_with("warning")).collect();
        let oids = errors.iter().flat_map(|line| line.split([' ', ':'])).filter_map(|word| word.parse().ok());
        let read_object = |oid| repository.get_reader().read_object(&oid).ok();
        let objects: Vec<_> = oids.filter_map(read_object).collect();
        assert!(output.status.success(), "seed={seed}, errors={errors:?}, objects={objects:?}");
    }
}

/// Stored streams are served verbatim, so the inflater must accept no stream that zlib rejects.
#[test]
fn accepts_only_streams_that_zlib_inflates() {
    for (seed, mut random) in iterate_seeds(60) {
        let alphabet_size = random.random_range(1..40);
        let content: Vec<u8> =
            (0..random.random_range(0..400)).map(|_| random.random_range(0..alphabet_size)).collect();
        let (level, mut original) = (flate2::Compression::new(random.random_range(0..10)), Vec::new());
        flate2::read::ZlibEncoder::new(&content[..], level).read_to_end(&mut original).unwrap();
        for _ in 0..2000 {
            let mut stream = original.clone();
            for _ in 0..random.random_range(1..4) {
                let end = *[original.len(), original.len().min(24)].choose(&mut random).unwrap();
                stream[random.random_range(0..end)] ^= 1 << random.random_range(0..8);
            }
            if let Some((data, length)) = pack::inflate_bytes(&stream, content.len() as u64) {
                let (mut decoder, mut expected) =
                    (flate2::bufread::ZlibDecoder::new(&stream[..]), Vec::new());
                let result = decoder.read_to_end(&mut expected);
                assert!(result.is_ok(), "seed={seed}, result={result:?}, stream={stream:x?}");
                assert_eq!((data, length as u64), (expected, decoder.total_in()), "seed={seed}");
            }
        }
    }
}

/// Objects of one kind, which a pack encodes whole or as deltas against each other.
struct ObjectPool {
    kind: ObjectKind,
    objects: Vec<Vec<u8>>,
}

impl ObjectPool {
    fn add_object(&mut self, random: &mut StdRng, writer: &mut PackWriter, data: Vec<u8>) -> ObjectId {
        match self.objects.choose(random).filter(|base| **base != data && random.random_bool(0.8)) {
            Some(base) => writer.add_ref_delta(&compute_oid(self.kind, base), &create_delta(base, &data)),
            None => writer.add_object(self.kind, &data),
        };
        let oid = compute_oid(self.kind, &data);
        self.objects.push(data);
        oid
    }
}

fn add_commit(writer: &mut PackWriter, tree: ObjectId, parent: Option<ObjectId>) -> ObjectId {
    let data =
        encode_commit(&tree, parent.as_slice(), &create_signature(), &create_signature(), b"message\n");
    writer.add_object(Commit, &data);
    compute_oid(Commit, &data)
}

fn set_ref(server: &Server, name: &str, oid: ObjectId) {
    let target = server.repository.get_reader().peel_object(&oid).unwrap().1;
    server.repository.refs.write().insert(name.into(), target);
}

/// Copies what `tip` reaches with each kind of peer pack, and checks that Git accepts a pack from each copy.
fn check_peer_copies(source: &Repository, tip: ObjectId) {
    let (mut listed_pack, mut scanned_pack) = (Vec::new(), Vec::new());
    write_peer_pack(&source.get_reader(), &[tip], &[], false, &mut listed_pack).unwrap();
    write_scanned_peer_pack(&source.get_reader(), &[tip], &mut scanned_pack).unwrap();
    for pack in [listed_pack, scanned_pack] {
        let replica = Repository::new(SHA1);
        replica.source.insert_pack(&read_peer_pack(&pack[..], usize::MAX, "".as_ref()).unwrap()).unwrap();
        let pack = replica.generate_pack(&[tip], &[]);
        GitDirectory::init_repository(SHA1).pipe_git("index-pack --stdin --strict", &pack);
    }
}

/// The pushes nest and move earlier trees, repeat objects, and choose delta bases at random.
#[test]
fn accepts_exactly_the_pushes_within_the_total_tree_depth() {
    const MAX_DEPTH: u32 = 6;
    let limits = Limits { max_tree_depth: MAX_DEPTH, ..Limits::default() };
    for (seed, mut random) in iterate_seeds(12) {
        let (server, random) = (Server::start_server(SHA1), &mut random);
        let [mut blobs, mut trees] = [Blob, Tree].map(|kind| ObjectPool { kind, objects: Vec::new() });
        let (mut heights, mut tip, mut rejected_count) = (Vec::<(ObjectId, u32)>::new(), None, 0);
        for push_index in 0..150 {
            let (mut writer, blob_count, tree_count) =
                (PackWriter::new(SHA1), blobs.objects.len(), heights.len());
            for _ in 0..random.random_range(1..6) {
                let content = vec![b'a'; random.random_range(0..30)];
                let blob = blobs.add_object(random, &mut writer, content);
                let mut entries =
                    Vec::from_iter(random.random_bool(0.8).then_some((FileMode::FILE, "f", blob)));
                let mut height = 0;
                for (name, candidate_count) in [("a", 3), ("b", 20)] {
                    let candidates = &heights[heights.len().saturating_sub(candidate_count)..];
                    if let Some((oid, subtree_height)) =
                        candidates.choose(random).filter(|_| random.random_bool(0.6))
                    {
                        entries.push((FileMode::TREE, name, *oid));
                        height = height.max(subtree_height + 1);
                    }
                }
                heights.push((trees.add_object(random, &mut writer, create_tree(&entries)), height));
            }
            let commit = add_commit(&mut writer, heights.last().unwrap().0, tip);
            let pack = PackData::Memory(writer.finish_pack().unwrap().into());
            let is_valid = heights.iter().all(|(_, height)| *height <= MAX_DEPTH);
            match index_pack(pack, &server.repository.get_reader(), &limits) {
                Ok(pack) if is_valid => {
                    server.repository.source.insert_pack(&pack).unwrap();
                    tip = Some(commit);
                }
                Err(Error::LimitExceeded { name: "max_tree_depth", .. }) if !is_valid => {
                    blobs.objects.truncate(blob_count);
                    trees.objects.truncate(tree_count);
                    heights.truncate(tree_count);
                    rejected_count += 1;
                }
                result => {
                    panic!("seed={seed}, push_index={push_index}, is_valid={is_valid}: {:?}", result.err())
                }
            }
        }
        assert!((1..140).contains(&rejected_count), "seed={seed}, rejected_count={rejected_count}");
        set_ref(&server, "refs/heads/main", tip.unwrap());
        GitDirectory::new().run_git(&format!("-c core.maxTreeDepth={MAX_DEPTH} clone -q {} .", server.url));
        check_peer_copies(&server.repository, tip.unwrap());
    }
}

#[test]
fn reads_no_unchanged_subtree_for_the_depth_check() {
    let repository = Repository::new(SHA1);
    let paths: Vec<_> = (0..200).map(|index| format!("large/{index}/{index}")).collect();
    let (parent, _) =
        repository.commit_files(None, &Vec::from_iter(paths.iter().map(|path| (&path[..], ""))));
    let (_, subtree) = repository.get_reader().find_path(&parent, b"large").unwrap().unwrap();
    let (mut writer, root) = (PackWriter::new(SHA1), create_tree(&[(FileMode::TREE, "renamed", subtree)]));
    writer.add_object(Tree, &root);
    add_commit(&mut writer, compute_oid(Tree, &root), Some(parent));
    repository.cache.remove_repository(CacheKey(1)).unwrap();
    repository.take_lookup_count();
    repository.validate_pack(writer.finish_pack().unwrap()).unwrap();
    assert_eq!(repository.take_lookup_count(), 2, "the parent and its root tree, which implies the subtree");
}

#[test]
fn accepts_only_ref_names_that_a_clone_stores() {
    for (_, mut random) in iterate_seeds(2) {
        let server = Server::start_server(SHA1);
        let (tip, _) = server.repository.commit_files(None, &[("file", "")]);
        let mut names = vec![RefName::from_trusted("refs/heads/main")];
        let suffixes = format!("a|HEAD|HEAD/a|a.loc|@|{0}|{0}/a", "a".repeat(250));
        for _ in 0..400 {
            let suffix = choose_token(&mut random, suffixes.as_bytes());
            let suffix = mutate_text(&mut random, suffix, b"|a|k|.|/|@|{|-|\\|*|\x7f|\xc3\xa9|\"|^");
            let name = [choose_token(&mut random, b"refs/heads/|refs/tags/|refs/pull/"), suffix].concat();
            let name = RefName::parse_bytes(&name).ok().filter(|name| name.check_clonable().is_ok());
            names.extend(name.filter(|name| !names.iter().any(|other| other.overlaps_name(name))));
        }
        names.iter().for_each(|name| set_ref(&server, name.as_str(), tip));
        GitDirectory::new().run_git(&format!("clone -q {} .", server.url));
        // Unlike a clone, a fetch writes one file per ref.
        let mirror = GitDirectory::new();
        mirror.run_git("init -q --bare");
        mirror.run_git(&format!("fetch -q {} refs/*:refs/*", server.url));
        assert_eq!(mirror.run_git("for-each-ref").lines().count(), names.len());
    }
}

fn measure_max_depth(repository: &Repository) -> usize {
    let find_base = |oid: &ObjectId| Some(repository.source.find_entry(oid).unwrap()?.header.delta?.base);
    let measure_depth = |oid| std::iter::successors(find_base(&oid), find_base).count();
    repository.source.list_objects().into_iter().map(measure_depth).max().unwrap()
}

#[test]
fn bounds_the_real_delta_depth_despite_duplicates() {
    let create_content = |index: usize| format!("version {index}").into_bytes();
    for splits_packs in [false, true] {
        let (repository, mut writer) = (Repository::new(SHA1), PackWriter::new(SHA1));
        let mut root_offset = writer.add_object(Blob, &create_content(0));
        let segments = (0..40).map(|index| {
            if splits_packs { 3 * index..3 * index + 3 } else { 49 * (39 - index)..49 * (40 - index) }
        });
        for segment in segments {
            // The first object of each segment repeats the last of another as a delta of depth 1.
            let (mut base, mut offset) = (create_content(0), root_offset);
            for content in (segment.start..=segment.end).map(|index| create_content(index + 1)) {
                offset = writer.add_offset_delta(offset, &create_delta(&base, &content));
                base = content;
            }
            if splits_packs {
                let pack = std::mem::replace(&mut writer, PackWriter::new(SHA1)).finish_pack();
                repository.store_pack(pack.unwrap()).unwrap();
                root_offset = writer.add_object(Blob, &create_content(0));
            }
        }
        repository.store_pack(writer.finish_pack().unwrap()).unwrap();
        let depth = measure_max_depth(&repository);
        assert!(depth <= 50, "splits_packs={splits_packs}, depth={depth}");
    }
}
