//! The clock readings of barrier replies.

use std::time::UNIX_EPOCH;

use refquorum_cluster::token_id::build_token_id;
use refquorum_cluster::{Cluster, Error};

use super::*;
use crate::clocks::{get_true_time, set_clock_offset};

const TTL: Duration = Duration::from_hours(1);

async fn run_barrier(cluster: &Cluster) -> Result<(), Error> {
    let name = RepositoryName::parse_str(REPOSITORY).unwrap();
    cluster.repositories.open_repository(&name, 0).await?.confirm_root().await
}

#[test]
fn barrier_of_three_nodes_decides_and_dates_tokens_without_a_wait() {
    run_sequence(&[], 1, async |simulation| {
        simulation.apply_to_machines(&["east-1", "east-2"], Machine::kill_process);
        simulation.push_commit("west-1", REPOSITORY, true).await?;
        let request = run_command(simulation.get_machine("west-1"), async |cluster| {
            let (context, rule) = (&cluster.context, cluster.context.require_fresh_clocks());
            run_barrier(&cluster).await?;
            let barrier_end = Instant::now();
            context.confirm_expiry(rule, get_true_time() + TTL).await?;
            let result = context.confirm_expiry(rule, get_true_time() - TTL).await;
            assert!(matches!(result, Err(Error::InvalidToken(_))), "result={result:?}");
            context.measure_token_time(rule, TTL).await?;
            Ok(barrier_end.elapsed())
        });
        assert_eq!(request.await.unwrap(), Duration::ZERO);
        Ok(())
    });
}

/// East-1 misses a suspension between two barriers of one request, and only the western nodes answer the second.
#[test]
fn readings_of_an_earlier_barrier_accept_no_token() {
    run_sequence(&[], 1, async |simulation| {
        simulation.push_commit("east-1", REPOSITORY, true).await?;
        let machine = simulation.get_machine("east-1");
        let start_request = run_command(machine, async |cluster| Ok(cluster.context.require_fresh_clocks()));
        let (rule, expiry_time) = (start_request.await.unwrap(), get_true_time() + TTL);
        simulation.isolate_nodes(["west-1", "west-2"].map(NodeId::from_name).into());
        simulation.read_branch("east-1", REPOSITORY).await?;
        simulation.isolate_nodes(["east-2", "far-1"].map(NodeId::from_name).into());
        FOUNDER_NAMES[1..].iter().for_each(|name| set_clock_offset(name, 2 * TTL));
        sleep(REACTION_TIME).await;
        let end_request = run_command(machine, async move |cluster| {
            run_barrier(&cluster).await?;
            Ok(cluster.context.confirm_expiry(rule, expiry_time).await)
        });
        let result = end_request.await.unwrap();
        assert!(matches!(result, Err(Error::NoQuorum(_))), "result={result:?}");
        Ok(())
    });
}

/// B271: all clocks are ahead while two nodes each revoke a token that they have dated before the jump.
#[test]
fn revocation_list_ages_by_running_time_during_a_jump() {
    run_sequence(&[], 1, async |simulation| {
        let expires_at = (get_true_time() + TTL).duration_since(UNIX_EPOCH).unwrap().as_secs();
        FOUNDER_NAMES.iter().for_each(|name| set_clock_offset(name, 1000 * TTL));
        sleep(Duration::from_secs(65)).await;
        for (index, name, expected_step) in [(1, "east-1", 1), (2, "west-1", 0)] {
            let request = run_command(simulation.get_machine(name), async move |cluster| {
                let deadline = cluster.context.compute_token_deadline(TTL).unwrap();
                for deadline in [Some(deadline), None] {
                    let ids = [index << 32, u64::MAX].map(|bits| build_token_id(bits, expires_at, deadline));
                    cluster
                        .membership
                        .revoke_tokens(Credential::for_node(), &[(ids[0], expires_at)], false)
                        .await?;
                    assert_eq!(ids.map(|id| cluster.context.is_token_revoked(id, expires_at)), [true, false]);
                }
                Ok(cluster.context.compute_token_deadline(TTL).unwrap() - deadline)
            });
            assert_eq!(request.await.unwrap(), expected_step, "name={name}");
        }
        FOUNDER_NAMES.iter().for_each(|name| set_clock_offset(name, Duration::ZERO));
        Ok(())
    });
}
