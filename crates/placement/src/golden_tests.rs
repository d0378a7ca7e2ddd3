//! The golden bytes of the cluster map.

use refquorum_golden::{Samples, register_type};

use crate::encoding::EncodedMap;

register_type!("cluster-map", EncodedMap);

#[test]
fn matches_golden_bytes() {
    let samples = Samples::from_registry(&[], &[]);
    samples.check_file(env!("CARGO_MANIFEST_DIR"));
    // These are encoded as an `EncodedMap`.
    samples.check_sources("src", &["ClusterMap", "Node"]);
}
