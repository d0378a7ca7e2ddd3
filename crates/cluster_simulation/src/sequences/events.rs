//! Event feeds across skipped versions, lost applications, replaced disks and recoveries.

use refquorum_check::history::{Transaction, Update};
use refquorum_cluster::Error;
use refquorum_replication::Message;

use super::*;
use crate::clocks::advance_monotonic_clock;
use crate::events::Consumer;

/// Exceeds the default `event_retention` and its margins.
const CLOCK_OFFSET: Duration = Duration::from_hours(25);

fn has_event(consumer: &Consumer, oid: &str) -> bool {
    consumer.feed.events.iter().any(|event| event.oid.as_deref() == Some(oid))
}

impl Simulation {
    /// Returns a consumer of the cluster's feed and one of the repository's, each with its first cursor.
    async fn create_consumers(&self) -> [Consumer; 2] {
        let mut consumers = [None, Some(REPOSITORY)].map(Consumer::new);
        for consumer in &mut consumers {
            self.read_to_end(consumer).await;
        }
        consumers
    }

    async fn delete_branch(&self, node: &str, oid: String) -> Result<(), Violation> {
        let updates = vec![Update { name: REF_NAMES[0].into(), old_oid: Some(oid), new_oid: None }];
        let request = Request::UpdateRefs(Transaction { updates, ..Transaction::default() });
        assert_eq!(self.send_request(node, REPOSITORY, request).await?, Response::Success);
        Ok(())
    }

    async fn finish_all(&self, consumers: [Consumer; 2]) {
        for consumer in consumers {
            self.finish_consumer(consumer).await;
        }
    }
}

#[test]
fn delivers_the_values_that_two_of_three_remaining_replicas_have_skipped() {
    run_sequence(&[], 1, async |simulation| {
        let consumers = simulation.create_consumers().await;
        simulation.apply_to_machines(&["east-1", "far-1"], Machine::kill_process);
        simulation.push_commit("west-1", REPOSITORY, false).await?;
        let oid = simulation.push_commit("west-1", REPOSITORY, false).await?;
        simulation.delete_branch("west-1", oid).await?;
        simulation.settle_cluster().await?;
        sleep(REACTION_TIME).await;
        simulation.erase_machines(&["west-1", "west-2"]);
        simulation.finish_all(consumers).await;
        Ok(())
    });
}

#[test]
fn delivers_a_value_that_its_only_remaining_holder_has_merged() {
    run_sequence(&[], 1, async |simulation| {
        let consumers = simulation.create_consumers().await;
        simulation.apply_to_machines(&["east-1", "far-1"], Machine::kill_process);
        simulation.set_loss_filter(|_, receiver, message| {
            receiver == "east-2"
                && matches!(
                    message,
                    Message::Accepted { .. } | Message::Commit { .. } | Message::BarrierReply(_)
                )
        });
        simulation.push_commit("west-1", REPOSITORY, false).await?;
        simulation.get_machine("east-2").kill_process();
        simulation.clear_loss_filter();
        simulation.start_nodes(&["east-1"]);
        sleep(REACTION_TIME).await;
        simulation.push_commit("west-1", REPOSITORY, false).await?;
        simulation.settle_cluster().await?;
        sleep(REACTION_TIME).await;
        simulation.erase_machines(&["west-1", "west-2"]);
        simulation.finish_all(consumers).await;
        Ok(())
    });
}

#[test]
fn delivers_an_update_of_which_only_votes_are_left() {
    run_sequence(&[], 1, async |simulation| {
        let [consumer, _] = simulation.create_consumers().await;
        simulation.set_loss_filter(|sender, _, message| {
            sender == "west-1" && matches!(message, Message::Commit { .. } | Message::BarrierReply(_))
        });
        simulation.push_commit("west-1", REPOSITORY, false).await?;
        simulation.apply_to_machines(&FOUNDER_NAMES, Machine::kill_process);
        simulation.clear_loss_filter();
        simulation.start_nodes(&["east-1", "east-2", "west-2", "far-1"]);
        simulation.finish_consumer(consumer).await;
        Ok(())
    });
}

