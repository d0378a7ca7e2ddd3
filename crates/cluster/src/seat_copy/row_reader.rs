//! Reads the same ranges from all sources of a seat copy, and groups the rows so that each key is in only one batch.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use super::table_copy::ExportedRows;
use crate::retention::RunningTime;
use crate::tables::{Row, RowRange, find_table};

const MAX_RANGE_COUNT: usize = 1024;

pub(super) struct CopiedRow {
    pub row: Row,
    /// The start of the row's age on each source that has it, as a local time.
    pub start_times: Vec<RunningTime>,
}

/// Converts the times of one response. Without the time of its source, the rows start at age 0.
#[derive(Clone, Copy, Default)]
pub(super) struct ResponseTime {
    pub source_time: Option<RunningTime>,
    pub local_time: RunningTime,
}

/// The progress of one source.
#[derive(Default)]
pub(super) struct RowReader {
    /// The index of the first range that the source has not sent completely.
    range_index: usize,
    /// What the last response omits of that range.
    rest: Option<RowRange>,
    /// The rows of the last response that are in no batch yet, each with the index of its range.
    rows: VecDeque<(usize, Row)>,
    time: ResponseTime,
}

impl RowReader {
    /// Returns the ranges to request next, or `None` if rows are buffered or the source has sent all of `ranges`.
    pub fn list_next_ranges(&self, ranges: &[RowRange]) -> Option<Vec<RowRange>> {
        let later_ranges = ranges[self.range_index..].iter().skip(usize::from(self.rest.is_some()));
        (self.rows.is_empty() && self.range_index < ranges.len())
            .then(|| self.rest.iter().chain(later_ranges).take(MAX_RANGE_COUNT).cloned().collect())
    }

    pub fn add_response(&mut self, response: ExportedRows, time: ResponseTime, range_count: usize) {
        let (ExportedRows { pages, rest }, start_index) = (response, self.range_index);
        self.range_index = match pages.len() {
            0 => range_count,
            page_count => start_index + page_count - usize::from(rest.is_some()),
        };
        for (index, rows) in (start_index..).zip(pages) {
            self.rows.extend(rows.into_iter().map(|row| (index, row)));
        }
        (self.rest, self.time) = (rest, time);
    }

    /// Returns the range index and the key up to which the source has sent all its rows.
    fn get_position(&self) -> (usize, Option<Vec<u8>>) {
        (self.range_index, self.rest.as_ref().and_then(|rest| rest.start_after.clone()))
    }

    pub fn is_finished(&self, range_count: usize) -> bool {
        self.rows.is_empty() && self.range_index == range_count
    }
}

/// Removes the rows whose keys all `readers` have passed, and returns those of each reader with their range indexes.
pub(super) fn take_batch(readers: &mut [RowReader]) -> io::Result<Vec<Vec<(usize, CopiedRow)>>> {
    let Some((end_index, end_key)) = readers.iter().map(RowReader::get_position).min() else {
        return Ok(Vec::new());
    };
    let (mut start_times, mut batch) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for RowReader { rows, time: ResponseTime { source_time, local_time }, .. } in readers {
        let count =
            rows.partition_point(|(index, (key, _))| (*index, Some(key)) <= (end_index, end_key.as_ref()));
        for (index, row) in rows.range(..count) {
            let observed_at = find_table(&row.0)?.summarize_row(row)?.observed_at;
            let start_time =
                source_time.map_or(*local_time, |time| observed_at.convert_time(time, *local_time));
            start_times.entry((*index, row.0.clone())).or_default().push(start_time);
        }
        batch.push(Vec::from_iter(rows.drain(..count)));
    }
    let add_start_times = |(index, row): (usize, Row)| {
        (index, CopiedRow { start_times: start_times[&(index, row.0.clone())].clone(), row })
    };
    Ok(batch.into_iter().map(|rows| rows.into_iter().map(add_start_times).collect()).collect())
}

#[cfg(test)]
mod tests {
    use refquorum_types::RepositoryId;

    use super::*;
    use crate::encoding::encode_value;
    use crate::tables::keys::REGISTER_AGE_PREFIX;

    /// Answers with up to `budget` of `rows`, each of which is a range number and a key number.
    fn build_response(rows: &[(u8, u8)], ranges: Vec<RowRange>, mut budget: usize) -> ExportedRows {
        let mut response = ExportedRows::default();
        for range in ranges {
            let keys = rows.iter().map(|(range, key)| [REGISTER_AGE_PREFIX, &[*range, *key]].concat());
            let keys =
                keys.filter(|key| key.starts_with(&range.prefix) && Some(key) > range.start_after.as_ref());
            let page =
                Vec::from_iter(keys.take(budget).map(|key| (key, encode_value(&RunningTime::default()))));
            budget -= page.len();
            let start_after = page.last().map(|(key, _)| key.clone());
            response.pages.push(page);
            if budget == 0 {
                return ExportedRows { rest: Some(RowRange { start_after, ..range }), ..response };
            }
        }
        response
    }

    #[test]
    fn counts_the_sources_of_each_row_for_any_page_length() {
        let sources: [&[(u8, u8)]; 3] = [
            &[(0, 1), (0, 2), (0, 3), (2, 1), (2, 2)],
            &[(0, 2), (0, 3), (1, 1), (2, 2)],
            &[(0, 3), (2, 2), (2, 3)],
        ];
        let build_range =
            |number| RowRange::from_prefix(&RepositoryId::SYSTEM, [REGISTER_AGE_PREFIX, &[number]].concat());
        let ranges = [0, 1, 2].map(build_range);
        for budget in 1..=6 {
            let (mut readers, mut actual) =
                ([(); 3].map(|()| RowReader::default()), [(); 3].map(|()| Vec::new()));
            while !readers.iter().all(|reader| reader.is_finished(ranges.len())) {
                for (reader, rows) in readers.iter_mut().zip(sources) {
                    if let Some(requested) = reader.list_next_ranges(&ranges) {
                        let response = build_response(rows, requested, budget);
                        reader.add_response(response, ResponseTime::default(), ranges.len());
                    }
                }
                for (counts, rows) in actual.iter_mut().zip(take_batch(&mut readers).unwrap()) {
                    counts.extend(rows.iter().map(|(_, row)| row.start_times.len()));
                }
            }
            assert_eq!(actual, [vec![1, 2, 3, 1, 3], vec![2, 3, 1, 3], vec![3, 3, 1]], "budget={budget}");
        }
    }
}
