# B233: damage that no source has detected needs a second recovery (open)

- **Finder:** a developer (a model), as the rest of [B105](b105-recovery-with-damaged-object.md) and [B198](b198-second-recovery-with-lagging-source.md).
- **Symptom:** three disks are lost, and an object is damaged on the other two. `cluster recover --accept-data-loss` succeeds, but the repository stays unreadable until the command is repeated.
- **Cause:** the command verifies only the repositories with known damage. The copies that follow it are the first to read this object.
- **Rejected, and not built:** verifying every repository makes each recovery wait for a read of all data of its sources. Reverting the refs when a copy finds the damage would
  destroy values that no report has shown to the operator, without the choice of `--related-refs`.
- **Expected failure:** `membership/undetected_damage_needs_second_recovery`.
