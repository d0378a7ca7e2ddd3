# B184: the status omitted a blocked node beside a dedication

- **Finder:** an independent tester (a model).
- **Symptom:** a dead node whose site had only a dedicated spare was never named, and `cluster replace` waited without a cause.
- **Cause:** the command line counted dedicated nodes as successors, also in its estimate of the remaining seats.
- **Fix:** both leave them out.
- **Test:** `cluster::tests::counts_no_dedicated_node_as_a_successor_in_other_groups` in `crates/admin`.
