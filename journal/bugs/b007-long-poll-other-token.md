# B7: a long poll got 401 for another token

- **Finder:** an independent tester (a model).
- **Symptom:** Polls with valid tokens got 401 after other tokens were revoked.
- **Cause:** A batch of reads shared the opened repository, with the token id of its first request.
- **Fix:** Reads carry no token. A poll that wakes runs a barrier, and the dispatcher then checks the caller's own token.
- **Cost:** One round trip between a change and the answer of a poll, shared by all polls of the repository on the node.
- **Test:** `token_validity::long_polls_are_independent_of_the_revocation_of_other_tokens`.
