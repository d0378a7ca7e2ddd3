# B80: a failed log line ended the node

- **Finder:** an independent tester (a model).
- **Symptom:** with full log volumes, the exit of one node made the other four log a line and abort.
- **Cause:** tracing-subscriber reports a failed write with `eprintln!`, which panics if standard error fails. A panic ends the process.
- **Fix:** `log_internal_errors(false)`. The node has no other output while it runs.
- **Cost:** lines that cannot be written are lost without notice.
- **Test:** `logs::serves_while_standard_error_is_not_writable`.
