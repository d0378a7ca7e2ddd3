# B497: a restore without `@revocations.json` revived revoked tokens

- **Finder:** an independent tester (a model).
- **Symptom:** A copy of one owner's directory was restored with exit status 0, and a revoked token read it.
- **Cause:** A missing file counted as an export of 0.3.0.
- **Fix:** The restore fails before its first change if the file is damaged, or is missing while a selected name has a manifest. No export can know a later revocation, so every restore says that a new cluster then needs a new token key.
- **Rejected options, none measured:** Revoking all earlier tokens would also end the valid ones of a cluster into which one repository is restored.
- **Cost:** A partial copy needs the file.
- **Tests:** `restored_revocations::restore_changes_nothing_without_an_intact_file_of_revocations`.
