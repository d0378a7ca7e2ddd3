//! The transfer, branches and pruning of the log. Some tests have all clocks wrong (B271).

use std::sync::Arc;
use std::time::Duration;

use super::log::{MAX_ENTRY_COUNT, MAX_TAIL_WEIGHT};
use super::*;
use crate::token_id::{build_token_id, find_deadline};

const START_TIME: u64 = 1_800_000_000;
const HOUR: u64 = 3600;
const STEP: Duration = Duration::from_mins(10);

struct Token {
    id: u128,
    expires_at: u64,
    true_expiry_time: u64,
    is_revoked: bool,
}

fn commit_batch(
    log: &mut RevocationLog,
    tokens: &[RevokedToken],
    now: u64,
    elapsed: Duration,
) -> Arc<RevocationBatch> {
    let previous = log.get_position();
    let id =
        tokens.iter().fold(previous.id.wrapping_add(1), |id, token| id.wrapping_mul(31) ^ token.0 as u64);
    let observation = AgeObservation { age_milliseconds: log.get_bounds().age_milliseconds, elapsed };
    let position = BatchPosition { sequence: previous.sequence + 1, id };
    let batch =
        Arc::new(log.build_batch(position, tokens.to_vec(), PruningBounds::default(), now, observation));
    assert!(log.append_batch(batch.clone()));
    batch
}

fn revoke_ids(log: &mut RevocationLog, ids: impl IntoIterator<Item = u128>) -> Arc<RevocationBatch> {
    let tokens = Vec::from_iter(ids.into_iter().map(|id| (id, START_TIME)));
    commit_batch(log, &tokens, START_TIME, Duration::ZERO)
}

/// Calls `change_source` after each page.
fn copy_log(source: &mut RevocationLog, mut change_source: impl FnMut(&mut RevocationLog)) -> RevocationLog {
    let (mut copy, mut next_id) = (RevocationLog::default(), Some(0));
    while let Some(start_id) = next_id {
        let page = source.build_page(start_id, 100);
        next_id = page.next_id;
        copy.add_page(page);
        change_source(source);
    }
    for batch in source.list_batches(copy.get_position(), usize::MAX).unwrap() {
        assert!(copy.append_batch(batch));
    }
    copy
}

/// Each step issues two tokens per TTL and revokes one of them, before, during and after the jump.
#[test]
fn jump_of_any_length_rejects_no_valid_token_and_accepts_no_revoked_one() {
    for (jump_steps, offset_hours) in
        [(5..6, 720), (5..300, 720), (0..5, 720), (0..300, 720), (5..200, 20), (5..300, -720), (0..0, 0)]
    {
        let (mut log, mut tokens) = (RevocationLog::default(), Vec::<Token>::new());
        for step_index in 0..450 {
            let true_time = START_TIME + step_index * STEP.as_secs();
            let offset = if jump_steps.contains(&step_index) { offset_hours * HOUR as i64 } else { 0 };
            let (now, mut revoked_tokens) = (true_time.strict_add_signed(offset), Vec::new());
            for (ttl, has_deadline) in [(1, true), (3 * HOUR, true), (60 * HOUR, true), (HOUR, false)] {
                for is_revoked in [false, true] {
                    let deadline =
                        has_deadline.then(|| log.get_bounds().compute_deadline(Duration::from_secs(ttl)));
                    let id = build_token_id((tokens.len() as u64) << 32, now + ttl, deadline);
                    tokens.push(Token {
                        id,
                        expires_at: now + ttl,
                        true_expiry_time: true_time + ttl,
                        is_revoked,
                    });
                    revoked_tokens.extend(is_revoked.then_some((id, now + ttl)));
                }
            }
            let mut merged = log.clone();
            commit_batch(&mut log, &revoked_tokens, now, STEP);
            merged.adopt_copy(copy_log(&mut log, |_| {}));
            assert_eq!((merged.list_uncommitted(1), merged.get_bounds()), (None, log.get_bounds()));
            for token in tokens.iter().filter(|token| token.is_revoked || token.true_expiry_time > true_time)
            {
                assert_eq!(
                    [&log, &merged].map(|log| log.contains_token(token.id, token.expires_at)),
                    [token.is_revoked; 2],
                    "jump_steps={jump_steps:?}, step_index={step_index}, id={:032x}",
                    token.id
                );
            }
        }
        // This batch ends the current sweep, and the second one examines all entries.
        (0..2)
            .for_each(|_| _ = commit_batch(&mut log, &[], START_TIME + 449 * STEP.as_secs(), Duration::ZERO));
        let is_retained =
            |token: &Token| find_deadline(token.id).is_some() && log.get_entry(token.id).is_some();
        let end_time = START_TIME + 448 * STEP.as_secs() - HOUR;
        let mut old_tokens =
            tokens.iter().filter(|token| token.expires_at.max(token.true_expiry_time) < end_time);
        assert!(!old_tokens.any(is_retained), "jump_steps={jump_steps:?}");
    }
}

