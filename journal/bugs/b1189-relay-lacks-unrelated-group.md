# B1189: a catalog request is refused if its only relay lacks an unrelated group

- **Status:** open.
- **Finder:** an independent reader (a model), as [an admitted case](admitted-cases.md).
- **Symptom:** In a partial partition, the called node lacks the majority of the name's group, and reaches a peer that has it. The request gets 503 if that peer lacks the majority of any group that the called node has.
- **Cause:** `check_catalog_connectivity` does not know which groups the operation will need, so it accepts only a relay that reaches all of its own and one more.
- **Test:** The expected failure is `sequences::availability::catalog_request_uses_a_relay_that_lacks_an_unrelated_group`.
