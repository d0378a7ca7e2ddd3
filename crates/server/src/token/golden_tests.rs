//! The golden bytes of tokens. Without added fields, they equal those of plain postcard.

use refquorum_golden::{Samples, register_type};
use refquorum_types::ObjectId;

use super::claims::{Claims, Extension};

register_type!("claims", Claims);
register_type!("claims-with-base", (Claims, ObjectId));
register_type!("claims-extension", Extension);

#[test]
fn matches_golden_bytes() {
    let samples = Samples::from_registry(&[], &[]);
    samples.check_file(env!("CARGO_MANIFEST_DIR"));
    samples.check_sources("src/token", &[]);
}