#[test]
fn cursors_survive_the_replacement_of_every_disk_without_repeated_events() {
    run_sequence(&["east-3"], 2, async |simulation| {
        let idle_consumers = simulation.create_consumers().await;
        let mut live_consumers = idle_consumers.clone();
        for name in simulation.scenario.node_names.clone() {
            simulation.push_commit(name, REPOSITORY, false).await?;
            for consumer in &mut live_consumers {
                simulation.read_to_end(consumer).await;
                assert_eq!(consumer.feed.count_repeated_events(), 0, "{:?}", consumer.feed);
            }
            simulation.erase_machines(&[name]);
            simulation.settle_cluster().await?;
        }
        simulation.change_node_through("west-1", "east-1", NodeCommand::Drain).await;
        let is_drained =
            |status: &ClusterStatus| find_node(status, "east-1").seat_count == 0 && status.is_settled;
        simulation.wait_for_status("west-1", "east-1 has no seat", is_drained).await?;
        simulation.erase_machines(&["west-1", "west-2"]);
        simulation.finish_all(live_consumers).await;
        simulation.finish_all(idle_consumers).await;
        Ok(())
    });
}

#[test]
fn cursor_continues_with_a_new_incarnation_after_a_recovery() {
    run_sequence(&[], 1, async |simulation| {
        sleep(REACTION_TIME).await;
        simulation.create_images();
        // The restored clocks are far behind the cursors.
        sleep(20 * REACTION_TIME).await;
        let mut consumers = simulation.create_consumers().await;
        simulation.push_commit("west-1", REPOSITORY, false).await?;
        for consumer in &mut consumers {
            simulation.read_to_end(consumer).await;
        }
        simulation.recorder.borrow_mut().end_period();
        simulation.erase_machines(&FOUNDER_NAMES[1..]);
        simulation.get_machine(FOUNDER_NAMES[0]).restore_random_image(Scope::WholeMachine);
        simulation.record_losses(&simulation.machines, true);
        simulation.settle_cluster().await?;
        let oid = simulation.push_commit("west-1", REPOSITORY, true).await?;
        for mut consumer in consumers {
            let old_incarnation =
                consumer.feed.events.pop().expect("the first push has an event").incarnation;
            simulation.read_to_end(&mut consumer).await;
            let events = consumer.feed.events.iter();
            let events =
                events.filter(|event| event.repository == REPOSITORY && event.incarnation != old_incarnation);
            let actual: Vec<_> = events.map(|event| (&*event.r#type, event.oid.as_ref())).collect();
            assert_eq!(actual, [("repository_changed", None), ("ref", Some(&oid))], "{:?}", consumer.feed);
        }
        Ok(())
    });
}

#[test]
fn first_empty_page_after_a_restart_follows_the_update_of_which_only_votes_are_left() {
    check_first_empty_page_after_restart(None, Duration::ZERO);
}

#[test]
fn first_empty_long_poll_of_a_repository_follows_the_update_of_which_only_votes_are_left() {
    // The wait ends before the replicas that the request loads settle their votes by themselves.
    check_first_empty_page_after_restart(Some(REPOSITORY), Duration::from_millis(1));
}

fn check_first_empty_page_after_restart(repository: Option<&'static str>, timeout: Duration) {
    run_sequence(&[], 1, async move |simulation| {
        let mut consumer = Consumer::new(repository);
        simulation.read_to_end(&mut consumer).await;
        simulation.set_loss_filter(|sender, _, message| {
            sender == "west-1" && matches!(message, Message::Commit { .. } | Message::BarrierReply(_))
        });
        let oid = simulation.push_commit("west-1", REPOSITORY, false).await?;
        simulation.apply_to_machines(&FOUNDER_NAMES, Machine::kill_process);
        simulation.clear_loss_filter();
        simulation.start_nodes(&["east-1", "east-2", "west-2", "far-1"]);
        sleep(REACTION_TIME).await;
        while simulation.read_event_page(&mut consumer, timeout).await != Some(0) {}
        assert!(has_event(&consumer, &oid), "{:?}", consumer.feed);
        Ok(())
    });
}

#[test]
fn cursor_keeps_the_positions_of_a_partitioned_site_while_a_vote_is_undecided() {
    run_sequence(&[], 1, async |simulation| {
        let [mut consumer, _] = simulation.create_consumers().await;
        simulation.apply_to_machines(&["west-2", "far-1"], Machine::kill_process);
        simulation.set_loss_filter(|_, receiver, message| {
            receiver == "west-1"
                && matches!(
                    message,
                    Message::Accepted { .. } | Message::Commit { .. } | Message::BarrierReply(_)
                )
        });
        let oid = simulation.push_commit("east-1", REPOSITORY, false).await?;
        simulation.get_machine("west-1").kill_process();
        sleep(REACTION_TIME).await;
        simulation.apply_to_machines(&["east-1", "east-2"], Machine::kill_process);
        simulation.set_loss_filter(|_, _, message| matches!(message, Message::Accept { .. }));
        simulation.start_nodes(&["west-1", "west-2", "far-1"]);
        // The absence exceeds the maximum lag of a position.
        sleep(Duration::from_mins(11)).await;
        simulation.read_to_end(&mut consumer).await;

        simulation.apply_to_machines(&["west-2", "far-1"], Machine::kill_process);
        simulation.clear_loss_filter();
        simulation.start_nodes(&["east-1", "east-2"]);
        simulation.delete_branch("east-1", oid.clone()).await?;
        simulation.erase_machines(&["west-1"]);
        simulation.settle_cluster().await?;
        simulation.read_to_end(&mut consumer).await;
        assert!(has_event(&consumer, &oid), "{:?}", consumer.feed);
        Ok(())
    });
}

#[test]
fn cursor_advances_during_a_repair_and_then_gets_the_copied_events() {
    run_sequence(&["east-3"], 8, async |simulation| {
        let [mut consumer, _] = simulation.create_consumers().await;
        let mut repositories = Vec::new();
        for group in 0..8 {
            repositories.push(simulation.create_repository_in_group(&format!("repair-{group}"), group).await);
        }
        simulation.apply_to_machines(&["east-3", "far-1"], Machine::kill_process);
        let copy_requests = ["east-1", "east-2"].map(|name| (NodeId::from_name(name), "/export-seat"));
        simulation.network.blocked_requests.lock().extend(copy_requests);
        sleep(REACTION_TIME).await;
        simulation.change_node_through("west-1", "east-3", NodeCommand::Replace).await;
        let is_copying = |status: &ClusterStatus| {
            let reports = ["east-1", "east-2"].map(|name| find_node(status, name).report.as_ref());
            reports.iter().all(|report| report.is_some_and(|report| report.joining_seat_count > 0))
        };
        simulation.wait_for_status("west-1", "two nodes copy seats", is_copying).await?;
        for repository in &repositories {
            simulation.push_commit("west-1", repository, false).await?;
        }
        simulation.read_to_end(&mut consumer).await;
        assert_eq!(consumer.feed.error, None);

        for repository in &repositories {
            simulation.push_commit("west-1", repository, false).await?;
        }
        simulation.network.blocked_requests.lock().clear();
        simulation.settle_cluster().await?;
        simulation.erase_machines(&["west-1", "west-2"]);
        simulation.finish_consumer(consumer).await;
        Ok(())
    });
}

#[test]
fn refuses_the_cluster_feed_within_two_seconds_without_the_majority_of_one_group() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let system_names = simulation.list_system_names().await;
        let other_names = simulation.scenario.node_names.iter().filter(|name| !system_names.contains(name));
        simulation.apply_to_machines(&Vec::from_iter(other_names.copied().take(3)), Machine::kill_process);
        sleep(REACTION_TIME).await;
        let started_at = Instant::now();
        let read = run_command(simulation.get_machine(system_names[0]), async |cluster| {
            cluster.events.read_cluster_events(None, Duration::ZERO, None).await
        });
        let (result, elapsed) = (read.await, started_at.elapsed());
        assert!(
            matches!(result, Err(Error::NoQuorum(_))) && elapsed < Duration::from_secs(2),
            "result={result:?}, elapsed={elapsed:?}"
        );
        Ok(())
    });
}

