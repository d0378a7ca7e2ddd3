//! A node that has started, but cannot read the clocks of its peers.

use refquorum_replication::Message;

use super::*;

#[test]
fn node_sends_no_accept_before_it_has_measured_the_clocks() {
    run_sequence(&[], 1, async |simulation| {
        let (machine, name) = (simulation.get_machine("east-1"), "simulation/clocks");
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        machine.kill_process();
        simulation.network.blocked_requests.lock().push((machine.node, "/read-clock"));
        let node = machine.node;
        *simulation.network.loss_filter.lock() = Some(Box::new(move |sender, _, message| {
            assert!(
                sender != node || !matches!(message, Message::Accept { .. }),
                "east-1 has sent an Accept"
            );
            false
        }));
        machine.start_process(false);
        sleep(REACTION_TIME).await;
        // The far node may delegate its push.
        simulation.push_commit("far-1", REPOSITORY, true).await?;
        let creation = Request::CreateRepository { default_branch: REF_NAMES[0].into() };
        let response = simulation.send_call(machine, Call::new(name, creation)).await;
        assert!(matches!(response, Response::Refused(_)), "response={response:?}");

        *simulation.network.loss_filter.lock() = None;
        simulation.network.blocked_requests.lock().clear();
        simulation.push_commit("east-1", REPOSITORY, true).await.map(drop)
    });
}