#[test]
fn idle_time_before_a_token_is_issued_does_not_count_towards_its_deadline() {
    let (mut log, expires_at) = (RevocationLog::default(), START_TIME + HOUR);
    let deadline = Some(log.get_bounds().compute_deadline(Duration::from_hours(1)));
    let [revoked_id, valid_id] = [0, u64::MAX].map(|bits| build_token_id(bits, expires_at, deadline));
    for tokens in [&[(revoked_id, expires_at)][..], &[]] {
        commit_batch(&mut log, tokens, 2 * START_TIME, Duration::from_hours(1000));
    }
    assert!(log.contains_token(revoked_id, expires_at) && !log.contains_token(valid_id, expires_at));
}

#[test]
fn full_log_prunes_nothing_by_the_clocks_and_limits_each_kind_of_id_separately() {
    let mut log = RevocationLog::default();
    revoke_ids(&mut log, 1..MAX_ENTRY_COUNT as u128);
    assert!(log.has_capacity(0));
    commit_batch(&mut log, &[(0, START_TIME)], 2 * START_TIME, STEP);
    assert_eq!(log.count_entries(), MAX_ENTRY_COUNT);
    assert!(!log.contains_token(u128::MAX, 1));
    let ids = [u128::MAX, 0, build_token_id(0, START_TIME, Some(1))];
    assert_eq!(ids.map(|id| log.has_capacity(id)), [false, true, true]);
}

#[test]
fn entries_of_version_6_are_pruned_by_running_time() {
    let build_token = |random_bits, expires_at| (build_token_id(random_bits, expires_at, None), expires_at);
    let tokens =
        [START_TIME - HOUR - 1, START_TIME + HOUR, START_TIME + 100 * HOUR].map(|time| build_token(0, time));
    for (offset_hours, expected_count) in [(0, 1), (720, 1), (-720, 2)] {
        let (list, mut log) = (Revocations::default(), RevocationLog::default());
        let list = list.build_next_version(&list, tokens, START_TIME, true, 0, false).unwrap().unwrap();
        log.add_uncommitted([], list.get_bounds());
        commit_batch(&mut log, &list.list_tokens(), START_TIME, Duration::ZERO);
        for step_index in 1..=19 {
            let true_time = START_TIME + step_index * STEP.as_secs();
            commit_batch(&mut log, &[], true_time.strict_add_signed(offset_hours * HOUR as i64), STEP);
            assert!(tokens.iter().all(|(id, expires_at)| log.contains_token(*id, *expires_at)));
            let (valid_id, expires_at) = build_token(1, true_time + 1);
            assert!(!log.contains_token(valid_id, expires_at), "offset_hours={offset_hours}");
        }
        assert_eq!(log.count_entries(), expected_count, "offset_hours={offset_hours}");
    }
}

#[test]
fn lists_admin_and_restored_tokens_until_both_the_clocks_and_the_running_time_pass_their_expiry() {
    let (mut log, expires_at) = (RevocationLog::default(), START_TIME + HOUR);
    let tokens = [None, Some(500_000)].map(|deadline| (build_token_id(0, expires_at, deadline), expires_at));
    commit_batch(&mut log, &tokens, START_TIME, STEP);
    for step_index in 1..=13 {
        commit_batch(&mut log, &[], 2 * START_TIME, STEP);
        let counts = [START_TIME, 2 * START_TIME].map(|now| log.iterate_unexpired_tokens(now).count());
        assert_eq!(counts, [2, if step_index < 13 { 2 } else { 0 }], "step_index={step_index}");
    }
    assert!(tokens.iter().all(|(id, expires_at)| log.contains_token(*id, *expires_at)));
}

/// B264, for a log in which every entry has expired.
#[test]
fn batch_has_a_size_and_a_number_of_changes_that_are_independent_of_the_log() {
    let mut log = RevocationLog::default();
    revoke_ids(&mut log, (0..200_000).map(|index| build_token_id(index << 32, START_TIME, Some(0))));
    log.take_changed_keys();
    let batch = commit_batch(&mut log, &[(u128::MAX, u64::MAX)], START_TIME + 2 * HOUR, STEP);
    assert!(refquorum_types::encoding::encode_value(&batch).len() < 128);
    assert_eq!((log.take_changed_keys().0.len(), log.count_entries()), (261, 200_001 - 260));
}

