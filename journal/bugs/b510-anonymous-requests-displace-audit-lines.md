# B510: requests without a token displaced the audit lines of writes

- **Status:** fixed.
- **Finder:** two independent testers (models).
- **Symptom:** Beside a stalled reader, they filled the node's queue within 10 s, and a commit lost its line. They could also exhaust the rate limit of journald, which then drops all lines for up to 30 s.
- **Cause:** Their lines had the priority of pushes. `LogRateLimitIntervalSec=0` means "not set" in a unit.
- **Fix:** They get only the first MiB of the queue, and the others 8 MiB beyond that. The unit has an interval of 1 µs. The node limits these lines itself, with separate limits for unsigned and for revoked or expired tokens.
- **Cost:** Above its limit, such a request has no line of its own, and is counted in `omitted_line_count`.
- **Tests:** `audit_lines::limits_the_lines_of_requests_without_a_token`; `log_output::tests::lines_without_a_valid_token_leave_half_of_the_queue_to_the_others`. No test runs journald.
