# B492: a stalled terminal as the standard error stopped the node

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Once the reader of its terminal stalled and a request logged a warning, the node answered nothing and ignored SIGTERM.
- **Cause:** A write after `poll` cannot block on a pipe, but can on a terminal or a file. Its thread held the lock for which each diagnostic line, the exit and the panic hook waited.
- **Fix:** Only the thread of the log writes to an output that can block. A diagnostic line waits up to 250 ms for it, so that it survives an abort. After one timeout, none waits until the queue has been empty. The exit and a panic wait 2 s.
- **Cost:** A switch of threads per diagnostic line to a file or terminal, and one delay of 250 ms at the start of a stall.
- **Tests:** `log_output::tests::waits_for_a_blocked_write_at_most_once_and_writes_the_lines_later`.
