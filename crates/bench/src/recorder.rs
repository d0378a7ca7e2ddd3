//! One thread's measurements: latency histograms, misses and the push time series.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use hdrhistogram::Histogram;
use serde::Serialize;

use crate::failure::Failure;

/// Distinct failure messages that are kept, for wrong answers and for the other misses each.
const MAX_MESSAGE_COUNT: usize = 12;
/// Marks a miss in the push time series.
pub const MISS_MICROSECONDS: u32 = u32::MAX;

/// Reports list operations in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// New connection, advertisement, POST and acknowledgement, with a pack of at most 64 KB.
    WholePush,
    PushPost,
    LargePush,
    MainPush,
    /// A push whose old value had been superseded, and that was correctly not applied.
    SupersededPush,
    GitPush,
    GitPushToNoOpServer,
    RaceWinner,
    RaceLoser,
    /// A whole push to `refs/land/BRANCH`.
    Landing,
    ResumedPush,
    RefTransaction,
    GarbageCollection,
    CommitCreation,
    CommitRetry,
    TokenIssue,
    TokenRevocation,
    RepositoryCreation,
    RepositoryRename,
    RepositoryDeletion,
    RepositoryListing,
    BranchCreation,
    BranchDeletion,
    RefLookup,
    ColdRefLookup,
    WarmRefLookup,
    /// From the acknowledgement of an update to its event or the answer of a long poll, or 0 if that came first.
    Notification,
    FileRead,
    TreeRead,
    CommitRead,
    LogRead,
    Comparison,
    ArchiveRead,
    HistoryRead,
    NoOpFetch,
    PrefixListing,
    FullListing,
    OneCommitFetch,
    SimultaneousFetch,
    ShallowClone,
    BloblessClone,
    FullClone,
}

/// A histogram of microseconds in which a miss is slower than every answer.
#[derive(Clone)]
pub struct Latencies {
    answers: Histogram<u64>,
    max_answer: Duration,
    pub refused_count: u64,
    pub failed_count: u64,
    pub wrong_count: u64,
    /// Answers that arrived in the phase, whichever phase their requests belong to.
    pub completion_count: u64,
}

impl Default for Latencies {
    fn default() -> Self {
        let answers = Histogram::new(2).expect("2 is a valid number of significant digits");
        Self {
            answers,
            max_answer: Duration::ZERO,
            refused_count: 0,
            failed_count: 0,
            wrong_count: 0,
            completion_count: 0,
        }
    }
}

impl Latencies {
    pub fn add_result(&mut self, latency: Duration, result: Result<(), &Failure>) {
        match result {
            Ok(()) => {
                self.answers.record(latency.as_micros() as u64).expect("the histogram resizes itself");
                self.max_answer = self.max_answer.max(latency);
            }
            Err(Failure::Refused(_)) => self.refused_count += 1,
            Err(Failure::Failed(_)) => self.failed_count += 1,
            Err(Failure::Wrong(_)) => self.wrong_count += 1,
        }
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.answers.add(&other.answers).expect("the histogram resizes itself");
        self.max_answer = self.max_answer.max(other.max_answer);
        self.refused_count += other.refused_count;
        self.failed_count += other.failed_count;
        self.wrong_count += other.wrong_count;
        self.completion_count += other.completion_count;
    }

    /// Returns the upper bound in microseconds and the count of each bucket that has answers.
    pub fn list_buckets(&self) -> Vec<(u64, u64)> {
        self.answers
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }

    pub fn get_request_count(&self) -> u64 {
        self.answers.len() + self.get_miss_count()
    }

    pub fn get_miss_count(&self) -> u64 {
        self.refused_count + self.failed_count + self.wrong_count
    }

    /// Returns the nearest-rank quantile in milliseconds, or `None` if that request is a miss.
    pub fn get_quantile(&self, quantile: f64) -> Option<f64> {
        let rank = ((quantile * self.get_request_count() as f64).ceil() as u64).max(1);
        let mut count = 0;
        let bucket = self.answers.iter_recorded().find(|bucket| {
            count += bucket.count_at_value();
            count >= rank
        })?;
        Some(bucket.value_iterated_to().min(self.max_answer.as_micros() as u64) as f64 / 1000.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowKey {
    pub phase_index: usize,
    pub operation: Operation,
    /// `None` for a request through a node that is faulted or has not yet recovered.
    pub site_index: Option<usize>,
}

#[derive(Default)]
pub struct Recorder {
    pub rows: HashMap<RowKey, Latencies>,
    /// By phase index and name of the worker group, how long after its scheduled time each request was started.
    pub lags: HashMap<(usize, &'static str), Latencies>,
    /// By phase index, the waits of the requests that found no idle keep-alive connection.
    pub connection_waits: HashMap<usize, Latencies>,
    /// Push latencies in microseconds through live nodes, by site index and scheduled second.
    pub push_series: HashMap<(usize, u64), Vec<u32>>,
    pub miss_messages: BTreeMap<String, u64>,
    pub wrong_messages: BTreeMap<String, u64>,
}

fn count_message(messages: &mut BTreeMap<String, u64>, message: String, count: u64) {
    if messages.len() < MAX_MESSAGE_COUNT || messages.contains_key(&message) {
        *messages.entry(message).or_default() += count;
    }
}

impl Recorder {
    pub fn add_message(&mut self, node_name: &str, failure: &Failure) {
        match failure {
            Failure::Wrong(_) => {
                count_message(&mut self.wrong_messages, format!("{node_name}: {failure}"), 1)
            }
            _ => count_message(&mut self.miss_messages, failure.to_string(), 1),
        }
    }

    pub fn merge_from(&mut self, other: Self) {
        other.rows.iter().for_each(|(key, row)| self.rows.entry(*key).or_default().merge_from(row));
        other.lags.iter().for_each(|(key, lag)| self.lags.entry(*key).or_default().merge_from(lag));
        for (key, waits) in &other.connection_waits {
            self.connection_waits.entry(*key).or_default().merge_from(waits);
        }
        other
            .push_series
            .into_iter()
            .for_each(|(key, samples)| self.push_series.entry(key).or_default().extend(samples));
        other
            .miss_messages
            .into_iter()
            .for_each(|(text, count)| count_message(&mut self.miss_messages, text, count));
        other
            .wrong_messages
            .into_iter()
            .for_each(|(text, count)| count_message(&mut self.wrong_messages, text, count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_a_fast_refusal_after_every_answer() {
        let mut latencies = Latencies::default();
        (1..=98).for_each(|microseconds| latencies.add_result(Duration::from_micros(microseconds), Ok(())));
        latencies.add_result(Duration::ZERO, Err(&Failure::Refused(String::new())));
        latencies.add_result(Duration::ZERO, Err(&Failure::Failed(String::new())));
        let quantiles = [0.5, 0.98, 0.99, 1.0].map(|quantile| latencies.get_quantile(quantile));
        assert_eq!(quantiles, [Some(0.05), Some(0.098), None, None]);
    }
}
