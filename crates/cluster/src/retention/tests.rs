//! Checks the rules against true time, and gives other tests rows of any age.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use refquorum_storage::StateBatch;
use refquorum_types::{QUORUM_SIZE, RepositoryId, SEAT_COUNT};

use super::rules::{TruncationDecision, merge_start_times};
use super::{Observation, Observations, RunningTime};
use crate::tables::TABLES;
use crate::test_node::wait_until;
use crate::{NodeContext, Repository};

const RETENTION: Duration = Duration::from_secs(100);
const SEED_COUNT: u64 = 2000;

pub(crate) fn build_start_time(context: &NodeContext, age: Duration) -> RunningTime {
    let zero = RunningTime::default();
    zero.convert_time(zero.add_duration(age), context.get_running_time())
}

/// A node is ready once it knows of three voters, and asks only those that it knows of.
pub(crate) async fn wait_for_all_voters(replicas: &[Repository]) {
    let knows_all_voters = |replica: &Repository| {
        replica.repositories.context.list_coordinators(replica.get_id().group).count() == SEAT_COUNT
    };
    wait_until("each node knows of five voters", || replicas.iter().all(knows_all_voters)).await;
}

/// Makes each of `replicas` catch up, and sets the age of all its rows.
pub(crate) async fn set_row_ages(replicas: &[Repository], age: Duration) {
    wait_for_all_voters(replicas).await;
    for replica in replicas {
        replica.read_all_refs().await.unwrap();
        set_replica_row_ages(&replica.repositories.context, replica.get_id(), age).await;
    }
}

pub(crate) async fn set_replica_row_ages(context: &NodeContext, repository: &RepositoryId, age: Duration) {
    let mut batch = StateBatch::new();
    context.storage.wait_until_indexed(context.storage.get_last_position()).await;
    for table in TABLES {
        for row in context.storage.scan_state(repository, table.get_prefix(), None, usize::MAX).unwrap() {
            table.put_row(&mut batch, &row, build_start_time(context, age), context).unwrap();
        }
    }
    context.storage.wait_until_indexed(context.storage.append_batch(repository, batch)).await;
}

#[derive(Clone, Copy, Default)]
struct Disk {
    logged_time: RunningTime,
    /// The start of the age of the one row.
    observed_at: Option<RunningTime>,
    /// The replica has voted, and records the row when it catches up.
    has_vote: bool,
}

#[derive(Clone, Copy, Default)]
struct Replica {
    now: RunningTime,
    /// The speed of the monotonic clock.
    clock_rate: u32,
    is_stopped: bool,
    disk: Disk,
    backup: Disk,
}

struct Model {
    replicas: [Replica; SEAT_COUNT],
    true_age: Duration,
    generator: StdRng,
}

impl Model {
    /// Up to two seats have fast monotonic clocks, and up to two have missed the change.
    fn new(seed: u64) -> Self {
        let (mut generator, mut replicas) = (StdRng::seed_from_u64(seed), [Replica::default(); SEAT_COUNT]);
        for (index, replica) in replicas.iter_mut().enumerate() {
            replica.now = replica.now.add_duration(RETENTION * generator.random_range(0..5));
            replica.disk.has_vote = index < QUORUM_SIZE || generator.random();
            replica.backup = replica.disk;
        }
        replicas.shuffle(&mut generator);
        for (index, replica) in (0..).zip(&mut replicas) {
            replica.clock_rate = if index < seed % 3 { 1000 } else { 1 };
        }
        Self { replicas, true_age: Duration::ZERO, generator }
    }

    fn advance_time(&mut self, duration: Duration) {
        self.true_age += duration;
        for replica in self.replicas.iter_mut().filter(|replica| !replica.is_stopped) {
            replica.now = replica.now.add_duration(duration * replica.clock_rate);
        }
    }

    fn apply_vote(&mut self, index: usize) {
        let Replica { now, disk, .. } = &mut self.replicas[index];
        if std::mem::take(&mut disk.has_vote) {
            disk.observed_at = Some(*now);
        }
    }

    /// Copies the row from three other seats.
    fn copy_seat(&mut self, index: usize) {
        let mut sources: Vec<_> = (0..SEAT_COUNT).filter(|source| *source != index).collect();
        sources.shuffle(&mut self.generator);
        let (now, mut start_times) = (self.replicas[index].now, Vec::new());
        for &source in &sources[..QUORUM_SIZE] {
            self.apply_vote(source);
            let source = self.replicas[source];
            start_times.extend(source.disk.observed_at.map(|time| time.convert_time(source.now, now)));
        }
        let observed_at = &mut self.replicas[index].disk.observed_at;
        if !start_times.is_empty() {
            *observed_at = Some(merge_start_times(*observed_at, &start_times, now));
        }
    }

    fn replace_disk(&mut self, index: usize) {
        self.replicas[index] = Replica { clock_rate: self.replicas[index].clock_rate, ..Replica::default() };
        self.copy_seat(index);
    }

