# B42: `--deepen` cut a branch

- **Finder:** an independent tester (a model).
- **Symptom:** `--deepen=3` cut `main` from 20 commits to 3 after another fetched branch was deleted.
- **Cause:** The depth counted from every stored shallow commit of the client, also from those that no want reached.
- **Fix:** As in Git 2.56, the depth counts from the wants, and adds that of the nearest shallow commit.
- **Cost:** The result differs from that of Git 2.47 if shallow commits are at different depths. One scenario each of `matches_git_in_shallow_fetches` and
  `deepens_like_stock_git` compared with that version. Both pass unchanged with Git 2.56, and now give the stock server the equivalent `--depth`.
- **Tests:** `shallow::deepens_only_from_shallow_commits_that_the_wants_reach` in `refquorum-git`, and `git_differential`.
