# K14: one unexplained "repository not found"

It cannot be settled, and there is no reproduction. A model examined it again by reading the code.

- **Observation:** One answer in the [first long run](../separate-machines.md), from a generator that still sent requests 19 s after the cluster had been erased and created again.
  The new cluster did not have its repository, so that would be a right answer. The report has no time for it.
- **Present code:** A name is resolved by reads of its entry and of the root, each after a barrier. A missing majority is a refusal, and so is a value from a recovery
  that the node does not know yet. The catalog has changed since, with the fixes of B12 to B15.
- **Coverage:** `refquorum check` and the whole-node simulation compare each such answer with the history of the name.
