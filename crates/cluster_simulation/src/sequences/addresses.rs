//! Address changes that the map of some node lacks.

use super::*;

impl Simulation {
    fn change_address(&self, name: &str) {
        self.get_machine(name).kill_process();
        *self.network.ports.lock().entry(NodeId::from_name(name)).or_insert(1) += 1;
    }
}

#[test]
fn restarts_after_a_power_loss_with_one_new_address() {
    run_sequence(&[], 2, async |simulation| {
        for name in ["west-2", "east-2"] {
            simulation.push_commit("east-1", REPOSITORY, false).await?;
            simulation.apply_to_machines(&FOUNDER_NAMES, Machine::cut_power);
            simulation.change_address(name);
            simulation.settle_cluster().await?;
        }
        Ok(())
    });
}

#[test]
fn node_rejoins_after_it_has_missed_all_address_changes() {
    run_sequence(&[], 2, async |simulation| {
        let near_names = &FOUNDER_NAMES[..4];
        simulation.get_machine("far-1").cut_power();
        for name in near_names {
            simulation.change_address(name);
            simulation.start_nodes(&[name]);
            let is_registered = |status: &ClusterStatus| find_node(status, name).peer_address.ends_with(":2");
            simulation.wait_for_status(name, "the map has the new address", is_registered).await?;
            simulation.get_machine(name).kill_process();
            simulation.start_nodes(&[name]);
            simulation.push_commit(name, REPOSITORY, false).await?;
        }
        Ok(())
    });
}
