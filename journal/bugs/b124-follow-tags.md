# B124: `git push --follow-tags`, `--tags` and `--all` failed with a ref-scoped token

- **Finder:** an independent tester (a model).
- **Symptom:** `permission denied` for a ref that the repository already has. With `--atomic`, the branch was not pushed.
- **Cause:** The advertisement omits the refs outside the token's scope, so Git sends a creation for each of them.
- **Options:** Git exits with 0 only if the advertisement has the ref, or the report says `ok` for its creation; it fails for a missing status too.
- **Rejected:** Advertising the refs. The request does not show the option, so every advertisement would grow with them, although its cost must not depend on other refs.
- **First attempt:** Such a creation of a tag was answered `ok`, without a write, if the tag already had that oid. It was reverted, because an update whose
  old value does not match must be rejected, and a token writes only the refs of its scope.
- **Why that was too strict:** For a ref that is never advertised to the token, the zero old oid results from the server's omission, and is not an expectation of the client. The token
  cannot update that ref, so `ok` cannot mean that it has won a race. With a complete advertisement, Git would send no command and exit with 0.
- **Fix:** The creation of a ref that is outside the scope and is not the default branch is a linearizable read. It gets `ok` if the ref has the new oid. Every advertised ref, every nonzero old oid and the JSON API keep the comparison.
- **Cost:** One read for a push with such a command, and none for other pushes.
- **Limits:** Git still uploads the objects that only those refs reach, and they are checked if the push also updates a ref. `--follow-tags` fails for a tag that has another value in the repository, which Git skips with a stock server.
  It also fails, with the branch, for an imported malformed tag, which Git uploads again.
- **Found in review:** A rejected atomic push reported `ok` for its unchanged refs, so Git printed `[new tag]` beside the rejection. They now get `ng`.
- **Tests:** `follow_tags`.
