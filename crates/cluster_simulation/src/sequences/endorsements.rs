//! Small pushes, which have endorsements in place of a barrier.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use refquorum_cluster::{Error, RefUpdate, Writer};
use refquorum_config::TokenKeys;
use refquorum_git::{ObjectKind, PackData, PackWriter, hash_object};
use refquorum_replication::{Message, Selector};
use refquorum_types::{ObjectFormat, ObjectId, RefName};

use super::*;
use crate::clocks::{get_true_time, set_clock_offset};

const FAR_ROUND_TRIP: Duration = Duration::from_millis(60);
const TTL: Duration = Duration::from_hours(1);
const TOKEN_ID: u128 = 1;
const TAG_NAME: &str = "refs/tags/a";
const BLOB_CONTENT: &[u8] = b"content";

fn compute_blob_oid() -> ObjectId {
    hash_object(ObjectFormat::Sha1, ObjectKind::Blob, BLOB_CONTENT).unwrap()
}

fn compute_expiry_time() -> Duration {
    (get_true_time() + TTL).duration_since(SystemTime::UNIX_EPOCH).unwrap()
}

/// A node also adopts the revocation list from its replica of the system repository.
fn reveals_revocation(receiver: &str, message: &Message) -> bool {
    receiver.starts_with("east") && format!("{message:?}").contains("revocations")
}

fn parse_repository_name() -> RepositoryName {
    RepositoryName::parse_str("simulation/endorsed").unwrap()
}

impl Simulation {
    /// Creates the repository, and returns a credential that every node accepts for [`TTL`].
    async fn prepare_pushes(&self) -> Credential {
        let (keys, name) = (TokenKeys::generate_new(), parse_repository_name());
        self.create_repository("east-1", name.as_str()).await.unwrap();
        // The pushes are not part of the recorded history.
        self.recorder.borrow_mut().end_period();
        for machine in &self.machines {
            let keys = keys.clone();
            machine.call_node(async move |cluster| cluster.context.set_token_keys(&keys)).unwrap().await;
        }
        let fingerprint = keys.get_signing_key().compute_fingerprint();
        Credential::from_token(TOKEN_ID, compute_expiry_time().as_millis() as u64, fingerprint)
    }

    async fn read_advertisement(&self, node: &str, ref_name: &'static str) {
        let read = run_command(self.get_machine(node), async move |cluster| {
            let repository = cluster.repositories.open_repository(&parse_repository_name(), 0).await?;
            let name = RefName::from_trusted(ref_name);
            repository.read_refs_for_push([Selector::Name(name.clone())], &[name]).await.map(drop)
        });
        read.await.unwrap();
    }

    /// Creates `ref_name` with the blob, and confirms the root afterwards, as the server does before it answers.
    async fn push_blob(
        &self,
        node: &str,
        ref_name: &'static str,
        has_pack: bool,
        credential: Credential,
    ) -> Result<(), Error> {
        run_command(self.get_machine(node), async move |cluster| {
            let writer =
                Writer::new(credential.with_expiry_rule(cluster.context.require_fresh_clocks()), None);
            let repository = cluster.repositories.open_repository(&parse_repository_name(), 0).await?;
            let mut pack_writer = PackWriter::new(ObjectFormat::Sha1);
            pack_writer.add_object(ObjectKind::Blob, BLOB_CONTENT);
            let pack = has_pack.then(|| PackData::Memory(pack_writer.finish_pack().unwrap().into()));
            let update = RefUpdate {
                name: RefName::from_trusted(ref_name),
                old_oid: None,
                new_oid: Some(compute_blob_oid()),
            };
            assert_eq!(repository.update_refs(&writer, &[update], true, pack).await?, [Ok(())]);
            repository.confirm_root().await
        })
        .await
    }

