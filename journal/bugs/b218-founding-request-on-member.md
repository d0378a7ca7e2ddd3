# B218: `create-cluster` on a running member left its request

- **Finder:** an independent tester (a model).
- **Symptom:** `CREATE_CLUSTER` stayed in the data directory until the next start. A reinstallation of all founders that kept this file would have created an
  empty cluster without the operator's command, as in [B31](b031-reinstalled-founders.md).
- **Cause:** the node deleted the file once, at its start or at the end of the founding.
- **Fix:** a node that has a map deletes the file every second.
- **Cost:** one `unlink` per second.
- **Test:** `continuity::running_member_deletes_a_request_of_create_cluster`.
