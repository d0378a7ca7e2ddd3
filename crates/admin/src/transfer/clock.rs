//! Reads the local clock together with the cluster's, so that one wrong clock cannot make a generation expire.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::Deserialize;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::client::Client;

/// Two clocks count as equal within this difference. It exceeds the resolution of the cluster's time.
pub(super) const CLOCK_TOLERANCE: Duration = Duration::from_secs(5);

/// The cluster's times when its response arrived at `measured_at`.
pub(super) struct Clocks {
    /// Nodes of releases up to 0.6.0 report none.
    cluster_time: Option<SystemTime>,
    /// The node has truncated `cluster_time` to this.
    resolution: Duration,
    /// Nodes of releases up to 0.7.0 report none, nor does a node that has not yet read three clocks.
    confirmed_time: Option<SystemTime>,
    measured_at: Instant,
}

impl Clocks {
    pub fn measure_cluster(client: &Client) -> Result<Self> {
        #[derive(Deserialize)]
        struct ClusterStatus {
            unix_time: Option<u64>,
            unix_milliseconds: Option<u64>,
            confirmed_unix_milliseconds: Option<u64>,
        }
        let status: ClusterStatus = client.get_json("cluster").context("cannot read the cluster's time")?;
        let (cluster_time, resolution) = match status.unix_milliseconds {
            Some(milliseconds) => (Some(Duration::from_millis(milliseconds)), Duration::from_millis(1)),
            None => (status.unix_time.map(Duration::from_secs), Duration::from_secs(1)),
        };
        let cluster_time = cluster_time.map(|time| UNIX_EPOCH + time);
        let confirmed_time =
            status.confirmed_unix_milliseconds.map(|time| UNIX_EPOCH + Duration::from_millis(time));
        let clocks = Self { cluster_time, resolution, confirmed_time, measured_at: Instant::now() };
        let difference = cluster_time.map(|time| time.elapsed().unwrap_or_else(|error| error.duration()));
        if let Some(difference) = difference.filter(|difference| *difference > CLOCK_TOLERANCE) {
            eprintln!("warning: the local clock differs from the cluster's by {} s", difference.as_secs());
        }
        Ok(clocks)
    }

    /// Returns the later of the local time and the cluster's.
    pub fn read_latest_time(&self) -> SystemTime {
        let cluster_time = self.cluster_time.map(|time| time + self.measured_at.elapsed());
        let local_time = SystemTime::now();
        cluster_time.filter(|time| *time > local_time).map_or(local_time, |time| time + self.resolution)
    }

    /// Returns a time that three clocks of the cluster have reached.
    pub fn read_confirmed_time(&self) -> Option<SystemTime> {
        self.confirmed_time.map(|time| time + self.measured_at.elapsed())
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
