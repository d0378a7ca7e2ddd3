# B950: a damaged setting or date in a manifest of release 0.7.0 is not detected

- **Status:** open. No fix is possible.
- **Finder:** a review of the code.
- **Symptom:** After a flipped bit in `max_stored_size`, a restore exits with 0 and sets another limit. A damaged date can make `--at` select another generation.
- **Cause:** That release wrote no checksum of the manifest and no second copy of those values, so the damaged file is one that it could have written.
- **Mitigation:** The next export finds that a setting differs from the cluster's, and adds a generation.
- **Test:** The expected failure is `backups_0_8/restore_accepts_damaged_setting_of_earlier_release`.
