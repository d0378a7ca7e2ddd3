# B124: `git push --follow-tags` failed with a ref-scoped token

- **Finder:** an independent tester (a model).
- **Symptom:** `permission denied` for a tag that the repository already had. With `--atomic`, the branch was not pushed.
- **Cause:** The advertisement omits the refs outside the token's scope, so Git sends a creation for each annotated tag.
- **Fix:** Such a creation is `ok` if a read after a barrier shows that annotated tag with the same oid. Nothing is written. The result is that of
  an advertisement with the tag, except that Git prints `[new tag]`. The creation of a ref that the token may write is compared as before.
- **Rejected attempts:** Considered only. Advertising the tags would make every push of every agent as large as the list of tags.
- **Cost:** One barrier for a push with such a command.
- **Test:** `follow_tags::follows_existing_tags_with_a_scoped_token`.