#[test]
fn cursors_survive_one_fast_clock_and_the_reboots_of_all_other_nodes() {
    run_sequence(&[], 1, async |simulation| {
        let consumers = simulation.create_consumers().await;
        simulation.push_commit("west-1", REPOSITORY, false).await?;
        sleep(REACTION_TIME).await;
        advance_monotonic_clock("east-2", CLOCK_OFFSET);
        sleep(2 * REACTION_TIME).await;
        for name in ["east-1", "west-1", "west-2", "far-1"] {
            simulation.get_machine(name).cut_power();
            simulation.settle_cluster().await?;
        }
        simulation.finish_all(consumers).await;
        Ok(())
    });
}

#[test]
fn holder_with_a_fast_clock_keeps_an_event_until_three_replicas_have_observed_its_age() {
    run_sequence(&[], 1, async |simulation| {
        let consumers = simulation.create_consumers().await;
        simulation.apply_to_machines(&["west-2", "far-1"], Machine::kill_process);
        simulation.push_commit("east-1", REPOSITORY, false).await?;
        simulation.push_commit("east-1", REPOSITORY, false).await?;
        sleep(REACTION_TIME).await;
        simulation.settle_cluster().await?;
        ["east-1", "far-1"].into_iter().for_each(|name| advance_monotonic_clock(name, CLOCK_OFFSET));
        sleep(2 * REACTION_TIME).await;
        simulation.erase_machines(&["east-2", "west-1"]);
        simulation.settle_cluster().await?;
        simulation.finish_all(consumers.clone()).await;

        simulation.recorder.borrow_mut().end_period();
        ["east-2", "west-1"].into_iter().for_each(|name| advance_monotonic_clock(name, CLOCK_OFFSET));
        sleep(2 * REACTION_TIME).await;
        for mut consumer in consumers {
            simulation.read_to_end(&mut consumer).await;
            assert!(consumer.feed.error.is_some_and(|error| error.contains("event_retention")));
        }
        Ok(())
    });
}

