//! The random schedules that run with every build, and the scripted ones.

use refquorum_simulation::{FIRST_ENDORSEMENT_SEED, SCRIPTS, Statistics, run_schedule};

fn run_seeds(seeds: impl Iterator<Item = u64>) -> Statistics {
    let mut total = Statistics::default();
    for seed in seeds {
        match std::panic::catch_unwind(|| run_schedule(seed, false)) {
            Ok(Ok(statistics)) => total += statistics,
            result => panic!("{result:?}\ncargo run --release -p refquorum-simulation -- replay {seed}"),
        }
    }
    let counts = [
        total.answered_read_count,
        total.committed_count,
        total.rejected_count,
        total.refused_count,
        total.unknown_count,
        total.crash_count,
        total.lost_disk_count,
        total.moved_seat_count,
        total.deleted_object_count,
    ];
    assert!(counts.iter().all(|count| *count >= 50), "an outcome or a fault is too rare: {total:?}");
    total
}

#[test]
fn satisfies_the_guarantees_in_the_first_seed_range() {
    run_seeds(0..1000);
}

#[test]
fn satisfies_the_guarantees_in_the_second_seed_range() {
    run_seeds(1000..2000);
}

#[test]
fn satisfies_the_guarantees_with_endorsements() {
    let total = run_seeds((FIRST_ENDORSEMENT_SEED..).step_by(2).take(1000));
    assert!(total.endorsed_count >= 500 && total.invalidated_count >= 500, "total={total:?}");
}

#[test]
fn replays_a_seed_identically() {
    for seed in (0..20).chain(FIRST_ENDORSEMENT_SEED..FIRST_ENDORSEMENT_SEED + 20) {
        assert_eq!(run_schedule(seed, false), run_schedule(seed, false), "seed={seed}");
    }
}

#[test]
fn satisfies_the_guarantees_in_scripted_schedules() {
    for script in SCRIPTS {
        assert_eq!(script.run_script(false), Ok(()), "script={}", script.name);
    }
}
