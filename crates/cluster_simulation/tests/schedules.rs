//! The schedules that run with every build.

use std::ops::Range;

use refquorum_cluster_simulation::{
    FIRST_CLOCK_SEED, FIRST_LANDING_SEED, MUTATIONS, Statistics, run_schedule,
};
use refquorum_simulation::mutation::check_substitutions;

fn run_seed(seed: u64) -> Statistics {
    match std::panic::catch_unwind(|| run_schedule(seed, false)) {
        Ok(Ok(statistics)) => statistics,
        result => panic!("{result:?}\ncargo run -p refquorum-cluster-simulation -- replay {seed}"),
    }
}

fn run_seeds(seeds: Range<u64>) {
    let mut total = Statistics::default();
    seeds.for_each(|seed| total += run_seed(seed));
    let events = [
        "UpdateRefs Success",
        "UpdateRefs Rejected",
        "UpdateRefs Refused",
        "UpdateRefs Unknown",
        "Fetch Success",
        "ReadHistory Values",
        "CollectGarbage Success",
        "RenameRepository Success",
        "UndeleteRepository Success",
        "feed events",
        "fault Reboot",
        "fault Rollback",
        "command Recover",
    ];
    for event in events {
        assert!(total.counts.contains_key(event), "no schedule has the event {event:?}: {total:?}");
    }
}

#[test]
fn satisfies_the_guarantees_in_the_first_seed_range() {
    run_seeds(0..20);
}

#[test]
fn satisfies_the_guarantees_in_the_second_seed_range() {
    run_seeds(20..40);
}

#[test]
fn satisfies_the_guarantees_with_clock_faults() {
    let mut total = Statistics::default();
    (FIRST_CLOCK_SEED..).step_by(2).take(12).for_each(|seed| total += run_seed(seed));
    let events = [
        "clock JumpAhead",
        "clock JumpBack",
        "clock Stop",
        "clock Suspension",
        "retained DeletedRepository",
        "retained Receipt",
        "retained ReplacedValue",
        "token accepted",
        "token issued",
        "token refused",
        "token rejected",
        "token revocations checked",
    ];
    for event in events {
        assert!(total.counts.contains_key(event), "no schedule has the event {event:?}: {total:?}");
    }
}

#[test]
fn rejects_no_landing_for_an_object_of_its_own_pack() {
    run_seed(17_995_139_290_430);
}

#[test]
fn satisfies_the_guarantees_with_landings() {
    let mut total = Statistics::default();
    (FIRST_LANDING_SEED..).step_by(3).take(10).for_each(|seed| total += run_seed(seed));
    for event in [
        "LandChange Landed",
        "LandChange Rejected",
        "LandChange Refused",
        "LandChange Unknown",
        "ReadLog Log",
    ] {
        assert!(total.counts.contains_key(event), "no schedule has the event {event:?}: {total:?}");
    }
    assert_eq!(run_seed(FIRST_LANDING_SEED), run_seed(FIRST_LANDING_SEED));
}

#[test]
fn replays_a_seed_identically() {
    for seed in 40..44 {
        let other_thread = std::thread::spawn(move || run_seed(seed));
        assert_eq!(run_seed(seed), other_thread.join().unwrap(), "seed={seed}");
    }
}

#[test]
fn every_substitution_matches_the_source_once() {
    check_substitutions(&[MUTATIONS]);
}
