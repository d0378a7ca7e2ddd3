# B1042: an ended token got the result of a keyed commit in a later repository

- **Status:** fixed. The fix of B454 caused it, and no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** While the name was free, the token of a purged repository got 200 with the commit and tree oids of a later one for an equal request, and 404 for any other. It had to guess the whole request, including its key.
- **Cause:** `find_former_result` searched every earlier owner, whichever repository the token was for.
- **Fix:** A token's key is its repository's serial, masked with the counts of undeletions and renames. The search decodes their sum, the naming count, and skips the owners for which that fails. A receipt has its naming count too, so a token gets no result from after its end, also in its own repository.
- **Cost:** The key of another repository passes with a probability of 2^-33. A token of a later repository gets 404 for the duplicate of a request to an earlier one.
- **Tests:** `former_owners::ended_token_gets_only_the_results_that_precede_its_end`.
