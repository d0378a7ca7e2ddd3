//! Fixtures of the unit tests.

use rand::RngExt;
use refquorum_types::ObjectId;

use crate::random::create_random;

/// Returns the oid whose bytes all equal `byte`.
pub fn create_oid(byte: u8) -> ObjectId {
    ObjectId::from([byte; 20])
}

/// Yields `count` seeded variants of `original`, each with replaced bytes and possibly truncated.
pub fn iterate_mutations(original: &[u8], count: u64) -> impl Iterator<Item = Vec<u8>> {
    (0..count).map(|index| {
        let mut random = create_random(1, "mutation", index);
        let mut bytes = original.to_vec();
        for _ in 0..random.random_range(1..4) {
            let alphabet = [b'0', b'1', b'f', b' ', b'\n', 0, 0xff, random.random()];
            bytes[random.random_range(0..original.len())] = alphabet[random.random_range(0..alphabet.len())];
        }
        bytes.truncate(random.random_range(0..original.len() * 3));
        bytes
    })
}
