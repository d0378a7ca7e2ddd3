//! Seeded random streams, skewed distributions and source-like text.

use std::io::Write;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

/// Returns the stream that `seed` defines for item `index` of `purpose`.
pub fn create_random(seed: u64, purpose: &str, index: u64) -> SmallRng {
    let purpose_seed = xxhash_rust::xxh3::xxh3_64_with_seed(purpose.as_bytes(), seed);
    SmallRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), purpose_seed))
}

/// Draws a rank in `0..count` with a probability of about `1 / (rank + 1)`: Zipf with exponent 1.
pub fn draw_zipf_rank(random: &mut SmallRng, count: usize) -> usize {
    let rank = draw_log_uniform(random, 1, count + 1) - 1;
    rank.min(count - 1)
}

pub fn draw_log_uniform(random: &mut SmallRng, minimum: usize, maximum: usize) -> usize {
    (minimum as f64 * (maximum as f64 / minimum as f64).powf(random.random())) as usize
}

const WORDS: [&str; 32] = [
    "account", "buffer", "cache", "client", "config", "cursor", "entry", "event", "filter", "handler",
    "header", "index", "invoice", "job", "limit", "message", "metric", "offset", "order", "parser", "policy",
    "query", "record", "request", "route", "schema", "session", "stream", "table", "token", "user", "worker",
];

pub fn draw_word(random: &mut SmallRng) -> &'static str {
    WORDS[random.random_range(0..WORDS.len())]
}

/// Generates text that compresses about three times, like source code, and never repeats.
#[derive(Serialize, Deserialize)]
pub struct TextGenerator {
    lines: Vec<String>,
}

impl TextGenerator {
    pub fn new(seed: u64) -> Self {
        let mut random = create_random(seed, "text", 0);
        let draw_line = |line_index| {
            let [a, b, c, d] = std::array::from_fn(|_| draw_word(&mut random));
            match line_index % 6 {
                0 => format!("    let {a}_{b} = {c}.get_{d}()?;\n"),
                1 => format!("    if {a}.{b}_count > MAX_{} {{ return Err({d}); }}\n", c.to_uppercase()),
                2 => format!("    // Updates the {a} of each {b} before the {c} reads its {d}.\n"),
                3 => format!("    self.{a}s.insert({b}.id, {c}_{d}.clone());\n"),
                4 => format!("    for {a} in {b}.iterate_{a}s() {{ {c}.push({a}.{d}); }}\n"),
                _ => format!("    assert_eq!({a}.{b}, expected_{b}, \"{c} {d}\");\n"),
            }
        };
        Self { lines: (0..4096).map(draw_line).collect() }
    }

    /// Appends whole functions until `output` has grown by at least `length` bytes.
    pub fn append_text(&self, random: &mut SmallRng, length: usize, output: &mut Vec<u8>) {
        let end = output.len() + length;
        while output.len() < end {
            let (word, suffix) = (draw_word(random), random.random::<u64>());
            writeln!(output, "pub fn update_{word}_{suffix:x}(&mut self) -> Result<()> {{")
                .expect("a Vec accepts every write");
            for _ in 0..random.random_range(3..12) {
                output.extend_from_slice(self.lines[random.random_range(0..self.lines.len())].as_bytes());
            }
            writeln!(output, "    verify_digest(\"{:x}\")\n}}\n", random.random::<u128>())
                .expect("a Vec accepts every write");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_low_ranks_most_often_and_reaches_the_last_rank() {
        let mut random = create_random(7, "zipf", 0);
        let mut counts = [0u32; 100];
        for _ in 0..100_000 {
            counts[draw_zipf_rank(&mut random, counts.len())] += 1;
        }
        assert!(counts[0] > 5 * counts[9] && counts[9] > 5 * counts[99] && counts[99] > 0, "{counts:?}");
        assert_eq!(draw_zipf_rank(&mut random, 1), 0);
    }
}
