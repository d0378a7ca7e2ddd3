//! The mark of a rejected key, which changes no register, while seats are copied.

use std::sync::Arc;

use futures_util::future::join;
use refquorum_cluster::{Cluster, KeyedWrite, RefError, RefUpdate, RequestDigest, Writer};
use refquorum_types::{ObjectFormat, RefName};

use super::*;

const EXCHANGE_PATH: &str = "/exchange-rejections";
const COPIED_NAMES: [&str; 3] = ["east-1", "east-2", "west-1"];

fn build_write() -> (KeyedWrite, RefUpdate) {
    let name = RefName::from_trusted("refs/duplicates/rejected");
    let write = KeyedWrite {
        digest: RequestDigest::from_bytes(b""),
        ref_name: name.clone(),
        is_landing: false,
        ignores_former_owners: false,
        header_digest: None,
    };
    (write, RefUpdate { name, old_oid: None, new_oid: None })
}

impl Simulation {
    /// Finalizes the rejection of an update that conflicts with the refs.
    async fn reject_key(&self, node: &str, name: &RepositoryName) {
        let name = name.clone();
        let finalize = async move |cluster: Arc<Cluster>| {
            let (write, update) = build_write();
            let update = RefUpdate { old_oid: Some(ObjectFormat::Sha1.to_hash_kind().null()), ..update };
            cluster.repositories.open_repository(&name, 0).await?.finalize_rejection(&write, &[update]).await
        };
        assert_eq!(run_command(self.get_machine(node), finalize).await.unwrap(), None);
    }

    /// Sends a valid update with the rejected key through east-1, while `excluded_names` answer no search for its mark.
    async fn check_rejection(
        &self,
        name: &RepositoryName,
        excluded_names: [&str; 2],
    ) -> Result<(), Violation> {
        *self.network.blocked_requests.lock() =
            excluded_names.map(|name| (NodeId::from_name(name), EXCHANGE_PATH)).into();
        let name = name.clone();
        let attempt = async move |cluster: Arc<Cluster>| {
            let ((write, update), writer) = (build_write(), Writer::new(Credential::for_node(), None));
            let repository = cluster.repositories.open_repository(&name, 0).await?;
            repository.update_refs_once(&writer, &[update], None, write.digest).await
        };
        let result = run_command(self.get_machine("east-1"), attempt).await.unwrap();
        self.network.blocked_requests.lock().clear();
        match result {
            Err((_, RefError::RejectedKey)) => Ok(()),
            result => Err(Violation(format!("outcome: the rejected key has result={result:?}"))),
        }
    }

    async fn create_empty_repository(&self) -> Result<RepositoryName, Violation> {
        self.create_repository("east-1", "simulation/empty").await?;
        Ok(RepositoryName::parse_str("simulation/empty").unwrap())
    }
}

#[test]
fn empty_disks_copy_the_rejection_in_a_repository_without_registers() {
    run_sequence(&[], 1, async |simulation| {
        let name = simulation.create_empty_repository().await?;
        simulation.reject_key("east-1", &name).await;
        for node in COPIED_NAMES {
            simulation.erase_machines(&[node]);
            simulation.settle_cluster().await?;
            sleep(REACTION_TIME).await;
        }
        simulation.check_rejection(&name, ["west-2", "far-1"]).await
    });
}

#[test]
fn restored_disks_copy_the_rejection_in_a_repository_with_equal_registers() {
    run_sequence(&[], 1, async |simulation| {
        let name = simulation.create_repository_with_commit().await.0;
        sleep(REACTION_TIME).await;
        simulation.apply_to_machines(&COPIED_NAMES, Machine::create_image);
        simulation.settle_cluster().await?;
        simulation.reject_key("east-1", &name).await;
        for node in COPIED_NAMES {
            simulation.get_machine(node).restore_latest_image();
            simulation.settle_cluster().await?;
            sleep(REACTION_TIME).await;
        }
        simulation.check_rejection(&name, ["west-2", "far-1"]).await
    });
}

/// east-1 stores the mark and loses its disk. It copies from the three replicas that have not received the mark yet.
#[test]
fn rejection_does_not_count_the_mark_of_an_earlier_epoch() {
    run_sequence(&[], 1, async |simulation| {
        let name = simulation.create_empty_repository().await?;
        sleep(REACTION_TIME).await;
        let delayed_requests = &simulation.network.delayed_requests;
        *delayed_requests.lock() =
            ["west-2", "far-1", "west-1"].map(|name| (NodeId::from_name(name), EXCHANGE_PATH)).into();
        let replace_disk = async {
            sleep(Duration::from_millis(200)).await;
            let nodes = ["east-1", "east-2"].map(NodeId::from_name);
            simulation.block_links(|sender, receiver| nodes.contains(&sender) && nodes.contains(&receiver));
            simulation.erase_machines(&["east-1"]);
            simulation.start_nodes(&["east-1"]);
            let is_ready = async |cluster: Arc<Cluster>| Ok(cluster.context.is_ready());
            let deadline = Instant::now() + STATE_TIMEOUT;
            while !run_command(simulation.get_machine("east-1"), is_ready).await.unwrap_or(false) {
                assert!(Instant::now() < deadline, "east-1 is not ready");
                sleep(Duration::from_millis(10)).await;
            }
            delayed_requests.lock().pop();
            sleep(Duration::from_millis(200)).await;
            delayed_requests.lock().clear();
            simulation.block_links(|_, _| false);
        };
        join(simulation.reject_key("east-2", &name), replace_disk).await;
        sleep(REACTION_TIME).await;
        simulation.check_rejection(&name, ["east-2", "west-1"]).await
    });
}