#[test]
fn cluster_feed_ends_after_the_update_of_a_coordinator_in_a_partial_partition() {
    check_end_after_undecided_update(false);
}

#[test]
fn cluster_feed_ends_after_the_update_of_a_coordinator_that_has_just_stopped_beside_a_dead_node() {
    check_end_after_undecided_update(true);
}

/// Only far-1 learns that its update has committed, and east-1 cannot read the log of far-1.
fn check_end_after_undecided_update(stops_coordinator: bool) {
    run_sequence(&[], 1, async move |simulation| {
        let read_page = async |cursor| {
            let read = run_command(simulation.get_machine("east-1"), async move |cluster| {
                cluster.events.read_cluster_events(cursor, Duration::ZERO, None).await
            });
            read.await.unwrap()
        };
        if stops_coordinator {
            simulation.get_machine("east-2").kill_process();
        } else {
            let [far_node, east_nodes @ ..] = ["far-1", "east-1", "east-2"].map(NodeId::from_name);
            simulation.block_links(|sender, receiver| {
                [sender, receiver].contains(&far_node)
                    && east_nodes.iter().any(|node| [sender, receiver].contains(node))
            });
        }
        sleep(REACTION_TIME).await;
        let mut page = read_page(Some(read_page(None).await.next_cursor)).await;
        simulation.set_loss_filter(|_, receiver, message| {
            receiver != "far-1"
                && matches!(
                    message,
                    Message::Accepted { .. } | Message::Commit { .. } | Message::BarrierReply(_)
                )
        });
        let oid = simulation.push_commit("far-1", REPOSITORY, false).await?;
        if stops_coordinator {
            simulation.get_machine("far-1").kill_process();
        }
        simulation.clear_loss_filter();
        let (started_at, mut oids) = (Instant::now(), Vec::new());
        loop {
            page = read_page(Some(page.next_cursor)).await;
            oids.extend(page.events.iter().filter_map(|event| Some(event.oid?.to_string())));
            assert!(started_at.elapsed() < Duration::from_secs(3), "elapsed={:?}", started_at.elapsed());
            if page.is_end() {
                break;
            }
        }
        assert!(oids.contains(&oid), "oids={oids:?}, expected={oid}");
        Ok(())
    });
}

