# B124: `git push --follow-tags` fails with a ref-scoped token (given up)

- **Finder:** an independent tester (a model).
- **Symptom:** `permission denied` for a tag that the repository already has. With `--atomic`, the branch is not pushed.
- **Cause:** The advertisement omits the refs outside the token's scope, so Git sends a creation for each annotated tag.
- **Reverted attempt:** Such a creation was answered `ok`, without a write, if the tag already had that oid. The push then worked, but an update whose
  old value does not match must be rejected, and a token writes only the refs of its scope. Those promises outrank this one.
- **Rejected:** Advertising the tags. The request does not show the option, so every advertisement would grow with the tags, although its cost must not depend on other refs.
- **Given up:** Git exits with 0 only if the advertisement has the tag, or the report says `ok` for its creation; it fails for a missing status too. The first breaks the promise that a scoped advertisement
  has only writable refs and the default branch, at a cost that is independent of other refs. The second is the reverted attempt. The server has no third message.
- **Kept:** The rejection names the remedies (`follow_tags::names_the_remedies_for_a_followed_tag_outside_the_scope`).
- **Test:** the expected failure `known/follow_tags_fails_with_scoped_token`.
