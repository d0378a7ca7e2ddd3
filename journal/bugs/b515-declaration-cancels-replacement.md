# B515: `declare-lost` cancelled an earlier `replace`

- **Finder:** an independent tester (a model).
- **Symptom:** After `replace` and then `declare-lost`, half of the node's seats stayed for `replacement_timeout`.
- **Cause:** The map recorded a replacement only for a node that was lost already.
- **Fix:** The declaration of a node that is dead, and not yet lost, records the replacement. In a map that already has the wrong state, repeat `replace`.
- **Cost:** None.
- **Tests:** `refquorum-placement`, `keeps_a_replacement_that_precedes_the_declaration`.
