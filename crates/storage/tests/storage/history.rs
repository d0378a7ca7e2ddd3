//! The commit graph and the fetches from segments, against a naive model of random histories.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use refquorum_git::{
    CacheKey, CommitGraph, EntrySource, Limits, MemorySource, ObjectCache, ObjectKind, ObjectReader,
    PackData, PackOptions, index_pack, pack::read_pack_header, write_pack,
};
use refquorum_storage::ObjectStore;
use refquorum_types::ObjectId;

use crate::fixture::*;
use crate::model::*;

/// Each commit with its ancestors, which include itself.
type Ancestors = BTreeMap<ObjectId, BTreeSet<ObjectId>>;

/// Commit times are random. Branch 0 is the default branch, and its last commits stay unpacked.
fn generate_history(store: &ObjectStore, random: &mut StdRng) -> Ancestors {
    let (mut branches, mut ancestors) = (vec![Revision::default(); 4], Ancestors::new());
    for step in 0..240 {
        let index = random.random_range(0..6) % branches.len();
        let mut parents = Vec::from_iter(branches[index].commit);
        while random.random_ratio(1, 4) {
            let other = branches.choose(random).unwrap().commit.filter(|other| !parents.contains(other));
            parents.extend(other);
            let rotation = usize::from(random.random_ratio(1, 4)).min(parents.len());
            parents.rotate_left(rotation);
        }
        let base = if parents.is_empty() { &Revision::default() } else { &branches[index] };
        branches[index] = base.push_commit(store, &parents, random).unwrap().0;
        let oid = branches[index].get_oid();
        ancestors.insert(
            oid,
            parents.iter().flat_map(|parent| &ancestors[parent]).chain([&oid]).copied().collect(),
        );
        if step < 200 && random.random_ratio(1, 12) {
            store.pack_objects(branches[0].to_default_branch()).unwrap();
        }
    }
    assert!(store.get_packed_history().unwrap().unwrap().get_segments().len() > 2);
    ancestors
}

#[test]
fn examines_a_repository_again_after_its_history_went_into_a_branch_pack() {
    let mut fixture = Fixture::with_small_packs();
    fixture.options.packing.delay = Duration::from_secs(60);
    let storage = fixture.open_storage();
    let store = storage.open_objects(&REPOSITORY);
    let main = Revision::default().push_commits(&store, 30, &mut StdRng::seed_from_u64(1));
    index_all_records(&storage);
    store.run_due_packing(None).unwrap();
    assert!(!store.offer_packs().unwrap().is_empty());
    wait_until("packing is due before its delay", || storage.list_due_packings() == [REPOSITORY]);
    store.run_due_packing(main.to_default_branch()).unwrap();
    assert_eq!(check_segments(&store).last(), main.commit.as_ref());
}

#[test]
fn requests_packing_at_a_clone_after_a_restart() {
    let fixture = Fixture::with_small_packs();
    let main = Revision::default().push_commits(
        &fixture.open_storage().open_objects(&REPOSITORY),
        10,
        &mut StdRng::seed_from_u64(1),
    );
    let (storage, cache) = (fixture.open_storage(), ObjectCache::new(1 << 20));
    let store = storage.open_objects(&REPOSITORY);
    assert_eq!(storage.list_due_packings(), []);
    let reader = ObjectReader::new(&*store, &cache, CacheKey(0));
    write_pack(&reader, &[main.get_oid()], &[], &PackOptions::THIN, &mut Vec::new()).unwrap();
    assert_eq!(storage.list_due_packings(), [REPOSITORY]);
}

