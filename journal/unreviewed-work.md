# Work that awaits a review

These commits are in the history of `main`, but their changes are not in its tree. Each is based on b0a2559.
Git counts them as merged, so restore one with `git diff --binary b0a2559 COMMIT | git apply --3way`.

| commit | work | its journal entry | measured by its author, a model |
| --- | --- | --- | --- |
| b8b5f6d7 | The fix of B273 | `bugs/b273-vote-without-attachment.md` | Not timed |
| 5e2757bd | Endorsements, and in a370d80e the fix of B274 | `endorsements.md` | Small main job, three alternating runs: far push p99 from 106 to 55.5 ms, near from 10.9 to 7.4 |
| 8506a961 | Snapshots for depth-1 clones | `clone-snapshot.md` | A million commits, not alternating: clone p99 from 58 s to 0.5 and 0.9 s |

Each entry lists what is not built or tested. B273 can lose data, so it comes first. It conflicts with the endorsements in ten files:

- Set `is_relayed` in `send_recovered_accept`, unless it sends its own update, and in the Accept of a `Goal::Delegated`.
- Keep `mark_verified` at the start of `handle_delegation`, and the limit `MAX_VERIFYING_FRAME_COUNT`.
- The simulated host must add to `verified_ids` when it stores a confirmed attachment.
