//! Writes through a node without a replica, while the replica that coordinates them fails.

use std::process::Command;
use std::time::Duration;

use serde_json::json;

use crate::harness::*;

/// With round trips of 200 ms, a coordinator is in its barrier after the first delay, in its Prepare after the second
/// and in its Accept after the third. The expected results do not depend on that.
const FAULT_DELAYS: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_millis(300), Duration::from_millis(500)];

#[test]
fn acknowledges_a_write_whose_coordinator_stops() {
    check_writes_across_kills(false);
}

/// B1091: a write that has lost both replicas is refused.
#[test]
fn acknowledges_or_refuses_a_write_whose_coordinators_stop_in_succession() {
    check_writes_across_kills(true);
}

fn check_writes_across_kills(is_successive: bool) {
    let cluster =
        TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--near-rtt=200ms", "--far-rtt=200ms"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(30));
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    let oid = local.run_git(&["rev-parse", "main"]);
    let replicas = remote.send_get(WEST_1, "").expect_json(200)["replicas"].clone();
    let (coordinators, proxies): (Vec<&str>, Vec<&str>) = [EAST_1, EAST_2, "east-3"]
        .into_iter()
        .partition(|name| replicas.as_array().unwrap().contains(&json!(name)));
    let (proxy, empty_pack) = (proxies[0], local.create_pack(&[]));

    for (index, delay) in FAULT_DELAYS.into_iter().chain(FAULT_DELAYS).enumerate() {
        let (ref_name, is_push) = (format!("refs/heads/branch-{index}"), index < FAULT_DELAYS.len());
        let updates = [(&*ref_name, None, Some(&*oid))];
        remote.wait_until_converged(proxy);
        let description = cluster.read_description().unwrap();
        let pids =
            coordinators.iter().map(|name| description.get_node(name).unwrap().pid.unwrap().to_string());
        let command = format!("kill -KILL {}", Vec::from_iter(pids).join(" "));
        let is_acknowledged = std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(delay);
                if is_successive {
                    return cluster.kill_nodes(&coordinators);
                }
                expect_success(Command::new("sh").args(["-c", &command]));
                coordinators.iter().for_each(|name| cluster.wait_until_stopped(name));
            });
            let (is_acknowledged, text) = if is_push {
                let report = remote.send_raw_push(proxy, "", &updates, &empty_pack);
                (report.contains(&format!("ok {ref_name}")), report)
            } else {
                let response = remote.update_refs(proxy, &updates);
                (response.status == 200, response.text)
            };
            let is_refused = text.contains("no quorum: node") && text.contains("failed during the request");
            assert!(is_acknowledged || (is_successive && is_refused), "text={text}");
            is_acknowledged
        });
        if !is_acknowledged {
            assert_eq!(remote.read_ref(WEST_2, &ref_name), None);
            remote.update_refs(proxy, &updates).expect_status(200);
        }
        assert_eq!(remote.read_ref(WEST_2, &ref_name).as_ref(), Some(&oid));
        cluster.restart_nodes(&coordinators);
    }
}
