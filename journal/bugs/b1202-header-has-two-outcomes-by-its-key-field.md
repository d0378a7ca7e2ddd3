# B1202: a request with both keys can get a rejection and a 200

- **Status:** open. No release has a final rejection.
- **Finder:** an independent tester (a model).
- **Symptom:** The duplicate of a rejected request gets 200 once another request with its field has committed in a later repository. Conversely, a new header gets 200 by its field while the name is free, and 422 in the next repository. None of these attempts has an effect.
- **Cause:** Within one repository and while the name is free, the receipt of the field takes precedence over the rejection of the header. A later repository sees only the header.
- **Attempts:** None.
- **Script:** `catalog_0_8/rejected_header_gets_result_of_its_key_field`, for the first order.
