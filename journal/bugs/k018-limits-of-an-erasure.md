# K18: an erasure can fail or leave remains

A model compared this admission with the manual and the code. A [later run](suspected-cases.md) agrees. No part of it contradicts a guarantee.

| Admission | Today |
| --- | --- |
| 504 while a node is unreachable, a former holder retains the group, a clone pins an object or a `damaged-*` directory exists | Holds, and is required: success means that every node has confirmed the erasure. The answer names the nodes, and the command can be repeated. A bundle of excluded data is one more such cause. |
| The disk of a removed node is not reached | Holds. It is no node of the cluster any more, so the operator has to erase it. |
| Ref names and oids stay in the index until its next compaction | Holds. The guarantee covers objects. After `repo gc`, the receipts of keyed commits keep names and oids until they expire, which the manual now states. |

One case in which a purge answered 204 and left objects had another cause, and is fixed: [a recovery that splits the deleted repositories of a name](b170-recovery-splits-deleted-repositories.md).
