# B412: a rebase applied one of nine similar commits twice

- **Finder:** an independent tester (a model).
- **Symptom:** Nine commits with one author line and message landed. The next rebase applied the first again, and undid a deletion by another client.
- **Cause:** The search compared only the newest eight commits with that author line and message.
- **Fix:** The records of [B410](b410-rebase-omits-repeated-commit.md) replace that search.
- **Rejected options, none measured:** A higher limit only moves the bug.
- **Cost:** That of B410.
- **Tests:** `refquorum-git`, `merge::landed_commits::skips_and_names_any_number_of_commits_with_one_author_and_message`.
