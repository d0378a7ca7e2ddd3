//! A coordinator fails while its single-ref and atomic pushes are at every step of the protocol.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::harness::*;

/// Each step takes at least half of a round trip, so several pushes are at each step at any time.
const ARGUMENTS: [&str; 2] = ["--near-rtt=100ms", "--far-rtt=160ms"];
const PUSH_INTERVAL: Duration = Duration::from_millis(10);

struct Push {
    ref_names: Vec<String>,
    oid: String,
    pack: Vec<u8>,
}

impl Push {
    /// Pushes with an odd `index` are atomic pushes of two refs.
    fn create_push(local: &GitRepository, index: usize) -> Self {
        let oid = local.run_git(&["commit-tree", "main^{tree}", "-p", "main", "-m", &index.to_string()]);
        let ref_names = (0..=index % 2).map(|number| format!("refs/heads/{number}/{index}")).collect();
        Self { ref_names, pack: local.create_pack(&[&oid, "^main"]), oid }
    }

    /// Returns the report, which is empty if the connection fails.
    fn send_push(&self, remote: &Remote) -> String {
        let updates: Vec<_> = self.ref_names.iter().map(|name| (&**name, None, Some(&*self.oid))).collect();
        remote
            .try_raw_push(EAST_1, "atomic", &updates, &self.pack)
            .map(|report| report.text)
            .unwrap_or_default()
    }

    /// Returns whether the push has committed, by one listing through `node_name`.
    fn is_committed(&self, remote: &Remote, node_name: &str) -> bool {
        let refs = remote.wait_for_refs(node_name);
        let count = self.ref_names.iter().filter(|name| refs.get(*name) == Some(&self.oid)).count();
        assert!([0, self.ref_names.len()].contains(&count), "{:?} in {refs:?}", self.ref_names);
        count > 0
    }
}

/// Starts pushes through east-1 until one is acknowledged, and then runs `inject_fault`. Before `undo_fault`,
/// another node decides every ref. The delayed messages of east-1 must not change those decisions.
fn check_coordinator_fault(inject_fault: fn(&TestCluster), undo_fault: fn(&TestCluster)) {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let main_oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let pushes: Vec<_> = (0..40).map(|index| Push::create_push(&local, index)).collect();
    let (remote, main_oid, is_acknowledged) = (&remote, &*main_oid, &AtomicBool::new(false));

    // Returns whether the push committed. Otherwise it moves the refs to `main_oid` first.
    let decide_push = |push: &Push| {
        let updates: Vec<_> = push.ref_names.iter().map(|name| (&**name, None, Some(main_oid))).collect();
        let mut status = 0;
        wait_until("the refs are decided", || {
            status = remote.update_refs(WEST_1, &updates).status;
            [200, 409].contains(&status)
        });
        let is_committed = push.is_committed(remote, WEST_2);
        assert!(!is_committed || status == 409, "{:?} has two winners", push.ref_names);
        is_committed
    };
    let mut expected_refs = vec![(MAIN, main_oid)];
    std::thread::scope(|scope| {
        let mut clients = Vec::new();
        for push in pushes.iter().take_while(|_| !is_acknowledged.load(Ordering::Relaxed)) {
            clients.push(scope.spawn(move || {
                let report = push.send_push(remote);
                is_acknowledged.fetch_or(report.contains("ok refs/"), Ordering::Relaxed);
                report
            }));
            std::thread::sleep(PUSH_INTERVAL);
        }
        inject_fault(&cluster);
        let deciders: Vec<_> =
            pushes[..clients.len()].iter().map(|push| scope.spawn(move || decide_push(push))).collect();
        let decisions: Vec<_> = deciders.into_iter().map(|decider| decider.join().unwrap()).collect();
        undo_fault(&cluster);
        for ((push, client), is_committed) in pushes.iter().zip(clients).zip(decisions) {
            let report = client.join().unwrap();
            println!("{:?}: is_committed={is_committed}, report={report:?}", push.ref_names);
            assert!(!report.contains(if is_committed { "ng refs/" } else { "ok refs/" }));
            let oid = if is_committed { &push.oid } else { main_oid };
            expected_refs.extend(push.ref_names.iter().map(|name| (&**name, oid)));
        }
    });
    remote.wait_until_converged(WEST_1);
    remote.assert_refs(&expected_refs);
    GitRepository::clone_remote(&["--mirror", &remote.get_url(WEST_2)]).check_objects();
}

#[test]
fn decides_the_pushes_of_a_killed_coordinator() {
    check_coordinator_fault(
        |cluster| cluster.kill_nodes(&[EAST_1]),
        |cluster| cluster.restart_nodes(&[EAST_1]),
    );
}

#[test]
fn decides_the_pushes_of_a_paused_coordinator() {
    check_coordinator_fault(
        |cluster| cluster.pause_node(EAST_1).unwrap(),
        |cluster| cluster.resume_node(EAST_1).unwrap(),
    );
}

/// east-2 has votes that no other replica has received.
#[test]
fn decides_the_pushes_of_a_cut_off_site() {
    check_coordinator_fault(
        |cluster| cluster.partition_nodes(&[EAST_1, EAST_2]).unwrap(),
        |cluster| cluster.heal_partition().unwrap(),
    );
}