/// Shows the open bug B1180. Only the west and far-1 vote, and far-1 restarts before it has written its event.
#[test]
#[should_panic(expected = "is_end precedes the event of an acknowledged update: has_legacy_voters=true")]
fn cluster_feed_ends_after_the_update_of_a_restarted_coordinator_during_the_upgrade() {
    super::upgrade::FOUNDING_VERSION.set(refquorum_types::ClusterVersion::V7);
    for has_legacy_voters in [false, true] {
        run_sequence(&[], 1, async move |simulation| {
            if has_legacy_voters {
                let voters = ["west-1", "west-2", "far-1"].map(NodeId::from_name);
                simulation.network.legacy_event_sources.lock().extend(voters);
            }
            let read_page = |cursor| {
                run_command(simulation.get_machine("east-1"), async move |cluster| {
                    cluster.events.read_cluster_events(cursor, Duration::ZERO, None).await
                })
            };
            sleep(REACTION_TIME).await;
            let first_cursor = read_page(None).await.unwrap().next_cursor;
            let mut cursor = read_page(Some(first_cursor)).await.unwrap().next_cursor;

            let lose_messages = |informed_node: Option<&'static str>| {
                simulation.set_loss_filter(move |_, receiver, message| match message {
                    Message::Accept { .. } => receiver.starts_with("east"),
                    Message::Accepted { .. } | Message::Commit { .. } | Message::BarrierReply(_) => {
                        Some(receiver) != informed_node
                    }
                    _ => false,
                });
            };
            lose_messages(Some("far-1"));
            let push = simulation.workload.build_push(REPOSITORY, &REF_NAMES[..1], true);
            let Request::UpdateRefs(transaction) = &push.request else { unreachable!("a push updates refs") };
            let oid = transaction.updates[0].new_oid.clone().unwrap();
            assert_eq!(simulation.send_call(simulation.get_machine("far-1"), push).await, Response::Success);
            simulation.get_machine("far-1").kill_process();
            lose_messages(None);
            simulation.start_nodes(&["far-1"]);

            let (started_at, mut oids) = (Instant::now(), Vec::new());
            loop {
                assert!(started_at.elapsed() < STATE_TIMEOUT, "no page has is_end");
                if started_at.elapsed() > REACTION_TIME {
                    simulation.clear_loss_filter();
                }
                sleep(Duration::from_millis(100)).await;
                let Ok(page) = read_page(Some(cursor.clone())).await else { continue };
                oids.extend(page.events.iter().filter_map(|event| Some(event.oid?.to_string())));
                if page.is_end() {
                    break;
                }
                cursor = page.next_cursor;
            }
            assert!(
                oids.contains(&oid),
                "is_end precedes the event of an acknowledged update: has_legacy_voters={has_legacy_voters}"
            );
            simulation.clear_loss_filter();
            Ok(())
        });
    }
}
