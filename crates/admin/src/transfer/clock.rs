//! Reads the local clock together with the cluster's, so that one wrong clock cannot make a generation expire.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::Deserialize;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::client::Client;

/// The local clock counts as correct within this difference. It exceeds the resolution of the cluster's time.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(5);

/// Contains the true time if either clock is correct.
pub(super) struct TimeInterval {
    pub earliest: SystemTime,
    pub latest: SystemTime,
}

pub(super) struct Clocks {
    /// Nodes of releases up to 0.6.0 report none.
    cluster_time: Option<SystemTime>,
    measured_at: Instant,
}

impl Clocks {
    pub fn measure_cluster(client: &Client) -> Result<Self> {
        #[derive(Deserialize)]
        struct ClusterStatus {
            unix_time: Option<u64>,
        }
        let ClusterStatus { unix_time } =
            client.get_json("cluster").context("cannot read the cluster's time")?;
        let cluster_time = unix_time.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds));
        let clocks = Self { cluster_time, measured_at: Instant::now() };
        let TimeInterval { earliest, latest } = clocks.read_time();
        if earliest != latest {
            let seconds = (latest.duration_since(earliest)? + CLOCK_TOLERANCE).as_secs();
            eprintln!("warning: the local clock differs from the cluster's by {seconds} s");
        }
        Ok(clocks)
    }

    pub fn has_cluster_time(&self) -> bool {
        self.cluster_time.is_some()
    }

    pub fn read_time(&self) -> TimeInterval {
        let local_time = SystemTime::now();
        let cluster_time = self.cluster_time.map_or(local_time, |time| time + self.measured_at.elapsed());
        TimeInterval {
            earliest: local_time.min(cluster_time + CLOCK_TOLERANCE),
            latest: local_time.max(cluster_time - CLOCK_TOLERANCE),
        }
    }
}

/// Parses an RFC 3339 time with any offset.
pub(super) fn parse_time(text: &str) -> Result<SystemTime> {
    let time = OffsetDateTime::parse(text, &Rfc3339)
        .context("expected an RFC 3339 time such as 2027-01-31T12:00:00Z")?;
    Ok(time.into())
}

/// Serializes a `SystemTime` in RFC 3339 format.
pub(super) mod rfc3339 {
    use std::time::SystemTime;

    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(time: &SystemTime, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&humantime::format_rfc3339_nanos(*time))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SystemTime, D::Error> {
        super::parse_time(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
