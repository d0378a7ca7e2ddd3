# B416: a squash or a merge garbled names that were not in UTF-8

- **Finder:** an independent tester (a model).
- **Symptom:** The new commit had the bytes of a Latin-1 author, without the header `encoding`.
- **Cause:** A new message dropped that header, which also applies to the identities.
- **Fix:** The header stays if the new message is ASCII, and is dropped if the identities are. Otherwise the request is rejected.
- **Rejected options, none measured:** A conversion needs a table for each encoding that Git accepts.
- **Cost:** That rejection.
- **Tests:** `refquorum-git`, `merge::landed_commits::keeps_the_encoding_of_the_identities_under_a_new_message`.
