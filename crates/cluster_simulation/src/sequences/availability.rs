//! Requests that three running replicas could answer.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use refquorum_cluster::Error;
use refquorum_replication::Message;
use tokio::time::timeout;

use super::*;
use crate::frontend::{Origin, serve_call};

/// With these, three groups have no node in common.
const SECOND_AND_THIRD_NODE_SETS: [&str; 10] =
    ["east-3", "east-4", "west-3", "west-4", "far-2", "east-5", "east-6", "west-5", "west-6", "far-3"];

/// Starts `call` on `machine` without the client's timeout, and without a record for the checker.
fn start_call(machine: &Machine, call: Call) -> impl Future<Output = Option<Response>> {
    let response =
        machine.call_node(async move |cluster| serve_call(&cluster, &call, Origin::default()).await);
    response.expect("the node runs")
}

/// Shows the open bug B1091.
#[test]
#[should_panic(expected = "a proxied read fails beside three running replicas: loss_count=2")]
fn proxied_read_survives_the_successive_loss_of_two_replicas() {
    for loss_count in [1, 2] {
        run_sequence(&["east-3"], 1, async move |simulation| {
            sleep(REACTION_TIME).await;
            let replica_names = simulation.list_replica_names(REPOSITORY).await;
            let proxy =
                simulation.machines.iter().find(|machine| !replica_names.contains(&machine.name)).unwrap();
            let open = run_command(proxy, async |cluster| {
                let name = RepositoryName::parse_str(REPOSITORY).unwrap();
                cluster.repositories.open_repository(&name, 0).await.map(drop)
            });
            let Err(Error::Elsewhere(mut lost_nodes)) = open.await else { panic!("the proxy has a seat") };
            lost_nodes.truncate(loss_count);

            // Each of `lost_nodes` is killed while the read waits for its barrier.
            let barrier_senders = Arc::new(Mutex::new(BTreeSet::new()));
            let (senders, receivers) = (barrier_senders.clone(), lost_nodes.clone());
            *simulation.network.loss_filter.lock() = Some(Box::new(move |sender, receiver, message| {
                senders.lock().extend(matches!(message, Message::Barrier(_)).then_some(sender));
                receivers.contains(&receiver) && matches!(message, Message::BarrierReply(_))
            }));
            let read = start_call(proxy, build_listing(REPOSITORY));
            let deadline = Instant::now() + REACTION_TIME;
            for node in lost_nodes {
                barrier_senders.lock().clear();
                while !barrier_senders.lock().contains(&node) && Instant::now() < deadline {
                    sleep(Duration::from_millis(1)).await;
                }
                simulation.machines.iter().find(|machine| machine.node == node).unwrap().kill_process();
            }
            simulation.clear_loss_filter();
            let response = read.await.unwrap();
            assert!(
                response.is_success(),
                "a proxied read fails beside three running replicas: loss_count={loss_count}, response={response:?}"
            );
            Ok(())
        });
    }
}

/// Shows the open bug B1186.
#[test]
#[should_panic(expected = "a push fails beside three healthy replicas: returns_during_push=true")]
fn push_uses_a_returned_replica_instead_of_a_stopped_one() {
    check_push_beside_returned_replica(true);
}

/// Shows the open bug B1186.
#[test]
#[should_panic(expected = "a push fails beside three healthy replicas: returns_during_push=true")]
fn push_uses_a_returned_replica_instead_of_a_stalled_one() {
    check_push_beside_returned_replica(false);
}

/// far-1 is down, and the copy to west-1 never ends. So the push needs west-2, which returns before or during it.
fn check_push_beside_returned_replica(stops_stalled_replica: bool) {
    for returns_during_push in [false, true] {
        run_sequence(&[], 1, async move |simulation| {
            let name = "simulation/copied";
            simulation.create_repository("east-1", name).await?;
            sleep(REACTION_TIME).await;
            simulation.apply_to_machines(&["west-2", "far-1"], Machine::kill_process);
            sleep(REACTION_TIME).await;
            if !returns_during_push {
                simulation.start_nodes(&["west-2"]);
                sleep(REACTION_TIME).await;
            }
            simulation.network.delayed_requests.lock().push((NodeId::from_name("west-1"), "/pull-objects"));
            // The frontend streams a pack of even length, and the replicas pull any other.
            let mut pushes =
                std::iter::repeat_with(|| simulation.workload.build_push(name, &REF_NAMES[..1], true));
            let push =
                pushes.find(|push| push.pack.as_ref().is_some_and(|pack| pack.len() % 2 == 1)).unwrap();
            let push = start_call(simulation.get_machine("east-1"), Call { is_spooled: true, ..push });
            sleep(REACTION_TIME).await;
            simulation.start_nodes(&["west-2"]);
            sleep(REACTION_TIME).await;
            simulation
                .wait_for_status("east-1", "west-2 votes", |status| is_voting(status, "west-2"))
                .await?;
            if stops_stalled_replica {
                simulation.get_machine("west-1").kill_process();
                simulation.network.delayed_requests.lock().clear();
            }
            let response = timeout(STATE_TIMEOUT, push).await.ok().flatten();
            assert!(
                response == Some(Response::Success),
                "a push fails beside three healthy replicas: returns_during_push={returns_during_push}, response={response:?}"
            );
            simulation.network.delayed_requests.lock().clear();
            Ok(())
        });
    }
}

/// Shows the open bug B1189. The called node and the relay are in group 0. Only the relay reaches group 1, which has the
/// name. The request does not need group 2.
#[test]
#[should_panic(expected = "a catalog request fails beside a relay: relay_lacks_other_group=true")]
fn catalog_request_uses_a_relay_that_lacks_an_unrelated_group() {
    for relay_lacks_other_group in [false, true] {
        run_sequence(&SECOND_AND_THIRD_NODE_SETS, 3, async move |simulation| {
            let name = simulation.create_repository_in_group("deleted", 1).await;
            let (system_names, group_names) =
                (simulation.list_system_names().await, simulation.list_replica_names(&name).await);
            let [system_nodes, group_nodes] = [&system_names, &group_names]
                .map(|names| BTreeSet::from_iter(names.iter().copied().map(NodeId::from_name)));
            assert!(
                system_nodes.is_disjoint(&group_nodes),
                "system_names={system_names:?}, group_names={group_names:?}"
            );
            let (called, relay) =
                (simulation.get_machine(system_names[0]), NodeId::from_name(system_names[1]));
            let is_blocked = |node, other| match node == relay {
                true => {
                    relay_lacks_other_group && !system_nodes.contains(&other) && !group_nodes.contains(&other)
                }
                false => !group_nodes.contains(&node) && group_nodes.contains(&other),
            };
            simulation
                .block_links(|sender, receiver| is_blocked(sender, receiver) || is_blocked(receiver, sender));
            sleep(REACTION_TIME).await;
            // The server selects the node of a catalog request by this check.
            let selection =
                run_command(called, async |cluster| cluster.context.check_catalog_connectivity(0));
            let node = match selection.await {
                Err(Error::Elsewhere(relays)) => relays[0],
                result => result.map(|()| called.node).unwrap(),
            };
            let machine = simulation.machines.iter().find(|machine| machine.node == node).unwrap();
            let response = simulation.send_call(machine, Call::new(&name, Request::DeleteRepository)).await;
            assert!(
                response.is_success(),
                "a catalog request fails beside a relay: relay_lacks_other_group={relay_lacks_other_group}, response={response:?}"
            );
            Ok(())
        });
    }
}
