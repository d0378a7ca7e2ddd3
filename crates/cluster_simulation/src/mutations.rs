//! Faults around the replication protocol that the simulation must detect. Release 0.1.0 had most of them.

use refquorum_simulation::mutation::Expectation::{Stuck, Unsafe};
use refquorum_simulation::mutation::Mutation;

pub const MUTATIONS: &[Mutation] = &[
    Mutation {
        name: "start-without-witness-votes",
        expectation: Unsafe,
        substitutions: &[[
            "membership/state",
            "continuity != Continuity::Verified",
            "continuity == Continuity::RolledBack || !self.identity.is_registered",
        ]],
    },
    Mutation {
        name: "recovery-accepts-any-backup-of-a-source",
        expectation: Unsafe,
        substitutions: &[
            [
                "membership/state",
                "sources.get(&node_id) == Some(&storage_id)",
                "sources.contains_key(&node_id)",
            ],
            ["placement/members", "recovery.sources.take_if(|_| voters.count() >= QUORUM_SIZE);", ""],
        ],
    },
    Mutation {
        name: "three-founders-create-a-cluster",
        expectation: Unsafe,
        substitutions: &[
            ["cluster/membership/founding", "!absent_names.is_empty()", "absent_names.len() > 2"],
            [
                "cluster/membership/founding",
                "self.call_node(first_node, CreateCluster)",
                "self.call_node(self.context.node_id, CreateCluster)",
            ],
            [
                "cluster/membership/founding",
                "try_join_all(promises).await?",
                "futures_util::future::join_all(promises).await.into_iter().map(|id| id.unwrap_or(0)).collect::<Vec<_>>()",
            ],
        ],
    },
    Mutation {
        name: "founders-create-a-cluster-without-an-operator",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/membership/registration",
            "let is_unregistered = ",
            "self.create_cluster().await.ok(); let is_unregistered = ",
        ]],
    },
    Mutation {
        name: "cluster-id-is-a-hash-of-the-founders",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/membership/founding",
            "self.context.environment.generate_random()",
            "self.build_initial_map().await?.cluster_id",
        ]],
    },
    Mutation {
        name: "removal-precedes-the-votes-of-successors",
        expectation: Stuck,
        substitutions: &[[
            "placement/edit",
            "if let group_count @ 1.. = self.iterate_preceded_groups(node).count() {",
            "map.predecessors.retain(|_, list| { list.retain(|old| old.node != node); !list.is_empty() });
             if let group_count @ 1.. = 0 {",
        ]],
    },
    Mutation {
        name: "seat-copy-takes-the-history-of-one-source",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/membership/history_copy",
            "sources.iter().enumerate()",
            "sources.iter().enumerate().take(1)",
        ]],
    },
    Mutation {
        name: "history-with-gaps-is-listed-alone",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/repository/history/listing",
            "own_page.is_contiguous(request.end_version)",
            "!own_page.entries.is_empty()",
        ]],
    },
    Mutation {
        name: "landing-ignores-receipts",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/repository/landing/batch",
            "receipt.or_else(|| cache.receipts.find_oid(&request.digest))",
            "receipt",
        ]],
    },
    Mutation {
        name: "landing-is-refused-after-an-unknown-attempt",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/repository/landing/mod",
            "unknown_reason = Some(message);",
            "(error, unknown_reason) = (Error::NoQuorum(message), None::<String>);",
        ]],
    },
    Mutation {
        name: "landing-is-acknowledged-after-a-direct-push",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/repository/landing/batch",
            "Some(RefError::Stale { .. }) => Ok(false),",
            "Some(RefError::Stale { .. }) => Ok(true),",
        ]],
    },
    Mutation {
        name: "seat-copy-omits-events",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/membership/event_copy",
            "in &sources.claims {",
            "in sources.claims.iter().take(0) {",
        ]],
    },
    Mutation {
        name: "cursor-passes-absent-nodes",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/event_feed/reader",
            "if pages.contains_key(node) { end } else { 0 }",
            "until",
        ]],
    },
    Mutation {
        name: "read-does-not-raise-the-floor",
        expectation: Unsafe,
        substitutions: &[["cluster/event_feed/log", "state.floor = state.floor.max(stamp);", ""]],
    },
    Mutation {
        name: "baseline-omits-stored-repositories",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/replica_host/node_barriers",
            "if !summary.matches_digest(replicas.get_local_digest(&repository)?) {",
            "if summary.matches_digest(replicas.get_local_digest(&repository)?) {",
        ]],
    },
];
