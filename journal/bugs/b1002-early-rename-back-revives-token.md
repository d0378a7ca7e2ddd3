# B1002: a token that release 0.2.0 has revived stays valid

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** That release renames a repository and renames it back. A token from before the first rename still reads it after the upgrade.
- **Cause:** The count of renames in the key of a token starts at the upgrade. This is the cost of [B63](b063-token-after-rename-back.md).
- **Options, none built:** The catalog entry has a `rename_nonce`, which could end all earlier tokens of a renamed repository, valid ones too. An operator can replace the token key.
- **Tests:** `tests/known_bugs/admitted_0_8/rename_back_of_early_release_revives_token.py`.