#[test]
fn finds_ancestors_and_merge_bases() {
    for seed in 0..4 {
        let (fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(seed));
        let storage = fixture.open_storage();
        let (store, cache) = (storage.open_objects(&REPOSITORY), ObjectCache::new(1 << 20));
        let ancestors = generate_history(&store, random);
        let (reader, commits) =
            (ObjectReader::new(&*store, &cache, CacheKey(0)), Vec::from_iter(ancestors.keys()));
        for _ in 0..300 {
            let [left, right] = [(); 2].map(|()| *commits.choose(random).unwrap());
            let (context, mut graph) = (format!("seed={seed}, {left}, {right}"), CommitGraph::new(&reader));
            assert_eq!(graph.is_ancestor(left, right).unwrap(), ancestors[right].contains(left), "{context}");
            let common = &ancestors[left] & &ancestors[right];
            let is_base = |oid: &&ObjectId| {
                common.iter().all(|other| other == *oid || !ancestors[other].contains(*oid))
            };
            let mut bases = graph.find_merge_bases(left, right).unwrap();
            bases.sort();
            assert_eq!(bases, Vec::from_iter(common.iter().filter(is_base).copied()), "{context}");
            let mut log: Vec<_> = graph.iterate_history(left).map(Result::unwrap).collect();
            let mut walk = graph.iterate_history(left);
            let index = random.random_range(0..log.len());
            walk.nth(index);
            let (tip, skipped_count) = walk.get_resumption();
            let rest = graph.iterate_history(&tip).skip(skipped_count).map(Result::unwrap);
            assert!(rest.eq(log[index..].iter().copied()), "{context}");
            log.sort();
            assert!(log.iter().eq(&ancestors[left]), "{context}");
            let mut walk = graph.iterate_history(left);
            walk.exclude_history(right).unwrap();
            assert_eq!(
                BTreeSet::from_iter(walk.map(Result::unwrap)),
                &ancestors[left] - &ancestors[right],
                "{context}"
            );
        }
    }
}

#[test]
fn sends_packs_that_complete_the_receiver() {
    for seed in 0..3 {
        let (fixture, random) = (Fixture::with_small_packs(), &mut StdRng::seed_from_u64(seed));
        let storage = fixture.open_storage();
        let (store, cache) = (storage.open_objects(&REPOSITORY), ObjectCache::new(8 << 20));
        let commits = Vec::from_iter(generate_history(&store, random).into_keys());
        let (reader, history) =
            (ObjectReader::new(&*store, &cache, CacheKey(0)), store.get_packed_history().unwrap().unwrap());
        for round in 0..30 {
            let [wants, haves] = [1 + round % 2, round % 3]
                .map(|count| Vec::from_iter(commits.sample(random, count).copied()));
            let context = format!("seed={seed}, wants={wants:?}, haves={haves:?}");
            let (receiver, receiver_cache) =
                (MemorySource::new(store.get_object_format()), ObjectCache::new(1 << 20));
            let (old_objects, expected_objects) =
                (read_closure(&store, &haves), read_closure(&store, &wants));
            for oid in old_objects.keys() {
                let object = reader.read_object(oid).unwrap();
                receiver.insert_object(object.kind, &object.data).unwrap();
            }
            let mut pack = Vec::new();
            write_pack(&reader, &wants, &haves, &PackOptions::THIN, &mut pack).unwrap();
            let object_count = read_pack_header(&mut &pack[..]).unwrap() as usize;
            let receiver_reader = ObjectReader::new(&receiver, &receiver_cache, CacheKey(0));
            let pack = index_pack(PackData::Memory(pack.into()), &receiver_reader, &Limits::default())
                .expect(&context);
            let sent: BTreeSet<_> = pack.manifest.entries.iter().map(|entry| entry.oid).collect();
            assert!(sent.iter().all(|oid| expected_objects.contains_key(oid)), "{context}");
            assert!(
                expected_objects.keys().all(|oid| sent.contains(oid) || old_objects.contains_key(oid)),
                "{context}"
            );
            assert!(!haves.is_empty() || object_count == expected_objects.len(), "{context}");
            // Only a short walk can select a packed commit that the receiver has.
            let is_redundant = |oid: &&ObjectId| {
                old_objects.get(*oid) == Some(&ObjectKind::Commit)
                    && history.find_entry(oid).unwrap().is_some()
            };
            assert!(sent.iter().filter(is_redundant).count() <= 16 * wants.len(), "{context}");
        }
        fixture.assert_healthy();
    }
}
