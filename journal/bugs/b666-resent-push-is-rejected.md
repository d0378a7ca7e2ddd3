# B666: a committed ref of a resent push was reported as rejected

- **Status:** fixed from cluster version 8 on, except for the limit below.
- **Finder:** an independent tester (a model).
- **Symptom:** Git printed `remote rejected` for a ref that its first attempt had committed.
- **Cause:** Only the first stale command was compared with the history, with its last 64 changes, and no other rejection or refusal was.
- **Fix:** The rule of [B456](b456-resent-push-behind-proxy.md) covers every failed command, and all commands if the pack is rejected. The search of a stale ref continues to its old value. Before a replica reports a refusal, it applies the rule to its own history, and reports an unknown outcome if that has the push.
- **Cost:** A barrier for a rejection that has had none. Counted from the code: the refusal of a Git push whose advertisement came from another node, or is outdated, scans the history of its refs, and waits up to 1 s for the index if that has a gap. A new push that equals one in the history gets an unknown outcome instead of a refusal if its advertisement came from another node.
- **Limit:** A refusing node that has not applied the first copy, or cannot resolve the repository's name, still answers `remote rejected`. Without a majority it cannot tell the resend from a new push, which it must refuse. An HTTP error that precedes the body, such as the 401 of a token that has ended, stays too. To replace that one, a node would have to read the bodies of invalid tokens and search the history for them. That was not built.
- **Tests:** In `resent_pushes`, `checks_the_refs_behind_one_that_has_lost_a_race`, `reports_a_name_conflict_or_a_write_rule_only_for_a_new_push`, `reports_a_refusal_only_for_a_push_that_the_replica_has_not_seen_commit` and `finds_a_push_behind_many_later_changes`. The rejection of a pack has none. The limit has two expected failures.
