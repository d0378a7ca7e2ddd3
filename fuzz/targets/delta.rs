//! Arbitrary instructions are applied or rejected, and a created delta reproduces its target.
#![no_main]

use refquorum_git::delta::{apply_delta, create_delta};

libfuzzer_sys::fuzz_target!(|input: (&[u8], &[u8])| {
    let (base, other) = input;
    _ = apply_delta(base, other);
    assert!(apply_delta(base, &create_delta(base, other)).unwrap() == other);
});
