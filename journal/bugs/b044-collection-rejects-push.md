# B44: A collection made a valid push fail with "missing object"

- **Finder:** an independent tester (a model).
- **Symptom:** A push on a retained value got a final rejection if a collection ran during its validation.
- **Cause:** The prerequisites were pinned only by the insertion, which consumed the pack, so their absence was final. So was the loss of a delta base during its read.
- **Fix:** The pin is the last step of the validation. Both races return the pack, whose prerequisites are then copied and pinned
  for another validation. If the pack has its own copy of a collected base, it is resolved again from that copy.
- **Cost:** One more lookup per prerequisite of a push.
- **Tests:** `unreachable_objects::accepts_a_thin_push_whose_base_is_collected_during_its_validation`; `stored_objects::returns_the_pack_if_its_base_is_collected_during_the_read`
  and `uses_its_own_copy_of_a_base_that_is_collected_before_the_pin` in `refquorum-git`.
- **A further race**, found by reading: if a base was collected after its delta had been resolved, a later check of that object named the pack's own object as missing.
  No peer had it, so the rejection was final. The pack now names the stored base (`stored_objects::names_the_base_that_is_collected_after_its_delta_is_resolved`).
