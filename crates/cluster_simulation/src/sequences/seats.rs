//! Seat moves around nodes that are marked dead although they run.

use futures_util::future::{join_all, join3};

use super::*;

#[test]
fn node_that_takes_another_seat_copies_the_history_of_that_seat() {
    run_sequence(&["east-3"], 1, async |simulation| {
        simulation.push_commit("west-1", REPOSITORY, false).await?;
        let replica_names = simulation.list_replica_names(REPOSITORY).await;
        let mut east_names = ["east-1", "east-2", "east-3"];
        east_names.sort_by_key(|name| replica_names.contains(name));
        let [spare_name, moved_name, failed_name] = east_names;
        sleep(REACTION_TIME).await;
        simulation.apply_to_machines(&[moved_name, "far-1"], Machine::kill_process);
        for _ in 0..2 {
            simulation.push_commit("west-1", REPOSITORY, true).await?;
        }
        simulation.settle_cluster().await?;
        sleep(REACTION_TIME).await;

        // The spare reaches only two other voters, so it copies from its predecessor alone.
        simulation.erase_machines(&[failed_name]);
        let nodes = [spare_name, "far-1"].map(NodeId::from_name);
        simulation.block_links(|sender, receiver| nodes.contains(&sender) && nodes.contains(&receiver));
        sleep(REACTION_TIME).await;
        simulation.change_node_through("west-1", moved_name, NodeCommand::Replace).await;
        simulation
            .wait_for_status("west-1", "the spare votes", |status| is_voting(status, spare_name))
            .await?;
        simulation.block_links(|_, _| false);
        simulation.change_node_through("west-1", moved_name, NodeCommand::Activate).await;
        simulation.change_node_through("west-1", failed_name, NodeCommand::Replace).await;
        simulation.wait_for_status("west-1", "the cluster is settled", |status| status.is_settled).await?;
        simulation.erase_machines(&["west-1", "west-2"]);
        Ok(())
    });
}

#[test]
fn drains_a_node_while_a_dead_node_votes() {
    run_sequence(&["east-3"], 4, async |simulation| {
        simulation.change_node_through("west-1", "far-1", NodeCommand::Replace).await;
        simulation.change_node_through("west-1", "east-1", NodeCommand::Drain).await;
        let is_drained = |status: &ClusterStatus| find_node(status, "east-1").seat_count == 0;
        simulation.wait_for_status("west-1", "east-1 has no seat", is_drained).await?;
        sleep(REACTION_TIME).await;
        // The site of far-1 has no spare.
        simulation
            .wait_for_status("west-1", "the cluster is not settled", |status| !status.is_settled)
            .await?;
        Ok(())
    });
}

#[test]
fn repairs_a_group_whose_third_voter_is_marked_dead() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let system_names = simulation.list_system_names().await;
        let other_names = simulation.scenario.node_names.iter().filter(|name| !system_names.contains(name));
        let failed_names = ["east", "west", "far"]
            .map(|site| *other_names.clone().find(|name| name.starts_with(site)).unwrap());
        simulation.apply_to_machines(&failed_names, Machine::kill_process);
        sleep(REACTION_TIME).await;
        for name in failed_names {
            simulation.change_node_through(system_names[0], name, NodeCommand::Replace).await;
        }
        simulation.start_nodes(&failed_names[..1]);
        let is_repaired = |status: &ClusterStatus| {
            status.is_settled && failed_names.iter().all(|name| find_node(status, name).seat_count == 0)
        };
        simulation.wait_for_status(system_names[0], "the seats have moved", is_repaired).await.map(drop)
    });
}

#[test]
fn replaced_or_removed_node_does_not_return_with_its_damaged_disk() {
    run_sequence(&["east-3", "east-4"], 4, async |simulation| {
        for name in ["east-1", "east-2"] {
            simulation.get_machine(name).damage_index();
            simulation.change_node_through("west-1", name, NodeCommand::Replace).await;
            simulation.wait_for_status("west-1", "the seats have moved", |status| status.is_settled).await?;
        }
        simulation.change_node_through("west-1", "east-2", NodeCommand::Remove).await;
        simulation.start_nodes(&["east-1", "east-2"]);
        sleep(REACTION_TIME).await;
        let status = describe_cluster(simulation.get_machine("west-1")).await.unwrap();
        assert_eq!(find_node(&status, "east-1").state, "dead");
        assert!(status.nodes.iter().all(|node| node.name != "east-2"), "{status:?}");
        Ok(())
    });
}

