//! Deleted refs stop counting towards `max_refs_size`.

use std::ops::Range;

use crate::harness::*;

#[test]
fn deletion_of_a_few_percent_of_the_refs_lifts_max_refs_size() {
    let cluster = TestCluster::start_private(&["--set", "limits.max_refs_size=8MiB"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let update_refs = |indexes: Range<usize>, old_oid, new_oid| {
        let names: Vec<_> = indexes.map(|index| format!("refs/a/{index:0120}")).collect();
        let updates: Vec<_> = names.iter().map(|name| (name.as_str(), old_oid, new_oid)).collect();
        remote.update_refs(EAST_1, &updates).status
    };
    // About 42,000 refs fit, so the deleted ones are less than a sixteenth of them.
    assert_eq!(update_refs(0..2100, None, Some(&*oid)), 200);
    let mut ref_count = 2100;
    let mut create_refs = |batch_length| {
        ref_count += batch_length;
        update_refs(ref_count - batch_length..ref_count, None, Some(&*oid))
    };
    for batch_length in [5000, 500] {
        wait_until("the refs exceed max_refs_size", || create_refs(batch_length) == 422);
    }
    wait_until("the refs are deleted", || [200, 409].contains(&update_refs(0..2100, Some(&*oid), None)));
    wait_until("a creation succeeds", || create_refs(500) == 200);
}