    /// Pushes through east-1, which must send the pack for endorsement. No node may store it. The first objection
    /// unblocks all requests.
    async fn push_rejected_blob(&self, credential: Credential) -> Error {
        let is_sent = Arc::new(AtomicBool::new(false));
        let (filter_flag, network) = (is_sent.clone(), self.network.clone());
        self.set_loss_filter(move |_, receiver, message| {
            filter_flag.fetch_or(matches!(message, Message::Unconfirmed(_)), Ordering::Relaxed);
            if matches!(message, Message::Objection { .. }) {
                network.blocked_requests.lock().clear();
            }
            !network.blocked_requests.lock().is_empty() && reveals_revocation(receiver, message)
        });
        let error = self.push_blob("east-1", TAG_NAME, true, credential).await.unwrap_err();
        assert!(is_sent.load(Ordering::Relaxed), "error={error:?}");
        self.clear_loss_filter();
        sleep(REACTION_TIME).await;
        for machine in &self.machines {
            let name = parse_repository_name();
            let find_header = run_command(machine, async move |cluster| {
                Ok(cluster
                    .repositories
                    .open_repository(&name, 0)
                    .await?
                    .get_reader()
                    .find_header(&compute_blob_oid())?)
            });
            assert!(find_header.await.unwrap().is_none(), "node={}", machine.name);
        }
        error
    }
}

/// The second push has a value that is neither in its pack nor in the default branch.
#[test]
fn far_push_takes_one_round_trip_for_its_advertisement_and_one_for_its_update() {
    run_sequence(&[], 1, async |simulation| {
        *simulation.network.conditions.lock() =
            Conditions { far_delay: FAR_ROUND_TRIP / 2, ..Conditions::default() };
        let credential = simulation.prepare_pushes().await;
        simulation.push_commit("east-1", parse_repository_name().as_str(), true).await?;
        simulation.read_advertisement("far-1", "refs/tags/unused").await;
        sleep(REACTION_TIME).await;
        let count_round_trips =
            |started_at: Instant| started_at.elapsed().div_duration_f64(FAR_ROUND_TRIP).round();
        for (ref_name, has_pack) in [(TAG_NAME, true), ("refs/tags/b", false)] {
            let started_at = Instant::now();
            simulation.read_advertisement("far-1", ref_name).await;
            assert_eq!(count_round_trips(started_at), 1.0, "ref_name={ref_name}");
            simulation.push_blob("far-1", ref_name, has_pack, credential).await.unwrap();
            assert_eq!(count_round_trips(started_at), 2.0, "ref_name={ref_name}");
        }
        Ok(())
    });
}

#[test]
fn two_nodes_that_have_missed_a_revocation_store_no_pack() {
    check_missed_revocation(None, None);
}

#[test]
fn two_nodes_that_have_missed_the_revocation_of_the_issuer_store_no_pack() {
    check_missed_revocation(Some(TOKEN_ID + 1), None);
}

#[test]
fn two_nodes_that_have_missed_the_revocation_of_the_admin_token_store_no_pack() {
    check_missed_revocation(None, Some(TOKEN_ID + 2));
}

/// Revokes the issuer of the token if it has one, and otherwise the token.
fn check_missed_revocation(issuer_id: Option<u128>, admin_id: Option<u128>) {
    run_sequence(&[], 1, async move |simulation| {
        let credential = simulation.prepare_pushes().await.with_issuer(issuer_id).with_admin(admin_id);
        simulation.read_advertisement("east-1", TAG_NAME).await;
        for node in ["east-1", "east-2"].map(NodeId::from_name) {
            simulation
                .network
                .blocked_requests
                .lock()
                .extend([(node, "/fetch-revocations"), (node, "/offer-revocations")]);
        }
        simulation.set_loss_filter(|_, receiver, message| reveals_revocation(receiver, message));
        let tokens = [(issuer_id.or(admin_id).unwrap_or(TOKEN_ID), compute_expiry_time().as_secs() + 1)];
        let revocation = run_command(simulation.get_machine("west-1"), async move |cluster| {
            cluster.membership.revoke_tokens(Credential::for_node(), &tokens, false).await
        });
        revocation.await.unwrap();
        let error = simulation.push_rejected_blob(credential).await;
        assert!(matches!(error, Error::RevokedToken), "error={error:?}");
        Ok(())
    });
}

#[test]
fn two_clocks_that_precede_the_expiry_of_a_token_store_no_pack() {
    run_sequence(&[], 1, async |simulation| {
        let credential = simulation.prepare_pushes().await;
        simulation.read_advertisement("east-1", TAG_NAME).await;
        ["west-1", "west-2", "far-1"].iter().for_each(|name| set_clock_offset(name, 2 * TTL));
        let error = simulation.push_rejected_blob(credential).await;
        assert!(matches!(error, Error::InvalidToken(_)), "error={error:?}");
        Ok(())
    });
}
