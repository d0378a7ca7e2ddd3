# B966: `--related-refs revert` misses a restored value whose history entry release 0.7.0 has stored

- **Status:** open until those entries expire. It is the remainder of [B730](b730-reversion-misses-restored-value.md). No fix was attempted.
- **Finder:** the author of that fix. An independent tester (a model) reproduced it.
- **Symptom:** On release 0.7.0, the later sources of a recovery catch up over an atomic push that returns a ref to its earlier value. After the upgrade, the recovery reverts the other ref of that push, keeps this one, and reports success.
- **Cause:** The ref's last entry has its current value and no `new_transaction`, so it shows no gap.
- **Script:** `admitted_0_7/reversion_misses_restored_value_of_previous_release`.
