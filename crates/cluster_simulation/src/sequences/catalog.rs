//! Catalog requests beside a replica that cannot serve them, while others can.

use super::*;

#[test]
fn lagging_replica_passes_catalog_requests_to_a_current_one() {
    run_sequence(&[], 1, async |simulation| {
        let name = "simulation/renamed";
        simulation.create_repository("east-1", "simulation/created").await?;
        simulation.get_machine("far-1").kill_process();
        simulation.push_commit("east-1", "simulation/created", true).await?;
        let rename = Request::RenameRepository { new_name: name.into() };
        simulation.send_request("east-1", "simulation/created", rename).await?;
        simulation.block_object_transfers("far-1");
        simulation.start_nodes(&["far-1"]);
        sleep(REACTION_TIME).await;
        let confirm_proxied_request = run_command(simulation.get_machine("far-1"), async move |cluster| {
            let name = RepositoryName::parse_str(name).unwrap();
            cluster.repositories.open_repository(&name, 1).await?.confirm_local_root().await
        });
        let result = confirm_proxied_request.await;
        assert!(matches!(result, Err(refquorum_cluster::Error::Elsewhere(_))), "result={result:?}");
        for request in [Request::ListRepository, Request::DeleteRepository] {
            let response =
                simulation.send_call(simulation.get_machine("far-1"), Call::new(name, request)).await;
            assert!(response.is_success(), "response={response:?}");
        }
        simulation.network.blocked_requests.lock().clear();
        Ok(())
    });
}

#[test]
fn relay_serves_a_renamed_repository_in_a_partial_partition() {
    run_sequence(&SECOND_NODE_SET, 2, async |simulation| {
        let (old_name, name) = (
            simulation.create_repository_in_group("old", 1).await,
            simulation.create_repository_in_group("new", 0).await,
        );
        let name_nodes = simulation.list_replica_names(&name).await;
        let relay = *name_nodes.iter().find(|node| !node.starts_with("east")).unwrap();
        simulation.send_request("east-1", &name, Request::DeleteRepository).await?;
        simulation
            .send_request("east-1", &old_name, Request::RenameRepository { new_name: name.clone() })
            .await?;
        let nodes = simulation.machines.iter().map(|machine| machine.name).filter(|node| *node != relay);
        let (east_nodes, other_nodes): (Vec<_>, Vec<_>) = nodes.partition(|node| node.starts_with("east"));
        for (east, other) in
            east_nodes.iter().flat_map(|east| other_nodes.iter().map(move |other| (east, other)))
        {
            let [east, other] = [east, other].map(|node| NodeId::from_name(node));
            simulation.network.blocked_links.lock().extend([(east, other), (other, east)]);
        }
        sleep(REACTION_TIME).await;
        for machine in &simulation.machines {
            let response = simulation.send_call(machine, build_listing(&name)).await;
            assert!(matches!(response, Response::Refs(_)), "node={}, response={response:?}", machine.name);
        }
        simulation.network.blocked_links.lock().clear();
        Ok(())
    });
}
