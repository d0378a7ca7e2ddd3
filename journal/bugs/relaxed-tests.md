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
