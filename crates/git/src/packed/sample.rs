//! Samples of the packed commits, which become `.have` lines. See `journal/push-haves.md`.

use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SampledCommit {
    /// The number of commits that precede it in all segments.
    pub position: u64,
    pub oid: ObjectId,
}

/// Allows a gap of `min_gap` positions, or if that is more, of its distance from the tip divided by `gap_divisor`.
/// The size of a sample is therefore logarithmic in the number of commits.
#[derive(Clone, Copy)]
pub struct SampleSpacing {
    pub min_gap: u64,
    pub gap_divisor: u64,
}

impl SampleSpacing {
    pub const STORED: Self = Self { min_gap: 128, gap_divisor: 512 };

    /// Returns the first and the last of `commits`, and those whose removal would leave too large a gap.
    pub fn select_commits(self, commits: &[SampledCommit], tip_position: u64) -> Vec<SampledCommit> {
        let mut selected = Vec::<SampledCommit>::new();
        for (index, commit) in commits.iter().enumerate() {
            if selected.last().zip(commits.get(index + 1)).is_none_or(|(previous, next)| {
                let distance = tip_position.saturating_sub(next.position);
                next.position > previous.position + self.min_gap.max(distance / self.gap_divisor)
            }) {
                selected.push(*commit);
            }
        }
        selected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_gaps_and_size_over_repeated_selections() {
        let (mut sample, oid) = (Vec::new(), ObjectId::from_bytes_or_panic(&[1; 20]));
        for end in (1..=200).map(|index| index * 5000) {
            sample.extend((end - 5000..end).map(|position| SampledCommit { position, oid }));
            sample = SampleSpacing::STORED.select_commits(&sample, end - 1);
            for pair in sample.windows(2) {
                let (gap, distance) = (pair[1].position - pair[0].position, end - pair[1].position);
                assert!(gap <= 128.max(distance / 512), "gap={gap}, distance={distance}");
            }
        }
        assert_eq!((sample[0].position, sample[sample.len() - 1].position), (0, 999_999));
        assert!(sample.len() < 2800, "sample_length={}", sample.len());
    }
}
