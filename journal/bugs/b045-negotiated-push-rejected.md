# B45: A pause of one replica made a negotiated push fail with "missing object"

- **Finder:** an independent tester (a model).
- **Symptom:** A push that omitted a commit which only the paused replica had acknowledged got a final rejection.
- **Cause:** Three replicas without an object prove that no value retains it, but not that no replica has offered it to the client.
- **Fix:** A push with a pack is rejected only if all five replicas lack the object. Without all five answers it is refused with `no quorum`.
- **Cost:** While a replica is down, an incomplete push is refused, after up to 3 s, instead of rejected. Complete pushes are not affected.
- **Tests:** `unreachable_objects::refuses_a_push_while_the_only_replica_with_its_prerequisite_is_paused`.
