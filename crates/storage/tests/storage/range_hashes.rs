//! The hashes of ranges of repositories.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_storage::{RepositoryRange, StateBatch, Storage};
use refquorum_types::{GroupId, RepositoryId, RepositoryKey, RepositoryName};

use crate::fixture::*;
use crate::recovery::crash_when_idle;

const GROUP: GroupId = GroupId(0);
const PREFIXES: &[&[u8]] = &[b"v"];

fn list_repositories() -> Vec<RepositoryId> {
    let keys = ["a/b", "a/c", "b/a"]
        .map(|name| RepositoryKey::CatalogEntry(RepositoryName::parse_str(name).unwrap()));
    let entries = keys.map(|key| RepositoryId { group: GROUP, key });
    [RepositoryId::SYSTEM]
        .into_iter()
        .chain(entries)
        .chain([0, 1, 255].map(|serial| create_repository_id(0, serial)))
        .collect()
}

fn change_state(storage: &Storage, random: &mut StdRng) {
    let (mut batch, repositories) = (StateBatch::new(), list_repositories());
    let key = [b"vr"[random.random_range(0..2)], random.random_range(0..2)];
    match random.random_range(0..3) {
        0 => batch.put_key(&key, &[random.random_range(0..2)]),
        1 => batch.delete_key(&key),
        _ => batch.set_digest(random.random_range(0..3)),
    }
    storage.append_batch(&repositories[random.random_range(0..repositories.len())], batch);
}

#[test]
fn differ_exactly_in_the_ranges_whose_summaries_differ() {
    let (mut fixtures, random) =
        ([(); 2].map(|()| Fixture::with_checkpoints()), &mut StdRng::seed_from_u64(1));
    fixtures.iter_mut().for_each(|fixture| fixture.options.summarized_key_prefixes = PREFIXES);
    let (storages, mut equal_count) = (fixtures.each_ref().map(Fixture::open_storage), 0);
    for _ in 0..100 {
        for storage in &storages {
            (0..random.random_range(0..20)).for_each(|_| change_state(storage, random));
            if random.random_bool(0.2) {
                storage.remove_group(GROUP).unwrap();
            }
            index_all_records(storage);
        }
        for range in list_repositories().iter().map(RepositoryRange::from_repository) {
            let [first, second] = storages.each_ref().map(|storage| {
                let summaries =
                    storage.summarize_ranges(GROUP, &[range], None, usize::MAX).unwrap().into_iter();
                let summaries = summaries
                    .map(|summary| (summary.repository, summary.entries, summary.digest.unwrap_or(0)));
                let summaries = summaries.filter(|(_, entries, digest)| !entries.is_empty() || *digest != 0);
                (storage.list_range_hashes(GROUP).unwrap().get(&range).copied(), Vec::from_iter(summaries))
            });
            assert_eq!(first.0 == second.0, first.1 == second.1, "first={first:?}, second={second:?}");
            equal_count += usize::from(first.0.is_some() && first.0 == second.0);
        }
    }
    assert!(equal_count > 0);
}

#[test]
fn are_computed_for_a_storage_that_lacks_them_and_page_like_a_scan_of_the_group() {
    let (mut fixture, random) = (Fixture::new(), &mut StdRng::seed_from_u64(1));
    fixture.options.summarized_key_prefixes = PREFIXES;
    let storage = fixture.open_storage();
    (0..300).for_each(|_| change_state(&storage, random));
    let mut copy = crash_when_idle(&fixture, &storage);
    drop(copy.open_storage());
    copy.options.summarized_key_prefixes = PREFIXES;
    let hashes = copy.open_storage().list_range_hashes(GROUP).unwrap();
    assert_eq!((hashes.len(), &hashes), (6, &storage.list_range_hashes(GROUP).unwrap()));

    let ranges = Vec::from_iter(hashes.into_keys());
    for start_after in list_repositories().iter().map(Some).chain([None]) {
        let expected = storage.summarize_repositories(GROUP, start_after, 3, PREFIXES).unwrap();
        assert_eq!(storage.summarize_ranges(GROUP, &ranges, start_after, 3).unwrap(), expected);
    }
}
