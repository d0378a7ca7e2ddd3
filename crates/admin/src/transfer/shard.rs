//! Divides the repositories of an export among several processes.

use anyhow::{Context, Result};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy)]
pub(super) struct Shard {
    index: u64,
    count: u64,
}

impl Shard {
    pub fn parse_str(text: &str) -> Result<Self> {
        let parse_fields = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let shard = text.split_once('/').and_then(parse_fields).filter(|shard| shard.index < shard.count);
        shard.context("expected INDEX/COUNT with 0 <= INDEX < COUNT")
    }

    pub fn has_siblings(self) -> bool {
        self.count > 1
    }

    pub fn contains_key(self, key: &str) -> bool {
        xxh3_64(key.as_bytes()) % self.count == self.index
    }
}
