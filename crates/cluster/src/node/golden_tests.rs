//! The golden bytes of peer messages, register values and stored state. Private types are registered in their modules.

use std::collections::{BTreeMap, BTreeSet};

use refquorum_git::{EntryHeader, PackManifest};
use refquorum_golden::{Samples, register_type};
use refquorum_membership::{
    Declaration, Founding, Identity, Mark, Occupancy, RestartState, Revocations, RunHistory, TicketState,
};
use refquorum_replication::{Cursor, Divergence, StoredRegister, TransactionId, Vote};
use refquorum_storage::OfferedPack;
use refquorum_types::{Epoch, GroupId, LogPosition, NodeId, ObjectId, RefName, RepositoryId};
use serde_json::json;

use crate::cluster_view::ticket_file::TicketFile;
use crate::object_transfer::fetch::PackRequest;
use crate::object_transfer::pushed_pack::PushedPackId;
use crate::replica_host::frames::Envelope;
use crate::tables::receipt_archive::ArchiveEntry;
use crate::test_node::TestNode;
use crate::{Credential, Receipt, UnclonableRef};

register_type!("envelope", Envelope);
register_type!("attachment", PackManifest);
register_type!("pack-request", PackRequest);
register_type!("pushed-pack-request", (PushedPackId, PackRequest));
register_type!("pack-files-request", (RepositoryId, OfferedPack));
register_type!("peer-pack-record", (ObjectId, EntryHeader));
register_type!("identity", Identity);
register_type!("founding", Founding);
register_type!("revocations", Revocations);
register_type!("occupancy", Occupancy);
register_type!("restart", RestartState);
register_type!("declarations", BTreeSet<Declaration>);
register_type!("shutdown-tickets", TicketState);
register_type!("ticket-file", TicketFile);
register_type!("run-history", RunHistory);
register_type!("peer-marks", BTreeMap<NodeId, Mark>);
register_type!("register", StoredRegister);
register_type!("vote-key", TransactionId);
register_type!("vote", Vote);
register_type!("divergence", Divergence);
register_type!("cursor", Cursor);
register_type!("receipts", Vec<Receipt>);
register_type!("archived-receipt", ArchiveEntry);
register_type!("audit-findings", Vec<UnclonableRef>);
register_type!("unattributed-write", (RefName, u64));
register_type!("checked-group", (GroupId, Epoch));
register_type!("credential", Credential);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn matches_golden_bytes() {
    // The crate `placement` covers the fields of the map.
    let nodes = ["a", "b", "c", "d", "e"].map(|name| json!([[name, "s", "p", 1], "Active", 0]));
    let groups = json!([[0, [0, 1, 2, 3, 4], [0, 0, 0, 0, 0]]]);
    let fixed_fields = [("EncodedMap", "nodes", json!(nodes)), ("EncodedMap", "groups", groups)];
    let samples =
        Samples::from_registry(&TestNode::start_node().await.cluster.router.golden_roots, &fixed_fields);
    samples.check_file(env!("CARGO_MANIFEST_DIR"));
    for source_directory in ["src", "../membership/src", "../replication/src"] {
        samples.check_sources(source_directory, &[]);
    }
}

#[test]
fn matches_the_golden_mark_file() {
    let mut history = RunHistory::default();
    history.add_run(3, LogPosition(0));
    history.add_run(4, LogPosition(0));
    let content = [2, 1, 4, 5].map(u64::to_le_bytes).concat();
    let expected = [&content[..], &crc32fast::hash(&content).to_le_bytes()].concat();
    assert_eq!(history.create_mark(2, LogPosition(5)).encode_bytes()[..], expected);
}
