# An explicit state for unfinished imports and restores

## Problem

A restore marked its repository with a reserved default branch or size limit. The limit can be used only if the restore knows which one follows, so imports and
[some restores](bugs/b248-unmarked-restore.md) were unmarked, and an export stored their partial state.

## Decision

`transfer_state` is a setting in the root, from cluster version 7 on. One last request clears it and sets the size limit.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A new repository | The catalog entry has the initial state, which applies until the root has a record | A second request, before which an export sees an empty repository. Writing the root first, which leaves a root without a name after each failed creation. |
| Resuming without `--overwrite` | Two states; `restoring` also means that the size limit is pending | One flag, with which a resumed restore would set a limit that the operator had removed (B187) |
| Cluster version 6 | The markers of 0.6.0, after the cluster has rejected the field | No mark: an export by 0.6.0 would then replace the backup. Refusing to restore before the upgrade. |
| A failed transfer that changed nothing | Stays marked, until a repetition or `repo update --clear-transfer-state` | Clearing it: the repository is not what the operator intended, and a push with an unknown outcome may still commit |

An import now makes one more change of the settings for a new repository, and two for an existing one. A restore into a new repository makes one instead of up to three.
