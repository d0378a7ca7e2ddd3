# B255: `idempotency_key` hid the other trailers

- **Finder:** an independent tester (a model).
- **Symptom:** `git log --format='%(trailers)'` lost the `Co-authored-by` and `Signed-off-by` of a keyed commit.
- **Cause:** The key started a new paragraph, and Git reads trailers only from the last one.
- **Fix:** The key joins the trailer block, if Git would find one. A digest covers the request and not the commit, so earlier receipts still match.
- **Not chosen:** Always joining the last paragraph makes the key ordinary text if that paragraph is prose.
- **Test:** `idempotency::key_joins_the_trailer_block_that_git_finds` compares 152 messages with stock Git.
