# B14: a listing omitted a repository during its rename

- **Finder:** an independent tester (a model).
- **Symptom:** Empty listings of an owner with one repository.
- **Cause:** The old name was invalid when it was checked, and the new one was not yet a candidate.
- **Fix:** A listing follows each entry to the name in its root, and lists each repository once. It takes up to three rounds, until the versions of the entries show that it has read every value since its previous round. A rename keeps an old entry that an earlier rename wrote, so that a later round finds a repository that keeps moving.
- **Second fix:** sorted pages still missed a repository that was renamed into an earlier page, or in each round while its old names were reused. `renamed=true` lists the roots that have a rename, in the order of the ids. A repository either has its first name throughout a sorted listing, or such a root throughout a later listing by id, so the two together are complete. `repo list`, `verify` and `export` use both. It costs a scan of all ids on every node. Tests: `complete_listings::*`.
- **Still open:** the sorted pages alone. They could show a repository whose new name precedes the cursor only under its old name, from a snapshot of all groups that lasts as long as the client pages. The catalog keeps no old versions and has no order between groups.
- **Given up:** After the page `b, c` and a rename of `d` to `a`, the next page can show `a`, which is unsorted; `d`, which is older than an acknowledged rename; neither; or an error, which renames could repeat for ever. Each breaks a promise, and `renamed=true` remedies the omission.
- **Failed attempt, built and run:** The last page appended the renamed repositories whose names precede its cursor. The script passed, but a listing without any concurrent rename returned `a, b, c, a`, because a cursor does not show when its listing began. A cursor with that time would still give unsorted pages, would depend on clocks, and needs a scan of all ids for each listing of several pages.
- **Failed attempt:** Repeating until a round is provably complete refused every listing beside a client that created repositories under temporary names. A reviewer (a model) found that.
- **Rejected option, not built:** A cursor with its start position, and the renamed repositories in another field of the last page. A client that reads only `repositories` would still miss them, and any other can use `renamed=true`.
- **Not chosen:** Following the root alone misses a rename that has already removed the old entry.
- **Cost:** A page with a name whose entry was ever replaced takes two rounds. A creation under a name that a twice-renamed repository has left rewrites that repository's root, so it needs that majority too.
- **Test:** `outcomes::lists_a_repository_once_during_its_renames`, `outcomes::lists_beside_creations_under_temporary_names`.
