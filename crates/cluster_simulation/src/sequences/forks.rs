//! Forks whose coordinator and another replica fail at any of their steps.

use std::cell::Cell;

use refquorum_cluster::{Error, ForkSource};
use refquorum_types::RefName;

use super::*;
use crate::frontend::{parse_oid, read_closure};

const FORK_COUNT: u32 = 40;
const START_INTERVAL: Duration = Duration::from_millis(3);

fn build_fork_name(index: u32) -> RepositoryName {
    RepositoryName::parse_str(&format!("forks/{index}")).unwrap()
}

#[test]
fn interrupted_fork_is_absent_or_complete_and_an_acknowledged_one_survives_two_lost_disks() {
    run_sequence(&[], 2, async |simulation| {
        let commit = parse_oid(&simulation.push_commit("east-1", REPOSITORY, true).await?);
        let (has_acknowledgement, mut calls) = (Rc::new(Cell::new(false)), Vec::new());
        // At the first acknowledgement, the later forks are at each of the earlier steps.
        for index in (0..FORK_COUNT).take_while(|_| !has_acknowledgement.get()) {
            let has_acknowledgement = has_acknowledgement.clone();
            let call = simulation.get_machine("east-1").call_node(async move |cluster| {
                let name = RepositoryName::parse_str(REPOSITORY).unwrap();
                let repository = cluster.repositories.open_repository(&name, 0).await?;
                let (pins, branch) =
                    (vec![repository.pin_objects(vec![commit]).await?], RefName::from_trusted(REF_NAMES[0]));
                let source = ForkSource { repository, commit, merge_base: Some(commit), pins };
                let name = build_fork_name(index);
                cluster.repositories.create_fork(Credential::for_node(), &name, branch, source).await?;
                has_acknowledgement.set(true);
                Ok::<_, Error>(())
            });
            calls.push(call.unwrap());
            sleep(START_INTERVAL).await;
        }
        let deadline = Instant::now() + STATE_TIMEOUT;
        while !has_acknowledgement.get() {
            assert!(Instant::now() < deadline, "no fork is acknowledged");
            sleep(Duration::from_micros(100)).await;
        }
        simulation.erase_machines(&["east-1", "east-2"]);
        simulation.settle_cluster().await?;

        for (index, call) in (0..).zip(calls) {
            let read_fork = run_command(simulation.get_machine("east-1"), async move |cluster| {
                let fork = cluster.repositories.open_repository(&build_fork_name(index), 2).await?;
                let target = fork.read_all_refs().await?.get_ref(REF_NAMES[0]);
                Ok((target.map(|target| target.oid), read_closure(fork, commit).await?.is_success()))
            });
            match (call.await, read_fork.await) {
                (None | Some(Ok(())), Ok(state)) => assert_eq!(state, (Some(commit), true), "index={index}"),
                (None, Err(Error::RepositoryNotFound(_))) => {}
                results => panic!("index={index}, results={results:?}"),
            }
        }
        Ok(())
    });
}
