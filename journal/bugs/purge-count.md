# The purge count had no check in a simulation

- **Finder:** a model, by reading. Scripted sequences of the whole-node simulation then showed each defect.
- **Check:** the checker had ignored the history of a repository with a collection. It now requires every change that took effect after all purges, and rejects
  every change that was acknowledged before a successful one. The simulated network can lose selected messages.
  Without the acceptors' refusal, seeds 0 to 999 still pass, so that rule is checked by a scripted sequence and has no entry in `mutate`.

| Symptom | Cause | Fix | Test in `sequences::purges` |
| --- | --- | --- | --- |
| A purged change was listed again. | Only the coordinator knew of a commit. After the purge, the others recovered their votes with the new count. | Three replicas read all refs and sync before the horizon changes. | `recovered_vote_does_not_restore_a_truncated_change` |
| An update after a purge had no entry. | The majority knew the count only in memory, and restarted. | The same step follows the change of the horizon. | `truncation_count_survives_restarts_of_its_voters` |
| One node omitted an update after a purge. | It had received only the refused Accept and the Commit, and its purged entry hid those of the holders. | A purged entry counts as absent in listings and seat copies. | `update_whose_accept_is_delayed_beyond_a_truncation_keeps_its_entry`, which also fails without the acceptors' refusal |
| A purge with a retention above 0 kept a value, and listed a change that never happened. | A lagging replica dated its entry by its failed vote. | A listing or collection drops an entry of a vote that three voters lack. | `failed_vote_keeps_no_value_beyond_a_truncation_with_a_retention` |

- **Rejected:** a recovered vote that keeps its count. If it was not chosen before the purge, it replaces a value afterwards, and that value must be retained.
  Dating a vote by its Prepare would purge a holder's entry up to `ballot_lifetime` too early.
- **Regression:** the purge could not free three full disks, because they could not read all refs, as a reviewer (a model) showed. A full replica now merges the registers without
  their objects. A first attempt let the purge continue without the replicas that could not catch up. It was undone, because it made the first defect possible again in that state.
- **No fix:** a majority that recovers a transaction cannot tell whether it was already chosen, so the change has the time of that recovery. With two replicas down,
  fewer than three voters may lack the entry of a failed vote, which then stays until a later collection.
- **Cost:** a purge takes one or two further rounds with a log sync, and is refused unless three replicas can catch up. For `retention` after a purge with a retention
  above 0, each collection of the repository scans its history twice, and a listing can take a further round trip. Two new peer requests.
