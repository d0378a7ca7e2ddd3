//! When a node abandons a request that it has proxied.

use std::pin::pin;

use refquorum_cluster::{Error, LostNodes};
use refquorum_transport::body::create_full_body;
use tokio::time::timeout;

use super::*;

const OBSERVATION_TIME: Duration = Duration::from_secs(4);

/// B1072. The replica has answered the only probe before each fault starts.
#[test]
fn abandons_a_replica_that_receives_nothing_but_not_a_busy_one_or_one_behind_a_slow_link() {
    run_sequence(&[], 1, async |simulation| {
        let (network, nodes) = (&simulation.network, FOUNDER_NAMES.map(NodeId::from_name));
        let replica = nodes[1];
        let block_senders = |senders: &[NodeId]| {
            *network.blocked_links.lock() = senders.iter().map(|sender| (*sender, replica)).collect();
        };
        network.conditions.lock().max_jitter = Duration::ZERO;
        network.delayed_requests.lock().push((replica, "/"));
        sleep(OBSERVATION_TIME).await;
        let request = simulation.machines[0].call_node(async move |cluster| {
            let (request, lost_nodes) =
                (http::Request::new(create_full_body(Vec::new())), LostNodes::default());
            cluster.proxy.forward_request(&nodes[1..], request, 0, false, &lost_nodes).await.map(drop)
        });
        let mut request = pin!(request.unwrap());
        let mut assert_pending = async |condition: &str, duration| {
            let result = timeout(duration, &mut request).await;
            assert!(result.is_err(), "condition={condition}, result={result:?}");
        };
        assert_pending("busy replica", OBSERVATION_TIME).await;
        network.conditions.lock().max_jitter = Duration::from_millis(600);
        assert_pending("slow links", OBSERVATION_TIME).await;
        network.conditions.lock().max_jitter = Duration::ZERO;
        for _ in 0..4 {
            assert_pending("between outages", Duration::from_millis(700)).await;
            block_senders(&nodes);
            assert_pending("short outage", Duration::from_millis(700)).await;
            block_senders(&[]);
        }
        block_senders(&nodes[2..]);
        assert_pending("replica without a majority", OBSERVATION_TIME).await;

        block_senders(&nodes);
        let result = timeout(Duration::from_secs(3), request).await;
        assert!(matches!(result, Ok(Some(Err(Error::NoQuorum(_))))), "result={result:?}");
        block_senders(&[]);
        network.delayed_requests.lock().clear();
        Ok(())
    });
}
