//! Pushes that Git sends again after a lost response. `idempotency.rs` has the cases with one ref.

use serde_json::json;

use crate::harness::*;

const UNKNOWN_OUTCOME: &str = "outcome unknown";
const BRANCH: &str = "refs/heads/work";
const FIRST_BRANCH: &str = "refs/heads/first";
const SECOND_BRANCH: &str = "refs/heads/second";

/// A repository whose `main` has the last of three commits, and a token for its branches.
struct Fixture<'a> {
    admin: Remote<'a>,
    agent: Remote<'a>,
    oids: [String; 3],
    pack: Vec<u8>,
}

impl<'a> Fixture<'a> {
    fn new(cluster: &'a TestCluster) -> Self {
        let (admin, local) = (cluster.create_remote(), GitRepository::create_empty());
        let oids = ["0", "1", "2"].map(|content| local.commit_file("file", content));
        local.run_git(&["push", &admin.get_url(EAST_1), "main"]);
        let agent = admin.issue_token(&["refs/heads/*"], 600);
        Self { admin, agent, oids, pack: local.create_pack(&["main"]) }
    }

    fn get_oids(&self) -> [Option<&str>; 3] {
        self.oids.each_ref().map(|oid| Some(oid.as_str()))
    }

    fn send_push(&self, node_name: &str, updates: &[RefUpdate]) -> String {
        self.agent.send_raw_push(node_name, "agent=git/2", updates, &self.pack)
    }

    fn update_ref(&self, name: &str, old_oid: Option<&str>, new_oid: Option<&str>) {
        self.admin.update_refs(EAST_1, &[(name, old_oid, new_oid)]).expect_status(200);
    }
}

#[test]
fn checks_the_refs_behind_one_that_has_lost_a_race() {
    let cluster = TestCluster::get_shared();
    let fixture = Fixture::new(&cluster);
    let [base, other, oid] = fixture.get_oids();
    fixture.update_ref(FIRST_BRANCH, None, other);
    fixture.update_ref(SECOND_BRANCH, None, base);
    let updates = [FIRST_BRANCH, SECOND_BRANCH].map(|name| (name, base, oid));
    assert_contains(&fixture.send_push(EAST_1, &updates), &format!("ok {SECOND_BRANCH}"));
    assert_contains(&fixture.send_push(WEST_1, &updates), UNKNOWN_OUTCOME);
    fixture.update_ref(FIRST_BRANCH, other, base);
    fixture.update_ref(SECOND_BRANCH, oid, base);
    assert_contains(&fixture.send_push(WEST_1, &updates), UNKNOWN_OUTCOME);
    assert_eq!(fixture.admin.read_ref(EAST_1, SECOND_BRANCH).as_deref(), base);
}

#[test]
fn reports_a_name_conflict_or_a_write_rule_only_for_a_new_push() {
    let cluster = TestCluster::get_shared();
    let fixture = Fixture::new(&cluster);
    let [_, _, oid] = fixture.get_oids();
    let updates = [(FIRST_BRANCH, None, oid)];
    assert_contains(&fixture.send_push(EAST_1, &updates), &format!("ok {FIRST_BRANCH}"));
    fixture.update_ref(FIRST_BRANCH, oid, None);
    fixture.update_ref(&format!("{FIRST_BRANCH}/nested"), None, oid);
    assert_contains(&fixture.send_push(WEST_1, &updates), UNKNOWN_OUTCOME);
    fixture.agent.read_push_advertisement(EAST_1);
    assert_contains(&fixture.send_push(WEST_1, &updates), "name conflicts");

    let updates = [(SECOND_BRANCH, None, oid)];
    assert_contains(&fixture.send_push(EAST_1, &updates), &format!("ok {SECOND_BRANCH}"));
    fixture.admin.call_api(EAST_1, "PATCH", "", &json!({"read_only": true})).expect_status(200);
    assert_contains(&fixture.send_push(WEST_1, &updates), UNKNOWN_OUTCOME);
    assert_contains(&fixture.send_push(WEST_1, &[(BRANCH, None, oid)]), "read-only");
}

#[test]
fn finds_a_push_behind_many_later_changes() {
    let cluster = TestCluster::get_shared();
    let fixture = Fixture::new(&cluster);
    let [base, other, oid] = fixture.get_oids();
    fixture.update_ref(FIRST_BRANCH, None, base);
    let updates = [(FIRST_BRANCH, base, oid)];
    assert_contains(&fixture.send_push(EAST_1, &updates), &format!("ok {FIRST_BRANCH}"));
    for _ in 0..100 {
        fixture.update_ref(FIRST_BRANCH, oid, other);
        fixture.update_ref(FIRST_BRANCH, other, oid);
    }
    assert_contains(&fixture.send_push(WEST_1, &updates), UNKNOWN_OUTCOME);
    assert_contains(&fixture.send_push(WEST_1, &[(FIRST_BRANCH, base, other)]), "stale");
}