#[test]
fn removed_node_joins_with_an_empty_disk_only_after_its_activation() {
    run_sequence(&["east-3"], 2, async |simulation| {
        simulation.get_machine("east-3").kill_process();
        simulation.change_node_through("west-1", "east-3", NodeCommand::Replace).await;
        simulation.wait_for_status("west-1", "the seats have moved", |status| status.is_settled).await?;
        simulation.change_node_through("west-1", "east-3", NodeCommand::Remove).await;
        simulation.erase_machines(&["east-3"]);
        simulation.start_nodes(&["east-3"]);
        sleep(REACTION_TIME).await;
        let has_joined = |status: &ClusterStatus| status.nodes.iter().any(|node| node.name == "east-3");
        assert!(!has_joined(&describe_cluster(simulation.get_machine("west-1")).await.unwrap()));
        simulation.change_node_through("west-1", "east-3", NodeCommand::Activate).await;
        simulation.wait_for_status("west-1", "the node has joined", has_joined).await.map(drop)
    });
}

#[test]
fn reinstalled_founders_wait_for_the_later_members() {
    const LATER_NAMES: [&str; 3] = ["east-3", "east-4", "west-3"];
    run_sequence(&LATER_NAMES, 2, async |simulation| {
        simulation.push_commit("east-1", REPOSITORY, false).await?;
        for name in ["east-1", "east-2", "west-1"] {
            simulation.change_node_through("far-1", name, NodeCommand::Drain).await;
        }
        // `settle_cluster` activates the drained nodes again if their moves outlast its intervention interval.
        let is_drained = |status: &ClusterStatus| {
            ["east-1", "east-2", "west-1"].iter().all(|name| find_node(status, name).seat_count == 0)
                && status.is_settled
        };
        simulation.wait_for_status("far-1", "the nodes are drained", is_drained).await?;
        simulation.settle_cluster().await?;
        simulation.apply_to_machines(&LATER_NAMES, Machine::kill_process);
        simulation.erase_machines(&FOUNDER_NAMES);
        simulation.apply_to_machines(&FOUNDER_NAMES, |machine| machine.requests_founding.set(false));
        FOUNDER_NAMES.iter().for_each(|name| simulation.get_machine(name).start_process(true));
        sleep(REACTION_TIME).await;
        let response =
            simulation.send_call(simulation.get_machine("east-1"), build_listing(REPOSITORY)).await;
        assert!(matches!(response, Response::Refused(_)), "{response:?}");
        Ok(())
    });
}

#[test]
fn node_that_was_removed_with_a_foreign_disk_joins_with_an_empty_one() {
    run_sequence(&["east-3"], 2, async |simulation| {
        let machine = simulation.get_machine("east-3");
        machine.create_image();
        simulation.create_cluster();
        simulation.settle_cluster().await?;
        machine.restore_random_image(Scope::WholeMachine);
        machine.start_process(false);
        sleep(REACTION_TIME).await;
        simulation.change_node_through("west-1", machine.name, NodeCommand::Replace).await;
        simulation.wait_for_status("west-1", "the seats have moved", |status| status.is_settled).await?;
        simulation.change_node_through("west-1", machine.name, NodeCommand::Remove).await;
        simulation.erase_machines(&[machine.name]);
        Ok(())
    });
}

