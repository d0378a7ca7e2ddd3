//! Faults around the replication protocol that the simulation must detect. Release 0.1.0 had most of them.

use refquorum_simulation::mutation::Expectation::{Stuck, Unsafe, UnsafeFromSeed};
use refquorum_simulation::mutation::Mutation;

use crate::{FIRST_CLOCK_SEED, FIRST_LANDING_SEED};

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
        name: "ticket-is-redeemed-without-grants",
        expectation: Unsafe,
        substitutions: &[[
            "membership/tickets/redemption",
            "2 * verified_count > peers.len()",
            "verified_count <= peers.len()",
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
                "config.name < **name",
                "config.name < **name || absent_names.contains(name)",
            ],
            [
                "cluster/membership/founding",
                "try_join_all(promises).await?",
                "futures_util::future::join_all(promises).await.into_iter().map(|id| id.unwrap_or(0)).collect::<Vec<_>>()",
            ],
        ],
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
            "cluster/seat_copy/table_copy",
            "self.copy_rows(tables, sources,",
            "self.copy_rows(tables, &sources[..sources.len().min(1)],",
        ]],
    },
    Mutation {
        name: "revocation-log-skips-missed-batches",
        expectation: UnsafeFromSeed(FIRST_CLOCK_SEED),
        substitutions: &[["membership/revocation/log", "self.previous_id == position.id && ", ""]],
    },
    Mutation {
        name: "revocation-log-stores-no-entries",
        expectation: UnsafeFromSeed(FIRST_CLOCK_SEED),
        substitutions: &[[
            "cluster/cluster_view/revocation/records",
            "build_record(new, last_chunk, &sequences)",
            "build_record(new, &last_chunk[..0], &sequences)",
        ]],
    },
    Mutation {
        name: "history-with-gaps-is-listed-alone",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/repository/history/listing",
            "own_page.is_contiguous(request.end_version, horizon)",
            "!own_page.entries.is_empty()",
        ]],
    },
    Mutation {
        name: "new-occupancy-keeps-the-event-position",
        expectation: Unsafe,
        substitutions: &[[
            "cluster/events/topology",
            "&(node, since_epochs)",
            "&(node, since_epochs.is_empty())",
        ]],
    },
    Mutation {
        name: "landing-ignores-archived-receipts",
        expectation: UnsafeFromSeed(FIRST_LANDING_SEED),
        substitutions: &[[
            "cluster/repository/landing_receipts",
            "self.find_archived_receipts(digests).await?",
            "self.find_archived_receipts(Vec::new()).await?",
        ]],
    },
    Mutation {
        name: "landing-is-refused-after-an-unknown-attempt",
        expectation: UnsafeFromSeed(FIRST_LANDING_SEED),
        substitutions: &[[
            "cluster/landing/mod",
            "unknown_reason = Some(reason.clone())",
            "outcome = Err(Failure::Unavailable(reason.clone()))",
        ]],
    },
];
