# B208: a small push proposed a new value that only its coordinator had

- **Finder:** an independent tester (a model).
- **Symptom:** Without a fault, a push had an unknown outcome, and listings got 503. One of its refs pointed to a commit of 300 MiB from a rejected branch, which `push.negotiate` had omitted from the pack.
- **Cause:** The fix of [B111](b111-unreplicated-objects.md) copied either the new values or the prerequisites of a small pack. It assumed that such a pack has all new values.
- **Fix:** Every update first copies the new values that its attachment lacks, together with the prerequisites. Git pushes, ref transactions and JSON commits share that code. A tag's target is a prerequisite already.
- **Cost:** One round trip for a small push that also points a ref to a stored object other than the default branch's commit or an old value.
- **Test:** `push::objects::tests::proposes_a_small_pack_only_once_a_majority_has_the_new_values_outside_it`.