    fn observe_row(&self) -> Observations {
        let observe = |replica: &Replica| match replica.disk.observed_at {
            Some(time) => Observation::Age(time.compute_age(replica.now)),
            None if replica.disk.has_vote => Observation::Unknown,
            None => Observation::Absent,
        };
        Observations(self.replicas.iter().filter(|replica| !replica.is_stopped).map(observe).collect())
    }

    fn prune_row(&mut self, index: usize) {
        let (observations, Replica { now, disk, .. }) = (self.observe_row(), &mut self.replicas[index]);
        disk.observed_at
            .take_if(|time| observations.allows_deletion(time.compute_age(*now), true, RETENTION));
    }

    fn run_random_step(&mut self) {
        let (index, seconds) =
            (self.generator.random_range(0..SEAT_COUNT), self.generator.random_range(0..10));
        let replica = &mut self.replicas[index];
        match self.generator.random_range(0..16) {
            0 => (replica.now, replica.is_stopped) = (replica.disk.logged_time, true),
            1..4 => replica.is_stopped = false,
            4 => replica.disk.logged_time = replica.now,
            5 => replica.backup = replica.disk,
            6 => {
                (replica.disk, replica.now) = (replica.backup, replica.backup.logged_time);
                self.copy_seat(index);
            }
            7 => self.replace_disk(index),
            8..10 => self.apply_vote(index),
            10..13 => self.prune_row(index),
            _ => self.advance_time(Duration::from_secs(seconds)),
        }
    }

    fn count_holders(&self) -> usize {
        self.replicas
            .iter()
            .filter(|replica| replica.disk.has_vote || replica.disk.observed_at.is_some())
            .count()
    }
}

#[test]
fn keeps_three_holders_for_the_true_retention_and_then_deletes_the_row() {
    for seed in 0..SEED_COUNT {
        let mut model = Model::new(seed);
        for _ in 0..200 {
            model.run_random_step();
            if model.true_age < RETENTION {
                assert!(model.count_holders() >= QUORUM_SIZE, "seed={seed}, true_age={:?}", model.true_age);
                let decision = model.observe_row().decide_truncation(true, true, RETENTION);
                assert!(
                    matches!(decision, TruncationDecision::Unproven(_)),
                    "seed={seed}, decision={decision:?}"
                );
            }
        }
        model.replicas.iter_mut().for_each(|replica| replica.is_stopped = false);
        (0..SEAT_COUNT).for_each(|index| model.apply_vote(index));
        // A crash may have lost all running time.
        model.advance_time(model.true_age + 5 * RETENTION);
        (0..SEAT_COUNT).for_each(|index| model.prune_row(index));
        assert_eq!(model.count_holders(), 0, "seed={seed}");
    }
}

#[test]
fn continuous_disk_replacements_do_not_delay_the_expiry_of_a_row_on_all_seats() {
    for seed in 0..SEED_COUNT {
        let mut model = Model::new(seed);
        model.replicas.iter_mut().for_each(|replica| replica.disk.has_vote = true);
        (0..SEAT_COUNT).for_each(|index| model.apply_vote(index));
        for step_index in 0..20 {
            model.advance_time(RETENTION / 20);
            model.replace_disk(step_index % SEAT_COUNT);
        }
        assert_eq!(model.observe_row().get_proven_age(), Some(RETENTION), "seed={seed}");
    }
}

/// A copy restarts the age only while another seat lacks the row, so the last of the first five replacements cannot.
#[test]
fn continuous_disk_replacements_delay_the_expiry_of_a_row_on_fewer_seats_by_less_than_one_round() {
    let (interval, mut holder_counts) = (RETENTION / 20, BTreeSet::new());
    let max_delay = interval * (SEAT_COUNT as u32 - 1);
    for seed in 0..SEED_COUNT {
        let mut model = Model::new(seed);
        (0..SEAT_COUNT).for_each(|index| model.apply_vote(index));
        holder_counts.insert(model.count_holders());
        for index in (0..SEAT_COUNT).cycle() {
            model.advance_time(interval);
            model.replace_disk(index);
            let proven_age = model.observe_row().get_proven_age().unwrap();
            assert!(proven_age <= model.true_age, "seed={seed}, proven_age={proven_age:?}");
            if model.true_age >= RETENTION + max_delay {
                assert!(proven_age >= RETENTION, "seed={seed}, proven_age={proven_age:?}");
                break;
            }
        }
    }
    assert_eq!(holder_counts, BTreeSet::from([3, 4, 5]));
}

#[test]
fn row_without_a_majority_expires_by_the_ages_of_its_holders() {
    for (age, expected) in [(RETENTION / 2, false), (RETENTION, true)] {
        let observations = Observations([&[Observation::Age(age)], &[Observation::Absent; 4][..]].concat());
        assert_eq!(observations.allows_deletion(age, false, RETENTION), expected);
        assert_eq!(
            observations.decide_truncation(false, true, RETENTION) == TruncationDecision::RaiseHorizon,
            expected
        );
    }
}
