# B1000: a restored disk undoes an erasure of release 0.2.0

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** Release 0.2.0 erases a secret. After the upgrade, one disk is restored from an image that precedes the erasure. That node serves the secret, and so do the peers that copy it from there.
- **Cause:** An erasure of disk format 3 raised no erasure count, so the merge finds none that it has missed. This is the limit of [B74](b074-restored-disk-undoes-erasure.md).
- **Options, none built:** Collect during the first merge of a directory of format 3 or earlier. An operator can repeat the erasure after the upgrade.
- **Tests:** `tests/known_bugs/admitted_0_8/restored_disk_undoes_erasure_of_early_release.py`.