#[test]
fn drain_leaves_no_outcome_of_a_catalog_write_unknown() {
    run_sequence(&["east-3"], 2, async |simulation| {
        let is_running = std::cell::Cell::new(true);
        let run_client = async |client_index: usize| {
            for index in (0..).take_while(|_| is_running.get()) {
                let [name, new_name] =
                    ["old", "new"].map(|stem| format!("simulation/{stem}-{client_index}-{index}"));
                let creation = Request::CreateRepository { default_branch: REF_NAMES[0].into() };
                for request in [creation, Request::RenameRepository { new_name }] {
                    let response = simulation
                        .send_call(simulation.get_machine("east-1"), Call::new(&name, request))
                        .await;
                    assert!(!matches!(response, Response::Unknown(_)), "name={name}, response={response:?}");
                    if !response.is_success() {
                        sleep(Duration::from_millis(50)).await;
                        break;
                    }
                }
            }
        };
        let list_names = async |_| {
            while is_running.get() {
                let call = Call::new("simulation/absent", Request::ListRepository);
                let response = simulation.send_call(simulation.get_machine("east-1"), call).await;
                assert!(matches!(response, Response::Rejected(..)), "response={response:?}");
                sleep(Duration::from_millis(5)).await;
            }
        };
        let drain_node = async {
            simulation.change_node_through("west-1", "east-1", NodeCommand::Drain).await;
            let result = simulation
                .wait_for_status("west-1", "the cluster is settled", |status| status.is_settled)
                .await;
            is_running.set(false);
            result.map(drop)
        };
        join3(drain_node, join_all((0..3).map(run_client)), join_all((0..2).map(list_names))).await.0
    });
}

#[test]
fn founding_consumes_its_request() {
    run_sequence(&[], 1, async |simulation| {
        assert!(!simulation.get_machine("east-1").get_data_directory().join("CREATE_CLUSTER").exists());
        Ok(())
    });
}

#[test]
fn refills_a_seat_of_the_system_group_after_a_minute() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let system_names = simulation.list_system_names().await;
        let (observer, failed_name) = (system_names[2], system_names[0]);
        simulation.get_machine(failed_name).kill_process();
        sleep(Duration::from_secs(50)).await;
        for seat_count in [1, 0] {
            let has_seat_count =
                |status: &ClusterStatus| find_node(status, failed_name).seat_count == seat_count;
            let status = simulation
                .wait_for_status(observer, &format!("seat_count={seat_count}"), has_seat_count)
                .await?;
            assert_eq!(find_node(&status, failed_name).state, "active");
        }
        Ok(())
    });
}

#[test]
fn returning_node_regains_its_seats_without_copying_objects() {
    run_sequence(&["east-3", "east-4", "east-5", "east-6"], 12, async |simulation| {
        for index in 0..20 {
            let repository = format!("simulation/returning-{index}");
            simulation.create_repository("west-1", &repository).await?;
            simulation.push_commit("west-1", &repository, false).await?;
        }
        sleep(REACTION_TIME).await;
        simulation.get_machine("east-1").kill_process();
        sleep(REACTION_TIME).await;
        let declare = run_command(simulation.get_machine("west-1"), async |cluster| {
            cluster.membership.declare_node_lost(Credential::for_node(), "east-1", false).await
        });
        declare.await.unwrap();
        let is_repaired =
            |status: &ClusterStatus| status.is_settled && find_node(status, "east-1").seat_count == 0;
        simulation.wait_for_status("west-1", "the seats have moved", is_repaired).await?;
        simulation.start_nodes(&["east-1"]);
        let has_returned =
            |status: &ClusterStatus| status.is_settled && find_node(status, "east-1").seat_count == 4;
        let status = simulation.wait_for_status("west-1", "the seats have returned", has_returned).await?;
        assert_eq!(find_node(&status, "east-1").report.as_ref().unwrap().copied_bytes, 0);
        Ok(())
    });
}

/// B517
#[test]
fn returning_dedicated_node_regains_its_seat_without_copying_objects() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let repository = simulation.create_repository_in_group("dedicated", 1).await;
        simulation.push_commit("west-1", &repository, false).await?;
        let names = simulation.list_replica_names(&repository).await;
        let (returning_name, observer) = (names[0], names[1]);
        let dedicate = run_command(simulation.get_machine(observer), async move |cluster| {
            let id = cluster
                .repositories
                .find_repository(&RepositoryName::parse_str(&repository).unwrap())
                .await?;
            let names = Vec::from_iter(names.iter().map(ToString::to_string));
            cluster.membership.dedicate_group(Credential::for_node(), id.group, Some(&names)).await
        });
        dedicate.await.unwrap();
        sleep(REACTION_TIME).await;
        simulation.get_machine(returning_name).kill_process();
        sleep(REACTION_TIME).await;
        let declare = run_command(simulation.get_machine(observer), async move |cluster| {
            cluster.membership.declare_node_lost(Credential::for_node(), returning_name, false).await
        });
        declare.await.unwrap();
        simulation.change_node_through(observer, returning_name, NodeCommand::Replace).await;
        let has_seat_count = |count| {
            move |status: &ClusterStatus| {
                status.is_settled && find_node(status, returning_name).seat_count == count
            }
        };
        simulation.wait_for_status(observer, "the seat has moved", has_seat_count(0)).await?;
        simulation.start_nodes(&[returning_name]);
        let status = simulation.wait_for_status(observer, "the seat has returned", has_seat_count(1)).await?;
        assert_eq!(find_node(&status, returning_name).report.as_ref().unwrap().copied_bytes, 0);
        Ok(())
    });
}

