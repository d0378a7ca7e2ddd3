//! Full clones and peer packs of unpacked histories.

use refquorum_git::*;

use crate::peer::check_objects;
use crate::support::*;

/// Pushes each commit of `origin` as a thin pack of its own, and then the tags.
fn push_each_commit(origin: &GitDirectory) -> Repository {
    let repository = Repository::new(SHA1);
    let commits = origin.run_git("rev-list --reverse --topo-order --parents --branches");
    for revisions in commits.lines().map(|line| line.replace(' ', "\n^") + "\n") {
        let pack =
            origin.pipe_git("pack-objects -q --revs --thin --no-reuse-delta --stdout", revisions.as_bytes());
        repository.store_pack(pack).unwrap();
    }
    repository.store_pack(origin.pipe_git("pack-objects -q --all --stdout", b"")).unwrap();
    repository
}

#[test]
fn sends_exactly_the_reachable_objects() {
    let origin = GitDirectory::generate_history(SHA1, 6, 48);
    let imported = Repository::new(SHA1);
    imported.store_pack(origin.pipe_git("pack-objects -q --all --delta-base-offset --stdout", b"")).unwrap();
    for repository in [imported, push_each_commit(&origin)] {
        for names in ["main side nested tree-tag blob-tag", "side", "main~20", "tree-tag main~30:d2"] {
            let wants: Vec<_> = names.split(' ').map(|name| origin.resolve_name(name)).collect();
            for use_offset_deltas in [true, false] {
                let (reader, mut pack) = (repository.get_reader(), Vec::new());
                let options = PackOptions { use_offset_deltas, ..PackOptions::default() };
                write_pack(&reader, &wants, &[], &options, &mut pack).unwrap();
                origin.check_full_pack(names, &pack);

                let (replica, mut pack) = (Repository::new(SHA1), Vec::new());
                write_peer_pack(&reader, &wants, &[], true, &mut pack).unwrap();
                let pack = read_peer_pack(&pack[..], usize::MAX, &std::env::temp_dir()).unwrap();
                replica.source.insert_pack(&pack).unwrap();
                check_objects(&replica, SHA1, &origin, names);
            }
        }
    }
}

#[test]
fn is_as_small_as_the_pack_of_git() {
    let origin = GitDirectory::generate_history(SHA1, 7, 150);
    let expected = origin.pipe_git("pack-objects -q --revs --delta-base-offset --stdout", b"main\n");
    let (wants, imported) = ([origin.resolve_name("main")], Repository::new(SHA1));
    imported.store_pack(expected.clone()).unwrap();
    for (index, repository) in [&imported, &push_each_commit(&origin)].into_iter().enumerate() {
        let size = repository.generate_pack(&wants, &[]).len();
        assert!(size <= expected.len() * 6 / 5, "index={index}, size={size}, expected={}", expected.len());
    }
}
