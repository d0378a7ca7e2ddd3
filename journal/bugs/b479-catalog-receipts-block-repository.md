# B479: catalog receipts blocked every change of a repository

- **Finder:** an independent tester (a model).
- **Symptom:** After 1,453 keyed `PATCH` requests at `max_refs_size=8MiB`, every change, rename, deletion and purge got 503.
- **Cause:** Each write of a root first publishes the pending receipt, which the size limit of the name rejected.
- **Fix:** The size limit does not apply to the registers of a name, which also frees a name that is already full. Instead, a keyed request is refused before its effect while they exceed an eighth of `max_refs_size`, unless it is a deletion or has an admin token.
- **Rejected option:** A 422 would have to be final for all attempts (B452), which needs another receipt.
- **Cost:** One token's receipts can refuse the keyed requests of other service tokens for that name. Those of admin tokens have no bound but their expiry.
- **Test:** `catalog::receipts::tests::receipts_of_a_name_block_no_admin_deletion_or_unkeyed_request`.
