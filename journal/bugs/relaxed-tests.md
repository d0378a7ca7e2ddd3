# Review of the tests that 0.2.0 relaxed

- **Reviewer:** a model that wrote none of the changes.

| Change | Judgment | Action |
| --- | --- | --- |
| `keeps_the_guarantees_under_faults` runs with retention 0 | It no longer checked the history under erased disks. | Added `keeps_retained_values_through_erased_disks`. |
| `keeps_the_guarantees_while_clocks_jump` skips the revocation client | Needed, because that client's tokens expire within the jumps, but revocation was then unchecked. | Added `rejects_revoked_tokens_while_clocks_jump`. |
| The clone memory test omits `ofs-delta` | As strict: it runs with and without, under one memory cap. | None. |
| A clone's delta depth is at most 50, not exactly 50 | The promise is the upper bound. | None. |
| The base pack test permitted extra objects | It hid B78. | Restored with that fix. |
| The tree bomb has 1,960 levels, not 4,000 | Needed, because deeper trees are rejected. The memory limit is the same. | None. |

## Tests that were relaxed up to 0.7.0

An independent reader (a model) listed these.

| Change | Result |
| --- | --- |
| The model of retention allowed only two seats with a fast clock or a missed change | Restored with the fix of B440. |
| The simulated operator did not repeat a recovery | Restored with the fix of B960. |
| The revocation of a large list retried 503 and 504 | The retry is removed. |
| The tests of slow peers avoided pack streams | Both now also run with streams. |
| No `refquorum check` in the suite checked its time limits | `keeps_the_time_guarantees_under_faults` does, alone in CI. It passed 8 of 8 runs at load averages of 64 to 110 on 32 cores. |
| CI skipped the upgrade tests in a shallow clone | It fetches the history, and fails if it cannot build an earlier release. |
| The upgrade tests excuse two failures during an outage | Unchanged: both are documented answers, and [the cause of the CI failure](unreliable-tests.md#the-upgrade-tests) stays unproven. Six more runs passed, at load averages of 68 to 357. |
| An isolated node's small write may get 504 instead of 503 | Unchanged. Its endorsements are in flight when the node loses its majority, so a refusal could be false. |
| The dates of history entries are not asserted | Unchanged. See [the admitted cases](admitted-cases.md). |
| Test proxies forward to the ports of stopped nodes | Unchanged. The mock servers use another address. |
| CI omits the push of one gigabyte and the replay of real merges | Unchanged. They need 8 GB of disk space and an outside repository. |
| The `syncfs` branch of B405 has no test | Unchanged. |

## Contradictions between the documents of 0.7.0

The documents now agree with the code on: wrong clocks beside a node that is down; the push that needs all five replicas; the edits of `peers`; the commands that need `git`; the rights
of service tokens; the run with 4 million repositories; deletions on a full disk; the two alerts on the watermark and on awaited nodes; what waits for `cluster upgrade`; the code `upgrade_required`; and
the group of a fork. The page that listed bugs without a test is replaced by the README's section.