async fn list_routes(simulation: &Simulation) -> Vec<Vec<String>> {
    let list =
        run_command(simulation.get_machine("west-1"), async |cluster| cluster.membership.list_routes());
    list.await.unwrap().1
}

/// B262
#[test]
fn site_keeps_its_seats_if_its_lost_nodes_return_one_by_one() {
    const SITE_NAMES: [&str; 5] = ["east-1", "east-2", "east-3", "east-4", "east-5"];
    run_sequence(&SITE_NAMES[2..], 10, async |simulation| {
        for index in 0..20 {
            let repository = format!("simulation/site-{index}");
            simulation.create_repository("west-1", &repository).await?;
            simulation.push_commit("west-1", &repository, false).await?;
        }
        sleep(REACTION_TIME).await;
        let expected_routes = list_routes(simulation).await;
        simulation.apply_to_machines(&SITE_NAMES, Machine::cut_power);
        sleep(REACTION_TIME).await;
        let declare = run_command(simulation.get_machine("west-1"), async |cluster| {
            cluster.membership.declare_site_lost(Credential::for_node(), "east", true).await
        });
        declare.await.unwrap();
        for name in SITE_NAMES {
            sleep(REACTION_TIME).await;
            let status = describe_cluster(simulation.get_machine("west-1")).await.unwrap();
            assert_eq!(SITE_NAMES.map(|name| find_node(&status, name).seat_count), [4; 5]);
            simulation.start_nodes(&[name]);
        }
        let is_settled = |status: &ClusterStatus| {
            status.is_settled && status.nodes.iter().all(|node| node.state == "active")
        };
        let status = simulation.wait_for_status("west-1", "the site has returned", is_settled).await?;
        assert_eq!(list_routes(simulation).await, expected_routes);
        for name in SITE_NAMES {
            assert_eq!(find_node(&status, name).report.as_ref().unwrap().copied_bytes, 0, "name={name}");
        }
        Ok(())
    });
}

#[test]
fn erasure_removes_a_group_that_a_node_retains_for_the_return_of_its_seat() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let repository = simulation.create_repository_in_group("retained", 1).await;
        simulation.push_commit("west-1", &repository, false).await?;
        let planner_name = list_routes(simulation).await.remove(0).remove(0);
        let mut replica_names = simulation.list_replica_names(&repository).await;
        replica_names.retain(|name| name.split('-').next() != planner_name.split('-').next());
        let (returning_name, observer) = (replica_names[0], replica_names[1]);
        sleep(REACTION_TIME).await;
        simulation.get_machine(returning_name).kill_process();
        simulation.change_node_through(observer, returning_name, NodeCommand::Replace).await;
        simulation.wait_for_status(observer, "the seat has moved", |status| status.is_settled).await?;

        // The seat cannot return while the rebalancer does not reach the node.
        let nodes = [returning_name, &planner_name].map(NodeId::from_name);
        simulation.block_links(|sender, receiver| nodes.contains(&sender) && nodes.contains(&receiver));
        simulation.change_node_through(observer, returning_name, NodeCommand::Activate).await;
        simulation.start_nodes(&[returning_name]);
        sleep(Duration::from_secs(30)).await;
        let count_retained_groups = async || {
            let status = describe_cluster(simulation.get_machine(observer)).await.unwrap();
            find_node(&status, returning_name).report.as_ref().unwrap().retained_group_count
        };
        assert_eq!(count_retained_groups().await, 1);
        let erasure = Call { erases_bytes: true, ..Call::new(&repository, Request::CollectGarbage) };
        let response = simulation.send_call(simulation.get_machine(observer), erasure).await;
        assert!(response.is_success(), "{response:?}");
        assert_eq!(count_retained_groups().await, 0);
        simulation.block_links(|_, _| false);
        Ok(())
    });
}
