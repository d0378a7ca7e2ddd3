# B666: a committed ref of a resent push was reported as rejected

- **Status:** fixed for rejections, from cluster version 8 on. A refusal remains.
- **Finder:** an independent tester (a model).
- **Symptom:** Git printed `remote rejected` for a ref that its first attempt had committed.
- **Cause:** Only the first stale command was compared with the history, with its last 64 changes, and no other rejection was.
- **Fix:** The rule of [B456](b456-resent-push-behind-proxy.md) covers every failed command, and all commands if the pack is rejected. The search of a stale ref continues to its old value.
- **Cost:** A barrier for a rejection that has had none.
- **Limit:** A resend that is refused, as without a majority, still gets `remote rejected`, and one with a token that has ended gets 401. A node without a majority cannot tell it from a new push, which it must refuse.
- **Tests:** In `resent_pushes`, `checks_the_refs_behind_one_that_has_lost_a_race`, `reports_a_name_conflict_or_a_write_rule_only_for_a_new_push` and `finds_a_push_behind_many_later_changes`. The rejection of a pack has none. The limit has an expected failure.
