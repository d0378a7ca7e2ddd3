//! The states of the replicas of a repository without a majority.

use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn every_node_lists_the_replicas_of_a_renamed_repository_without_its_majority() {
    let cluster = TestCluster::start_private(&["--sites", "east=4,west=4,far=2", "--set=group_count=2"]);
    let create_repository = |index: usize| {
        let remote = cluster.open_remote(&format!("states/{index}"));
        remote.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
        let replicas = remote.send_get(EAST_1, "").expect_json(200)["replicas"].take();
        (serde_json::from_value::<Vec<String>>(replicas).unwrap(), remote)
    };
    let (replicas, remote) = create_repository(0);
    let (_, renamed) = (1..).map(create_repository).find(|(others, _)| *others != replicas).unwrap();
    renamed.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    remote.call_api(EAST_1, "POST", "/rename", &json!({"name": renamed.name})).expect_status(200);
    let killed_nodes: Vec<_> = replicas[..3].iter().map(String::as_str).collect();
    cluster.kill_nodes(&killed_nodes);
    std::thread::scope(|scope| {
        for node in cluster.description.nodes.iter().filter(|node| !killed_nodes.contains(&&*node.name)) {
            scope.spawn(|| {
                wait_until("the node lists the replicas", || {
                    let response = renamed.send_get(&node.name, "/replicas");
                    !response.is_refused() && {
                        let states = response.expect_json(200)["replicas"].take();
                        states.as_array().unwrap().iter().map(|state| &state["node"]).eq(&replicas)
                    }
                });
            });
        }
    });
}