#[test]
fn sends_batches_only_to_a_node_whose_position_they_follow() {
    let mut log = RevocationLog::default();
    let first = revoke_ids(&mut log, [1]);
    let mut branch = log.clone();
    revoke_ids(&mut branch, [2]);
    let batches = [3, 4].map(|id| revoke_ids(&mut log, [id]));
    let count_batches =
        |log: &RevocationLog, position| log.list_batches(position, usize::MAX).map(|list| list.len());
    let positions =
        [BatchPosition::default(), first.get_position(), branch.get_position(), log.get_position()];
    assert_eq!(positions.map(|position| count_batches(&log, position)), [Some(3), Some(2), None, Some(0)]);
    assert_eq!(log.list_batches(positions[0], 1).unwrap().len(), 1);
    assert!(!batches.into_iter().any(|batch| branch.append_batch(batch)));

    revoke_ids(&mut log, 0..MAX_TAIL_WEIGHT as u128);
    assert_eq!(positions.map(|position| count_batches(&log, position)), [None, None, None, Some(1)]);
}

#[test]
fn copy_of_a_changing_log_keeps_the_entries_of_another_branch_until_they_are_committed() {
    let mut log = RevocationLog::default();
    revoke_ids(&mut log, 1000..1500);
    let (mut branch, mut new_ids) = (log.clone(), 0..);
    revoke_ids(&mut branch, [2000]);
    branch.take_changed_keys();
    branch.adopt_copy(copy_log(&mut log, |log| _ = revoke_ids(log, new_ids.next())));
    assert_eq!(branch.take_changed_keys().0, [0, 1, 2, 3, 4, 2000]);
    assert_eq!(branch.list_uncommitted(10), Some(vec![(2000, START_TIME)]));
    assert_eq!(copy_log(&mut branch, |_| {}).list_uncommitted(10), branch.list_uncommitted(10));
    assert!(branch.append_batch(revoke_ids(&mut log, [2000])));
    assert_eq!((branch.list_uncommitted(10), branch.list_keys().0), (None, log.list_keys().0));
}

#[test]
fn entries_of_an_interrupted_change_are_uncommitted_after_a_restart() {
    let mut log = RevocationLog::default();
    revoke_ids(&mut log, [1]);
    let (old, mut loaded) = (log.clone(), RevocationLog::default());
    revoke_ids(&mut log, [2, 3]);
    (1..=2).for_each(|id| loaded.load_entry(id, log.get_entry(id).unwrap()));
    loaded.finish_loading(log.build_partial_summary(&old), Vec::new());
    assert_eq!(loaded.get_position(), old.get_position());
    assert_eq!(loaded.list_uncommitted(10), Some(vec![(1, START_TIME), (2, START_TIME)]));
    assert_eq!(loaded.take_changed_keys().0, [1, 2]);
}

#[test]
fn keeps_an_entry_that_was_stored_with_a_false_expiry() {
    let (mut log, expires_at) = (RevocationLog::default(), START_TIME + HOUR);
    let id = build_token_id(1, expires_at, None);
    commit_batch(&mut log, &[(id, 0)], START_TIME, Duration::ZERO);
    revoke_ids(&mut log, [1]);
    assert!(log.contains_token(id, expires_at));

    let (list, empty_list) = (Revocations::from_tokens(&[(id, 0)]), Revocations::default());
    let list = list.build_next_version(&empty_list, [(1, expires_at)], START_TIME, true, 0, false);
    assert!(list.unwrap().unwrap().contains_token(id, expires_at));
}

#[test]
fn commits_the_correction_of_a_false_expiry_once() {
    let token = (build_token_id(1, START_TIME + HOUR, None), START_TIME + HOUR);
    let (mut log, mut loaded) = (RevocationLog::default(), RevocationLog::default());
    let false_token = (token.0, 0);
    commit_batch(&mut log, &[false_token], START_TIME, Duration::ZERO);
    loaded.insert_entry(false_token, true);
    assert_eq!([&log, &loaded].map(|log| log.list_uncommitted(10)), [Some(vec![token]), Some(vec![token])]);
    for token in [token, false_token] {
        commit_batch(&mut log, &[token], START_TIME, Duration::ZERO);
        assert_eq!(log.list_uncommitted(10), None);
    }
}
