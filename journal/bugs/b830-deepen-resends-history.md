# B830: `--deepen` sent the history of the clone again

- **Status:** fixed before any release.
- **Finder:** an independent tester (a model).
- **Symptom:** In a clone of depth 1,000 with one further branch, `--deepen=50` got 4,196 objects in 826 KiB. Stock Git's server and 0.7.0 send 200 objects in 40 KiB.
- **Cause:** An attempt to fix [B42](b042-deepen-truncates-history.md) withheld acknowledgments whenever a tag or an older branch reached the new boundary. Git repeats only the acknowledged haves in its request for the pack.
- **Fix:** That attempt is undone.
- **Cost:** B42 stays open.
- **Tests:** `refquorum-git`, `shallow::deepens_a_clone_of_two_branches_without_resending_its_history`.