#[test]
fn rejects_the_loser_of_a_race_whose_winner_has_the_same_token_and_change() {
    let cluster = TestCluster::get_shared();
    let fixture = Fixture::new(&cluster);
    let [_, _, oid] = fixture.get_oids();
    let updates = [FIRST_BRANCH, SECOND_BRANCH].map(|name| (name, None, oid));
    assert_contains(&fixture.send_push(EAST_1, &updates[..1]), &format!("ok {FIRST_BRANCH}"));
    let report = fixture.send_push(EAST_1, &updates);
    assert_contains(&report, &format!("ng {FIRST_BRANCH} stale"));
    assert_contains(&report, &format!("ok {SECOND_BRANCH}"));
    // A JSON request is no copy of a push either.
    fixture.agent.update_refs(EAST_1, &[(BRANCH, None, oid)]).expect_status(200);
    assert_contains(&fixture.send_push(EAST_1, &[(BRANCH, None, oid)]), "stale");
}

#[test]
fn repeats_a_push_of_many_refs_only_after_a_new_advertisement() {
    let cluster = TestCluster::get_shared();
    let fixture = Fixture::new(&cluster);
    let [_, _, oid] = fixture.get_oids();
    let names = Vec::from_iter((0..1100).map(|index| format!("refs/heads/many/{index}")));
    let creations = Vec::from_iter(names.iter().map(|name| (name.as_str(), None, oid)));
    let deletions = Vec::from_iter(names.iter().map(|name| (name.as_str(), oid, None)));
    for _ in 0..2 {
        fixture.agent.read_push_advertisement(EAST_1);
        assert_contains(&fixture.send_push(WEST_1, &creations), "ok refs/heads/many/1099");
        fixture.admin.update_refs(EAST_1, &deletions).expect_status(200);
        assert_contains(&fixture.send_push(WEST_1, &creations), UNKNOWN_OUTCOME);
    }
}

#[test]
fn replica_without_any_trace_of_a_deleted_ref_does_not_restore_it() {
    let cluster = TestCluster::start_private(&[]);
    let fixture = Fixture::new(&cluster);
    let [_, _, oid] = fixture.get_oids();
    fixture.admin.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[WEST_1]);
    let name = format!("{FIRST_BRANCH}/nested");
    assert_contains(&fixture.send_push(EAST_1, &[(&name, None, oid)]), &format!("ok {name}"));
    for (name, old_oid, new_oid) in
        [(&*name, oid, None), (FIRST_BRANCH, None, oid), (FIRST_BRANCH, oid, None)]
    {
        fixture.update_ref(name, old_oid, new_oid);
    }
    cluster.restart_nodes(&[WEST_1]);
    cluster.wait_until_settled(EAST_1);
    fixture.admin.wait_until_converged(EAST_1);
    assert_contains(&fixture.send_push(WEST_1, &[(&name, None, oid)]), UNKNOWN_OUTCOME);
    assert_eq!(fixture.admin.read_ref(EAST_1, &name), None);
}

#[test]
fn reports_a_refusal_only_for_a_push_that_the_replica_has_not_seen_commit() {
    let cluster = TestCluster::start_private(&[]);
    let fixture = Fixture::new(&cluster);
    let [_, _, oid] = fixture.get_oids();
    let [resent_updates, repeated_updates, new_updates] =
        [FIRST_BRANCH, SECOND_BRANCH, BRANCH].map(|name| [(name, None, oid)]);
    for updates in [&resent_updates, &repeated_updates] {
        assert_contains(&fixture.send_push(EAST_1, updates), "ok refs/");
    }
    fixture.update_ref(SECOND_BRANCH, oid, None);
    fixture.admin.wait_until_converged(EAST_1);
    fixture.agent.read_push_advertisement(EAST_1);
    fixture.admin.list_refs(EAST_2);
    cluster.kill_nodes(&[WEST_1, WEST_2, FAR_1]);
    for node_name in [EAST_1, EAST_2] {
        let report = fixture.send_push(node_name, &resent_updates);
        assert!(report.contains(UNKNOWN_OUTCOME) && !report.contains("ng refs/"), "report={report}");
    }
    assert_contains(&fixture.send_push(EAST_1, &repeated_updates), &format!("ng {SECOND_BRANCH} no quorum"));
    assert_contains(&fixture.send_push(EAST_1, &new_updates), &format!("ng {BRANCH} no quorum"));
}
