# B456: behind a keep-alive proxy, one push committed twice

- **Status:** fixed, except for the limit below, which is given up.
- **Finder:** an independent tester (a model).
- **Symptom:** The response to a push was lost, another client reset the branch, and libcurl resent the push, which undid the reset.
- **Cause:** The proxy kept the connection that the node closes to prevent a resend (B136).
- **Fix:** The actor of a push has a digest of its commands, and a replica remembers when it last advertised to each token. One rule covers every command, whether it would commit or fail: if the history of its ref has that token and digest, the outcome is unknown, unless the ref has the old value and an advertisement has followed its last change. A replica decides alone if it has sent that advertisement or has every searched change, and otherwise asks the voters about all refs at once. The check uses the snapshot of the transaction.
- **Failed attempts, found by other testers:** A replica dated the last change by its own history, so one that had missed it took a new push for a resent one. The check of a stale push read only the local history, and followed the commit of the other refs. It compared single changes instead of pushes (B609), trusted an empty history (B665), and examined one command and only its staleness (B666).
- **Rejected options:** A receipt per push doubles the registers that a push writes, and cannot tell a resent push from a new equal one either.
- **Cost:** Counted from the code: about 14 bytes per transaction and history entry of a push. A scan of 64 entries and a wait for the index per stale push of a Git client, and up to 4,096 entries if its old value is older. One more round trip per 1,024 refs if the advertisement came from another replica, or the push is stale, and the local history has a gap. A gap follows any transaction of several refs, and precedes every ref that is created after a write of its directory or of the root. Cluster version 8.
- **Limit:** An advertisement to the same token between the reset and the resend hides the resend. So do more than 64 changes before the reset, or a purged history.
- **Why that limit stays:** After a push, a reset and another advertisement, the same bytes arrive. They are a resend if the second Git process had nothing to push, and otherwise its new push. The node has seen the same requests in both cases, so it must either commit the resend or refuse every client that pushes a commit again after a reset or a deletion. Only a nonce tells them apart. Against a mock, Git 2.47.3 returned neither a cookie, nor an `ETag`, nor the value of any capability. It echoes one only in a signed push or after a redirect, but nodes never redirect, and `http.followRedirects=false` would fail every push. To count the advertisements against the token's pushes hides the script's case, but not a `--dry-run` or a push that is still being prepared, and refuses valid pushes whose advertisement another one has used up. It was not built.
- **Capabilities as a nonce, not built:** Git does echo whether `report-status-v2`, `object-format` and `agent` were advertised. Those few bits repeat among the advertisements of a shared token, so they only make the second commit rarer. To refuse each push whose bits and commands are in the history would fail a client that repeats a push more often than there are variants. It would also need the history for every push, which costs a third round trip wherever that has a gap.
- **Option for configured clients, not built:** If the server advertises `session-id`, Git with `transfer.advertiseSID=true` sends an id of its process with the commands. In the digest, it would tell a resend from a new push, also for [B609](b609-race-loser-looks-resent.md). Git 2.47.3 sent it to its own `receive-pack` with that setting, which is off by default.
- **Tests:** `resent_pushes::*`; in `idempotency`, `resent_push_neither_commits_again_nor_is_rejected`, `resent_push_with_a_stale_ref_commits_no_other_ref`, `replica_that_missed_changes_tells_a_resent_push_from_a_new_one` and `git_repeats_a_push_after_a_reset_of_several_refs`.
