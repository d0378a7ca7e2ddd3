//! The options of the standard load.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;

use crate::arguments::{parse_count, parse_rate};

#[derive(clap::Args, Clone, Debug, Serialize)]
pub struct MonorepoOptions {
    /// Agent branches
    #[arg(long = "branches", default_value = "20000", value_parser = parse_count, value_name = "N")]
    pub branch_count: usize,
    /// Generate the large repository: a deep tree with a directory of 5,000 files, and a history with merges.
    /// It raises the defaults to 300,000 files, a million commits and a blobless clone every 10 s
    #[arg(long = "large")]
    pub is_large: bool,
    /// Approximate number of files
    #[arg(long = "files", default_value = "5000", default_value_if("is_large", "true", "300000"), value_parser = parse_count, value_name = "N")]
    pub file_count: usize,
    /// Commits on main before the run
    #[arg(long = "commits", default_value = "500", default_value_if("is_large", "true", "1000000"), value_parser = parse_count, value_name = "N")]
    pub commit_count: usize,
    /// Keep the generated repository in this directory. Later runs read it from there, and skip its import on
    /// a cluster that has it
    #[arg(long = "reuse", value_name = "DIR")]
    #[serde(skip)]
    pub cache_directory: Option<PathBuf>,
}

#[derive(clap::Args, Clone, Debug, Serialize)]
pub struct LoadOptions {
    #[command(flatten)]
    #[serde(flatten)]
    pub monorepo: MonorepoOptions,
    /// Pushes per second to agent branches
    #[arg(long, default_value = "400", value_parser = parse_rate, value_name = "RATE")]
    pub push_rate: f64,
    /// Pushes per second to main
    #[arg(long, default_value = "3", value_parser = parse_rate, value_name = "RATE")]
    pub main_rate: f64,
    /// Reads per second, divided by --read-mix
    #[arg(long, default_value = "40000", value_parser = parse_rate, value_name = "RATE")]
    pub read_rate: f64,
    /// Weights of JSON lookups, no-op fetches, prefix listings and one-commit fetches; omitted ones are 0
    #[arg(long, default_value = "lookup=48,no-op=48,listing=3,fetch=1", value_name = "WEIGHTS")]
    pub read_mix: ReadMix,
    /// Listings of all refs per second, in addition to --read-rate
    #[arg(long, default_value = "2", value_parser = parse_rate, value_name = "RATE")]
    pub full_listing_rate: f64,
    /// Depth-1 clones per second, in addition to --read-rate
    #[arg(long, default_value = "1", value_parser = parse_rate, value_name = "RATE")]
    pub clone_rate: f64,
    /// Blobless clones per second, in addition to --read-rate
    #[arg(long, default_value = "0", default_value_if("is_large", "true", "0.1"), value_parser = parse_rate, value_name = "RATE")]
    pub blobless_clone_rate: f64,
    /// Tokens per second that are issued and then revoked. The standard load has none, so that its figures stay
    /// comparable; 5.6 is 20,000 per hour
    #[arg(long, default_value = "0", value_parser = parse_rate, value_name = "RATE")]
    pub revocation_rate: f64,
    /// Random token ids that are revoked before the load. The cluster keeps them permanently
    #[arg(long = "revoked-tokens", default_value = "0", value_name = "N")]
    pub revoked_token_count: usize,
    /// Upper limit of the pack size distribution, in bytes
    #[arg(long, default_value = "4000000", value_parser = parse_count, value_name = "BYTES")]
    pub max_push_size: usize,
    /// Push with tokens for all refs, so that each advertisement lists every branch
    #[arg(long = "unscoped")]
    pub is_unscoped: bool,
    /// Send only the POST of each push, on a keep-alive connection
    #[arg(long = "post-only")]
    pub is_post_only: bool,
    /// Build the pushes of this much time before the load starts, so that the generator needs fewer cores
    /// during it. It takes about 15 KB of memory per push
    #[arg(long = "prebuild", default_value = "0s", value_parser = humantime::parse_duration, value_name = "DURATION")]
    pub prebuild_duration: Duration,
    /// Real `git push` clients beside the load, each compared with a server that does no work
    #[arg(long = "git-clients", default_value = "0", value_name = "N")]
    pub git_client_count: usize,
    /// Unmeasured time before the first phase
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration, value_name = "DURATION")]
    #[serde(skip)]
    pub warm_up: Duration,
}

/// The fractions of the read rate. They add up to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ReadMix {
    pub lookup: f64,
    pub no_op: f64,
    pub listing: f64,
    pub fetch: f64,
}

impl FromStr for ReadMix {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        const NAMES: [&str; 4] = ["lookup", "no-op", "listing", "fetch"];
        let mut weights = [0.0; 4];
        for item in text.split(',') {
            let (name, weight) =
                item.trim().split_once('=').with_context(|| format!("{item:?} is not NAME=WEIGHT"))?;
            let Some(index) = NAMES.iter().position(|known| *known == name) else {
                bail!("unknown read {name:?}, expected one of {NAMES:?}");
            };
            weights[index] =
                f64::from(weight.parse::<u16>().with_context(|| format!("invalid weight {weight:?}"))?);
        }
        let total: f64 = weights.iter().sum();
        ensure!(total > 0.0, "every weight is 0");
        let [lookup, no_op, listing, fetch] = weights.map(|weight| weight / total);
        Ok(Self { lookup, no_op, listing, fetch })
    }
}

/// One of `count` generator processes. It owns the agents whose number is `index` modulo `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected INDEX/COUNT, such as 0/3")?;
        let shard = Self { index: index.parse()?, count: count.parse()? };
        ensure!(shard.index < shard.count, "index {index} is not less than count {count}");
        Ok(shard)
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "{}/{}", self.index, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_read_mixes_and_shards() {
        let mix: ReadMix = "no-op=3, fetch=1".parse().unwrap();
        assert_eq!(mix, ReadMix { no_op: 0.75, fetch: 0.25, ..ReadMix::default() });
        for text in ["", "lookup", "lookup=0", "lookup=-1", "clone=1"] {
            assert!(text.parse::<ReadMix>().is_err(), "{text:?}");
        }
        assert_eq!("2/3".parse::<Shard>().unwrap(), Shard { index: 2, count: 3 });
        for text in ["", "3/3", "0/0", "1"] {
            assert!(text.parse::<Shard>().is_err(), "{text:?}");
        }
    }
}
