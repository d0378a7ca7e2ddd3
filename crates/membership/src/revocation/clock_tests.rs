//! Pruning while all clocks are wrong (B271).

use super::*;
use crate::token_id::build_token_id;

const START_TIME: u64 = 1_800_000_000;
const HOUR: u64 = 3600;
const STEP: Duration = Duration::from_mins(10);

struct Token {
    id: u128,
    expires_at: u64,
    true_expiry_time: u64,
    is_revoked: bool,
}

fn revoke_tokens(list: &Revocations, tokens: &[(u128, u64)], now: u64, elapsed: Duration) -> Revocations {
    let pruning = Pruning::from_observation(list.age_minutes, elapsed);
    let next = list.build_next_version(list, tokens.iter().copied(), now, pruning, 0, false);
    next.unwrap().unwrap()
}

/// Each step issues two tokens per TTL and revokes one of them, before, during and after the jump.
#[test]
fn jump_of_any_length_rejects_no_valid_token_and_accepts_no_revoked_one() {
    for (jump_steps, offset_hours) in
        [(5..6, 720), (5..300, 720), (0..5, 720), (0..300, 720), (5..200, 20), (5..300, -720), (0..0, 0)]
    {
        let (mut list, mut tokens) = (Revocations::default(), Vec::<Token>::new());
        for step_index in 0..450 {
            let true_time = START_TIME + step_index * STEP.as_secs();
            let offset = if jump_steps.contains(&step_index) { offset_hours * HOUR as i64 } else { 0 };
            let (now, mut revoked_tokens) = (true_time.strict_add_signed(offset), Vec::new());
            for (ttl, has_deadline) in [(1, true), (3 * HOUR, true), (60 * HOUR, true), (HOUR, false)] {
                for is_revoked in [false, true] {
                    let deadline = has_deadline.then(|| list.compute_deadline(Duration::from_secs(ttl)));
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
            let next = revoke_tokens(&list, &revoked_tokens, now, STEP);
            assert!(next.merge_list(&list).is_none());
            let merged = Revocations::default().merge_list(&next).unwrap();
            assert_eq!(merged.age_minutes, next.age_minutes);
            for token in tokens.iter().filter(|token| token.is_revoked || token.true_expiry_time > true_time)
            {
                assert_eq!(
                    [&next, &merged].map(|list| list.contains_token(token.id, token.expires_at)),
                    [token.is_revoked; 2],
                    "jump_steps={jump_steps:?}, step_index={step_index}, id={:032x}",
                    token.id
                );
            }
            list = next;
        }
        let is_retained =
            |token: &Token| find_deadline(token.id).is_some() && list.expiry_times.contains_key(&token.id);
        let end_time = START_TIME + 448 * STEP.as_secs() - HOUR;
        let mut old_tokens =
            tokens.iter().filter(|token| token.expires_at.max(token.true_expiry_time) < end_time);
        assert!(!old_tokens.any(is_retained), "jump_steps={jump_steps:?}");
    }
}

#[test]
fn idle_time_before_a_token_is_issued_does_not_count_towards_its_deadline() {
    let (list, expires_at) = (Revocations::default(), START_TIME + HOUR);
    let deadline = Some(list.compute_deadline(Duration::from_hours(1)));
    let [revoked_id, valid_id] = [0, u64::MAX].map(|bits| build_token_id(bits, expires_at, deadline));
    let list = revoke_tokens(&list, &[(revoked_id, expires_at)], 2 * START_TIME, Duration::from_hours(1000));
    assert!(list.contains_token(revoked_id, expires_at) && !list.contains_token(valid_id, expires_at));
}

#[test]
fn overflow_prunes_only_the_earliest_entries() {
    let tokens = Vec::from_iter((1..=MAX_RESTORED_REVOCATION_COUNT as u64).map(|time| (time.into(), time)));
    let list = revoke_tokens(&Revocations::from_tokens(&tokens), &[(0, START_TIME)], START_TIME, STEP);
    assert_eq!(list.expiry_times.len(), MAX_RESTORED_REVOCATION_COUNT);
    assert!(list.contains_token(1, 1) && list.contains_token(0, START_TIME));
    assert!(!list.contains_token(u128::MAX, 2));
}

#[test]
fn entries_of_version_6_are_pruned_by_running_time() {
    let build_token = |random_bits, expires_at| (build_token_id(random_bits, expires_at, None), expires_at);
    let tokens =
        [START_TIME - HOUR - 1, START_TIME + HOUR, START_TIME + 100 * HOUR].map(|time| build_token(0, time));
    for (offset_hours, expected_count) in [(0, 1), (720, 1), (-720, 2)] {
        let list = Revocations::default();
        let list = list.build_next_version(&list, tokens, START_TIME, Pruning::ByTimeOfDay, 0, false);
        let mut list = list.unwrap().unwrap();
        for step_index in 1..=18 {
            let true_time = START_TIME + step_index * STEP.as_secs();
            let now = true_time.strict_add_signed(offset_hours * HOUR as i64);
            let next = revoke_tokens(&list, &[(step_index.into(), UNKNOWN_EXPIRY)], now, STEP);
            assert!(next.merge_list(&list).is_none());
            assert!(tokens.iter().all(|(id, expires_at)| next.contains_token(*id, *expires_at)));
            let (valid_id, expires_at) = build_token(1, true_time + 1);
            assert!(!next.contains_token(valid_id, expires_at), "offset_hours={offset_hours}");
            list = next;
        }
        let entry_count = count_entries(&list.expiry_times, true, 0);
        assert_eq!(entry_count, expected_count, "offset_hours={offset_hours}");
    }
}
