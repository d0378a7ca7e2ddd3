# B145: an erasure skipped the destination of a cancelled move

Found by an independent tester (a model).

- **Symptom.** A purge answered 204 while a node that had copied part of the group was down or still copying.
- **Cause.** A failure of a node without a seat counted only if the group's epoch had changed, and a cancelled move changes none.
- **Fix.** Every node must confirm. One without a seat first waits until it has no data of the group and copies none.
- **Cost.** In a cluster of more than five nodes, any unreachable node makes an erasure answer 504. That was already so after a group's first change of a seat.
- **Test.** `erasure_races::purge_requires_the_destination_of_a_cancelled_move`.
