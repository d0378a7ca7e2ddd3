# B30: declarations skipped the confirmation, or were dropped

- **Finder:** an independent tester (a model).
- **Symptom:** Two concurrent declarations in one group both took effect without `--accept-data-loss`. An acknowledged one vanished with any newer map.
- **Cause:** Each node checked only its own list, the lists were united unchecked, and each map version cleared them.
- **Fix:** The members of group 0 check and store a declaration in a fixed order. It carries its confirmation, which is checked again wherever it is applied. It survives new map versions (see B25).
- **Failed attempts:** None.
- **Cost:** That of B25.
- **Tests:** `refquorum-cluster-simulation`, `sequences::declarations::{concurrent_declarations_in_one_group_need_a_confirmation, acknowledged_declaration_survives_other_changes_of_the_map}`.
