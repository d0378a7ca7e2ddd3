//! A node that has started, but cannot read the clocks of some or all of its peers.

use std::sync::Arc;

use refquorum_cluster::Cluster;
use refquorum_types::RefName;

use super::*;
use crate::clocks::set_clock_offset;

#[test]
fn node_coordinates_writes_before_it_has_measured_the_clocks() {
    run_sequence(&[], 1, async |simulation| {
        let (machine, name) = (simulation.get_machine("east-1"), "simulation/clocks");
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        machine.kill_process();
        simulation.network.blocked_requests.lock().push((machine.node, "/read-clock"));
        machine.start_process(false);
        sleep(REACTION_TIME).await;
        // The far node may delegate its push.
        simulation.push_commit("far-1", REPOSITORY, true).await?;
        let creation = Request::CreateRepository { default_branch: REF_NAMES[0].into() };
        let response = simulation.send_call(machine, Call::new(name, creation)).await;
        assert!(response.is_success(), "response={response:?}");
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        simulation.network.blocked_requests.lock().clear();
        Ok(())
    });
}

/// The first measurement of east-1 has three clocks, of which two are ahead.
#[test]
fn restarted_node_dates_a_change_by_five_clocks_once_they_are_responsive() {
    run_sequence(&[], 1, async |simulation| {
        let machine = simulation.get_machine("east-1");
        simulation.push_commit("west-1", REPOSITORY, true).await?;
        machine.kill_process();
        ["east-1", "east-2"].into_iter().for_each(|name| set_clock_offset(name, Duration::from_mins(10)));
        for peer in ["west-2", "far-1"].map(NodeId::from_name) {
            simulation.network.blocked_links.lock().extend([(machine.node, peer), (peer, machine.node)]);
        }
        machine.start_process(false);
        let has_measurement = async |cluster: Arc<Cluster>| {
            Ok(*cluster.context.get_token_time_range().start() > std::time::UNIX_EPOCH)
        };
        let deadline = Instant::now() + STATE_TIMEOUT;
        while !run_command(machine, has_measurement).await.unwrap_or(false) {
            assert!(Instant::now() < deadline, "east-1 has not measured the clocks");
            sleep(Duration::from_millis(50)).await;
        }
        simulation.network.blocked_links.lock().clear();
        let is_connected = |status: &ClusterStatus| status.nodes.iter().all(|node| node.report.is_some());
        simulation.wait_for_status("east-1", "all nodes are reachable", is_connected).await?;
        // In virtual time, this exceeds a measurement, but not the interval between two periodic ones.
        sleep(Duration::from_secs(1)).await;
        check_change_time(simulation, "east-1", "west-1").await
    });
}

/// All nodes have been suspended, and the time of day of west-1 has stopped too.
#[test]
fn suspended_peers_correct_a_coordinator_whose_clock_has_stopped() {
    run_sequence(&[], 1, async |simulation| {
        simulation.push_commit("west-1", REPOSITORY, true).await?;
        for name in ["east-1", "east-2", "west-2", "far-1"] {
            set_clock_offset(name, Duration::from_mins(10));
        }
        // In virtual time, this exceeds a measurement, but not the interval between two periodic ones.
        sleep(Duration::from_secs(1)).await;
        check_change_time(simulation, "west-1", "east-1").await
    });
}

/// Pushes through `coordinator`, and compares the time of that change with the clock of `correct_node`.
async fn check_change_time(
    simulation: &Simulation,
    coordinator: &'static str,
    correct_node: &'static str,
) -> Result<(), Violation> {
    simulation.push_commit(coordinator, REPOSITORY, true).await?;
    let list_history = run_command(simulation.get_machine(correct_node), async |cluster| {
        let name = RepositoryName::parse_str(REPOSITORY).unwrap();
        let repository = cluster.repositories.open_repository(&name, 1).await?;
        let page = repository.list_history(&RefName::from_trusted(REF_NAMES[0]), None, 1).await?;
        Ok((page.changes[0].time, cluster.context.get_system_time()))
    });
    let (change_time, correct_time) = list_history.await.unwrap();
    let error = change_time.duration_since(correct_time).unwrap_or_else(|error| error.duration());
    assert!(error < Duration::from_mins(1), "change_time={change_time:?}, correct_time={correct_time:?}");
    Ok(())
}
