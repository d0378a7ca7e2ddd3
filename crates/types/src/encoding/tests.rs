//! Three versions of one record exchange random values.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::*;

/// The released types, which only postcard has encoded.
mod first {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Record {
        pub version: u64,
        pub nodes: Vec<(String, Option<Duration>)>,
        pub states: BTreeMap<u128, State>,
        pub digest: [u8; 4],
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum State {
        Active,
        Draining(i32),
        Dead { is_final: bool },
    }
}

mod second {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Record {
        pub version: u64,
        pub nodes: Vec<(String, Option<Duration>)>,
        pub states: BTreeMap<u128, first::State>,
        pub digest: [u8; 4],
        #[serde(with = "added_field")]
        pub limits: Vec<(u32,)>,
        pub unknown_fields: UnknownFields,
    }
}

mod third {
    use super::*;

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    pub struct Record {
        pub version: u64,
        pub nodes: Vec<Node>,
        pub states: BTreeMap<u128, State>,
        pub digest: [u8; 4],
        #[serde(with = "added_field")]
        pub limits: Vec<Limit>,
        #[serde(with = "added_field")]
        pub generation: u64,
    }

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    pub struct Node {
        pub name: String,
        pub timeout: Option<Duration>,
        #[serde(with = "added_field")]
        pub cell: u64,
    }

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    pub struct Limit(pub u32, #[serde(with = "added_field")] pub u64);

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    pub enum State {
        Active(#[serde(with = "added_field")] u64),
        Draining(i32, #[serde(with = "added_field")] u64),
        Dead {
            is_final: bool,
            #[serde(with = "added_field")]
            since_epoch: u64,
        },
        Lost,
    }
}

/// For one seed, the fields of a version up to `schema_version` have the same values, and later ones their defaults.
fn generate_record(seed: u64, schema_version: u8) -> third::Record {
    let random = &mut StdRng::seed_from_u64(seed);
    let generate_added = |random: &mut StdRng| {
        let value = random.random::<u64>() * random.random_range(0..2);
        if schema_version == 3 { value } else { 0 }
    };
    let generate_node = |random: &mut StdRng| third::Node {
        name: "n".repeat(random.random_range(0..200)),
        timeout: random.random_bool(0.5).then(|| Duration::from_nanos(random.random())),
        cell: generate_added(random),
    };
    let generate_state = |random: &mut StdRng| match random.random_range(0..3) {
        0 => third::State::Active(generate_added(random)),
        1 => third::State::Draining(random.random(), generate_added(random)),
        _ => third::State::Dead { is_final: random.random(), since_epoch: generate_added(random) },
    };
    let [node_count, state_count, limit_count] = [(); 3].map(|()| random.random_range(0..5));
    third::Record {
        version: random.random::<u64>() >> random.random_range(0..64),
        nodes: (0..node_count).map(|_| generate_node(random)).collect(),
        states: (0..state_count).map(|_| (random.random(), generate_state(random))).collect(),
        digest: random.random(),
        generation: generate_added(random),
        limits: (0..limit_count)
            .map(|_| third::Limit(random.random(), generate_added(random)))
            .filter(|_| schema_version >= 2)
            .collect(),
    }
}

#[test]
fn equals_postcard_while_the_added_fields_have_their_defaults() {
    for seed in 0..500 {
        let record = generate_record(seed, 1);
        let bytes = encode_value(&record);
        let released: first::Record = postcard::from_bytes_exact(&bytes).unwrap();
        assert_eq!(postcard::to_vec(&released).unwrap(), bytes, "seed={seed}");
        assert_eq!(decode_for_update::<first::Record>(&bytes).unwrap(), released, "seed={seed}");
        assert_eq!(decode_for_update::<third::Record>(&bytes).unwrap(), record, "seed={seed}");
    }
}

#[test]
fn skips_the_fields_of_a_newer_version() {
    for seed in 0..500 {
        let record = generate_record(seed, 3);
        let bytes = [&encode_value(&record)[..], b"suffix"].concat();
        assert_eq!(decode_prefix(&bytes).unwrap(), (record, &b"suffix"[..]), "seed={seed}");
        let (older, remainder) = decode_prefix::<first::Record>(&bytes).unwrap();
        assert_eq!(remainder, b"suffix", "seed={seed}");
        assert_eq!(encode_value(&older), encode_value(&generate_record(seed, 1)), "seed={seed}");
    }
}

#[test]
fn retains_unknown_fields_in_any_enclosing_value() {
    for seed in 0..500 {
        let records = [seed, seed + 1000].map(|seed| generate_record(seed, 3));
        let (_, relayed): (Duration, [second::Record; 2]) =
            decode_value(&encode_value(&(Duration::MAX, &records))).unwrap();
        for (relayed, record) in relayed.iter().zip(&records) {
            assert_eq!(encode_value(relayed), encode_value(record), "seed={seed}");
            assert_eq!(encode_value(&((), (), relayed)), encode_value(&((), (), record)), "seed={seed}");
        }
    }
}

#[test]
fn refuses_an_update_only_if_it_would_lose_a_field() {
    let mut refusal_count = 0;
    for seed in 0..500 {
        let record = generate_record(seed, 3);
        let expected = (record != generate_record(seed, 2)).then_some(ErrorKind::Unsupported);
        let actual = decode_for_update::<second::Record>(&encode_value(&record)).err();
        assert_eq!(actual.map(|error| error.kind()), expected, "seed={seed}");
        refusal_count += usize::from(expected.is_some());
    }
    assert!((1..500).contains(&refusal_count), "refusal_count={refusal_count}");
}

#[test]
fn distinguishes_an_unknown_variant_from_invalid_bytes() {
    let cases: [(&[u8], _); 5] = [
        (&encode_value(&third::State::Lost), ErrorKind::Unsupported),
        (&[], ErrorKind::InvalidData),
        (&[2, 7], ErrorKind::InvalidData),
        (&[0, 0], ErrorKind::InvalidData),
        (&[0x80, 0, 2, 0, 1, 0, 0, 1, 0, 0], ErrorKind::InvalidData),
    ];
    for (bytes, expected) in cases {
        assert_eq!(decode_value::<first::State>(bytes).unwrap_err().kind(), expected, "bytes={bytes:?}");
    }
}

#[test]
fn escapes_a_base_that_starts_with_the_table_marker() {
    let value = [0x80_u8, 0, 1, 2];
    assert_eq!(decode_value::<[u8; 4]>(&encode_value(&value)).unwrap(), value);
}

/// These bytes are a stored format.
#[test]
fn writes_the_documented_table() {
    let bytes = encode_value(&vec![third::Limit(7, 0), third::Limit(8, 300)]);
    assert_eq!(bytes, [0x80, 0, 1, 1, 1, 2, 0xac, 0x02, 2, 7, 8]);
}

#[test]
fn survives_mutated_values() {
    let (mut random, mut error_count) = (StdRng::seed_from_u64(1), 0);
    for seed in 0..20_000 {
        let mut bytes = encode_value(&generate_record(seed, 3));
        let index = random.random_range(0..bytes.len().min(60));
        bytes[index] = random.random();
        match decode_value::<second::Record>(&bytes) {
            Ok(record) => assert_eq!(decode_value(&encode_value(&record)).ok(), Some(record), "seed={seed}"),
            Err(_) => error_count += 1,
        }
    }
    assert!((1000..19_000).contains(&error_count), "error_count={error_count}");
}
