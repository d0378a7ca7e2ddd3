# B499: one owner's service token blocked all revocations

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** A service token issued and revoked tokens of ten years until the log had 4 million entries. An admin could then revoke neither it nor another owner's token.
- **Cause:** All callers shared one limit.
- **Fix:** An admin token has no limit. Each service token has a quota of its own above the shared limit.
- **Rejected options, none built:** An owner in each entry would change the stored log and its copies. A hash of the owner in the id would take random bits that keep ids distinct.
- **Cost:** The log can exceed 4 million entries by a million per service token, about 140 MB. The quota is counted in each node's memory, so a restart renews that node's part.
- **Tests:** `revocation::quota::tests`; `ended_tokens::full_revocation_log_blocks_no_other_caller`, which loads 4 million entries, and so runs only in the full CI.
