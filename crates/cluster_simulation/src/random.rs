//! The one random number generator of the simulation on this thread.

use std::cell::RefCell;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

thread_local! {
    static GENERATOR: RefCell<Xoshiro256PlusPlus> = RefCell::new(Xoshiro256PlusPlus::seed_from_u64(0));
}

pub fn set_seed(seed: u64) {
    GENERATOR.set(Xoshiro256PlusPlus::seed_from_u64(seed));
}

pub fn sample_number() -> u64 {
    GENERATOR.with_borrow_mut(|generator| generator.random())
}

pub fn sample_range<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    GENERATOR.with_borrow_mut(|generator| generator.random_range(range))
}

pub fn sample_bool(probability: f64) -> bool {
    GENERATOR.with_borrow_mut(|generator| generator.random_bool(probability))
}

/// Returns whole milliseconds up to `max_duration`. Each order of magnitude is equally likely.
pub fn sample_duration(max_duration: Duration) -> Duration {
    let max_milliseconds = max_duration.as_millis() as u64;
    let shift = sample_range(0..=max_milliseconds.checked_ilog2().unwrap_or(0));
    Duration::from_millis(sample_range(0..=max_milliseconds >> shift))
}

pub fn choose_item<T: Clone>(items: &[T]) -> T {
    items[sample_range(0..items.len())].clone()
}

pub fn choose_weighted<T: Copy>(items: &[(T, u32)]) -> T {
    let item = GENERATOR.with_borrow_mut(|generator| items.choose_weighted(generator, |(_, weight)| *weight));
    item.expect("items has a positive weight").0
}

pub fn shuffle_items<T>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    GENERATOR.with_borrow_mut(|generator| items.shuffle(generator));
    items
}
